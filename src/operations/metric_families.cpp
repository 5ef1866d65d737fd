#include "operations/metric_families.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <map>

namespace stile::operations {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricFamily;
using prometheus::MetricType;
using Families = std::vector<MetricFamily>;
using Ports = std::vector<PortSnapshot>;
using Labels = std::vector<ClientMetric::Label>;

struct CounterHelp {
  std::uint64_t Counters::*member;
  const char* help;  ///< Null if it is not exported.
};

constexpr auto kCounterHelp = std::to_array<CounterHelp>({
    {&Counters::operations, "Puts, gets and atomics issued here that have an outcome."},
    {&Counters::errors, "Operations issued here that failed."},
    {&Counters::fences, "Fences issued here, other than empty ones."},
    {&Counters::payload_bytes, "Bytes of puts and gets, the first time they were sent."},
    {&Counters::reissued_bytes, "Bytes of puts and gets that were sent again."},
    {&Counters::reissued_operations, "Operations that were sent again."},
    {&Counters::lent_bytes, "Always zero: no page is lent to the kernel any more."},
    {&Counters::lanes_replaced, "Lanes that came up again after losing a connection."},
    {&Counters::peer_failures, "Times that an endpoint got peer_failed or peer_restarted."},
    {&Counters::applied_operations, "Peers' operations applied here, by pieces of 64 KiB."},
    {&Counters::applied_bytes, "Bytes of peers' operations applied here."},
    {&Counters::staged_bytes, "Bytes that came ahead of their fence and were copied aside."},
    {&Counters::duplicates_dropped, "Copies of operations that were not applied again."},
    {&Counters::connections_refused, "Connections ended for a bad handshake or frame."},
    {&Counters::seals_broken, "Always zero: no peer lends pages to its kernel any more."},
    {&Counters::control_frames, "Frames sent that were neither operations nor results."},
    {&Counters::allocation_failures, "Times that the node gave something up for want of memory."},
    {&Counters::damaged_connections, "Connections ended because bytes changed on their way."},
    {&Counters::holds, "Times that an endpoint began to wait for a peer to read notifications."},
    {&Counters::hedges, "Times that a lane's work was sent again while its connection lived."},
    {&Counters::hedges_refused, nullptr},
    {&Counters::streams_opened, "Extra connections that were opened to put more cores on a train."},
    {&Counters::referenced_bytes, "Payload offered for a peer to read from this node's memory."},
    {&Counters::pulled_bytes, "Payload that this node read from a peer's memory."},
});
static_assert(std::ranges::equal(kCounterHelp, kCounterFields, {}, &CounterHelp::member,
                                 &CounterField::member),
              "every counter needs its help, in the order of kCounterFields");

constexpr std::array kOutboundStates = {LaneState::idle,   LaneState::connecting, LaneState::up,
                                        LaneState::silent, LaneState::down,       LaneState::slow};
constexpr std::array kInboundStates = {LaneState::idle, LaneState::up, LaneState::down};

MetricFamily& family(Families& all, MetricType type, std::string_view name, const char* help) {
  const std::string_view suffix = type == MetricType::Counter ? "_total" : "";
  return all.emplace_back(MetricFamily{fmt::format("stile_{}{}", name, suffix), help, type});
}

template <typename Number>
void add(MetricFamily& to, Number value, Labels labels = {}) {
  ClientMetric& metric = to.metric.emplace_back(ClientMetric{.label = std::move(labels)});
  metric.counter.value = metric.gauge.value = static_cast<double>(value);
}

template <typename Peer>
std::uint64_t sum(const std::vector<Peer>& peers, std::uint64_t Peer::*member) {
  std::uint64_t total = 0;
  for (const Peer& peer : peers) total += peer.*member;
  return total;
}

void add_counters(Families& all, const Snapshot& snapshot) {
  for (std::size_t at = 0; at < kCounterFields.size(); ++at) {
    if (kCounterHelp[at].help == nullptr) continue;
    add(family(all, MetricType::Counter, kCounterFields[at].name, kCounterHelp[at].help),
        snapshot.counters.*kCounterFields[at].member);
  }
  auto& errors = family(all, MetricType::Counter, "endpoint_errors",
                        "Errors that stuck to an endpoint, and rejected transfers and blocks.");
  // The codes before it are for calls that were refused.
  for (auto at = static_cast<std::size_t>(Errc::bad_key); at < kErrorCodes; ++at) {
    const auto code = static_cast<Errc>(at);
    if (code == Errc::cancelled) continue;
    add(errors, snapshot.endpoint_errors[at], {{"code", std::string(name(code))}});
  }
}

void add_histogram(Families& all, std::string_view name, const char* help,
                   const WaitHistogram& waits) {
  ClientMetric::Histogram histogram{.sample_sum = waits.total.count()};
  for (std::size_t at = 0; at < waits.counts.size(); ++at) {
    histogram.sample_count += waits.counts[at];
    const double bound_s = at < WaitHistogram::kBoundsUs.size()
                               ? WaitHistogram::kBoundsUs[at] / 1e6
                               : std::numeric_limits<double>::infinity();
    histogram.bucket.push_back({histogram.sample_count, bound_s});
  }
  family(all, MetricType::Histogram, name, help)
      .metric.push_back({.histogram = std::move(histogram)});
}

void add_gauges(Families& all, const Snapshot& snapshot) {
  const auto gauge = [&](std::string_view name, const char* help, auto value) {
    add(family(all, MetricType::Gauge, name, help), value);
  };
  std::uint64_t deepest = 0;
  std::uint64_t failed = 0;
  for (const EndpointSnapshot& endpoint : snapshot.endpoints) {
    deepest = std::max(deepest, endpoint.queued_operations + endpoint.unacknowledged_operations);
    failed += endpoint.error ? 1 : 0;
  }
  gauge("queued_operations", "Operations that have not been sent yet.",
        sum(snapshot.endpoints, &EndpointSnapshot::queued_operations));
  gauge("unacknowledged_operations", "Operations that were sent and have no answer yet.",
        sum(snapshot.endpoints, &EndpointSnapshot::unacknowledged_operations));
  gauge("deepest_queue_operations", "The most that any one endpoint has of those two.", deepest);
  gauge("held_operations", "Peers' operations that wait here for their fence.",
        sum(snapshot.origins, &OriginSnapshot::held_operations));
  gauge("waiting_notifications", "Notifications that the application has yet to take.",
        snapshot.notifications);
  gauge("held_endpoints", "Endpoints that wait for a peer to read notifications.",
        std::ranges::count(snapshot.endpoints, Held::by_target, &EndpointSnapshot::held));
  gauge("endpoints_awaiting_admission", "Endpoints whose work this overloaded node holds back.",
        std::ranges::count(snapshot.endpoints, Held::by_own_node, &EndpointSnapshot::held));
  gauge("endpoints", "Endpoints that are open.", snapshot.endpoints.size());
  gauge("failed_endpoints", "Endpoints that have an error, and await reset().", failed);
  gauge("origins", "Peers' endpoints that this node remembers.", snapshot.origins.size());
  gauge("regions", "Regions that are registered.", snapshot.regions);
  gauge("start_time_seconds", "When the node started, since the Unix epoch.",
        std::chrono::duration<double>(snapshot.started_at.time_since_epoch()).count());
}

void add_work(Families& all, std::string_view name, const TransferCounts& counts, const char* help,
              const char* ended_help) {
  if (!counts.any()) return;
  auto& states = family(all, MetricType::Gauge, name, help);
  add(states, counts.moving, {{"state", "moving"}});
  add(states, counts.held, {{"state", "held"}});
  add(states, counts.retrying, {{"state", "retrying"}});
  auto& ended = family(all, MetricType::Counter, fmt::format("{}_done", name), ended_help);
  add(ended, counts.succeeded, {{"outcome", "ok"}});
  add(ended, counts.failed, {{"outcome", "failed"}});
}

void add_inbox(Families& all, const InboxStatus& inbox) {
  if (inbox.slots == 0) return;
  auto& slots = family(all, MetricType::Gauge, "inbox_slots", "The inbox's slots, by their use.");
  add(slots, inbox.slots - inbox.claimed - inbox.ready - inbox.taken, {{"state", "free"}});
  add(slots, inbox.claimed, {{"state", "claimed"}});
  add(slots, inbox.ready, {{"state", "ready"}});
  add(slots, inbox.taken, {{"state", "taken"}});
  add(family(all, MetricType::Gauge, "inbox_held_senders", "Outboxes that wait for a slot here."),
      inbox.held_senders);
  const auto counter = [&](std::string_view name, const char* help, std::uint64_t value) {
    add(family(all, MetricType::Counter, name, help), value);
  };
  counter("inbox_blocks", "Blocks that have arrived in the inbox.", inbox.arrived_blocks);
  counter("inbox_bytes", "Bytes of blocks that have arrived in the inbox.", inbox.arrived_bytes);
  counter("inbox_revoked_slots", "Slots taken back from senders that were idle or silent.",
          inbox.revoked_slots);
}

Labels lane_labels(const Ports& ports, std::size_t lane, const Labels& more = {}) {
  const bool fallback = lane >= ports.size() || ports[lane].fallback;
  Labels labels = {{"lane", std::to_string(lane)}, {"kind", fallback ? "fallback" : "fabric"}};
  labels.insert(labels.end(), more.begin(), more.end());
  return labels;
}

bool has_lane(const EndpointSnapshot& endpoint, std::size_t lane, LaneState state) {
  return std::ranges::any_of(endpoint.lanes, [&](const LaneSnapshot& each) {
    return each.own_lane == lane && each.state == state;
  });
}

bool has_lane(const OriginSnapshot& origin, std::size_t lane, LaneState state) {
  return lane < origin.lanes.size() && origin.lanes[lane].state == state;
}

std::string peer_of(const EndpointSnapshot& endpoint) {
  return endpoint.peer.lanes.empty() ? "" : endpoint.peer.lanes.front().socket.to_string();
}

std::string peer_of(const OriginSnapshot& origin) {
  return origin.peer.to_string();
}

template <typename Member>
using ByPeer = std::map<std::string, std::vector<const Member*>>;

/// A peer counts once, however many endpoints lead to it or come from it.
template <typename Member>
ByPeer<Member> by_peer(const std::vector<Member>& members) {
  ByPeer<Member> peers;
  for (const Member& member : members) peers[peer_of(member)].push_back(&member);
  return peers;
}

void add_lane_states(Families& all, const Snapshot& snapshot) {
  auto& states = family(all, MetricType::Gauge, "lanes", "Peers that have a lane in a state.");
  const auto count = [&](const char* direction, const auto& peers, const auto& possible) {
    for (std::size_t lane = 0; lane < snapshot.lanes.size(); ++lane) {
      for (const LaneState state : possible) {
        const auto is_in_state = [&](const auto& peer) {
          const auto has = [&](LaneState wanted) {
            return std::ranges::any_of(
                peer.second, [&](const auto* each) { return has_lane(*each, lane, wanted); });
          };
          // Endpoints with little work each use a lane of their own choice.
          return has(state) &&
                 (state != LaneState::idle || std::ranges::count_if(possible, has) == 1);
        };
        add(states, std::ranges::count_if(peers, is_in_state),
            lane_labels(snapshot.ports, lane,
                        {{"direction", direction}, {"state", std::string(name(state))}}));
      }
    }
  };
  count("out", by_peer(snapshot.endpoints), kOutboundStates);
  count("in", by_peer(snapshot.origins), kInboundStates);
}

double median(std::vector<double> known) {
  if (known.empty()) return 0;
  const auto middle = known.begin() + std::ssize(known) / 2;
  std::ranges::nth_element(known, middle);
  return *middle;
}

/// Over the peers that have an estimate for our lane, so that one odd peer does not move it.
double median(const ByPeer<EndpointSnapshot>& peers, std::size_t lane,
              double (*estimate)(const LaneSnapshot&)) {
  std::vector<double> known;
  for (const auto& peer : peers) {
    std::vector<double> its_own;
    for (const EndpointSnapshot* endpoint : peer.second) {
      for (const LaneSnapshot& each : endpoint->lanes) {
        if (each.own_lane == lane && estimate(each) > 0) its_own.push_back(estimate(each));
      }
    }
    if (!its_own.empty()) known.push_back(median(std::move(its_own)));
  }
  return median(std::move(known));
}

void add_lane_estimates(Families& all, const Snapshot& snapshot) {
  const auto peers = by_peer(snapshot.endpoints);
  const auto gauge = [&](std::string_view name, const char* help, auto estimate) {
    auto& medians = family(all, MetricType::Gauge, name, help);
    for (std::size_t lane = 0; lane < snapshot.lanes.size(); ++lane) {
      add(medians, median(peers, lane, estimate), lane_labels(snapshot.ports, lane));
    }
  };
  gauge("lane_bytes_per_second", "What a lane can deliver to the median peer; 0 if not known.",
        [](const LaneSnapshot& lane) { return static_cast<double>(lane.bytes_per_second); });
  gauge("lane_round_trip_seconds", "A lane's round trip to the median peer; 0 if not known.",
        [](const LaneSnapshot& lane) {
          return std::chrono::duration<double>(lane.round_trip).count();
        });
}

void add_ports(Families& all, const Ports& ports) {
  auto& up = family(all, MetricType::Gauge, "port_up",
                    "Whether the lane's port on this machine has a carrier and an address.");
  for (std::size_t lane = 0; lane < ports.size(); ++lane) {
    add(up, ports[lane].up, lane_labels(ports, lane));
  }
  auto& shared = family(all, MetricType::Gauge, "port_shared",
                        "Whether the lane's bytes may take the same card as another's.");
  for (std::size_t lane = 0; lane < ports.size(); ++lane) {
    add(shared, !ports[lane].sharing.empty(), lane_labels(ports, lane));
  }
}

void add_rdma(Families& all, const Ports& ports) {
  if (std::ranges::none_of(ports, [](const auto& port) { return port.rdma.has_value(); })) return;
  const auto each_lane = [&](MetricType type, std::string_view name, const char* help,
                             std::uint64_t RdmaSnapshot::*member) {
    auto& values = family(all, type, name, help);
    for (std::size_t lane = 0; lane < ports.size(); ++lane) {
      if (ports[lane].rdma) add(values, *ports[lane].rdma.*member, lane_labels(ports, lane));
    }
  };
  each_lane(MetricType::Gauge, "rdma_queue_pairs", "A lane's connections that use RDMA.",
            &RdmaSnapshot::connections);
  each_lane(MetricType::Counter, "rdma_failed_setups", "Connections that could not have RDMA.",
            &RdmaSnapshot::failed_setups);
  each_lane(MetricType::Counter, "rdma_sent_bytes", "All that a lane has sent by RDMA.",
            &RdmaSnapshot::sent_bytes);
  each_lane(MetricType::Counter, "rdma_received_bytes", "All that a lane has received by RDMA.",
            &RdmaSnapshot::received_bytes);
  each_lane(MetricType::Counter, "rdma_copied_bytes", "Of that, what the CPU copied into place.",
            &RdmaSnapshot::copied_bytes);
}

void add_lane_totals(Families& all, const Ports& ports, const std::vector<LaneTotals>& lanes) {
  const auto bytes = [&](std::string_view name, const char* help, auto member) {
    auto& total = family(all, MetricType::Counter, name, help);
    for (std::size_t lane = 0; lane < lanes.size(); ++lane) {
      add(total, lanes[lane].*member, lane_labels(ports, lane));
    }
  };
  bytes("lane_sent_bytes", "Payload of operations and of replies, reissues included.",
        &LaneTotals::sent_bytes);
  bytes("lane_received_bytes", "Frames and payload from origins on a lane.",
        &LaneTotals::received_bytes);

  auto& changes = family(all, MetricType::Counter, "lane_changes",
                         "Changes in a lane, to or from any peer, whether logged or not.");
  for (std::size_t lane = 0; lane < lanes.size(); ++lane) {
    for (std::size_t event = 0; event < kLaneEvents; ++event) {
      if (LaneEvent(event) == LaneEvent::rdma_failed) continue;  // It has rdma_failed_setups.
      add(changes, lanes[lane].changes[event],
          lane_labels(ports, lane, {{"event", std::string(name(static_cast<LaneEvent>(event)))}}));
    }
  }
}

}  // namespace

