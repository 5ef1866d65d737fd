// The checks of calls, notifications and soft refusals. A request begins with its own number, so
// the ledger takes nothing about it on trust.
#include <algorithm>
#include <bit>

#include "sim/contents.hpp"
#include "sim/ledger.hpp"
#include "sim/markers.hpp"

namespace stile::sim {
namespace {

using protocol::raw;
using protocol::wire::Opcode;

std::uint64_t digest(const CallResult& result) {
  return hash(result.bytes()) + raw(result.status);
}

}  // namespace

// The place for its result is a buffer like any other, so it is watched after it has gone back.
Bytes Ledger::lend_to_call(protocol::Request& call) {
  const std::uint64_t number = pieces_.size();
  const Bytes contents = draw_contents(world_.random, call.length - sizeof number);
  call.local = buffers_.get() + lent_bytes_;
  std::memcpy(call.local, &number, sizeof number);
  std::ranges::copy(contents, call.local + sizeof number);
  call.operand = std::bit_cast<std::uint64_t>(new (call.local + call.length) CallResult);
  lent_bytes_ += call.length + sizeof(CallResult);
  return contents;
}

void Ledger::handled(Memory& memory, Service service, Bytes request, const CallResult& result) {
  world_.progress_at = moved_at_ = world_.now();
  std::uint64_t number = 0;
  const std::size_t length = request.size();
  if (!world_.require(protocol::wire::take(request, number) && number < pieces_.size() &&
                          protocol::wire::is_call(pieces_[number].request.opcode),
                      Checker::integrity, "a handler was given what nobody issued")) {
    return;
  }
  world_.trace("origin {} #{} is handled", origin_, number);
  Piece& piece = pieces_[number];
  Stretch& stretch = stretches_[calls_[piece.call].stretch];
  for (std::size_t part = first_of_batch(piece.call); part < number; ++part) {
    world_.require(pieces_[part].applied, Checker::error_sticks,
                   "call #{} was handled, and #{} of its batch is not applied", number, part);
  }
  if (world_.scenario.soft) write_off(stretch, piece.barrier, Checker::order);
  if (!check_allowed(memory, number)) return;
  world_.require(!piece.applied, Checker::exactly_once, "call #{} was handled twice", number);
  world_.require(raw(service) == raw(piece.request.at.key) && length == piece.request.length &&
                     same(request, {piece.contents, request.size()}),
                 Checker::integrity, "call #{} is not as it was issued", number);
  piece.applied = true;
  piece.results.push_back(digest(result));
  note_applied(stretch, piece);
}

void Ledger::withheld(Instant until) {
  withheld_until_ = std::max(withheld_until_, until);
  world_.withheld_until = std::max(world_.withheld_until, until);
}

void Ledger::check_result(std::size_t number, const Completion* completion) {
  const Piece& piece = pieces_[number];
  const CallResult& result = *std::bit_cast<const CallResult*>(piece.request.operand);
  world_.require(piece.results == std::vector{digest(result)} &&
                     (completion == nullptr || completion->value == raw(result.status)),
                 Checker::exactly_once, "call #{} returned the wrong result", number);
}

std::size_t Ledger::first_of_batch(std::size_t index) const {
  const std::size_t floor = stretches_[calls_[index].stretch].first;
  std::size_t begin = first_piece(index);
  while (begin > floor && pieces_[begin - 1].request.batch_continues) --begin;
  return begin;
}

bool Ledger::has_cause(std::size_t number, Errc rejection) const {
  const protocol::Request& request = pieces_[number].request;
  if (protocol::wire::is_call(request.opcode)) {
    for (std::size_t part = first_of_batch(pieces_[number].call); part < number; ++part) {
      if (has_cause(part, rejection)) return true;
    }
    return false;
  }
  if (rejection == Errc::bad_key) return !keys_.is_current(request.at.key);
  return rejection == refusal(world_.scenario, request);
}

bool Ledger::may_be_refused(std::size_t number) const {
  constexpr std::array kRejections = {Errc::bad_key, Errc::out_of_bounds, Errc::misaligned,
                                      Errc::access_denied};
  return std::ranges::any_of(kRejections, [&](Errc code) { return has_cause(number, code); });
}

void Ledger::settled(protocol::Sequence piece) {
  const std::size_t number = protocol::raw(piece);
  if (number < pieces_.size() && !pieces_[number].applied && may_be_refused(number))
    moved_at_ = world_.now();
}

// Whatever below `end` is not applied must have been refused, and so never may be.
void Ledger::write_off(Stretch& stretch, std::size_t end, Checker checker) {
  for (std::size_t& number = stretch.applied_below; number < end; ++number) {
    if (pieces_[number].applied) continue;
    world_.require(may_be_refused(number), checker,
                   "#{} was passed over, with no cause to refuse it", number);
    pieces_[number].refused = true;
  }
  note_applied(stretch, {});
}

void Ledger::check_soft_refusal(std::size_t index, const Completion& completion) {
  const Call& call = calls_[index];
  Stretch& stretch = stretches_[call.stretch];
  const auto reason = static_cast<Errc>(completion.value);
  bool caused = false;
  bool changed = false;
  bool in_doubt = false;
  for (std::size_t number = first_of_batch(index); number < call.pieces_end; ++number) {
    const Piece& piece = pieces_[number];
    caused |= has_cause(number, reason);
    changed |= piece.written_bytes > 0 || !piece.written_ahead.empty() || piece.landed ||
               (piece.applied && piece.request.opcode != Opcode::get);
    in_doubt |= piece.exposed || piece.is_empty_and_read();
  }
  STILE_RARE_IF(changed, "outcome: a soft refusal comes part of the way through");
  const Errc expected =
      changed || (in_doubt && completion.code == Errc::cancelled) ? Errc::cancelled : reason;
  world_.require(caused && completion.code == expected && !stretch.error_reported,
                 Checker::spurious, "call {} got {} for {}", index, name(completion.code),
                 name(reason));
  const Piece& last = pieces_[call.pieces_end - 1];
  world_.require(
      !last.applied || last.request.opcode == Opcode::put || last.request.opcode == Opcode::get,
      Checker::exactly_once, "#{} was applied, and then refused", call.pieces_end - 1);
  write_off(stretch, call.pieces_end, Checker::completion);
  stretch.succeeded_below = call.pieces_end;
}

}  // namespace stile::sim
