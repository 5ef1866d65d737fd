// The watch's timetable: which lanes are asked, and when.
#include "protocol/watch/watch.hpp"

#include <algorithm>
#include <bit>
#include <tuple>
#include <utility>

#include "protocol/markers.hpp"
#include "protocol/multipath/rtt_estimator.hpp"

namespace stile::protocol {
namespace {

/// A dial or a send has so long before the watch asks too. The search asks sooner, if it may.
constexpr Duration kShortestWait = 250ms;
/// Where packets may be lost to a queue, TCP has first repeated a SYN, and anything else twice.
constexpr Duration kWaitForTcp = 1400ms;
/// The peer speaks two round trips after a dial, and no question leaves while that may be under
/// way.
constexpr int kRoundTripsToWait = 3;
/// A machine that is asked, and answers nobody for so long, is not just losing packets.
constexpr Duration kSignOfACut = 500ms;
/// A little over that of a node which carries nothing and has one peer waiting, on a full way.
constexpr Duration kLoneGap = 7s;
constexpr int kLanesPerRound = 4;
constexpr unsigned kMostInARoundTrip = 8;
/// Behind a queue a verdict takes three such rounds,
constexpr int kLeastTries = 7;
/// and so many more for each question that the machine's processes have lately lost in a row.
constexpr int kTriesForALoss = 4;
constexpr int kTriesInTheDark = 19;
/// TCP has by then repeated anything four times.
constexpr int kTriesByTcp = 15;

// An answer has to be in time, however much one would like to wait.
Duration wait_for(Duration wanted, Duration round_trip) {
  const Duration in_time = kPeerDeadline - kLastCallButOne - 3 * round_trip / 2;
  return std::clamp<Duration>(in_time, 0ns, std::max(wanted, kRoundTripsToWait * round_trip));
}

}  // namespace

Watch::Lanes Watch::poll(Instant now, Duration worked) {
  const std::lock_guard lock(mutex_);
  deadline_.store(kNever, std::memory_order_relaxed);
  const Duration away = now - std::min(now, planned_at_);
  if (away > worked + kSlowestTick) {
    STILE_RARE("watch: was itself paused");
    excuse(away - worked, now);
  }
  expected_queue_ = {};
  has_held_work_ = false;
  at_work_ = 0;
  if (members_.empty()) {
    planned_at_ = kNever;
    wanted_.reset();
    return {};
  }

  for (const Entry& entry : members_) {
    // Held work has no timer by which to notice a stop before our first look at it.
    Member& member = *entry.member;
    const Duration unseen = now - std::min(now, std::exchange(member.unseen_since_, kNever));
    if (unseen > worked + kLapse + kSlowestTick) {
      member.not_before_ =
          std::max(member.not_before_, std::min(now, member.standing_.since + unseen));
    }
    note_standing(*entry.member);
    if (!entry.member->standing_.is_held && at_work_ < UINT8_MAX) ++at_work_;
  }
  const Pace pace = find_pace(now);
  // Questions that an outage has lost are no tries at the queue that follows it.
  was_cut_ |= pace.cut_at <= now - kSignOfACut;
  if (pace.is_rationed && std::exchange(was_cut_, false)) {
    unanswered_ = 0;
    has_failed_ = false;
    follows_a_cut_ = true;
  }
  awaits_budget_ = pace.is_rationed && !has_failed_ && !budget_.allows(/*is_routine=*/false, now);
  // An absence shows only in a timer that is late.
  const Instant next = std::min(now + kLapse, tend_members(pace, now));

  for (std::size_t at = 0; at < lanes_.size(); ++at) {
    if (!wanted_[at]) continue;
    lanes_[at].asked_at = now;
    lanes_[at].owed_since = std::min(lanes_[at].owed_since, now);
    if (!is_unheard_) note_asking(now);
  }
  if (pace.is_rationed && wanted_.any()) budget_.spend(wanted_.count());
  if (owed_since_ != kNever) budget_.note_silence(machine_, owed_since_, now, wanted_.any());
  for (Entry& entry : members_) {
    Member& member = *entry.member;
    member.seen_start_ = start_of(member);
    // Time that has been no silence does not become one.
    if (member.owed_since_ == kNever) member.not_before_ = std::min(member.seen_start_, now);
  }
  wake_by(planned_at_ = next);
  return std::exchange(wanted_, {});
}

void Watch::note_standing(const Member& member) {
  note_asking(member.standing_.asking_since);
  expected_queue_ = std::max(expected_queue_, member.standing_.queue);
  if (member.standing_.is_held) has_held_work_ = true;
}

Watch::Pace Watch::find_pace(Instant now) {
  const QuestionBudget::Way known = budget_.way_to(machine_, now);
  Duration queue = std::max(known.queue, std::min<Duration>(expected_queue_, known.round_trip));
  Pace pace{.round_trip = std::max(queue, answers_ ? round_trip_ : connected_in_),
            .cut_at = known.silent_since,
            .heard_at = known.heard_at,
            .tries = kLeastTries};
  // Admission has looked for a queue before it holds work, and a failure is no sign of one.
  const bool is_unknown =
      !has_carried_.load(std::memory_order_relaxed) && !has_held_work_ && !has_failed_;
  // One that is so deep leaves no time to find out whether it loses packets.
  const bool is_deep = queue >= QuestionBudget::kFullQueue;
  pace.loses = known.loses || is_deep;
  // Otherwise those were lost to an outage, or to dark lanes.
  if (known.overflows || is_deep) pace.tries += kTriesForALoss * known.losses;
  // An outage's backlog overflows any queue, before anybody has seen it lose a packet.
  if (is_deep || follows_a_cut_) pace.tries = std::max(pace.tries, kTriesInTheDark);
  if (known.overflows || is_deep) {
    way_ = Way::full;
    queue = QuestionBudget::kFullQueue;
  } else if (queue >= kFabricGrace) {
    way_ = Way::queued;
  } else if (is_unknown && pace.round_trip >= kFabricGrace) {
    way_ = Way::doubtful;
    queue = pace.round_trip;
  } else {
    way_ = Way::clear;
  }
  // Trains fill any queue, but it is not dials that keep such a one full.
  pace.is_narrow =
      way_ == Way::full && (is_deep || known.room_for_dials < std::max<int>(at_work_, 1));
  pace.is_rationed = way_ >= Way::queued && pace.cut_at > now - kSignOfACut;
  is_unheard_ = pace.is_rationed && !answers_ && !known.answers;
  pace.is_asked = (answers_ || known.answers) && (pace.is_rationed || way_ == Way::full);
  if (is_unheard_) pace.tries = kTriesByTcp;
  pace.is_cut = pace.cut_at <= now - kSignOfACut && known.unanswered >= 2 * pace.tries;
  pace.gap = budget_.gap(queue, now);
  is_scarce_ = way_ == Way::full && pace.gap >= kStableAfter;
  presumed_since_ = pace.gap > kLapse ? known.silent_since : Instant{};

  // The scarcer questions are, the longer TCP has to show that none is needed.
  // But a dial that has got nowhere may be of a dead lane, and its two seconds are running.
  // So that is asked about early, unless more of the node's peers are waiting than it can ask.
  const bool is_left_to_tcp =
      pace.is_narrow && (pace.loses || !is_dialling_ || pace.gap > kLoneGap);
  const Duration longest = is_left_to_tcp          ? kWaitForTcp
                           : way_ == Way::doubtful ? std::min<Duration>(kStableAfter, pace.gap / 2)
                                                   : kShortestWait;
  pace.wait =
      way_ == Way::clear ? kShortestWait : wait_for(std::min(pace.gap, longest), pace.round_trip);
  return pace;
}

Instant Watch::tend_members(const Pace& pace, Instant now) {
  Instant next = kNever;
  Instant needed = kNever;   // From when some member's verdict hangs on a question,
  Instant routine = kNever;  // and from when one would only keep it punctual.
  Lanes usable;
  for (Entry& entry : members_) {
    Member& member = *entry.member;
    Instant start = start_of(member);
    // What was asked before an outage may have been just one packet, which the queue lost. One
    // that is not known to lose any is suspected only if the machine went on answering others.
    // But a peer that had long been silent has been asked more than that.
    const bool may_be_lost =
        way_ == Way::full || (way_ == Way::queued && pace.heard_at - kLapse > start);
    if (may_be_lost && !pace.is_rationed && start < pace.cut_at &&
        pace.cut_at <= std::min(start, owed_since_) + pace.wait + kSignOfACut)
      start = member.not_before_ = pace.cut_at;
    usable |= member.places();
    const bool is_owed = member.owed_since_ != kNever;
    if (!is_owed) routine = std::min(routine, base_of(member) + pace.gap);
    if (start == kNever) continue;
    // A silence that is only presumed is put to the test as late as it can be.
    const bool has_begun = way_ == Way::clear && asked_at_ >= start;
    const Duration wait =
        is_owed ? pace.wait
                : wait_for(way_ == Way::queued ? kStableAfter : kPeerDeadline, pace.round_trip);
    needed = std::min(needed, start + (has_begun ? 0ns : wait));
    // A queue has no room for more calls to a peer that has failed once.
    if (member.last_call_after_ < kPeerDeadline) {
      const auto again = call_by(start + member.last_call_after_, !pace.is_rationed, now);
      next = std::min(next, again.value_or(kNever));
    }
    next = std::min(next, judge(member, start, pace, now));
    if (member.standing_.is_held) next = std::min(next, release_to_dial(member, start, pace, now));
  }
  if (awaits_budget_) {
    wanted_.reset();
    return next;
  }
  // Through a queue, all lanes are asked at once only if questions are plentiful.
  if (called_at_ == now && pace.is_rationed && (way_ == Way::full || pace.gap >= kStableAfter)) {
    wanted_[lane_in_turn(usable)] = true;
  } else if (called_at_ == now) {
    wanted_ |= usable;
  }
  // Any living process would show that datagrams do reach its machine.
  if (is_unheard_) routine = asked_at_ + pace.gap;
  if (now >= routine && pace.is_rationed && !budget_.allows(/*is_routine=*/true, now))
    routine = kNever;
  const Instant at = std::min(routine, std::max(needed, asked_at_ + interval(pace, usable)));
  if (wanted_.none() && now >= at) {
    // On a full way, only a lone dial's own lane can tell a lost packet from a dead lane.
    const auto dialled = std::ranges::max_element(lanes_, {}, &Lane::tried_at);
    const auto own = static_cast<std::size_t>(dialled - lanes_.begin());
    const bool asks_own = way_ == Way::full && is_dialling_ && at_work_ <= 1 && usable[own] &&
                          asked_at_ < dialled->tried_at;
    wanted_[asks_own ? own : lane_in_turn(usable)] = true;
    // It has lost that question too, so any of the others may be the only one that works.
    const bool has_asked_own = unanswered_ == 1 && lanes_[own].asked_at == asked_at_;
    if (way_ == Way::full && is_dialling_ && !pace.loses && pace.gap <= kLoneGap && has_asked_own &&
        !asks_own && asked_at_ > dialled->tried_at)
      wanted_ |= Lanes(usable).reset(own);
  }
  if (wanted_.none()) return std::min(next, at);
  // The lanes that answer must not hide one that has come back, and has no such queue.
  if (way_ == Way::queued && pace.is_rationed && pace.round_trip >= kLapse / 2 && at_work_ > 0 &&
      !has_failed_) {
    for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
      const bool is_dark = lanes_[lane].owed_since < signed_at_;
      if (!usable[lane] || !is_dark || now - lanes_[lane].asked_at < kStableAfter) continue;
      wanted_[lane] = true;
      break;
    }
  }

