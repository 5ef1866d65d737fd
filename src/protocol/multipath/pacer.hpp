// The origin's half of protocol/incast.hpp, for one path: a piece, a pacing delay, and the next
// piece.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "protocol/tuning.hpp"

namespace stile::protocol {

class Pacer {
 public:
  /// The target has named a pacing delay.
  [[nodiscard]] bool is_crowded() const { return pacing_delay_ms_ > 0; }
  /// These two are as of the last call to update().
  [[nodiscard]] bool is_delayed() const { return delay_left_.count() > 0; }
  [[nodiscard]] Duration delay_left() const { return delay_left_; }

  void set_pacing_delay(Duration for_a_piece) {
    pacing_delay_ms_ = static_cast<std::uint16_t>(std::min(for_a_piece, kLongestPacingDelay) / 1ms);
  }
  /// Less than a piece earns less of a pacing delay.
  void handle_launched(std::size_t bytes, std::size_t piece_bytes) {
    piece_part_ =
        static_cast<std::uint8_t>(std::min(bytes, piece_bytes) * kWholePiece / piece_bytes);
    sending_ = true;
  }
  /// An incast that has lost its connections gets them back all at once. If each sent its piece
  /// then, the queue would drop the handshakes of the last. So each first has a part of a pacing
  /// delay, by `lot`.
  void handle_replaced(unsigned lot, Instant now) {
    piece_part_ = static_cast<std::uint8_t>(lot % kWholePiece);
    sent_at_ = now;
    sending_ = false;
  }
  /// `sending` says that what was launched has yet to arrive. A pacing delay holds while the path
  /// `works`, though it is not heard: a full queue drops probes too. Those that go unanswered lead
  /// to a failover as ever.
  void update(bool sending, bool works, Instant now) {
    if (!sending_ && !is_crowded() && !is_delayed()) return;
    if (sending_) sent_at_ = now;
    sending_ &= sending;
    const Instant until = sent_at_ + Duration(1ms) * pacing_delay_ms_ * piece_part_ / kWholePiece;
    // One thread's `now` may be a little behind another's.
    const bool is_delayed = !sending_ && works && std::max(now, sent_at_) < until;
    delay_left_ = std::chrono::ceil<Span>(is_delayed ? until - now : 0ns);
  }

 private:
  using Span = std::chrono::duration<std::uint32_t, std::micro>;
  static constexpr int kWholePiece = 128;

  Instant sent_at_{};
  Span delay_left_{};
  std::uint16_t pacing_delay_ms_ = 0;
  std::uint8_t piece_part_ = 0;
  bool sending_ = false;
};

}  // namespace stile::protocol
