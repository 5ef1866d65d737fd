// Which connections the target lets in, and which it turns out.
#include "protocol/target.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "protocol/markers.hpp"

namespace stile::protocol {

using State = TargetChannel::State;

constexpr Range kEverything{Sequence{0}, Sequence::none};

Target::Target(const Host& host, SessionId session, const Tuning& tuning)
    : host_(host), session_(session), tuning_(tuning), held_(host.budget, tuning.held_bytes) {}

TargetChannel& Target::handle_hello(const wire::Hello& hello) {
  // All the memory comes first: a channel that the driver never got would never be closed.
  auto owned = std::make_unique<TargetChannel>(hello, host_.regions);
  std::ignore = owned->output.room(sizeof(wire::Header) + sizeof(wire::Welcome));
  wakeups_.reserve(channels_.size() + 1);
  TargetChannel& channel = *channels_.emplace_back(std::move(owned));
  lease_.read(host_.clock);

  // Without the record of what was applied, a retransmission could be applied again.
  if ((hello.incarnation != Incarnation::unknown && hello.incarnation != host_.incarnation) ||
      (hello.session != SessionId::unknown && hello.session != session_)) {
    STILE_RARE("target: stranger refused");
    channel.state = State::refused;
    compose_welcome(channel, 0);
    return channel;
  }
  if (hello.era == era_) heed_deadline(hello);
  if (hello.era < era_ || is_outdated(hello)) {
    STILE_RARE_IF(hello.era < era_, "target: hello from an old era");
    STILE_RARE_IF(hello.era == era_, "target: hello from an old generation");
    channel.state = State::closed;
    return channel;
  }
  if (hello.stream == 0) generations_[raw(hello.lane)] = hello.generation;

  if (hello.era > era_) begin_era(hello);
  if (hello.asks_for_credit != 0) credit_.handle_question();
  for (const auto& other : channels_) {
    const Greeting& old = other->hello;
    const bool replaced =
        old.stream == hello.stream &&
        (hello.stream != 0 || (old.lane == hello.lane && old.generation != hello.keep));
    if (other.get() != &channel && (old.era < era_ || replaced)) close(*other);
  }
  return channel;
}

// A handshake that was held up must not evict the connection that replaced it.
bool Target::is_outdated(const wire::Hello& hello) const {
  if (hello.stream == 0) return hello.generation <= generations_[raw(hello.lane)];
  return std::ranges::any_of(channels_, [&](const auto& other) {
    return other->hello.stream == hello.stream && other->hello.generation > hello.generation;
  });
}

void Target::begin_era(const wire::Hello& hello) noexcept {
  era_ = hello.era;
  lease_.end();
  heed_deadline(hello);
  applied_.clear();  // It keeps its memory.
  applied_.insert({Sequence{0}, hello.start});
  begun_.reset();
  if (landings_) landings_->disown();
  confirmed_ = replied_ = hello.start;
  rejected_ = Sequence::none;
  rejection_ = Errc::ok;
  soft_ = hello.soft != 0;
  results_.clear();
  outcomes_.reset();
  credit_ = {};
  metered_.reset();
  flushes_.clear();
  held_.discard(kEverything);
}

std::size_t Target::extra_streams() const {
  return std::ranges::count_if(channels_, [](const auto& each) { return each->hello.stream != 0; });
}

void Target::close(TargetChannel& channel) {
  channel.state = State::closed;
  wake(channel);
}

void Target::abandon() noexcept {
  for (const auto& channel : channels_) {
    close(*channel);
    if (!channel->reading && !channel->copying) channel->pins.release();
    if (landings_ && !channel->reading) landings_->drop(*channel, Landing::State::filling);
  }
}

void Target::handle_closed(TargetChannel& channel, Instant now) noexcept {
  const bool used_regions = channel.uses_regions();
  // Behind a deep queue, a living origin's abandoned dials keep arriving and closing.
  if (channel.is_open() && channel.read_bytes > 0) {
    lease_.read(host_.clock);
    lease_.handle_hang_up();
  }
  STILE_RARE_IF(channel.staging, "target: closed while staging");
  if (channel.staging) held_.release(channel.unstage());
  // It may have applied what the others had held, and taken the acknowledgement with it.
  const bool was_used =
      channel.read_bytes > 0 || channel.ack_due || channel.acknowledged_at > channel.welcomed_at;
  const bool spoke_last =
      channel.is_open() && was_used && std::ranges::all_of(channels_, [&](const auto& other) {
        return channel.ack_due || other->acknowledged_at <= channel.acknowledged_at;
      });
  if (spoke_last && confirmed_ != applied_.floor()) volunteer_news(now - kHeartbeat);
  std::erase(wakeups_, &channel);
  forget_credits_of(channel);
  if (outcomes_) outcomes_->forget(channel);
  if (landings_) landings_->forget(channel);
  std::erase_if(channels_, [&](const auto& owned) { return owned.get() == &channel; });
  // Nothing that is held has been acknowledged, and each connection that brought a copy
  // has ended. So an origin that comes back sends it again, and one that does not is
  // owed none of the node's memory.
  STILE_RARE_IF(!has_channels() && held_.in_use(),
                "target: held operations leave with their origin");
  if (!has_channels()) held_.discard(kEverything);
  wake_next_in_line();
  // It may have been the one to come back for held operations or after a landing, or the write that
  // a duplicate or a welcome was waiting for.
  if (next_due() == nullptr && !used_regions && !landings_) return;
  for (const auto& other : channels_) wake(*other);
}

// The only way in which a target speaks unasked. The origin takes what we write for proof that we
// hear it, even part of a frame that it cannot read yet, and starts its two seconds again. If we
// have not heard it lately we say nothing, and it learns the news when its next question gets
// through.
void Target::volunteer_news(Instant if_heard_since) noexcept {
  const auto by_delivery = [](const auto& channel) { return channel->delivered_at; };
  const auto latest = std::ranges::max_element(channels_, {}, by_delivery);
  if (!has_channels() || (*latest)->delivered_at < if_heard_since) return;
  for (const auto& channel : channels_) {
    if (!channel->is_open()) continue;
    channel->news_due = true;
    wake(*channel);
  }
}

void Target::wake(TargetChannel& channel) {
  if (!std::exchange(channel.wakeup_queued, true)) wakeups_.push_back(&channel);
}

TargetChannel* Target::poll_wakeup() {
  if (wakeups_.empty()) return nullptr;
  TargetChannel* channel = wakeups_.back();
  wakeups_.pop_back();
  channel->wakeup_queued = false;
  return channel;
}

void Target::disconnect() {
  if (std::any_of(channels_.begin(), channels_.end(),
                  [&](const auto& channel) { return is_busy(*channel); })) {
    return;
  }
  STILE_RARE_IF(has_channels(), "target: disconnects");
  abandon();
}

bool Target::evict_if_stuck() {
  const Sequence holding_at = held_.in_use() ? applied_.floor() : Sequence::none;
  if (std::exchange(holding_at_, holding_at) != holding_at || !held_.in_use()) return false;
  STILE_RARE("target: stuck origin evicted");
  abandon();
  return true;
}

// What follows an answer of ours takes a round trip to come, and the rest of a frame may have to
// wait for TCP to retransmit. If that passed for idleness, a distant origin would never be served.
Usage Target::usage() const {
  Usage usage{.lanes = kMaxLanes - std::ranges::count(generations_, Generation::none)};
  const bool heard = std::ranges::any_of(
      channels_, [](const auto& each) { return !each->is_closed() && each->read_bytes > 0; });
  for (const auto& channel : channels_) {
    if (channel->is_closed()) continue;
    usage.established = ++usage.connections;
    const bool in_mid_frame = channel->in_bundle() || channel->blocked || awaits_device(*channel) ||
                              (channel->references && channel->references->uses_regions());
    const Duration trip = heard ? channel->round_trip : channel->handshake;
    Duration wait = in_mid_frame ? kPeerDeadline : std::min(2 * trip, kStableAfter);
    // One that waits for credit speaks only after each kLapse, and has its place in line by this.
    if (metered_) wait += kLapse + kHeartbeat;
    const Instant used_at = std::max(channel->delivered_at, channel->acknowledged_at) + wait;
    usage.used_at = std::max(usage.used_at, channel->is_open() ? used_at : kNever);
    // On a slow link, turns that were too short for a piece would get nothing done.
    // Only the origin can say that a reply has got further than our own socket.
    const bool served = channel->pulls ? confirmed_ > channel->served_beyond
                                       : !in_mid_frame || applied_.floor() > channel->served_beyond;
    if (channel->read_bytes > 0 && served) {
      usage.served_since = std::min(usage.served_since, channel->welcomed_at + trip);
    }
  }
  return usage;
}

void Target::trim(TargetChannel& channel) {
  results_.trim();
  forget_credits_of(channel);
  if (outcomes_) outcomes_->trim();
  applied_.trim();
  if (begun_ && begun_->first_from(applied_.floor()) == Sequence::none) begun_.reset();
  flushes_.trim();
  held_.trim();
  channel.input.trim();
  channel.output.trim();
  channel.slices = std::vector<MutableBytes>();
  if (channel.references) channel.references->pulls.trim();
  if (!channel.has_gets()) channel.gets.reset();
  channel.lookahead_bytes = 0;
  if (channel.in_bundle()) return;
  channel.table = ByteQueue();
  channel.arrivals = std::vector<Arrival>();
  channel.next = 0;
}

std::size_t Target::remembered_bytes() const {
  constexpr std::size_t kBytesPerRange = 64;
  const std::size_t ranges =
      applied_.ranges().size() + flushes_.ranges().size() + (begun_ ? begun_->ranges().size() : 0);
  return results_.capacity() * sizeof(wire::Fetched) + ranges * kBytesPerRange +
         (outcomes_ ? outcomes_->heap_bytes() : 0) +
         (channels_.capacity() + wakeups_.capacity()) * sizeof(void*);
}

bool Target::holds_much() const {
  constexpr std::size_t kIdleBytes = 4 << 10;
  return held_.in_use() || remembered_bytes() > kIdleBytes ||
         std::ranges::any_of(channels_, [](const auto& channel) {
           return channel->in_bundle() || !channel->input.empty() || !channel->output.empty() ||
                  channel->has_gets();
         });
}

void Target::wake_all() {
  for (const auto& channel : channels_) wake(*channel);
}

Counters Target::Counts::among_all() const {
  return {.applied_operations = applied_operations,
          .applied_bytes = applied_bytes,
          .staged_bytes = staged_bytes,
          .duplicates_dropped = duplicates_dropped,
          .connections_refused = connections_refused,
          .control_frames = control_frames};
}

void Target::describe(OriginSnapshot& snapshot) const {
  snapshot.connections = channels_.size();
  snapshot.held_operations = held_.size();
  snapshot.kept_results = results_.size() + (outcomes_ ? outcomes_->size() : 0);
  snapshot.held = credit_.is_asked_for() && !credit_.covers(kMaxNotificationBytes) &&
                  !host_.calls.has_room_for_notifications();
}

}  // namespace stile::protocol
