// A transfer's life in its feeder, from when it is added until it is reported.
#include "handoff/feeder.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "node/outbound/failure_report.hpp"
#include "protocol/wire.hpp"

namespace stile::handoff {
namespace {

/// A longer push loses less by a round trip for its own ticket than by being sent twice.
constexpr std::uint64_t kMostByStandingTicket = 8 << 20;
/// For so long an abandoned transfer waits behind resent work that does not move.
constexpr Duration kLongestStandstill = TransferOptions::kLeastDeadline / 2;

/// An endpoint's own words would tell the caller to reset it.
std::string_view meaning(Errc code) {
  switch (code) {
    case Errc::bad_key:
      return "a handle was revoked, or is not of the process that is there; get a fresh one";
    case Errc::out_of_bounds:
      return "a page is not inside its region or grant";
    case Errc::access_denied:
      return "the rights of a region or grant do not allow the transfer";
    case Errc::cancelled:
      return "the transfer was cancelled";
    case Errc::peer_failed:
      return "it was silent for too long, and the transfer may or may not have arrived";
    case Errc::peer_restarted:
      return "the process that the transfer was for has been replaced; get a fresh address and "
             "handles";
    case Errc::origin_failed:
      return "this node ran out of memory, and the transfer may or may not have arrived";
    default:
      return describe(code);
  }
}

}  // namespace

Feeder::Feeder(Endpoint endpoint, std::uint64_t process, Shared& shared)
    : endpoint_(std::move(endpoint)),
      pinned_(process != 0),
      process_(process),
      presumed_(process),
      shared_(shared) {}

Feeder& Feeder::of(const Completion& completion) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): issue() made it from a pointer.
  return *reinterpret_cast<Feeder*>(completion.tag);
}

std::unique_ptr<Ticketing> Feeder::tickets_for(const Job& job) {
  const bool is_short = job.is_push() && job.pages.size_bytes() <= kMostByStandingTicket;
  return std::make_unique<Ticketing>(writer_, is_short ? &standing_ : nullptr);
}

void Feeder::redirect(const Address& peer) {
  if (peer != redirected_.value_or(endpoint_.peer()) && endpoint_.redirect(peer))
    redirected_ = peer;
}

void Feeder::add(std::shared_ptr<Job> job, Instant now) noexcept {
  Job& added = *job;
  added.self = std::move(job);
  added.feeder = this;
  if (pinned_ || state_ == State::fresh) added.process = presumed_;
  added.started_at = used_at_ = now;
  if (added.is_gated) {
    ++gated_;
    added.state = TransferState::held;
  }
  if (recovery_.is_in_outage()) {
    added.state = TransferState::retrying;
    added.silence = -recovery_.counted() - recovery_.uncounted(now);
    by_expiry_.insert(by_expiry_.end(), added);
  }
  jobs_.push_back(added);
  ++jobs_by_priority_[index_of(added.priority)];
  follow_priorities();
  // Either may be the later one, so only a greeting can tell whether the sender is wrong.
  needs_reset_ |= state_ == State::sound && presumed_ != process_;
  advance(added);
}

void Feeder::cancel(Job& job) noexcept {
  if (job.is_expiring) return;
  job.cancelled = true;
  if (!job.error) job.error = explain(Errc::cancelled);
  advance(job);
}

void Feeder::open_gate(Job& job) noexcept {
  if (!std::exchange(job.is_gated, false)) return;
  --gated_;
  if (!recovery_.is_in_outage()) job.state = TransferState::moving;
  advance(job);
}

void Feeder::abandon(Job& job, Instant now) noexcept {
  // Once a push is over, the caller may tell its peer to use those bytes for something else.
  job.abandoned |= !job.is_push() || !shared_.failures_are_final;
  if (job.is_expiring) return;
  if (job.in_flight > 0 && abandon_at_ == kNever) {
    abandon_at_ = now + kLongestStandstill;
    advances_ = node::FailureReport::of(endpoint_).advances;
  }
  cancel(job);
  reset_for_abandoned(now);
}

