// The sending half of the protocol, for one endpoint. It has no sockets, threads
// or clock: a driver tells it what happened and asks it what to do. Its state, and
// the questions that change nothing, are in origin_state.hpp.
//
// Calls must not overlap. But bytes are moved *between* a begin_ call and its
// end_ call, and meanwhile any call may be made that is not for the same channel.
// That is how several threads copy for one endpoint at once.
//
// After every call, the driver takes the completions, sees to the channels that
// poll_wakeup() names, and arranges for handle_timeout() at deadline().
//
// A call may throw std::bad_alloc and leave anything half done. The driver's next call is
// then abandon(). Failing takes no memory, and nor does anything asked of an origin that
// has failed, other than queueing more.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "protocol/origin_state.hpp"
#include "protocol/watch/deep_queue.hpp"

namespace stile::protocol {

class Origin : public OriginState {
 public:
  /// `fallbacks` has an entry for each lane. The tuning and the debts must outlive it.
  Origin(EndpointId id, const std::vector<bool>& fallbacks, const Tuning& tuning, Debts& debts);

  // origin_watch.cpp: promise 6.
  /// Before anything is issued, and whenever its peer has other lanes. The watch must outlast it,
  /// or its next call of this. `first` is as in Watch::Member, and the waker has the driver call
  /// heed_watch().
  void turn_to(Watch& watch, unsigned first, Waker waker, Instant now);
  /// Whose answers to others are a reason to wait: unknown for anybody's, but none by the lanes on
  /// which the peer denies its key or turns its dials away. Unless this is called, those of the
  /// process wanted().
  void set_awaited(Incarnation process, Watch::Lanes refused);
  /// Before heed_watch(). It asks only as a silence begins, and as its verdict nears.
  void heed_deep_queues(TcpStateOf state_of, Instant now);
  using HasUnreadBytes = bool (*)(const OriginChannel&);
  /// When woken, and before each handle_timeout(). `has_unread_bytes` is as there.
  void heed_watch(Instant now, HasUnreadBytes has_unread_bytes = nullptr);
  /// While work waits: for how long its peer has given no sign, to it or to its node.
  [[nodiscard]] Duration peers_silence(Instant now) const;
  /// What waits behind its work gives up once that is so long, so the peer gets a last call then.
  /// It holds for this silence.
  void set_patience(Duration silence) {
    if (watched_.has_joined()) watched_.set_patience(silence);
  }
  /// Before the watch is destroyed, if that comes first. No call may follow.
  void leave_watch() { watched_.leave(); }

  /// Before anything is issued. It goes on as if that process, which proves who it is, had been
  /// met.
  void expect(Incarnation target) {
    incarnation_ = last_met_ = target;
    has_work_ = is_bound();
  }
  /// Likewise. Whoever answers a reset, no work of any kind is sent to another process.
  void dedicate_to(Incarnation process) { sole_owner_ = process; }
  /// Its address names that process, if any. Until a reset, a call goes to another only behind one
  /// of that one's handles.
  void name(Incarnation process) { named_ = process; }
  /// The process that it wants is lost, and another answers in its place. Work that waits gets
  /// peer_restarted, or bad_key if its owner was never met.
  void handle_replaced();
  /// The driver lets that process succeed a lost one, though it may be only a neighbour. Its keys
  /// guard its memory, but a call has none. So it gets no call until the application names it.
  void presume(Incarnation successor) { presumed_ = successor; }
  void vouch_for(Incarnation process) {
    if (process == presumed_) presumed_ = Incarnation::unknown;
  }
  /// If so, the two seconds end as handle_replaced() does, and not with peer_failed.
  void set_successor_answered(bool answered) { successor_answered_ = answered; }
  /// A bit for each lane that has yet to be tried before a successor counts, in this silence.
  void await_lanes(unsigned lanes, Instant now) { dialer_.await_lanes(lanes, now); }
  /// One that could complete the reset was put off, so the peer's two seconds count from now.
  void wait_for_successor(Instant now) { put_off_at_ = now; }

