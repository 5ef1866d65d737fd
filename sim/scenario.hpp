// What a seed decides before its run begins. Each seed turns most hazards off and a
// few up, since a run with everything at once fails its endpoints before it gets far.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/credits/link_budget.hpp"
#include "protocol/tuning.hpp"
#include "protocol/usage.hpp"
#include "sim/random.hpp"
#include "sim/traffic.hpp"
#include "stile/endpoint.hpp"
#include "stile/region.hpp"

namespace stile::sim {

using namespace std::chrono_literals;

inline constexpr Duration kLongestShortDelay = 200us;

enum class Weather : std::uint8_t {
  calm,    ///< Threads are delayed by microseconds, and nothing else goes wrong.
  slow,    ///< Threads and processes also stop for long. The network is sound.
  stormy,  ///< Anything.
  deaf,    ///< The target hears nothing for seconds, and its connections are reset meanwhile.
  // In the rest, links have rates and queues, and connections are TCP's.
  congested,  ///< Trains compete for a link, and nothing goes wrong.
  uneven,     ///< One lane is slow, lossy or long.
  unruly,     ///< Some senders have far more to send than the rest, and some stall.
  gridlock,   ///< Congested and stormy at once.
  // These three are rows of the Scoreboard.
  port,   ///< Lanes stall, go silent and are killed behind one link that is half full.
  rails,  ///< The same, with a link for each lane.
  pull,   ///< Gets fill a link, and nothing goes wrong.
  // The rest are only run if they are asked for.
  convoy,    ///< Sixteen long trains come one after another to a full link.
  lockstep,  ///< Unruly, with packets that keep perfect time.
  siege,     ///< Far more trains come to one link than its queue has packets for.
  assault,   ///< A siege, and stormy.
  // These two have no links. A handshake has its full length in them.
  rationed,  ///< Stormy, and the origins are short of descriptors.
  eclipse,  ///< Every lane goes dark, and one is back near the deadline. They may be long, or many.
  // One seed in so many runs one of these two as well as its own.
  takeover,  ///< Stormy, and other processes get the target's addresses while it lives.
  crawl,     ///< A link so slow that work takes longer to arrive than its deadline allows.
  calls,     ///< Any weather without links, with calls, notifications or soft refusals.
  devices,   ///< Likewise, with or without those, and some regions are on a device.
  slices,    ///< Likewise, and puts and gets have strides, and keys are those of grants.
  throng,    ///< Many endpoints of one node share their peer, and too few descriptors.
  crush,     ///< A throng that has only one thread, and a slow one.
  creep,     ///< A crawl at a third of the rate, or less.
  movers,    ///< Any weather that slices may have, and some lanes carry payload by reference.
  cut,       ///< Over links, a lane goes silent under a fenced train on twelve connections.
  card,      ///< Over links, lone blocks meet a lane that is slow or lossy, or flaps.
  credits,   ///< Any weather that movers may have, and receivers meter bulk bytes at any excuse.
  lists,     ///< Any weather that credits may have, with lists of pages, which not all take.
};

inline constexpr auto kWeatherNames = std::to_array<std::string_view>(
    {"calm",    "slow",     "stormy", "deaf",   "congested", "uneven", "unruly",  "gridlock",
     "port",    "rails",    "pull",   "convoy", "lockstep",  "siege",  "assault", "rationed",
     "eclipse", "takeover", "crawl",  "calls",  "devices",   "slices", "throng",  "crush",
     "creep",   "movers",   "cut",    "card",   "credits",   "lists"});

enum class Fault : std::uint8_t {
  outage,      ///< Some lanes lose everything, one way or both, for a while.
  blackout,    ///< The same for seconds, and the last lane is spared.
  narrowing,   ///< Some lanes pass small packets only.
  pause,       ///< Either process is stopped for a while.
  freeze,      ///< One origin is stopped until all the others have finished.
  crash,       ///< The target dies, and is replaced.
  forget,      ///< The target forgets a session, as soon as it has no connection.
  revoke,      ///< A key is revoked, and its memory registered under another.
  cancel,      ///< Origin::cancel().
  reset,       ///< Origin::reset().
  disconnect,  ///< Origin::disconnect(), or Target::disconnect().
  trim,        ///< Every task runs for no reason, and frees its buffers.
  // Only in deaf weather.
  deafness,  ///< No lane brings the target anything, for twice the deadline and more.
  sever,     ///< One connection is reset by the target's kernel.
  // Only in unruly weather.
  desertion,  ///< A sender stalls or freezes in the middle of a train.
  // Only in an eclipse.
  eclipse,
  // Only in a takeover.
  takeover,  ///< A new process has the target's addresses, or an earlier one has them again.
  liar,      ///< For a while one lane leads to another process, which takes any work.
};

/// A field named `_odds` is the N of "one time in N", and zero for never.
struct Scenario {
  Weather weather{};
  protocol::Tuning tuning;
  /// If set, receivers give credits, and endpoints have priorities.
  std::optional<protocol::CreditTuning> credits;
  bool rooms = false;  ///< The target keeps changing its mind about how much may be in flight.
  std::size_t budget_bytes = 0;  ///< The target's, for staging.
  /// No limit at the target is small enough to make a sound lane look stuck.
  bool roomy = false;