void Feeder::reset_for_abandoned(Instant now) noexcept {
  // In any other state, the endpoint is giving back what it has already.
  if (state_ != State::sound && state_ != State::fresh) abandon_at_ = kNever;
  if (abandon_at_ == kNever || (cut_weight_ > 0 && now < abandon_at_)) return;
  const node::FailureReport report = node::FailureReport::of(endpoint_);
  if (cut_weight_ > 0 && std::exchange(advances_, report.advances) != report.advances) {
    abandon_at_ = now + kLongestStandstill;
    return;
  }
  abandon_at_ = kNever;
  const auto is_unwanted = [](const Issued& each) {
    return each.job != nullptr && each.job->cancelled;
  };
  if (std::ranges::none_of(issued_, is_unwanted)) return;
  cut_weight_ = 0;
  for (const Issued& each : issued_) cut_weight_ += is_unwanted(each) ? 0 : each.batch.weight;
  cut_weight_ = std::min(cut_weight_, kBatchWeight);  // A whole window could take minutes.
  // The reset has two seconds of its own, but the other transfers' have begun.
  const Duration silence =
      std::min<Duration>(report.silence.value_or(Duration()), TransferOptions::kLeastDeadline);
  if (silence > Recovery::kLongestTick) {
    outage_at_ = now + TransferOptions::kLeastDeadline - silence;
    cut_at_ = report.made_at;
  }
  issue_reset();
}

std::shared_ptr<Job> Feeder::quiesce(Duration grace, Instant now) {
  const auto is_pushing = [](const Job& job) { return job.in_flight > 0 && job.is_push(); };
  const bool in_doubt = writes_in_doubt_ || std::any_of(jobs_.begin(), jobs_.end(), is_pushing);
  std::shared_ptr<Job> barrier = in_doubt ? std::make_shared<Job>() : nullptr;
  cut_weight_ = 0;  // Nothing will be sent again.
  for_each(jobs_, [&](Job& job) {
    if (!job.is_barrier) abandon(job, now);
  });
  if (!barrier || state_ == State::sound || state_ == State::fresh) return nullptr;
  barrier->is_barrier = barrier->in_doubt = true;
  barrier->deadline = has_been_silent_ ? grace : TransferOptions::kLeastDeadline;
  if (has_been_silent_ && jobs_.empty()) recovery_.begin_outage(now);
  add(barrier, now);
  return barrier;
}

/// Puts a job where its next step will find it, or ends it.
void Feeder::advance(Job& job) noexcept {
  if (job.error) Backlog::remove(job);
  if (job.is_gated && !job.error) return;
  if (job.has_a_gap) {
    if (job.in_flight > 0) return;
    job.has_a_gap = false;
    job.fed_bytes = job.landed_bytes;
    if (job.writes_by_ticket()) job.tickets->handle_all_answered();
    if (!job.error) return pause(job, job.resume_at);
  }
  if (job.writes_by_ticket() && job.tickets->awaits_answers()) {
    Backlog::remove(job);
    if (job.in_flight > 0) return;
    job.tickets->handle_all_answered();
    job.fed_bytes = job.landed_bytes;
  }
  // No page may follow a notification that may have arrived.
  if (!job.error && job.unfed_bytes() > 0 && job.serial == 0) {
    if (!job.QueueHook::is_linked()) backlog_.add(job);
    return;
  }
  if (job.in_flight > 0) return;
  // Its pages are there, but only a reset can say that no earlier copy of them will land yet.
  if (job.device_failed && !job.error) {
    needs_reset_ = true;
    return;
  }
  if (job.has_landed() && !job.notification && !job.in_doubt) {
    job.error.reset();  // It was cancelled too late.
  } else if (!job.error) {
    if (job.notification) announcer_.add(job);  // Or else it only waits for a reset.
    return;
  } else if ((job.in_doubt || job.serial != 0) && !job.abandoned &&
             job.error->code() != Errc::peer_failed) {
    // A refusal or a cancellation would say that no more of it arrives. The reset makes that true,
    // so a refusal waits for it until the deadline.
    if (!job.cancelled && job.serial == 0) return;
    // While the peer is not silent, as when another transfer was abandoned, it can be asked.
    if (state_ == State::resetting && !recovery_.is_in_outage()) return;
    if (state_ == State::sound && job.serial != 0) return announcer_.add(job);
    job.error = failure_;
  }
  finish(job);
}

