// What the kernel says of the machine's network, as plain values.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "lanes/ports/subnet.hpp"
#include "values/file.hpp"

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
  /// A hash of its hardware address and the machine's name: a card too can move. Zero if no card.
  std::uint64_t card_id = 0;

  friend bool operator==(const Interface&, const Interface&) = default;
};

struct Route {
  Subnet to;
  std::string interface;

  friend bool operator==(const Route&, const Route&) = default;
};

/// The firmware's UUID. It is empty unless the process is root, which it may not stay.
[[nodiscard]] std::string read_firmware_id();

/// Where a process runs. Each is a hash, or zero if it cannot be read.
struct HostIds {
  std::uint32_t machine = 0;  ///< It outlasts a reboot.
  std::uint32_t boot = 0;
  std::uint32_t network = 0;  ///< The network namespace, in that boot, and its VRF if it has one.

  [[nodiscard]] static HostIds read(const std::string& firmware_id);

  /// Two processes there cannot listen at one socket.
  [[nodiscard]] bool shares_ports_with(const HostIds& other) const {
    return network != 0 && network == other.network;
  }
  /// No process outlasts that.
  [[nodiscard]] bool is_a_reboot_of(const HostIds& old) const {
    return machine != 0 && machine == old.machine && boot != 0 && old.boot != 0 && boot != old.boot;
  }

  friend bool operator==(const HostIds&, const HostIds&) = default;
};

struct Host {
  std::vector<Interface> interfaces{};  ///< By name.
  std::vector<Route> routes{};          ///< Of the main table.
  bool may_bind = true;                 ///< A socket may be bound to a device.
  HostIds ids{};
  /// All its addresses, just before each time that it lost one: the first time, and the last few.
  std::vector<std::vector<SocketAddress>> earlier{};
  /// Where the node listens, though a living one has before it. See VacatedSockets.
  std::vector<SocketAddress> inherited{};
  std::uint64_t incarnation = 0;  ///< The node's. The port ids of those sockets depend on it.

  /// It may wait for a lock that drivers hold while links change, so it is not for I/O threads.
  [[nodiscard]] static Result<Host> read(const std::string& firmware_id);

  /// A tentative address may yet be another machine's, so it does not count.
  [[nodiscard]] bool has(const SocketAddress& address) const;
  /// Whether it had these two at once, before it lost some address.
  [[nodiscard]] bool had_both(const SocketAddress& one, const SocketAddress& other) const;
  /// Takes over `earlier` from the reading before this one, and adds to it.
  void remember(const Host& last);
  /// Stands for that socket on the card and machine that have it now. It changes if the address
  /// moves, and outlasts a reboot if that is on a card. Zero if it is not this machine's.
  [[nodiscard]] std::uint32_t port_id(const SocketAddress& socket) const;
  /// The same for a socket that is known to listen here, as if it were on no card.
  [[nodiscard]] std::uint32_t port_id_in_namespace(const SocketAddress& socket) const;

  friend bool operator==(const Host&, const Host&) = default;
};

/// Whether a route gives the address to this machine, as `ip -6 route add local` does.
[[nodiscard]] bool has_local_ipv6_route(const SocketAddress& address);

/// A netlink socket that becomes readable when a link, an address or a route changes. The
/// messages are not read for what they say, so it does not matter if some are lost.
class HostChanges {
 public:
  [[nodiscard]] static Result<HostChanges> open();

  /// Call Host::read() after this, not before.
  void clear() const;
  [[nodiscard]] int fd() const { return socket_.get(); }

 private:
  explicit HostChanges(values::File socket) : socket_(std::move(socket)) {}
  values::File socket_;
};

}  // namespace stile::ports
