// The origin's session: how it begins, how it fails, and when it looks at the clock.
#include "protocol/origin.hpp"

#include <algorithm>
#include <utility>

#include "protocol/markers.hpp"
#include "protocol/multipath/clog.hpp"
#include "values/check.hpp"
#include "values/room.hpp"

namespace stile::protocol {

Origin::Origin(EndpointId id, const std::vector<bool>& fallbacks, const Tuning& tuning,
               Debts& debts)
    : OriginState(id, fallbacks, tuning, debts) {}

void Origin::issue(const Request& request) {
  watched_.prepare();
  // The target may forget an endpoint that has no connection. With everything
  // settled there is nothing for it to remember, so do not ask it to.
  if (!queue_.waiting() && !failure_ && !paths_.any_up()) {
    begin_era();
    dialer_.narrow();
  }
  if (request.release && !failure_) fence_timer_.note(queue_.tail());
  make_room_for_completion(request.tagged);
  const Sequence first = queue_.tail();
  request.is_list() && !keeps_whole(request) ? queue_.push_apart(request) : queue_.push(request);
  if (!failure_) note_owner(Incarnation{request.at.owner}, first);
  if (!failure_ && wire::is_call(request.opcode)) note_call(first);
  completions_owed_ += request.tagged ? 1 : 0;
  unsent_bytes_ += request.length;
  if (request.opcode == wire::Opcode::notify) credit_.begin_to_ask();
}

void Origin::flush(OptionalTag tag) {
  make_room_for_completion(tag.has_value());
  queue_.flush(tag);
  completions_owed_ += tag ? 1 : 0;
}

void Origin::reset(OptionalTag tag) {
  cancel();
  failure_.reset();
  incarnation_ = owner_ = named_ = Incarnation::unknown;
  first_call_ = Sequence::none;
  has_work_ = successor_answered_ = false;
  watched_.prepare();
  make_room_for_completion(tag.has_value());
  queue_.reset(tag);
  completions_owed_ += tag ? 1 : 0;
  begin_era();
  dialer_.narrow();
}

void Origin::make_room_for_completion(bool tagged) {
  if (tagged) make_room(completions_, completions_.size() + completions_owed_ + 1);
}

void Origin::cancel() {
  if (!failure_) fail({.code = Errc::cancelled}, Errc::cancelled);
  retire();
}

void Origin::close() {
  cancel();
  queue_.cancel_held_resets();
  retire();
}

// Whatever was half done concerned an operation that now fails or a channel that now
// closes, so none of it is looked at again.
void Origin::abandon() noexcept {
  if (!failure_) fail({.code = Errc::origin_failed}, Errc::origin_failed);
  retire();
}

void Origin::begin_era() {
  unsent_ = queue_.tail();
  unsent_bytes_ = 0;
  rejected_ = Sequence::none;
  leave_session();
}

// Only when all that has ever left is settled.
void Origin::leave_session() {
  hang_up_all();
  era_ = successor(era_);
  era_start_ = unsent_;
  queue_.handle_new_era();
  credit_.begin_era();
  meters_.reset();
  session_ = SessionId::unknown;
  lease_ = {};
  session_in_doubt_ = false;
}

// Connections that look up may have been hung up on unheard, and work that left by one could not be
// sent again to a target that has forgotten us. So nothing leaves before a new question is
// answered.
void Origin::doubt_session(Instant now) {
  if (session_ == SessionId::unknown) return;
  STILE_RARE("origin: doubts an old session");
  session_in_doubt_ = true;
  known_at_ = now;
  paths_.probe_all(now);
}

void Origin::confirm_session(Instant asked_at) {
  if (asked_at < known_at_) return;
  known_at_ = asked_at;
  session_in_doubt_ = false;
}

// It takes no memory.
void Origin::hang_up_all() {
  paths_.hang_up_all();
  streams_.close_all();
  streams_.set_backlog(false, {});
  dialer_.start_afresh();
  detector_.forget_clock();
  clock_.forget_target();
}

// The one way in which an era ends badly. Hanging up matters: a lane may be half
// way through a frame whose buffer the caller is about to get back.
void Origin::fail(const Failure& failure, Errc rest) {
  failure_ = failure;
  if (has_a_write_out()) doubt_ = {incarnation_, lease_.expires_at()};
  fence_timer_.abandon();
  meters_.reset();
  if (rest == Errc::peer_failed || rest == Errc::peer_restarted) ++counters_.peer_failures;
  if (rest == Errc::peer_failed) dialer_.handle_peer_failed();
  recall_lent_puts();
  queue_.fail(failure.code, rest);
  hang_up_all();
  watched_.leave();
  was_set_aside_ = false;
  deadline_ = kNever;
}

void Origin::handle_issued(Instant now, Instant issued_at) {
  fence_timer_.start(now);
  fence_timer_.stop_below(queue_.floor(), now);
  const bool widens =
      !dialer_.needs_every_lane() && unsent_bytes_ + flight_bytes() > tuning_.bundle_bytes;
  if (widens) dialer_.widen();
  if (is_at_work() && deadline_ == kNever) {
    if (now - known_at_ >= tuning_.session_trusted || queue_.floor() == rejected_)
      doubt_session(now);
    dialer_.target_lag().handle_pause(now - clock_.since());
    progress_at_ = now;
    std::exchange(was_set_aside_, false) ? clock_.resume(now) : begin_silence(issued_at, now);
    pace_ = Rate(0);
    detector_.handle_progress();
    probation().handle_work(now);
    if (meters_) begin_train();
    pace_lanes(now);
    set_deadline(now);
    tend_lanes(now);
  } else if (queue_.waiting() && widens) {
    tend_lanes(now);
  }
  if (is_set_aside() && deadline_ == kNever && !std::exchange(was_set_aside_, true))
    begin_silence(issued_at, now);
  if (watched_.has_joined() || is_set_aside()) follow_watch(now);
  if (meters_) follow_credits(now);
  follow_backlog(now);
  follow_up();
}

void Origin::handle_lanes(const std::vector<bool>& fallbacks, Instant now) {
  STILE_CHECK(!fallbacks.empty() && fallbacks.size() <= kMaxLanes);
  dialer_.reshape(fallbacks, now);
  if (watched_.has_joined()) follow_watch(now);
  streams_.close_those_of_gone_lanes();
  if (queue_.waiting()) tend_lanes(now);
  follow_up();
}

void Origin::handle_closed(OriginChannel& channel, Instant now) {
  const std::unique_ptr<OriginChannel> forgotten = paths_.forget(channel);
  try {
    if (channel.references) forget_references(*channel.references, now);
    dialer_.lose(channel, now);
  } catch (...) {
    // Its work is about to be abandoned, but its lane must not point to it. This takes no memory.
    channel.flights.clear();
    paths_.hang_up(channel);
    throw;
  }
  if (queue_.waiting()) {
    // An acknowledgement may have gone down with it, whichever end hung up.
    if (channel.dial.greeted_at() != kNever) paths_.probe_all(now);
    tend_lanes(now);
  }
  follow_up();
}

void Origin::handle_timeout(Instant now, Duration worked, HasUnreadBytes has_unread_bytes) {
  if (now >= queue_.held_until()) {
    queue_.release_resets(now);
    follow_up();
  }
  if (now < deadline_) return;
  const Duration late = now - deadline_;
  const Duration away = late - std::min(late, worked);
  const Duration stopped = away > kLapse ? away : 0ns;
  // We were not listening, which is not the peer's fault.
  STILE_RARE_IF(stopped > 0ns, "origin: was itself paused");
  if (const Duration excused = stopped + take_time_in_a_buffer(stopped, now); excused > 0ns)
    clock_.excuse(excused, now);
  progress_at_ = std::min(now, progress_at_ + stopped);
  // On a busy node the timer, and a replacement's handshake, overtake the task that would read an
  // answer.
  for (const auto& channel : paths_.channels()) {
    if (has_unread_bytes == nullptr || !channel->is_up()) continue;
    const Instant quiet_since =
        std::min(clock_.since(), std::max(channel->probe.wanted_at(), channel->heard.at()));
    if (now - quiet_since < kLapse || !has_unread_bytes(*channel)) continue;
    handle_activity(*channel, now);
  }
  excuse_delay_in_asking(now);
  follow_watch(now);
  const bool unanswered = is_silent(now, has_unread_bytes);
  if (unanswered || now - progress_at_ >= kProgressDeadline) {
    STILE_RARE_IF(!unanswered, "origin: answers but no progress");
    fail_unanswered(!unanswered);
  } else {
    dialer_.observe_timer(late - stopped);
    pace_lanes(now);
    if (is_paced() ? now - clock_.since() >= kLapse : now - asking_since() >= probe_timeout())
      ask_again(now);
    set_deadline(now);
    tend_lanes(now, late);
  }
  follow_up();
}

// Datagrams may never reach a peer that has answered none. So while all else that was to ask it has
// waited for our own thread since the silence began, the silence is of our own making.
void Origin::excuse_delay_in_asking(Instant now) {
  const Instant since = clock_.since();
  if (now - since <= kLapse || !is_waiting()) return;
  bool waits = false;
  for (const auto& channel : paths_.channels()) {
    if (channel->is_closed() || channel->dial.is_queued()) continue;
    const bool has_asked = channel->is_up()
                               ? channel->owed_since() != kNever || channel->output.is_blocked()
                               : channel->dial.has_left();
    if (has_asked) return;
    // Until it was welcomed it waited for the peer.
    if (channel->is_up() && channel->heard.at() > std::max(since + kLapse, now - kLapse)) continue;
    waits |= channel->dial.began_at() <= since &&
             (!channel->is_up() || channel->invited || channel->probe.is_owed());
  }
  if (!waits) return;
  follow_watch(now);
  if (!watched_.has_joined() || watched_.look(now).round_trip > 0ns) return;
  STILE_RARE("origin: is itself slow to ask");
  // We would have waited so long before a probe in any case.
  const Duration chosen = std::max(kLapse, paths_.any_up() ? probe_timeout() : 0ns);
  if (now - since > chosen) clock_.excuse(now - since - chosen, now);
}

// A driver that waits for a page of the caller's can neither ask nor listen, and its lane may be
// the only one that works. Gives how long that has gone on since it was last told. A shorter wait
// leaves time enough to ask. Time for which we were `away` is excused already.
Duration Origin::take_time_in_a_buffer(Duration away, Instant now) {
  Duration longest{};
  for (const auto& channel : paths_.channels()) {
    if (!channel->is_up() || channel->in_use.oldest() == Sequence::none) continue;
    longest = std::max(longest, channel->in_use.take_time(kPeerDeadline / 2, away, now));
  }
  return longest;
}

void Origin::handle_claim(OriginChannel& channel, bool granted, Instant now) {
  if (channel.is_closed()) return;
  excuse_delay_in_asking(now);
  dialer_.handle_claim(channel, granted, now);
  if (is_waiting() && pressure().dials_wait) tend_lanes(now);
}

Duration Origin::probe_timeout() const {
  return std::max({detector_.probe_timeout(), dialer_.is_wide() ? 0ns : Duration(usual_delay_),
                   dialer_.target_lag().probe_timeout()});
}

void Origin::ask_again(Instant now) {
  if (is_in_grace(now)) return;
  if (now - clock_.since() >= dialer_.target_lag().probe_timeout()) paths_.probe_all(now);
}

Dialer::Times Origin::times(Instant now, Duration late) const {
  // While streams carry, waits at the target are kept out of the round trips.
  const Duration timeout = std::max(probe_timeout(), streams_.are_starved() ? kFabricGrace : 0ns);
  return {now, stuck_since(), timeout, late, standing()};
}

// Work that has waited for a handshake has not been asked about for long, and a probe would only
// follow it into the same queue.
Instant Origin::asking_since() const {
  if (dialer_.is_wide()) return stuck_since();
  Instant since = kNever;
  for (const Path& lane : paths_.lanes()) {
    if (lane.is_up())
      since = std::min(since, lane.current->dial.began_at() + lane.current->dial.took());
  }
  return since == kNever ? stuck_since() : std::max(since, stuck_since());
}

void Origin::tend_lanes(Instant now, Duration late) {
  if (is_set_aside()) return;
  choose_bench(now);
  ++questions_;  // Heartbeats come by the clock, while work waits.
  if (is_in_grace(now)) return;
  if (grace_ > 0ns && !has_channels() && !dialer_.needs_every_lane()) dialer_.narrow();
  // While the peer says nothing at all, no other connection would do better.
  if (now - stuck_since() >= kTcpRecovery && now - clock_.unexcused_since() < kTcpRecovery / 2) {
    STILE_RARE_IF(streams_.carry(), "streams: the work stands still");
    streams_.close_all();
  }
  // A prompt answer shows that a new connection would get through. Behind a deeper queue, the old
  // ones are all that shows that the peer lives.
  if (now - stuck_since() >= kCloggedAfter && now - clock_.proved_at() < kTcpRecovery) {
    if (now - clock_.proved_at() < kLongestTimeout) {
      if (OriginChannel* const clog = find_clog(paths_, queue_.floor(), tuning_.piece_bytes, now))
        paths_.hang_up(*clog);
    }
    // On a link that is shared out by credits, the queue is not ours and a copy waits for its turn.
    while (OriginChannel* const stale =
               meters_ ? nullptr : find_stale_backlog(paths_, tuning_.piece_bytes, now)) {
      STILE_RARE("lanes: a stale backlog is dropped");
      paths_.hang_up(*stale);
    }
  }
  if (!is_paced() && detector_.needs_report(now)) ask_again(now);
  const Instant next = dialer_.tend(times(now, late));
  // There is no timer before handle_issued().
  if (deadline_ != kNever) deadline_ = std::min(deadline_, next);
}

void Origin::set_deadline(Instant now) {
  const Duration timeout = probe_timeout();
  const Duration stuck_for = now - stuck_since();
  // The longer nothing has moved, the less a millisecond matters.
  const Duration wait =
      stuck_for < timeout ? timeout - stuck_for : std::max(tuning_.probe_after, stuck_for / 4);
  // In a long silence all has been asked, and the watch wakes us if there is news.
  const Duration silence = now - clock_.since();
  Duration slowest = silence < kLongestDoubt ? kSlowestTick : kLapse;
  // But no news comes of a handshake that the verdict waits for in vain.
  if (now - clock_.unanswered_since() >= kPeerDeadline && watched_.is_silent())
    slowest = kSlowestTick / 4;
  deadline_ =
      now + (is_paced() ? kSlowestTick : std::min(std::max<Duration>(wait, grace_), slowest));
  for (const Path& path : paths_.all()) {
    if (path.pacer.is_delayed()) deadline_ = std::min(deadline_, now + path.pacer.delay_left());
  }
  deadline_ = std::min(deadline_, std::max(now + kUsualLag, progress_at_ + kProgressDeadline));
  // One that rests asks then. Were it to wait for a tick, that would put the deadline off.
  if (const Instant ask_at = clock_.since() + kLapse; ask_at > now && is_paced())
    deadline_ = std::min(deadline_, ask_at);
}

void Origin::follow_up(OriginChannel* running) {
  retire();
  if (queue_.floor() == rejected_) {
    fail_if_rejected();
    retire();
  }
  if (queue_.waiting()) {
    if (queue_.cut_end() < queue_.floor()) queue_.clear_the_way(in_use());
    invite_lanes(running);
    invite_to_trial();
    if (is_set_aside() && deadline_ != kNever) stand_still();
  } else {
    deadline_ = kNever;
    was_set_aside_ = false;
    watched_.leave();
  }
}

void Origin::retire() {
  // A duplicate may have settled an operation while a thread is still inside a write
  // from its buffer, or a failure while one is copying into it. The caller gets it back after that.
  const Sequence in_use = queue_.head() < queue_.floor() ? this->in_use() : Sequence::none;
  STILE_RARE_IF(in_use < queue_.floor(), "origin: completion waits for a write");
  const std::size_t before = completions_.size();
  queue_.retire(in_use, completions_);
  completions_owed_ -= static_cast<std::uint32_t>(completions_.size() - before);
}

void Origin::disconnect() {
  if (idle() || is_set_aside()) hang_up_all();
}

void Origin::yield(Instant now) {
  if (!is_at_work()) return disconnect();
  dialer_.yield(now);
}

void Origin::trim() {
  if (idle()) {
    dialer_.trim();
    watched_.trim();
    streams_.close_all();
    probation().trim();
    paths_.trim();
    meters_.reset();
    room_.window_bytes = 0;  // Whoever was waiting at the target has been served by now.
  }
  queue_.trim();
  paths_.orphans().trim();
  fence_timer_.trim();
  if (completions_owed_ == 0) completions_.shrink_to_fit();
}

void Origin::trim(OriginChannel& channel) {
  channel.flights.trim();
  channel.output.trim();
  channel.input.trim();
  channel.copies.shrink_to_fit();
  if (!channel.references) return;
  channel.references->replies.trim();
  channel.references->pulls.trim();
}

}  // namespace stile::protocol
