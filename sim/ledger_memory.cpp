// The checks that are made each time the target touches its memory.
#include <algorithm>
#include <cstring>

#include "sim/contents.hpp"
#include "sim/ledger.hpp"
#include "sim/markers.hpp"

namespace stile::sim {
namespace {

using protocol::wire::Opcode;

std::uint64_t load(Bytes word) {
  std::uint64_t value = 0;
  std::memcpy(&value, word.data(), word.size());
  return value;
}

std::uint64_t outcome(const protocol::Request& atomic, std::uint64_t old, std::uint64_t mask) {
  switch (atomic.atomic) {
    case AtomicOp::add:
      return old + atomic.operand;
    case AtomicOp::swap:
      return atomic.operand;
    case AtomicOp::compare_swap:
      return old == (atomic.expected & mask) ? atomic.operand : old;
    case AtomicOp::bit_and:
      return old & atomic.operand;
    case AtomicOp::bit_or:
      return old | atomic.operand;
    case AtomicOp::bit_xor:
      break;
  }
  return old ^ atomic.operand;
}

}  // namespace

void Ledger::touched(Memory& memory, protocol::Sequence sequence, Bytes bytes) {
  world_.progress_at = moved_at_ = world_.now();
  const std::size_t number = protocol::raw(sequence);
  world_.trace("origin {} #{} touches {} bytes", origin_, number, bytes.size());
  if (!check_allowed(memory, number)) return;
  if (pieces_[number].request.is_list()) return touched_pages(memory, number, bytes);
  touched_slice(memory, number, bytes);
}

void Ledger::touched_slice(Memory& memory, std::size_t number, Bytes bytes) {
  Piece& piece = pieces_[number];
  Stretch& stretch = stretches_[calls_[piece.call].stretch];
  const protocol::Request& request = piece.request;

  const bool atomic = request.opcode == Opcode::atomic || request.opcode == Opcode::fetch;
  const auto place = memory.admit(bytes, request, atomic);
  if (!place) return;
  if (atomic) {
    check_atomic(number, bytes, place->shadow);
  } else if (request.opcode == Opcode::put) {
    check_put(number, place->offset, bytes, place->shadow);
  } else {
    // A late reading does no harm, as long as the caller is not given it.
    if (number >= stretch.overtaken_below)
      piece.results.push_back(hash(place->shadow) + place->offset);
    STILE_RARE_IF(piece.applied, "ledger: get is read again");
    piece.applied = true;
  }

  note_applied(stretch, piece);
}

void Ledger::note_applied(Stretch& stretch, const Piece& piece) {
  stretch.overtaken_below = std::max(stretch.overtaken_below, piece.barrier);
  while (stretch.applied_below < pieces_.size() && pieces_[stretch.applied_below].applied) {
    ++stretch.applied_below;
  }
}

bool Ledger::check_allowed(Memory& memory, std::size_t number) {
  if (!world_.require(number >= stretches_.front().first && number < pieces_.size(),
                      Checker::integrity, "#{} touched memory, and was never issued", number)) {
    return false;
  }
  const Piece& piece = pieces_[number];
  const Call& call = calls_[piece.call];
  const Stretch& stretch = stretches_[call.stretch];
  STILE_RARE_IF(piece.call < retired_ && number >= stretch.succeeded_below,
                "ledger: operation lands after its error");

  check_process(memory, number);
  world_.require(!call.in_vain, Checker::error_sticks,
                 "#{} touched memory, though it was issued after an error had stuck", number);
  world_.require(piece.barrier <= stretch.rejected, Checker::error_sticks,
                 "#{} touched memory, though it was behind a rejection", number);
  // This is also promise 8 after any other error, which does not say what was applied.
  world_.require(piece.barrier <= stretch.applied_below, Checker::order,
                 "#{} touched memory before #{}, which it must follow, was applied", number,
                 stretch.applied_below);
  world_.require(!piece.refused || piece.request.opcode == Opcode::get, Checker::late_write,
                 "#{} was refused, and then applied", number);
  if (protocol::wire::is_call(piece.request.opcode)) return true;
  return world_.require(refusal(world_.scenario, piece.request) == Errc::ok, Checker::integrity,
                        "#{} touched memory, and should have been refused", number);
}

// A copy may start again from the first byte for as long as nobody can know that
// an earlier one got to the end.
void Ledger::check_put(std::size_t number, std::size_t offset, Bytes bytes, MutableBytes shadow) {
  Piece& piece = pieces_[number];
  STILE_RARE_IF(piece.applied, "ledger: put is written in full, and again");
  const Stretch& stretch = stretches_[calls_[piece.call].stretch];
  world_.require(number >= stretch.succeeded_below, Checker::late_write,
                 "put #{} wrote after it had completed", number);
  world_.require(number >= stretch.overtaken_below, Checker::late_write,
                 "put #{} wrote after what follows it was visible", number);
  world_.require(same(bytes, {piece.contents + offset, bytes.size()}), Checker::integrity,
                 "put #{} wrote bytes that are not its own", number);
  std::copy(bytes.begin(), bytes.end(), shadow.begin());
  if (offset <= piece.written_bytes) {
    piece.written_bytes = std::max(piece.written_bytes, offset + bytes.size());
  } else if (world_.scenario.mover_lanes != 0 ||
             (world_.scenario.device_regions != 0 && piece.request.is_list())) {
    piece.written_ahead.push_back({offset, bytes.size()});
    std::ranges::sort(piece.written_ahead, {}, &ByteRange::offset);
  }
  for (const auto [begin, size] : piece.written_ahead) {
    if (begin <= piece.written_bytes)
      piece.written_bytes = std::max<std::size_t>(piece.written_bytes, begin + size);
  }
  piece.applied = piece.written_bytes == piece.request.length;
}

void Ledger::check_atomic(std::size_t number, Bytes word, MutableBytes shadow) {
  Piece& piece = pieces_[number];
  const std::uint64_t mask = word.size() == 4 ? UINT32_MAX : UINT64_MAX;
  const std::uint64_t old = load(shadow);
  world_.require(!piece.applied, Checker::exactly_once, "atomic #{} was applied twice", number);
  world_.require(word.size() == piece.request.length &&
                     load(word) == (outcome(piece.request, old, mask) & mask),
                 Checker::exactly_once, "atomic #{} left the wrong value", number);
  std::copy(word.begin(), word.end(), shadow.begin());
  if (piece.request.opcode == Opcode::fetch) piece.results.push_back(old);
  piece.applied = true;
}

}  // namespace stile::sim
