// What is dialled while the peer does not answer this endpoint (journal/the-new-search.md).
//
// Delay must never earn dials, or they keep the queue that caused it full for good. So a silence
// only has the Watch ask, which costs a packet, and then:
//
// 1. Work that begins dials one lane, or for bulk each of the fabric's.
// 2. A dial that is turned away is followed by one on the next lane.
// 3. An answer to a question that left after our last step shows that the step was lost, and earns
//    one dial. A queue keeps packets in order, so it earns none.
// 4. Datagrams may not reach the peer. So while none is answered, the other lanes get a dial each,
//    slowly, and all get a last call. All the peer's endpoints share these.
#include <utility>

#include "protocol/dialer/dialer.hpp"
#include "protocol/markers.hpp"

namespace stile::protocol {
namespace {

using State = OriginChannel::State;
using Lanes = Watch::Lanes;

/// A step of a handshake is overdue after so many of its round trips.
constexpr int kRoundTripsPerStep = 6;
/// A step that seems lost on a lane that works is given so many, and twice as long each time.
constexpr int kRoundTripsOfPatience = 8;
/// Between dials that nothing has earned.
constexpr Duration kBetweenBlindDials = 250ms;
constexpr int kUsualLanes = 4;
constexpr Duration kBeforeTcpRedials = 850ms;
/// Several such waits fit within kProgressDeadline.
constexpr Duration kLongestRestraint = 6s;
/// Last calls that are closer together than this tell the same.
constexpr Duration kBetweenLastCalls = kLapse;

bool is_under_way(const OriginChannel& channel) {
  return !channel.is_closed() && !channel.is_extra() && !channel.dial.is_renewal();
}

/// Since when it has owed an answer and brought nothing, or never.
Instant unanswered_since(const OriginChannel& channel) {
  return std::max({channel.owed_since(), channel.heard.at(), channel.delivery.advanced_at()});
}

const OriginChannel* newest_on(const Path& lane) {
  return lane.replacement != nullptr ? lane.replacement : lane.current;
}

/// For one step of a handshake. By then TCP has repeated it, unless the lane is very long.
Duration time_for_a_step(Duration round_trip) {
  return std::max(std::min(kRoundTripsPerStep * round_trip, kLongestDial), 2 * round_trip);
}

Lanes asked_since(Instant at, const Watch::Member::View& view) {
  Lanes lanes;
  for (std::size_t lane = 0; lane < kMaxLanes; ++lane) lanes[lane] = view.lanes[lane].asked_at > at;
  return lanes;
}

/// They owe an answer, and another lane has answered a later question.
Lanes dark_lanes(const Watch::Member::View& view) {
  const Instant proved_at =
      std::ranges::max(view.lanes, {}, &Watch::Member::View::Lane::proved_at).proved_at;
  Lanes lanes;
  for (std::size_t lane = 0; lane < kMaxLanes; ++lane) {
    const auto& seen = view.lanes[lane];
    lanes[lane] = seen.proved_at < seen.asked_at && seen.asked_at <= proved_at;
  }
  return lanes;
}

Instant last_question_at(Lanes lanes, const Watch::Member::View& view) {
  Instant at{};
  for (std::size_t lane = 0; lane < kMaxLanes; ++lane) {
    if (lanes[lane]) at = std::max(at, view.lanes[lane].asked_at);
  }
  return at;
}

Lanes answered_within(Duration time, Lanes answered, const Watch::Member::View& view) {
  for (std::size_t lane = 0; lane < kMaxLanes; ++lane) {
    if (view.lanes[lane].answered_at - view.lanes[lane].proved_at >= time) answered[lane] = false;
  }
  return answered;
}

Instant first_answer_at(Lanes lanes, const Watch::Member::View& view) {
  Instant at = kNever;
  for (std::size_t lane = 0; lane < kMaxLanes; ++lane) {
    if (lanes[lane]) at = std::min(at, view.lanes[lane].answered_at);
  }
  return at;
}

/// A lane with no queue is as good as a clear way, however full the others are.
Watch::Member::View without_queue(Watch::Member::View view) {
  if (view.round_trip < kFabricGrace) return view;
  view.round_trip = kUsualLag;
  view.is_sparing = false;
  view.restraint = {};
  return view;
}

struct Asked {
  Lanes lanes;
  Instant last_at;
};

/// Asks those that have had no question since then. The watch may have no room for them all.
Asked ask_since(Instant at, Lanes lanes, Watched& watched, const Watch::Member::View& view,
                Instant now) {
  if (lanes.none()) return {};
  watched.ask(lanes & ~asked_since(at, view), now);
  const Watch::Member::View after = watched.look(now);
  lanes &= asked_since(at, after);
  // That the watch has asked one again is no reason to wait for longer.
  Instant last_at{};
  for (std::size_t lane = 0; lane < kMaxLanes; ++lane) {
    const auto& seen = after.lanes[lane];
    const Instant first_at = seen.owed_since > at ? seen.owed_since : kNever;
    if (lanes[lane]) last_at = std::max(last_at, std::min(first_at, seen.asked_at));
  }
  return {lanes, last_at};
}

/// Those who wait leave a full link to those whose handshakes have begun. They come back out of
/// step, and before the watch would have to ask again. But until the queue is seen to lose packets,
/// a lane that has lost both a step and a question is likelier dead.
Duration rest_for(const Watch::Member::View& view, const OriginChannel* lost, Instant sent_at,
                  int earned, std::uint8_t seed) {
  const auto luck = static_cast<std::uint8_t>(seed * (2 * earned + 1));
  const Duration rest = std::min(view.restraint, kLongestRestraint) * (256 + luck) / 540;
  const bool seems_dead = !view.loses && earned == 0 && lost != nullptr &&
                          (dark_lanes(view) & asked_since(sent_at, view))[raw(lost->lane)];
  return seems_dead ? std::min(rest, kBetweenBlindDials) : rest;
}

}  // namespace

// Silence goes by the newest attempt. What our own node has yet to send is no question, and a blind
// dial that has got nowhere takes no other attempt's place.
Dialer::Step Dialer::last_step(Instant now) const {
  const auto is_sure = [](const OriginChannel& channel) {
    return channel.has_connected() || !channel.dial.is_blind_;
  };
  Step last;
  const OriginChannel* idle = nullptr;
  for (const auto& channel : paths_.channels()) {
    if (!is_under_way(*channel)) continue;
    if (channel->has_connected()) last.in_use[raw(channel->lane)] = true;
    Instant at = channel->dial.has_left() ? channel->last_step() : kNever;
    Instant owed_since = at;
    if (channel->is_up()) {
      owed_since = unanswered_since(*channel);
      at = channel->probe.wanted_at() != kNever ? channel->mute_since() : owed_since;
      if (channel->probe.wanted_at() == kNever && at == kNever) {
        idle = channel.get();
        continue;
      }
    }
    if (is_sure(*channel)) last.sure_at = std::max(last.sure_at, std::min(at, now));
    // The lanes are probed together, and only some have work.
    if (last.channel != nullptr && std::tuple(is_sure(*channel), at, last.owed_since) <=
                                       std::tuple(is_sure(*last.channel), last.at, owed_since))
      continue;
    last.channel = channel.get();
    last.at = at;
    last.owed_since = owed_since;
  }
  if (last.channel == nullptr) {
    last.channel = idle;
    last.at = last.sure_at = last.owed_since = idle != nullptr ? now : search_->dialled_at;
  }
  last.at = std::min(last.at, now);
  last.owed_since = std::min(last.owed_since, last.at);
  return last;
}

Instant Dialer::search(const Times& times) {
  const Instant now = times.now;
  if (!search_) search_ = std::make_unique<Search>();
  if (search_->dialled_at < clock_.since_but_for_stops()) {
    search_->earned = 0;
    search_->has_given_back = search_->is_resting = search_->is_turned_away = false;
  }
  dial_first(now);
  Instant next = dial_awaited(now);

  Step step = last_step(now);
  const Instant overdue = overdue_at(step, times);
  if ((step.channel == nullptr && !search_->has_given_back) || search_->is_turned_away) {
    next = std::min(next, dial_next(times));
    if (search_->dialled_at == now || !watched_.has_joined()) return next;
  } else if (now < overdue && !watched_.has_joined()) {
    return std::min(next, overdue);
  }

  watched_.stand(times.standing, now);
  const View view = watched_.look(now);
  next = std::min(next, withdraw_lost_dials(view, now));
  // Behind a queue there is no time to ask again after each probe, and those to a dark lane are
  // lost.
  if (view.is_sparing && step.channel != nullptr && step.in_use.count() == 1) {
    const auto& own = view.lanes.at(raw(step.channel->lane));
    if (own.asked_at > step.owed_since && own.proved_at < step.owed_since)
      step.at = step.sure_at = step.owed_since;
  }
  if (now < overdue) {
    next = std::min(next, overdue);
  } else if (const Lanes answered = answered_since(step, view); answered.any()) {
    next = std::min(next, dial_earned(step, answered, view, now));
  } else {
    next = std::min({next, ask_about(step, view, times), dial_blind(step, view, times)});
  }
  return std::min(next, call_last(view, now));
}

// A timeout has both ends' waits for a thread in it, and a datagram waits for neither. So however
// long those have been, the watch is asked after kLongestDoubt.
Instant Dialer::overdue_at(const Step& step, const Times& times) const {
  Duration timeout = std::max(times.probe_timeout, std::min(own_delay(), kFabricGrace));
  if (step.channel != nullptr && step.channel->is_up()) {
    // There may be no descriptor for another lane.
    if (keeps_to_one_lane()) timeout = kLongestDoubt;
    const Instant doubted_at = std::max(step.at + kUsualLag, step.owed_since + kLongestDoubt);
    return std::min(step.at + timeout, doubted_at);
  }
  timeout = std::min(timeout, kLongestDoubt);
  if (step.channel != nullptr && step.channel->has_connected())
    timeout = std::max(timeout, time_for_a_step(search_->connected_in));
  return step.at + timeout;
}

bool Dialer::is_untried(const Path& lane) const {
  return !lane.gone && search_->lanes.at(index_of(lane)) < clock_.since_but_for_stops();
}

// In our own order, but those that have had their try go last, and then those whose connections are
// mute. The fallback goes after the fabric, until that has answered and then led nowhere.
Path* Dialer::next_lane(Lanes among, Lanes in_use) const {
  const auto demerits = [&](const Path& lane) {
    // Answers by a fabric that passes no work end each silence, and begin no new round.
    const bool is_new = is_untried(lane) && !fabric_on_probation_;
    const Instant tried_at = is_new ? Instant{} : search_->lanes.at(index_of(lane));
    return std::tuple(tried_at, in_use[index_of(lane)], lane.fallback == (search_->earned == 0),
                      lane.redials.have_failed(), lane.benched || lane.poor_spells == 2);
  };
  return least_lane([&](const Path& lane) { return among[index_of(lane)]; }, demerits);
}

OriginChannel& Dialer::redial(Path& lane, Instant now) {
  if (lane.replacement != nullptr && has_overtaken(*lane.replacement, *lane.current, now))
    give_way_to_replacement(lane, now);
  if (lane.replacement != nullptr) paths_.hang_up(*lane.replacement);
  if (lane.current != nullptr && !lane.current->has_connected()) paths_.hang_up(*lane.current);
  const bool is_relief = paths_.any_up();
  OriginChannel& channel = add_dial(lane, now);
  channel.dial.relief_ = is_relief;
  channel.dial.searches_ = true;
  return channel;
}

// 1. The first dials.

void Dialer::dial_first(Instant now) {
  if (keeps_to_one_lane()) return;
  const bool has_others = std::ranges::any_of(paths_.lanes(), &Path::current);
  for (Path& lane : paths_.lanes()) {
    // A reset has come by that lane, which is more than the others have brought.
    const bool was_reset = !paths_.any_up() && has_others && lane.redials.lost_connection_ &&
                           lane.redials.retry_at_ >= clock_.since_but_for_stops();
    if ((was_reset || (needs_every_lane() && !lane.fallback)) && lane.current == nullptr &&
        is_untried(lane) && now >= lane.redials.retry_at_)
      add_dial(lane, now);
  }
}

// 2. Nothing is under way, or the last dial was turned away.

Instant Dialer::dial_next(const Times& times) {
  const Instant now = times.now;
  const View view = watched_.has_joined() ? watched_.look(now) : View();
  // A queue's losses make any lane look dark, and must earn no dials.
  const Lanes dark = view.is_sparing ? Lanes() : dark_lanes(view);
  const auto is_turned_away = [&](const Path& lane) {
    return lane.gone || (!is_untried(lane) && (lane.redials.have_failed() || dark[index_of(lane)]));
  };
  // We have hung up ourselves, as when the target has put us off.
  const auto is_resting = [&](const Path& lane) {
    return !lane.gone && !lane.redials.have_failed() && now < lane.redials.retry_at_;
  };
  if (const auto resting = std::ranges::find_if(paths_.lanes(), is_resting);
      resting != paths_.lanes().end())
    return resting->redials.retry_at_;

  Lanes taken;
  for (const Path& each : paths_.lanes()) taken[index_of(each)] = each.current != nullptr;
  // A dial of a dark lane is left to go on.
  Path* lane = next_lane(~(dark & taken), taken);
  if (lane == nullptr) return kNever;
  if (search_->dialled_at < clock_.since_but_for_stops() && last_heard_ &&
      !paths_[*last_heard_].gone && !paths_[*last_heard_].redials.have_failed())
    lane = &paths_[*last_heard_];
  if (now < lane->redials.retry_at_) return lane->redials.retry_at_;
  if (std::ranges::all_of(paths_.lanes(), is_turned_away)) {
    STILE_RARE("lanes: every lane turns us away");
    // The longer that has gone on, the less the hurry.
    Duration spacing = std::clamp((now - clock_.since()) / 4, kShortestBackoff, kLapse);
    watched_.stand(times.standing, now);
    if (watched_.look(now).is_asked) spacing = kPeerDeadline;
    // A process that answers on a clear way may do so for a moment only, and every endpoint has to
    // meet it for itself. So they do not take turns then.
    const bool is_answered =
        !view.is_sparing && std::ranges::any_of(view.lanes, [&](const auto& each) {
          return each.proved_at > clock_.since();
        });
    if (is_answered) {
      if (now < search_->dialled_at + spacing) return search_->dialled_at + spacing;
    } else if (!watched_.take_turn(spacing, now)) {
      return now + std::max(spacing, kSlowestTick);
    }
  }
  if (waits_for_its_node(*lane)) return kNever;
  // It may only pass no datagrams, but the next is not kept waiting for it.
  redial(*lane, now).dial.is_blind_ = dark[index_of(*lane)];
  search_->is_turned_away = dark[index_of(*lane)];
  return now + kUsualLag;
}

void Dialer::await_lanes(unsigned lanes, Instant now) {
  if (!search_) return;
  search_->awaited = lanes;
  search_->awaited_at = now;
}

// A successor has answered, so the way is clear. It counts only once each of the other lanes has
// shown where it leads, or after a time, and so they and it are dialled again and again.
Instant Dialer::dial_awaited(Instant now) {
  if (search_->awaited == 0 || search_->awaited_at <= clock_.since_but_for_stops()) return kNever;
  Instant next = kNever;
  for (Path& lane : paths_.lanes()) {
    const bool is_awaited = (search_->awaited >> index_of(lane) & 1U) != 0;
    if (lane.gone || (!is_awaited && lane.current != nullptr) || waits_for_its_node(lane)) continue;
    const OriginChannel* const newest = newest_on(lane);
    Instant at = is_untried(lane) ? now : search_->lanes.at(index_of(lane));
    if (newest != nullptr)
      at = std::min(now, newest->is_up() ? newest->mute_since() : newest->last_step());
    if (newest != nullptr || !is_untried(lane)) {
      at += std::max({is_awaited ? 2 * kSlowestTick : kLapse, own_delay(),
                      kRoundTripsPerStep * search_->connected_in});
    }
    if (now >= at) {
      redial(lane, now);
    } else {
      next = std::min(next, at);
    }
  }
  return next;
}

// 3. Answers earn dials.

Lanes Dialer::answered_since(const Step& step, const View& view) const {
  Lanes answered;
  for (const Path& lane : paths_.lanes()) {
    const Instant asked_at =
        std::max({step.sure_at, search_->lanes.at(index_of(lane)), clock_.since_but_for_stops()});
    answered[index_of(lane)] = !lane.gone && view.lanes.at(index_of(lane)).proved_at > asked_at;
  }
  return answered;
}

// Where round trips are known to be short, a few packets make no queue, and all lanes are asked.
// Otherwise only one is, since every contact in a queue is late. That is the fallback, which is the
// least likely to share a fault. But a lone connection behind a queue has most likely lost a
// packet, which its own lane's answer shows. If that answer is lost too, the rest are asked
// together.
Instant Dialer::ask_about(const Step& step, const View& view, const Times& times) {
  const Lanes unasked = all_lanes() & ~asked_since(step.at, view);
  const bool has_connected = step.channel != nullptr && step.channel->has_connected();
  Duration trip = std::max(view.round_trip, search_->connected_in);
  if (has_connected && trip == 0ns) trip = paths_[*step.channel].rtt.least_ever();

  Lanes lanes;
  Instant next = kNever;
  const Instant asked_at = last_question_at(all_lanes(), view);
  if (unasked.none() && view.signed_at > asked_at && view.restraint == 0ns) {
    // All were lost, and the watch asks no more, since it has had a sign by some sibling.
    next = asked_at + std::max(kBetweenQuestions, with_margin(trip));
    if (times.now >= next) lanes = all_lanes();
  } else if (paths_.any_up() && times.probe_timeout < kFabricGrace) {
    lanes = unasked;
  } else if (unasked != all_lanes()) {
    // Until something has come back nothing tells how long a queue may be, and a full one loses
    // questions too. The watch then goes on alone.
    for (const auto& lane : view.lanes) {
      if ((has_connected || view.round_trip > 0ns) && view.restraint == 0ns &&
          lane.asked_at > step.at)
        next = std::min(next, lane.asked_at + 3 * trip / 2 + kSlowestTick);
    }
    if (times.now >= next) lanes = unasked;
  } else if (has_connected ? step.in_use.count() == 1 && trip >= kFabricGrace
                           : step.channel != nullptr && view.is_sparing) {
    lanes[raw(step.channel->lane)] = true;
  } else {
    const auto demerits = [&](const Path& lane) {
      const auto& seen = view.lanes.at(index_of(lane));
      const bool is_the_steps = step.channel != nullptr && &lane == &paths_[*step.channel];
      const Instant owed_since = seen.asked_at > seen.proved_at ? seen.asked_at : Instant{};
      return std::tuple(std::max(owed_since, clock_.since_but_for_stops()), is_the_steps,
                        !lane.fallback, lane.redials.have_failed());
    };
    lanes[index_of(*least_lane([](const Path&) { return true; }, demerits))] = true;
  }
  watched_.ask(lanes, times.now);
  return next > times.now ? next : kNever;
}

bool Dialer::is_only_long(const Step& step, const View& view) const {
  if (step.channel == nullptr || !step.channel->has_connected()) return false;
  const Path& lane = paths_[*step.channel];
  return lane.is_measured() && view.round_trip < with_margin(lane.rtt.least_ever());
}

Instant Dialer::dial_earned(const Step& step, Lanes answered, const View& view, Instant now) {
  const Lanes prompt = answered_within(kUsualLag, answered, view);
  const View way = prompt.any() ? without_queue(view) : view;
  const bool has_connected = step.channel != nullptr && step.channel->has_connected();
  const bool is_clear = way.round_trip < kFabricGrace + own_lag_;
  // Whichever answer has come last, a lane with a queue is passed over for one that has none.
  const Duration slow = way.round_trip < view.round_trip ? kUsualLag : kFabricGrace;
  Path& lane =
      *next_lane(prompt.any() ? answered_within(slow, answered, view) : answered, step.in_use);
  if (search_->overtaken_step_at != step.at) {
    search_->overtaken_step_at = step.at;
    search_->overtaken_at = std::max(first_answer_at(answered, way), step.at);
    // That may change the view.
    if (step.channel != nullptr && answered[raw(step.channel->lane)] &&
        way.round_trip >= kFabricGrace / 2 && way.lag < kFabricGrace) {
      watched_.note_loss(step.owed_since, now);
      return now + kUsualLag;
    }
  }
  const Duration margin = kUsualLag + way.round_trip / 4;
  Instant due = search_->overtaken_at + margin;

  // We have to know whether our own lane works. If the way is clear it costs little to find the
  // best one too.
  Lanes wanted;
  if (has_connected) wanted[raw(step.channel->lane)] = true;
  if (is_clear ? has_connected || lane.fallback || own_lag_ > 0ns : !way.is_sparing)
    wanted = all_lanes();
  const Asked asked = ask_since(step.at, wanted & ~answered, watched_, way, now);
  const bool is_dark = step.channel != nullptr && asked.lanes[raw(step.channel->lane)];
  if ((wanted & ~answered).any()) {
    const Instant at = std::min(asked.last_at, search_->overtaken_at + kSlowestTick);
    due = std::max(due, at + way.round_trip + std::min(way.round_trip, kFabricGrace) + margin);
  }
  // Unless its lane has failed, the step may only wait for a thread, or for TCP. A full queue loses
  // questions too.
  const bool has_failed = !has_connected || (is_dark && (is_clear || way.restraint == 0ns));
  if (step.channel != nullptr && answered[raw(step.channel->lane)]) {
    due = std::max(due, search_->overtaken_at + margin + std::min(own_delay(), kTcpRecovery));
  } else if (!is_dark) {
    due = std::max(due, step.sure_at + std::min(own_delay(), kLongestDoubt));
  }
  // With the whole fabric mute, a fallback replaces nothing, and is wanted whatever the cause.
  const bool is_spare = is_clear && lane.fallback && lane.current == nullptr && paths_.any_up() &&
                        std::max(way.lag, target_lag_.delay()) < kFabricGrace && !target_crowded_;
  // Lanes may fail one after another, so each of the rest has one dial without delay.
  const bool moves_on = has_connected && has_failed && is_untried(lane);
  if (const int doublings = search_->earned - (has_failed || is_spare ? 1 : 0);
      doublings >= 0 && !moves_on)
    due = std::max(due, step.sure_at + patience(doublings, step, way));
  // Another lane may only be shorter.
  if (step.channel != nullptr && !is_dark) {
    const auto& own = way.lanes.at(raw(step.channel->lane));
    due = std::max(due, step.at + with_margin(std::min<Duration>(own.answered_at - own.proved_at,
                                                                 kLongestDial)));
  }
  // A datagram can overtake what waits in the socket, or in a queue of that connection's own.
  if (lane.works()) {
    const Instant since = std::min(lane.current->mute_since(), step.at);
    due = std::max(due, std::clamp(may_recover_until(lane, longest_timeout(), now),
                                   since + kAskAgain, since + kTcpRecovery / 2));
  }
  const Duration rest = rest_for(way, step.channel, step.at, search_->earned, seed_);
  due = std::max({due, search_->overtaken_at + rest, lane.redials.retry_at_});
  if (now < due || waits_for_its_node(lane)) return std::max(due, now + kUsualLag);

  STILE_RARE("lanes: an answer earns a dial");
  STILE_RARE_IF(has_connected, "lanes: a connection seems lost");
  give_up_on(step, is_dark, answered, way, now);
  if (search_->earned < UINT8_MAX) ++search_->earned;
  Dial& dial = redial(lane, now).dial;
  dial.is_earned_ = true;
  dial.need_ = Dial::Need::usual;
  // A connection that is merely lost is replaced by this. A lane that has failed needs a stand-in.
  if (has_failed && is_clear && !lane.fallback && paths_.any_up()) widen_to_fabric();
  return now + kUsualLag;
}

void Dialer::give_up_on(const Step& step, bool is_dark, Lanes answered, const View& way,
                        Instant now) {
  const bool is_clear = way.round_trip < kFabricGrace + own_lag_;
  // A hello is another matter, since a target may have reasons to keep it waiting.
  // Nor does a dial tell anything of datagrams on other lanes.
  const bool is_vain =
      step.channel != nullptr && step.channel->state == State::dialling && !is_dark &&
      way.lanes.at(raw(step.channel->lane)).proved_at > clock_.since_but_for_stops();
  if (is_vain) watched_.note_vain_dial(step.at, now);
  cancel_lost_dials(/*spares_the_young=*/!way.is_asked, now);
  // A queue may have lost a whole round of dials. But a way that loses two, and has neither lost
  // nor delayed a question, is only long. There is then no time to try the rest one by one.
  const bool is_barred = is_vain && !is_clear && search_->earned > 0 && !way.is_asked &&
                         !way.loses && way.troubled_at < clock_.since_but_for_stops() &&
                         dark_lanes(way).none();
  if (way.restraint == 0ns && (is_barred || search_->earned >= (is_clear ? 1 : kUsualLanes))) {
    while (dial_hidden(answered, step.in_use, now) && is_barred) {
    }
  }
}

// Lanes that answer and lead nowhere must not hide one that passes no datagrams. So one of the rest
// is dialled too, if any is left.
bool Dialer::dial_hidden(Lanes answered, Lanes in_use, Instant now) {
  Lanes hidden;
  for (const Path& each : paths_.lanes()) {
    hidden[index_of(each)] =
        !each.gone && !answered[index_of(each)] && !waits_for_its_node(each) &&
        (is_untried(each) || search_->lanes.at(index_of(each)) < now - kPeerDeadline);
  }
  Path* const lane = next_lane(hidden, in_use);
  if (lane == nullptr) return false;
  STILE_RARE("lanes: an answer earns a dial of another lane");
  redial(*lane, now).dial.is_blind_ = true;
  return true;
}

// On a way that shows no trouble a dial costs little, and only several tell that TCP is barred.
Duration Dialer::patience(int doublings, const Step& step, const View& view) const {
  const bool has_connected = step.channel != nullptr && step.channel->has_connected();
  // A lane that is as long as it has always been has no queue to fear.
  const int round_trips = is_only_long(step, view) ? 1 : kRoundTripsOfPatience;
  Duration trip = view.round_trip;
  bool is_hurried = false;
  if (has_connected && view.restraint == 0ns) {
    // The last answer may have come by a longer lane, or have had a pause in it.
    const auto& own = view.lanes.at(raw(step.channel->lane));
    if (own.proved_at > step.at) trip = std::min(trip, own.answered_at - own.proved_at);
    // Another process answers, so the two seconds are running, and only a handshake tells which.
    is_hurried = std::ranges::any_of(
        view.lanes, [&](const auto& lane) { return lane.proved_at > view.signed_at; });
  }
  Duration first = std::max(round_trips * trip, kSlowestTick);
  // Behind a queue a packet has most likely been dropped, and TCP is about to repeat it.
  if (has_connected && view.is_sparing && !is_hurried) first += 2 * kLongestDoubt;
  const Duration longest = std::max(
      first, view.troubled_at > step.at && !is_hurried ? kLongestDial : kBetweenBlindDials);
  const Duration wait = std::min({first * (1 << std::min(doublings, 8)), longest, kPeerDeadline});
  // TCP itself waits no longer to repeat a SYN.
  if (!has_connected) return std::min(wait, std::max(kStableAfter, 2 * view.round_trip));
  return wait + 2 * std::max(view.lag, target_lag_.delay()) +
         (target_crowded_ ? kStableAfter : 0ns);
}

// TCP would repeat them, and each would be a second handshake. Bulk has a use for them all.
void Dialer::cancel_lost_dials(bool spares_the_young, Instant now) {
  const View view = watched_.has_joined() ? watched_.look(now) : View();
  const bool is_clear = view.round_trip > 0ns && !view.is_sparing;
  for (const auto& channel : paths_.channels()) {
    if (!is_under_way(*channel) || channel->has_connected() || channel->dial.began_at_ >= now)
      continue;
    // Its lane may be long, and pass no datagrams.
    if ((is_clear || spares_the_young) && channel->dial.is_blind_ &&
        now - channel->dial.began_at_ < kLongestDial)
      continue;
    const Path& lane = paths_[*channel];
    if (lane.fallback || !needs_every_lane() || keeps_to_one_lane()) paths_.hang_up(*channel);
  }
}

// A full link has to turn some away, and those who have yet to connect lose least. TCP would have
// them all back in a second.
Instant Dialer::withdraw_lost_dials(const View& view, Instant now) {
  if (view.restraint < kStableAfter) return kNever;
  Instant next = kNever;
  for (const auto& channel : paths_.channels()) {
    if (!is_under_way(*channel) || channel->has_connected() || !channel->dial.has_left()) continue;
    const Instant at = channel->dial.began_at_ + std::max(kBeforeTcpRedials, 3 * view.round_trip);
    if (now < at) {
      next = std::min(next, at);
      continue;
    }
    paths_.hang_up(*channel);
    search_->has_given_back = true;
    search_->is_resting = std::ranges::none_of(
        paths_.channels(), [](const auto& each) { return is_under_way(*each); });
  }
  return next;
}

// 4. Dials that nothing has earned.

Instant Dialer::dial_blind(const Step& step, const View& view, const Times& times) {
  const Instant now = times.now;
  const Instant since = clock_.since_but_for_stops();
  // If the peer lives, we have to reach it ourselves.
  const bool is_shared = view.signed_at <= times.standing.since;
  Lanes untried;
  Instant tried_at = since;
  for (const Path& lane : paths_.lanes()) {
    const auto& seen = view.lanes.at(index_of(lane));
    if (waits_for_its_node(lane)) return kNever;
    if (lane.gone) continue;
    const Instant own_at = search_->lanes.at(index_of(lane));
    // A hang-up has come from the peer's host, so another dial costs as little.
    const bool has_hung_up = lane.current == nullptr && lane.redials.have_failed();
    // TCP repeats a SYN by itself, and near the end there is the last call.
    const OriginChannel* const newest = newest_on(lane);
    const bool will_do = (newest != nullptr && !newest->has_connected()) ||
                         now >= view.since + kPeerDeadline - kLastChance;
    const Instant old_at = now - (will_do ? kPeerDeadline : kStableAfter);
    untried[index_of(lane)] =
        has_hung_up || (is_shared ? seen.tried_at < std::max(view.signed_at, old_at)
                                  : own_at < std::max(since, old_at));
    tried_at = std::max(tried_at, own_at);
  }
  if (untried.none()) return kNever;

  // Behind a queue a packet has most likely been dropped, and a second handshake would add to it.
  const bool seem_barred = view.round_trip == 0ns && !view.is_asked &&
                           (all_lanes() & ~asked_since(view.signed_at, view)).none();
  Duration wait = std::clamp<Duration>(view.restraint, kBetweenBlindDials, kPeerDeadline);
  if (view.is_sparing && view.round_trip > 0ns) wait = std::max<Duration>(wait, kStableAfter);
  if (view.is_sparing && step.in_use.any() && !seem_barred) wait = kPeerDeadline;
  // All lanes have theirs in the same time, however many there are.
  const int lanes = std::max(static_cast<int>(all_lanes().count()), kUsualLanes);
  const Duration own = std::min(own_delay(), kStableAfter);
  const Instant due =
      std::max({tried_at + std::max(wait * kUsualLanes / lanes, own),
                step.sure_at + std::max({wait, own, time_for_a_step(search_->connected_in)}),
                step.owed_since + times.probe_timeout});
  if (now < due) return due;
  if (!watched_.take_turn(
          view.is_asked ? kPeerDeadline : kBetweenBlindDials * kUsualLanes / lanes / 2, now))
    return kNever;
  STILE_RARE("lanes: a lane is dialled unasked");
  // The fallback is first, since the others may share a fault.
  const auto is_spare = [&](const Path& lane) {
    return lane.fallback && untried[index_of(lane)] && is_untried(lane);
  };
  Path* const spare = best_lane(Kind::any, is_spare);
  Path* const lane = spare != nullptr ? spare : next_lane(untried, step.in_use);
  if (lane != nullptr) redial(*lane, now).dial.is_blind_ = true;
  return now + kUsualLag;
}

// The target speaks two round trips after a dial, and that is waited for.
Instant Dialer::call_last(const View& view, Instant now) {
  // A queue has no room for dials that datagrams could stand in for. But they may not reach this
  // process, or pass every lane. So there is one call, unless a dial has got through, or the queue
  // is seen to be full.
  const bool has_connected = search_->reached_at >= clock_.since_but_for_stops();
  if (view.is_asked && (view.loses || view.has_failed || has_connected)) return kNever;
  const Instant due = view.due;
  Duration shortest = Duration::max();
  for (const Path& lane : paths_.lanes()) {
    if (lane.is_measured()) shortest = std::min(shortest, lane.rtt.least_ever());
  }
  if (shortest == Duration::max()) shortest = view.round_trip > 0ns ? 0ns : search_->connected_in;
  const Duration usual = std::max<Duration>(with_margin(2 * shortest), kLapse);
  // A sign has put the end off, and what it earns must not wait behind them for a descriptor.
  for (const auto& channel : paths_.channels()) {
    const Dial& dial = channel->dial;
    if (is_under_way(*channel) && dial.is_last_call_ && dial.queued_ && now < due - kStableAfter)
      paths_.hang_up(*channel);
  }
  Instant next = kNever;
  for (Path& lane : paths_.lanes()) {
    if (lane.gone || waits_for_its_node(lane)) continue;
    // It has been passing datagrams, and their last call will do. Behind a queue any lane's will.
    const Instant proved_at =
        view.is_sparing ? view.signed_at : view.lanes.at(index_of(lane)).proved_at;
    if (view.round_trip > 0ns && proved_at > clock_.unanswered_since() + kLapse) continue;
    const Instant own_at = search_->lanes.at(index_of(lane));
    // A fallback may be far longer than the fabric, so it has an earlier call too.
    const bool is_early = lane.fallback && own_at < due - kLongestTimeout && now < due - kLapse &&
                          view.lanes.at(index_of(lane)).tried_at < due - kLongestDial;
    const Duration guess = is_early ? std::max<Duration>(usual, kLongestTimeout) : usual;
    const Duration lead =
        std::clamp(lane.is_measured() ? with_margin(2 * lane.rtt.least_ever()) : guess,
                   kSlowestTick / 2, kTcpRecovery);
    const Instant at = due - lead;
    if (now < at) {
      next = std::min(next, at);
      continue;
    }
    const OriginChannel* const newest = newest_on(lane);
    const Instant tried_at = view.lanes.at(index_of(lane)).tried_at;
    if (own_at >= at || (tried_at != own_at && tried_at > at - kBetweenLastCalls)) continue;
    if (newest != nullptr && newest->has_connected() && tried_at >= view.signed_at) {
      if (const Instant stalls_at = newest->heard.at() + kBetweenLastCalls + lead;
          now < stalls_at) {
        next = std::min(next, stalls_at);
        continue;
      }
    }
    STILE_RARE("lanes: a last call is made");
    Dial& dial = redial(lane, now).dial;
    dial.is_blind_ = dial.is_last_call_ = dial.is_hurried_ = true;
  }
  return next;
}

// The steps of a dial.

void Dialer::handle_connected(OriginChannel& channel, Instant now, Duration round_trip) {
  if (channel.state != State::dialling) return;
  channel.heard.note(/*is_answer=*/false, now);
  // Our own stops are no round trip, and the silence leaves them out.
  const bool was_stopped = clock_.since() > clock_.since_but_for_stops();
  const Instant began_at =
      std::max(channel.dial.began_at_, was_stopped ? clock_.since() : Instant{});
  round_trip = std::min(round_trip, now - std::min(now, began_at));
  watched_.note_connected(channel.lane, paths_[channel].fallback, round_trip, now);
  if (!search_ || !is_under_way(channel)) return;
  search_->connected_in = round_trip;
  // The kernel of a process that is stopped would have connected before. And a process that has
  // answered datagrams is asked by those.
  if (search_->reached_at < clock_.since_but_for_stops()) {
    search_->reached_at = std::max(channel.dial.began_at_, clock_.since_but_for_stops());
    const View view = watched_.has_joined() ? watched_.look(now) : View{};
    const bool has_answered = view.round_trip > 0ns;
    if (!has_answered || channel.dial.began_at_ < view.since + kPeerDeadline - kLapse)
      await_handshake(has_answered ? 0 : 3, search_->connected_in, kUsualOvertime, now);
  }
  // A fabric that has passed handshakes and no data is no reason to give the fallback up.
  if (!paths_.any_up() && !fabric_on_probation_ &&
      search_->awaited_at <= clock_.since_but_for_stops() &&
      now < clock_.since() + kPeerDeadline - kTcpRecovery && search_->connected_in >= kFabricGrace)
    cancel_lost_dials(/*spares_the_young=*/false, now);
}

void Dialer::handle_opening(const OriginChannel& channel, Instant now) {
  if (!channel.has_connected())
    watched_.note_connected(channel.lane, paths_[channel].fallback, 0ns, now);
  watched_.note_step(channel.last_step());
  if (!search_ || !is_under_way(channel)) return;
  const Path& lane = paths_[channel];
  // Either step may have been held up, and a relay connects at once however far off the target is.
  Duration took = std::min((now - channel.dial.began_at_) / 2, kLongestRtt / 2);
  if (channel.has_connected())
    took = std::max(
        took, std::min(channel.heard.at() - channel.dial.began_at_, now - channel.heard.at()));
  if (lane.is_measured()) took = std::min(took, lane.rtt.least_ever());
  await_handshake(2, took, kLastAnswer, now);
}

// A handshake is no answer, since a path can pass handshakes and nothing else. But one may follow.
void Dialer::await_handshake(int round_trips, Duration each, Duration least, Instant now) {
  // Each of its steps waits for our own thread too.
  const Duration left = with_margin(round_trips * std::min(each, kLongestTimeout)) + kSlowestTick +
                        (own_lag_ > kSlowestTick ? round_trips * own_lag_ : 0ns);
  if (left > search_->overtime || now > search_->expected_by) search_->overtime = left;
  search_->expected_by = std::max(search_->expected_by, now + std::max(left, least));
}

bool Dialer::awaits_a_handshake(Instant due, Instant now) const {
  if (!search_) return false;
  // Our own node may have kept the dial from leaving in time.
  const Instant from = std::max(due, search_->reached_at);
  return now < std::min(search_->expected_by,
                        from + std::max(search_->overtime, kUsualOvertime - kSlowestTick));
}

}  // namespace stile::protocol
