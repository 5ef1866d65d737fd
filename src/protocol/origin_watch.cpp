// The origin's part in promise 6: what it tells its peer's Watch, and how it takes the verdict.
#include <algorithm>
#include <tuple>

#include "protocol/markers.hpp"
#include "protocol/origin.hpp"

namespace stile::protocol {
namespace {

constexpr int kRoundTripsOfGrace = 3;

}  // namespace

void Origin::turn_to(Watch& watch, unsigned first, Waker waker, Instant now) {
  const bool had_joined = watched_.has_joined();
  watched_.turn_to(watch, first, waker);
  if (had_joined) follow_watch(now);
}

void Origin::set_awaited(Incarnation process, Watch::Lanes refused) {
  awaited_ = process;
  names_awaited_ = true;
  refused_ = static_cast<std::uint16_t>(refused.to_ulong());
}

Watch::Member::Standing Origin::standing() const {
  const bool is_asking = !is_set_aside() && !dialer_.has_no_descriptor() && !dialer_.is_resting();
  return {.since = std::max(clock_.unanswered_since(), put_off_at_),
          .asking_since = is_asking ? std::max(clock_.since(), put_off_at_) : kNever,
          .wanted = names_awaited_ ? awaited_ : wanted(),
          .lanes = static_cast<std::uint16_t>(dialer_.all_lanes().to_ulong()),
          .refused = refused_,
          .queue = grace_ / kRoundTripsOfGrace,
          .is_held = is_set_aside(),
          .is_reset = std::ranges::all_of(paths_.lanes(), [](const Path& lane) {
            return lane.gone || lane.redials.have_failed();
          })};
}

// Its wait for our own thread counts only so far as the peer was asked in vain for others.
void Origin::begin_silence(Instant issued_at, Instant now) {
  const Instant waits_since = std::max(issued_at, clock_.since());
  clock_.restart(now);
  if (waits_since < now) clock_.backdate(std::max(waits_since, watched_.siblings_silent_since()));
}

// Work that moves leaves the watch alone. The Dialer joins it sooner, if it has a question.
void Origin::follow_watch(Instant now) {
  const Watch::Member::Standing present = standing();
  const bool is_same_silence = watched_.has_joined() && watched_.standing().since == present.since;
  if (has_work() && (present.is_held || is_same_silence || now - present.since >= kLapse / 2)) {
    watched_.stand(present, now);
  } else {
    watched_.leave();
  }
}

void Origin::note_round_trip(const OriginChannel& channel, Instant asked_at) {
  if (asked_at == kNever) return;
  clock_.handle_round_trip(asked_at);
  watched_.note_proof(channel.lane, incarnation_, asked_at);
}

void Origin::heed_watch(Instant now, HasUnreadBytes has_unread_bytes) {
  if (!watched_.take_news() || !watched_.has_joined()) return;
  // Its timer is next, and may find that we were stopped before the two seconds were over.
  if (deadline_ < std::min(now - kLapse, clock_.unanswered_since() + kPeerDeadline)) return;
  follow_watch(now);
  if (is_silent(now, has_unread_bytes)) {
    fail_unanswered();
  } else if (is_waiting() && now < deadline_) {
    tend_lanes(now);
  }
  follow_up();
}

void Origin::heed_deep_queues(TcpStateOf state_of, Instant now) {
  if (!is_waiting() || !watched_.has_joined()) return;
  const Duration silence = peers_silence(now);
  // Before the last call hangs up on what TCP is still delivering by.
  if (silence >= kPeerDeadline - kTcpRecovery) {
    watched_.note_delivery(last_deep_delivery(paths_, state_of, now));
  } else if (silence >= kLapse && silence < kLongestTimeout) {
    std::ignore = last_deep_delivery(paths_, state_of, now);  // That much is from before.
  }
}

// On a busy node the verdict overtakes the task that would read an answer.
bool Origin::is_silent(Instant now, HasUnreadBytes has_unread_bytes) {
  if (!watched_.is_silent()) return false;
  const auto has_answer = [&](const auto& each) {
    return each->is_up() && has_unread_bytes != nullptr && has_unread_bytes(*each);
  };
  if (!is_waiting()) return true;
  // The wait for the first question comes out of the overtime.
  const Watch::Member::View view = watched_.look(now);
  const Instant due = std::max(view.signed_at, view.since - kBetweenQuestions) + kPeerDeadline;
  if (std::ranges::none_of(paths_.channels(), has_answer) && !dialer_.awaits_a_handshake(due, now))
    return true;
  STILE_RARE("origin: a handshake is waited for");
  deadline_ = std::min(deadline_, now + kSlowestTick / 4);
  return false;
}

Duration Origin::peers_silence(Instant now) const {
  if (!has_work()) return {};
  const Instant own = standing().since;
  return now - std::min(now, watched_.has_joined() ? std::max(own, watched_.look(now).since) : own);
}

}  // namespace stile::protocol
