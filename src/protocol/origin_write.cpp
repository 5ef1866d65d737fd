// What a connection writes next: its hello, a probe, a bundle, or the rest of one of those.
#include "protocol/markers.hpp"
#include "protocol/origin.hpp"

namespace stile::protocol {

bool Origin::has_more_to_write(const OriginChannel& channel) const {
  return !channel.output.is_corked() && (channel.invited || channel.probe.is_owed());
}

std::span<const Bytes> Origin::begin_write(OriginChannel& channel, Instant now) {
  channel.suspicion.begin_write();
  if (channel.is_closed()) return {};
  if (channel.is_up() && now - clock_.since() > kLapse) excuse_delay_in_asking(now);
  if (channel.output.empty()) compose(channel, now);
  // Round trips are timed from here. After the write the thread may have been kept
  // from its clock until the answer was back, and the shortest is never forgotten.
  channel.dial.note_write(now);
  channel.flights.begin_write(now);
  return channel.output.gather(queue_.floor(), channel.in_use);
}

void Origin::end_write(OriginChannel& channel, std::size_t count, Instant now) {
  channel.in_use.end();
  if (channel.output.is_blocked() && count > 0) {
    // If the target has heard nothing, that is because we were slow to write more. But a socket
    // whose bytes do not arrive still takes a packet or so more, now and then.
    channel.delivery.note_drained(now);
    const bool has_stopped = channel.progress.is_behind() && channel.owed_since() <= now - kLapse;
    if (!has_stopped || count > wire::kMaxInlineBytes) channel.suspicion.clear();
  }
  const std::size_t of_hello = std::min<std::size_t>(count, channel.unwritten_hello_bytes);
  channel.unwritten_hello_bytes -= static_cast<std::uint8_t>(of_hello);
  if (!channel.is_closed() && count > of_hello) channel.progress.note_write(count - of_hello, now);
  const bool is_whole =
      channel.is_up() && channel.progress.written_bytes() == channel.progress.composed_bytes();
  channel.output.consume(count, is_whole);
  if (channel.references && channel.output.empty())
    channel.progress.note_write(channel.references->lent.take_unwritten_bytes(), now);

  // Stamped now and not when composed: until the socket has been offered the
  // bytes, any delay is ours and not the lane's.
  channel.probe.note_write(now);
  if (!channel.output.is_corked()) channel.flights.end_write(!channel.output.is_blocked(), now);
  // All that it owes has only just left, so a report has caught our thread in mid-write.
  if (count > 0 && channel.is_suspect() && channel.owed_since() >= now) channel.suspicion.clear();
  follow_up(&channel);
}

void Origin::compose(OriginChannel& channel, Instant now) {
  if (channel.state == OriginChannel::State::dialling) compose_hello(channel, now);
  if (!channel.is_up()) return;
  if (predates_a_debt(channel)) {
    STILE_RARE("origin: a connection predates a debt");
    return paths_.hang_up(channel);
  }
  if (channel.lender != nullptr && compose_mover_message(channel)) return;
  if (compose_trial(channel, now)) return;
  if (channel.probe.is_owed()) {
    channel.probe.note_composed(now);
    if (meters_) append_demand(channel);
    channel.output.frames().append_value(wire::Header{
        .type = wire::FrameType::probe, .credit = credit_.asks(), .body_bytes = sizeof(wire::Probe)}
                                             .with(channel.priority));
    channel.output.frames().append_value(wire::Probe{queue_.floor(), lease_.grant(now)});
    ++questions_;
    ++counters_.control_frames;
  }
  const bool invited = channel.invited;
  const std::size_t probe_bytes = channel.output.frames().size();
  if (invited) compose_bundle(channel, now);
  // The deadline may hang on this connection's first answer. A full queue lets small packets in and
  // drops large ones, and TCP would make one packet of the probe and puts, or its answer and
  // replies. A lane's first connection is not held up, since on a busy node each wait is long.
  if (channel.dial.is_replacement() && !channel.heard.an_answer() &&
      channel.probe.composed_at() != kNever && channel.output.frames().size() > probe_bytes &&
      channel.flights.back().bytes > wire::kMaxInlineBytes &&
      now - clock_.since() >= kLongestDoubt) {
    STILE_RARE("origin: a first probe goes alone");
    channel.output.cork_behind(probe_bytes);
  }
  const bool has_bundle = channel.output.frames().size() > probe_bytes;
  channel.progress.note_composed(has_bundle ? channel.flights.back().end_bytes
                                            : channel.progress.written_bytes() + probe_bytes);
  // What is left may be for another lane to take. Gets are so soon written that it can wait.
  if (has_bundle && channel.flights.back().pulls() && !channel.output.has_payloads() &&
      !channel.output.is_corked())
    return;
  if (invited && (stripe_.by_reference || meters_ || streams_.carry() || !striper().are_even())) {
    invite_lanes(nullptr);
  }
}

void Origin::compose_hello(OriginChannel& channel, Instant now) {
  dialer_.handle_opening(channel, now);
  // The handshake may not have shown yet who answers. Any but the process that we are bound to
  // fails the endpoint. If there is none, and one that is owed answers, it gets another hello.
  const Incarnation process =
      channel.proved != Incarnation::unknown ? channel.proved : incarnation_;
  const Debts::Statement owed = debts_.statement(process);
  channel.debts_seen = process != Incarnation::unknown ? owed.count : owed.cutoff;
  const OriginChannel* other = paths_.other(channel);
  wire::append_frame(channel.output.frames(), wire::FrameType::hello,
                     wire::Hello{.endpoint = id_,
                                 .incarnation = incarnation_,
                                 .session = session_,
                                 .start = era_start_,
                                 .era = era_,
                                 .generation = channel.generation,
                                 .keep = other != nullptr ? other->generation : Generation::none,
                                 .lane = channel.lane,
                                 .stream = channel.stream,
                                 .soft = queue_.is_soft(),
                                 .asks_for_credit = credit_.asks(),
                                 .deadline = lease_.grant(now),
                                 .debts = owed.count,
                                 .cutoff = owed.cutoff});
  channel.allowance.begin_at(questions_++);
  channel.state = OriginChannel::State::greeting;
  channel.unwritten_hello_bytes = wire::kHelloFrameBytes;
  has_said_hello_ = true;
  ++counters_.control_frames;
}

// Only an endpoint's first hello is sure to find no session, and so no earlier era to wait for.
// A target waits only so long for a hello, and a reservation that it has given up may be outlived.
bool Origin::may_greet_with_work(const OriginChannel& channel, Incarnation process,
                                 Instant now) const {
  return now - channel.dial.began_at() < kPeerDeadline / 2 && !has_said_hello_ &&
         channel.state == OriginChannel::State::dialling && paths_.channels().size() == 1 &&
         channel.lender == nullptr && !failure_ && !queue_.is_resetting() &&
         process != Incarnation::unknown && process == owner_ && process == wanted() &&
         debts_.statement(process).cutoff == 0;
}

// The channel still awaits its welcome, and gets no more work before that. So it sends one piece,
// which no window or pacing delay would have refused.
bool Origin::greet_with_work(OriginChannel& channel, Incarnation process,
                             const wire::Preview& preview, Instant now) {
  if (!may_greet_with_work(channel, process, now) || preview.session == SessionId::unknown ||
      !LeaseGrantor::is_plausible(preview.clock))
    return false;
  const Range run = next_run();
  if (run.empty() || !may_leave(run.begin, channel) || !find_source(channel, run.begin))
    return false;
  STILE_RARE("origin: work goes with the hello");
  last_met_ = incarnation_ = channel.proved = process;
  session_ = preview.session;
  lease_.handle_clock(preview.clock, now);
  compose_hello(channel, now);
  append_bundle(channel, run, tuning_.piece_bytes, now);
  channel.progress.note_composed(channel.flights.back().end_bytes);
  return true;
}

}  // namespace stile::protocol
