// When the Dialer turns to the fallback lanes, and when it gives them up again.
#include "protocol/dialer/dialer.hpp"
#include "protocol/markers.hpp"

namespace stile::protocol {
namespace {

/// A redial's welcome does not count, since a path can pass handshakes and nothing else.
Instant quiet_since(const OriginChannel& channel, Instant waiting_since) {
  if (!channel.heard.an_answer() && channel.dial.began_at() > waiting_since) return waiting_since;
  return std::max(waiting_since, channel.heard.at());
}

/// Reports come by a connection whose own bytes have stopped, and it takes a sibling to judge it.
bool has_stopped(const OriginChannel& channel, Instant waiting_since, Instant before) {
  return std::max({waiting_since, channel.unarrived_since(), channel.delivery.advanced_at(),
                   channel.delivery.kept_pace_at()}) <= before - kTcpRecovery;
}

}  // namespace

// Most endpoints never need their fallback, and never open it.
bool Dialer::needs_fallback(const Times& times) const {
  const Duration doubt =
      std::min(std::max(kTimeoutsPerDoubt * times.probe_timeout, own_delay()), kLongestDoubt);
  return times.now < fabric_distrusted_until_ ||
         fabric_is_in_doubt(times.waiting_since, times.now - doubt);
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

void Dialer::choose_carriers(Instant now) {
  Duration grace = kFabricGrace;
  for (const Path& lane : paths_.lanes()) {
    if (!lane.fallback || !lane.works()) continue;
    // Its handshake may have had a pause in it, or a SYN that TCP had to repeat.
    const Duration longest = std::max(kLapse / 2, kRoundTripsPerDial * lane.rtt.least_ever());
    grace += 2 * std::min(lane.current->dial.took_, longest);
  }
  grace = std::min(grace, std::max(kAskAgain, kRoundTripsPerDial * paths_.min_rtt()));
  // The fabric was dialled a whole handshake later, and the work does not wait for it.
  if (led_by_fallback_) grace = {};
  const bool fabric_will_do = std::ranges::any_of(paths_.lanes(), [&](const Path& lane) {
    if (lane.fallback || lane.current == nullptr) return false;
    if (lane.is_up()) return lane.works();
    // A dial that has been given a replacement, or that nothing has earned, is not worth waiting
    // for.
    return lane.redials.failures_ == 0 && !lane.current->dial.is_blind_ &&
           lane.replacement == nullptr && now - lane.current->dial.began_at_ < grace;
  });
  paths_.use_fallback(!fabric_will_do || now < fabric_distrusted_until_);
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
           (lane.is_up() || lane.redials.failures_ == 0) &&
           quiet_since(*lane.current, waiting_since) > quiet_before &&
           !(lane.is_up() && has_stopped(*lane.current, waiting_since, quiet_before));
  });
}

}  // namespace stile::protocol
