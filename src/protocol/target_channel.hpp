// One connection of one lane, as the target sees it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "protocol/byte_queue.hpp"
#include "protocol/copy.hpp"
#include "protocol/held_operations.hpp"
#include "protocol/incast.hpp"
#include "protocol/ring.hpp"
#include "protocol/target_memory.hpp"
#include "protocol/target_references.hpp"
#include "protocol/wire.hpp"
#include "values/time.hpp"

namespace stile::protocol {

/// What a channel keeps of its hello. A node has thousands of idle channels.
struct Greeting {
  Greeting(const wire::Hello& hello)  // NOLINT(google-explicit-constructor)
      : era(hello.era),
        generation(hello.generation),
        keep(hello.keep),
        lane(hello.lane),
        stream(hello.stream) {}

  Era era;
  Generation generation;
  Generation keep;
  LaneId lane;
  std::uint8_t stream;
};

/// Drivers read `state`, `wait`, `queued`, `parked_until` and `awaited_bytes`, and own `driver`,
/// `handshake`, `round_trip` and two of `member`'s fields. They may ask about its gets
/// with no lock held: only calls for this channel change those. The rest is the protocol's.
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
    barrier,    ///< The next put is early, and its turn should come soon.
    duplicate,  ///< Another lane is in the middle of a write of the same put.
    memory,     ///< The next operation is early, and there is no room to hold it.
    output,     ///< The origin is not taking its replies.
    buffer,     ///< The next put is for a device whose buffers are all taken.
    mover,      ///< The next references are due, and have no room until earlier ones are pulled.
  };

  /// They outlast their bundle, so they have the offsets of lists with them.
  class WaitingGets {
   public:
    [[nodiscard]] bool empty() const { return gets_.empty(); }
    /// Valid until the next change.
    [[nodiscard]] wire::Arrival front() const {
      wire::Arrival get = gets_.front();
      if (get.is_list()) get.offsets = offsets_.bytes().data();
      return get;
    }
    void push(const wire::Arrival& get) {
      gets_.reserve(gets_.size() + 1);
      if (get.is_list()) offsets_.append(get.offset_bytes());
      gets_.push(get);
    }
    void pop() {
      if (gets_.front().is_list()) offsets_.consume(gets_.front().offset_bytes().size());
      gets_.pop();
    }

   private:
    Ring<wire::Arrival> gets_;
    ByteQueue offsets_;
  };

  /// From their turn until their replies are in `output`.
  struct Gets {
    WaitingGets unanswered;
    std::size_t reply_bytes = 0;  ///< The most that those will take.
    std::vector<Copy> copies;
    Sequence oldest_copy = Sequence::none;
  };

  using Span = std::chrono::duration<std::uint32_t, std::micro>;

  TargetChannel(const wire::Hello& greeting, Regions& regions) : hello(greeting), pins(regions) {}

  [[no_unique_address]] const Greeting hello;
  /// As its latest frame had it. Only calls for this channel change that.
  Priority priority = Priority::normal;
  bool credit_due = false;
  void* driver = nullptr;
  Span handshake{};   ///< From accepting it to its hello: a round trip, and any pause.
  Span round_trip{};  ///< As the system has it, which knows nothing of relays.
  Instant welcomed_at{};

  // The bundle being received.
  [[no_unique_address]] ByteQueue table;  ///< Its body, which inline puts point into.
  std::uint32_t next = 0;                 ///< The arrivals before this are dealt with.
  std::vector<wire::Arrival> arrivals;
  std::uint32_t received_bytes = 0;  ///< Of the next one's payload.
  /// If not zero, so many more are sure to come, and the driver need not wake for fewer. It
  /// still reads once in a kHeartbeat.
  std::uint32_t awaited_bytes = 0;
  HeldOperations::Payload staging;  ///< Where that payload is going, if it is early.
  Sequence composed_at{};           ///< The origin's floor when it composed the bundle.
  Instant parked_until = kNever;    ///< When a wait for a barrier is thought over.
  /// The barrier that it gave up waiting for. It stages, rather than waits with,
  /// all that the origin composed before learning that this was met.
  Sequence gave_up_on{};

  // The read under way.
  [[no_unique_address]] ByteQueue input;
  std::uint32_t lookahead_bytes : 17 = 0;  ///< At most a frame and a half.
  std::uint32_t payload_slices : 15 = 0;   ///< Those before the one that fills `input`.
  std::vector<MutableBytes> slices;
  Range writing;  ///< The puts whose places in memory it has been given.
  PinnedRegions pins;
  std::unique_ptr<TargetReferences> references;
  Instant delivered_at{};
  /// Its turn has been of use once this is passed: the floor at the welcome or, if it `pulls`, what
  /// the origin had confirmed when it began to.
  Sequence served_beyond{};
  Instant bundle_opened_at{};
  Incast::Member member;
  std::uint64_t read_bytes = 0;  ///< Since the hello.
  std::uint64_t seen_bytes = 0;  ///< The same, with those that a report has found waiting.
  bool wakeup_queued = false;
  bool pulls = false;  ///< It has asked for a long reply.
  /// It is parked, but not first in line: another channel waits for an earlier barrier. It is woken
  /// when that changes, and so one turn ahead of its own. Only where there are extra streams.
  bool queued = false;
  bool is_answering : 1 = false;  ///< The answer to a probe is in `output`.
  bool has_demanded : 1 = false;  ///< The last frame was a demand.
  State state = State::greeted;
  Wait wait = Wait::none;
  bool reading = false;
  bool copying = false;  ///< Between begin_copy() and end_copy().

  // What it owes the origin.
  [[no_unique_address]] ByteQueue output;
  bool blocked = false;  ///< Its socket is full.
  bool ack_due = false;
  /// The same for news that its own bytes did not cause, and which says nothing of its health.
  bool news_due = false;
  bool report_due = false;
  /// When its socket last took some of a probe's answer. A wait for our thread is no silence.
  Instant answered_at{};
  std::unique_ptr<Gets> gets;  ///< Apart, since most of a node's channels are idle.
  Instant acknowledged_at{};
  std::uint64_t results_sent = 0;  ///< Its place in the target's log of results.

  /// The put that is being staged, with the room that was reserved for it.
  [[nodiscard]] HeldOperations::Held unstage() {
    wire::Arrival put = arrivals[next];
    put.data = staging.get();
    return {put, std::move(staging)};
  }

  /// None, unless it is parked.
  [[nodiscard]] Sequence awaited_barrier() const {
    return is_open() && wait == Wait::barrier ? arrivals[next].barrier : Sequence::none;
  }
  /// While it waits for a barrier: the payload that it will then want to read.
  [[nodiscard]] std::uint32_t parked_bytes() const {
    if (wait != Wait::barrier) return 0;
    std::size_t bytes = 0;
    for (const wire::Arrival& arrival : std::span(arrivals).subspan(next)) {
      if (arrival.is_bulk()) bytes += arrival.descriptor.length;
    }
    return static_cast<std::uint32_t>(bytes - std::min(bytes, received_bytes + input.size()));
  }

  [[nodiscard]] bool is_open() const { return state == State::open; }
  [[nodiscard]] bool is_closed() const { return state == State::closed; }
  [[nodiscard]] bool is_waiting() const { return wait != Wait::none; }
  [[nodiscard]] bool owes_ack() const { return ack_due || news_due || report_due; }
  [[nodiscard]] bool has_something_to_say() const {
    return !is_open() || owes_ack() || credit_due || !output.empty() || has_gets();
  }
  [[nodiscard]] bool is_about_to_answer() const {
    return !blocked && (ack_due || report_due || !output.empty() || has_gets());
  }
  [[nodiscard]] std::size_t asked_bytes() const { return gets ? gets->reply_bytes : 0; }
  [[nodiscard]] bool has_gets() const { return asked_bytes() > 0; }
  /// Its driver or a mover is at work in the regions that it has pinned.
  [[nodiscard]] bool uses_regions() const {
    return !writing.empty() || copying || (references && references->uses_regions());
  }
  [[nodiscard]] bool has_stuck_mover() const { return references && references->is_stuck; }
  /// When Target::poll_pull() is to be called, if nothing happens sooner.
  [[nodiscard]] Instant pulls_due() const {
    return references ? references->due(round_trip) : kNever;
  }
  [[nodiscard]] bool in_bundle() const { return next < arrivals.size(); }
};

}  // namespace stile::protocol
