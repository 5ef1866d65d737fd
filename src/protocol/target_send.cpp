// What the target tells the origin.
//
// Each connection is told everything: before an acknowledgement it gets every
// unconfirmed fetch result that it has not had. So whichever lane still works,
// one answer on it is enough, and nothing has to be asked for again by name.
#include <algorithm>
#include <array>

#include "protocol/markers.hpp"
#include "protocol/target.hpp"

namespace stile::protocol {

using State = TargetChannel::State;

Bytes Target::begin_write(TargetChannel& channel, Instant now) {
  if (channel.is_closed()) return {};
  // The welcome acknowledges a reset, so nothing older may still be landing.
  if (channel.state == State::greeted && !earlier_era_uses_regions()) {
    compose_welcome(channel, pacing_delay_ms(channel, now));
    channel.state = State::open;
    channel.welcomed_at = channel.acknowledged_at = now;
    channel.served_beyond = applied_.floor();
    channel.credit_due = is_metered(channel, now);
    wake(channel);
  }
  STILE_RARE_IF(channel.state == State::greeted, "target: welcome waits for an old write");
  if (Lender* const lender = host_.sockets.lender(channel); lender != nullptr && channel.is_open())
    wire::append_mover_frame(channel.output, lender->take_message());
  // News for an origin that does not read stays one flag, however much there is.
  if (channel.owes_ack() && channel.output.size() < tuning_.unsent_reply_bytes) {
    compose_results(channel);
    if (outcomes_) outcomes_->compose(channel, channel.output);
    compose_ack(channel, now);
  }
  if (channel.credit_due && channel.output.size() < tuning_.unsent_reply_bytes)
    compose_credit(channel, now);
  return channel.output.bytes();
}

void Target::end_write(TargetChannel& channel, std::size_t count, Instant now) {
  channel.output.consume(count);
  channel.blocked = !channel.output.empty();
  if (channel.is_answering && count > 0) channel.answered_at = now;
  channel.is_answering &= channel.blocked;
  if (channel.blocked) return;
  if (channel.state == State::refused) close(channel);
  if (channel.wait == Wait::output || channel.owes_ack() || channel.credit_due) wake(channel);
}

bool Target::earlier_era_uses_regions() const {
  STILE_RARE_IF(landings_ && landings_->has_disowned(), "target: welcome waits for a landing");
  if (landings_ && landings_->has_disowned()) return true;
  return std::any_of(channels_.begin(), channels_.end(), [&](const auto& channel) {
    return channel->hello.era < era_ && channel->uses_regions() && !channel->has_stuck_mover();
  });
}

void Target::compose_welcome(TargetChannel& channel, std::uint16_t pacing_delay_ms) {
  wire::Welcome welcome{.incarnation = host_.incarnation,
                        .session = session_,
                        .pacing_delay_ms = pacing_delay_ms,
                        .opening_bytes = room_.opening_bytes,
                        .clock = lease_.time()};
  const auto is_kept = [&](const auto& other) {
    return other->hello.lane == channel.hello.lane && other->hello.stream == 0 &&
           other->hello.generation == channel.hello.keep && !other->is_closed();
  };
  const auto kept = std::ranges::find_if(channels_, is_kept);
  if (channel.state == State::refused) {
    welcome.verdict = wire::Verdict::stranger;
  } else if (kept != channels_.end()) {
    if (is_busy(**kept)) welcome.verdict = wire::Verdict::welcome_but_busy;
  } else if (channel.hello.keep != Generation::none) {
    welcome.verdict = wire::Verdict::welcome_alone;
  }
  const std::size_t frame_at = channel.output.size();
  channel.output.append_value(wire::Header{
      .type = wire::FrameType::welcome, .hung_put = has_hung_put(), .body_bytes = sizeof welcome});
  channel.output.append_value(welcome);
  if (channel.state != State::refused) append_credit(channel.output, frame_at);
  ++counters_.control_frames;
}

void Target::compose_results(TargetChannel& channel) {
  constexpr std::size_t kPerFrame = wire::kMaxBodyBytes / sizeof(wire::Fetched);
  std::uint64_t& at = channel.results_sent;
  for (at = std::max(at, results_.head()); at < results_.tail();) {
    const std::uint64_t end = std::min(results_.tail(), at + kPerFrame);
    channel.output.append_value(
        wire::Header{.type = wire::FrameType::results,
                     .body_bytes = static_cast<std::uint32_t>((end - at) * sizeof(wire::Fetched))});
    for (; at < end; ++at) channel.output.append_value(results_[at]);
  }
}

void Target::compose_ack(TargetChannel& channel, Instant now) {
  // A report costs a system call for each lane, which small operations are spared. Extra streams
  // make it dearer, and blocks more frequent.
  std::array<wire::LaneReport, wire::kMaxLaneReports> entries;
  std::uint8_t lanes = 0;
  // Puts that trickle in are progress, so the origin would not ask for one.
  const bool trickles = channel.in_bundle() && now - channel.acknowledged_at >= kHeartbeat;
  if (channel.report_due || trickles ||
      unreported_bytes_ >= tuning_.piece_bytes + extra_streams() * tuning_.opening_bytes) {
    unreported_bytes_ = 0;
    for (const auto& other : channels_) {
      if (other->is_open() && lanes < entries.size()) entries[lanes++] = report_on(*other, now);
    }
  }
  const Bytes report = std::as_bytes(std::span(entries).first(lanes));
  const std::size_t report_bytes = lanes == 0 ? 0 : sizeof(Duration) + report.size();
  const std::size_t ranges = std::min(applied_.ranges().size() - 1, wire::kMaxAckRanges);

  const wire::Ack ack{.floor = applied_.floor(),
                      .rejected = rejected_,
                      .reason = rejection_,
                      .lanes = lanes,
                      .answers_probe = channel.report_due && lanes > 0,
                      .spare_threads = spare_threads_,
                      .crowded = crowded_,
                      .running_out = lease_.is_running_out(),
                      .load = thread_load_ & wire::kFullLoad,
                      .first_written = first_written() & 0xff'ffffU,
                      .room = room_,
                      .clock = lease_.time()};
  const std::size_t frame_at = channel.output.size();
  wire::append_frame(channel.output, wire::FrameType::ack, ack,
                     ranges * sizeof(Range) + report_bytes, ranges);
  auto run = applied_.ranges().begin();  // The first is all that is below the floor.
  for (std::size_t at = 0; at < ranges; ++at) channel.output.append_value<Range>(*++run);
  if (lanes > 0) channel.output.append_value(now.time_since_epoch());
  channel.output.append(report);
  append_credit(channel.output, frame_at);
  channel.is_answering |= channel.report_due;
  channel.ack_due = channel.news_due = channel.report_due = false;
  channel.acknowledged_at = now;
  ++counters_.control_frames;
}

std::uint32_t Target::first_written() const {
  if (rejected_ == Sequence::none) return 0;
  const Sequence first = std::min({applied_.first_from(rejected_),
                                   begun_ ? begun_->first_from(rejected_) : Sequence::none,
                                   landings_ ? landings_->first_begun(rejected_) : Sequence::none});
  return first == Sequence::none ? 0 : static_cast<std::uint32_t>(first - rejected_) + 1;
}

// The socket of a channel that is being read is left alone: asking would wait for the copy.
wire::LaneReport Target::report_on(TargetChannel& channel, Instant now) {
  // To lose its work for that would put the oldest behind later work that has no room either.
  const bool starves = needs_memory(channel) && !is_pulling_on_time(now);
  const bool stuck = starves || channel.wait == Wait::output || host_.sockets.is_neglected(channel);
  const std::size_t unread = channel.reading || stuck ? 0 : host_.sockets.unread_bytes(channel);
  const std::uint64_t arrived = channel.read_bytes + unread;
  if (arrived > std::max(std::exchange(channel.seen_bytes, arrived), channel.read_bytes))
    channel.delivered_at = now;
  // Its gets wait for our thread, and not for room in the socket.
  const bool replying = channel.wait == Wait::output && channel.is_about_to_answer() &&
                        !host_.sockets.is_neglected(channel);
  // An answer that is about to leave excuses a lane only for its probe.
  const bool busy = unread > channel.awaited_bytes || channel.reading || replying ||
                    awaits_device(channel) || (channel.is_waiting() && !stuck) ||
                    (!stuck && next_due() != nullptr);
  const std::int64_t quiet =
      busy || (!stuck && channel.is_about_to_answer())
          ? 0
          : (now - std::max(channel.delivered_at, channel.answered_at)) / 1us;
  wire::LaneReport report{
      .arrived_bytes = arrived,
      .quiet_us = static_cast<std::uint32_t>(std::clamp<std::int64_t>(quiet, 0, UINT32_MAX)),
      .generation = channel.hello.generation,
      .lane = channel.hello.lane,
      .busy = busy,
      .stream = channel.hello.stream,
      .pacing_delay_ms = pacing_delay_ms(channel, now)};
  if (channel.references) report_on_references(channel, report, now);
  return report;
}

std::uint16_t Target::pacing_delay_ms(const TargetChannel& channel, Instant now) const {
  const Incast* incast = host_.sockets.incast(channel);
  if (incast == nullptr || channel.member.is_apart(tuning_.piece_bytes) || is_metered(channel, now))
    return 0;
  return static_cast<std::uint16_t>(incast->pacing_delay_of(channel.member, now) / 1ms);
}

// Once the operation's turn has come it needs none, and waits only for our thread.
bool Target::needs_memory(const TargetChannel& channel) const {
  if (channel.wait != Wait::memory) return false;
  if (channel.next >= channel.arrivals.size()) return true;
  const Arrival& arrival = channel.arrivals[channel.next];
  return !is_due(arrival) || duplicate_is_at_work(arrival);
}

// The lane has delivered bytes that we have yet to deal with, and we will. A
// channel that waits for memory or for its origin may wait for ever, and is better
// taken for silent: that is the way out.
bool Target::is_busy(const TargetChannel& channel) const {
  if (!channel.is_open() || needs_memory(channel)) return false;
  if (!channel.reading && host_.sockets.is_neglected(channel)) return false;
  if (channel.is_about_to_answer() || awaits_device(channel)) return true;
  if (channel.wait == Wait::output) return false;
  return channel.reading || channel.is_waiting() || next_due() != nullptr ||
         host_.sockets.unread_bytes(channel) > channel.awaited_bytes;
}

}  // namespace stile::protocol
