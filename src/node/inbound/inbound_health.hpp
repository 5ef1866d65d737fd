// What a target can tell of the lanes from one of its peers' endpoints.
//
// An origin that has finished resets its connections, just as a failing path does.
// So a lane whose connection ends is taken to be closed, and is down only once the
// origin is seen to go on without it.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "lanes/ports/survey.hpp"
#include "node/lane_news.hpp"
#include "protocol/target_channel.hpp"
#include "values/time.hpp"

namespace stile::node {

/// Under the session's lock. Lanes are numbered as this node numbers them.
class InboundHealth {
 public:
  InboundHealth(LaneNews& news, std::span<const ports::Port> ours, const SocketAddress& peer);

  /// The hello answers a challenge that was made after `accepted_at`, so it is no older than that.
  void note_opened(unsigned lane, const protocol::wire::Hello& hello, Instant accepted_at);
  void note_received(unsigned lane, std::size_t bytes, Instant now) {
    lanes_[lane].received_bytes += bytes;
    if (bytes == 0) return;
    heard_at_ = now;
    if (now >= judge_at_) judge(now);
  }
  /// The origin means to go on without them.
  void excuse_closed_lanes() {
    for (Lane& lane : lanes_) lane.lost_at = kNever;
  }
  /// `by_us` if the protocol had closed it: it was replaced, or idle for too long.
  void note_closed(unsigned lane, const protocol::Greeting& hello, bool by_us, Instant now);
  /// For a connection that is certainly not ending by the origin's wish.
  void note_broken(unsigned lane, std::string_view reason);

  void describe(OriginSnapshot& snapshot, Instant now) const;

 private:
  struct Lane {
    std::uint64_t received_bytes = 0;
    Instant lost_at = kNever;  // While it is not known whether the origin meant that.
    protocol::Generation generation{};
    protocol::Generation newest{};  // A replacement's, while there is one.
    unsigned connections = 0;
    bool fallback = false;
    bool down = false;
  };

  void judge(Instant now);
  void tell(unsigned lane, LaneEvent event, std::string_view reason = {});

  LaneNews& news_;
  const SocketAddress peer_;
  protocol::Era era_{};
  Instant heard_at_;
  Instant judge_at_ = kNever;
  std::vector<Lane> lanes_;
};

}  // namespace stile::node
