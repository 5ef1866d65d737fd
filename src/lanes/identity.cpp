#include "lanes/identity.hpp"

#include <algorithm>
#include <cstring>

#include "lanes/record.hpp"

namespace stile::lanes {
namespace {

/// No interface lists all of loopback, and without netlink none is known. An address goes on naming
/// a node that has lost part of it.
bool may_have(const ports::Host* host, const SocketAddress& socket, const SocketAddress& local) {
  return host == nullptr || host->interfaces.empty() || socket.is_loopback() || host->has(socket) ||
         host->had_both(socket, local);
}

/// The node's address as one who goes by where it listens would write it. A wildcard
/// stands for whichever host `address` has for that port, if that is this machine.
Address as_bound(const Identity& self, const Address& address, const SocketAddress& local,
                 const ports::Host* host) {
  Address bound;
  for (const SocketAddress& socket : self.listening) {
    const auto same_port = std::ranges::find_if(
        address.lanes, [&](const LaneAddress& lane) { return lane.socket.port == socket.port; });
    const bool stands_for =
        socket.is_wildcard() && same_port != address.lanes.end() &&
        (same_port->socket.ip == local.ip || may_have(host, same_port->socket, local));
    bound.lanes.push_back({stands_for ? same_port->socket : socket});
  }
  return bound;
}

/// A node that has restarted without some of its cards has only part of the address that it had.
/// That address, in turn, may be from when another card was missing.
bool is_left_of(const Identity& self, const Address& address) {
  if (self.awaited_ports.empty()) return false;
  if (names(self.address, address)) return true;
  std::vector<std::uint16_t> awaited = self.awaited_ports;
  for (const LaneAddress& lane : address.lanes) {
    if (has(self.address, lane.socket)) continue;
    const auto port = std::ranges::find(awaited, lane.socket.port);
    if (port == awaited.end()) return false;
    awaited.erase(port);
  }
  return true;
}

}  // namespace

NameDigest digest_of(std::string_view name) {
  if (name.empty()) return kNoName;
  const std::uint64_t sum = checksum(std::as_bytes(std::span(name))) | 1U;
  NameDigest digest;
  std::memcpy(digest.data(), &sum, digest.size());
  return digest;
}

void ClaimedNames::add(const NameDigest& name) {
  const std::lock_guard lock(mutex_);
  ++names_[name];
}

void ClaimedNames::remove(const NameDigest& name) {
  const std::lock_guard lock(mutex_);
  const auto found = names_.find(name);
  if (found != names_.end() && --found->second == 0) names_.erase(found);
}

void ClaimedNames::set_pending(const NameDigest& name) {
  const std::lock_guard lock(mutex_);
  pending_ = name;
}

bool ClaimedNames::has(const NameDigest& name) const {
  const std::lock_guard lock(mutex_);
  return names_.contains(name) || (name != kNoName && name == pending_);
}

bool has(const Address& node, const SocketAddress& socket) {
  return std::ranges::count(node.lanes, socket, &LaneAddress::socket) > 0;
}

bool names(const Address& address, const Address& node) {
  if (address.lanes.empty()) return true;
  if (node.lanes.empty()) return false;
  return address.lanes.front().socket == node.lanes.front().socket ||
         std::ranges::all_of(address.lanes,
                             [&](const LaneAddress& lane) { return has(node, lane.socket); });
}

// With the same ports on every machine, a node that begins with one card is left of any address
// that has that lane. Its other cards' addresses then tell that it was not.
bool was_sought(const Identity& old, const Sought& sought) {
  const auto in_common = std::ranges::count_if(
      sought.address.lanes, [&](const LaneAddress& lane) { return has(old.address, lane.socket); });
  return names(sought.address, old.address) ||
         (has(old.address, sought.dialled) && 2 * in_common >= std::ssize(sought.address.lanes) &&
          is_left_of(old, sought.address));
}

Recognition recognise(const Identity& self, const SocketAddress& local, const Sought& sought,
                      bool named_before, const ports::Host* host) {
  const bool advertised = has(self.address, sought.dialled);
  if (!advertised && sought.dialled != local) return Recognition::translated;
  const bool is_sought =
      sought.address.incarnation != 0 && sought.address.incarnation == self.address.incarnation;
  if (!is_sought && !named_before && !has(self.address, sought.alias) &&
      !is_left_of(self, sought.address) &&
      !names(sought.address,
             advertised ? self.address : as_bound(self, sought.address, local, host))) {
    return Recognition::someone_else;
  }
  return advertised ? Recognition::advertised : Recognition::bound;
}

}  // namespace stile::lanes
