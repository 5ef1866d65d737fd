// The least round trip to each machine's card, so that distance is not taken for a queue.
//
// A node that first meets a card behind a full queue has no true measure of it. But a full queue
// also loses packets, which distance does not. So once many dials are lost, it is presumed near.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "protocol/admission/window.hpp"

namespace stile::protocol {

/// It has a fixed size. A card that has lost its place is measured anew, and so does not seem late.
class BaseDelays {
 public:
  [[nodiscard]] bool knows(PeerKey card) { return entry_for(card).tag == tag_of(card); }
  /// It has answered in that time.
  void lower(PeerKey card, Duration round_trip) {
    Entry& entry = entry_for(card);
    const auto trip = std::chrono::ceil<Millis>(std::min(round_trip, kProgressDeadline));
    if (entry.tag != tag_of(card)) entry = {.tag = tag_of(card), .least = trip};
    entry.least = std::min(entry.least, trip);
  }
  /// TCP has connected, so long after the first dial for that contact.
  void weigh_loss(PeerKey card, Duration took, Instant now) {
    Entry& entry = entry_for(card);
    if (!knows(card)) return;
    const bool was_lost = took - entry.least >= kAskAgain;
    entry.losses = static_cast<std::uint8_t>(
        std::clamp(entry.losses + (was_lost ? kDialsPerLoss : -1), 0, kManyLosses));
    if (entry.losses == kManyLosses) entry.lossy_at = std::max<std::uint32_t>(seconds(now), 1);
  }

  /// How much of that round trip is beyond what the path needs, if that is known.
  [[nodiscard]] std::optional<Duration> delay(PeerKey card, Duration round_trip, Instant now) {
    const Entry& entry = entry_for(card);
    if (entry.tag != tag_of(card)) return std::nullopt;
    const bool is_lossy = entry.lossy_at != 0 && seconds(now) - entry.lossy_at <= kDistrustSeconds;
    const Duration least = is_lossy ? std::min<Duration>(entry.least, kNear) : entry.least;
    return std::max<Duration>(round_trip - least - least / 4, 0ns);
  }

 private:
  using Millis = std::chrono::duration<std::uint16_t, std::milli>;
  struct Entry {
    std::uint32_t tag = 0;
    std::uint32_t lossy_at = 0;  // In seconds, or zero if never.
    Millis least{};
    std::uint8_t losses = 0;
  };

  /// Fewer losses than one in so many add up to nothing.
  static constexpr int kDialsPerLoss = 12;
  static constexpr int kManyLosses = 3 * kDialsPerLoss / 2;
  /// Time for the queue to drain, and the card to be measured again.
  static constexpr std::uint32_t kDistrustSeconds = 20;
  static constexpr Duration kNear = 50ms;

  static std::uint32_t seconds(Instant at) {
    return static_cast<std::uint32_t>(at.time_since_epoch() / 1s);
  }
  static std::uint32_t tag_of(PeerKey card) {
    return static_cast<std::uint32_t>(static_cast<std::uint64_t>(card) >> 32U) | 1U;
  }
  Entry& entry_for(PeerKey card) {
    return entries_[static_cast<std::uint64_t>(card) % entries_.size()];
  }

  std::array<Entry, 1024> entries_{};
};

}  // namespace stile::protocol
