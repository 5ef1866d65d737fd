#include <deque>
#include <vector>

#include "boundary.hpp"
#include "objects.hpp"

using namespace stile;
using namespace stile::c;

static_assert(same(STILE_LANE_IDLE, LaneState::idle) &&
              same(STILE_LANE_CONNECTING, LaneState::connecting) &&
              same(STILE_LANE_UP, LaneState::up) && same(STILE_LANE_SILENT, LaneState::silent) &&
              same(STILE_LANE_DOWN, LaneState::down));

namespace {

/// What the caller sees, followed by all that it points to.
class OwnedSnapshot : public stile_snapshot {
 public:
  explicit OwnedSnapshot(const Snapshot& snapshot) : stile_snapshot{} {
    for (const auto& [name, member] : kCounterFields) {
      counters_.push_back({keep(name), snapshot.counters.*member});
    }
    for (const EndpointSnapshot& endpoint : snapshot.endpoints) add(endpoint);
    for (const OriginSnapshot& origin : snapshot.origins) {
      origins_.push_back({.peer = keep(origin.peer.to_string()),
                          .connections = origin.connections,
                          .held_operations = origin.held_operations,
                          .kept_results = origin.kept_results});
    }
    static_cast<stile_snapshot&>(*this) = {.counters = counters_.data(),
                                           .counter_count = counters_.size(),
                                           .endpoints = endpoints_.data(),
                                           .endpoint_count = endpoints_.size(),
                                           .origins = origins_.data(),
                                           .origin_count = origins_.size(),
                                           .regions = snapshot.regions,
                                           .io_threads = snapshot.io_threads};
  }

 private:
  const char* keep(std::string_view text) { return texts_.emplace_back(text).c_str(); }

  void add(const EndpointSnapshot& endpoint) {
    std::vector<stile_lane_snapshot>& lanes = lanes_.emplace_back();
    for (const LaneSnapshot& lane : endpoint.lanes) {
      lanes.push_back({.state = static_cast<stile_lane_state>(lane.state),
                       .fallback = lane.fallback,
                       .generation = lane.generation,
                       .unacknowledged_operations = lane.unacknowledged_operations,
                       .sent_bytes = lane.sent_bytes,
                       .last_error = keep(lane.last_error)});
    }
    const std::optional<Error>& error = endpoint.error;
    endpoints_.push_back({.peer = keep(endpoint.peer.to_string()),
                          .queued_operations = endpoint.queued_operations,
                          .unacknowledged_operations = endpoint.unacknowledged_operations,
                          .error = static_cast<stile_status>(error ? error->code() : Errc::ok),
                          .error_message = error ? keep(error->message()) : "",
                          .lanes = lanes.data(),
                          .lane_count = lanes.size()});
  }

  std::vector<stile_counter> counters_;
  std::vector<stile_endpoint_snapshot> endpoints_;
  std::vector<stile_origin_snapshot> origins_;
  // A deque moves nothing as it grows.
  std::deque<std::vector<stile_lane_snapshot>> lanes_;
  std::deque<std::string> texts_;
};

}  // namespace

const char* stile_lane_state_name(stile_lane_state state) {
  return is_up_to(LaneState::down, state) ? name(static_cast<LaneState>(state)).data() : "unknown";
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
