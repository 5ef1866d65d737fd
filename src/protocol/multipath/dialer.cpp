#include "protocol/multipath/dialer.hpp"

#include <utility>

#include "protocol/markers.hpp"

namespace stile::protocol {
namespace {

using State = OriginChannel::State;

/// Behind queues, which make round trips long, TCP is most likely about to retransmit. A lane whose
/// work has moved is not missed, and may have a third try, which takes as long as the first two.
Instant may_recover_until(const Path& lane, Duration rtt, Instant now) {
  if (!lane.is_up()) return {};
  return std::min(now, lane.current->mute_since()) +
         std::min(kTimeoutsPerRival * rtt, lane.works() ? kTcpRecovery : 2 * kTcpRecovery);
}

/// A redial's welcome does not count, since a path can pass handshakes and nothing else.
Instant quiet_since(const OriginChannel& channel, Instant waiting_since) {
  if (!channel.answered && channel.dialled_at > waiting_since) return waiting_since;
  return std::max(waiting_since, channel.heard_at);
}

/// Whether a rival that has run out of time is the better one to keep. Otherwise a
/// connection from before an outage would stay, and between slow nodes none of its
/// rivals would live long enough to finish a handshake.
bool has_overtaken(const OriginChannel& rival, const OriginChannel& current, Instant now) {
  if (rival.state != State::greeting) return false;
  if (current.state == State::dialling) return true;
  return (current.is_up() ? current.mute_since() : current.greeted_at) <= now - kPeerDeadline / 2;
}

}  // namespace

void Dialer::reshape(const std::vector<bool>& fallbacks, Instant now) {
  while (paths_.lanes().size() < fallbacks.size()) paths_.add_lane();
  for (std::size_t at = 0; Path & lane : paths_.lanes()) {
    lane.gone = at >= fallbacks.size();
    if (lane.gone) continue;
    led_by_fallback_ |= fallbacks[at] && !lane.fallback && lane.current != nullptr;
    lane.fallback = fallbacks[at++];
  }
  for (Path& lane : paths_.lanes()) {
    STILE_RARE_IF(lane.gone && lane.current != nullptr, "lanes: a lane in use is gone");
    while (lane.gone && lane.current != nullptr) paths_.hang_up(*lane.current);
  }
  for (const auto& channel : paths_.channels()) {
    if (paths_.is_scout(*channel) && paths_[channel->lane].gone) paths_.hang_up(*channel);
  }
  STILE_RARE_IF(led_by_fallback_, "lanes: the lane given is a fallback");
  choose_carriers(now);
}

void Dialer::tend(Instant now, Instant waiting_since, Duration probe_timeout) {
  for (Path& lane : paths_.lanes()) {
    if (!lane.fallback) tend_lane(lane, now);
  }
  judge_fabric(now, waiting_since);
  // Most endpoints never need their fallback, and never open it.
  const Duration doubt =
      std::min(std::max(kTimeoutsPerDoubt * probe_timeout, excused_), kLongestDoubt);
  if (now < fabric_distrusted_until_ || fabric_is_in_doubt(waiting_since, now - doubt)) {
    fallback_needed_at_ = now;
    for (Path& lane : paths_.lanes()) {
      if (lane.fallback) tend_lane(lane, now);
    }
  }
  choose_carriers(now);
  // An acknowledgement of other lanes' work may be on its way by the fallback.
  if (now - fallback_needed_at_ >= kStableAfter && release_fallbacks()) paths_.probe_all(now);
}

// Fabric lanes can answer every probe and pass no data, as with a broken MTU. Then the fallback
// joins in. And until they have delivered something, it does so whenever one of them loses work.
void Dialer::judge_fabric(Instant now, Instant waiting_since) {
  bool all_have_tried = true;
  Instant lost_work_at{};
  for (const Path& lane : paths_.lanes()) {
    if (lane.fallback || lane.gone) continue;
    all_have_tried &= lane.lost_work_at > waiting_since || !lane.works();
    lost_work_at = std::max(lost_work_at, lane.lost_work_at);
  }
  const bool tried = all_have_tried && lost_work_at > waiting_since && fabric_works();
  if (now - waiting_since >= (tried ? kTcpRecovery : kPeerDeadline)) {
    STILE_RARE("lanes: the fabric is distrusted");
    fabric_distrusted_until_ = now + kPeerDeadline;
    fabric_on_probation_ = true;
  } else if (fabric_on_probation_) {
    fabric_distrusted_until_ = std::max(fabric_distrusted_until_, lost_work_at + kPeerDeadline);
  }
}

void Dialer::handle_delivered(const OriginChannel& channel, const Flight& flight) {
  if (flight.bytes > wire::kMaxInlineBytes && !paths_[channel.lane].fallback)
    fabric_on_probation_ = false;
}

void Dialer::tend_lane(Path& lane, Instant now) {
  if (lane.gone) return;
  // With no lane up, the dial may be near the head of a slow peer's queue, and the
  // endpoint's own deadline will do.
  if (lane.current != nullptr && !lane.is_up() && paths_.any_up() &&
      now - lane.current->dialled_at > std::max(kPeerDeadline, excused_)) {
    STILE_RARE("lanes: dial timed out");
    lose(*lane.current, now);
  }
  if (now < lane.retry_at) return;
  if (lane.current == nullptr) {
    lane.current = dial(lane, now);
    return;
  }
  if (!is_time_for_a_rival(lane, now)) return;
  if (lane.rival != nullptr && has_overtaken(*lane.rival, *lane.current, now)) {
    lane.lost_connection |= lane.is_up();
    paths_.hang_up(*lane.current);
  } else if (lane.rival != nullptr && lane.rival->state != State::dialling) {
    paths_.hang_up(*lane.rival);
  }
  // One that has not said hello goes on as a scout.
  lane.rival = dial(lane, now);
}

Duration Dialer::longest_timeout() const {
  Duration timeout{};
  for (const Path& lane : paths_.lanes()) {
    if (!lane.fallback) timeout = std::max(timeout, lane.rtt.timeout());
  }
  return timeout;
}

bool Dialer::is_time_for_a_rival(const Path& lane, Instant now) const {
  const Instant since = lane.current->mute_since();
  if (since == kNever || paths_.waits_in_backlog(lane)) return false;
  const bool heard = hears_the_peer(now);
  // It is to lose its work first, or each new connection might take that, and lose it as well.
  if (heard && lane.works()) return false;
  const Duration timeout = longest_timeout();
  // If no lane is heard, the deadline may hang on this one.
  if (now < may_recover_until(lane, timeout, now) && (heard || now - since < kTcpRecovery / 2))
    return false;

  // The longer it has been gone, the less the hurry. A peer that is not heard may only be busy.
  Duration pause = heard ? std::clamp((now - since) / 32, kSlowestTick, kAskAgain) : kAskAgain;
  pause = std::max(pause, excused_);
  const Duration handshake = kRoundTripsPerDial * paths_.min_rtt();
  if (lane.rival == nullptr) {
    // A full queue drops all the dials that come at one moment, so the next ones are spread out.
    const Duration stagger = kAskAgain * raw(lane.current->lane) / std::ssize(paths_.lanes());
    return now - since >= std::max(pause, handshake) + (heard || lane.is_up() ? 0ns : stagger);
  }
  // Rivals that were replaced in mid-handshake would never win. A peer that has not been met may
  // be behind any queue.
  const Duration queued = std::max(handshake, timeout == 0ns ? kLongestTimeout : timeout);
  const OriginChannel& rival = *lane.rival;
  const Duration trip = rival.state == State::dialling ? 0ns : rival.last_step() - rival.dialled_at;
  const Duration welcome =
      with_margin(lane.is_measured() ? std::min(trip, lane.rtt.least_ever()) : trip / 2);
  return now - std::max(since, rival.last_step()) >=
         std::max({pause, welcome, last_chance_ ? 0ns : queued});
}

// The last few dials before the deadline go out however slow either end seems to be.
void Dialer::observe_timer(Duration late, Duration left) {
  last_chance_ = left <= 4 * kAskAgain;
  excused_ = last_chance_ || late < kUsualLag ? 0ns : kLagsPerDial * late;
}

OriginChannel* Dialer::dial(Path& lane, Instant now) {
  lane.generation = successor(lane.generation);
  const LaneId id{static_cast<std::uint8_t>(&lane - paths_.lanes().data())};
  OriginChannel& channel = paths_.add_channel(id, lane.generation, now);
  channel.spare = !lane.fallback && lane.failures > 0 && lane.current == nullptr && fabric_works();
  channel.is_rival = lane.current != nullptr;
  channel.returning = std::exchange(lane.beckons, false);
  paths_.note_dials(lane).dialled_at = now;
  channel.urgent = !hears_the_peer(now);
  return &channel;
}

void Dialer::handle_welcome(OriginChannel& channel, const wire::Welcome& welcome, Instant now) {
  const wire::Verdict verdict = welcome.verdict;
  Path& path = paths_[channel];
  paths_.observe_rtt(path, now - std::min(now, channel.greeted_at));
  if (&channel == path.rival && verdict == wire::Verdict::welcome_but_busy && path.is_up()) {
    // Busy is not dead, and replacing the connection would only add to the load.
    STILE_RARE("lanes: busy connection kept");
    path.current->heard_at = now;
    path.current->answered = true;
    paths_.hang_up(channel);
    return;
  }
  channel.handshake = now - channel.dialled_at;
  if (verdict == wire::Verdict::welcome_but_busy && welcome.put_off != 0) {
    // The target would not read it. Only another handshake can show that it still lives.
    path.retry_at = now + kAskAgain;
    paths_.hang_up(channel);
    return;
  }
  if (&channel == path.rival && verdict != wire::Verdict::welcome_alone) {
    // The old connection's bytes may be in the same queues that the handshake has met.
    const Duration rtt = std::max(longest_timeout(), channel.handshake);
    const Instant until = may_recover_until(path, rtt, now);
    if (now < until && (hears_the_peer(now) || path.current->mute_since() > channel.dialled_at)) {
      STILE_RARE("lanes: a rival is too early");
      path.retry_at = std::min(now + kAskAgain, until);
      paths_.hang_up(channel);
      return;
    }
  }
  if (&channel == path.rival) {
    STILE_RARE("lanes: rival wins");
    path.lost_connection |= path.is_up();
    paths_.hang_up(*path.current);
  } else if (path.rival != nullptr) {
    paths_.hang_up(*path.rival);
  }
  channel.state = State::up;
  channel.slow = path.poor_spells == 2;
  if (std::exchange(path.lost_connection, false)) {
    ++counters_.lanes_replaced;
    if (path.pacer.is_crowded()) path.pacer.handle_replaced(static_cast<unsigned>(jitter_()), now);
  }
  choose_carriers(now);
}

void Dialer::lose(OriginChannel& channel, Instant now) {
  if (channel.is_closed()) return;
  if (channel.is_extra() || paths_.is_scout(channel)) return paths_.hang_up(channel);
  Path& lane = paths_[channel];
  if (!channel.flights.empty()) lane.lost_work_at = now;
  if (channel.is_up()) {
    lane.lost_connection = true;
    if (now - channel.dialled_at >= kStableAfter) lane.failures = 0;
  }
  // The first retry is at once. Jitter keeps a port's many peers out of step.
  const Duration backoff = std::min(kLongestBackoff, kShortestBackoff * ((1 << lane.failures) / 2));
  lane.retry_at = now + backoff * (50 + static_cast<int>(jitter_() % 51)) / 100;
  if (lane.failures < 8) ++lane.failures;
  paths_.hang_up(channel);
  choose_carriers(now);
}

void Dialer::choose_carriers(Instant now) {
  Duration grace = kFabricGrace;
  for (const Path& lane : paths_.lanes()) {
    if (lane.fallback && lane.works()) grace += 2 * lane.current->handshake;
  }
  // The fabric was dialled a whole handshake later, and the work does not wait for it.
  if (led_by_fallback_) grace = {};
  const bool fabric_will_do = std::ranges::any_of(paths_.lanes(), [&](const Path& lane) {
    if (lane.fallback || lane.current == nullptr) return false;
    if (lane.is_up()) return lane.works();
    // The fallback's handshake may have had a pause in it, which makes the grace seconds long.
    // A dial that has been given a rival is not worth waiting for.
    return lane.failures == 0 && lane.rival == nullptr && now - lane.current->dialled_at < grace;
  });
  paths_.use_fallback(!fabric_will_do || now < fabric_distrusted_until_);
}

void Dialer::forget_failures() {
  for (Path& lane : paths_.lanes()) {
    lane.failures = 0;
    lane.retry_at = {};
  }
  led_by_fallback_ = last_chance_ = fabric_on_probation_ = false;
}

void Dialer::hang_up_leftovers() {
  for (const auto& channel : paths_.channels()) {
    if (paths_.is_scout(*channel)) paths_.hang_up(*channel);
  }
  for (Path& lane : paths_.lanes()) {
    if (lane.rival != nullptr) paths_.hang_up(*lane.rival);
    if (lane.current != nullptr && !lane.is_up()) paths_.hang_up(*lane.current);
  }
  release_fallbacks();
}

// A slow moment is enough to open one, so in time every endpoint would have one open.
bool Dialer::release_fallbacks() {
  if (paths_.fallback_carries() || !fabric_works()) return false;
  bool was_up = false;
  for (Path& lane : paths_.lanes()) {
    while (lane.fallback && lane.current != nullptr && lane.current->flights.empty()) {
      STILE_RARE("lanes: fallback released");
      was_up |= lane.is_up();
      paths_.hang_up(*lane.current);
    }
  }
  return was_up;
}

bool Dialer::fabric_works() const {
  return std::ranges::any_of(paths_.lanes(),
                             [](const Path& lane) { return !lane.fallback && lane.works(); });
}

bool Dialer::fabric_is_in_doubt(Instant waiting_since, Instant quiet_before) const {
  return std::ranges::none_of(paths_.lanes(), [&](const Path& lane) {
    return !lane.fallback && lane.current != nullptr && !lane.current->is_silent() &&
           (lane.is_up() || lane.failures == 0) &&
           quiet_since(*lane.current, waiting_since) > quiet_before;
  });
}

bool Dialer::hears_the_peer(Instant now) const {
  return std::ranges::any_of(paths_.lanes(), [&](const Path& lane) {
    return lane.works() && now - lane.current->heard_at < kAskAgain;
  });
}

}  // namespace stile::protocol
