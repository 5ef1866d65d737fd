// An engine's own registered memory, which its caller names by raw addresses.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "mooncake/address_map.hpp"
#include "mooncake/table.hpp"
#include "stile/device.hpp"
#include "stile/tickets.hpp"

namespace stile::mooncake {

/// Its engine's lock guards it.
class Buffers {
 public:
  [[nodiscard]] static Result<Buffers> serve(Node& node);

  /// All of them, or none. False if one overlaps another buffer. Unless they are `for_peers`,
  /// only this engine's own transfers can use them.
  [[nodiscard]] Result<bool> add(Node& node, const Numbers& addresses, const Numbers& sizes_bytes,
                                 bool for_peers);
  /// For the buffer that starts there, if it is on a GPU.
  [[nodiscard]] std::optional<DeviceWatch> watch_of(std::uint64_t address) const;
  /// Those on a GPU, of all buffers or of those that start there. To revoke one can take seconds,
  /// so that is best done ahead of removing it, without the engine's lock.
  [[nodiscard]] std::vector<std::shared_ptr<Region>> on_devices(
      const std::set<std::uint64_t>* starts = nullptr) const;
  /// On return no peer touches it. False if no buffer starts there.
  bool remove(std::uint64_t address) noexcept;
  void clear() noexcept;

  [[nodiscard]] const AddressMap& map() const { return map_; }
  /// That of the next buffer to be added.
  [[nodiscard]] std::uint32_t next_serial() const { return serial_; }

 private:
  struct Registration {
    std::optional<DeviceWatch> watch;
    std::shared_ptr<Region> region;
    std::optional<std::uint32_t> row{};
    Exposure exposure{};  ///< If it is not for peers, and so has no region to see to that.
  };

  Buffers(Tickets tickets, Table table) : tickets_(std::move(tickets)), table_(std::move(table)) {}

  Tickets tickets_;
  Table table_;
  AddressMap map_;
  std::map<std::uint64_t, Registration> registrations_;
  std::uint32_t serial_ = 0;
};

}  // namespace stile::mooncake
