// Which process has asked for each recent ticket.
//
// A put's key has a ticket in it, so one guess at a key tries as many keys as there are tickets
// that count for its sender. Only a process's own count, and only until its next wrong guess. So
// each key that it tries costs it a request, however it arranges them.
#pragma once

#include <cstdint>
#include <deque>
#include <unordered_map>

namespace stile::node {

class TicketHolders {
 public:
  /// A process from one wrong key to the next. Zero is nobody.
  using Term = std::uint32_t;

  /// A closed ticket is told from a wrong key only while it is among so many of the latest numbers.
  static constexpr std::uint32_t kRememberedNumbers = 1 << 20;
  /// A process is forgotten only after so many others have asked since it did.
  static constexpr std::size_t kRememberedProcesses = 1 << 15;

  /// `index` counts the ledger's numbers from zero.
  Term note(std::uint64_t index, std::uint64_t process);
  /// Of one of the latest numbers. One that was no ticket may show an earlier ticket's.
  [[nodiscard]] Term term_of_number(std::uint64_t index) const;
  [[nodiscard]] Term term_of_process(std::uint64_t process) const;
  void forget(std::uint64_t process);

 private:
  std::deque<Term> numbers_;  // By their remainders.
  std::unordered_map<std::uint64_t, Term> young_;
  std::unordered_map<std::uint64_t, Term> old_;
  Term newest_ = 0;
};

}  // namespace stile::node
