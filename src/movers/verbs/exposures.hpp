// The memory that is exposed on one rail, and its keys on the card that the rail has now.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <shared_mutex>

#include "movers/verbs/card.hpp"

namespace stile::movers::verbs {

/// Any thread may use it.
class Exposures {
 public:
  struct Entry {
    std::shared_ptr<const Memory> memory;
    Card::Pin pin;  ///< Of nothing, while there is no card.
  };
  using Entries = std::multimap<std::uintptr_t, Entry>;

  /// The first so many bytes of a destination, which one exposure has.
  struct Landing {
    std::size_t size_bytes = 0;
    std::uint32_t key = 0;
    std::optional<Flush> flush{};
  };

  // These three take as long as pinning does.
  [[nodiscard]] Result<Entries::iterator> add(std::shared_ptr<const Memory> memory);
  /// Reads under its keys fail once this has returned.
  void remove(Entries::iterator entry) noexcept;
  /// Pins them all for that card, and for no other. If it cannot, there is no card.
  [[nodiscard]] Status move_to(const std::shared_ptr<Card>& card);
  /// If that is its card, it has none.
  void let_go_of(const Card& card) noexcept;

  // The rest make no system call. Keys are given only for the card that it has now.
  [[nodiscard]] std::shared_ptr<Card> card() const;
  [[nodiscard]] bool has(Bytes memory) const;
  [[nodiscard]] std::optional<std::uint32_t> key_to_read(const Card* card, Bytes source) const;
  [[nodiscard]] std::optional<Landing> landing(const Card& card, Bytes destination) const;

 private:
  /// Asks of each that has the first byte, with how many of the bytes it has, until it says yes.
  template <typename Test>
  bool any_at(Bytes memory, const Test& test) const;
  void unpin_all() noexcept;

  std::shared_mutex pinning_;        // Held throughout, and alone to change the card.
  mutable std::shared_mutex mutex_;  // For the rest. It is never held during a system call.
  std::shared_ptr<Card> card_;
  Entries entries_;
  std::size_t longest_bytes_ = 0;  // Ever. A search need look no further back.
};

}  // namespace stile::movers::verbs
