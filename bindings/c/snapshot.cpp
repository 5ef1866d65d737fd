#include <deque>
#include <memory>
#include <vector>

#include "boundary.hpp"
#include "objects.hpp"

using namespace stile;
using namespace stile::c;

static_assert(same(STILE_LANE_IDLE, LaneState::idle) &&
              same(STILE_LANE_CONNECTING, LaneState::connecting) &&
              same(STILE_LANE_UP, LaneState::up) && same(STILE_LANE_SILENT, LaneState::silent) &&
              same(STILE_LANE_DOWN, LaneState::down) && same(STILE_LANE_SLOW, LaneState::slow));
static_assert(same(STILE_HELD_NO, Held::no) && same(STILE_HELD_BY_TARGET, Held::by_target) &&
              same(STILE_HELD_BY_OWN_NODE, Held::by_own_node));
static_assert(same(STILE_EVENT_CONNECTED, LaneEvent::connected) &&
              same(STILE_EVENT_CLOSED, LaneEvent::closed) &&
              same(STILE_EVENT_SILENT, LaneEvent::silent) &&
              same(STILE_EVENT_DOWN, LaneEvent::down) &&
              same(STILE_EVENT_RECOVERED, LaneEvent::recovered) &&
              same(STILE_EVENT_REPLACED, LaneEvent::replaced) &&
              same(STILE_EVENT_REFUSED, LaneEvent::refused) &&
              same(STILE_EVENT_DAMAGED, LaneEvent::damaged) &&
              same(STILE_EVENT_PORT_DOWN, LaneEvent::port_down) &&
              same(STILE_EVENT_PORT_UP, LaneEvent::port_up) &&
              same(STILE_EVENT_PORT_SHARED, LaneEvent::port_shared) &&
              same(STILE_EVENT_SLOW, LaneEvent::slow) &&
              same(STILE_EVENT_NEIGHBOURS_FULL, LaneEvent::neighbours_full) &&
              same(STILE_EVENT_RDMA_FAILED, LaneEvent::rdma_failed) &&
              kLaneEvents == STILE_EVENT_RDMA_FAILED + 1);

namespace {

/// What the caller sees, followed by all that it points to. Where it can, it points into
/// the C++ snapshot.
class OwnedSnapshot : public stile_snapshot {
 public:
  explicit OwnedSnapshot(Snapshot snapshot) : stile_snapshot{}, source_(std::move(snapshot)) {
    static_cast<stile_snapshot&>(*this) = {.counters = view_each(kCounterFields),
                                           .counter_count = kCounterFields.size(),
                                           .endpoints = view_each(source_.endpoints),
                                           .endpoint_count = source_.endpoints.size(),
                                           .origins = view_each(source_.origins),
                                           .origin_count = source_.origins.size(),
                                           .regions = source_.regions,
                                           .io_threads = source_.io_threads,
                                           .io_threads_started = source_.io_threads_started,
                                           .started_at_unix_ns = unix_ns(source_.started_at),
                                           .lanes = view_each(source_.lanes),
                                           .lane_count = source_.lanes.size(),
                                           .fence_waits = view(source_.fence_waits),
                                           .endpoint_errors = source_.endpoint_errors.data(),
                                           .ports = view_each(source_.ports),
                                           .port_count = source_.ports.size(),
                                           .notifications = source_.notifications};
  }

 private:
  stile_counter view(const CounterField& field) {
    return {keep(field.name), source_.counters.*field.member};
  }

  static stile_histogram view(const WaitHistogram& waits) {
    return {.bounds_us = WaitHistogram::kBoundsUs.data(),
            .bound_count = WaitHistogram::kBoundsUs.size(),
            .counts = waits.counts.data(),
            .total_s = waits.total.count()};
  }

  static stile_lane_totals view(const LaneTotals& lane) {
    return {lane.sent_bytes, lane.received_bytes, lane.changes.data()};
  }

  static stile_lane_snapshot view(const LaneSnapshot& lane) {
    return {.state = static_cast<stile_lane_state>(lane.state),
            .fallback = lane.fallback,
            .generation = lane.generation,
            .unacknowledged_operations = lane.unacknowledged_operations,
            .sent_bytes = lane.sent_bytes,
            .last_error = lane.last_error.c_str(),
            .own_lane = lane.own_lane ? static_cast<int>(*lane.own_lane) : -1,
            .bytes_per_second = lane.bytes_per_second,
            .round_trip_ns = lane.round_trip.count(),
            .streams = lane.streams};
  }