  /// Before anything is issued. See Refusals::soft.
  void make_soft() { queue_.make_soft(); }
  /// Likewise. Its node's, which must outlive it.
  void share(Congestion& congestion) { paths_.share(congestion); }

  // What the application issues. Nothing leaves before handle_issued(). What throws has
  // not been queued, and will have no completion.
  void issue(const Request& request);
  /// Otherwise issue() would make an operation of each of its pages.
  [[nodiscard]] bool keeps_whole(const Request& list) const;
  void fence() {
    if (queue_.fence() && !failure_) fence_timer_.note(queue_.tail());
  }
  void flush(OptionalTag tag);
  void reset(OptionalTag tag);
  /// Fails everything outstanding, and all that follows until a reset.
  void cancel();
  /// The same, and no completion waits for old writes to expire: it is `cancelled` instead.
  void close();
  /// As cancel(), with origin_failed, because memory has run out.
  void abandon() noexcept;
  /// In place of issue() or flush(), once it has failed and is idle. Returns the outcome.
  [[nodiscard]] Errc pass_over(const Request* request) { return queue_.pass_over(request); }
  /// After issue(): every fabric lane is to be dialled, though one would carry the work.
  void widen() { dialer_.widen(); }
  /// Until it has widened, a silence that is no longer than this is no sign of trouble.
  void set_usual_delay(Duration delay) {
    usual_delay_ = std::chrono::floor<decltype(usual_delay_)>(std::min(delay, kLapse));
  }
  /// `issued_at` is for work that has waited for a busy thread to take it in.
  void handle_issued(Instant now, Instant issued_at = kNever);

  // origin_hold.cpp: admission. None of these takes memory.
  /// Nothing new leaves, beyond the end of a block that has begun to.
  void hold();
  /// True if it was held. If it has work, handle_issued() must follow.
  [[nodiscard]] bool release();
  /// Its node is overloaded, and answers take up to so long. Until a silence has, it keeps to the
  /// one question that it has asked: more would only join the same queue. Zero ends that.
  void set_grace(Duration grace) { grace_ = std::chrono::ceil<decltype(grace_)>(grace); }

  // origin_credits.cpp: credits for bulk bytes.
  /// After end_read() of `count` bytes, for a channel whose link has a scheduler.
  void handle_replies(const CreditLink& link, const OriginChannel& channel, std::size_t count,
                      Priority priority, Instant now);
  /// After a read's copies, handle_issued(), handle_timeout(), and when that link's waker is
  /// called.
  void follow_gets(Priority priority, Instant now);

  // For a driver that stages requests for a device, by the queue's calls for that.
  [[nodiscard]] EndpointQueue& queue() { return queue_; }
  /// These gets had their replies, and fail all the same.
  void handle_unlanded(Range gets, Errc reason) noexcept;
  /// A lane needed the bytes of these puts, and the device will not give them.
  void handle_unstaged(Range puts) noexcept;
  /// A get has failed, and its device may yet finish the copy. Say so until it has caught up.
  void handle_hung_get() noexcept;
  /// After any of that.
  void handle_staged() { follow_up(); }

  /// A dial needs a descriptor. If false, it waits behind another dial, and will be woken.
  [[nodiscard]] bool may_claim(OriginChannel& channel) { return dialer_.may_claim(channel); }
  /// After each time that it has asked for one, or might not. If `granted`, it leaves now.
  void handle_claim(OriginChannel& channel, bool granted, Instant now);
  /// TCP has connected. It need not be said of an extra stream. A `round_trip` that the kernel has
  /// measured is free of our own delays, and of a lost SYN's.
  void handle_connected(OriginChannel& channel, Instant now,
                        Duration round_trip = Duration::max()) {
    dialer_.handle_connected(channel, now, round_trip);
  }

  // origin_probation.cpp: what the node's endpoints tell each other of their lanes.
  /// For each lane, just before handle_issued(), unless it is_waiting().
  void heed_record(LaneId lane, const LaneRecord& record, Instant now);
  [[nodiscard]] std::optional<std::pair<LaneId, LaneFinding>> poll_finding();

