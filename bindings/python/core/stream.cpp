#include "stream.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

#include "failure.hpp"
#include "interpreter.hpp"
#include "node/outbound/failure_report.hpp"

namespace stile::python {

Stream::Stream(Node& node, const Address& peer, std::shared_ptr<Bell> bell)
    : bell_(std::move(bell)), endpoint_(node.connect(peer, completions_)) {}

// The memory is held before the endpoint hears of it, and no Python code runs in between.
template <typename Call>
void Stream::issue(Pending pending, const Call& call) {
  collect();
  pending.fences = fences_;
  Pending& queued = pending_.emplace_back(std::move(pending));
  try {
    if (const Status accepted = call(Tag{issued_}); !accepted) {
      if (has_stuck(accepted.error().code())) note_heard();
      throw Failure(accepted.error());
    }
  } catch (...) {
    pending_.pop_back();  // The caller's batch still holds the memory.
    throw;
  }
  queued.outcome->number = issued_++;
  queued.outcome->resets = resets_;
}

void Stream::put(SharedOutcome outcome, const Batch& batch) {
  if (batch.pieces.empty()) return flush(std::move(outcome));
  issue({std::move(outcome), Order::free, batch.held},
        [&](Tag tag) { return endpoint_.put(batch.pieces, tag); });
}

void Stream::get(SharedOutcome outcome, const Batch& batch) {
  if (batch.pieces.empty()) return flush(std::move(outcome));
  issue({std::move(outcome), Order::free, batch.held},
        [&](Tag tag) { return endpoint_.get(batch.gets(), tag); });
}

void Stream::atomic(SharedOutcome outcome, const Atomic& atomic) {
  issue({std::move(outcome), atomic.release ? Order::release : Order::free},
        [&](Tag tag) { return endpoint_.atomic(atomic, tag); });
}

void Stream::notify(SharedOutcome outcome, const Memory& data) {
  issue({std::move(outcome), Order::release},
        [&](Tag tag) { return endpoint_.notify(data.bytes, tag); });
}

void Stream::ping(SharedOutcome outcome) {
  issue({std::move(outcome), Order::summary}, [&](Tag tag) { return endpoint_.ping(tag); });
}

void Stream::flush(SharedOutcome outcome) {
  issue({std::move(outcome), Order::summary}, [&](Tag tag) { return endpoint_.flush(tag); });
}

void Stream::reset(SharedOutcome outcome) {
  issue({std::move(outcome), Order::summary}, [&](Tag tag) {
    const std::optional<Error> before = error();
    Status accepted = endpoint_.reset(tag);
    if (!accepted) return accepted;
    remember_cause(before);
    pending_.back().cause.reset();
    // Whoever resets has given up on all that went before.
    ++resets_;
    heard_ = false;
    loss_.reset();
    return accepted;
  });
}

void Stream::fence() {
  endpoint_.fence();
  ++fences_;
}

void Stream::close() {
  remember_cause(error());
  const auto uses_a_device = [](const Pending& pending) {
    return std::ranges::any_of(pending.held,
                               [](const Memory& it) { return it.device.has_value(); });
  };
  if (std::ranges::any_of(pending_, uses_a_device)) {  // That can take seconds.
    const Unlocked unlocked;
    endpoint_.close();
  } else {
    endpoint_.close();
  }
  collect();
}

SharedOutcome Stream::last_outstanding() {
  collect();
  return pending_.empty() ? nullptr : pending_.back().outcome;
}

std::optional<std::uint64_t> Stream::held_at() {
  collect();
  if (pending_.empty() || !node::FailureReport::of(endpoint_).is_held) return std::nullopt;
  return pending_.front().outcome->number;
}

std::optional<Loss>& Stream::loss() {
  collect();
  return loss_;
}

void Stream::note_heard() {
  heard_ = true;
  loss_.reset();
}

std::optional<Error> Stream::tell_error() {
  std::optional<Error> stuck = error();
  if (stuck && has_stuck(stuck->code())) note_heard();
  return stuck;
}

std::uint64_t Stream::value_or_throw(const Outcome& outcome) {
  if (!outcome.error) return outcome.value;
  if (outcome.resets == resets_) note_heard();
  throw Failure(*outcome.error);
}

void Stream::note_failed(const Pending& pending) {
  const SharedOutcome& outcome = pending.outcome;
  if (heard_ || outcome->resets != resets_) return;
  const Error& error = *outcome->error;
  const bool was_sound = pending.cause && pending.cause->code() == Errc::cancelled;
  if (!loss_)
    loss_ = Loss{.error = error, .only_cancelled = was_sound && error.code() == Errc::cancelled};
  if (is_rejection(loss_->error.code()) && !is_rejection(error.code())) loss_->error = error;
  ++loss_->operations;
  loss_->last = outcome;
}

void Stream::remember_cause(const std::optional<Error>& error) {
  for (Pending& pending : pending_) {
    if (!pending.cause) pending.cause = error.value_or(Error(Errc::cancelled));
  }
}

// An operation speaks for those before it. So one that was cancelled by their failure reports that
// failure, just as it would have if it had been issued a moment later. But a rejection also says
// "not applied", which is known only of what could not overtake the operation that was refused.
Error Stream::explain(const Pending& pending, Errc code) {
  const std::optional<Error> stuck = pending.cause ? pending.cause : error();
  Error cause = stuck && stuck->code() != Errc::cancelled ? *stuck : Error(code);
  const std::uint64_t resets = pending.outcome->resets;
  // It alone says that a buffer may still be written, so no other error may take its place.
  if (code == Errc::device_failed) device_failed_after_resets_ = resets;
  if (device_failed_after_resets_ == resets && cause.code() != Errc::device_failed)
    return Error(Errc::device_failed);
  if (!is_rejection(cause.code())) return cause;

  if (!rejection_ || rejection_->resets != resets) {
    rejection_ = Rejection{.resets = resets, .fences = pending.fences};
    if (is_rejection(code)) return cause;
    return rejection_->doubt.emplace(
        Errc::cancelled,
        fmt::format("an operation was refused, and may have been applied in part ({}: {})",
                    name(cause.code()), cause.message()));
  }
  if (pending.order == Order::summary) return rejection_->doubt.value_or(cause);
  if (pending.order == Order::release || pending.fences != rejection_->fences) return cause;
  if (!rejection_->doubt) {
    rejection_->doubt.emplace(
        Errc::cancelled,
        fmt::format("what was not fenced behind a refused operation may have been applied ({}: {})",
                    name(cause.code()), cause.message()));
  }
  return *rejection_->doubt;
}

void Stream::settle(const Pending& pending, const Completion& completion) {
  if (completion.tag != issued_ - pending_.size()) {
    throw std::logic_error("a completion is not that of the oldest operation");
  }
  Outcome& outcome = *pending.outcome;
  if (!completion.ok()) outcome.error = explain(pending, completion.code);
  outcome.value = completion.value;
  outcome.done = true;
  if (outcome.error) note_failed(pending);
}

void Stream::collect() {
  // Letting go of memory can run Python code that comes back here, so that is done last.
  std::vector<Pending> finished;
  for (;;) {
    if (unsettled_.empty()) unsettled_ = std::span(arrived_).first(completions_.poll(arrived_));
    if (unsettled_.empty()) return;
    // What can throw comes before anything changes.
    Pending& place = finished.emplace_back();
    settle(pending_.front(), unsettled_.front());
    place = std::move(pending_.front());
    pending_.pop_front();
    unsettled_ = unsettled_.subspan(1);
  }
}

bool Stream::wait(const Outcome& outcome, std::chrono::nanoseconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (;;) {
    const std::uint32_t seen = doorbell_.rings();
    collect();
    const auto left = deadline - std::chrono::steady_clock::now();
    if (outcome.done || left.count() <= 0) return outcome.done;
    const Unlocked unlocked;
    doorbell_.wait(seen, left);
  }
}

}  // namespace stile::python