  static stile_rdma_snapshot view(const RdmaSnapshot& rdma) {
    return {.device = rdma.device.c_str(),
            .fault = rdma.fault.c_str(),
            .connections = rdma.connections,
            .failed_setups = rdma.failed_setups,
            .sent_bytes = rdma.sent_bytes,
            .received_bytes = rdma.received_bytes,
            .copied_bytes = rdma.copied_bytes};
  }

  stile_port_snapshot view(const PortSnapshot& port) {
    return {.up = port.up,
            .fallback = port.fallback,
            .bound = port.bound,
            .address = port.address ? keep(port.address->to_string()) : "",
            .interface_name = port.interface.c_str(),
            .fault = port.fault.c_str(),
            .sharing = port.sharing.c_str(),
            .rdma = port.rdma ? view_each(std::span(&*port.rdma, 1)) : nullptr};
  }

  static stile_inbound_lane_snapshot view(const InboundLaneSnapshot& lane) {
    return {static_cast<stile_lane_state>(lane.state), lane.generation, lane.received_bytes};
  }

  stile_endpoint_snapshot view(const EndpointSnapshot& endpoint) {
    const std::optional<Error>& error = endpoint.error;
    return {.id = endpoint.id,
            .peer = keep(endpoint.peer.to_string()),
            .queued_operations = endpoint.queued_operations,
            .unacknowledged_operations = endpoint.unacknowledged_operations,
            .error = static_cast<stile_status>(error ? error->code() : Errc::ok),
            .error_message = error ? keep(error->message()) : "",
            .lanes = view_each(endpoint.lanes),
            .lane_count = endpoint.lanes.size(),
            .fence_waits = view(endpoint.fence_waits),
            .held = static_cast<stile_held>(endpoint.held),
            .held_for_ns = endpoint.held_for.count()};
  }

  stile_origin_snapshot view(const OriginSnapshot& origin) {
    return {.id = origin.id,
            .peer = keep(origin.peer.to_string()),
            .connections = origin.connections,
            .held_operations = origin.held_operations,
            .kept_results = origin.kept_results,
            .lanes = view_each(origin.lanes),
            .lane_count = origin.lanes.size(),
            .held = origin.held};
  }

  template <typename Items>
  auto view_each(const Items& items) -> const decltype(this->view(items[0]))* {
    const auto views = std::make_shared<std::vector<decltype(view(items[0]))>>();
    for (const auto& item : items) views->push_back(view(item));
    arrays_.push_back(views);
    return views->data();
  }

  const char* keep(std::string_view text) { return texts_.emplace_back(text).c_str(); }

  const Snapshot source_;
  std::vector<std::shared_ptr<void>> arrays_;
  std::deque<std::string> texts_;  // A deque moves nothing as it grows.
};

}  // namespace

const char* stile_lane_state_name(stile_lane_state state) {
  return is_up_to(LaneState::slow, state) ? name(static_cast<LaneState>(state)).data() : "unknown";
}

const char* stile_lane_event_name(stile_lane_event event) {
  return is_up_to(LaneEvent::rdma_failed, event) ? name(static_cast<LaneEvent>(event)).data()
                                                 : "unknown";
}

const char* stile_held_name(stile_held held) {
  return is_up_to(Held::by_own_node, held) ? name(static_cast<Held>(held)).data() : "unknown";
}

stile_status stile_node_snapshot(const stile_node* node, stile_snapshot** snapshot) {
  return guard({node, cleared(snapshot)}, [&] {
    *snapshot = new OwnedSnapshot(node->node.snapshot());
    return Status();
  });
}

stile_status stile_snapshot_counter(const stile_snapshot* snapshot, const char* name,
                                    uint64_t* value) {
  return guard({snapshot, name, value}, [&]() -> stile_status {
    for (const stile_counter& counter : std::span(snapshot->counters, snapshot->counter_count)) {
      if (std::string_view(counter.name) != name) continue;
      *value = counter.value;
      return STILE_OK;
    }
    return report(STILE_NOT_FOUND, {"there is no counter named ", name});
  });
}

void stile_snapshot_free(stile_snapshot* snapshot) {
  delete static_cast<OwnedSnapshot*>(snapshot);
}
