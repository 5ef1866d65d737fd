#include "peer.hpp"

#include <algorithm>
#include <new>
#include <string>
#include <utility>

#include "info.hpp"
#include "peer_table.hpp"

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

Peer::Peer(Domain& domain, PeerTable& table, const Address& address, const Audience& audience)
    : node_(domain.node()),
      table_(table),
      order_(table.order()),
      progress_(domain.progress()),
      leftovers_(domain.leftovers()),
      audience_(&audience),
      name_{address},
      address_(address),
      given_(address),
      endpoint_(node_.connect(address, progress_.completions())) {}

void Peer::set_name(NodeName name) noexcept {
  name_ = std::move(name);
  if (name_.incarnation != 0) last_run_ = name_.incarnation;
  cleared_edition_ = 0;
}

// Lanes are added, but not those of an old address that the node no longer has. One that has none
// of its lanes is a relay's.
void Peer::go_by(const Address& address) {
  if (address == address_ || covers(address_, address)) return;
  const bool is_told = told_ && !stranger_;
  const Address own = is_told ? common(address, name_.address) : Address();
  if (!own.lanes.empty() && covers(address_, own)) return;
  Address next = is_told && covers(address, name_.address)
                     ? address
                     : widen(address_, own.validate() ? own : address);
  if (!has_learnt_more_than(next)) {
    if (has_learnt()) next = widen(name_.address, next);
    if (is_told && !covers(*told_, next)) next = anchor(next, *told_, node_.address());
    Address given = next;
    if (!endpoint_.redirect(given)) throw std::bad_alloc();
    given_ = std::move(given);
  }
  address_ = std::move(next);
  cleared_edition_ = 0;
}

// From a lone lane Stile learns the others, but it keeps to a selection, so a redirect would lose
// lanes.
bool Peer::has_learnt_more_than(const Address& address) const {
  return has_learnt() && covers(name_.address, address) && !covers(address, name_.address);
}

bool Peer::has_learnt() const {
  return given_.lanes.size() == 1 && told_ && !stranger_;
}

bool Peer::has_every_lane() const {
  return told_ && (given_.lanes.size() == 1 ? covers(*told_, given_) : covers(given_, *told_));
}

bool Peer::can_tell_a_successor() const {
  return has_every_lane() && covers(*told_, given_);
}

bool Peer::has_room() const {
  return operations_.size() < kMaxOperations && progress_.has_room(parts_);
}

// Stile's reset waits for the next operation. By itself it could fail, if the peer is still
// away, and that error would stick with no entry to tell of it.
void Peer::reset() {
  address_ = given_;
  stranger_ = true;
  if (question_ == Question::answered) question_ = Question::none;  // It had asked alone.
  stuck_.reset();
  failed_ = a_part_has_failed_ = false;
  owes_reset_ = true;
}

void Peer::ask_again() {
  if (stuck_ || is_busy() || question_ != Question::none) return;
  reset();
  advance();
}

void Peer::ask_alone() {
  asks_again_ = is_asking();
  if (asks_again_) return;
  if (endpoint_.reset()) std::ignore = ask();
}

Status Peer::ask() {
  scout_.answer = std::make_unique<std::array<char, Endpoint::kAddressBytes>>();
  return endpoint_.get_address(*scout_.answer, scout_.tag()).map([this] {
    progress_.expect_completion();
    question_ = Question::sent;
  });
}

void Peer::accept(Operation&& operation) {
  // Even an operation of no bytes succeeds only if the peer answers.
  if (operation.parts.empty()) operation.parts.push_back({.kind = Part::Kind::ping});
  operation.held =
      !stuck_ && (stranger_ || released_ < operations_.size() || awaits_reads(operation) ||
                  awaits_leftovers() || order_.judge(operation) != Order::Verdict::go);
  if (operation.held) progress_.start_thread();

  const Operation& accepted = operations_.emplace_back(std::move(operation));
  parts_ += accepted.size();
  progress_.take_room(accepted.size());
  if (accepted.held) {
    held_fences_ += accepted.fenced ? 1 : 0;
    progress_.hold();
  }
  advance();
}