  asked_at_ = now;
  if (unanswered_ < pace.tries) tried_enough_at_ = now;
  if (unanswered_ < UINT8_MAX) ++unanswered_;
  return std::min(next, now + interval(pace, usable));
}

// Behind a queue the second waits until the first is lost. Then each round trip has twice as many
// as the last, evenly spaced, since a full queue loses a burst as one. So few more get through than
// one.
Duration Watch::interval(const Pace& pace, Lanes usable) const {
  const int rounds = std::max(static_cast<int>(usable.count()) - 1, 0) / kLanesPerRound + 1;
  // A peer that has never answered may be behind any queue.
  if (way_ == Way::clear)
    return (signed_at_ == Instant{} ? kShortestWait : kBetweenQuestions) / rounds;
  // Only TCP reaches such a peer, and it tries no more often.
  if (is_unheard_) return kLongestDial;
  const Duration round = std::max(kBetweenQuestions, with_margin(pace.round_trip));
  // Nor may a dead peer cost more than a living one.
  if (pace.is_rationed && (has_failed_ || unanswered_ >= pace.tries))
    return std::clamp<Duration>(pace.gap, kBetweenQuestions, kLongestDial);
  if (unanswered_ >= pace.tries || way_ == Way::doubtful) return round / rounds;
  // A full queue often loses one, and every spare that gets through takes the place of work.
  const int singles = way_ == Way::full ? 2 : 0;
  const auto lost = static_cast<unsigned>(std::max(unanswered_ - singles, 1));
  return round / std::min(std::bit_floor(lost), kMostInARoundTrip);
}

