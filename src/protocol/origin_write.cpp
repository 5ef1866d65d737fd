// What a connection writes next: its hello, a probe, a bundle, or the rest of one of those.
#include <algorithm>
#include <array>

#include "protocol/markers.hpp"
#include "protocol/origin.hpp"

namespace stile::protocol {
namespace {

/// What a frame is finished with when its buffer has gone back to the caller.
const std::array<std::byte, wire::kMaxPieceBytes> kFiller{};

}  // namespace

bool Origin::has_more_to_write(const OriginChannel& channel) const {
  return !channel.holds_back && (channel.invited || channel.probe.is_owed());
}

std::span<const Bytes> Origin::begin_write(OriginChannel& channel, Instant now) {
  channel.slices.clear();
  channel.suspicion.begin_write();
  if (channel.is_closed()) return {};
  if (channel.is_up() && queue_.waiting()) excuse_delay_in_asking(now);
  if (!channel.in_mid_frame()) compose(channel, now);
  // Round trips are timed from here. After the write the thread may have been kept
  // from its clock until the answer was back, and the shortest is never forgotten.
  channel.dial.note_write(now);
  channel.flights.begin_write(now);

  if (channel.holds_back) {
    if (channel.lone_bytes > 0)
      channel.slices.push_back(channel.output.bytes().first(channel.lone_bytes));
    return channel.slices;
  }
  if (!channel.output.empty()) channel.slices.push_back(channel.output.bytes());
  for (auto at = channel.payloads.head(); at != channel.payloads.tail(); ++at) {
    const auto& [sequence, unsent] = channel.payloads[at];
    if (sequence < queue_.floor()) {
      // A twin got there first, so the target discards the rest of this one.
      STILE_RARE("origin: frame finished with filler");
      channel.slices.push_back(Bytes(kFiller).first(unsent.size()));
    } else {
      channel.slices.push_back(unsent);
      channel.in_use.add(sequence);
    }
  }
  return channel.slices;
}

void Origin::end_write(OriginChannel& channel, std::size_t count, Instant now) {
  channel.in_use.end();
  if (channel.blocked && count > 0) {
    // If the target has heard nothing, that is because we were slow to write more.
    channel.drained_at = now;
    channel.suspicion.clear();
  }
  if (channel.is_up()) clock_.handle_asked();
  if (channel.is_up() && count > 0) channel.progress.note_write(count, now);
  const std::size_t of_output = std::min(count, channel.output.size());
  channel.output.consume(of_output);
  channel.lone_bytes -=
      static_cast<std::uint8_t>(std::min<std::size_t>(of_output, channel.lone_bytes));
  const bool is_whole =
      channel.is_up() && channel.progress.written_bytes() == channel.progress.composed_bytes();
  if (is_whole) channel.payloads.clear();
  for (count -= of_output; count > 0 && !is_whole;) {
    Bytes& unsent = channel.payloads.front().unsent;
    const std::size_t taken = std::min(count, unsent.size());
    unsent = unsent.subspan(taken);
    count -= taken;
    if (unsent.empty()) channel.payloads.pop();
  }
  channel.blocked = channel.holds_back ? channel.lone_bytes > 0 : channel.in_mid_frame();

  // Stamped now and not when composed: until the socket has been offered the
  // bytes, any delay is ours and not the lane's.
  channel.probe.note_write(now);
  if (!channel.holds_back) channel.flights.end_write(!channel.blocked, now);
  follow_up(&channel);
}

void Origin::compose(OriginChannel& channel, Instant now) {
  if (channel.state == OriginChannel::State::dialling) compose_hello(channel, now);
  if (!channel.is_up()) return;
  if (predates_a_debt(channel)) {
    STILE_RARE("origin: a connection predates a debt");
    return paths_.hang_up(channel);
  }
  if (channel.probe.is_owed()) {
    channel.probe.note_composed(now);
    channel.output.append_value(wire::Header{.type = wire::FrameType::probe,
                                             .credit = credit_.asks(),
                                             .body_bytes = sizeof(wire::Probe)});
    channel.output.append_value(wire::Probe{queue_.floor(), lease_.grant(now)});
    ++questions_;
    ++counters_.control_frames;
  }
  const bool invited = channel.invited;
  const std::size_t probe_bytes = channel.output.size();
  if (invited) compose_bundle(channel, now);
  // The deadline may hang on this connection's first answer. A full queue lets small packets in and
  // drops large ones, and TCP would make one packet of the probe and puts, or its answer and
  // replies. A lane's first connection is not held up, since on a busy node each wait is long.
  if (channel.dial.is_rival() && !channel.answered && channel.probe.composed_at() != kNever &&
      channel.output.size() > probe_bytes && channel.flights.back().bytes > wire::kMaxInlineBytes &&
      now - clock_.since() >= kLongestDoubt) {
    STILE_RARE("origin: a first probe goes alone");
    channel.holds_back = true;
    channel.lone_bytes = static_cast<std::uint8_t>(probe_bytes);
    channel.lending = false;
  }
  const bool has_bundle = channel.output.size() > probe_bytes;
  channel.progress.note_composed(has_bundle ? channel.flights.back().end_bytes
                                            : channel.progress.written_bytes() + probe_bytes);
  // What is left may be for another lane to take. Gets are so soon written that it can wait.
  if (has_bundle && channel.flights.back().pulls() && channel.payloads.empty() &&
      !channel.holds_back)
    return;
  if (invited && (stripe_.lend || streams_.carry() || !striper().are_even())) {
    invite_lanes(nullptr);
  }
}

void Origin::compose_hello(OriginChannel& channel, Instant now) {
  if (!dialer_.handle_opening(channel, now)) return;
  const Debts::Statement owed = debts_.statement(channel.proved);
  channel.debts_seen = owed.count;
  const OriginChannel* other = paths_.other(channel);
  wire::append_frame(channel.output, wire::FrameType::hello,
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
  ++counters_.control_frames;
}

}  // namespace stile::protocol
