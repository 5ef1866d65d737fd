// Which tickets count for a process that has yet to show that it has a key.
//
// A put's key has a ticket in it, so one guess at a key tries as many keys as there are tickets
// that count for its sender. Only a stranger's own count, and only until its next wrong key. So
// each key that it tries costs it a request, however it arranges them.
//
// A sound writer's puts that are then on their way look like more guesses, and would end each of
// its next tickets too. So one ticket, its *anchor*, outlasts wrong keys.
#pragma once

#include <cstdint>
#include <deque>
#include <unordered_map>

namespace stile::node {

class TicketHolders {
 public:
  /// A closed ticket is told from a wrong key only while it is among so many of the latest numbers.
  static constexpr std::uint32_t kRememberedNumbers = 1 << 20;
  /// A process becomes a stranger again only after so many others have asked since it did.
  static constexpr std::size_t kRememberedProcesses = 1 << 15;

  /// Tickets are known by how far they are from their ledger's first number.
  void note(std::uint64_t ticket, std::uint64_t process);
  /// It has sent a right key with that ticket in it. If this agrees, it is a stranger no more.
  [[nodiscard]] bool admit(std::uint64_t ticket, std::uint64_t process);
  void note_wrong_key(std::uint64_t process);

 private:
  /// A process from one wrong key to the next. Zero is nobody.
  using Term = std::uint32_t;

  struct Holder {
    std::uint64_t anchor = 0;
    Term term = 0;
    std::uint16_t asked = 0;  ///< It wraps.
    bool has_a_key = false;
  };

  [[nodiscard]] Holder* find(std::uint64_t process);

  std::deque<Term> terms_;  // Of the latest tickets, by their remainders.
  std::unordered_map<std::uint64_t, Holder> young_;
  std::unordered_map<std::uint64_t, Holder> old_;
  Term newest_ = 0;
};

}  // namespace stile::node