// What the endpoint has been given cannot be passed, so it is hurried along with what waits behind.
void Feeder::follow_priorities() noexcept {
  for (const Priority each : {Priority::urgent, Priority::normal, Priority::bulk}) {
    if (jobs_by_priority_[index_of(each)] == 0) continue;
    std::ignore = endpoint_.set_priority(each);
    return;
  }
}

void Feeder::finish(Job& job) noexcept {
  --jobs_by_priority_[index_of(job.priority)];
  follow_priorities();
  Backlog::remove(job);
  job.MemberHook::unlink();
  job.ExpiryHook::unlink();
  if (std::exchange(job.is_gated, false)) --gated_;
  if (jobs_.empty()) {
    recovery_.end_outage();
    recovery_.forget_attempts();
    stalled_bytes_ = cut_weight_ = 0;
  }
  const bool may_land = job.in_doubt && (job.is_barrier || (job.is_push() && !job.has_landed()));
  if (may_land && job.abandoned && job.error && protocol::wire::is_rejection(job.error->code()))
    job.error = explain(Errc::cancelled);  // A rejection would say that no more of it lands.
  if (!may_land || !shared_.failures_are_final || job.abandoned) return report(job);
  job.is_expiring = true;
  expiring_.push_back(job);
  expiring_until_ = node::FailureReport::of(endpoint_).writes_expire_at;
}

void Feeder::report_expiring() noexcept {
  expiring_until_ = kNever;
  for_each(expiring_, [this](Job& job) { report(job); });
}

void Feeder::report(Job& job) noexcept {
  const std::shared_ptr<Job> last = std::move(job.self);
  if (job.error && job.is_push() && (job.in_doubt || job.in_flight > 0) && job.process != 0)
    failed_writes_.handle_failure(protocol::Incarnation{job.process}, state_ == State::resetting);
  const Errc outcome = job.error ? job.error->code() : Errc::ok;
  const bool tells_of_a_loss = outcome == Errc::peer_failed || outcome == Errc::peer_restarted;
  if (pinned_ && job.is_by_port) {
    if (outcome == Errc::ok) std::ignore = shared_.last_answerers.note(peer(), process_);
    if (tells_of_a_loss) shared_.last_answerers.forget(peer(), process_);
  } else if (tells_of_a_loss && !pinned_ && !job.is_barrier &&
             (job.process == 0 || job.process == presumed_)) {
    presumed_ = state_ == State::sound ? process_ : 0;
  }
  // Any other outcome would let the caller take the pages for free.
  if (job.device_failed) job.error = explain(Errc::device_failed);
  job.MemberHook::unlink();
  job.feeder = nullptr;
  job.pages = {};
  job.ledger.reset();
  job.notification.reset();
  job.state.end(job.error ? job.error->code() : Errc::ok, job.fed_bytes);
  job.doorbell.ring();
  if (job.also_rung != nullptr) job.also_rung->ring();
  if (shared_.doorbell != nullptr) shared_.doorbell->ring();
}

/// Only when the endpoint has none of their memory.
void Feeder::fail_all(const Error& error) noexcept {
  for_each(jobs_, [&](Job& job) {
    job.error = error;
    finish(job);
  });
}

void Feeder::close() noexcept {
  if (!jobs_.empty()) fail_all(explain(Errc::cancelled, ": its sender has been closed"));
  report_expiring();
  // A debt has the node's other endpoints dial again, so none is made for pushes that never left.
  if (node::FailureReport::of(endpoint_).writes_expire_at == Instant{})
    failed_writes_.handle_settled();
  failed_writes_.give_up();
}

Error Feeder::explain(Errc code, std::string_view detail) const noexcept try {
  return {code, fmt::format("peer {}: {}{}", endpoint_.peer().lanes.front().socket.to_string(),
                            meaning(code), detail)};
} catch (const std::exception&) {
  return Error(code);
}

}  // namespace stile::handoff
