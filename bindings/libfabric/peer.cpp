#include "peer.hpp"

#include <new>
#include <string>
#include <utility>

#include "info.hpp"

namespace stile::fabric {
namespace {

/// For an operation whose region was closed under it.
Error partly_applied(const Error& rejection) noexcept {
  try {
    return {Errc::cancelled,
            "the operation may have been applied in part: " + std::string(rejection.message())};
  } catch (const std::bad_alloc&) {
    return Error(Errc::cancelled);
  }
}

}  // namespace

void Audience::tell(std::list<Outcome>& outcome) const {
  const bool read = (outcome.front().flags & FI_READ) != 0;
  const Use<Counter>& counter = read ? reads : writes;
  if (counter) {
    counter->record(outcome.front(), !queue);
  } else if (!queue && outcome.front().error) {
    // Somebody must hear of it. An enabled endpoint has a queue or a counter.
    (read ? writes : reads)->record(outcome.front(), true);
  }
  if (queue) queue->record(outcome);
}

bool Audience::has_unread_error() const {
  if (queue) return queue->has_unread_error();
  return (reads && reads->has_unread_error()) || (writes && writes->has_unread_error());
}

Peer::Peer(Domain& domain, Address address, Endpoint* connected, const Audience& audience,
           KeyTrials& trials)
    : progress_(domain.progress()),
      leftovers_(domain.leftovers()),
      trials_(trials),
      audience_(&audience),
      address_(std::move(address)),
      endpoint_(connected != nullptr ? std::move(*connected)
                                     : domain.node().connect(address_, progress_.completions())) {}

void Peer::add_lanes(const Address& address) {
  Address both = widen(address_, address);
  if (both == address_) return;
  both.incarnation = process();
  if (!endpoint_.redirect(both)) throw std::bad_alloc();
  // The redirect has taken away what the endpoint had learnt from a lone lane.
  if (address_.lanes.size() == 1) learn_lanes();
  address_ = std::move(both);
}

void Peer::learn_lanes_if_named_by(const Address& lanes) {
  if (learns_) return;
  perhaps_its_name_ = lanes;
  learns_ = true;
}

bool Peer::has_room() const {
  return operations_.size() < kMaxOperations && progress_.has_room(parts_);
}

void Peer::inherit_failure() {
  stick(Error(Errc::cancelled));
  failed_ = true;
}

// Stile's reset waits for the next operation. By itself it could fail, if the peer is still
// away, and that error would stick with no entry to tell of it.
void Peer::reset() {
  stuck_.reset();
  if (failed_) trials_.clear_failures(this);
  sent_keys_.clear();
  trial_at_fence_ = trial_at_operation_ = 0;
  failed_ = a_part_has_failed_ = false;
  owes_reset_ = true;
}

Status Peer::pay_reset() {
  if (!owes_reset_) return {};
  // A successor may have answered a probe or a ping, and the reset would prefer that.
  const std::uint64_t last = endpoint_.peer_incarnation();
  if (last != 0 && last != process() && !endpoint_.redirect(address_)) throw std::bad_alloc();
  return endpoint_.reset().map([this] { owes_reset_ = false; });
}

void Peer::probe() noexcept {
  answered_ = false;
  if (stuck_ || is_probing()) return;
  try {
    if (const Status sent = send_probe(); !sent) fail_probe(sent.error());
  } catch (const std::bad_alloc&) {
    fail_probe(Error(Errc::origin_failed));
  }
  advance();
}

void Peer::follow() noexcept {
  sent_keys_.clear();
  trial_at_fence_ = trial_at_operation_ = 0;
  probe();
  follows_ = is_probing();
}

Status Peer::send_probe() {
  auto listing = std::make_unique<AddressText>();
  return pay_reset()
      .and_then([&] { return endpoint_.get_address(*listing, probe_.tag()); })
      .map([&] {
        probe_.listing = std::move(listing);
        progress_.expect_completion();
      });
}

void Peer::end_probe(const Completion& completion) noexcept {
  const std::unique_ptr<AddressText> listing = std::move(probe_.listing);
  const bool follows = std::exchange(follows_, false);
  if (retired_) return advance();
  // It failed with work from before the last reset.
  if (owes_reset_) return follows ? follow() : probe();

  // Work for one process must be one Peer's.
  if (follows && completion.ok() && !shunned_.contains(endpoint_.peer_incarnation()))
    address_.incarnation = endpoint_.peer_incarnation();
  shunned_.clear();
  if (const Errc code = outcome_of(completion, false); code != Errc::ok) {
    fail_probe(explain(code));
    return advance();
  }
  answered_ = true;
  in_doubt_ = false;
  probed_ = released_ < operations_.size();
  try {
    if (learns_ && (!perhaps_its_name_ || is_name_of(*perhaps_its_name_, *listing)))
      add_lanes(with_listed_lanes(address_, *listing));
    learns_ = false;
  } catch (const std::bad_alloc&) {
    fail_probe(Error(Errc::origin_failed));
  }
  advance();
}

// An error sticks only if an entry will tell of it.
void Peer::fail_probe(const Error& error) {
  if (!operations_.empty()) return stick(error);
  owes_reset_ = true;
}

void Peer::accept(Operation&& operation) {
  // Only behind a fence can an operand be the result of something that has yet to complete.
  if (operation.injected || (!operation.fenced && held_fences_ == 0)) {
    for (Part& part : operation.parts) part.load_operands();
  }
  // Even an operation of no bytes succeeds only if the peer answers.
  if (operation.parts.empty()) operation.parts.push_back({.kind = Part::Kind::ping});
  const std::uint64_t checked = operation.fenced ? trial_at_fence_ : trial_at_operation_;
  if (checked != trials_.last() && !stuck_) {
    Trials others = trials_.of_others(*this, checked, !operation.fenced);
    if (!others.empty()) operation.stray_check = std::make_unique<StrayCheck>(std::move(others));
  }
  operation.held = !stuck_ && (operation.stray_check || released_ < operations_.size() ||
                               awaits_reads(operation) || is_probing() || needs_a_probe());
  if (operation.held) progress_.start_thread();

  Operation& accepted = operations_.emplace_back(std::move(operation));
  try {
    trials_.open(*this, sent_keys_, accepted);
  } catch (...) {
    operations_.pop_back();
    throw;
  }
  if (accepted.fenced) {
    trials_.fence(*this, trial_at_fence_);
    trial_at_fence_ = trials_.last();
  }
  trial_at_operation_ = trials_.last();
  parts_ += accepted.size();
  progress_.take_room(accepted.size());
  if (accepted.held) {
    held_fences_ += accepted.fenced ? 1 : 0;
    progress_.hold();
  }
  advance();
}

bool Peer::awaits_reads(const Operation& operation) const {
  return operation.fenced && reading_ > 0;
}

bool Peer::needs_a_probe() const {
  return learns_ || leftovers_.any_for(process());
}

void Peer::advance() noexcept {
  for (; released_ < operations_.size(); ++released_) {
    Operation& operation = operations_[released_];
    try {
      if (!stuck_ && !issue(operation)) break;
    } catch (const std::bad_alloc&) {
      stick(Error(Errc::origin_failed));
    }
    if (std::exchange(probed_, false)) leftovers_.forget(*this);
    reading_ += operation.reads() ? 1 : 0;
    if (operation.held) {
      held_fences_ -= operation.fenced ? 1 : 0;
      progress_.release();
    }
  }
  report();
  trials_.wake();
}

/// False if it must go on waiting.
bool Peer::issue(Operation& operation) {
  if (is_probing() || awaits_reads(operation)) return false;
  if (needs_a_probe()) {
    if (probed_ && !learns_) {
      leftovers_.settle_for(*this);
      return false;
    }
    // A probe changes nothing, so it need not wait. If the process is away, it fails just when the
    // operation would have, whoever else is waiting.
    const Status sent = send_probe();
    if (!sent) stick(sent.error());
    return !sent;
  }
  if (operation.stray_check && !check_for_strays(*operation.stray_check)) return false;
  if (stuck_) return true;
  Status status = pay_reset();
  if (operation.fenced) endpoint_.fence();
  while (status && operation.issued < operation.size()) {
    if (operation.issued > 0 && operation.issued == operation.checks.size()) endpoint_.fence();
    Part& part = operation[operation.issued];
    part.remote.owner = process();
    status = part.issue(endpoint_, tag());
    if (!status) break;
    ++operation.issued;
    progress_.expect_completion();
  }
  if (!status) stick(status.error());
  return true;
}

/// False if the operation must go on waiting. Otherwise it may go, unless the Peer is stuck.
bool Peer::check_for_strays(StrayCheck& check) {
  if (question_.is_wanted) return false;
  switch (check.next(process())) {
    case StrayCheck::Step::pass:
      return true;
    case StrayCheck::Step::cancel:
      stick(
          {Errc::cancelled,
           "earlier work failed by another process's address, with a key that may be this peer's"});
      return true;
    case StrayCheck::Step::await_verdict:
      trials_.await_verdict(*this);
      return false;
    case StrayCheck::Step::ask:
      break;
  }
  Status sent = pay_reset();
  if (sent && question_.is_open) return false;  // It is from before the reset, which ends it.
  if (sent) sent = check.ask(endpoint_, process(), question_.answer, question_.tag());
  if (!sent) {
    stick(sent.error());
    return true;
  }
  question_.is_open = question_.is_wanted = true;
  progress_.expect_completion();
  return false;
}

void Peer::heed_keys(const Completion& completion) noexcept {
  question_.is_open = false;
  if (std::exchange(question_.is_wanted, false)) {
    if (const Errc code = outcome_of(completion, true); code != Errc::ok) {
      stick(explain(code));
    } else {
      operations_[released_].stray_check->heed(question_.answer.result);
    }
  }
  advance();
}

// A rejection is of one operation. Those behind it are only cancelled.
void Peer::stick(const Error& error) {
  if (error.code() == Errc::peer_failed || error.code() == Errc::peer_restarted) answered_ = false;
  question_.is_wanted = false;
  if (!stuck_) stuck_ = is_rejection(error.code()) ? Error(Errc::cancelled) : error;
}

void Peer::give_up(const Error& error) noexcept {
  if (released_ == operations_.size()) return;
  stick(error);
  advance();
}

// Once the process is lost, Stile lets a successor answer what has no owner, and fails the rest
// unsent, perhaps with `bad_key`. Either means that this peer has restarted.
Errc Peer::outcome_of(const Completion& completion, bool had_an_owner) const {
  if (completion.ok() ? had_an_owner : completion.code != Errc::bad_key) return completion.code;
  if (retired_) return Errc::cancelled;
  return endpoint_.peer_incarnation() == process() ? completion.code : Errc::peer_restarted;
}

void Peer::complete(const Completion& completion) noexcept {
  Operation& operation = operations_.front();
  std::optional<Error>& error = operation.outcome.front().error;
  const std::size_t at = operation.completed++;
  const Errc code = outcome_of(completion, operation[at].kind != Part::Kind::ping);
  in_doubt_ = code != Errc::ok;
  if (in_doubt_) failed_at_ = Leftovers::Clock::now();
  if (code == Errc::ok) {
    operation[at].store_result(completion.value);
  } else if (!error) {
    // Stile cancels a long part that was rejected half way, and sticks with the rejection.
    const bool cut_short = !std::exchange(a_part_has_failed_, true) && code == Errc::cancelled;
    error = cut_short ? endpoint_error().value_or(Error(Errc::cancelled)) : explain(code);
    stick(*error);
    const bool one_of_several = !operation.checks.empty() && at >= operation.checks.size();
    if ((cut_short || one_of_several) && is_rejection(error->code()))
      error = partly_applied(*error);
  }
  report();
  advance();
}

void Peer::report() {
  for (; released_ > 0; --released_, operations_.pop_front()) {
    Operation& operation = operations_.front();
    if (operation.completed < operation.issued) return;
    reading_ -= operation.reads() ? 1 : 0;
    parts_ -= operation.size();
    progress_.give_room(operation.size());

    std::optional<Error>& error = operation.outcome.front().error;
    if (!error && operation.issued < operation.size()) error = stuck_;
    if (error) {
      failed_ = true;
    } else {
      operation.deliver();
    }
    trials_.close(operation);
    if (audience_ != nullptr) audience_->tell(operation.outcome);
    if (operation.issued == 0) progress_.wake();  // No completion has rung for it.
  }
}

void Peer::abandon() {
  audience_ = nullptr;
  stick(Error(Errc::cancelled));
}

void Peer::retire() {
  // A successor's answer to a reset leaves the doubt with the node, for all its endpoints. But it
  // holds the reset for seconds, and only a close ends that.
  const std::uint64_t last = endpoint_.peer_incarnation();
  const bool has_met_successor = last != 0 && last != process();
  const bool may_land = in_doubt_ || released_ > 0;
  if (released_ > 0) failed_at_ = Leftovers::Clock::now();
  if (may_land && !has_met_successor) {
    leftovers_.keep(endpoint_, process(), failed_at_);
  } else {
    endpoint_.close();
    if (may_land) leftovers_.note_closed(failed_at_);
  }
  leftovers_.forget(*this);
  retired_ = true;
  stick(Error(Errc::cancelled));
  advance();
  // The reset or the close has cancelled them, for which Stile does not need the network.
  progress_.collect_until(
      [this] { return operations_.empty() && !is_probing() && !question_.is_open; });
  trials_.remove(*this);
}

std::optional<Error> Peer::endpoint_error() const {
  return retired_ ? std::nullopt : endpoint_.error();
}

Error Peer::explain(Errc code) const {
  const std::optional<Error> stuck = endpoint_error();
  return stuck && stuck->code() == code ? *stuck : Error(code);
}

}  // namespace stile::fabric
