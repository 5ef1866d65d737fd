// What `stile doctor` prints: whether this machine suits a node, and what would mend it.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "stile/config.hpp"

namespace stile {

struct Finding {
  enum class Level : std::uint8_t {
    fine,
    advice,  ///< A node works, though not as well as it could.
    fault,
  };

  Level level = Level::fine;
  std::string subject;  ///< Such as "lane 1" or "neighbours".
  std::string text;
  std::string remedy{};  ///< Mostly a command.
};

struct ClusterSize {
  unsigned hosts = 64;
  unsigned ranks = 8;  ///< Nodes on each.
};

struct Checkup {
  /// It only reads: no node is started, no packet is sent, and no GPU is touched. It may wait for
  /// the resolver.
  [[nodiscard]] static std::vector<Finding> of(const Config& config, ClusterSize cluster = {});
};

}  // namespace stile
