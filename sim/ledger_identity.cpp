// The checks that tell one process of the target's from another: whose work is whose, and how much
// a reset ends while the process that it replaced is still alive.
#include "sim/ledger.hpp"
#include "sim/markers.hpp"

namespace stile::sim {

using protocol::raw;

void Ledger::note_process(std::uint64_t incarnation) {
  Stretch& stretch = stretches_.back();
  if (stretch.process == 0) stretch.process = incarnation;
  stretch.has_several |= incarnation != 0 && incarnation != stretch.process;
}

bool Ledger::has_met_several() const {
  std::uint64_t first = 0;
  return std::ranges::any_of(stretches_, [&](const Stretch& each) {
    if (first == 0) first = each.process;
    return each.has_several || (each.process != 0 && each.process != first);
  });
}

void Ledger::exposed(protocol::Range puts) {
  for (auto put = puts.begin; put < puts.end; ++put) {
    Piece& piece = pieces_.at(raw(put));
    piece.exposed = true;
    piece.in_mid_copy = raw(put) >= sealed_below_;
  }
}

void Ledger::withdrawn(protocol::Range puts) {
  for (auto put = puts.begin; put < puts.end; ++put) pieces_.at(raw(put)).in_mid_copy = false;
}

void Ledger::seal(std::size_t stretch) {
  sealed_below_ = std::max(sealed_below_, stretches_[stretch].first);
  for (; stretch > 0 && stretches_[stretch - 1].ended_by == SIZE_MAX; --stretch)
    stretches_[stretch - 1].ended_by = ++machine_.resets;
}

void Ledger::check_reset(std::size_t index, std::uint64_t answerer) {
  world_.require(answerer != 0, Checker::doubt_ends, "reset {} does not say who answered", index);
  sealed_at_[answerer] = std::max(sealed_at_[answerer], calls_[index].pieces_end);
}

// Promise 9. No design can stop a copy that a replaced process has begun, and that alone may end.
void Ledger::check_process(Memory& memory, std::size_t number) {
  const Piece& piece = pieces_[number];
  Stretch& stretch = stretches_[calls_[piece.call].stretch];
  if (stretch.memory == nullptr) stretch.memory = &memory;
  const std::uint64_t owner = piece.request.at.owner;
  world_.require(owner == 0 || owner == memory.owner, Checker::death,
                 "#{} was for process {}, and reached {}", number, owner, memory.owner);
  world_.require(stretch.memory == &memory, Checker::death,
                 "#{} reached the process that replaced its target", number);

  std::size_t& sealed_here = sealed_at_[memory.owner];
  // A replaced process may read for a get at any time. Its reply has nowhere to go.
  const bool reads = piece.request.opcode == protocol::wire::Opcode::get;
  const bool is_late = number < sealed_below_ && !reads;
  STILE_RARE_IF(is_late, "ledger: a replaced process ends a copy after the reset");
  world_.require(number >= sealed_here && (!is_late || piece.in_mid_copy), Checker::doubt_ends,
                 "#{} touched memory after a later reset had taken effect", number);
  sealed_here = std::max(sealed_here, stretch.first);

  std::size_t& resets_seen = memory.resets_seen[machine_.index];
  world_.require(reads || stretch.ended_by > resets_seen, Checker::doubt_ends,
                 "#{} touched memory after work that its node issued since a reset", number);
  resets_seen = std::max(resets_seen, piece.resets);
}

}  // namespace stile::sim
