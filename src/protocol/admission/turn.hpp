// One endpoint's part in admission: when it asks for a place, and when it gives that up.
//
// An endpoint that waits for a place is *held*. It finishes what has left, and then has no timer,
// dials nothing, and its two seconds do not run. One whose peer is silent gives up its place and
// searches on without one, so its two seconds are never interrupted twice.
#pragma once

#include <optional>

#include "protocol/admission/admission.hpp"
#include "protocol/origin.hpp"

namespace stile::protocol {

/// A driver derives from it to be woken, and calls it under the lock that the origin needs.
class Turn : public Applicant {
 public:
  Turn(Origin& origin, Admission& admission, Addressee to)
      : origin_(origin), admission_(admission), to_(to) {}

  /// Before Origin::handle_issued(), before each Origin::handle_timeout(), and when woken. If it
  /// returns true, Origin::handle_issued() must follow, though nothing has been issued.
  bool follow(Instant now);
  /// After every call of the origin's: true if settle() has something to do.
  [[nodiscard]] bool is_unsettled() const {
    return phase_ != Phase::idle && (!origin_.has_work() || has_lost_its_peer() ||
                                     (phase_ == Phase::finishing && origin_.is_set_aside()));
  }
  void settle(Instant now) noexcept;

  /// TCP has connected, so long after the dial, to a card that is known to be the peer's own. The
  /// kernel's `round_trip` is zero if it has none.
  void handle_connected(PeerKey card, Duration took, Duration round_trip, Instant now);
  /// The other end has ended a dial or a connection, and so has had it.
  void handle_hang_up() { suspects_loss_ = false; }
  /// After the origin has read from that channel. `card()` is seldom asked.
  template <typename GetCard>
  void handle_read(const OriginChannel& channel, const GetCard& card) {
    const std::optional<Duration> took = kind_ == Work::train && channel.heard.an_answer()
                                             ? time_bundle(channel.heard.at())
                                             : time_answer(channel);
    if (took) observe(card(), *took, channel);
  }

  /// Since when its work has waited for a place, or kNever.
  [[nodiscard]] Instant held_since() const { return origin_.is_set_aside() ? since_ : kNever; }

 protected:
  ~Turn() {
    admission_.leave(*this, {});
    admission_.add_demand(demand_kind_, -demand_);
  }

 private:
  enum class Phase : std::uint8_t {
    idle,
    free,       ///< It has needed no place so far.
    held,       ///< In line, or placed and yet to learn of it.
    placed,     ///< At work.
    finishing,  ///< Its turn is over, but for what has left.
    searching,  ///< It has given up its place, and asks again once its work moves.
  };

  /// A process that dies hangs up. Its two seconds must then run, whether or not there is a place.
  [[nodiscard]] bool has_lost_its_peer() const {
    return phase_ == Phase::held && was_connected_ && !origin_.is_connected();
  }
  [[nodiscard]] bool advance(Instant now);
  void weigh();
  [[nodiscard]] bool ask(Instant now);
  [[nodiscard]] bool take_place(Instant now);
  [[nodiscard]] bool go_free(Instant now);
  [[nodiscard]] bool may_try_later(Instant now) const;
  void watch_place(Instant now);
  void enter(Phase phase, Instant now);
  // Each gives nothing unless it has a sample that is worth reporting.
  [[nodiscard]] std::optional<Duration> time_answer(const OriginChannel& channel) const;
  [[nodiscard]] std::optional<Duration> time_bundle(Instant now);
  [[nodiscard]] bool is_news(Instant now) const;
  void observe(PeerKey card, Duration took, const OriginChannel& channel);

  Phase phase_ = Phase::idle;
  bool was_connected_ = false;  // When it was last held.
  std::uint8_t demand_ = 0;     // What it has added to the admission's,
  Work demand_kind_{};          // and of which kind.
  bool suspects_loss_ = true;   // Until a silence of this work has been explained.
  bool was_welcomed_ = false;
  std::uint8_t retries_ = 0;
  Work kind_{};                  // Of its present work.
  std::uint32_t lap_bytes_ = 0;  // What the origin had settled
  Instant lap_at_ = kNever;      // when it last had a whole bundle to go, or never.
  Origin& origin_;
  Admission& admission_;
  const Addressee to_;
  Instant since_{};        // When it was last held or placed.
  Instant sampled_at_{};   // The last answer that was reported,
  Instant clear_until_{};  // and for how long that shows that no queue is in its way.
};

}  // namespace stile::protocol
