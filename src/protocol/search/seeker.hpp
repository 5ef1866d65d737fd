// An endpoint's part in the search for its peer: what it tells the others, and what it learns.
//
// The two seconds are the peer's. While its process answers any endpoint, a lane works, and none
// fails for having to wait its turn at a descriptor, a link or a thread. While it answers none, one
// of them, the *speaker*, goes ahead of the rest and tries every lane for them.
#pragma once

#include <span>

#include "protocol/origin.hpp"
#include "protocol/search/peer_search.hpp"

namespace stile::protocol {

/// A driver makes one for each call, under the lock that the origin needs.
class Seeker {
 public:
  /// What the driver keeps between calls.
  struct Part {
    bool speaks : 1 = false;
    bool follows : 1 = false;  ///< Another was the speaker when this one was last overdue.
  };
  struct Lanes {
    std::span<const LaneAddress> listed;  ///< In the peer's order, which all its endpoints share.
    unsigned first = 0;                   ///< The one that trades places to be this one's first,
    const SocketAddress& first_socket;    ///< and where that is dialled. It may be a relay.
  };

  /// If the process that is `wanted` is unknown, any will do.
  Seeker(Origin& origin, Part& part, PeerSearch& search, const Lanes& lanes, Incarnation wanted)
      : origin_(origin), part_(part), search_(search), lanes_(lanes), wanted_(wanted) {}

  /// In place of the origin's call of the same name.
  void set_pressure(Pressure pressure, Instant now) const;

  /// Before Origin::handle_issued(), if no work was waiting.
  void begin_to_wait(Instant now) const;
  /// The three go before each Origin::handle_timeout(). `worked` is as there.
  void heed_lag(Duration worked, Instant now) const;
  void heed_ports(Instant now) const;
  void heed_proof() const;
  /// After it, if work was waiting. True if the peer has failed, and the others are to be told.
  [[nodiscard]] bool report_failure(Instant now) const;
  /// Whether the peer's `verdict` holds for work that was issued then.
  [[nodiscard]] bool is_bound_by(Instant verdict, Instant issued_at, Instant now) const;

  // The steps of a dial.
  /// In place of Origin::handle_dialling(). False if it is held back.
  [[nodiscard]] bool admit(OriginChannel& channel, Instant now) const;
  /// In place of Origin::handle_claim().
  void handle_claim(OriginChannel& channel, bool granted, Instant now) const;
  /// In place of Origin::handle_connected().
  void handle_connected(OriginChannel& channel, const SocketAddress& to, Duration round_trip,
                        Instant now) const;
  /// A process has answered it, which may yet be declined.
  void handle_answerer(const SocketAddress& from) const { search_.ports.answered(from); }
  /// The target has spoken, and the hello is about to be written.
  void handle_opening(const OriginChannel& channel, Instant now) const;

  /// After the origin has read something. It was `silent_since` then before. `age()` says how long
  /// ago it came, and is seldom asked.
  template <typename Age>
  void handle_heard(const OriginChannel& channel, bool is_answer, Instant silent_since, Instant now,
                    const Age& age) const {
    if (!is_answer) return search_.liveness.greeted(now, age);
    search_.liveness.heard(now, age);
    if (search_.lag.lags(now) && channel.is_up())
      search_.lag.note_answer(place(channel.lane), channel.proved, now - age(),
                              std::max(silent_since, channel.dial.began_at()));
  }
  /// After it has taken in what it read from that port.
  void share_proof(const SocketAddress& from) const;

 private:
  [[nodiscard]] unsigned place(LaneId lane) const {
    return raw(lane) == 0 ? lanes_.first : raw(lane) == lanes_.first ? 0 : raw(lane);
  }
  [[nodiscard]] const SocketAddress& socket(LaneId lane) const {
    return raw(lane) == 0 ? lanes_.first_socket : lanes_.listed[place(lane)].socket;
  }
  [[nodiscard]] std::uint8_t lane_count() const {
    return static_cast<std::uint8_t>(lanes_.listed.size());
  }
  [[nodiscard]] Saturation saturation(Instant now) const;
  void await_turn(Instant now) const;

  Origin& origin_;
  Part& part_;
  PeerSearch& search_;
  Lanes lanes_;
  Incarnation wanted_;
};

}  // namespace stile::protocol
