// Finds a lane that comes back while the two seconds are running out.
//
// A scout is a dial that has no place in its lane until the target speaks on it. So any number can
// be under way, and none is hung up to make room for the next. They leave closer and closer
// together as the last moment nears at which one can succeed, and at once if the port has answered
// another endpoint. The first handshake that finds a lane back is then waited for.
#pragma once

#include "protocol/multipath/dialer.hpp"
#include "protocol/multipath/port_news.hpp"
#include "protocol/peer_clock.hpp"

namespace stile::protocol {

class Scouts {
 public:
  Scouts(PathSet& paths, Dialer& dialer, PeerClock& clock)
      : paths_(paths), dialer_(dialer), clock_(clock) {}

  /// Sends those that are due. Returns when the next will be, or never.
  [[nodiscard]] Instant send(Instant now);
  /// Hangs up those that have had their time.
  void recall(Instant now);

  // These are for every dial, scout or not.
  void handle_connected(OriginChannel& channel, Instant now);
  /// The target has spoken. False if the channel is not needed, and has been hung up.
  [[nodiscard]] bool handle_opening(OriginChannel& channel, Instant now);
  void handle_news(LaneId id, const PortNews& news, Instant now);
  void forget_news();

 private:
  [[nodiscard]] Instant next_due(const Path& lane) const;
  [[nodiscard]] bool is_first_sign(const Path& lane, Instant now) const;
  [[nodiscard]] bool find_place(OriginChannel& scout);
  void wait_for(const OriginChannel& channel, Instant until, Duration round_trip, Instant now);

  PathSet& paths_;
  Dialer& dialer_;
  PeerClock& clock_;
};

}  // namespace stile::protocol
