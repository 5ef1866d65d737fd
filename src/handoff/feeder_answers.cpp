// What the endpoint's completions mean for a feeder's transfers.
#include <algorithm>
#include <utility>

#include "handoff/feeder.hpp"
#include "node/lane_news.hpp"
#include "node/outbound/failure_report.hpp"
#include "protocol/wire.hpp"

namespace stile::handoff {
namespace {

using namespace std::chrono_literals;

/// How often a peer is asked whether it is there, while transfers wait at their gates.
constexpr Duration kProbeInterval = 100ms;
/// Between resets that ask whether a device has caught up. Each cuts others' batches short.
constexpr Duration kQuietPause = std::chrono::milliseconds(500);

}  // namespace

Feeder::Issued Feeder::take_issued(const Completion& completion) noexcept {
  const Issued issued = issued_.front();
  issued_.pop_front();
  if (completion.code == Errc::device_failed && issued.kind == Kind::pages)
    issued.job->device_failed = true;
  return issued;
}

void Feeder::handle_device_failure(Job& job, Instant now) noexcept {
  if (job.error || !job.device_outage.handle_failure(job.deadline, now)) {
    job.error = explain(Errc::device_failed);
    return;
  }
  job.has_a_gap = true;
  job.resume_at = now + DeviceOutage::kRetryEvery;
  job.state = TransferState::retrying;
  if (job.writes_by_ticket()) job.tickets->handle_no_answer();
  Backlog::remove(job);
}

void Feeder::handle_completion(const Completion& completion, Instant now) noexcept {
  const Issued issued = take_issued(completion);
  window_.give_back(issued.batch.weight);
  issued_pulls_ -= issued.pulls ? 1 : 0;
  if (issued.job != nullptr) --issued.job->in_flight;
  used_at_ = now;
  probe_at_ = now + kProbeInterval;
  if (completion.code == Errc::device_failed && issued.kind == Kind::pages)
    handle_device_failure(*issued.job, now);

  if (state_ == State::resetting &&
      !issued_.empty()) {  // The reset, which is last, has cancelled it.
    handle_no_answer(issued);
    if (issued.job != nullptr && issued.job->abandoned) advance(*issued.job);
    return;
  }
  // A reset is refused while a hung copy may land, which its own transfer has reported.
  const bool refused = (issued.kind == Kind::pages || completion.code == Errc::device_failed) &&
                       completion.value != 0;
  if (!completion.ok() && !refused && state_ != State::draining)
    handle_error(issued, completion.code);
  if (state_ == State::draining) {
    handle_no_answer(issued);
    if (issued_.empty()) handle_failure(now);
  } else if (issued.kind == Kind::probe) {
    note_progress(0);
  } else if (issued.kind == Kind::renewal) {
    standing_.handle_renewal(now);
  } else if (issued.job == nullptr) {
    handle_greeted(completion.ok(), now);
  } else {
    handle_answer(issued, completion, now);
  }
}

void Feeder::handle_answer(const Issued& issued, const Completion& completion,
                           Instant now) noexcept {
  state_ = State::sound;
  cut_weight_ -= std::min(cut_weight_, issued.batch.weight);
  Job& job = *issued.job;
  const auto status = static_cast<Errc>(completion.value);
  // Not at a reset already, nor at the news that pages were lost: a peer that takes nothing else
  // would then be tried for ever.
  const bool were_lost =
      issued.kind == Kind::notification && !job.has_landed() && status != Errc::ok;
  if (!were_lost) note_progress(completion.ok() ? issued.batch.bytes : 0);
  if (issued.kind == Kind::notification) {
    announcer_.handle_answer(job, status, now);
    if (job.serial != 0) job.error = explain(Errc::peer_failed, ": it no longer knows which");
  } else if (issued.kind == Kind::pages) {
    handle_pages(issued, completion.ok() ? Errc::ok : status, now);
    if (issued.announces && completion.ok()) announcer_.handle_answer(job, status, now);
    if (issued.announces && !completion.ok()) announcer_.handle_pages_refused(job);
  } else if (const Errc code = job.tickets->handle_answer(now);
             code != Errc::ok && job.is_push() && !job.error) {
    job.error = explain(Errc::access_denied, ": it gives no tickets");
  }
  advance(job);
}

void Feeder::handle_pages(const Issued& issued, Errc status, Instant now) noexcept {
  Job& job = *issued.job;
  if (status == Errc::ok) window_.handle_delay(issued.batch.weight, now - issued.at);
  if (job.error && job.error->code() != Errc::cancelled) return;
  if (job.has_a_gap || (job.writes_by_ticket() && job.tickets->is_overtaken())) return;
  if (status == Errc::ok) {
    job.landed_bytes += issued.batch.bytes;
    if (job.device_outage.is_on()) job.state = TransferState::moving;
    job.device_outage.end();
  } else if (!job.writes_by_ticket() || !job.tickets->blames_ticket(status)) {
    job.error = explain(status);
    if (const auto news = shared_.news.lock(); news && protocol::wire::is_rejection(status))
      news->count_endpoint_error(status);
  } else if (!job.tickets->handle_refusal(now)) {
    job.error = explain(status, ": for 30 s it has been copying another writer's bytes there");
  }
}

void Feeder::handle_no_answer(const Issued& issued) noexcept {
  if (issued.job == nullptr) return;
  issued.job->in_doubt = true;
  if (issued.kind == Kind::notification || issued.announces) announcer_.handle_no_answer();
  if (issued.kind != Kind::notification && issued.job->is_push()) writes_in_doubt_ = true;
  if (issued.job->tickets) issued.job->tickets->handle_no_answer();
}

// A ping or a reset has succeeded. Work follows only a pinned endpoint's ping, which no other
// process answers. So no job that ends here has anything in flight.
void Feeder::handle_greeted(bool devices_are_quiet, Instant now) noexcept {
  needs_reset_ = false;
  const std::uint64_t answered = endpoint_.peer_incarnation();
  if (!pinned_) process_ = answered;
  if (presumed_ == 0) presumed_ = answered;
  state_ = process_ == answered ? State::sound : State::broken;
  writes_in_doubt_ = false;
  standing_ = {};
  report_expiring();
  const Duration outage = recovery_.is_in_outage() ? recovery_.counted() : Duration();
  recovery_.end_outage();
  by_expiry_.clear();
  outage_at_ = kNever;
  for_each(jobs_, [&](Job& job) {
    job.silence = std::max(job.silence + outage, Duration());
    job.state = job.is_gated ? TransferState::held : TransferState::moving;
    if ((job.process != 0 ? job.process : presumed_) != answered) {
      job.error = explain(Errc::peer_restarted);
      return finish(job);
    }
    if (job.device_failed && job.has_landed()) {
      job.device_failed = !devices_are_quiet;
      job.in_doubt = false;
      Backlog::remove(job);
      if (job.device_failed && !job.error && job.device_outage.handle_failure(job.deadline, now))
        return pause(job, now + kQuietPause);
      if (job.device_failed) job.error = explain(Errc::device_failed);
    } else if (std::exchange(job.in_doubt, false)) {
      if (job.fed_bytes != job.landed_bytes) Backlog::remove(job);
      job.fed_bytes = job.landed_bytes;
    } else if (!job.error) {
      return;  // It has kept its place in its queue.
    }
    advance(job);
  });
  // Last, since the jobs that ended above were in doubt only until this answer.
  failed_writes_.handle_settled();
}

}  // namespace stile::handoff
