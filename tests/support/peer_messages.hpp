// What a test and its stile-test-peer process say to each other: one request,
// then one reply, each a datagram that holds the struct's own bytes.
#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <type_traits>
#include <variant>

#include "stile/stile.hpp"

namespace stile::test::peer {

/// The shared mapping is a page that holds the doorbell, and then the memory.
inline constexpr std::size_t kDoorbellBytes = 4096;
/// Under which a peer publishes the handle of its memory.
inline constexpr auto kMemoryName = "memory";

/// An Address without its pointers.
struct FlatAddress {
  std::array<LaneAddress, kMaxLanes> lanes{};
  std::size_t count = 0;
  std::uint64_t incarnation = 0;

  static FlatAddress of(const Address& address) {
    FlatAddress flat{.incarnation = address.incarnation};
    for (const auto& lane : address.lanes) flat.lanes.at(flat.count++) = lane;
    return flat;
  }
  [[nodiscard]] Address address() const {
    return {{lanes.begin(), lanes.begin() + count}, incarnation};
  }
};

struct Start {
  FlatAddress listen;
  std::optional<ClusterKey> key;
  std::array<char, 256> lanes{};
};
struct Register {
  std::size_t offset;
  std::size_t size_bytes;
  Rights rights;
};
struct Revoke {
  RegionKey key;
};
struct Inject {
  FaultAction action;
  std::optional<FlatAddress> peer;
  std::optional<unsigned> lane;
  std::optional<std::chrono::microseconds> duration;
  FaultDirection direction;
  std::uint64_t after_bytes;
};
struct Publish {
  RegionHandle handle;
};
struct LookUp {
  FlatAddress at;
};
struct Reset {};
struct HangUp {};
struct ClearFaults {};
struct Report {};
/// Hands the start of the peer's own memory to another node.
struct HandOff {
  FlatAddress to;
  std::size_t size_bytes;
  RemoteAddress slot;
  RemoteAddress counter;
};
/// Waits for the last handoff's completion, and may then vanish without any goodbye.
struct Finish {
  bool then_die;
};

using Request = std::variant<Start, Register, Revoke, Inject, Publish, LookUp, Reset, HangUp,
                             ClearFaults, Report, HandOff, Finish>;

/// An OriginSnapshot's figures, summed over all origins.
struct OriginSums {
  std::uint64_t connections = 0;
  std::uint64_t held_operations = 0;
  std::uint64_t kept_results = 0;
};

struct Reply {
  Errc code = Errc::ok;
  FlatAddress address;
  RegionHandle handle;
  Counters counters;
  OriginSums origins;
  std::uint64_t damage_reports = 0;
};

static_assert(std::is_trivially_copyable_v<Request> && std::is_trivially_copyable_v<Reply>);

}  // namespace stile::test::peer