  // Topology.
  std::size_t origins = 0;
  std::size_t hosts = 0;  ///< The machines that they are on, in turn.
  std::vector<bool> fallbacks;
  std::vector<Duration> latencies;                ///< One way, for each lane.
  std::array<std::uint32_t, kMaxLanes> routes{};  ///< As in OriginChannel, for each lane.
  /// The one lane that origins know of at first. Handshakes tell them the rest.
  std::optional<std::size_t> given_lane;
  std::size_t socket_bytes = 0;  ///< With links, the receiver's buffer alone.
  std::optional<Links> links;
  bool one_lane = false;            ///< Each origin keeps to one, while it is heard.
  std::size_t own_descriptors = 0;  ///< For each origin, or zero for plenty.
  std::size_t descriptors = 0;      ///< For all of a throng.
  Duration step_cost{};             ///< What a throng's one thread needs for each step of a task.
  std::vector<Rights> regions;      ///< The first allows everything.
  std::size_t region_bytes = 0;
  /// A bit for each region whose puts and gets go by landings. Unlike a GPU's, it takes atomics
  /// too.
  unsigned device_regions = 0;
  std::size_t device_buffers = 0;
  std::size_t device_buffer_bytes = 0;
  /// Unless it is empty, the key of each region but the first is a grant of all other bytes.
  ByteRange ungranted;
  unsigned stride_odds = 0;
  unsigned list_odds = 0;
  unsigned list_takers = 0;     ///< A bit for each process, modulo 8.
  unsigned mover_lanes = 0;     ///< A bit for each lane whose connections may have movers.
  unsigned unexposed_odds = 0;  ///< For each buffer: a mover cannot use it.
  Duration mover_retries{};     ///< How long a pull goes on trying, or zero for ever.

  // What each application issues.
  std::vector<Train> trains;  ///< By when they are due. If there are any, they are all the work.
  std::size_t requests = 0;
  std::size_t longest_burst = 0;
  std::size_t longest_transfer_bytes = 0;
  std::size_t buffer_bytes = 0;
  Duration longest_think{};
  unsigned handoff_odds = 0;
  unsigned get_odds = 0;
  unsigned atomic_odds = 0;
  unsigned fence_odds = 0;
  unsigned release_odds = 0;
  unsigned tag_odds = 0;
  unsigned mistake_odds = 0;
  unsigned call_odds = 0;       ///< For each handoff: it ends in a call or a notification.
  bool holds = false;           ///< Admission holds endpoints at random. No seed draws this.
  bool bars_datagrams = false;  ///< A firewall does. Nor this.
  bool soft = false;            ///< Every endpoint has soft refusals.

  // Threads, at each point where one can lose its core.
  unsigned short_delay_odds = 0;
  unsigned long_delay_odds = 0;
  Duration longest_delay{};
  std::int8_t spare_threads = 0;  ///< For extra streams.
  unsigned crowding_odds = 0;

  // Faults.
  unsigned trap_odds = 0;             ///< For each direction of each connection.
  unsigned ambush_odds = 0;           ///< For each read: a stall begins or ends just then.
  unsigned slow_page_odds = 0;        ///< For each read into a region: it takes seconds.
  unsigned mover_fault_odds = 0;      ///< For each pull: its mover stalls. Other faults are rarer.
  unsigned full_queue_odds = 0;       ///< For each notification: the receiver stops reading.
  unsigned origin_shortage_odds = 0;  ///< For each allocation: it fails.
  unsigned target_shortage_odds = 0;
  std::vector<Fault> faults;
  std::size_t strikes = 0;
  unsigned strike_odds = 0;  ///< For each step.
  Duration longest_fault{};
  /// When one lane of the target's goes dark towards every origin, or zero.
  Duration port_fails_after{};
  std::vector<LaneFault> lane_faults;  ///< By when they are due.

  [[nodiscard]] static Weather draw_weather(Random& random);
  [[nodiscard]] static Scenario draw(Weather weather, Random& random);
  /// One node and all its peers, with the real tuning, and no fault but that of a port.
  [[nodiscard]] static Scenario port_failure(std::size_t nodes, Random& random);
  [[nodiscard]] std::size_t lanes() const { return fallbacks.size(); }
  [[nodiscard]] bool is_stormy() const {
    return weather == Weather::stormy || weather == Weather::deaf || weather == Weather::gridlock ||
           weather == Weather::assault || weather == Weather::takeover || has_full_handshakes();
  }
  /// The target speaks a round trip after TCP has connected. Otherwise that step is left out.
  [[nodiscard]] bool has_full_handshakes() const {
    return weather == Weather::rationed || weather == Weather::eclipse || is_a_throng();
  }
  [[nodiscard]] bool is_a_throng() const {
    return weather == Weather::throng || weather == Weather::crush;
  }
  [[nodiscard]] bool has_faults() const {
    return is_stormy() || weather == Weather::slow || weather == Weather::unruly ||
           weather == Weather::lockstep;
  }
  [[nodiscard]] bool has_slow_threads() const {
    return has_faults() ||
           (short_delay_odds != 0 && tuning.retransmit_after < 2 * kLongestShortDelay);
  }
  /// On the slowest lane, generously.
  [[nodiscard]] Duration round_trips(std::size_t count) const;
  /// Nothing in a bundle is applied until its table has arrived, a socket's worth at a time.
  [[nodiscard]] Duration time_to_send_a_table() const;
  [[nodiscard]] std::string to_string() const;
};

}  // namespace stile::sim
