// How a node shares descriptors among the endpoints whose peers it does not hear.
#pragma once

#include <algorithm>

#include "protocol/usage.hpp"

namespace stile::protocol {

class Unheard {
 public:
  void add(const Usage& usage) {
    // With replacements and a fallback, and perhaps with parallel dials.
    const std::size_t whole_search = 2 * (usage.lanes + 1);
    ++count_;
    connections_ += usage.connections;
    demand_ += std::max(whole_search, usage.connections);
    if (usage.is_speaker) speakers_demand_ += whole_search;
  }
  [[nodiscard]] std::size_t connections() const { return connections_; }

  /// If they may have so many between them.
  [[nodiscard]] Ration ration(std::size_t spare) const {
    if (demand_ <= spare) return {};
    const bool spares_speakers = speakers_demand_ <= spare / kSpeakersOneIn;
    const std::size_t left = spare - (spares_speakers ? speakers_demand_ : 0);
    const std::size_t each = std::clamp<std::size_t>(left / count_, 1, UINT8_MAX);
    return {.spares_speakers = spares_speakers, .while_unheard = static_cast<std::uint8_t>(each)};
  }
  /// How many they then hang up.
  [[nodiscard]] std::size_t surplus(std::size_t spare) const {
    const std::size_t each = ration(spare).while_unheard;
    return each == 0 ? 0 : connections_ - std::min({connections_, spare, each * count_});
  }

 private:
  static constexpr std::size_t kSpeakersOneIn = 4;

  std::size_t count_ = 0;
  std::size_t connections_ = 0;
  std::size_t demand_ = 0;
  std::size_t speakers_demand_ = 0;
};

}  // namespace stile::protocol
