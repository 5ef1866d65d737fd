#include "stream.hpp"

#include <algorithm>
#include <array>

#include "failure.hpp"
#include "interpreter.hpp"

namespace stile::python {
namespace {

bool speaks_of_accepted_work(const Error& error) {
  const Errc code = error.code();
  return code != Errc::try_again && code != Errc::invalid_argument && code != Errc::closed;
}

}  // namespace

Stream::Stream(Node& node, const Address& peer) : endpoint_(node.connect(peer, completions_)) {}

// The memory is held before the endpoint hears of it, and no Python code runs in between.
template <typename Call>
std::shared_ptr<Outcome> Stream::issue(Pending pending, const Call& call) {
  collect();
  Pending& queued = pending_.emplace_back(std::move(pending));
  if (const Status accepted = call(queued); !accepted) {
    const Pending refused = std::move(queued);
    pending_.pop_back();
    if (speaks_of_accepted_work(accepted.error())) note_heard();
    throw Failure(accepted.error());
  }
  queued.outcome->resets = resets_;
  return queued.outcome;
}

std::shared_ptr<Outcome> Stream::put(const Batch& batch) {
  if (batch.pieces.empty()) return flush();
  return issue({.held = batch.held}, [&](Pending&) { return endpoint_.put(batch.pieces, Tag{}); });
}

std::shared_ptr<Outcome> Stream::get(const Batch& batch) {
  if (batch.pieces.empty()) return flush();
  return issue({.held = batch.held}, [&](Pending&) { return endpoint_.get(batch.gets(), Tag{}); });
}

std::shared_ptr<Outcome> Stream::atomic(const Atomic& atomic) {
  return issue({}, [&](Pending&) { return endpoint_.atomic(atomic, Tag{}); });
}

std::shared_ptr<Outcome> Stream::ping() {
  return issue({}, [&](Pending&) { return endpoint_.ping(Tag{}); });
}

std::shared_ptr<Outcome> Stream::flush() {
  return issue({}, [&](Pending&) { return endpoint_.flush(Tag{}); });
}

std::shared_ptr<Outcome> Stream::reset() {
  return issue({}, [&](Pending& own) {
    const std::optional<Error> before = error();
    Status accepted = endpoint_.reset(Tag{});
    if (!accepted) return accepted;
    remember_cause(before);
    own.cause.reset();
    // Whoever resets has given up on all that went before.
    ++resets_;
    heard_ = false;
    loss_.reset();
    return accepted;
  });
}

void Stream::close() {
  remember_cause(error());
  endpoint_.close();
  collect();
}

std::shared_ptr<Outcome> Stream::last_outstanding() {
  collect();
  return pending_.empty() ? nullptr : pending_.back().outcome;
}

const std::optional<Loss>& Stream::loss() {
  collect();
  return loss_;
}

void Stream::note_heard() {
  heard_ = true;
  loss_.reset();
}

std::optional<Error> Stream::tell_error() {
  std::optional<Error> stuck = error();
  if (stuck && speaks_of_accepted_work(*stuck)) note_heard();
  return stuck;
}

std::optional<Error> Stream::tell_error(const Outcome& outcome) {
  if (outcome.error && outcome.resets == resets_) note_heard();
  return outcome.error;
}

void Stream::note_failed(const std::shared_ptr<Outcome>& outcome) {
  if (heard_ || outcome->resets != resets_) return;
  if (!loss_) loss_ = Loss{.first_error = *outcome->error};
  ++loss_->operations;
  loss_->last = outcome;
}

void Stream::remember_cause(const std::optional<Error>& error) {
  for (Pending& pending : pending_) {
    if (!pending.cause) pending.cause = error.value_or(Error(Errc::cancelled));
  }
}

// An operation speaks for those before it. So one that was cancelled by their failure reports
// that failure, just as it would have if it had been issued a moment later.
Error Stream::explain(const Pending& pending, Errc code) const {
  const std::optional<Error> cause = pending.cause ? pending.cause : error();
  return cause && cause->code() != Errc::cancelled ? *cause : Error(code);
}

void Stream::collect() {
  // Letting go of memory can run Python code that comes back here, so that is done last.
  std::vector<Pending> finished;
  std::array<Completion, 32> arrived;
  while (const std::size_t count = completions_.poll(arrived)) {
    for (const Completion& completion : std::span(arrived).first(count)) {
      Pending& oldest = pending_.front();
      Outcome& outcome = *oldest.outcome;
      if (!completion.ok()) outcome.error = explain(oldest, completion.code);
      outcome.value = completion.value;
      outcome.done = true;
      if (outcome.error) note_failed(oldest.outcome);
      finished.push_back(std::move(oldest));
      pending_.pop_front();
    }
  }
  if (!finished.empty()) alarms_.raise();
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

int Stream::descriptor() const {
  return must(completions_.descriptor());
}

}  // namespace stile::python
