// Sees that a bare key, whose handle names no process, has been accepted by the peer. A key is good
// at one node alone, so from then on it is known whose it is.
#pragma once

#include <optional>

#include "protocol/ids.hpp"
#include "stile/region.hpp"

namespace stile::node {

class KeyWitness {
 public:
  /// The operations just below `end` have that key. It follows one key at a time.
  void note_issued(RegionKey key, protocol::Sequence end) {
    if (end_ != protocol::Sequence::none || key == key_) return;
    key_ = key;
    end_ = end;
  }
  /// What was issued may be settled without having been accepted.
  void forget() { *this = {}; }
  /// The key, once all below `floor` has been applied and that includes it.
  [[nodiscard]] std::optional<RegionKey> take_accepted(protocol::Sequence floor) {
    if (floor < end_) return std::nullopt;
    end_ = protocol::Sequence::none;
    return key_;
  }

 private:
  RegionKey key_{};
  protocol::Sequence end_ = protocol::Sequence::none;
};

}  // namespace stile::node
