#include "top_frame.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <span>
#include <tuple>

namespace stile::tools {
namespace {

using Lines = std::vector<std::string>;
using Row = std::vector<std::string>;

/// How much of a lane a peer's row shows. With initials, the queues are left out too.
enum class Detail : std::uint8_t { rate, generation, state, initial };

/// The table of lanes makes way rather than leave fewer rows than this for the peers.
constexpr std::size_t kFewestPeerRows = 4;
constexpr std::size_t kShortestNote = 14;  // Enough for the name of any error.

/// At most four characters and a prefix: 999, 1.20k, 31.4M.
std::string brief(double value) {
  constexpr std::string_view kPrefixes = "kMGTPE";
  if (value < 999.5) return fmt::format("{:.0f}", value);
  std::size_t prefix = 0;
  value /= 1000;
  while (value >= 999.5) {
    value /= 1000;
    ++prefix;
  }
  const int decimals = value < 9.995 ? 2 : value < 99.95 ? 1 : 0;
  return fmt::format("{:.{}f}{}", value, decimals, kPrefixes[prefix]);
}

std::string quantile(const WaitHistogram& waits, double fraction) {
  const auto all = std::accumulate(waits.counts.begin(), waits.counts.end(), 0.0);
  if (all == 0) return "-";
  double seen = 0;
  for (std::size_t at = 0; at < WaitHistogram::kBoundsUs.size(); ++at) {
    seen += static_cast<double>(waits.counts[at]);
    if (seen < fraction * all) continue;
    const std::uint32_t bound_us = WaitHistogram::kBoundsUs[at];
    return bound_us < 1000 ? fmt::format("<{}us", bound_us)
                           : fmt::format("<{:g}ms", bound_us / 1e3);
  }
  return fmt::format(">{:g}s", WaitHistogram::kBoundsUs.back() / 1e6);
}

/// The columns from `first_number` up to `end_of_numbers` are set to the right.
Lines tabulate(const std::vector<Row>& rows, std::size_t first_number, std::size_t end_of_numbers) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (std::size_t at = 0; at < row.size(); ++at)
      widths[at] = std::max(widths[at], row[at].size());
  }
  Lines lines;
  for (const Row& row : rows) {
    std::string& line = lines.emplace_back();
    for (std::size_t at = 0; at < row.size(); ++at) {
      line += at >= first_number && at < end_of_numbers
                  ? fmt::format("{:>{}}  ", row[at], widths[at])
                  : fmt::format("{:<{}}  ", row[at], widths[at]);
    }
    line.erase(line.find_last_not_of(' ') + 1);
  }
  return lines;
}

std::size_t width_of(const Lines& lines) {
  return std::ranges::max(lines, {}, [](const std::string& line) { return line.size(); }).size();
}

std::uint64_t bytes_of(const PeerSample& peer) {
  std::uint64_t bytes = 0;
  for (const LaneSample& lane : peer.lanes) bytes += lane.bytes;
  return bytes;
}

/// One that has just left stays for a frame, with its last bytes.
bool is_present(const PeerSample& peer) {
  return !peer.departed || peer.waiting_operations > 0 || bytes_of(peer) > 0;
}

/// The peer's lane that our lane `own` talks to; the first, if there are several.
const LaneSample* lane_of(const PeerSample& peer, std::size_t own) {
  const auto found = std::ranges::find(peer.lanes, own, &LaneSample::own_lane);
  return found == peer.lanes.end() ? nullptr : &*found;
}

/// Where there is no room for notes, an endpoint's error takes the place of its figures.
void add_notes(Lines& table, std::span<const PeerSample* const> peers, std::size_t columns) {
  const std::size_t notes_at = width_of(table) + 2;
  const bool room = notes_at + kShortestNote <= columns;
  const std::size_t figures_at = table.front().find("  B/s");
  for (std::size_t row = 0; row < peers.size(); ++row) {
    const PeerSample& peer = *peers[row];
    if (peer.trouble.empty() || !(room || peer.failed)) continue;
    table[row + 1].resize(room ? notes_at : figures_at, ' ');
    table[row + 1] += peer.trouble;
  }
}

