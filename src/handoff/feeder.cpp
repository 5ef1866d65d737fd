#include "handoff/feeder.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <new>
#include <utility>

#include "handoff/pull_entries.hpp"
#include "node/lane_news.hpp"
#include "node/outbound/failure_report.hpp"
#include "protocol/wire.hpp"

namespace stile::handoff {
namespace {

using namespace std::chrono_literals;

/// This bounds how long a call takes, and the lock is held. Each completion brings more.
constexpr std::uint64_t kMostAtOnce = 8 * kBatchWeight;
/// A push of up to so much is one batch, if its notification can then end that.
constexpr std::uint64_t kMostWithNotification = 2 * kBatchWeight;
/// A longer push loses less by a round trip for its own ticket than by being sent twice.
constexpr std::uint64_t kMostByStandingTicket = 8 << 20;

/// For a pull into bytes that a peer's write is being copied to.
constexpr Duration kBarredPause = 1ms;
constexpr Duration kLongestBarred = 30s;

/// How often a peer is asked whether it is there, while transfers wait at their gates.
constexpr Duration kProbeInterval = 100ms;
/// No packet is larger, so a path that passes such a batch passes any.
constexpr std::uint64_t kLargestPacketBytes = 64 << 10;
/// So many transfers expire in one turn, and the next turn leaves the lock free for a while.
constexpr int kMostExpiredAtOnce = 1024;
constexpr Duration kExpiryInterval = 1ms;

constexpr Duration kIdleKept = 1min;
/// Only its own endpoint's reset shuts out a write that failed, until that write has expired.
constexpr Duration kDoubtKept = 1h;

/// `visit` may finish the job.
template <typename Visit>
void for_each(JobList<MemberHook>& jobs, const Visit& visit) {
  for (auto next = jobs.begin(); next != jobs.end();) visit(*next++);
}

/// As when a GPU's pages have been freed under their transfer.
bool is_about_memory(const Error& refusal) {
  return refusal.code() == Errc::invalid_argument || refusal.code() == Errc::device_failed;
}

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
    : endpoint_(std::move(endpoint)), pinned_(process != 0), process_(process), shared_(shared) {}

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
  if (pinned_) added.process = process_;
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
  // In any other state, the endpoint is giving back what it has already.
  if (job.in_flight > 0 && (state_ == State::sound || state_ == State::fresh)) {
    // The reset has two seconds of its own, but the other transfers' have begun.
    const Duration silence = std::min<Duration>(node::FailureReport::of(endpoint_).silence,
                                                TransferOptions::kLeastDeadline);
    if (silence > Recovery::kLongestTick)
      outage_at_ = now + TransferOptions::kLeastDeadline - silence;
    issue_reset();
  }
  cancel(job);
}

std::shared_ptr<Job> Feeder::quiesce(Duration grace, Instant now) {
  const auto is_pushing = [](const Job& job) { return job.in_flight > 0 && job.is_push(); };
  const bool in_doubt = writes_in_doubt_ || std::any_of(jobs_.begin(), jobs_.end(), is_pushing);
  std::shared_ptr<Job> barrier = in_doubt ? std::make_shared<Job>() : nullptr;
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

void Feeder::feed(Instant now) noexcept {
  if (now >= paused_until_) end_pauses(now);
  if (needs_reset_ && state_ == State::sound) issue_reset();
  while (state_ == State::sound) {
    Job* const job = announcer_.next(now);
    const auto send = [&](Tag tag) { return announcer_.send(*job, endpoint_, tag); };
    if (job == nullptr || !issue({Kind::notification, job}, send)) break;
  }
  // A pinned endpoint sends to nobody else. Any other must first see who answers.
  const auto may_send = [this] {
    return state_ == State::sound || (state_ == State::fresh && pinned_);
  };
  const std::uint64_t most_used = window_.used() + kMostAtOnce;
  while (may_send() && window_.used() < most_used && !backlog_.empty() && window_.has_room() &&
         issue_next(backlog_.next(), now)) {
  }
  if (standing_.is_due() && state_ == State::sound)
    issue({Kind::renewal}, [this](Tag tag) { return standing_.renew(endpoint_, writer_, tag); });
  if ((jobs_.empty() && expiring_.empty()) || !issued_.empty()) return;
  const auto ping = [this](Tag tag) { return endpoint_.ping(tag); };
  if (state_ == State::fresh) issue({}, ping);
  if (must_probe() && now >= probe_at_) issue({Kind::probe}, ping);
  if (state_ == State::broken) issue_reset();
}

/// False if the endpoint will take nothing more for now.
template <typename Call>
bool Feeder::issue(const Issued& issued, const Call& call) noexcept {
  const std::size_t before = issued_.size();
  try {
    issued_.push_back(issued);
    if (Job* const job = issued.job) job->state.trace.note_issuing(meter_, job->state.load());
    const Status accepted = call(Tag{reinterpret_cast<std::uintptr_t>(this)});
    if (accepted && issued.job != nullptr) {
      ++issued.job->in_flight;
      issued.job->process = process_;
      issued.job->state.trace.note_issued(meter_, issued_.back().batch.bytes);
    }
    if (accepted) return true;
    issued_.pop_back();
    if (issued.kind == Kind::pages && issued.job->barred_since != kNever) {
      handle_barred(*issued.job, issued.at);
      return true;
    }
    if (issued.kind == Kind::pages && is_about_memory(accepted.error()) && !endpoint_.error()) {
      issued.job->error = accepted.error();
      advance(*issued.job);
      return true;
    }
    // Whether its queue is full or an error has stuck, a completion will bring us back.
    if (before > 0) return false;
    const bool was_a_reset = std::exchange(state_, State::broken) == State::broken;
    if (was_a_reset) fail_all(explain(Errc::cancelled, ": its node has been closed"));
    return false;
  } catch (const std::bad_alloc&) {
    if (issued_.size() > before) issued_.pop_back();
    if (issued.job == nullptr) {
      if (before == 0) fail_all(explain(Errc::origin_failed));
    } else {
      issued.job->error = explain(Errc::origin_failed);
      advance(*issued.job);
    }
    return true;
  }
}

void Feeder::issue_reset() noexcept {
  issue({}, [this](Tag tag) {
    return endpoint_.reset(tag).map([this] { state_ = State::resetting; });
  });
}

bool Feeder::issue_next(Job& job, Instant now) noexcept {
  if (job.tickets) job.tickets->borrow(now);
  if (!job.tickets || !job.tickets->must_ask() || (!job.is_push() && job.fed_bytes > 0)) {
    return issue({.kind = Kind::pages, .job = &job, .at = now},
                 [&](Tag tag) { return send_pages(job, tag, now); });
  }
  if (now < job.tickets->ask_at()) {
    pause(job, job.tickets->ask_at());
    return true;
  }
  return issue({Kind::ticket, &job}, [&](Tag tag) {
    return job.tickets->ask(endpoint_, tag).map([&] {
      if (job.is_push()) Backlog::remove(job);
    });
  });
}

Status Feeder::send_pages(Job& job, Tag tag, Instant now) {
  Batch batch;
  Status accepted;
  endpoint_.assume(job.pages.device() ? Buffers::anywhere : Buffers::on_host);
  if (job.is_push()) {
    accepted = send_puts(job, tag, batch);
  } else if (job.pages.is_sliced()) {
    accepted = send_gets(job, tag, batch, shared_.strided, now);
  } else {
    accepted = send_gets(job, tag, batch, shared_.gets, now);
  }
  return accepted.map([&] {
    issued_.back().batch = batch;
    issued_.back().pulls = !job.is_push();
    issued_pulls_ += job.is_push() ? 0 : 1;
    window_.take(batch.weight);
    backlog_.handle_fed(job, batch);
    // One batch is enough to find out whether a device has caught up.
    if (job.device_outage.is_on() || (job.writes_by_ticket() && job.tickets->awaits_answers()))
      Backlog::remove(job);
  });
}

Status Feeder::send_puts(Job& job, Tag tag, Batch& batch) {
  Ticketing* const tickets = job.tickets.get();
  if (tickets == nullptr && job.pages.is_sliced()) {
    batch = job.pages.expand(job.fed_bytes, kBatchWeight, process_, shared_.strided);
    return endpoint_.put_strided(shared_.strided, tag);
  }
  if (tickets != nullptr && !tickets->is_standing()) {
    const std::uint64_t weight = std::min(kBatchWeight, tickets->room());
    batch = job.pages.expand(job.fed_bytes, weight, process_, shared_.puts);
    const bool is_last = batch.bytes == job.unfed_bytes();
    return tickets->write(endpoint_, shared_.puts, batch.weight, is_last, tag);
  }
  const bool may_announce = may_announce_with_pages(job);
  const std::uint64_t weight = may_announce ? kMostWithNotification : kBatchWeight;
  batch = job.pages.expand(job.fed_bytes, weight, process_, shared_.puts);
  if (tickets != nullptr) tickets->mark(shared_.puts);
  issued_.back().announces = may_announce && batch.bytes == job.unfed_bytes();
  return issued_.back().announces ? announcer_.send(job, endpoint_, tag, shared_.puts)
                                  : endpoint_.put(shared_.puts, tag);
}

template <typename Operation>
Status Feeder::send_gets(Job& job, Tag tag, Batch& batch, std::vector<Operation>& gets,
                         Instant now) {
  batch = job.pages.expand(job.fed_bytes, kBatchWeight, process_, gets);
  if (job.ledger && !enter(*job.ledger, gets, now)) {
    job.barred_since = std::min(job.barred_since, now);
    return fail(Errc::try_again);
  }
  job.barred_since = kNever;
  if constexpr (std::is_same_v<Operation, Get>) {
    return endpoint_.get(gets, tag);
  } else {
    return endpoint_.get_strided(gets, tag);
  }
}

void Feeder::handle_barred(Job& job, Instant now) noexcept {
  if (now - job.barred_since < kLongestBarred) return pause(job, now + kBarredPause);
  job.error = explain(Errc::access_denied, ": for 30 s a peer's bytes were being copied there");
  advance(job);
}

void Feeder::pause(Job& job, Instant until) noexcept {
  Backlog::remove(job);
  job.resume_at = until;
  paused_.push_back(job);
  paused_until_ = std::min(paused_until_, until);
}

// That saves a round trip, but a call speaks only for its own batch. And it cannot leave before
// earlier gets have their replies, so it would hold up all that is behind it.
bool Feeder::may_announce_with_pages(const Job& job) const {
  return job.notification && !job.pages.device() && job.in_flight == 0 &&
         job.unfed_bytes() <= kMostWithNotification && state_ == State::sound &&
         issued_pulls_ == 0 && announcer_.is_clear();
}

void Feeder::end_pauses(Instant now) noexcept {
  paused_until_ = kNever;
  for (auto next = paused_.begin(); next != paused_.end();) {
    Job& job = *next++;
    if (now < job.resume_at) {
      paused_until_ = std::min(paused_until_, job.resume_at);
    } else {
      Backlog::remove(job);
      backlog_.add(job);
    }
  }
}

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
    handle_greeted(completion.ok());
  } else {
    handle_answer(issued, completion, now);
  }
}

