// What a feeder gives its endpoint next: pages, tickets, notifications, probes and resets.
#include <algorithm>
#include <new>
#include <utility>

#include "handoff/feeder.hpp"
#include "handoff/pull_entries.hpp"

namespace stile::handoff {
namespace {

using namespace std::chrono_literals;

/// This bounds how long a call takes, and the lock is held. Each completion brings more.
constexpr std::uint64_t kMostAtOnce = 8 * kBatchWeight;
/// A push of up to so much is one batch, if its notification can then end that.
constexpr std::uint64_t kMostWithNotification = 2 * kBatchWeight;

/// For a pull into bytes that a peer's write is being copied to, and for pages that wait for
/// another feeder's reset.
constexpr Duration kBarredPause = 1ms;
constexpr Duration kLongestBarred = 30s;

/// As when a GPU's pages have been freed under their transfer.
bool is_about_memory(const Error& refusal) {
  return refusal.code() == Errc::invalid_argument || refusal.code() == Errc::device_failed;
}

}  // namespace

void Feeder::feed(Instant now) noexcept {
  if (now >= paused_until_) end_pauses(now);
  reset_for_abandoned(now);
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
  if (state_ != State::broken || (reset_at_ != kNever && now < reset_at_)) return;
  reset_at_ = kNever;
  issue_reset();
}

/// False if the endpoint will take nothing more for now.
template <typename Call>
bool Feeder::issue(const Issued& issued, const Call& call) noexcept {
  const std::size_t before = issued_.size();
  try {
    issued_.push_back(issued);
    if (Job* const job = issued.job) {
      failed_writes_.shut_out_others(protocol::Incarnation{process_}, job->started_at);
      job->state.trace.note_issuing(meter_, job->state.load());
    }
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
  if (failed_writes_.awaits_a_reset(protocol::Incarnation{process_}, job.started_at)) {
    pause(job, now + kBarredPause);
    return true;
  }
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
      job.device_failed&& job.has_landed() ? advance(job) : backlog_.add(job);
    }
  }
}

}  // namespace stile::handoff
