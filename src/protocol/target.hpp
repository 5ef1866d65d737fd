// The receiving half of the protocol, for one origin's endpoint. Like the origin
// it has no sockets, threads or clock, and its calls must not overlap, but bytes
// move between a begin_ call and its end_ call while other channels are served.
//
// It trusts the origin with nothing: it checks order, keys and bounds itself,
// and applies each sequence number at most once, whatever lane brings it.
//
// A call may throw std::bad_alloc. The record of what was applied is then still true,
// since it is given room before memory is touched, but a channel may be left with
// anything half done. The driver's next call is abandon().
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "protocol/calls.hpp"
#include "protocol/credit.hpp"
#include "protocol/credits/credit_link.hpp"
#include "protocol/held_operations.hpp"
#include "protocol/incast.hpp"
#include "protocol/landings.hpp"
#include "protocol/lease.hpp"
#include "protocol/outcome_log.hpp"
#include "protocol/ring.hpp"
#include "protocol/sequence_set.hpp"
#include "protocol/target_channel.hpp"
#include "protocol/target_memory.hpp"
#include "protocol/tuning.hpp"
#include "protocol/usage.hpp"
#include "stile/snapshot.hpp"

namespace stile::protocol {

struct MeteredOrigin;

/// Lets one channel ask about another's socket.
class Sockets {
 public:
  /// A count may be a little too high, but is zero only if a read would find nothing.
  [[nodiscard]] virtual std::size_t unread_bytes(const TargetChannel& channel) = 0;
  /// Its driver stands still, so the origin had better send its work by another lane.
  [[nodiscard]] virtual bool is_neglected(const TargetChannel& /*channel*/) { return false; }
  /// The same from its hello on. Null, unless both ends have agreed to movers.
  [[nodiscard]] virtual Lender* lender(const TargetChannel& /*channel*/) { return nullptr; }
  /// Its mover has ended a pull, which waits for the driver. That is no fault of the lane's.
  [[nodiscard]] virtual bool has_ended_pulls(const TargetChannel& /*channel*/) { return false; }
  /// Those who come in by the same link, if that is known.
  [[nodiscard]] virtual Incast* incast(const TargetChannel& /*channel*/) { return nullptr; }
  /// Its waker has the driver call begin_read().
  [[nodiscard]] virtual CreditLink credit_link(const TargetChannel& /*channel*/) { return {}; }

 protected:
  ~Sockets() = default;
};

class Target {
 public:
  struct Host {
    Incarnation incarnation;
    Regions& regions;
    StagingBudget& budget;
    Sockets& sockets;
    Calls& calls;
    BootClock& clock;
  };

  /// `session` must differ from that of every other Target of this incarnation.
  /// A Target may be destroyed whenever it has no channels or landings; its origin then fails.
  /// The tuning must outlive it.
  Target(const Host& host, SessionId session, const Tuning& tuning);
  Target(const Target&) = delete;
  Target& operator=(const Target&) = delete;

  /// A connection has begun with this hello. The channel may be closed already.
  [[nodiscard]] TargetChannel& handle_hello(const wire::Hello& hello);

  /// For every session of a node, before any takes a hello of that node's which has a cutoff.
  /// False while a copy is in the way: the hello waits, and the driver asks again.
  [[nodiscard]] bool shut_out(std::uint32_t cutoff) noexcept;

  /// Where to read to, in order. If anywhere, end_read() must follow, with zero
  /// if nothing was there. If nowhere, the driver leaves the socket alone until
  /// the next wakeup, or until the channel's `parked_until` (which end_read() may
  /// set too). It calls this after every wakeup, with or without bytes.
  [[nodiscard]] std::span<const MutableBytes> begin_read(TargetChannel& channel, Instant now);
  void end_read(TargetChannel& channel, std::size_t count, Instant now);
  /// The slices that begin_read() has just given must not be written after this boot time. It is
  /// the greatest only if none of them is a region's.
  [[nodiscard]] Duration read_expires(const TargetChannel& channel) const {
    if (channel.writing.empty()) return Duration::max();
    return std::min(lease_.deadline(), Duration::max() - 1ns);
  }
  /// After end_read(): that read stopped at a byte of its slices which is not there.
  void handle_missing_memory(TargetChannel& channel);

  /// Bytes are arriving, though the driver may have none to show yet.
  static void handle_activity(TargetChannel& channel, Instant now);

  /// What to copy from regions into replies. If anything, end_copy() must follow. The driver
  /// asks after every wakeup and every read, until there is nothing.
  [[nodiscard]] std::span<Copy> begin_copy(TargetChannel& channel);
  void end_copy(TargetChannel& channel);