void Feeder::handle_answer(const Issued& issued, const Completion& completion,
                           Instant now) noexcept {
  state_ = State::sound;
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
  } else if (status != Errc::access_denied || !job.writes_by_ticket()) {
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
void Feeder::handle_greeted(bool devices_are_quiet) noexcept {
  needs_reset_ = false;
  const std::uint64_t answered = endpoint_.peer_incarnation();
  if (!pinned_) process_ = answered;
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
    if (job.process != 0 && job.process != answered) {
      job.error = explain(Errc::peer_restarted);
      return finish(job);
    }
    if (job.device_failed && job.has_landed()) {
      job.device_failed = !devices_are_quiet;
      job.in_doubt = false;
      if (job.device_failed) job.error = explain(Errc::device_failed);
    } else if (std::exchange(job.in_doubt, false)) {
      if (job.fed_bytes != job.landed_bytes) Backlog::remove(job);
      job.fed_bytes = job.landed_bytes;
    } else if (!job.error) {
      return;  // It has kept its place in its queue.
    }
    advance(job);
  });
}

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
    if (was_listening && state_ == State::resetting && issued_.size() == 1 &&
        !recovery_.is_in_outage()) {
      last_failure_ = {.code = Errc::peer_failed, .silence = TransferOptions::kLeastDeadline};
      failure_ = explain(Errc::peer_failed);
      begin_outage(now);
    }
  }
  if (!recovery_.is_in_outage()) return;
  recovery_.count(now);
  end_expired();
}

Instant Feeder::deadline() const {
  if (is_idle()) return used_at_ + (writes_in_doubt_ ? kDoubtKept : kIdleKept);
  if (recovery_.is_in_outage())
    return recovery_.counted_to() + (has_expired_job() ? kExpiryInterval : Recovery::kTick);
  // With anything issued, a completion comes first, and may be what the endpoint needs for room.
  const bool may_announce = state_ == State::sound && issued_.empty();
  return std::min({paused_until_, expiring_until_, outage_at_, must_probe() ? probe_at_ : kNever,
                   may_announce ? announcer_.deadline() : kNever});
}

void Feeder::lapse_if_idle() noexcept {
  if (is_idle() && !writes_in_doubt_) used_at_ -= kIdleKept;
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
    stalled_bytes_ = 0;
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
}

Error Feeder::explain(Errc code, std::string_view detail) const noexcept try {
  return {code, fmt::format("peer {}: {}{}", endpoint_.peer().lanes.front().socket.to_string(),
                            meaning(code), detail)};
} catch (const std::exception&) {
  return Error(code);
}

}  // namespace stile::handoff
