// When a channel last brought anything, and whether that was more than a handshake.
#pragma once

#include "values/time.hpp"

namespace stile::protocol {

class LastHeard {
 public:
  /// At first, when TCP connected, if the driver has said. Before that, zero.
  [[nodiscard]] Instant at() const { return at_; }
  /// It has brought more than its welcome.
  [[nodiscard]] bool an_answer() const { return answered_; }

  void note(bool is_answer, Instant now) {
    at_ = now;
    answered_ = is_answer;
  }

 private:
  Instant at_{};
  bool answered_ = false;
};

}  // namespace stile::protocol
