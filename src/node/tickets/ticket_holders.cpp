#include "node/tickets/ticket_holders.hpp"

#include <algorithm>
#include <utility>

namespace stile::node {

TicketHolders::Term TicketHolders::note(std::uint64_t index, std::uint64_t process) {
  Term term = term_of_process(process);
  while (term == 0) term = ++newest_;
  if (young_.size() >= kRememberedProcesses) old_ = std::exchange(young_, {});
  young_.try_emplace(process, term);
  const std::size_t at = index % kRememberedNumbers;
  numbers_.resize(std::max(numbers_.size(), at + 1));
  return numbers_[at] = term;
}

TicketHolders::Term TicketHolders::term_of_number(std::uint64_t index) const {
  const std::size_t at = index % kRememberedNumbers;
  return at < numbers_.size() ? numbers_[at] : 0;
}

TicketHolders::Term TicketHolders::term_of_process(std::uint64_t process) const {
  for (const auto* const terms : {&young_, &old_}) {
    if (const auto found = terms->find(process); found != terms->end()) return found->second;
  }
  return 0;
}

void TicketHolders::forget(std::uint64_t process) {
  young_.erase(process);
  old_.erase(process);
}

}  // namespace stile::node