// The one that answered last is likeliest to again. After that, the longest untried.
std::size_t Watch::lane_in_turn(Lanes usable) const {
  const auto rank = [&](std::size_t at) {
    const Lane& lane = lanes_[at];
    const bool has_answered = lane.owed_since == kNever && signed_at_ != Instant{} &&
                              (lane.answered_at != Instant{} || lane.by_tcp.asked_at == signed_at_);
    const bool is_promising = has_answered && !passes_only_datagrams();
    return std::tuple(!usable[at], !is_promising,
                      is_promising ? lane.asked_at : std::max(lane.asked_at, lane.tried_at));
  };
  std::size_t best = 0;
  for (std::size_t at = 1; at < lanes_.size(); ++at) {
    if (rank(at) < rank(best)) best = at;
  }
  return best;
}

void Watch::handle_answer(const Answer& answer, Instant now) {
  const std::lock_guard lock(mutex_);
  if (answer.lane >= lanes_.size()) return;
  Lane& lane = lanes_[answer.lane];
  // A copy, or the answer to nothing that we have asked.
  if (answer.asked_at <= lane.by_datagram.asked_at || answer.asked_at > lane.asked_at) return;
  lane.by_datagram = {answer.process, answer.asked_at};
  lane.answered_at = now;
  answers_ = true;
  if (unanswered_ > 0) budget_.note_losses(machine_, unanswered_ - 1, now);
  note_sign(answer.asked_at);
  lag_ = answer.lag;
  // It may have waited for us to run again.
  const bool is_timed = planned_at_ >= now - kSlowestTick;
  round_trip_ = std::max<Duration>(is_timed ? std::min(now, planned_at_) - answer.asked_at
                                            : std::max(round_trip_, connected_in_),
                                   1ns);
  budget_.note_trip(machine_,
                    {QuestionBudget::Trip::Of::datagram, answer.lane, is_timed ? round_trip_ : 0ns},
                    now);
  if (lane.owed_since < answer.asked_at) budget_.note_loss(machine_, lane.owed_since, now);
  lane.least_round_trip = std::min(lane.least_round_trip, round_trip_);
  const bool is_delayed =
      lag_ >= kFabricGrace || round_trip_ > 2 * lane.least_round_trip + kFabricGrace;
  if (is_delayed || lane.owed_since < answer.asked_at) {
    troubled_at_ = std::max(troubled_at_, is_delayed ? answer.asked_at : lane.owed_since);
    vain_dials_ = 0;
  }
  lane.owed_since = lane.asked_at > answer.asked_at ? lane.asked_at : kNever;
  wake_searchers();
}

bool Watch::has_answered_by(unsigned lane, Incarnation process) {
  const std::lock_guard lock(mutex_);
  if (lane >= lanes_.size()) return false;
  const Sign last =
      std::ranges::max(lanes_[lane].by_tcp, lanes_[lane].by_datagram, {}, &Sign::asked_at);
  return last.asked_at != Instant{} && (process == Incarnation::unknown || process == last.process);
}

void Watch::wake_searchers() {
  if (!std::exchange(has_searchers_, false)) return;
  for (Entry& entry : members_) {
    if (std::exchange(entry.member->awaits_a_sign_, false)) entry.member->wake();
  }
}

void Watch::wake_by(Instant at) {
  if (at >= deadline()) return;
  deadline_.store(at, std::memory_order_relaxed);
  if (driver_ != nullptr) driver_->wake_by(at);
}

}  // namespace stile::protocol
