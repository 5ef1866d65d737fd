// What a node is doing, for operators, benchmarks and tests.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "stile/address.hpp"
#include "stile/error.hpp"
#include "stile/lane_watch.hpp"

namespace stile {

/// Totals that only grow.
struct Counters {
  // As the origin of operations.
  std::uint64_t operations = 0;      ///< Puts, gets and atomics that have an outcome.
  std::uint64_t errors = 0;          ///< Those of them that failed.
  std::uint64_t fences = 0;          ///< Epochs closed; empty ones do not count.
  std::uint64_t payload_bytes = 0;   ///< Of puts and gets, the first time they were sent.
  std::uint64_t reissued_bytes = 0;  ///< The same, every later time.
  std::uint64_t reissued_operations = 0;
  std::uint64_t lent_bytes = 0;      ///< Payload that went in bundles marked for zero copy.
  std::uint64_t lanes_replaced = 0;  ///< Lanes that came up again after losing a connection.
  std::uint64_t peer_failures = 0;   ///< peer_failed and peer_restarted, once for each time.

  // As their target. Large puts and gets count once for each 64 KiB piece.
  std::uint64_t applied_operations = 0;
  std::uint64_t applied_bytes = 0;
  std::uint64_t staged_bytes = 0;  ///< Arrived ahead of their fence, and were copied aside.
  std::uint64_t duplicates_dropped = 0;
  std::uint64_t connections_refused = 0;  ///< A bad handshake or frame.
  std::uint64_t seals_broken = 0;         ///< Lent pages that arrived changed, or damaged.

  /// Frames sent, in either role, that were neither operations nor their results.
  std::uint64_t control_frames = 0;
  /// Times that the node ran out of memory, and gave up a connection, an endpoint or a chore.
  std::uint64_t allocation_failures = 0;
  /// Connections given up, in either role, because bytes changed on their way. None were acted on.
  std::uint64_t damaged_connections = 0;

  // As an origin, where the network pushes back.
  std::uint64_t holds = 0;           ///< Times that an endpoint's work was held back. See Held.
  std::uint64_t hedges = 0;          ///< Times that a living connection's work was sent again.
  std::uint64_t hedges_refused = 0;  ///< Times that it would have been, but for want of budget.

  Counters& operator+=(const Counters& other);
};

struct CounterField {
  std::string_view name;
  std::uint64_t Counters::*member;
};

/// Every counter, for whatever sums, prints or exports them all.
inline constexpr auto kCounterFields = std::to_array<CounterField>({
    {"operations", &Counters::operations},
    {"errors", &Counters::errors},
    {"fences", &Counters::fences},
    {"payload_bytes", &Counters::payload_bytes},
    {"reissued_bytes", &Counters::reissued_bytes},
    {"reissued_operations", &Counters::reissued_operations},
    {"lent_bytes", &Counters::lent_bytes},
    {"lanes_replaced", &Counters::lanes_replaced},
    {"peer_failures", &Counters::peer_failures},
    {"applied_operations", &Counters::applied_operations},
    {"applied_bytes", &Counters::applied_bytes},
    {"staged_bytes", &Counters::staged_bytes},
    {"duplicates_dropped", &Counters::duplicates_dropped},
    {"connections_refused", &Counters::connections_refused},
    {"seals_broken", &Counters::seals_broken},
    {"control_frames", &Counters::control_frames},
    {"allocation_failures", &Counters::allocation_failures},
    {"damaged_connections", &Counters::damaged_connections},
    {"holds", &Counters::holds},
    {"hedges", &Counters::hedges},
    {"hedges_refused", &Counters::hedges_refused},
});
static_assert(sizeof(Counters) == kCounterFields.size() * sizeof(std::uint64_t),
              "every counter needs its row in kCounterFields");

struct WaitHistogram {
  static constexpr auto kBoundsUs =
      std::to_array<std::uint32_t>({10, 25, 50, 100, 250, 500, 1'000, 2'500, 5'000, 10'000, 25'000,
                                    50'000, 100'000, 250'000, 500'000, 1'000'000, 2'500'000});

  /// Each wait is counted once: under the first bound that it does not exceed, or last.
  std::array<std::uint64_t, kBoundsUs.size() + 1> counts{};
  std::chrono::duration<double> total{};

