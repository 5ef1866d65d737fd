// A feeder whose endpoint has failed: the silence that each transfer has met, and its deadline.
#include <algorithm>
#include <new>
#include <utility>

#include "handoff/feeder.hpp"
#include "node/outbound/failure_report.hpp"

namespace stile::handoff {
namespace {

using namespace std::chrono_literals;

/// No packet is larger, so a path that passes such a batch passes any.
constexpr std::uint64_t kLargestPacketBytes = 64 << 10;
/// So many transfers expire in one turn, and the next turn leaves the lock free for a while.
constexpr int kMostExpiredAtOnce = 1024;
constexpr Duration kExpiryInterval = 1ms;

constexpr Duration kIdleKept = 1min;
/// Only its own endpoint's reset shuts out a write that failed, until that write has expired.
constexpr Duration kDoubtKept = 1h;

}  // namespace

// The first of the completions with which the endpoint gives back all that it had.
void Feeder::handle_error(const Issued& issued, Errc code) noexcept {
  state_ = State::draining;
  const std::optional<Error> stuck = endpoint_.error();
  // A batch says so even if the endpoint has failed for another reason.
  if (code == Errc::device_failed && stuck) code = stuck->code();
  last_failure_ = recovery_.assess(code, node::FailureReport::of(endpoint_));
  std::string_view story = stuck ? stuck->message() : "";
  story.remove_prefix(std::min(story.find("; lane"), story.size()));
  failure_ =
      explain(last_failure_.code, last_failure_.detail.empty() ? story : last_failure_.detail);
  failure_.set_silence(stuck && stuck->was_silence());
  if (last_failure_.has_moved && stalled_bytes_ == 0) clear_silence();
  if (last_failure_.has_stalled)
    stalled_bytes_ = std::max(stalled_bytes_, std::min(issued.batch.bytes, kLargestPacketBytes));
}

// And the last.
void Feeder::handle_failure(Instant now) noexcept {
  state_ = State::broken;
  outage_at_ = kNever;
  if (last_failure_.code == Errc::device_failed) return outlast_device(now);
  if (last_failure_.code != Errc::peer_failed) return fail_all(failure_);
  try {
    if (last_failure_.starts_afresh) std::ignore = endpoint_.redirect(endpoint_.peer());
  } catch (const std::bad_alloc&) {
    return fail_all(explain(Errc::origin_failed));
  }
  if (shared_.gives_up_on_absent_peers && node::FailureReport::of(endpoint_).is_absent)
    shorten_deadlines();
  if (!recovery_.is_in_outage()) begin_outage(now);
}

// A device fails the whole endpoint when it keeps a mover from closing.
void Feeder::outlast_device(Instant now) noexcept {
  reset_at_ = now + DeviceOutage::kRetryEvery;
  for_each(jobs_, [&](Job& job) {
    if (!job.error && job.device_outage.handle_failure(job.deadline, now)) {
      if (!job.is_gated) job.state = TransferState::retrying;
      return;
    }
    job.error = failure_;
    finish(job);
  });
}

void Feeder::shorten_deadlines() noexcept {
  for (Job& job : jobs_) {
    if (job.deadline == TransferOptions::kLeastDeadline) continue;
    const bool was_sorted = job.ExpiryHook::is_linked();
    job.ExpiryHook::unlink();
    job.deadline = TransferOptions::kLeastDeadline;
    if (was_sorted) by_expiry_.insert(job);
  }
}

void Feeder::note_progress(std::uint64_t landed_bytes) noexcept {
  if (landed_bytes < stalled_bytes_) return;
  stalled_bytes_ = 0;
  recovery_.forget_attempts();
  clear_silence();
}

void Feeder::clear_silence() noexcept {
  if (recovery_.is_in_outage() || !std::exchange(has_been_silent_, false)) return;
  for (Job& each : jobs_) each.silence = {};
}

// The endpoint has none of their memory. They queue again in their order.
void Feeder::begin_outage(Instant now) noexcept {
  if (jobs_.empty()) return;
  recovery_.begin_outage(now);
  has_been_silent_ = true;
  for_each(jobs_, [&](Job& job) {
    // One that has no pages left has only waited behind those that stalled.
    const Duration silence = last_failure_.has_stalled && job.has_landed()
                                 ? TransferOptions::kLeastDeadline
                                 : last_failure_.silence;
    job.silence += std::min<Duration>(silence, now - job.started_at);
    if (job.silence >= job.deadline) job.error = failure_;
    job.state = TransferState::retrying;
    by_expiry_.insert(by_expiry_.end(), job);
    const bool is_untouched = !job.error && !job.in_doubt && job.fed_bytes == job.landed_bytes;
    if (is_untouched && backlog_.move_to_back(job)) return;
    Backlog::remove(job);  // The backlog is sorted by what is about to change.
    job.fed_bytes = job.landed_bytes;
    const std::shared_ptr<Job> kept = job.self;
    advance(job);
    if (job.state == TransferState::held) job.state = TransferState::retrying;
  });
}

bool Feeder::has_expired_job() const {
  if (by_expiry_.empty()) return false;
  const Job& first = *by_expiry_.begin();
  return first.silence + recovery_.counted() >= first.deadline;
}

void Feeder::end_expired() noexcept {
  for (int left = kMostExpiredAtOnce; left > 0 && has_expired_job(); --left) {
    Job& job = *by_expiry_.begin();
    job.error = failure_;
    finish(job);
  }
}

void Feeder::handle_timeout(Instant now) noexcept {
  if (now >= expiring_until_) report_expiring();
  if (now >= outage_at_) {
    // Otherwise the reset's own failure will tell.
    const bool was_listening = now - std::exchange(outage_at_, kNever) <= Recovery::kLongestTick;
    const node::FailureReport report = node::FailureReport::of(endpoint_);
    const bool has_had_a_sign =
        report.silence && report.made_at - *report.silence > cut_at_ + Recovery::kLongestTick;
    if (was_listening && state_ == State::resetting && issued_.size() == 1 &&
        !recovery_.is_in_outage() && !has_had_a_sign) {
      last_failure_ = {.code = Errc::peer_failed, .silence = TransferOptions::kLeastDeadline};
      failure_ = explain(Errc::peer_failed);
      begin_outage(now);
    }
  }
  if (!recovery_.is_in_outage()) return;
  const node::FailureReport report = node::FailureReport::of(endpoint_);
  recovery_.count(now, report);
  end_expired();
  if (by_expiry_.empty()) return;
  const Job& first = *by_expiry_.begin();
  const Duration left =
      first.deadline - std::max<Duration>(first.silence + recovery_.counted(), 0ns);
  node::FailureReport::set_patience(endpoint_, recovery_.patience(left, report));
}

Instant Feeder::deadline() const {
  if (is_idle()) return used_at_ + (writes_in_doubt_ ? kDoubtKept : kIdleKept);
  if (recovery_.is_in_outage())
    return recovery_.counted_to() + (has_expired_job() ? kExpiryInterval : Recovery::kTick);
  // With anything issued, a completion comes first, and may be what the endpoint needs for room.
  const bool may_announce = state_ == State::sound && issued_.empty();
  const bool will_reset = state_ == State::broken && !(jobs_.empty() && expiring_.empty());
  return std::min({will_reset ? reset_at_ : kNever, paused_until_, expiring_until_, outage_at_,
                   abandon_at_, must_probe() ? probe_at_ : kNever,
                   may_announce ? announcer_.deadline() : kNever});
}

void Feeder::lapse_if_idle() noexcept {
  if (is_idle() && !writes_in_doubt_) used_at_ -= kIdleKept;
}

}  // namespace stile::handoff
