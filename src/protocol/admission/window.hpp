// How many endpoints of one kind may be at work at once (journal/admission-windows.md).
//
// There is no limit until answers come late, from several peers, and go on doing so. One slow peer
// is that peer's own trouble, and one pause is nobody's. From then on a late answer shrinks the
// window and a prompt one grows it. A smaller window puts up with more delay. So nodes that share a
// link tend to equal windows, and none is starved by a queue that it did not make.
#pragma once

#include <cstddef>

#include "protocol/admission/witnesses.hpp"
#include "protocol/tuning.hpp"

namespace stile::protocol {

class Window {
 public:
  /// An answer with less delay has met no queue to speak of.
  static constexpr Duration kNoQueue = kFabricGrace / 2;
  /// So little is not what keeps a queue long, unless dials are lost: then many such nodes may be,
  /// together. Otherwise the queue is others', and holding work back would not shorten it.
  static constexpr int kLittleWork = 12;
  static constexpr int kRoundTripsPerTimeout = 3;

  struct Answer {
    PeerKey peer{};
    Duration round_trip{};
    Duration delay{};         ///< The part of it that the path does not always take.
    bool is_kernels = false;  ///< No pause of a process, and no outage, can be in it.
    bool is_busy = false;     ///< The node has more than kLittleWork to do.
    bool is_lossy = false;    ///< It has been losing dials.
  };

  /// The delay that makes an answer late while there is no limit.
  /// With no dial lost, it takes a delay of `harmful` to set a limit, however busy the node is.
  Window(Duration onset, Duration harmful) : onset_(onset), harmful_(harmful) {}

  /// `is_full` if work waits for a place.
  void observe(const Answer& answer, bool is_full, Instant now);
  /// An endpoint has given up its place, since its peer says nothing.
  void handle_timeout(bool is_full, Instant now);
  /// Nothing waits for a place. The limit is lifted if no answer has been late for a while.
  void relax(Instant now);

  [[nodiscard]] bool is_limited() const { return size_ > 0; }
  /// Late answers have been seen, so the prompt ones count too.
  [[nodiscard]] bool is_wary() const { return is_limited() || score_ > 0; }
  [[nodiscard]] bool is_late(Duration delay) const { return delay > target(); }
  [[nodiscard]] Instant limited_since() const { return limited_since_; }
  /// Zero if there is no limit.
  [[nodiscard]] std::size_t size() const { return static_cast<std::size_t>(size_); }
  /// For so long an endpoint keeps its place without a word from its peer.
  [[nodiscard]] Duration timeout() const;
  /// Answers take so long that a handshake has no time for a lost packet.
  [[nodiscard]] Instant is_jammed_until() const {
    return round_trip_ >= kLongestDoubt && last_counted_ ? drained_at_ : Instant{};
  }

 private:
  [[nodiscard]] Duration target() const;
  /// True if several peers have been late.
  [[nodiscard]] bool note_late(const Answer& answer, Instant now);
  void confirm(const Answer& late, Instant now);
  void weigh_onset(const Answer& answer, Instant now);

  Duration onset_;
  Duration harmful_;
  double size_ = 0;
  Duration round_trip_{};
  Instant limited_since_{};
  Instant late_at_{};
  Instant drained_at_{};       // The queue that made it so may last until then.
  bool last_counted_ = false;  // The last answer was late, and shrank the window.
  Witnesses late_;
  // While there is no limit.
  int score_ = 0;  // Late answers, less prompt ones.
  Instant late_since_{};
  Instant harmful_since_ = kNever;
};

}  // namespace stile::protocol
