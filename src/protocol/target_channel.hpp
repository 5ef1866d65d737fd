// One connection of one lane, as the target sees it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/byte_queue.hpp"
#include "protocol/held_operations.hpp"
#include "protocol/target_memory.hpp"
#include "protocol/wire.hpp"
#include "values/time.hpp"

namespace stile::protocol {

/// Drivers read `state`, `wait` and `parked_until`, and own `driver`. The rest is the protocol's.
struct TargetChannel {
  enum class State : std::uint8_t {
    greeted,  ///< The welcome has yet to be sent.
    open,
    refused,  ///< Closes once it has said so.
    closed,   ///< The driver is to hang up, and call Target::handle_closed().
  };

  /// Why the channel is leaving bytes in its socket.
  enum class Wait : std::uint8_t {
    none,
    barrier,  ///< The next put is early, and its turn should come soon.
    twin,     ///< Another lane is in the middle of a write of the same put.
    memory,   ///< The next operation is early, and there is no room to hold it.
    output,   ///< The origin is not taking its replies.
  };

  TargetChannel(const wire::Hello& greeting, Regions& regions) : hello(greeting), pins(regions) {}

  const wire::Hello hello;
  State state = State::greeted;
  void* driver = nullptr;

  // The bundle being received.
  ByteQueue table;  ///< Its body, which inline puts point into.
  std::vector<wire::Arrival> arrivals;
  std::size_t next = 0;                         ///< The arrivals before this are dealt with.
  std::size_t received_bytes = 0;               ///< Of that one's payload.
  std::optional<HeldOperations::Held> staging;  ///< Where that payload is going, if it is early.
  Sequence composed_at{};                       ///< The origin's floor when it composed the bundle.
  Wait wait = Wait::none;
  Instant parked_until = kNever;  ///< When a wait for a barrier is thought over.
  /// The barrier that it gave up waiting for. It stages, rather than waits with,
  /// all that the origin composed before learning that this was met.
  Sequence gave_up_on{};

  // The read under way.
  ByteQueue input;
  std::size_t lookahead_bytes = 0;
  std::vector<MutableBytes> slices;
  std::size_t payload_slices = 0;  ///< Those before the one that fills `input`.
  Range writing;                   ///< The puts whose places in memory it has been given.
  PinnedRegions pins;
  bool reading = false;
  Instant delivered_at{};

  // What it owes the origin.
  ByteQueue output;
  bool blocked = false;  ///< Its socket is full.
  bool ack_due = false;
  bool report_due = false;
  Instant acknowledged_at{};
  std::uint64_t results_sent = 0;  ///< Its place in the target's log of results.

  bool wakeup_queued = false;

  [[nodiscard]] bool is_open() const { return state == State::open; }
  [[nodiscard]] bool is_closed() const { return state == State::closed; }
  [[nodiscard]] bool is_waiting() const { return wait != Wait::none; }
  [[nodiscard]] bool is_about_to_answer() const {
    return !blocked && (ack_due || report_due || !output.empty());
  }
  [[nodiscard]] bool in_bundle() const { return next < arrivals.size(); }
};

}  // namespace stile::protocol
