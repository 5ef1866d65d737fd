// What a node publishes. It is an ordinary read-only region under a key that
// everyone knows, so looking something up is a get, and adds no protocol.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "node/region_table.hpp"

namespace stile::node {

class Directory {
 public:
  static constexpr RegionKey kKey{1};
  /// Within one piece, so that a get sees one edition and not parts of two.
  static constexpr std::size_t kBytes = 16 << 10;

  explicit Directory(std::shared_ptr<RegionTable> regions);

  [[nodiscard]] Status publish(std::string_view name, std::string_view value);

  /// Finds a name in a peer's directory.
  [[nodiscard]] static std::optional<std::string> find(std::string_view page,
                                                       std::string_view name);

 private:
  void issue_edition(std::string page);

  const std::shared_ptr<RegionTable> regions_;
  std::mutex mutex_;
  std::map<std::string, std::string, std::less<>> entries_;
  std::unique_ptr<std::string> page_;  // Names and values, each ended by a zero byte.
  std::optional<Region> region_;
};

}  // namespace stile::node
