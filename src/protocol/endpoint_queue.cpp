#include "protocol/endpoint_queue.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "protocol/markers.hpp"
#include "values/check.hpp"

namespace stile::protocol {
namespace {

// Its number must still be sent. It goes as an empty put, under a key that no region has.
void withhold(Operation& call) {
  call.opcode = wire::Opcode::put;
  call.at.key = RegionKey{0};
  call.at.offset = call.operand = call.expected = 0;
  call.length = 0;
  call.awaits_result = false;
}

}  // namespace

using wire::Opcode;

// The whole of a fence. Whatever is issued from now on has everything issued so
// far below its barrier. A fence with nothing before it changes nothing.
bool EndpointQueue::fence() {
  if (epoch_.start == tail()) return false;
  epoch_.start = tail();
  ++counters_.fences;
  return true;
}

void EndpointQueue::push(const Request& request) {
  const bool awaits_result = request.opcode == Opcode::call || request.opcode == Opcode::get ||
                             request.opcode == Opcode::fetch;
  const Sequence sequence = tail_;
  const Sequence barrier = request.release ? tail() : epoch_.start;
  if (uncut_.empty() && request.length <= piece_bytes_ && request.device == 0) {
    const bool get = request.opcode == Opcode::get;
    if (get) open_gets_.reserve(open_gets_.size() + 1);
    // In place: to copy one that has just been put together byte by byte stalls the processor.
    static constexpr Operation kBlank;
    Operation& operation = operations_.push(kBlank);
    static_cast<Request&>(operation) = request;
    operation.barrier = barrier;
    operation.awaits_result = awaits_result;
    operation.outcome = stuck_;
    if (get) open_gets_.push(tail_);
    ++tail_;
  } else {
    tail_ = tail_ + pieces(uncut_.push({request, barrier, true, awaits_result, stuck_}));
  }
  if (request.opcode == Opcode::call) {
    Operation& call = (uncut_.empty() ? operations_ : uncut_).back();
    call.at.offset = sequence - batch_start_;
    if (forgotten_refusal_ >= batch_start_) withhold(call);
  }
  if (!request.batch_continues) batch_start_ = tail_;
  if (stuck_ != Errc::ok) settle_all();
}

void EndpointQueue::push_apart(const Request& list) {
  const Layout here = list.local_layout();
  operations_.reserve(operations_.size() + here.places());
  if (!uncut_.empty() || here.slice_bytes() > piece_bytes_)
    uncut_.reserve(uncut_.size() + here.places());
  if (list.opcode == Opcode::get) open_gets_.reserve(open_gets_.size() + here.places());
  Request page{.opcode = list.opcode,
               .page = list.page && here.slice_bytes() <= wire::kMaxInlineBytes,
               .tag = list.tag,
               .at = list.at,
               .length = here.slice_bytes()};
  for (std::size_t at = 0; at < here.places(); ++at) {
    const bool is_last = at + 1 == here.places();
    page.tagged = is_last && list.tagged;
    page.batch_continues = !is_last || list.batch_continues;
    page.at.offset = list.remote_offsets()[at];
    page.local = here.place(at).start;
    push(page);
  }
}

std::uint64_t EndpointQueue::pieces(const Operation& operation) const {
  return 1 + (std::max<std::size_t>(operation.payload_bytes(), 1) - 1) / piece_bytes_;
}

// A piece is cut once, so every copy of a sequence number means the same bytes. What
// has failed is never cut: it is retired whole, as soon as no write is under way.
void EndpointQueue::cut(Sequence end) {
  while (cut_end() < end && !uncut_.empty() && uncut_.front().outcome == Errc::ok) {
    Operation& rest = uncut_.front();
    if (rest.device != 0 && staging_->next == staging_->pieces.tail()) return;
    operations_.reserve(operations_.size() + 1);
    if (rest.opcode == Opcode::get) open_gets_.push(cut_end());
    Operation& piece = operations_.push(rest);
    if (rest.device != 0) give_place(piece);
    if (rest.payload_bytes() <= piece_bytes_) {
      uncut_.pop();
      continue;
    }
    piece.length = piece_bytes_;
    piece.operand = rest.length - piece_bytes_;
    piece.last_piece = false;
    piece.tagged = false;
    piece.page = rest.page = false;
    rest.length -= piece_bytes_;
    rest.local += piece_bytes_;
    rest.expected += piece_bytes_;
    // An offset that wrapped around could be in bounds again.
    rest.at.offset += std::min<std::uint64_t>(piece_bytes_, UINT64_MAX - rest.at.offset);
  }
}

void EndpointQueue::flush(OptionalTag tag) {
  markers_.push({.position = tail(), .tag = tag, .outcome = stuck_});
}

void EndpointQueue::reset(OptionalTag tag) {
  STILE_CHECK(stuck_ != Errc::ok);
  stuck_ = Errc::ok;
  epoch_.start = batch_start_ = tail();
  resetting_ = true;
  markers_.push({.position = tail(), .tag = tag, .is_reset = true, .unacknowledged_reset = true});
}

void EndpointQueue::acknowledge(Range applied) {
  STILE_CHECK(applied.end <= std::max(floor_, cut_end()));
  applied_.insert(applied);
}

void EndpointQueue::acknowledge_reset(Incarnation answerer, Instant not_before) {
  if (!std::exchange(resetting_, false)) return;
  for (auto at = markers_.head(); at != markers_.tail(); ++at) {
    Marker& marker = markers_[at];
    if (!std::exchange(marker.unacknowledged_reset, false)) continue;
    marker.answerer = answerer;
    marker.held_until = not_before;
  }
  held_until_ = std::min(held_until_, not_before);
}

void EndpointQueue::release_resets(Instant now) {
  if (now < held_until_) return;
  held_until_ = kNever;
  for (auto at = markers_.head(); at != markers_.tail(); ++at) {
    Instant& until = markers_[at].held_until;
    if (now >= until) until = kNever;
    held_until_ = std::min(held_until_, until);
  }
}

void EndpointQueue::hold_resets(Instant until) {
  for (auto at = markers_.head(); at != markers_.tail(); ++at) {
    Marker& marker = markers_[at];
    if (!marker.is_reset || marker.unacknowledged_reset || marker.outcome != Errc::ok) continue;
    marker.held_until = marker.held_until == kNever ? until : std::max(marker.held_until, until);
    held_until_ = std::min(held_until_, marker.held_until);
  }
}

void EndpointQueue::clear_the_way(Sequence in_use) {
  const Sequence end = std::min({floor_, in_use, unlanded().piece});
  while (cut_end() < end && cut_end() + pieces(uncut_.front()) <= end) {
    STILE_RARE("queue: failed work is set aside behind a held reset");
    if (!set_aside_) set_aside_ = std::make_unique<Ring<SetAside>>();
    for (; !operations_.empty(); operations_.pop()) set_aside_->push({operations_.front(), head()});
    set_aside_->push({uncut_.front(), head()});
    operations_.skip(pieces(uncut_.front()));
    uncut_.pop();
  }
}

// Any success from there on would say that nothing from before the reset can land.
void EndpointQueue::cancel_held_resets() {
  if (std::exchange(held_until_, kNever) == kNever) return;
  const auto cancel = [](Errc& outcome) {
    if (outcome == Errc::ok) outcome = Errc::cancelled;
  };
  Sequence from = Sequence::none;
  for (auto at = markers_.head(); at != markers_.tail(); ++at) {
    Marker& marker = markers_[at];
    if (std::exchange(marker.held_until, kNever) != kNever) from = std::min(from, marker.position);
    if (from != Sequence::none) cancel(marker.outcome);
  }
  for (Sequence at = std::max(from, head()); at < cut_end(); ++at)
    cancel(operations_[raw(at)].outcome);
  if (!set_aside_) return;
  for (auto at = set_aside_->head(); at != set_aside_->tail(); ++at) {
    if (SetAside& each = (*set_aside_)[at]; each.first >= from) cancel(each.operation.outcome);
  }
}

void EndpointQueue::mark_begun(Sequence sequence) {
  Operation& operation = operations_[raw(sequence)];
  operation.begun |= operation.opcode == Opcode::put;
}

Operation* EndpointQueue::awaiting(Sequence sequence) {
  if (!Range{floor_, cut_end()}.contains(sequence)) return nullptr;
  Operation& operation = operations_[raw(sequence)];
  return operation.awaits_result ? &operation : nullptr;
}

void EndpointQueue::answer(Sequence call, const CallResult& result) {
  Operation& operation = operations_[raw(call)];
  if (auto* place = std::bit_cast<CallResult*>(operation.operand)) *place = result;
  operation.operand = raw(result.status);
  operation.awaits_result = false;
  acknowledge({call, call + 1});
}

void EndpointQueue::refuse(Sequence sequence, Errc reason) {
  Operation& operation = operations_[raw(sequence)];
  operation.outcome = operation.spoilt ? Errc::device_failed : reason;
  operation.refused = true;
  last_refused_ = std::max(last_refused_, sequence);
  operation.awaits_result = false;
  acknowledge({sequence, sequence + 1});
}

// A batch may span eras, and then only we know that its call must not be handled.
void EndpointQueue::handle_new_era() {
  if (std::exchange(forgotten_refusal_, last_refused_) == last_refused_) return;
  const auto review = [&](Operation& each, Sequence at) {
    if (at >= floor_ && each.opcode == Opcode::call && at - last_refused_ <= each.at.offset)
      withhold(each);
  };
  for (Sequence at = floor_; at < cut_end(); ++at) review(operations_[raw(at)], at);
  Sequence next = cut_end();
  for (auto at = uncut_.head(); at != uncut_.tail(); ++at) {
    review(uncut_[at], next);
    next = next + pieces(uncut_[at]);
  }
}

bool EndpointQueue::raise_floor() {
  const Sequence before = floor_;
  while (floor_ < applied_.floor() && !(*this)[floor_].awaits_result) ++floor_;
  while (!open_gets_.empty() && awaiting(open_gets_.front()) == nullptr) open_gets_.pop();
  return floor_ != before;
}

bool EndpointQueue::is_settled(Sequence sequence) const {
  return sequence < floor_ || (applied_.contains(sequence) && !(*this)[sequence].awaits_result);
}

bool EndpointQueue::is_settled(Range range) const {
  if (range.end <= floor_) return true;
  if (!applied_.contains(range)) return false;
  // From the back, since a lane's replies come in order.
  for (auto at = raw(range.end); at-- > raw(std::max(range.begin, floor_));) {
    if (operations_[at].awaits_result) return false;
  }
  return true;
}

Range EndpointQueue::skip_settled(Range range) const {
  range.begin = std::max(range.begin, floor_);
  while (!range.empty() && is_settled(range.begin)) ++range.begin;
  return range;
}

void EndpointQueue::fail(Errc first, Errc rest) {
  for (Sequence at = floor_; at < cut_end(); ++at) {
    operations_[raw(at)].outcome = std::exchange(first, rest);
    operations_[raw(at)].refused = false;
  }
  for (auto at = uncut_.head(); at != uncut_.tail(); ++at) {
    if (uncut_[at].outcome == Errc::ok) uncut_[at].outcome = std::exchange(first, rest);
  }
  bool failing = false;
  for (auto at = markers_.head(); at != markers_.tail(); ++at) {
    Marker& marker = markers_[at];
    failing |= std::exchange(marker.unacknowledged_reset, false) || marker.position > floor_;
    if (failing) marker.outcome = rest;
    marker.refused &= !failing;
  }
  resetting_ = false;
  stuck_ = rest;
  if (staging_) staging_->next = staging_->pieces.tail();
  settle_all();
}

Errc EndpointQueue::pass_over(const Request* request) {
  STILE_CHECK(stuck_ != Errc::ok && empty());
  retired_ += request == nullptr ? 1 : request->entries();
  if (request == nullptr) return stuck_;
  counters_.operations += request->entries();
  counters_.errors += request->entries();
  // It may be the rest of a batch whose start was queued, and has the first error.
  const bool yields = request_refused_ && request_error_ != Errc::device_failed;
  const Errc outcome = request_error_ == Errc::ok || yields ? stuck_ : request_outcome();
  end_request(*request, outcome);
  return outcome;
}

void EndpointQueue::end_request(const Request& last, Errc outcome) {
  if (last.batch_continues) return;
  if (outcome != Errc::ok && !last.tagged && untold_ != Errc::device_failed) untold_ = outcome;
  request_error_ = Errc::ok;
  request_begun_ = false;
}

// A success can follow such a failure only behind a reset, which has seen the device catch up.
Errc EndpointQueue::tell(Errc own) {
  const bool has_hung = std::exchange(untold_, Errc::ok) == Errc::device_failed;
  return has_hung && own != Errc::ok ? Errc::device_failed : own;
}

// A rejection says that nothing happened. Of a request or a batch that was stopped part of the
// way through, that would be untrue.
Errc EndpointQueue::request_outcome() const {
  return wire::is_rejection(request_error_) && request_begun_ ? Errc::cancelled : request_error_;
}

// A fetch's result, or a call's status, has taken the place of its operand.
std::uint64_t EndpointQueue::request_value(const Operation& last) const {
  if (request_error_ != Errc::ok) return request_refused_ ? raw(request_error_) : 0;
  return last.opcode == Opcode::fetch || last.opcode == Opcode::call ? last.operand : 0;
}

void EndpointQueue::settle_all() {
  floor_ = tail();
  applied_.insert({Sequence{0}, floor_});
  open_gets_.clear();
}

void EndpointQueue::retire(Sequence in_use, std::vector<Completion>& completions) {
  const Sequence end = std::min({floor_, in_use, unlanded().piece});
  for (; !markers_.empty(); markers_.pop()) {
    const Marker& marker = markers_.front();
    retire_operations(std::min(end, marker.position), completions);
    if (marker.position > end || marker.unacknowledged_reset) return;
    STILE_RARE_IF(marker.held_until != kNever, "queue: a reset waits for writes to expire");
    if (marker.held_until != kNever) return;
    std::uint64_t value = marker.outcome == Errc::ok ? raw(marker.answerer) : 0;
    if (marker.refused) value = raw(marker.outcome);
    if (marker.tag) completions.push_back({marker.tag->value, value, tell(marker.outcome)});
    if (marker.is_reset && marker.outcome == Errc::ok) untold_ = Errc::ok;
    ++retired_;
  }
  retire_operations(end, completions);
}

inline void EndpointQueue::retire_operation(const Operation& operation,
                                            std::vector<Completion>& completions) {
  if (operation.outcome != Errc::ok) {
    // A soft refusal must not hide that the endpoint failed, with the rest of the batch in doubt.
    const bool had_device_failed = request_error_ == Errc::device_failed;
    if (request_error_ == Errc::ok || (request_refused_ && !operation.refused)) {
      request_error_ = operation.outcome;
      request_refused_ = operation.refused;
    }
    // Nor may anything hide this, which alone says that a copy may yet land.
    if (had_device_failed || operation.outcome == Errc::device_failed)
      request_error_ = Errc::device_failed;
  }
  request_begun_ |= operation.outcome == Errc::ok || operation.begun ||
                    (operation.landing && operation.length > 0);
  if (!operation.last_piece) return;

  const bool ok = request_error_ == Errc::ok;
  // First, so that if memory runs out nothing is counted twice.
  if (operation.tagged) {
    completions.push_back({operation.tag, request_value(operation), tell(request_outcome())});
  }
  retired_ += operation.entries();
  counters_.operations += operation.entries();
  counters_.errors += ok ? 0 : operation.entries();
  end_request(operation, request_error_);
}

void EndpointQueue::retire_operations(Sequence end, std::vector<Completion>& completions) {
  if (set_aside_) [[unlikely]] {
    for (; !set_aside_->empty() && set_aside_->front().first < end; set_aside_->pop())
      retire_operation(set_aside_->front().operation, completions);
    if (set_aside_->empty()) set_aside_.reset();
  }
  for (const Sequence last = std::min(end, cut_end()); operations_.head() < raw(last);
       operations_.pop()) {
    retire_operation(operations_.front(), completions);
  }
  // Only a failure settles what has not been cut, and it settles whole requests.
  for (; cut_end() < end && cut_end() + pieces(uncut_.front()) <= end; uncut_.pop()) {
    STILE_RARE("queue: request fails before it is cut");
    retire_operation(uncut_.front(), completions);
    operations_.skip(pieces(uncut_.front()));
  }
}

void EndpointQueue::trim() {
  operations_.trim();
  uncut_.trim();
  markers_.trim();
  open_gets_.trim();
  applied_.trim();
}

}  // namespace stile::protocol