  /// Just before the channel's first begin_write(), if its handshake has proved who answers. True
  /// if work goes with the hello. The endpoint is then bound to that process, as by a welcome.
  [[nodiscard]] bool greet_with_work(OriginChannel& channel, Incarnation process,
                                     const wire::Preview& preview, Instant now);

  /// What to write next, or nothing. If something, end_write() must follow, with
  /// how much the socket took. Having been given less than all, the driver asks
  /// again when there is room; having been given all, at once if has_more_to_write().
  [[nodiscard]] std::span<const Bytes> begin_write(OriginChannel& channel, Instant now);
  void end_write(OriginChannel& channel, std::size_t count, Instant now);
  [[nodiscard]] bool has_more_to_write(const OriginChannel& channel) const;

  /// Where to read to. end_read() must follow, with zero if nothing was there. The driver reads
  /// when there are bytes, and after every begin_write() that leaves the channel a suspect.
  [[nodiscard]] MutableBytes begin_read(OriginChannel& channel);
  void end_read(OriginChannel& channel, std::size_t count, Instant now);
  /// After end_read(), and for as long as the channel has `copies`, the driver makes them and calls
  /// this, even if the channel has been closed.
  void end_copy(OriginChannel& channel, Instant now);

  // For a channel that has a lender, as pulls.hpp says. Not between a begin_ call and its end_
  // call.
  [[nodiscard]] Pull* poll_pull(OriginChannel& channel, std::size_t most_bytes, Instant now);
  void end_pull(OriginChannel& channel, Pull& pull, bool ok, Instant now);
  [[nodiscard]] Instant pulls_due(const OriginChannel& channel) const;
  /// Its work goes to other lanes now, though handle_closed() has to wait for the mover.
  void handle_broken(OriginChannel& channel, Instant now);
  void handle_stuck(OriginChannel& channel);

  /// Ahead of an end_read() of zero: bytes are arriving, though the driver has none to show yet.
  void handle_activity(OriginChannel& channel, Instant now);

  /// The peer has said which lanes it has: more or fewer than were known, or of other kinds.
  /// A lane that stays keeps its connection and its work.
  void handle_lanes(const std::vector<bool>& fallbacks, Instant now);
  /// After this, handle_lanes() takes up to so many even if it runs out of memory.
  void reserve_lanes(std::size_t count) { paths_.reserve(count); }

  /// The connection is gone, by our wish or not, and perhaps between a begin_ call and
  /// its end_ call. The channel is freed, even if this throws.
  void handle_closed(OriginChannel& channel, Instant now);

  /// If the call is late, `worked` is how much of the delay went on the node's own
  /// work. For the rest it was stopped or starved.
  /// `has_unread_bytes` is asked of channels that are up, and have long seemed quiet.
  void handle_timeout(Instant now, Duration worked = {}, HasUnreadBytes has_unread_bytes = nullptr);

  /// A channel that is new, closed, or has something to write or to check.
  [[nodiscard]] OriginChannel* poll_wakeup() { return paths_.poll_wakeup(); }
  /// In the order of issue. The driver clears them.
  [[nodiscard]] std::vector<Completion>& completions() { return completions_; }

  /// How many more threads the node could give it. Below zero, the node is short of cores.
  void set_spare_threads(std::int8_t count) { streams_.set_own_spare_threads(count); }
  /// That of the thread which is calling, as in wire::Ack.
  void set_thread_load(std::uint8_t load) { streams_.set_own_load(load); }
  /// Closes an idle endpoint's connections. They come back with the next work.
  void disconnect();
  /// Closes them even if it has work, so that another endpoint may have a turn.
  void yield(Instant now);
  /// It takes effect when the lanes are next tended, which is soon while work waits.
  void set_pressure(Pressure pressure) { dialer_.set_pressure(pressure); }
  /// Frees buffers that are empty and, if idle, closes the connections that only
  /// doubt had opened. A channel's buffers must not be between begin and end.
  void trim();
  static void trim(OriginChannel& channel);