  /// A copy for a device to make. To be asked after every call, even one that throws, until there
  /// is none. Each needs its end_landing(), in any order, whatever becomes of the channels.
  [[nodiscard]] Landing* poll_landing() noexcept { return landings_ ? next_landing() : nullptr; }
  /// With ok; with try_again if it never began, which takes no memory; or with device_failed.
  void end_landing(Landing& landing, Errc outcome);
  /// Regions::take_buffer() may have another answer now.
  void handle_free_buffer() noexcept;
  [[nodiscard]] bool has_landings() const { return landings_ && !landings_->empty(); }
  /// A put may land although it has failed. To destroy the Target would hide that.
  [[nodiscard]] bool has_hung_put() noexcept;

  // For a channel that has a lender, as pulls.hpp says. Not between a begin_ call and its end_
  // call.
  /// What its mover is to read next, or null. It has at least one put, however few `most_bytes`.
  [[nodiscard]] Pull* poll_pull(TargetChannel& channel, std::size_t most_bytes, Instant now);
  void end_pull(TargetChannel& channel, Pull& pull, bool ok, Instant now);
  void handle_broken(TargetChannel& channel) noexcept;
  void handle_stuck(TargetChannel& channel, Instant now);

  /// What to write, to be asked after that if the channel has something to say. If anything,
  /// end_write() must follow.
  [[nodiscard]] Bytes begin_write(TargetChannel& channel, Instant now);
  void end_write(TargetChannel& channel, std::size_t count, Instant now = {});

  /// For welcomes and acknowledgements to pass on.
  void set_room(wire::Room room) { room_ = room; }
  void set_spare_threads(std::int8_t count) { spare_threads_ = count; }
  void set_thread_load(std::uint8_t load) { thread_load_ = load; }
  void set_crowded(bool crowded) { crowded_ = crowded; }
  /// Meanwhile a connection is given the reply to only one long get at a time.
  void set_short_of_memory(bool is_short) { short_of_memory_ = is_short; }
  /// Its origin says that it leaves its other lanes unused, and has not lost them.
  [[nodiscard]] bool keeps_to_one_lane() const { return one_lane_; }
  [[nodiscard]] std::size_t extra_streams() const;

  /// The connection is gone, by our wish or not, and perhaps between a begin_ call and
  /// its end_ call. The channel is freed.
  void handle_closed(TargetChannel& channel, Instant now) noexcept;
  /// Closes every connection. The origin sends again whatever it has not heard about.
  void abandon() noexcept;

  /// A channel that is closed, or can go on. To be asked after every call.
  [[nodiscard]] TargetChannel* poll_wakeup();

  /// Closes every connection, unless one has work in hand. All that keeps operations
  /// from being applied twice stays, so to an origin that was sending it is a lost lane.
  void disconnect();
  /// Closes every connection, and so gives up what is held, if something was held at the
  /// last call too and the floor has not moved since. The origin has probably vanished
  /// without a hang-up. If it has not, it has lost its lanes and nothing else.
  /// Returns whether it closed them.
  bool evict_if_stuck();
  [[nodiscard]] Usage usage() const;

  /// Frees buffers that are empty. The channel must not be between begin and end.
  void trim(TargetChannel& channel);

  [[nodiscard]] bool has_channels() const { return !channels_.empty(); }
  /// The few of Counters that are a target's.
  struct Counts {
    std::uint64_t applied_operations = 0;
    std::uint64_t applied_bytes = 0;
    std::uint64_t staged_bytes = 0;
    std::uint64_t duplicates_dropped = 0;
    std::uint64_t connections_refused = 0;
    std::uint64_t control_frames = 0;

    [[nodiscard]] Counters among_all() const;
  };
  [[nodiscard]] const Counts& counts() const { return counters_; }
  [[nodiscard]] Counters counters() const { return counters_.among_all(); }
  /// No hello is welcomed meanwhile.
  [[nodiscard]] bool earlier_era_uses_regions() const;
  /// Roughly what it keeps on the heap, channels apart.
  [[nodiscard]] std::size_t remembered_bytes() const;
  /// It has work that is unfinished, or remembers more than an idle endpoint leaves.
  [[nodiscard]] bool holds_much() const;
  void wake_all();
  /// With what it has taken there and freed already.
  [[nodiscard]] std::size_t most_heap_bytes() const {
    return sizeof *this + remembered_bytes() + held_.most_heap_bytes();
  }
  void describe(OriginSnapshot& snapshot) const;

 private:
  using Arrival = wire::Arrival;
  using Resolved = PinnedRegions::Resolved;
  using Wait = TargetChannel::Wait;

  static constexpr std::size_t kMaxPayloadSlices = 256;
  /// The rejection for a part of a region that has been unmapped, or that its file does not have.
  static constexpr Errc kMissingMemory = Errc::out_of_bounds;

