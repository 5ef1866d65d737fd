// What a node publishes. It is an ordinary read-only region under a key that
// everyone knows, so looking something up is a get, and adds no protocol.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "node/regions/region_table.hpp"
#include "stile/address.hpp"

namespace stile::node {

class Directory {
 public:
  static constexpr RegionKey kKey{1};
  /// The entries. Within one piece, so that a get sees one edition and not parts of two.
  static constexpr std::size_t kBytes = 16 << 10;
  /// After them comes the node's address, as text. Sixteen IPv6 lanes fit, and at the end its
  /// incarnation.
  static constexpr std::size_t kAddressBytes = 1 << 10;

  using Entries = std::map<std::string, std::string, std::less<>>;
  /// What peers are told until the first publish(): that there is nothing, or to ask again.
  enum class Start : std::uint8_t { empty, pending };

  explicit Directory(std::shared_ptr<RegionTable> regions) : regions_(std::move(regions)) {}

  /// Ahead of the first address.
  void begin(std::uint64_t incarnation, Start start) {
    incarnation_ = incarnation;
    start_ = start;
  }
  /// Peers can read nothing until this has been called.
  void publish_address(const Address& address);
  [[nodiscard]] Status publish(std::string_view name, std::string_view value);

  /// Reads the entries of a peer's directory.
  [[nodiscard]] static Entries parse(std::string_view page);
  [[nodiscard]] static bool is_pending(std::string_view page) { return page.starts_with(kPending); }

 private:
  /// The entries end at the first empty name, so a node of 0.3.0 finds none in this.
  static constexpr std::string_view kPending{"\0pending", 8};

  void issue_edition(std::string page, std::string_view address);

  const std::shared_ptr<RegionTable> regions_;
  std::mutex mutex_;
  std::uint64_t incarnation_ = 0;
  Start start_ = Start::empty;
  std::string address_;
  Entries entries_;
  std::unique_ptr<std::string> page_;  // Names and values, each ended by a zero byte.
  std::optional<Region> region_;
};

}  // namespace stile::node