  void record(std::chrono::nanoseconds wait, std::uint64_t times);
  WaitHistogram& operator+=(const WaitHistogram& other);
};

enum class LaneState : std::uint8_t {
  idle,        ///< Not connected, and nothing says that it could not be.
  connecting,  ///< Dialled, and not yet welcomed.
  up,
  silent,  ///< Connected but not delivering. Its work has moved to other lanes.
  down,    ///< Its last connection, or attempt at one, failed.
  slow,    ///< It works, but so much worse than its siblings that it gets little or no work.
};

[[nodiscard]] std::string_view name(LaneState state);

/// Whether the lane is connected and delivers, however slowly.
[[nodiscard]] constexpr bool works(LaneState state) {
  return state == LaneState::up || state == LaneState::slow;
}

struct LaneSnapshot {
  LaneState state = LaneState::idle;
  bool fallback = false;
  std::uint32_t generation = 0;  ///< Of its connection. Every attempt takes a new one.
  std::uint64_t unacknowledged_operations = 0;
  std::uint64_t sent_bytes = 0;  ///< Payload, reissues included, over all generations.
  std::string last_error;        ///< Why its last connection ended.
  /// Which of this node's own lanes dials it: where it counts in Snapshot::lanes, and what a
  /// Fault or a LaneChange calls it. One past the last for a fallback, if this node has none.
  /// Empty for a lane that is not used, because this node is not on its network.
  std::optional<unsigned> own_lane{};
  // Estimates from the last work that it did. Each is zero if there is none.
  std::uint64_t bytes_per_second = 0;  ///< What it can deliver, not what it is given.
  std::chrono::nanoseconds round_trip{};
};

/// Who holds an endpoint's bulk work back, on purpose, so that older trains finish first.
/// The time counts toward no deadline, and reset() or close() ends it.
enum class Held : std::uint8_t {
  no,
  by_target,    ///< Other origins' work fills the link into the peer.
  by_own_node,  ///< Other endpoints' work fills the link out of this node.
};

[[nodiscard]] std::string_view name(Held held);

struct EndpointSnapshot {
  std::uint64_t id = 0;  ///< No other endpoint of this node has had it.
  Address peer;          ///< As given to connect(), or as the peer has told it since.
  /// Waiting in the endpoint's queue, and sent but not yet acknowledged. Large
  /// puts and gets count once for each 64 KiB piece.
  std::uint64_t queued_operations = 0;
  std::uint64_t unacknowledged_operations = 0;
  std::optional<Error> error;
  std::vector<LaneSnapshot> lanes;  ///< One for each of the peer's.
  /// For each fence and release that succeeded: from when an I/O thread took it
  /// until all that was issued before it was known to be applied.
  WaitHistogram fence_waits;
  Held held = Held::no;
  std::chrono::nanoseconds held_for{};  ///< How long the present hold has lasted.
};

struct InboundLaneSnapshot {
  LaneState state = LaneState::idle;  ///< Idle, up or down: a target cannot see the others.
  std::uint32_t generation = 0;
  std::uint64_t received_bytes = 0;  ///< Frames and their payload, over all generations.
};

/// A peer's endpoint, as its target sees it.
struct OriginSnapshot {
  std::uint64_t id = 0;  ///< No other origin at this node has had it.
  SocketAddress peer;    ///< The first lane of its node's address.
  std::uint64_t connections = 0;
  std::uint64_t held_operations = 0;  ///< Waiting for their fence.
  std::uint64_t kept_results = 0;     ///< Fetched values that the origin has not confirmed.
  std::vector<InboundLaneSnapshot> lanes;
  bool held = false;  ///< This node has told it to wait for older trains. See Held.
};

/// One of this node's lanes, over all the endpoints and origins that there have been.
struct LaneTotals {
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_bytes = 0;
  std::array<std::uint64_t, kLaneEvents> changes{};  ///< By LaneEvent.
};

/// This machine's end of one lane.
struct PortSnapshot {
  bool up = true;
  bool fallback = false;
  bool bound = false;                    ///< Its sockets are bound to the interface.
  std::optional<SocketAddress> address;  ///< Where it listens, once that is known.
  std::string interface;                 ///< Empty on loopback, for a wildcard, or if not known.
  std::string fault;                     ///< Why it is not up.
  std::string sharing;  ///< Why its bytes may take another lane's card, if they may.
};

struct Snapshot {
  Counters counters;
  std::vector<EndpointSnapshot> endpoints;
  std::vector<OriginSnapshot> origins;
  std::uint64_t regions = 0;
  unsigned io_threads = 0;
  std::chrono::system_clock::time_point started_at;

  // Like the counters, these only grow.
  std::vector<LaneTotals> lanes;  ///< By LaneSnapshot::own_lane.
  WaitHistogram fence_waits;
  /// By Errc: the errors that have stuck to an endpoint, other than by reset() or close().
  std::array<std::uint64_t, kErrorCodes> endpoint_errors{};

  std::vector<PortSnapshot> ports;  ///< One for each lane of the Config, in its order.
};

}  // namespace stile
