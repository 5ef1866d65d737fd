// Whether the node that answers at a port is the one that an address names.
//
// Ports are reused: when a peer restarts, a neighbour may get one of its old ones. But
// an address may also be made of a relay's ports, which its node has never heard of. So a
// node says "that is not me" only if it was dialled at a socket of its own.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <mutex>
#include <string_view>
#include <vector>

#include "lanes/ports/host.hpp"
#include "stile/address.hpp"

namespace stile::lanes {

/// Stands for a name in the registry.
using NameDigest = std::array<std::uint8_t, 6>;
inline constexpr NameDigest kNoName{};

/// kNoName if it is empty, and never otherwise.
[[nodiscard]] NameDigest digest_of(std::string_view name);

/// The names that a node has claimed. None that it has held is ever dropped: a node that has lost a
/// name still serves the endpoints that found it by that. Any thread may use it.
class ClaimedNames {
 public:
  void add(const NameDigest& name);
  /// Undoes one add(), for a claim that has come to nothing.
  void remove(const NameDigest& name);
  /// The name of the node's last claim, if etcd did not answer that, or else kNoName. It counts as
  /// claimed until it is replaced.
  void set_pending(const NameDigest& name);
  [[nodiscard]] bool has(const NameDigest& name) const;

 private:
  mutable std::mutex mutex_;
  std::map<NameDigest, std::uint64_t> names_;  // With the number of claims.
  NameDigest pending_ = kNoName;
};

/// What a node knows of itself.
struct Identity {
  Address address;                       ///< As advertised. Its first lane is the node's name.
  std::vector<SocketAddress> listening;  ///< Where each lane is bound.
  /// The TCP ports of the lanes that have no address yet, and are left out. Zero for "any".
  std::vector<std::uint16_t> awaited_ports{};
  /// By the node's own number for a lane: where that is in `address`, if not in the same place.
  std::vector<std::uint8_t> places{};
  /// By the same number, a bit for each lane whose advertised port might have gone to any node.
  unsigned chosen_ports = 0;

  [[nodiscard]] unsigned place_of(unsigned lane) const {
    return lane < places.size() ? places[lane] : lane;
  }

  [[nodiscard]] SocketAddress name() const {
    return address.lanes.empty() ? SocketAddress() : address.lanes.front().socket;
  }

  friend bool operator==(const Identity&, const Identity&) = default;
};

/// Whom a dialler wants.
struct Sought {
  SocketAddress dialled;
  Address address;      ///< With no lanes, anyone will do.
  SocketAddress alias;  ///< Whoever has this lane will do too. Or zeros.
  NameDigest claim{};   ///< Whoever it is must have claimed this name, if there is one.
};

enum class Recognition : std::uint8_t {
  someone_else,
  advertised,  ///< The node sought, at a socket that it advertises.
  bound,       ///< The node sought, at a socket that it listens on and does not advertise.
  translated,  ///< Reached through a relay or NAT, so there is no telling.
};

[[nodiscard]] bool has(const Address& node, const SocketAddress& socket);

/// An address names the node whose first lane is its first, whatever has become of the
/// other ports, and the node that has every one of its lanes.
[[nodiscard]] bool names(const Address& address, const Address& node);

/// Whether a node that has had this identity in its present run answered to that then, even if only
/// for want of a card.
[[nodiscard]] bool was_sought(const Identity& old, const Sought& sought);

/// `local` is the acceptor's end of the connection. `named_before` says that it was_sought()
/// earlier. Without its `host`, it may have any address.
[[nodiscard]] Recognition recognise(const Identity& self, const SocketAddress& local,
                                    const Sought& sought, bool named_before,
                                    const ports::Host* host = nullptr);

}  // namespace stile::lanes