void Peer::absorb(Peer& other) {
  Address lanes = other.address_;
  if (!told_ && !other.stranger_ && other.told_) {  // A relay's endpoint learns nothing by itself.
    if (other.has_every_lane()) lanes = widen(*other.told_, lanes);
    lanes = anchor(widen(lanes, address_), *other.told_, node_.address());
  }
  go_by(lanes);
  std::size_t own = operations_.size();
  std::size_t at = own + other.operations_.size();
  operations_.resize(at);
  try {
    other.hang_up();
  } catch (...) {
    operations_.resize(own);
    throw;
  }
  while (!other.operations_.empty()) {
    if (own > released_ && operations_[own - 1].number > other.operations_.back().number) {
      operations_[--at] = std::move(operations_[--own]);
    } else {
      operations_[--at] = std::move(other.operations_.back());
      other.operations_.pop_back();
    }
  }
  parts_ += std::exchange(other.parts_, 0);
  held_fences_ += std::exchange(other.held_fences_, 0);
  if (!other.stuck_) return;
  stick(Error(Errc::cancelled));
  failed_ = true;
}

bool Peer::awaits_reads(const Operation& operation) const {
  return operation.fenced && reading_ > 0;
}

bool Peer::awaits_leftovers() {
  if (cleared_edition_ == leftovers_.edition()) return false;
  if (leftovers_.any_for(*this)) return true;
  cleared_edition_ = leftovers_.edition();
  return false;
}

void Peer::advance() noexcept {
  if (is_asking()) drop_needless_question();
  for (; released_ < operations_.size() && question_ != Question::sent; ++released_) {
    Operation& operation = operations_[released_];
    try {
      if (!stuck_ && !issue(operation)) break;
    } catch (const std::bad_alloc&) {
      stick(Error(Errc::origin_failed));
    }
    if (std::exchange(question_, Question::none) == Question::answered) leftovers_.forget(*this);
    reading_ += operation.reads() ? 1 : 0;
    if (operation.held) {
      held_fences_ -= operation.fenced ? 1 : 0;
      progress_.release();
      progress_.cancel_reminder(*this);
    }
  }
  report();
  order_.wake();
}

/// False if it must go on waiting.
bool Peer::issue(Operation& operation) {
  if (awaits_reads(operation)) return false;
  const Order::Verdict verdict = stranger_ ? Order::Verdict::go : order_.judge(operation);
  if (verdict == Order::Verdict::wait) {
    progress_.set_reminder(*this);
    return false;
  }
  if (verdict == Order::Verdict::cancel) {
    stick(Error(Errc::cancelled));
    return true;
  }
  const bool barred = stranger_ || awaits_leftovers();
  if (barred && question_ == Question::answered) {
    leftovers_.settle_for(*this);
    return false;
  }
  Status status = owes_reset_ ? endpoint_.reset() : Status();
  if (status) owes_reset_ = false;
  // A question changes nothing, so it need not wait. If the node is away, it fails just when the
  // operation would have, whoever else is waiting.
  if (status && barred) {
    status = ask();
    if (status) return false;
  }
  if (operation.fenced) endpoint_.fence();
  while (status && operation.issued < operation.size()) {
    if (operation.issued > 0 && operation.issued == operation.checks.size()) endpoint_.fence();
    status = operation[operation.issued].issue(endpoint_, tag());
    if (!status) break;
    ++operation.issued;
    progress_.expect_completion();
  }
  if (!status) stick(status.error());
  return true;
}

// Stile counts a node's two seconds only while it has work for it. So an operation that waits for
// another address keeps a question going in its place, or it would wait twice if its node is dead.
// Whatever ends with the answer, or with the work that is out, sets the next reminder.
void Peer::remind() noexcept {
  if (stuck_ || is_busy() || is_asking()) return;
  leftovers_.forget(*this);
  try {
    const Status asked = ask();
    if (asked) return;
    fail_unanswered(asked.error());
  } catch (const std::bad_alloc&) {
    stick(Error(Errc::origin_failed));
  }
  advance();
}

// What it waited for may have failed meanwhile, and that comes first.
void Peer::fail_unanswered(const Error& error) {
  stick(is_cancelled() ? Error(Errc::cancelled) : error);
}

/// Of the first operation that is held.
bool Peer::is_cancelled() {
  return !stuck_ && !stranger_ && released_ < operations_.size() &&
         order_.judge(operations_[released_]) == Order::Verdict::cancel;
}

