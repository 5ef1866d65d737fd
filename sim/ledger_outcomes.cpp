// The checks that are made on what the origin tells its caller.
#include <algorithm>

#include "sim/contents.hpp"
#include "sim/ledger.hpp"
#include "sim/markers.hpp"

namespace stile::sim {

using protocol::wire::Opcode;

void Ledger::failed(const protocol::Origin::Failure& failure) {
  world_.trace("origin {} fails: {}", origin_, name(failure.code));
  stretches_.back().failure = failure.code;
  STILE_RARE_IF(failure.code == Errc::peer_failed, "outcome: peer_failed");
  STILE_RARE_IF(failure.code == Errc::peer_restarted, "outcome: peer_restarted");
  if (failure.rejected) {
    check_rejection(*failure.rejected, failure.code);
  } else {
    // Whether peer_failed is due is for the DeadlineChecker to say.
    world_.require(failure.code == Errc::peer_failed ||
                       (failure.code == Errc::peer_restarted && restart_excused_),
                   Checker::spurious, "{} without a cause", name(failure.code));
  }
}

void Ledger::check_rejection(const protocol::Request& rejected, Errc code) {
  std::size_t number = first_piece(rejected.tag);
  while (pieces_.at(number).request.local != rejected.local) ++number;
  const Errc deserved = refusal(world_.scenario, pieces_[number].request);
  const bool misdirected = rejected.at.owner != 0 && stretches_.back().has_several;
  world_.require(
      code == Errc::bad_key ? misdirected || !keys_.is_current(rejected.at.key) : code == deserved,
      Checker::spurious, "call {} got {} without a cause", rejected.tag, name(code));

  Stretch& stretch = stretches_.back();
  stretch.rejected = number;
  world_.require(stretch.overtaken_below <= number, Checker::error_sticks,
                 "#{} was rejected, yet what follows it was applied", number);
  const bool transfer = rejected.opcode == Opcode::put || rejected.opcode == Opcode::get;
  world_.require(transfer || !pieces_[number].applied, Checker::exactly_once,
                 "atomic #{} was applied, and then rejected", number);
}

void Ledger::completed(std::uint64_t retired, std::span<const Completion> completions) {
  world_.progress_at = moved_at_ = world_.now();
  if (!world_.require(retired <= entries(), Checker::completion, "too many outcomes")) return;
  for (; retired_ < calls_.size() && calls_[retired_].entries_end <= retired; ++retired_) {
    Call& call = calls_[retired_];
    if (call.tagged) {
      if (!world_.require(!completions.empty() && completions.front().tag == retired_,
                          Checker::completion, "call {} did not complete in its turn", retired_)) {
        return;
      }
      const Completion& completion = completions.front();
      completions = completions.subspan(1);
      world_.trace("origin {} call {} completes: {}", origin_, retired_, name(completion.code));
      if (completion.ok()) {
        check_success(retired_, &completion);
      } else if (world_.scenario.soft && completion.value != 0) {
        check_soft_refusal(retired_, completion);
      } else {
        check_error(retired_, completion.code);
      }
    } else if (stretches_[call.stretch].failure == Errc::ok && !world_.scenario.soft) {
      check_success(retired_, nullptr);
    }
    if (call.train_due != kNever) train_times_.push_back(world_.now() - call.train_due);
    // The buffer is the caller's again, and the caller makes use of it.
    std::fill(buffers_.get() + returned_bytes_, buffers_.get() + call.buffers_end, kScribble);
    returned_bytes_ = call.buffers_end;
    std::ranges::fill(call.table, 0);
  }
  world_.require(completions.empty(), Checker::completion, "a completion belongs to no call");
}

void Ledger::check_success(std::size_t index, const Completion* completion) {
  const Call& call = calls_[index];
  Stretch& stretch = stretches_[call.stretch];
  world_.require(!call.in_vain && !stretch.error_reported && call.pieces_end <= stretch.rejected,
                 Checker::error_sticks, "call {} succeeded after an error", index);
  world_.require(call.pieces_end <= stretch.applied_below, Checker::completion,
                 "call {} succeeded, and #{} is not applied", index, stretch.applied_below);
  for (std::size_t number = first_of_batch(index); number < call.pieces_end; ++number) {
    world_.require(!pieces_[number].refused, Checker::completion,
                   "call {} succeeded, and #{} was refused", index, number);
  }
  stretch.succeeded_below = call.pieces_end;
  seal(call.stretch);
  const bool is_reset = call.stretch != (index == 0 ? 0 : calls_[index - 1].stretch);
  if (is_reset && completion != nullptr) check_reset(index, completion->value);

  for (std::size_t number = first_piece(index); number < call.pieces_end; ++number) {
    const Piece& piece = pieces_[number];
    const auto found = [&](std::uint64_t result) {
      return std::find(piece.results.begin(), piece.results.end(), result) != piece.results.end();
    };
    if (piece.request.opcode == Opcode::fetch) {
      world_.require(found(completion->value), Checker::exactly_once,
                     "fetch #{} returned the wrong value", number);
    } else if (piece.request.opcode == Opcode::call) {
      check_result(number, completion);
    } else if (piece.request.opcode == Opcode::get && piece.request.is_list()) {
      check_pages(number);
    } else if (piece.request.opcode == Opcode::get && piece.request.strided) {
      check_slices(number);
    } else if (piece.request.opcode == Opcode::get) {
      world_.require(found(hash({piece.request.local, piece.request.length})), Checker::order,
                     "get #{} returned what memory did not hold in its turn", number);
    }
  }
}

void Ledger::check_slices(std::size_t number) {
  const Piece& piece = pieces_[number];
  const protocol::Request& get = piece.request;
  std::vector<std::byte> reply;
  for (std::byte* gap = get.local;
       const auto [offset, size] : slices_of(get.length, get.local_place().stride)) {
    std::byte* const slice = get.local + offset;
    world_.require(std::count(gap, slice, kScribble) == slice - gap, Checker::integrity,
                   "get #{} wrote between its slices", number);
    gap = slice + size;
    reply.insert(reply.end(), slice, gap);
  }
  for (std::size_t at = 0; const ByteRange slice : slices_of(get.length, get.remote_stride())) {
    const std::uint64_t reading = hash(Bytes(reply).subspan(at, slice.size_bytes)) + at;
    world_.require(std::ranges::count(piece.results, reading) > 0, Checker::order,
                   "get #{} returned a slice that memory did not hold in its turn", number);
    at += slice.size_bytes;
  }
}

void Ledger::check_error(std::size_t index, Errc code) {
  const Call& call = calls_[index];
  Stretch& stretch = stretches_[call.stretch];
  stretch.error_reported = true;
  Errc expected = stretch.failure;
  if (stretch.rejected != SIZE_MAX) {
    // A batch shares the outcome of its first piece to fail.
    std::size_t culprit = pieces_[stretch.rejected].call;
    while (pieces_[first_piece(culprit)].request.batch_continues) ++culprit;
    if (index != culprit) expected = index < culprit ? Errc::ok : Errc::cancelled;
    if (index == culprit) expected = judge_rejected_call(index, code);
  }
  world_.require(code == expected, Checker::spurious, "call {} got {} instead of {}", index,
                 name(code), name(expected));
  if (code == Errc::peer_failed) note_doubt(index);
}

// A rejection must mean that no part of the call changed memory, and `cancelled` that one did. The
// target cannot know which, only while a read is aimed at a put's place and has brought nothing.
Errc Ledger::judge_rejected_call(std::size_t index, Errc code) const {
  const Stretch& stretch = stretches_[calls_[index].stretch];
  // With soft refusals, what is ahead of the rejected piece need not have been applied.
  const std::size_t unknown_from = world_.scenario.soft ? first_of_batch(index) : stretch.rejected;
  bool changed = first_of_batch(index) < unknown_from;
  bool in_doubt = false;
  for (std::size_t number = unknown_from; number < calls_[index].pieces_end; ++number) {
    const Piece& piece = pieces_[number];
    changed |= piece.written_bytes > 0 || !piece.written_ahead.empty() || piece.landed;
    // An empty put that was applied counts too, as it does ahead of the rejected one.
    changed |= piece.applied && piece.request.opcode == Opcode::put;
    in_doubt |= piece.exposed || (number < stretch.rejected && piece.is_empty_and_read());
  }
  STILE_RARE_IF(changed, "outcome: a call is rejected part of the way through");
  return changed || (in_doubt && code == Errc::cancelled) ? Errc::cancelled : stretch.failure;
}

// Promise 8 is about what is applied, not about what is reported. When only answers are
// lost, a put fails and the add behind it is applied, and no checker may object.
void Ledger::note_doubt(std::size_t index) {
  const std::size_t number = first_piece(index);
  if (number == calls_[index].pieces_end) return;
  const Piece& piece = pieces_[number];
  std::size_t& put = stretches_[calls_[index].stretch].doubtful_put;
  if (piece.request.opcode == Opcode::put) put = std::min(put, number);
  STILE_RARE_IF(piece.request.opcode == Opcode::atomic && piece.request.atomic == AtomicOp::add &&
                    piece.applied && piece.barrier > put,
                "outcome: put fails, and the add behind it is applied");
}

void Ledger::sending(Bytes bytes) {
  const std::less<const std::byte*> before;
  if (before(bytes.data(), buffers_.get()) || !before(bytes.data(), buffers_.get() + lent_bytes_)) {
    return;
  }
  const std::size_t offset = bytes.data() - buffers_.get();
  world_.require(offset >= returned_bytes_, Checker::completion,
                 "a buffer was read after it had gone back to the caller");
}

// Over links, a large get is on its way for seconds after the target has read the last of it.
void Ledger::landing(protocol::Sequence get) {
  pieces_.at(protocol::raw(get)).landed = true;
  if (world_.scenario.links) world_.progress_at = moved_at_ = world_.now();
}

void Ledger::copying(protocol::Sequence get, const void* connection) {
  const void* const before = std::exchange(pieces_.at(protocol::raw(get)).copied_by, connection);
  world_.require(before == nullptr || before == connection, Checker::order,
                 "two replies to get #{} were copied to its buffer", protocol::raw(get));
  landing(get);
}

void Ledger::check_returned_buffers() {
  const Bytes returned(buffers_.get(), returned_bytes_);
  // All alike, if they are the same as themselves shifted by one.
  world_.require(
      returned.empty() || (returned.front() == kScribble &&
                           same(returned.subspan(1), returned.first(returned_bytes_ - 1))),
      Checker::completion, "a buffer was written after it had gone back to the caller");
}

}  // namespace stile::sim
