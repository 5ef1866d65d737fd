// What the kernel says of the machine's network, as plain values.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "lanes/ports/subnet.hpp"
#include "os/file.hpp"

namespace stile::ports {

struct Interface {
  std::string name;
  unsigned index = 0;  ///< One that is deleted and made again has another.
  bool enabled = true;
  bool carrier = true;
  /// Packets to its addresses come in by it. Not so for a loopback or a dummy.
  bool is_card = true;
  bool answers_for_others = true;    ///< It answers ARP for the other cards' addresses too.
  bool asks_for_others = false;      ///< Its ARP requests may give those as the sender's.
  bool strict_reverse_path = false;  ///< It drops what it would not be the way back for.
  std::vector<Subnet> addresses{};   ///< Each as the member of its subnet.
  /// Those of them that cannot be used until the kernel has found that no other machine has them.
  std::vector<Subnet> tentative{};

  friend bool operator==(const Interface&, const Interface&) = default;
};

struct Route {
  Subnet to;
  std::string interface;
  std::uint32_t metric = 0;  ///< Of equal routes, the kernel takes the lowest.

  friend bool operator==(const Route&, const Route&) = default;
};

struct Host {
  std::vector<Interface> interfaces{};  ///< By name.
  std::vector<Route> routes{};          ///< Of the main table.
  bool may_bind = true;                 ///< A socket may be bound to a device.
  /// Those of other tables, if any rule leads to one, or nullopt if that is not known. A route that
  /// has several next hops names no interface.
  std::optional<std::vector<Route>> other_routes{};
  /// All its addresses, just before each time that it lost one: the first time, and the last few.
  std::vector<std::vector<SocketAddress>> earlier{};

  /// It may wait for a lock that drivers hold while links change, so it is not for I/O threads.
  [[nodiscard]] static Result<Host> read();

  /// A tentative address may yet be another machine's, so it does not count.
  [[nodiscard]] bool has(const SocketAddress& address) const;
  /// Whether it had these two at once, before it lost some address.
  [[nodiscard]] bool had_both(const SocketAddress& one, const SocketAddress& other) const;
  /// Takes over `earlier` from the reading before this one, and adds to it.
  void remember(const Host& last);

  friend bool operator==(const Host&, const Host&) = default;
};

/// Whether a route gives the address to this machine, as `ip -6 route add local` does.
[[nodiscard]] bool has_local_ipv6_route(const SocketAddress& address);

/// A netlink socket that becomes readable when a link, an address or a route changes. The
/// messages are read only for their kind, so it does not matter if some are lost.
class HostChanges {
 public:
  [[nodiscard]] static Result<HostChanges> open();

  /// Call Host::read() after this, not before. True if nothing but routes can have changed.
  [[nodiscard]] bool clear() const;
  [[nodiscard]] int fd() const { return socket_.get(); }

 private:
  explicit HostChanges(os::File socket) : socket_(std::move(socket)) {}
  os::File socket_;
};

}  // namespace stile::ports
