// One endpoint's part in admission: when it asks for a place, and when it gives that up.
//
// A *first contact* needs one. That is work which begins with no connection, until what was issued
// by the time it connected is done. After that the endpoint is *established*. Its trains are never
// held, and its messages only on a jammed link, where it has a place for one flight at a time.
// One that waits for a place is *held*. It has no timer and dials nothing, and the Watch keeps its
// two seconds.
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
    return phase_ != Phase::idle && (!origin_.has_work() || has_made_contact() || must_move_on());
  }
  void settle(Instant now) noexcept;

  /// TCP has connected, so long after the dial, to a card that is known to be the peer's own. The
  /// kernel's `round_trip` is zero if it has none.
  void handle_connected(PeerKey card, Duration took, Duration round_trip, Instant now);
  /// The other end has ended a dial or a connection, and so has had it.
  void handle_hang_up() { dials_ = Dials::are_refused; }
  /// After the origin has read from that channel. `card()` is seldom asked.
  template <typename GetCard>
  void handle_read(const OriginChannel& channel, const GetCard& card) {
    if (const std::optional<Duration> trip = time_queue(channel))
      admission_.observe({Admission::Sample::Of::connect, kind_, to_, card(), *trip},
                         channel.heard.at());
    const std::optional<Duration> took =
        times_bundles(channel) ? time_bundle(channel.heard.at()) : time_answer(channel);
    if (took) observe(card(), *took, channel);
  }

  /// Its answers are another peer's from now on. It keeps a place that it has, or waits for.
  void redirect(Addressee to) { to_ = to; }

  /// Since when its work has waited for a place, or kNever.
  [[nodiscard]] Instant held_since() const { return origin_.is_set_aside() ? since_ : kNever; }

 protected:
  /// The peer's, which that lane leads to.
  [[nodiscard]] virtual PeerKey card_on(LaneId /*lane*/) const { return to_.machine; }
  /// Of a channel that is up.
  [[nodiscard]] virtual TcpState tcp_state(const OriginChannel& /*channel*/) const { return {}; }

  ~Turn() {
    admission_.leave(*this, {});
    count_as({});
  }
  /// Before the derived part is destroyed, since other threads wake it through that.
  void withdraw() { admission_.leave(*this, {}); }

 private:
  enum class Phase : std::uint8_t {
    idle,
    free,    ///< A first contact that has needed no place, or has given its place up.
    held,    ///< In line, or placed and yet to learn of it.
    placed,  ///< At work.
    established,
  };
  /// What is known of those of the present attempt.
  enum class Dials : std::uint8_t { unknown, are_refused, are_lost };

  [[nodiscard]] bool is_making_contact() const {
    return kind_ != Work::message && (phase_ == Phase::free || phase_ == Phase::placed);
  }
  [[nodiscard]] bool has_made_contact() const {
    return is_making_contact() && origin_.floor() >= contact_end_;
  }
  /// A message's flight has ended and more waits, or a held one's peer has hung up.
  [[nodiscard]] bool must_move_on() const {
    return kind_ == Work::message && origin_.is_set_aside() &&
           (phase_ != Phase::held || !origin_.is_connected());
  }
  [[nodiscard]] bool pace_messages(Instant now);
  [[nodiscard]] Phase without_a_place() const {
    return kind_ == Work::message ? Phase::established : Phase::free;
  }
  void establish(Instant now);
  [[nodiscard]] Duration grace(Instant now) const;
  [[nodiscard]] bool advance(Instant now);
  [[nodiscard]] bool follow_kind(Instant now);
  [[nodiscard]] bool ask(Instant now);
  [[nodiscard]] bool start(Phase phase, Instant now);
  void watch_place(Instant now);
  void note_first_dial();
  void look_for_loss(Instant now);
  [[nodiscard]] bool may_try_later(Instant now) const;
  void enter(Phase phase, Instant now);
  [[nodiscard]] Demand weigh(Instant now) const;
  void count_as(Demand demand);

  [[nodiscard]] bool times_bundles(const OriginChannel& channel) const {
    return kind_ == Work::train && channel.heard.an_answer();
  }
  // Each gives nothing unless it has a sample that is worth reporting.
  [[nodiscard]] std::optional<Duration> time_answer(const OriginChannel& channel) const;
  [[nodiscard]] std::optional<Duration> time_queue(const OriginChannel& channel);
  [[nodiscard]] std::optional<Duration> time_bundle(Instant now);
  [[nodiscard]] bool is_news(Instant now) const;
  void observe(PeerKey card, Duration took, const OriginChannel& channel);

  Phase phase_ = Phase::idle;
  Work kind_{};    // Of its present work.
  Demand demand_;  // What it has added to the admission's.
  Dials dials_ = Dials::unknown;
  bool was_placed_ = false;
  std::uint8_t retries_ = 0;
  std::uint32_t lap_bytes_ = 0;  // What the origin had settled
  Instant lap_at_ = kNever;      // when it last had a whole bundle to go, or never.
  Origin& origin_;
  Admission& admission_;
  Addressee to_;
  Sequence contact_end_ = Sequence::none;
  Instant since_{};          // When its phase began.
  Instant sampled_at_{};     // The last answer that was reported.
  Instant dialled_since_{};  // The wait in which
  PeerKey first_card_{};     // its first dial went there.
};

}  // namespace stile::protocol
