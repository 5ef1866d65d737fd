// What the target tells the origin. Any lane may bring news of any operation.
#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "protocol/markers.hpp"
#include "protocol/origin.hpp"

namespace stile::protocol {

MutableBytes Origin::begin_read(OriginChannel& channel) {
  channel.suspicion.begin_read(channel.output.is_blocked());
  return channel.input.begin_read();
}

void Origin::handle_activity(OriginChannel& channel, Instant now) {
  STILE_RARE_IF(channel.is_suspect(), "origin: a suspect is cleared");
  channel.suspicion.clear();
  // A welcome is no answer: a path can pass handshakes and nothing else.
  channel.heard.note(channel.is_up(), now);
  if (channel.is_up()) clock_.handle_bytes(channel.arrivals, channel.own_wait, now);
  if (!channel.output.is_corked()) return;
  channel.output.uncork();
  paths_.wake(channel);
}

void Origin::end_read(OriginChannel& channel, std::size_t count, Instant now) {
  if (channel.is_closed()) return;
  if (count == 0) {
    if (channel.suspicion.hangs_on_this_read()) hedge(channel, now);
    return;
  }
  const Duration gap = now - channel.heard.at();
  handle_activity(channel, now);
  const bool cramped = channel.input.is_too_small_for(count);
  channel.input.end_read(count, streams_.carry());
  channel.reports.renew();
  const bool replies =
      channel.flights.reply_bytes() > 0 ||
      wire::peek_frame(channel.input.bytes()).header.type == wire::FrameType::reply;
  if (replies) channel.replies.note_read(count);
  if (channel.flights.reply_bytes() > 0 && !cramped)
    detector_.handle_replies_read(channel, count, gap);
  take_frames(channel, now);
}

void Origin::hedge(OriginChannel& channel, Instant now) {
  if (!channel.flights.empty()) ++counters_.hedges;
  probation().handle_hedge(channel, now);
  detector_.hedge(channel, now);
  if (!channel.is_extra()) streams_.close_those_of(channel.lane);
  choose_bench(now);
  // No duplicate's reply could land while its mover may still write to the same buffer.
  if (channel.is_pulling()) return handle_broken(channel, now);
  dialer_.choose_carriers(now);
  streams_.close_spent();
  follow_up();
}

// A get that is landing takes no other reply, so this one settles it whatever has become of the
// channel. But the endpoint may have failed meanwhile, and then there is nothing to settle.
void Origin::end_copy(OriginChannel& channel, Instant now) {
  STILE_RARE_IF(channel.is_closed() && !failure_, "origin: closed in mid-copy");
  channel.in_use.end();
  Range run;
  for (const Copy& copy : channel.copies) {
    Operation* get = queue_.awaiting(copy.get);
    if (get == nullptr) continue;
    get->awaits_result = false;
    if (copy.get != run.end) queue_.acknowledge(std::exchange(run, {copy.get, copy.get}));
    ++run.end;
  }
  queue_.acknowledge(run);
  const bool is_one_run = !channel.copies.empty() && run.begin == channel.copies.front().get;
  channel.copies.clear();
  // The window is freed by whole flights, and completions wait for the floor. To work out the
  // consequences of every read, on all the streams, would keep the lock for most of the time.
  if (!has_news_ && is_one_run && run.begin > queue_.floor() && is_in_mid_flight(channel, run)) {
    STILE_RARE("origin: replies have no consequence yet");
    channel.delivery.note_reply(now);
    return;
  }
  take_frames(channel, now);
}

// These gets are of the channel's oldest flight, and it has yet to bring the reply to the next.
bool Origin::is_in_mid_flight(const OriginChannel& channel, Range gets) const {
  if (channel.flights.empty()) return false;
  const Range flight = channel.flights.front().range;
  if (!flight.contains(gets.begin) || !flight.contains(gets.end) || gets.end >= rejected_)
    return false;
  return queue_[gets.end].opcode == wire::Opcode::get && queue_[gets.end].awaits_result &&
         wire::peek_frame(channel.input.bytes()).state == wire::Frame::State::incomplete;
}

void Origin::take_frames(OriginChannel& channel, Instant now) {
  while (!channel.is_closed()) {
    const wire::Frame frame = wire::peek_frame(channel.input.bytes());
    // While its replies back up, the target reads nothing, and reports the connection as quiet.
    if (frame.header.type == wire::FrameType::reply) channel.delivery.note_reply(now);
    if (frame.state == wire::Frame::State::incomplete) break;
    // A report must not find the lane still owing the replies that came ahead of it.
    if (frame.header.type != wire::FrameType::reply && !channel.copies.empty()) break;
    const std::size_t copies = channel.copies.size();
    if (frame.state == wire::Frame::State::malformed ||
        !(frame.header.credit ? handle_frame_with_credit(channel, frame, now)
                              : handle_frame(channel, frame, now))) {
      ++counters_.connections_refused;
      dialer_.lose(channel, now);
      break;
    }
    has_news_ |= channel.copies.size() == copies;
    channel.input.consume(frame.size());
  }
  if (!channel.copies.empty()) return;
  has_news_ = false;
  settle(now);
  pace_lanes(now);
  choose_bench(now);
  follow_up(&channel);
  if (queue_.waiting()) return;
  probation().handle_idle(probe_timeout(), now);
  dialer_.handle_idle(now);
  confirm_loans(now);
}

bool Origin::handle_frame(OriginChannel& channel, const wire::Frame& frame, Instant now) {
  if (!channel.is_up()) {
    return channel.state == OriginChannel::State::greeting &&
           frame.header.type == wire::FrameType::welcome && handle_welcome(channel, frame, now);
  }
  if (!channel.allowance.take(questions_)) return false;
  switch (frame.header.type) {
    case wire::FrameType::ack:
      return handle_ack(channel, frame, now);
    case wire::FrameType::results:
      return handle_results(frame.body);
    case wire::FrameType::reply:
      return handle_reply(channel, frame.body);
    case wire::FrameType::outcomes:
      return handle_outcomes(channel, frame.body);
    case wire::FrameType::credit:
      return handle_bulk_credit(frame.body, now);
    case wire::FrameType::mover:
      return channel.lender != nullptr && channel.lender->handle_message(frame.body);
    default:
      return false;
  }
}

bool Origin::handle_welcome(OriginChannel& channel, const wire::Frame& frame, Instant now) {
  const auto welcome = wire::exactly<wire::Welcome>(frame.body);
  if (!welcome || welcome->verdict > wire::Verdict::welcome_alone) return false;
  if (!LeaseGrantor::is_plausible(welcome->clock)) return false;
  if (channel.dial.is_renewal()) {
    paths_.hang_up(channel);  // It has no place in its lane, whatever the target says.
    return true;
  }
  if (channel.proved != Incarnation::unknown && channel.proved != welcome->incarnation)
    return false;
  const bool is_same = welcome->incarnation == incarnation_;
  if (welcome->verdict == wire::Verdict::stranger && session_in_doubt_ && is_same) {
    leave_session();
    tend_lanes(now);
    return true;
  }
  // Lanes that were dialled together may have been welcomed by different processes.
  if (welcome->verdict == wire::Verdict::stranger ||
      (incarnation_ != Incarnation::unknown && !is_same) ||
      (session_ != SessionId::unknown && session_ != welcome->session)) {
    STILE_RARE_IF(welcome->verdict != wire::Verdict::stranger, "origin: welcomes disagree");
    fail({.code = Errc::peer_restarted, .forgotten = is_same}, Errc::peer_restarted);
    return true;
  }
  if (welcome->put_off == wire::kPutOffUnwelcomed) {
    if (welcome->verdict != wire::Verdict::welcome_but_busy) return false;
    dialer_.handle_welcome(channel, *welcome, now);
    clock_.restart(now);
    return true;
  }
  if (frame.header.hung_put && (doubt_.process == welcome->incarnation || queue_.spoil_resets())) {
    fail({.code = Errc::device_failed, .hung_put = true}, Errc::device_failed);
    return true;
  }
  if (queue_.is_resetting() && has_stuck_mover() && queue_.spoil_resets()) {
    fail({.code = Errc::device_failed}, Errc::device_failed);
    return true;
  }
  // While any process would do, any had a sign to give, and to choose one takes none back.
  if (wanted() == Incarnation::unknown && watched_.has_joined())
    put_off_at_ = std::max(put_off_at_, watched_.look(now).signed_at);
  last_met_ = incarnation_ = welcome->incarnation;
  last_met_takes_lists_ = channel.takes_lists;
  channel.welcomed = true;
  check_owner();
  lease_.handle_clock(welcome->clock, now);
  clock_.handle_welcome(welcome->clock, channel.dial.greeted_at(), now);
  session_ = welcome->session;
  confirm_session(channel.dial.greeted_at());
  room_.opening_bytes = welcome->opening_bytes;
  paths_[channel].pacer.set_pacing_delay(1ms * welcome->pacing_delay_ms);
  const bool completes_reset = queue_.is_resetting();
  if (completes_reset) {
    // Its dial may have stood in for its siblings', and no answer need follow.
    watched_.note_proof(channel.lane, Incarnation::unknown, channel.dial.greeted_at());
    acknowledge_reset(now);
  }
  const bool busy = welcome->verdict == wire::Verdict::welcome_but_busy;
  // The connection that this one replaces may have been stuck behind a frame that
  // the target had no room for. So fall back on the flush, which needs none.
  if (const OriginChannel* old = paths_.other(channel); old != nullptr && old->is_up() && !busy) {
    cautious_until_ = unsent_;
  }
  channel.arrivals = SilenceClock::Arrivals(now);
  dialer_.handle_welcome(channel, *welcome, now);
  if (channel.is_up()) drop_overtaken_greetings();
  if (channel.is_up()) probation().handle_answer(channel, now);
  // The deadline may be near, and a probe ahead of the work is answered sooner than the work.
  if ((channel.dial.is_relief() || now - clock_.since() >= kLapse) && queue_.waiting() &&
      grace_ == 0ns)
    paths_.probe_all(now);
  // A target that is still working through our bytes is alive. A reset's completion is progress.
  if ((channel.is_closed() && busy) || completes_reset) clock_.restart(now);
  return true;
}

// Only connections that are up are judged, so work that left with a hello would wait for its lane.
void Origin::drop_overtaken_greetings() {
  for (const auto& channel : paths_.channels()) {
    if (channel->state != OriginChannel::State::greeting || channel->flights.empty()) continue;
    STILE_RARE("origin: work that went with a hello is overtaken");
    paths_.hang_up(*channel);
  }
}

bool Origin::handle_ack(OriginChannel& channel, const wire::Frame& frame, Instant now) {
  Bytes body = frame.body;
  wire::Ack ack;
  if (!wire::take(body, ack) || ack.floor > unsent_ || ack.lanes > wire::kMaxLaneReports) {
    return false;
  }
  const std::size_t report_bytes =
      ack.lanes == 0 ? 0 : sizeof(Duration) + ack.lanes * sizeof(wire::LaneReport);
  if ((ack.answers_probe != 0 && (ack.lanes == 0 || channel.probe.composed_at() == kNever)) ||
      body.size() != frame.header.count * sizeof(Range) + report_bytes) {
    return false;
  }
  if (!LeaseGrantor::is_plausible(ack.clock)) return false;
  lease_.handle_clock(ack.clock, now);
  if (lease_.needs_renewal(ack.running_out != 0, now)) renew_lease(channel.lane, now);
  room_ = ack.room;
  dialer_.set_target_crowded(ack.crowded != 0);
  dialer_.target_lag().handle_ack(ack.spare_threads);
  streams_.set_target_spare_threads(ack.spare_threads);
  streams_.set_target_load(ack.load);
  queue_.acknowledge({Sequence{0}, ack.floor});
  for (unsigned at = 0; at < frame.header.count; ++at) {
    Range range;
    if (!wire::take(body, range) || range.end > unsent_) return false;
    queue_.acknowledge(range);
  }
  if (ack.rejected != Sequence::none && queue_.is_soft()) return false;
  if (ack.rejected != Sequence::none && !handle_rejection(ack.rejected, ack.reason)) return false;
  if (ack.rejected != Sequence::none && ack.first_written != 0) {
    const Sequence written = ack.rejected + (ack.first_written - 1);
    if (written >= unsent_) return false;
    queue_.mark_begun(written);
  }
  if (ack.lanes == 0) return true;
  if (ack.answers_probe == 0 && !channel.reports.take()) return true;

  // Lanes are judged only on what is still unacknowledged after this.
  settle(now);
  if (channel.is_closed()) return true;
  std::array<wire::LaneReport, wire::kMaxLaneReports> entries;
  wire::Report report{.lanes = std::span(entries).first(ack.lanes),
                      .answers_probe = ack.answers_probe != 0};
  if (!wire::take(body, report.clock) || report.clock < Duration::zero()) return false;
  std::memcpy(entries.data(), body.data(), body.size());
  const Instant probed_at = report.answers_probe ? channel.probe.composed_at() : kNever;
  if (report.answers_probe) confirm_session(probed_at);
  note_round_trip(channel, probed_at);
  clock_.handle_report(report.clock, ack.clock, probed_at, channel.own_wait, now);
  detector_.handle_report(report, channel, now);
  probation().handle_report(now);
  if (report.answers_probe) probation().handle_answer(channel, now);
  if (report.answers_probe) dialer_.choose_carriers(now);
  // A trial begins with a probe. On long lanes, the next would be due when that is answered.
  if (queue_.waiting() || !report.answers_probe) begin_trials(paths_, tuning_, Direction::out, now);
  return true;
}

bool Origin::handle_results(Bytes body) {
  for (wire::Fetched fetched; wire::take(body, fetched);) {
    if (fetched.sequence >= unsent_) return false;
    Operation* fetch = queue_.awaiting(fetched.sequence);
    STILE_RARE_IF(fetch == nullptr, "origin: duplicate result");
    if (fetch == nullptr) continue;
    if (fetch->opcode != wire::Opcode::fetch) return false;
    fetch->operand = fetched.value;
    fetch->awaits_result = false;
    queue_.acknowledge({fetched.sequence, fetched.sequence + 1});
  }
  return body.empty();
}

bool Origin::handle_reply(OriginChannel& channel, Bytes body) {
  wire::Reply reply;
  if (!wire::take(body, reply) || reply.sequence >= unsent_) return false;
  if (channel.lender != nullptr && reply.by_reference != 0)
    return handle_loan(channel, reply, body);
  // The first copy to be here in full is the one that counts. It cannot stall on its way to the
  // buffer, so a duplicate need not wait to see whether it gets there.
  Operation* get = queue_.awaiting(reply.sequence);
  channel.replies.note_reply(get == nullptr);
  STILE_RARE_IF(get == nullptr, "origin: duplicate reply");
  STILE_RARE_IF(get != nullptr && get->landing, "origin: reply finds its duplicate landing");
  if (get == nullptr || get->landing || reply.sequence >= rejected_) return true;
  if (get->opcode != wire::Opcode::get) return false;
  if (reply.code != Errc::ok) return handle_rejection(reply.sequence, reply.code);
  if (body.size() != get->length) return false;
  const Layout into = get->local_layout();
  make_room_for(into, channel.copies);
  into.for_each_slice(0, [&](MutableBytes slice, std::size_t position) {
    channel.copies.push_back({reply.sequence, body.subspan(position, slice.size()), slice.data()});
  });
  channel.in_use.add(reply.sequence);
  get->landing = true;
  return true;
}

bool Origin::handle_rejection(Sequence sequence, Errc reason) {
  if (!wire::is_refusal(reason) || sequence >= unsent_ || queue_.is_settled(sequence)) {
    return false;
  }
  if (queue_.is_soft()) {
    queue_.refuse(sequence, reason);
  } else if (sequence < rejected_) {
    rejected_ = sequence;
    rejection_ = reason;
  }
  return true;
}

// Nothing from a rejected operation on is ever settled. A lane that seemed to owe it would look
// late for ever, and so take over nothing from a slow one, for which the error has to wait.
bool Origin::is_awaited(const Flight& flight) const {
  const Range range{flight.range.begin, std::min(flight.range.end, rejected_)};
  return range.begin < rejected_ && !queue_.is_settled(range);
}

// Draws the consequences of whatever has been acknowledged.
void Origin::settle(Instant now) {
  if (failure_) return;
  Sequence passed = queue_.floor();
  const bool progress = queue_.raise_floor();
  while (passed < queue_.floor() && queue_[passed].payload_bytes() == 0) ++passed;
  advances_ += passed < queue_.floor() ? 1 : 0;
  fence_timer_.stop_below(queue_.floor(), now);
  std::size_t settled_bytes = 0;
  Instant sent_at = now;
  for (const auto& channel : paths_.channels()) {
    Flights& flights = channel->flights;
    std::optional<Flight> newest;
    for (; !flights.empty() && !is_awaited(flights.front()); flights.pop()) {
      const Flight& flight = flights.front();
      if (flight.range.end > rejected_) continue;
      settled_bytes += flight.bytes;
      sent_at = std::min(sent_at, flight.composed_at);
      // A retransmission may have been settled by an original that was given up too soon.
      if (!flight.retransmit) newest = flight;
    }
    if (!newest) continue;
    note_round_trip(*channel, newest->composed_at);
    detector_.handle_settled(*channel, *newest, now);
    dialer_.handle_delivered(*channel, *newest);
  }
  if (progress) watched_.note_carried(settled_bytes, now);
  settled_bytes_ += static_cast<std::uint32_t>(settled_bytes);
  if (progress && now > progress_at_) {
    // Acknowledgements come in bursts, so the pace is taken over several windows.
    Duration wait = now - std::exchange(progress_at_, now);
    // On a slow link the floor has been creeping through the first flight for far longer.
    if (pace_ == Rate(0) && now - sent_at > kQueueTime) wait = std::max(wait, now - sent_at);
    pace_ = pace_.followed_by(settled_bytes, wait, pace_ > Rate(0) ? 4 * kQueueTime : 0ns);
    streams_.observe_progress(settled_bytes, now);
    detector_.handle_progress();
  }
  if (progress) {
    clock_.restart(now);
    follow_backlog(now);
  }
  streams_.close_spent();
  fail_if_rejected();
}

}  // namespace stile::protocol
