#include "node/tickets/ticket_holders.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace stile::node {

void TicketHolders::note(std::uint64_t ticket, std::uint64_t process) {
  const std::size_t at = ticket % kRememberedNumbers;
  terms_.resize(std::max(terms_.size(), at + 1));
  const Holder* const known = find(process);
  Holder holder = known != nullptr ? *known : Holder();
  while (holder.term == 0) holder.term = ++newest_;
  // Each lasts twice as long as the last, so one soon outlasts a round trip.
  if (std::has_single_bit(++holder.asked)) holder.anchor = ticket;
  if (young_.size() >= kRememberedProcesses) old_ = std::exchange(young_, {});
  young_.insert_or_assign(process, holder);
  terms_[at] = holder.term;
}

// A place in `terms_` may show an earlier ticket's, but no term has more places than tickets.
bool TicketHolders::admit(std::uint64_t ticket, std::uint64_t process) {
  Holder* const holder = find(process);
  if (holder == nullptr) return false;
  const std::size_t at = ticket % kRememberedNumbers;
  const bool is_of_its_term = holder->term != 0 && at < terms_.size() && terms_[at] == holder->term;
  holder->has_a_key |= is_of_its_term || ticket == holder->anchor;
  return holder->has_a_key;
}

void TicketHolders::note_wrong_key(std::uint64_t process) {
  if (Holder* const holder = find(process)) holder->term = 0;
}

TicketHolders::Holder* TicketHolders::find(std::uint64_t process) {
  for (auto* const holders : {&young_, &old_}) {
    if (const auto found = holders->find(process); found != holders->end()) return &found->second;
  }
  return nullptr;
}

}  // namespace stile::node
