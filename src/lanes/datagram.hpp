// The datagram by which one node asks whether another lives, and the answer. It goes to a lane's
// own port, by UDP. It only turns bytes into bytes.
//
// Both are signed with the cluster key, and are equally long, so nobody can use a node to multiply
// traffic. The answerer keeps nothing. A question can be replayed, and gets the same answer again.
// That says only that a process lived when it was first asked, since it repeats the asker's time.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <type_traits>

#include "lanes/keyring.hpp"
#include "stile/address.hpp"
#include "values/bytes.hpp"

namespace stile::lanes {

struct Datagram {
  enum class Kind : std::uint8_t { question = 1, answer };

  Kind kind{};
  // The asker's, which an answer repeats.
  std::uint8_t lane = 0;      ///< Its place in the answerer's address,
  std::uint8_t own_lane = 0;  ///< and the asker's port that goes with that.
  std::array<std::uint8_t, 3> unused{};
  SocketAddress name;  ///< For injected faults.
  std::uint64_t watch = 0;
  std::int64_t asked_at_ns = 0;
  std::uint64_t incarnation = 0;  ///< Of whoever sends it.
  std::uint64_t lag_ms = 0;       ///< How long the answerer's connections wait for its threads.

  friend bool operator==(const Datagram&, const Datagram&) = default;
};
static_assert(sizeof(Datagram) == 56 && std::has_unique_object_representations_v<Datagram>);

inline constexpr std::size_t kDatagramBytes = sizeof(Datagram) + 16;
using SignedDatagram = std::array<std::byte, kDatagramBytes>;

[[nodiscard]] SignedDatagram sign(const Datagram& datagram, const ClusterKey& key);

struct Verified {
  Datagram datagram;
  ClusterKey key;  ///< That signed it.
};
/// Nothing, unless it is whole, of a known kind, and signed with one of those.
[[nodiscard]] std::optional<Verified> verify(Bytes bytes, const Keyring::Entries& keys);

}  // namespace stile::lanes