 private:
  // origin.cpp: the session and its deadlines.
  void begin_era();
  void leave_session();
  void doubt_session(Instant now);
  void confirm_session(Instant asked_at);
  void fail(const Failure& failure, Errc rest);
  void hang_up_all();
  void tend_lanes(Instant now, Duration late = {});
  [[nodiscard]] Duration probe_timeout() const;
  [[nodiscard]] Instant asking_since() const;
  void ask_again(Instant now);
  [[nodiscard]] Dialer::Times times(Instant now, Duration late = {}) const;
  [[nodiscard]] Duration take_time_in_a_buffer(Duration away, Instant now);
  void excuse_delay_in_asking(Instant now);
  void follow_up(OriginChannel* running = nullptr);
  void make_room_for_completion(bool tagged);
  void retire();
  void set_deadline(Instant now);

  // origin_hold.cpp.
  void stand_still();
  [[nodiscard]] bool is_in_grace(Instant now) const;

  // origin_watch.cpp.
  [[nodiscard]] Watch::Member::Standing standing() const;
  void follow_watch(Instant now);
  [[nodiscard]] bool is_silent(Instant now, HasUnreadBytes has_unread_bytes);
  void begin_silence(Instant issued_at, Instant now);
  void note_round_trip(const OriginChannel& channel, Instant asked_at);

  // origin_identity.cpp: whose the work is, and writes in doubt.
  void note_owner(Incarnation owner, Sequence first);
  void note_call(Sequence sequence);
  void check_owner();
  void refuse_unsent(Sequence sequence, Errc code = Errc::bad_key);
  void fail_if_rejected();
  void fail_at_rejection();
  void fail_unanswered(bool stalled = false);
  [[nodiscard]] bool has_a_write_out() const;
  void acknowledge_reset(Instant now);
  [[nodiscard]] bool predates_a_debt(OriginChannel& channel) const;
  void renew_lease(LaneId lane, Instant now);

  // origin_send.cpp: what may leave, in bundles.
  void head_for(const Operation& next);
  [[nodiscard]] Range next_run();
  [[nodiscard]] bool may_leave(Sequence sequence, const OriginChannel& channel) const;
  [[nodiscard]] bool would_clog(Sequence sequence, const OriginChannel& channel) const;
  [[nodiscard]] bool carries_all_earlier_work(const OriginChannel& channel) const;
  void begin_stripe(Range run, Instant now);
  void compose_bundle(OriginChannel& channel, Instant now);
  void append_bundle(OriginChannel& channel, Range run, std::size_t most_bytes, Instant now);
  void append_operation(OriginChannel& channel, Sequence sequence, bool opens_bundle);
  void launch(OriginChannel& channel, const Flight& flight, std::size_t payload_bytes);

  // origin_window.cpp: how much may be in flight.
  [[nodiscard]] std::size_t window_bytes() const;
  [[nodiscard]] std::size_t window_room() const;
  [[nodiscard]] bool owes_flush() const;
  void pace_lanes(Instant now);
  [[nodiscard]] bool is_paced() const;
  void follow_backlog(Instant now);

  // origin_stripe.cpp: which lanes take it.
  [[nodiscard]] Striper striper() const { return {paths_, tuning_, way_}; }
  void invite_lanes(OriginChannel* running);
  [[nodiscard]] Stripe plan_stripe(Range run) const;
  [[nodiscard]] PathSet::Mask takers_beyond_window(Sequence next) const;
  [[nodiscard]] PathSet::Mask able_to_take(Sequence next) const;
  [[nodiscard]] PathSet::Mask takers_of(Sequence next) const;
  /// Among lanes that are not even.
  [[nodiscard]] std::size_t bytes_to_allot(Sequence next) const;
  [[nodiscard]] std::size_t least_share() const;
  [[nodiscard]] std::size_t bundle_limit(const OriginChannel& channel, Sequence next) const;

