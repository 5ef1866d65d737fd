// How the Dialer tends the lanes while our own thread is far behind.
//
// Each step of a dial then waits for a round of all the thread's tasks, and looks like silence. If
// every endpoint answered that with more dials, the rounds would grow until no handshake could end
// before it was replaced (journal/dialling-on-a-saturated-node.md). So none is added to a dial that
// has yet to leave. While the peer is silent, its endpoints take turns to dial it. And while it
// answers others, there is nothing to find out: this one needs one connection, on a lane of theirs.
#include "protocol/dialer/dialer.hpp"

namespace stile::protocol {
namespace {

/// A step's task may wait in a slower line than our timer's, and then for the target.
constexpr int kLagsPerStep = 4;

bool is_under_way(const OriginChannel& channel) {
  return !channel.is_closed() && !channel.is_up() && !channel.is_extra();
}

}  // namespace

void Dialer::set_saturation(const Saturation& saturation) {
  if (!history_ && saturation.lag > 0ns) history_ = std::make_unique<History>();
  if (history_) history_->saturation = saturation;
}

// Only until the target has spoken, or handshakes alone could keep it going.
bool Dialer::has_yet_to_look(Duration late, Instant now) {
  if (!is_saturated() || history_->spoke_at > clock_.since()) return false;
  // It has missed the moment for its last parallel dials.
  if (late <= kLapse || history_->saturation.others_are_asking) return false;
  clock_.begin_slow_return(now);
  if (now >= clock_.expires_at()) return false;
  for (Path& lane : paths_.lanes()) lane.redials.beckons_ = !lane.gone;
  for (const auto& channel : paths_.channels())
    channel->dial.returning_ |= channel->dial.awaits_thread_;
  return true;
}

bool Dialer::tend_while_saturated(const Times& times) {
  if (!is_saturated()) return false;
  const Instant now = times.now;
  const Duration lag = history_->saturation.lag;
  const bool heard = history_->saturation.answering.any();
  const bool dial_waits = std::ranges::any_of(paths_.channels(), [](const auto& channel) {
    const Dial& dial = channel->dial;
    return dial.awaits_thread_ && is_under_way(*channel);
  });
  // An endpoint that has a lane gets the others back too, at a pace that the thread can afford.
  const Instant dialled_at = std::ranges::max(history_->lanes, {}, &Dials::dialled_at).dialled_at;
  const bool may_widen = hears_the_peer(now) && now - dialled_at >= kLagsPerDial * lag;
  // Whoever takes handshakes and answers nobody may be another process, which each must meet.
  const bool leaves_it_to_others = history_->saturation.others_are_asking && !any_beckons() &&
                                   history_->spoke_at <= clock_.since();
  if (!dial_waits && (heard ? may_widen : !leaves_it_to_others)) return false;

  judge_fabric(now, times.waiting_since);
  for (const auto& channel : paths_.channels()) {
    if (channel->is_closed()) continue;
    const bool too_old = now - channel->last_step() >= kPeerDeadline + kLagsPerStep * lag;
    if (channel->dial.held_back_ || (is_parallel_dial(*channel) && too_old))
      paths_.hang_up(*channel);
  }
  const auto is_hopeful = [&](const auto& channel) { return may_yet_answer(*channel, times); };
  if (heard && !dial_waits && std::ranges::none_of(paths_.channels(), is_hopeful) &&
      !dial_one(times))
    return false;
  choose_carriers(now);
  return true;
}

bool Dialer::is_worth_a_dial(const Path& lane, const Times& times) const {
  // A fabric that answers our own probes, and passes no work, has had its chance.
  const auto passes_no_work = [&](const Path& each) {
    return !each.fallback && each.works() && each.lost_work_at > times.waiting_since;
  };
  if (times.now < fabric_distrusted_until_ && std::ranges::any_of(paths_.lanes(), passes_no_work) &&
      std::ranges::any_of(paths_.lanes(), &Path::fallback))
    return lane.fallback;
  return history_->saturation.answering[&lane - paths_.lanes().data()];
}

bool Dialer::may_yet_answer(const OriginChannel& channel, const Times& times) const {
  if (channel.is_closed() || channel.is_extra() || channel.dial.renewal_) return false;
  const Instant asked_at = channel.is_up() ? channel.mute_since() : channel.last_step();
  if (is_worth_a_dial(paths_[channel], times))
    return channel.dial.queued_ ||
           asked_at > times.now - kAskAgain - kLagsPerStep * history_->saturation.lag;
  const auto brings_answers = [&](const Path& each) {
    return !each.fallback && is_worth_a_dial(each, times);
  };
  if (times.now - times.waiting_since >= kLapse &&
      std::ranges::none_of(paths_.lanes(), brings_answers))
    return false;
  // Nobody else may be using its lane.
  return channel.is_up() && !channel.is_silent() && asked_at > times.now - kLongestDoubt &&
         times.now >= fabric_distrusted_until_;
}

// A lane that turns us away is not merely silent, and says nothing of the others.
bool Dialer::dial_one(const Times& times) {
  Path* const lane = best_lane(Kind::fabric, [&](const Path& each) {
    return is_worth_a_dial(each, times) && !each.redials.have_failed() &&
           times.now >= each.redials.retry_at_;
  });
  if (lane == nullptr) return false;
  // One that has not said hello goes on as a parallel dial.
  if (lane->replacement != nullptr && lane->replacement->state != OriginChannel::State::dialling)
    paths_.hang_up(*lane->replacement);
  add_dial(*lane, times.now).dial.turn_ = Turn::promising;
  return true;
}

// An outage has ended since it was made, along with one for each other lane.
void Dialer::drop_if_needless(OriginChannel& channel, const Times& times) {
  if (!history_ || history_->saturation.answering.none() || !channel.dial.urgent_) return;
  if (paths_[channel].fallback && history_->saturation.answered_at <= channel.dial.began_at_)
    return;
  const auto will_do = [&](const auto& other) {
    return other.get() != &channel && !other->dial.awaits_thread_ && !other->dial.held_back_ &&
           may_yet_answer(*other, times);
  };
  if (std::ranges::any_of(paths_.channels(), will_do)) paths_.hang_up(channel);
}

}  // namespace stile::protocol
