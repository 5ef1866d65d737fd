// About how many different peers have lately shown something. It never counts too many.
#pragma once

#include <bit>
#include <cstdint>
#include <utility>

#include "protocol/admission/witnesses.hpp"

namespace stile::protocol {

class PeerCount {
 public:
  /// A peer is remembered for between half of that time and all of it.
  explicit PeerCount(Duration memory = Witnesses::kBelievedFor) : spell_(memory / 2) {}

  /// Returns the count, with that peer.
  int note(PeerKey peer, Instant now) {
    if (now - since_ >= spell_) {
      earlier_ = now - since_ < 2 * spell_ ? latest_ : 0;
      latest_ = 0;
      since_ = now;
    }
    latest_ |= std::uint64_t{1} << static_cast<std::uint64_t>(peer) % 64;
    return std::popcount(earlier_ | latest_);
  }

 private:
  Duration spell_;
  // A bit for each, by a hash, in the last two spells.
  std::uint64_t latest_ = 0;
  std::uint64_t earlier_ = 0;
  Instant since_{};
};

}  // namespace stile::protocol
