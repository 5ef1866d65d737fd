// The part of a scenario that is about a network which pushes back: links, and trains of blocks.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "values/time.hpp"

namespace stile::sim {

struct Scenario;
class Random;

/// Where there are links, bytes and rates are this many times smaller than in life. So times,
/// and numbers of packets, are the same. Any smaller, and a piece would travel inline.
inline constexpr std::size_t kScale = 16;
/// A queue holds this much however slow its link is: two bursts of segmentation offload.
inline constexpr std::size_t kBurstBytes = (128 << 10) / kScale;
inline constexpr std::size_t kPutsPerBlock = 32;
inline constexpr std::size_t kPutBytes = (64 << 10) / kScale;
inline constexpr std::size_t kBlockBytes = kPutsPerBlock * kPutBytes;
/// Where lanes are uneven, the one train would keep the sound ones busy for this long.
inline constexpr std::chrono::milliseconds kUnevenTrainTime{2000};
/// In pull weather, every origin gets this many blocks at once, in each of so many rounds.
inline constexpr std::size_t kPulledBlocks = 4;
inline constexpr std::size_t kPullRounds = 2;
/// Over twice what a round needs.
inline constexpr std::chrono::seconds kPullInterval{8};

/// What makes one of the target's ports worse than its siblings.
struct Handicap {
  std::size_t lane = 0;
  Duration after{};  ///< From the start of the run.
  unsigned slowdown = 1;
  /// Its queue holds as many bytes as before, so it loses nothing, and trickles without a gap.
  bool bloated = false;
  unsigned loss_odds = 0;
  Duration extra_round_trip{};
  bool dead = false;  ///< In the run that the others are compared with.
};

struct Links {
  bool per_lane = false;  ///< Otherwise a machine's lanes share one.
  std::uint64_t target_bytes_per_second = 0;
  std::uint64_t origin_bytes_per_second = 0;
  Duration queue{};  ///< How long a full one takes to drain.
  unsigned loss_odds = 0;
  Duration shortest_timeout{};  ///< TCP's. The node lowers it where the kernel allows.
  std::size_t send_buffer_bytes = 0;
  std::size_t neighbours = 0;  ///< Plain connections that go against the blocks.
  std::optional<Handicap> handicap;
};

/// Handoffs that one application issues all at once, however far behind it is.
struct Train {
  std::size_t origin = 0;
  Duration due{};  ///< From the start of the run.
  std::size_t blocks = 0;
  bool pulled = false;  ///< It is one get of that size instead.
};

/// Strikes one lane of every endpoint, both ways.
struct LaneFault {
  enum class Action : std::uint8_t {
    stall,  ///< Its bytes are held, and then delivered.
    drop,   ///< Its bytes are lost, and a connection that lost some never resumes.
    kill,   ///< Its connections are reset, and new ones refused.
  };

  Action action{};
  Duration span{};
  std::size_t lane = 0;
  Duration due{};  ///< From the start of the run.
};

/// Several origins offer the narrowest link from half to twice what it carries.
void plan_congestion(Scenario& scenario, Random& random);
/// The same, behind several origins that have a long train each. Any sender may stall.
void plan_unruly_senders(Scenario& scenario, Random& random);
/// Sixteen origins, each three blocks later than the last, send sixteen blocks over one link.
void plan_convoy(Scenario& scenario, Random& random);
/// Sixty-four origins bring two blocks each to one link, nearly four times as fast as it drains.
void plan_siege(Scenario& scenario, Random& random);
/// One or two origins send a block each, over a link that needs three to six seconds for that.
void plan_crawl(Scenario& scenario, Random& random);
/// There TCP alone can stand still for so long, and no lane would do better. Elsewhere it is zero.
[[nodiscard]] Duration time_to_retransmit(const Scenario& scenario);
/// Zero but in a crawl or a creep.
[[nodiscard]] Duration wait_in_a_full_queue(const Scenario& scenario);
/// One origin sends flat out over a link for each lane, of which one has a handicap.
void plan_uneven_lanes(Scenario& scenario, Random& random);
/// One node's part in `stile-bench scenario fleet`: short trains at random times, and lane faults.
void plan_lane_faults(Scenario& scenario, Random& random);
/// As `stile-bench scenario cut`.
void plan_cut(Scenario& scenario, Random& random);
/// As `stile-bench scenario card`, with the four endpoints on one machine.
void plan_bad_card(Scenario& scenario, Random& random);
/// One node's part in an exchange where twelve all read from each other.
void plan_pulls(Scenario& scenario, Random& random);

}  // namespace stile::sim