  // target.cpp: which connections are let in.
  [[nodiscard]] bool is_outdated(const wire::Hello& hello) const;
  void begin_era(const wire::Hello& hello) noexcept;
  void close(TargetChannel& channel);
  void volunteer_news(Instant if_heard_since) noexcept;
  void wake(TargetChannel& channel);

  // target_receive.cpp: from bytes to operations. False means "cannot go on for now".
  void advance(TargetChannel& channel, Instant now);
  [[nodiscard]] bool take_frame(TargetChannel& channel, Instant now);
  [[nodiscard]] bool open_bundle(TargetChannel& channel, const wire::Frame& frame, Instant now);
  [[nodiscard]] bool confirm(Sequence confirmed);
  [[nodiscard]] bool take_small(TargetChannel& channel, const Arrival& arrival);
  [[nodiscard]] bool take_payload(TargetChannel& channel, const Arrival& put);
  [[nodiscard]] std::size_t copy_slices(const Arrival& put, std::byte* at, std::size_t position,
                                        Bytes from);
  void received(TargetChannel& channel, std::size_t count, bool written);
  void await_payload(TargetChannel& channel, Instant now);
  void time_trickle(TargetChannel& channel, std::size_t count, bool ran_dry, Instant now);
  void plan_read(TargetChannel& channel);
  [[nodiscard]] bool may_join_read(const Arrival& put) const;
  void take_read(TargetChannel& channel, std::size_t count, bool written);
  void mark_written(TargetChannel& channel);
  void refuse(TargetChannel& channel);

  // target_parking.cpp: waiting at fences.
  [[nodiscard]] Sequence next_awaited_barrier() const;
  void time_parking(TargetChannel& channel, Instant now);
  void wake_next_in_line();
  void reconsider_parking(TargetChannel& channel);

  // target_apply.cpp: order, exactly once, and no late writes.
  struct Destination {
    enum class Kind : std::uint8_t { region, device, staging, discard, wait } kind{};
    MutableBytes bytes{};  // For what is missing of the payload, up to its next gap.
    Resolved resolved{};
  };
  [[nodiscard]] Destination destination(TargetChannel& channel, const Arrival& put);
  [[nodiscard]] bool is_wanted(const Arrival& arrival) const;
  [[nodiscard]] bool is_ready(const Arrival& arrival) const;
  [[nodiscard]] bool duplicate_is_at_work(const Arrival& arrival) const;
  [[nodiscard]] bool apply(TargetChannel& channel, const Arrival& arrival, bool was_held = false);
  [[nodiscard]] bool apply_in_place(TargetChannel& channel, const Arrival& arrival, std::byte* at);
  bool reject_unless_expired(TargetChannel& channel, Sequence write);
  void mark_begun(Range puts);
  void mark_applied(const Arrival& arrival);
  void reject(TargetChannel& channel, Sequence sequence, Errc reason);
  void stop_at(Sequence sequence, Errc reason);
  void release_held(TargetChannel& channel);
  void follow_up(TargetChannel& channel);

  // target_lease.cpp: expiry.
  [[nodiscard]] bool is_due(const Arrival& write) const;
  [[nodiscard]] const Arrival* next_due() const;
  [[nodiscard]] bool has_expired_by_now();
  [[nodiscard]] std::size_t copy_in_time(Sequence put, Bytes from, std::byte* to);
  void heed_deadline(const wire::Hello& hello);

  // target_gets.cpp: replies.
  [[nodiscard]] bool take_get(TargetChannel& channel, const Arrival& get);
  [[nodiscard]] bool is_stale(const Arrival& get) const;
  void set_copying(TargetChannel& channel, bool copying);
  [[nodiscard]] bool answer(TargetChannel& channel, const Arrival& get);
  void answer_fetched(TargetChannel& channel);
  void begin_reply(TargetChannel& channel, Sequence get, const Layout& from, Errc error);
  void refuse_get(TargetChannel& channel, Sequence get, Errc error);
  void withdraw_faulted_replies(TargetChannel& channel);

  // target_landings.cpp: the memory of devices.
  [[nodiscard]] Landings& landings();
  [[nodiscard]] bool admit(TargetChannel& channel, const Arrival& put, Resolved to, bool was_held);
  [[nodiscard]] std::size_t plan_landing(TargetChannel& channel, Resolved to);
  void end_filling(TargetChannel& channel, Landing& landing, std::size_t count);
  [[nodiscard]] Errc fetch(TargetChannel& channel, const Arrival& get, Resolved from);
  [[nodiscard]] Landing* next_landing() noexcept;
  void settle(const Landing& landing);
  [[nodiscard]] bool awaits_device(const TargetChannel& channel) const;