// No answer could save the operation. The reset ends the question at once, and should it fail
// itself, the one that is owed after this error will clear that.
void Peer::drop_needless_question() {
  try {
    if (is_busy() || !is_cancelled()) return;
    stick(Error(Errc::cancelled));
    std::ignore = endpoint_.reset();
  } catch (const std::bad_alloc&) {
    stick(Error(Errc::origin_failed));
  }
}

// A rejection is of one operation. Those behind it are only cancelled.
void Peer::stick(const Error& error) {
  if (!stuck_) stuck_ = is_rejection(error.code()) ? Error(Errc::cancelled) : error;
}

void Peer::give_up(const Error& error) noexcept {
  if (released_ == operations_.size()) return;
  stick(error);
  advance();
}

void Peer::Scout::complete(const Completion& completion) noexcept {
  const auto text = std::move(answer);
  peer.question_ = completion.ok() ? Question::answered : Question::none;
  try {
    if (!completion.ok()) {
      if (!peer.is_resting()) {
        peer.fail_unanswered(peer.explain(completion.code));
      } else if (peer.asks_again_ && !peer.retired_) {
        peer.ask_alone();
      }
    } else if (peer.stranger_ && !peer.retired_ && peer.audience_ != nullptr) {
      peer.meet({text->data(), text->size()});
    }
  } catch (const std::bad_alloc&) {
    peer.stick(Error(Errc::origin_failed));
  }
  peer.advance();
}

// The answer of an older node does not say which run it is from, but its handshake has. There has
// been no reset since the question.
void Peer::meet(std::string_view answer) {
  if (in_doubt_ && endpoint_.peer_incarnation() != last_run_ && !can_tell_a_successor()) {
    return change_endpoints();
  }
  told_ = told_address(answer, address_);
  listed_ = std::make_shared<const NodeName>(
      NodeName{listed_address(answer).value_or(address_), endpoint_.peer_incarnation()});
  const NodeName name{told_.value_or(name_.address), listed_->incarnation};
  stranger_ = owes_reset_ = false;
  table_.introduce(*this, name);
}

// A write may yet land at the last node, and only this endpoint can shut it out. The newcomer is
// asked again by another.
void Peer::change_endpoints() {
  Endpoint fresh = node_.connect(given_, progress_.completions());
  leftovers_.keep(endpoint_, *this);
  endpoint_ = std::move(fresh);
  in_doubt_ = false;
  question_ = Question::none;
  if (is_resting()) ask_alone();  // It has no operation to ask for it.
}

void Peer::complete(const Completion& completion) noexcept {
  Operation& operation = operations_.front();
  std::optional<Error>& error = operation.outcome.front().error;
  const std::size_t at = operation.completed++;
  in_doubt_ = !completion.ok();
  if (completion.ok()) {
    operation[at].store_result(completion.value);
  } else if (!error) {
    // Stile cancels a long part that was rejected half way, and sticks with the rejection.
    const bool cut_short =
        !std::exchange(a_part_has_failed_, true) && completion.code == Errc::cancelled;
    error =
        cut_short ? endpoint_error().value_or(Error(Errc::cancelled)) : explain(completion.code);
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
    order_.settle(operation);
    if (audience_ != nullptr) audience_->tell(operation.outcome);
    if (operation.issued == 0) progress_.wake();  // No completion has rung for it.
  }
}

void Peer::abandon() {
  audience_ = nullptr;
  stick(Error(Errc::cancelled));
}

void Peer::hang_up() {
  if (in_doubt_ || is_busy()) {
    leftovers_.keep(endpoint_, *this);
  } else {
    endpoint_.close();
  }
  leftovers_.forget(*this);
  progress_.cancel_reminder(*this);
  retired_ = true;
}

void Peer::retire() {
  hang_up();
  stick(Error(Errc::cancelled));
  advance();
  // The reset or the close has cancelled them, for which Stile does not need the network.
  progress_.collect_until([this] { return operations_.empty() && !is_asking(); });
}

std::optional<Error> Peer::endpoint_error() const {
  return retired_ ? std::nullopt : endpoint_.error();
}

Error Peer::explain(Errc code) const {
  const std::optional<Error> stuck = endpoint_error();
  return stuck && stuck->code() == code ? *stuck : Error(code);
}

}  // namespace stile::fabric
