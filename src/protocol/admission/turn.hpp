// One endpoint's part in admission: when it asks for a place, and when it gives that up.
//
// A *first contact* needs one. That is work which begins with no connection, until what was issued
// by the time it connected is done. After that the endpoint is *established*. Its trains are never
// held, and its messages only on a jammed link, where it has a place for one flight at a time.
// One that waits for a place is *held*. It has no timer and dials nothing, and its two seconds are
// its peer's (search/shared_deadline.hpp).
#pragma once

#include <optional>

#include "protocol/admission/admission.hpp"
#include "protocol/origin.hpp"
#include "protocol/search/shared_deadline.hpp"

namespace stile::protocol {

/// A driver derives from it to be woken, and calls it under the lock that the origin needs.
class Turn : public Applicant {
 public:
  using HasUnreadBytes = bool (*)(const OriginChannel&);

  Turn(Origin& origin, Admission& admission, Addressee to, SharedDeadline& peer)
      : origin_(origin), admission_(admission), to_(to), deadline_(*this, peer) {}

  /// Before Origin::handle_issued(), before each Origin::handle_timeout(), and when woken. If it
  /// returns true, Origin::handle_issued() must follow, though nothing has been issued.
  bool follow(Instant now, HasUnreadBytes has_unread_bytes = nullptr);
  /// After each Origin::handle_timeout() that found it at work.
  void confer(Instant now) { deadline_.confer(now); }
  /// After every call of the origin's: true if settle() has something to do.
  [[nodiscard]] bool is_unsettled() const {
    return phase_ != Phase::idle &&
           (!origin_.has_work() || has_made_contact() || deadline_.is_done() || must_move_on());
  }
  void settle(Instant now) noexcept;
  /// It has other lanes now. The old peer must still exist.
  void move_to(SharedDeadline& peer, Instant now) { deadline_.move_to(peer, now); }

  /// TCP has connected, so long after the dial, to a card that is known to be the peer's own. The
  /// kernel's `round_trip` is zero if it has none.
  void handle_connected(PeerKey card, Duration took, Duration round_trip, Instant now);
  /// The other end has ended a dial or a connection, and so has had it.
  void handle_hang_up() { dials_ = Dials::are_refused; }
  /// After the origin has read from that channel. `card()` is seldom asked.
  template <typename GetCard>
  void handle_read(const OriginChannel& channel, const GetCard& card) {
    const std::optional<Duration> took =
        times_bundles(channel) ? time_bundle(channel.heard.at()) : time_answer(channel);
    if (took) observe(card(), *took, channel);
  }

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
  void withdraw() {
    admission_.leave(*this, {});
    deadline_.leave({});
  }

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

  class Share final : public SharedDeadline::Member {
   public:
    Share(Turn& turn, SharedDeadline& peer) : Member(turn.origin_, peer), turn_(turn) {}

   private:
    void handle_order() noexcept override { turn_.handle_placed(); }
    Turn& turn_;
  };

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
  void spare_dials(Instant now);
  void judge_silence(Instant now);
  void follow_machine(Instant now);
  [[nodiscard]] bool take_place(Instant now);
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
  [[nodiscard]] std::optional<Duration> time_bundle(Instant now);
  [[nodiscard]] bool is_news(Instant now) const;
  void observe(PeerKey card, Duration took, const OriginChannel& channel);

  Phase phase_ = Phase::idle;
  Work kind_{};    // Of its present work.
  Demand demand_;  // What it has added to the admission's.
  Dials dials_ = Dials::unknown;
  bool was_placed_ = false;
  bool was_welcomed_ = false;
  bool was_reached_ = false;  // By TCP, in good time for a handshake.
  std::uint8_t retries_ = 0;
  std::uint32_t lap_bytes_ = 0;  // What the origin had settled
  Instant lap_at_ = kNever;      // when it last had a whole bundle to go, or never.
  Origin& origin_;
  Admission& admission_;
  const Addressee to_;
  Share deadline_;
  Sequence contact_end_ = Sequence::none;
  Instant since_{};                // When its phase began.
  Instant sampled_at_{};           // The last answer that was reported.
  Instant spoke_at_{};             // The peer's process, as of its last silence.
  Instant held_at_ = kNever;       // When its present work last had to wait for a place.
  Instant asking_since_ = kNever;  // Its own silence, while it goes by its machine's.
  Instant dialled_since_{};        // The wait in which
  PeerKey first_card_{};           // its first dial went there.
};

}  // namespace stile::protocol
