// Every timer and bound that is not part of the wire format. None of them
// affects what is applied, only how soon.
#pragma once

#include <cstddef>
#include <cstdint>

#include "protocol/rate.hpp"
#include "values/time.hpp"

namespace stile::protocol {

using namespace std::chrono_literals;

// Deadlines.

/// Promise 6.
inline constexpr Duration kPeerDeadline = 2s;
/// An answer that is older than this on arrival has been held up, and the rest of its age counts.
inline constexpr Duration kLongestWayBack = 200ms;
/// The most that a handshake in which the peer has spoken is waited for, beyond the deadline,
/// unless the round trips that are left of it take longer.
inline constexpr Duration kUsualOvertime = 250ms;
/// Probes can pass where data cannot, as on a path with a broken MTU.
inline constexpr Duration kProgressDeadline = 30s;
/// A target may apply writes for at most so long, and kDriftAllowance, after the origin composed
/// the latest frame that it has had. It has all of that only if its clock is slewed (lease.cpp).
inline constexpr Duration kLeaseTerm = 2s;
/// Far more than two oscillators drift apart, as one part in so many. To date a report too early
/// could fail a living peer.
inline constexpr int kDriftAllowance = 32;
/// A target remembers an endpoint for at least this long after it last had a connection of it.
inline constexpr Duration kSessionKept = 40s;
/// Whatever is running stirs within this time. A timer that is later means that we were stopped,
/// and work that waits for longer may need a failover.
inline constexpr Duration kLapse = 100ms;
/// After so much silence our own slowness excuses no more, and the fallback is dialled.
inline constexpr Duration kLongestDoubt = 200ms;
/// A target that is receiving says so this often, even if nothing is complete yet.
inline constexpr Duration kHeartbeat = 50ms;
/// The longest that an endpoint with work waiting goes without looking at its lanes.
inline constexpr Duration kSlowestTick = 20ms;
/// A trouble is over once it has not been seen for this long: a lane's failures, or the need for
/// a fallback.
inline constexpr Duration kStableAfter = 1s;

// Estimates and hedges.

/// A longer round trip has a pause in it.
inline constexpr Duration kLongestRtt = 100ms;
/// About what one core can feed a socket. Lanes that are faster still are all alike.
inline constexpr Rate kFastestLane{4'000'000'000};
/// A lane that has kept work waiting is not tried again for so many times as long, which
/// bounds what trials cost.
inline constexpr int kRestPerDelay = 64;
/// This bounds how late its repair is seen.
inline constexpr Duration kLongestRest = 400ms;
/// Two nodes' clocks keep time to one part in so many.
inline constexpr int kClockTolerance = 1024;
/// A path lags while its best sibling delivers more than so many times as fast.
inline constexpr int kLagFactor = 8;
/// The same, for one that needs longer than kLongestTimeout for a piece.
inline constexpr int kCrawlFactor = 2;
/// A lane that is so many times slower than any other gains less than its trials cost.
inline constexpr int kPoorFactor = 6;
/// No path is waited for longer. It outlasts one retransmission timeout of TCP's.
inline constexpr Duration kLongestTimeout = 300ms;
/// Time for TCP to retransmit twice.
inline constexpr Duration kTcpRecovery = 750ms;

// Windows.

/// An endpoint keeps so much time's work in flight, beyond its round trips.
inline constexpr Duration kQueueTime = 40ms;
/// Links that need longer for a block are given less than one.
inline constexpr Duration kLongestQueueTime = 100ms;

// Crowds.

/// A connection trickles while a piece takes longer than this, and two of its round trips.
inline constexpr Duration kTrickleTime = 20ms;
/// So many may trickle at once on a lane. They keep its link full, and TCP shares it well.
inline constexpr int kMostTrickling = 16;
/// Well within kProgressDeadline.
inline constexpr Duration kLongestPacingDelay = 8s;

// Dialling.

/// A peer that says nothing is asked again this often, by a replacement connection. TCP's own
/// back-off would turn an outage of 1.5 s into a failure.
inline constexpr Duration kAskAgain = 150ms;
/// So close to the deadline, a handshake that may lead nowhere holds no other lane back.
inline constexpr Duration kLastChance = 4 * kAskAgain;
/// TCP is given so long to connect over a lane that has never been measured.
inline constexpr Duration kLongestDial = 500ms;
/// The fallback is dialled once the fabric has been quiet for so many probe timeouts.
inline constexpr int kTimeoutsPerDoubt = 3;
/// TCP's handshake, ours, the welcome, and one to spare.
inline constexpr int kRoundTripsPerDial = 4;
/// A connection gets a replacement once it has been mute for so many timeouts, if TCP needs that
/// long.
inline constexpr int kTimeoutsPerReplacement = 16;
/// A new connection needs eight turns on a thread, four at each end. So a node
/// whose timers run late gives it this many times that delay before it dials
/// another, or its dialling would feed the overload that made them late.
inline constexpr int kLagsPerDial = 32;
/// Timers are this late on an idle machine too.
inline constexpr Duration kUsualLag = 1ms;
/// A lane that keeps failing waits between attempts, doubling from the one to the other.
inline constexpr Duration kShortestBackoff = 2ms;
inline constexpr Duration kLongestBackoff = 32ms;
/// How long fabric lanes that are still connecting keep data off the fallback.
inline constexpr Duration kFabricGrace = 10ms;

/// What the simulator shrinks to reach rare paths, and benchmarks vary.
struct Tuning {
  /// With no progress for this long, an endpoint probes its lanes.
  Duration probe_after = 1ms;
  /// The least that a path is waited for, beyond its round trip.
  Duration retransmit_after = 700us;

  /// An origin that has sent no work for so long asks whether it is still known, and for the
  /// target's clock: an older reading gives too short a lease. It is well within kSessionKept.
  Duration session_trusted = 7s;

  /// Operations leave before their flush is over, and the target holds them to
  /// their barrier. Otherwise they wait in the endpoint's queue.
  bool send_ahead = true;
  /// How long a target leaves an early put in its socket, in the hope of saving a
  /// copy, before it sets it aside to see what is behind.
  Duration park_for = 1ms;

  /// Large puts and gets are cut at multiples of this. At most wire::kMaxPieceBytes.
  std::size_t piece_bytes = 64 << 10;
  /// How many pieces are cut before any is sent: more than the lanes take at once.
  std::size_t cut_ahead_pieces = 1 << 10;
  /// The least that is worth waking another lane for. A lane takes up to four
  /// times this from the queue at once.
  std::size_t bundle_bytes = 256 << 10;
  /// What an endpoint may have unacknowledged before it has seen how fast its bytes go, and at
  /// most. A long round trip stretches both, up to four times the second.
  std::size_t opening_bytes = 2 << 20;
  std::size_t window_bytes = 8 << 20;
  std::size_t window_operations = 1 << 16;

  /// A train's threads are watched for so much each time that its streams are counted anew.
  std::size_t round_bytes = 16 << 20;
  /// Config::streams. Unless it is zero, each lane gets so many after one round, whatever the load.
  std::size_t streams = 0;

  /// What a target holds for one origin, ahead of its barriers.
  std::size_t held_bytes = 48 << 20;
  /// How much of that it applies in one go.
  std::size_t release_bytes = 1 << 20;
  /// A target stops reading a connection while this much waits to be written to it.
  std::size_t unsent_reply_bytes = 256 << 10;
  /// The credit that it gives an origin ahead, while it has room. At least the longest's cost.
  std::uint32_t credit_bytes = 64 << 10;
};

}  // namespace stile::protocol