class Frame {
 public:
  Frame(const Sample& grown, double elapsed_s) : sample_(grown), elapsed_s_(elapsed_s) {}

  [[nodiscard]] Lines summary() const {
    const Counters& counters = sample_.counters;
    const auto departed = std::ranges::count(sample_.peers, false, is_present);
    return {
        fmt::format("node {}  endpoints {}  origins {}{}",
                    sample_.address.lanes.front().socket.to_string(), census(false), census(true),
                    departed == 0 ? "" : fmt::format("  ({} departed)", departed)),
        fmt::format("out/s  bytes {:<5}  operations {:<5}  errors {:<5}  reissued {}",
                    rate(counters.payload_bytes), rate(counters.operations), rate(counters.errors),
                    rate(counters.reissued_operations)),
        fmt::format("in/s   bytes {:<5}  operations {:<5}  refused {:<4}  duplicates {}",
                    rate(counters.applied_bytes), rate(counters.applied_operations),
                    rate(counters.connections_refused), rate(counters.duplicates_dropped)),
        fmt::format("fences/s {:<5}  wait p50 {}  p99 {}  hedges/s {}{}", rate(counters.fences),
                    quantile(sample_.fence_waits, 0.5), quantile(sample_.fence_waits, 0.99),
                    rate(counters.hedges),
                    sample_.notifications == 0
                        ? ""
                        : fmt::format("  notifications {}", sample_.notifications))};
  }

  /// A line for each of these layers that is in use.
  [[nodiscard]] Lines handoffs() const {
    Lines lines;
    const auto add = [&](std::string_view title, const TransferCounts& work) {
      if (!work.any()) return;
      lines.push_back(fmt::format("{:<9}  moving {}  held {}  retrying {}  ok/s {}  failed/s {}",
                                  title, work.moving, work.held, work.retrying,
                                  rate(work.succeeded), rate(work.failed)));
    };
    add("transfers", sample_.transfers);
    add("outboxes", sample_.outbox_blocks);
    if (const InboxStatus& inbox = sample_.inbox; inbox.slots > 0) {
      lines.push_back(fmt::format(
          "inbox      slots {}  claimed {}  ready {}  taken {}  waiters {}  blocks/s {}",
          inbox.slots, inbox.claimed, inbox.ready, inbox.taken, inbox.held_senders,
          rate(inbox.arrived_blocks)));
    }
    return lines;
  }

  [[nodiscard]] Lines port_troubles() const {
    Lines lines;
    for (std::size_t lane = 0; lane < sample_.ports.size(); ++lane) {
      const std::string& trouble = sample_.ports[lane].trouble;
      if (!trouble.empty()) lines.push_back(fmt::format("lane {}  {}", lane, trouble));
    }
    return lines;
  }

  [[nodiscard]] Lines lanes() const {
    std::vector<Row> rows = {{"LANE", "KIND", "OUT B/s", "IN B/s", "UP", "SLOW", "SILENT", "DOWN",
                              "CONNECTING", "IDLE"}};
    for (std::size_t lane = 0; lane < sample_.lanes.size(); ++lane) {
      const auto& ours = sample_.ports;
      const char* const fabric = lane < ours.size() && ours[lane].rdma ? "rdma" : "fabric";
      Row row = {std::to_string(lane),
                 lane >= ours.size() || ours[lane].fallback ? "fallback" : fabric,
                 rate(sample_.lanes[lane].sent_bytes), rate(sample_.lanes[lane].received_bytes)};
      for (const char* state : {"up", "slow", "silent", "down", "connecting", "idle"}) {
        row.push_back(std::to_string(std::ranges::count_if(sample_.peers, [&](const auto& peer) {
          const LaneSample* found = lane_of(peer, lane);
          return found != nullptr && found->state == state && is_present(peer);
        })));
      }
      rows.push_back(std::move(row));
    }
    return tabulate(rows, 2, rows.front().size());
  }