  // target_pulls.cpp: payload by reference.
  [[nodiscard]] TargetReferences& references(TargetChannel& channel);
  [[nodiscard]] bool take_references(TargetChannel& channel);
  void drop_reference(TargetChannel& channel, const Arrival& put);
  [[nodiscard]] bool is_pulling_on_time(const TargetChannel& channel, Instant now) const;
  [[nodiscard]] bool is_pulling_on_time(Instant now) const;
  [[nodiscard]] bool is_being_pulled(Sequence put) const;
  void hurry_duplicate_of(const Arrival& put);
  void wake_those_that_can_pull(const TargetChannel& running);
  [[nodiscard]] bool answer_by_loan(TargetChannel& channel, const Arrival& get);
  void release_loans();
  void report_on_references(const TargetChannel& channel, wire::LaneReport& report,
                            Instant now) const;

  // target_calls.cpp: calls, notifications and soft refusals.
  [[nodiscard]] OutcomeLog& room_for_outcome();
  void apply_call(TargetChannel& channel, const Arrival& call);
  void apply_notification(TargetChannel& channel, const Arrival& notification);
  void refuse_softly(Sequence sequence, Errc reason);
  void refuse_get_softly(Sequence get, Errc reason);
  void append_credit(ByteQueue& output, std::size_t frame_at);

  // target_credits.cpp: credits for bulk bytes.
  struct MeteredDeleter {
    void operator()(MeteredOrigin* origin) const;
  };
  [[nodiscard]] MeteredOrigin& metered(CreditScheduler& scheduler, const TargetChannel& channel);
  void observe_link(TargetChannel& channel, std::size_t count, bool ran_dry, Instant now);
  [[nodiscard]] bool handle_demand(TargetChannel& channel, const wire::Frame& frame, Instant now);
  [[nodiscard]] bool is_metered(const TargetChannel& channel, Instant now) const;
  void collect_credit(TargetChannel& channel);
  void compose_credit(TargetChannel& channel, Instant now);
  void forget_credits_of(const TargetChannel& channel) noexcept;

  // target_send.cpp: welcomes, results and acknowledgements.
  void compose_welcome(TargetChannel& channel, std::uint16_t pacing_delay_ms);
  void compose_results(TargetChannel& channel);
  void compose_ack(TargetChannel& channel, Instant now);
  [[nodiscard]] std::uint32_t first_written() const;
  [[nodiscard]] wire::LaneReport report_on(TargetChannel& channel, Instant now);
  [[nodiscard]] std::uint16_t pacing_delay_ms(const TargetChannel& channel, Instant now) const;
  [[nodiscard]] bool needs_memory(const TargetChannel& channel) const;
  [[nodiscard]] bool is_busy(const TargetChannel& channel) const;

  const Host host_;
  const SessionId session_;
  const Tuning& tuning_;
  wire::Room room_;
  Counts counters_;

  // All of this outlives any connection.
  Era era_ = Era::none;
  std::uint32_t debts_seen_ = 0;  // The most that a hello has told of.
  Lease lease_;
  std::array<Generation, kMaxLanes> generations_{};  // The highest seen.
  SequenceSet applied_ = SequenceSet::below(Sequence::first);
  std::unique_ptr<SequenceSet> begun_;  // Bulk puts that may be written in part, unless idle.
  Sequence confirmed_ = Sequence::first;
  Sequence replied_ = Sequence::first;  // The highest barrier. The origin has every reply below it.
  Sequence oldest_copy_ = Sequence::none;  // Of the gets that drivers are copying.
  Sequence rejected_ = Sequence::none;     // Nothing from here on is applied any more.
  Errc rejection_ = Errc::ok;
  bool soft_ = false;                     // As in the hello that began the era.
  std::uint32_t unreported_bytes_ = 0;    // Read since the last ack that reported on the lanes.
  Ring<wire::Fetched> results_;           // In the order applied, until confirmed.
  SequenceSet flushes_;                   // Acknowledge when the floor passes one of these.
  std::unique_ptr<OutcomeLog> outcomes_;  // Once the era has had a call or a soft refusal.
  std::unique_ptr<Landings> landings_;    // Once it has met a device.
  GrantedCredit credit_;

  std::unique_ptr<MeteredOrigin, MeteredDeleter> metered_;  // On a contested link.

  std::int8_t spare_threads_ = 0;  // As in wire::Ack.
  std::uint8_t thread_load_ = 0;   // Likewise.
  bool crowded_ = false;           // Likewise.
  bool short_of_memory_ = false;
  bool has_met_references_ = false;  // Until then, no channel need be asked about them.
  bool one_lane_ = false;            // As in the header of the latest bundle.

  // Nothing here is applied, rejected or beyond the window, and it is empty without a channel.
  HeldOperations held_;
  Sequence holding_at_ = Sequence::none;  // The floor, if evict_if_stuck() last found it in use.

  std::vector<std::unique_ptr<TargetChannel>> channels_;
  std::vector<TargetChannel*> wakeups_;  // It has room for them all.
};

}  // namespace stile::protocol