  // origin_probation.cpp: the bench, and trials.
  [[nodiscard]] Probation probation() { return {paths_, tuning_, probation_}; }
  void choose_bench(Instant now);
  [[nodiscard]] Range puts_to_copy(std::size_t most_bytes) const;
  void invite_to_trial();
  [[nodiscard]] bool compose_trial(OriginChannel& channel, Instant now);

  // origin_write.cpp: what a connection writes next.
  void compose(OriginChannel& channel, Instant now);
  void compose_hello(OriginChannel& channel, Instant now);
  [[nodiscard]] bool may_greet_with_work(const OriginChannel& channel, Incarnation process,
                                         Instant now) const;

  // origin_receive.cpp: what the target says. False means a malformed frame.
  [[nodiscard]] bool is_in_mid_flight(const OriginChannel& channel, Range gets) const;
  void take_frames(OriginChannel& channel, Instant now);
  [[nodiscard]] bool handle_frame(OriginChannel& channel, const wire::Frame& frame, Instant now);
  [[nodiscard]] bool handle_welcome(OriginChannel& channel, const wire::Frame& frame, Instant now);
  void drop_overtaken_greetings();
  [[nodiscard]] bool handle_ack(OriginChannel& channel, const wire::Frame& frame, Instant now);
  [[nodiscard]] bool handle_results(Bytes body);
  [[nodiscard]] bool handle_reply(OriginChannel& channel, Bytes body);
  [[nodiscard]] bool handle_rejection(Sequence sequence, Errc reason);
  [[nodiscard]] bool is_awaited(const Flight& flight) const;
  void hedge(OriginChannel& channel, Instant now);
  void settle(Instant now);

  // origin_pulls.cpp: payload by reference.
  [[nodiscard]] OriginReferences& references(OriginChannel& channel);
  /// False if the channel cannot carry it. Otherwise append_operation() must follow.
  [[nodiscard]] bool find_source(OriginChannel& channel, Sequence sequence) {
    return queue_[sequence].device == 0 || find_source_on_device(channel, sequence);
  }
  [[nodiscard]] bool find_source_on_device(OriginChannel& channel, Sequence sequence);
  [[nodiscard]] Layout destination_of(Sequence get) const;
  [[nodiscard]] bool append_reference(OriginChannel& channel, Sequence sequence,
                                      std::size_t descriptor_at);
  [[nodiscard]] bool compose_mover_message(OriginChannel& channel);
  [[nodiscard]] bool handle_loan(OriginChannel& channel, const wire::Reply& reply, Bytes body);
  void recall_lent_puts();
  [[nodiscard]] bool has_stuck_mover() const;
  void forget_references(const OriginReferences& references, Instant now);
  void ask_anew_for(Sequence get);
  void extend_doubt(Incarnation process, Instant now);
  void confirm_loans(Instant now);

  // origin_credits.cpp.
  [[nodiscard]] Meters& meters();
  [[nodiscard]] bool is_metered() const;
  void begin_train();
  [[nodiscard]] bool handle_bulk_credit(Bytes body, Instant now);
  void take_credit(Meter& meter, const wire::BulkCredit& credit, Instant now);
  [[nodiscard]] bool bundle_needs_demand(Sequence first) const;
  void append_demand(OriginChannel& channel);
  void end_metered_bundle(OriginChannel& channel, std::size_t demand_at, std::size_t frame_at);
  [[nodiscard]] wire::Demand put_demand();
  [[nodiscard]] PathSet::Mask next_metered_taker(const PathSet::Mask& free) const;
  void follow_credits(Instant now);

  // origin_calls.cpp: calls, notifications and soft refusals.
  [[nodiscard]] bool handle_outcomes(OriginChannel& channel, Bytes body);
  [[nodiscard]] bool handle_frame_with_credit(OriginChannel& channel, wire::Frame frame,
                                              Instant now);
  void follow_hold(Instant now);
};

}  // namespace stile::protocol