  [[nodiscard]] Lines peers(ScreenSize size) const {
    std::vector<const PeerSample*> shown;
    shown.reserve(sample_.peers.size());
    for (const PeerSample& peer : sample_.peers) {
      if (is_present(peer)) shown.push_back(&peer);
    }
    const std::size_t present = shown.size();
    std::ranges::sort(shown, std::greater(), [](const PeerSample* peer) {
      return std::tuple(peer->failed, !peer->trouble.empty(), bytes_of(*peer), peer->inbound,
                        ~peer->id);
    });
    // One row is the heading, and one may have to say how many are left out.
    if (shown.size() >= size.rows) shown.resize(std::max<std::size_t>(size.rows, 2) - 2);

    Lines lines;
    for (const Detail detail : {Detail::rate, Detail::generation, Detail::state, Detail::initial}) {
      lines = peer_table(shown, detail);
      if (width_of(lines) <= size.columns) break;
    }
    add_notes(lines, shown, size.columns);
    if (const std::size_t more = present - shown.size(); more > 0) {
      lines.push_back(fmt::format("... and {} more", more));
    }
    return lines;
  }

 private:
  [[nodiscard]] std::string rate(std::uint64_t count) const {
    return brief(static_cast<double>(count) / elapsed_s_);
  }

  [[nodiscard]] std::ptrdiff_t census(bool inbound) const {
    return std::ranges::count(sample_.peers, inbound, &PeerSample::inbound);
  }

  [[nodiscard]] std::string cell(const LaneSample& lane, Detail detail) const {
    if (detail == Detail::initial) return lane.state == "slow" ? "~" : lane.state.substr(0, 1);
    std::string state = lane.state == "connecting" ? "conn" : lane.state;
    if (detail == Detail::state || lane.generation == 0) return state;
    if (detail == Detail::generation) return fmt::format("{}/{}", state, lane.generation);
    return fmt::format("{:<9} {:>5}", fmt::format("{}/{}", state, lane.generation),
                       rate(lane.bytes));
  }

  [[nodiscard]] Lines peer_table(std::span<const PeerSample* const> shown, Detail detail) const {
    std::vector<Row> rows = {{"PEER", "  B/s", "QUEUED", "UNACKED"}};
    for (std::size_t lane = 0; lane < sample_.lanes.size(); ++lane) {
      rows[0].push_back(fmt::format("{}{}", detail < Detail::state ? "LANE " : "", lane));
    }
    for (const PeerSample* peer : shown) {
      Row row = {fmt::format("{:<4} {}", peer->inbound ? "from" : "to", peer->peer),
                 rate(bytes_of(*peer)), brief(static_cast<double>(peer->waiting_operations)),
                 peer->inbound ? "-" : brief(static_cast<double>(peer->unacknowledged_operations))};
      for (std::size_t lane = 0; lane < sample_.lanes.size(); ++lane) {
        const LaneSample* found = lane_of(*peer, lane);
        row.push_back(found != nullptr ? cell(*found, detail) : "");
      }
      rows.push_back(std::move(row));
    }
    if (detail != Detail::initial) return tabulate(rows, 1, 4);
    for (Row& row : rows) row.erase(row.begin() + 2, row.begin() + 4);
    return tabulate(rows, 1, 2);
  }

  const Sample& sample_;
  const double elapsed_s_;
};

}  // namespace

Lines draw_frame(const Sample& grown, std::chrono::duration<double> elapsed, ScreenSize size) {
  const Frame frame(grown, elapsed.count());
  Lines lines = frame.summary();
  const auto append = [&](const Lines& table) {
    lines.emplace_back();
    lines.insert(lines.end(), table.begin(), table.end());
  };
  if (const Lines handoffs = frame.handoffs(); !handoffs.empty()) append(handoffs);
  if (const Lines troubles = frame.port_troubles(); !troubles.empty()) append(troubles);
  if (const Lines lanes = frame.lanes();
      lines.size() + lanes.size() + 3 + kFewestPeerRows <= size.rows) {
    append(lanes);
  }
  if (size.rows > lines.size() + 1)
    append(frame.peers({size.rows - lines.size() - 1, size.columns}));
  return lines;
}

}  // namespace stile::tools
