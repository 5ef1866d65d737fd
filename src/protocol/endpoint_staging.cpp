// Requests whose buffers are on a device. The driver gives their pieces places in host memory, and
// says which of them the device still has to do with. A put that a mover may be able to read where
// it is gets such a place only when a lane needs its bytes.
#include <algorithm>
#include <array>
#include <utility>

#include "protocol/origin.hpp"

namespace stile::protocol {
namespace {

/// The place of a piece that has none. It is sent, since its number must be, but under a key that
/// no region has. So nothing is written here, and the target stops all that depends on it.
std::array<std::byte, wire::kMaxPieceBytes> nowhere;

void spoil(Operation& piece) {
  piece.local = nowhere.data();
  piece.at.key = RegionKey{0};
  piece.spoilt = true;
}

}  // namespace

void EndpointQueue::begin_staging() {
  if (!staging_) staging_ = std::make_unique<Staging>();
}

void EndpointQueue::supply(const DevicePiece& piece) {
  Ring<DevicePiece>& pieces = staging_->pieces;
  while (pieces.head() < staging_->next && pieces.front().sequence < head()) pieces.pop();
  pieces.push(piece);
}

void EndpointQueue::supply_bytes(Sequence put, std::byte* staged) {
  DevicePiece& piece = *find_piece(put);
  piece.staged = staged;
  if (staged == nullptr) piece.place = {};
  if (put >= cut_end()) return;
  Operation& operation = operations_[raw(put)];
  operation.local = staged;
  if (staged == nullptr) spoil(operation);
}

EndpointQueue::DevicePiece* EndpointQueue::find_piece(Sequence sequence) const {
  Ring<DevicePiece>& pieces = staging_->pieces;
  std::uint64_t low = pieces.head();
  for (std::uint64_t high = pieces.tail(); low < high;) {
    const std::uint64_t middle = low + (high - low) / 2;
    if (pieces[middle].sequence < sequence) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low < pieces.tail() && pieces[low].sequence == sequence ? &pieces[low] : nullptr;
}

EndpointQueue::DevicePiece* EndpointQueue::device_piece(Sequence sequence) const {
  DevicePiece* const piece = (*this)[sequence].device != 0 ? find_piece(sequence) : nullptr;
  return piece != nullptr && piece->place.size() > 0 ? piece : nullptr;
}

void EndpointQueue::need_bytes(Sequence put) {
  // One that is staged must not hide another that waits to be.
  if (!staging_->has_new_need || (*this)[put].local == nullptr) staging_->needed = put;
  staging_->has_new_need = true;
}

Sequence EndpointQueue::take_need() {
  return std::exchange(staging_->has_new_need, false) ? staging_->needed : Sequence::none;
}

bool EndpointQueue::set_unlanded(Unlanded oldest) {
  return std::exchange(staging_->unlanded, oldest) != oldest;
}

void EndpointQueue::give_place(Operation& piece) {
  const DevicePiece& supplied = staging_->pieces[staging_->next++];
  piece.local = supplied.staged;
  if (piece.strided) piece.set_strides({}, piece.remote_stride());  // Staged bytes have no gaps.
  if (piece.local == nullptr && supplied.place.size() == 0) spoil(piece);
}

bool EndpointQueue::has_succeeded(Sequence piece) const {
  return Range{head(), std::min(floor_, cut_end())}.contains(piece) &&
         (*this)[piece].outcome == Errc::ok;
}

// The rest of a long batch may not have been pushed yet.
bool EndpointQueue::may_end_in_a_call(Sequence piece) const {
  for (; piece < cut_end(); ++piece) {
    const Operation& each = (*this)[piece];
    if (each.last_piece && !each.batch_continues) return each.opcode == wire::Opcode::call;
  }
  for (auto at = uncut_.head(); at != uncut_.tail(); ++at) {
    if (!uncut_[at].batch_continues) return uncut_[at].opcode == wire::Opcode::call;
  }
  return true;
}

// Those after them have not completed either, and none of them may now say ok.
bool EndpointQueue::revoke_success(Range gets, Errc reason) {
  // An earlier failure may have taken their success away while the device was copying them.
  if (reason == Errc::device_failed) {
    for (Sequence at = std::max(gets.begin, head()); at < std::min(gets.end, cut_end()); ++at) {
      Errc& outcome = operations_[raw(at)].outcome;
      if (outcome == Errc::cancelled) outcome = Errc::device_failed;
    }
  }
  while (!gets.empty() && !has_succeeded(gets.begin)) ++gets.begin;
  if (gets.empty()) return false;
  // The target has answered the gets, and so would handle their call.
  const bool sticks =
      !soft_ || reason != Errc::device_failed || may_end_in_a_call(Sequence{raw(gets.end) - 1});
  Sequence reset_at = Sequence::none;
  for (auto at = markers_.head(); sticks && at != markers_.tail(); ++at) {
    Marker& marker = markers_[at];
    if (marker.position <= gets.begin) continue;
    if (marker.is_reset) {
      reset_at = marker.position;
      break;
    }
    if (marker.outcome == Errc::ok) marker.outcome = Errc::cancelled;
  }
  const Sequence end = std::min({sticks ? reset_at : gets.end, floor_, cut_end()});
  for (Sequence at = gets.begin; at < end; ++at) {
    Operation& operation = operations_[raw(at)];
    if (operation.outcome != Errc::ok) continue;
    operation.outcome = gets.contains(at) ? reason : Errc::cancelled;
    operation.refused = !sticks;
  }
  return sticks && reset_at == Sequence::none;
}

// With soft refusals no completion speaks for another, so the endpoint can go on. Otherwise any
// success behind the reset would say the same as its own.
bool EndpointQueue::spoil_resets() {
  Sequence first = Sequence::none;
  for (auto at = markers_.head(); at != markers_.tail(); ++at) {
    Marker& marker = markers_[at];
    if (marker.outcome != Errc::ok || (!marker.is_reset && first == Sequence::none)) continue;
    marker.outcome = Errc::device_failed;
    marker.refused = soft_;
    if (!soft_) first = std::min(first, marker.position);
  }
  for (Sequence at = first; at < std::min(floor_, cut_end()); ++at) {
    Errc& outcome = operations_[raw(at)].outcome;
    if (outcome == Errc::ok) outcome = Errc::device_failed;
  }
  return first != Sequence::none;
}

void EndpointQueue::blame_device_from(Sequence first) {
  for (Sequence at = std::max(first, head()); at < cut_end(); ++at) {
    Errc& outcome = operations_[raw(at)].outcome;
    if (outcome != Errc::ok) outcome = Errc::device_failed;
  }
}

void Origin::handle_hung_get() noexcept {
  if (!queue_.spoil_resets()) return;
  if (!failure_) fail({.code = Errc::device_failed}, Errc::device_failed);
  follow_up();
}

// A copy of it that has left may yet be applied, so it cannot be rejected by itself.
void Origin::handle_unstaged(Range puts) noexcept {
  if (std::max(puts.begin, queue_.floor()) < std::min(puts.end, unsent_))
    fail({.code = Errc::device_failed}, Errc::device_failed);
}

void Origin::handle_unlanded(Range gets, Errc reason) noexcept {
  if (queue_.revoke_success(gets, reason) && !failure_) fail({.code = reason}, Errc::cancelled);
}

}  // namespace stile::protocol
