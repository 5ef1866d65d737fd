// The nodes that have lost a name and may still run, so that each later holder can warn them.
//
// A backup of etcd may be from before several claims. Its holder then has to hear from the latest,
// which never met it. So each holder leaves the list in etcd for the next.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "registry/holding.hpp"

namespace stile::registry {

class Predecessors {
 public:
  /// Each costs the holder a thread. The oldest gives way.
  static constexpr std::size_t kMost = 4;

  /// Those whose day is not up at `now_s`, by etcd's clock. A line that makes no sense is skipped.
  [[nodiscard]] static Predecessors parse(std::string_view text, std::uint64_t now_s);
  [[nodiscard]] std::string to_string() const;

  /// The claim was replaced at `now_s`. It is passed on only if its node was silent then, or a name
  /// that restarts often would soon have pushed out those that matter.
  void add(const Claim& claim, std::uint64_t now_s, bool was_silent);
  [[nodiscard]] std::vector<Claim> claims() const;

 private:
  struct Predecessor {
    std::uint64_t until_s = 0;  // Zero if it is not passed on.
    Claim claim;
  };

  void keep(Predecessor predecessor);

  std::vector<Predecessor> all_;
};

}  // namespace stile::registry
