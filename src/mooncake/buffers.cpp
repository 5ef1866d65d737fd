#include "mooncake/buffers.hpp"

#include <fmt/core.h>

namespace stile::mooncake {
namespace {

Result<Region> open(Node& node, const Tickets& tickets, std::uint64_t address,
                    std::uint64_t size_bytes) {
  Result<Region> region = tickets.register_region(node, bytes_at(address, size_bytes));
  if (region || region.error().code() != Errc::invalid_argument) return region;
  return fail(
      Errc::invalid_argument,
      fmt::format("the buffer at {:#x} is empty, or not all writable host memory. If "
                  "that is a GPU pointer, it must all be in one allocation of a CUDA device",
                  address));
}

}  // namespace

Result<Buffers> Buffers::serve(Node& node) {
  Result<Tickets> tickets = Tickets::serve(node);  // First, for whoever has seen the table.
  if (!tickets) return tl::unexpected(tickets.error());
  return Table::publish(node).map(
      [&](Table table) { return Buffers(std::move(*tickets), std::move(table)); });
}

Result<bool> Buffers::add(Node& node, const Numbers& addresses, const Numbers& sizes_bytes,
                          bool for_peers) {
  if (addresses.size() != sizes_bytes.size()) {
    return fail(Errc::invalid_argument, fmt::format("there are {} addresses and {} sizes",
                                                    addresses.size(), sizes_bytes.size()));
  }
  // No peer knows their keys until they are in the table.
  AddressMap map;
  std::map<std::uint64_t, Registration> registrations;
  for (std::size_t at = 0; at < addresses.size(); ++at) {
    const std::uint64_t address = addresses[at];
    const std::uint64_t size_bytes = sizes_bytes[at];
    Result<Region> region = open(node, tickets_, address, size_bytes);
    if (!region) return tl::unexpected(region.error());
    if (map_.overlaps(address, size_bytes) || map.overlaps(address, size_bytes)) return false;
    const auto serial = static_cast<std::uint32_t>(serial_ + at);
    map.insert(address, {size_bytes, region->handle().key, serial});
    std::optional<DeviceWatch> watch;
    if (const std::optional<int> device = region->device()) watch.emplace(*device);
    registrations.emplace(address,
                          Registration{watch, std::make_shared<Region>(std::move(*region))});
  }
  if (const Status room = table_.reserve(addresses.size()); !room)
    return tl::unexpected(room.error());

  for (const std::uint64_t address : addresses) {
    Registration& registration = registrations.at(address);
    if (for_peers) {
      registration.row = table_.add(address, registration.region->handle());
    } else {
      registration.region->revoke();  // It has served to check the memory.
      if (auto exposure = node.expose(registration.region->memory(), /*readable=*/false))
        registration.exposure = std::move(*exposure);
    }
  }
  serial_ += static_cast<std::uint32_t>(addresses.size());
  map_.merge(map);
  registrations_.merge(registrations);
  return true;
}

std::optional<DeviceWatch> Buffers::watch_of(std::uint64_t address) const {
  const auto found = registrations_.find(address);
  return found == registrations_.end() ? std::nullopt : found->second.watch;
}

std::vector<std::shared_ptr<Region>> Buffers::on_devices(
    const std::set<std::uint64_t>* starts) const {
  std::vector<std::shared_ptr<Region>> regions;
  const auto note = [&](const Registration& each) {
    if (each.watch) regions.push_back(each.region);
  };
  if (starts == nullptr) {
    for (const auto& [address, registration] : registrations_) note(registration);
    return regions;
  }
  for (const std::uint64_t start : *starts) {
    if (const auto found = registrations_.find(start); found != registrations_.end())
      note(found->second);
  }
  return regions;
}

bool Buffers::remove(std::uint64_t address) noexcept {
  const auto found = registrations_.find(address);
  if (found == registrations_.end()) return false;
  if (const auto row = found->second.row) table_.remove(*row);
  map_.erase(address);
  found->second.region->revoke();
  registrations_.erase(found);
  return true;
}

void Buffers::clear() noexcept {
  while (!registrations_.empty()) remove(registrations_.begin()->first);
}

}  // namespace stile::mooncake