Families metric_families(const Snapshot& snapshot, std::uint64_t fallback_bytes,
                         const WaitHistogram& transfer_times) {
  Families all;
  add_counters(all, snapshot);
  add(family(all, MetricType::Counter, "fallback_sent_bytes",
             "Payload sent where the dialled end is a fallback, reissues included."),
      fallback_bytes);
  add_histogram(all, "fence_wait_seconds",
                "From taking a fence or release until all before it was known to be applied.",
                snapshot.fence_waits);
  if (snapshot.transfers.any()) {
    add_histogram(all, "transfer_seconds", "From a transfer's start to its outcome, good or bad.",
                  transfer_times);
  }
  add_gauges(all, snapshot);
  add_work(all, "transfers", snapshot.transfers, "Transfers started here that are not done.",
           "Transfers started here that have an outcome.");
  add_work(all, "outbox_blocks", snapshot.outbox_blocks, "Blocks sent from here that are not done.",
           "Blocks sent from here that have an outcome.");
  add_inbox(all, snapshot.inbox);
  add_lane_states(all, snapshot);
  add_lane_estimates(all, snapshot);
  add_ports(all, snapshot.ports);
  add_rdma(all, snapshot.ports);
  add_lane_totals(all, snapshot.ports, snapshot.lanes);
  return all;
}

}  // namespace stile::operations
