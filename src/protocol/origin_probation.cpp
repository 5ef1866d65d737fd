// The bench, and the copies with which a lane on probation is tried.
#include "protocol/markers.hpp"
#include "protocol/origin.hpp"

namespace stile::protocol {

void Origin::heed_record(LaneId lane, const LaneRecord& record, Instant now) {
  if (raw(lane) < paths_.lanes().size() && is_at_work()) probation().adopt(lane, record, now);
}

std::optional<std::pair<LaneId, LaneFinding>> Origin::poll_finding() {
  return probation().poll_finding();
}

void Origin::choose_bench(Instant now) {
  probation().choose_bench(way_, is_waiting() ? now - stuck_since() : 0ns, now);
}

// Some that have left, and whose turn has come. An early one would only be parked.
Range Origin::puts_to_copy(std::size_t most_bytes) const {
  constexpr std::size_t kMostPuts =
      (wire::kMaxBodyBytes - sizeof(wire::Bundle)) /
      (sizeof(wire::Descriptor) + wire::kMaxListedPages * sizeof(std::uint64_t));
  const Sequence last = std::min({unsent_, rejected_, queue_.floor() + kMostPuts});
  const auto will_do = [&](Sequence at) {
    return queue_[at].is_bulk() && queue_[at].barrier <= queue_.floor() &&
           queue_[at].barrier <= queue_.unlanded().get && !queue_.is_settled(at) &&
           !queue_.awaits_bytes(at);
  };
  Range puts{queue_.floor(), queue_.floor()};
  for (std::size_t bytes = 0; puts.end < last && bytes < most_bytes && will_do(puts.end);
       ++puts.end)
    bytes += queue_[puts.end].length;
  return puts;
}

void Origin::invite_to_trial() {
  OriginChannel* const channel = probation().due_for_trial();
  if (channel != nullptr && !puts_to_copy(1).empty()) paths_.wake(*channel);
}

// It is no flight: it takes nothing of the window, and is not sent again if it is lost.
bool Origin::compose_trial(OriginChannel& channel, Instant now) {
  if (&channel != probation().due_for_trial()) return false;
  Range puts = puts_to_copy(probation().trial_bytes(channel));
  if (puts.empty() || !find_source(channel, puts.begin)) return false;
  STILE_RARE("probation: a lane is tried with copies");
  channel.output.begin_bundle(/*retransmit=*/true);
  ByteQueue& frames = channel.output.frames();
  wire::append_frame(frames, wire::FrameType::bundle,
                     wire::Bundle{puts.begin, queue_.floor(), lease_.grant(now)});
  std::size_t bytes = 0;
  for (Sequence at = puts.begin; at < puts.end; ++at) {
    append_operation(channel, at, at == puts.begin);
    bytes += queue_[at].length;
    if (at + 1 < puts.end && !find_source(channel, at + 1)) puts.end = at + 1;
  }
  const auto body_bytes = static_cast<std::uint32_t>(frames.size() - sizeof(wire::Header));
  frames.overwrite(0, wire::Header{.type = wire::FrameType::bundle,
                                   .one_lane = dialer_.keeps_to_one_lane(),
                                   .count = static_cast<std::uint16_t>(puts.size()),
                                   .body_bytes = body_bytes}
                          .with(channel.priority));
  channel.progress.note_composed(channel.progress.written_bytes() + frames.size() + bytes);
  questions_ += static_cast<std::uint32_t>(puts.size());
  paths_[channel].sent_bytes += bytes;
  counters_.reissued_bytes += bytes;
  counters_.reissued_operations += puts.size();
  probation().begin_trial(channel, bytes, now);
  return true;
}

}  // namespace stile::protocol
