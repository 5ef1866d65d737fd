// What each card of the peers' machines has shown. A full queue loses some packets of a card that
// answers others. A lane that has failed loses them all, and says nothing of any queue.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

#include "protocol/admission/witnesses.hpp"
#include "protocol/tuning.hpp"

namespace stile::protocol {

/// It has a fixed size. A card that has lost its place has shown nothing.
class CardSigns {
 public:
  struct Signs {
    PeerKey card{};
    Instant asked_at{};  ///< The latest question that it has answered.
    Instant answered_at{};
    Instant resumed_at{};  ///< Its first answer after its last long pause.
    Instant late_at{};     ///< When an answer last had a long delay.
  };

  [[nodiscard]] Signs of(PeerKey card) const {
    const Signs& signs = entries_[index_of(card)];
    return signs.card == card ? signs : Signs{};
  }
  [[nodiscard]] Signs& entry_for(PeerKey card) {
    Signs& signs = entries_[index_of(card)];
    if (signs.card != card) signs = {card};
    return signs;
  }
  Signs& note_answer(PeerKey card, Instant asked_at, Instant now) {
    Signs& signs = entry_for(card);
    if (now - std::exchange(signs.answered_at, now) >= kLongestDoubt) signs.resumed_at = now;
    signs.asked_at = std::max(signs.asked_at, asked_at);
    return signs;
  }

 private:
  static constexpr std::size_t kEntries = 512;

  static std::size_t index_of(PeerKey card) { return static_cast<std::uint64_t>(card) % kEntries; }

  std::array<Signs, kEntries> entries_{};
};

}  // namespace stile::protocol
