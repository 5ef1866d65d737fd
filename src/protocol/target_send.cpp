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
  if (channel.state == State::greeted && !earlier_era_is_writing()) {
    compose_welcome(channel);
    channel.state = State::open;
    channel.acknowledged_at = now;
    wake(channel);
  }
  STILE_RARE_IF(channel.state == State::greeted, "target: welcome waits for an old write");
  // News for an origin that does not read stays one flag, however much there is.
  if ((channel.ack_due || channel.report_due) &&
      channel.output.size() < tuning_.unsent_reply_bytes) {
    compose_results(channel);
    compose_ack(channel, now);
  }
  return channel.output.bytes();
}

void Target::end_write(TargetChannel& channel, std::size_t count) {
  channel.output.consume(count);
  channel.blocked = !channel.output.empty();
  if (channel.blocked) return;
  if (channel.state == State::refused) close(channel);
  if (channel.wait == Wait::output || channel.ack_due || channel.report_due) wake(channel);
}

bool Target::earlier_era_is_writing() const {
  return std::any_of(channels_.begin(), channels_.end(), [&](const auto& channel) {
    return channel->hello.era < era_ && !channel->writing.empty();
  });
}

void Target::compose_welcome(TargetChannel& channel) {
  wire::Welcome welcome{.incarnation = host_.incarnation, .session = session_};
  if (channel.state == State::refused) {
    welcome.verdict = wire::Verdict::stranger;
  } else if (std::any_of(channels_.begin(), channels_.end(), [&](const auto& other) {
               return other->hello.lane == channel.hello.lane && is_busy(*other);
             })) {
    welcome.verdict = wire::Verdict::welcome_but_busy;
  }
  wire::append_frame(channel.output, wire::FrameType::welcome, welcome);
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
  std::array<std::uint32_t, kMaxLanes> quiet_us{};
  std::uint8_t lanes = 0;
  if (channel.report_due) {
    quiet_us.fill(UINT32_MAX);
    for (const auto& other : channels_) {
      if (!other->is_open()) continue;
      const std::uint8_t lane = raw(other->hello.lane);
      const std::int64_t quiet = is_busy(*other) ? 0 : (now - other->delivered_at) / 1us;
      quiet_us[lane] =
          static_cast<std::uint32_t>(std::clamp<std::int64_t>(quiet, 0, quiet_us[lane]));
      lanes = std::max<std::uint8_t>(lanes, lane + 1);
    }
  }
  const Bytes report = std::as_bytes(std::span(quiet_us).first(lanes));
  const std::size_t ranges = std::min(applied_.ranges().size() - 1, wire::kMaxAckRanges);

  const wire::Ack ack{.floor = applied_.floor(),
                      .rejected = rejected_,
                      .reason = rejection_,
                      .lanes = lanes,
                      .credit_bytes = credit_bytes_};
  wire::append_frame(channel.output, wire::FrameType::ack, ack,
                     ranges * sizeof(Range) + report.size(), ranges);
  auto run = applied_.ranges().begin();  // The first is all that is below the floor.
  for (std::size_t at = 0; at < ranges; ++at) channel.output.append_value<Range>(*++run);
  channel.output.append(report);
  channel.ack_due = channel.report_due = false;
  channel.acknowledged_at = now;
  ++counters_.control_frames;
}

// The lane has delivered bytes that we have yet to deal with, and we will. A
// channel that waits for memory or for its origin may wait for ever, and is better
// taken for silent: that is the way out.
bool Target::is_busy(const TargetChannel& channel) const {
  if (channel.is_open() && channel.is_about_to_answer()) return true;
  if (!channel.is_open() || channel.wait == Wait::memory || channel.wait == Wait::output) {
    return false;
  }
  return channel.reading || channel.is_waiting() || held_.next_ready(applied_.floor()) != nullptr ||
         host_.sockets.has_unread_bytes(channel);
}

}  // namespace stile::protocol
