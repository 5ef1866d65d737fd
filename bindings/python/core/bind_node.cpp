#include <thread>

#include "bindings.hpp"

namespace stile::python {
namespace {

using namespace py::literals;

double to_seconds(std::chrono::duration<double> time) {
  return time.count();
}

py::dict describe(const EndpointSnapshot& endpoint) {
  py::list lanes;
  for (const LaneSnapshot& lane : endpoint.lanes) {
    lanes.append(
        py::dict("state"_a = name(lane.state), "fallback"_a = lane.fallback,
                 "generation"_a = lane.generation,
                 "unacknowledged_operations"_a = lane.unacknowledged_operations,
                 "sent_bytes"_a = lane.sent_bytes, "last_error"_a = to_text(lane.last_error),
                 "own_lane"_a = lane.own_lane, "bytes_per_second"_a = lane.bytes_per_second,
                 "round_trip"_a = to_seconds(lane.round_trip), "streams"_a = lane.streams));
  }
  return py::dict("peer"_a = endpoint.peer.to_string(),
                  "queued_operations"_a = endpoint.queued_operations,
                  "unacknowledged_operations"_a = endpoint.unacknowledged_operations,
                  "error"_a = to_exception(endpoint.error), "lanes"_a = lanes,
                  "held"_a = name(endpoint.held), "held_for"_a = to_seconds(endpoint.held_for));
}

py::dict describe(const OriginSnapshot& origin) {
  return py::dict("peer"_a = origin.peer.to_string(), "connections"_a = origin.connections,
                  "held_operations"_a = origin.held_operations,
                  "kept_results"_a = origin.kept_results, "held"_a = origin.held);
}

py::object describe(const std::optional<RdmaSnapshot>& rdma) {
  if (!rdma) return py::none();
  return py::dict("device"_a = to_text(rdma->device), "fault"_a = to_text(rdma->fault),
                  "connections"_a = rdma->connections, "failed_setups"_a = rdma->failed_setups,
                  "sent_bytes"_a = rdma->sent_bytes, "received_bytes"_a = rdma->received_bytes,
                  "copied_bytes"_a = rdma->copied_bytes);
}

py::dict describe(const PortSnapshot& port) {
  return py::dict("up"_a = port.up, "fallback"_a = port.fallback, "bound"_a = port.bound,
                  "address"_a = port.address ? port.address->to_string() : "",
                  "interface"_a = to_text(port.interface), "fault"_a = to_text(port.fault),
                  "sharing"_a = to_text(port.sharing), "rdma"_a = describe(port.rdma));
}

py::dict describe(const Snapshot& snapshot) {
  const auto by_name = [](const auto& numbers, const auto& fields) {
    py::dict named;
    for (const auto& [field, member] : fields) named[to_text(field)] = numbers.*member;
    return named;
  };
  const py::dict counters = by_name(snapshot.counters, kCounterFields);
  py::list endpoints;
  for (const auto& endpoint : snapshot.endpoints) endpoints.append(describe(endpoint));
  py::list origins;
  for (const auto& origin : snapshot.origins) origins.append(describe(origin));
  py::list ports;
  for (const auto& port : snapshot.ports) ports.append(describe(port));
  return py::dict("counters"_a = counters, "endpoints"_a = endpoints, "origins"_a = origins,
                  "regions"_a = snapshot.regions, "io_threads"_a = snapshot.io_threads,
                  "io_threads_started"_a = snapshot.io_threads_started, "ports"_a = ports,
                  "keys"_a = py::tuple(py::cast(snapshot.keys.ids)),
                  "key_file_error"_a = to_text(snapshot.keys.file_error),
                  "notifications"_a = snapshot.notifications,
                  "transfers"_a = by_name(snapshot.transfers, kTransferFields),
                  "outbox_blocks"_a = by_name(snapshot.outbox_blocks, kTransferFields),
                  "inbox"_a = by_name(snapshot.inbox, kInboxFields));
}

void inject(const OwnedNode& self, std::uint8_t action, const std::optional<std::string>& peer,
            std::optional<unsigned> lane, std::optional<std::int64_t> duration_us,
            std::uint8_t direction, std::uint64_t after_bytes) {
  Fault fault{.action = FaultAction{action},
              .lane = lane,
              .direction = FaultDirection{direction},
              .after_bytes = after_bytes};
  if (peer) fault.peer = must(Address::parse(*peer));
  if (duration_us) fault.duration = std::chrono::microseconds(*duration_us);
  must(self.node()->inject(fault));
}

/// What it still waits for, if anything.
py::object drain(OwnedNode& self, double seconds) {
  const Status drained =
      self.unlocked([&](Node& node) { return node.drain(from_seconds(seconds)); });
  if (!drained && drained.error().code() == Errc::try_again)
    return to_text(drained.error().message());
  must(drained);
  return py::none();
}

py::str lookup(OwnedNode& self, std::string_view peer, const std::string& name) {
  const Address address = must(Address::parse(peer));
  return to_text(must(self.unlocked([&](Node& node) { return node.lookup(address, name); })));
}

std::string resolve(OwnedNode& self, const std::string& host_port) {
  return must(self.unlocked([&](Node& node) { return node.resolve(host_port); })).to_string();
}

py::dict published(OwnedNode& self, std::string_view peer) {
  const Address address = must(Address::parse(peer));
  const auto entries = must(self.unlocked([&](Node& node) { return node.published(address); }));
  py::dict result;
  for (const auto& [name, value] : entries) result[to_text(name)] = to_text(value);
  return result;
}

}  // namespace

OwnedNode::OwnedNode(const Config& config)
    : bell_("node", std::make_shared<Doorbell>()), node_("node", must(Node::start(config))) {}

// A node that stops may wait for a peer, to say goodbye.
OwnedNode::~OwnedNode() {
  if (node_.closed()) return;
  std::shared_ptr<Node> node = node_.close();
  const Unlocked unlocked;
  node.reset();
}

void OwnedNode::close() {
  std::shared_ptr<Node> node = node_.close();
  if (node_.inherited()) return;
  const Unlocked unlocked;
  closing_.request_stop();
  while (calls_ != 0) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  node.reset();
}

void bind_node(py::module_& module) {
  py::class_<OwnedNode>(module, "Node")
      .def(py::init<const Config&>())
      .def("address", [](const OwnedNode& self) { return self.node()->address().to_string(); })
      .def("publish", [](const OwnedNode& self, std::string_view name,
                         std::string_view value) { must(self.node()->publish(name, value)); })
      .def("resolve", &resolve)
      .def("lookup", &lookup)
      .def("published", &published)
      .def("set_keys",
           [](const OwnedNode& self, const std::vector<ClusterKey>& keys) {
             must(self.node()->set_keys(keys));
           })
      .def("set_lane_enabled",
           [](OwnedNode& self, unsigned lane, bool enabled) {
             must(self.unlocked([&](Node& node) { return node.set_lane_enabled(lane, enabled); }));
           })
      .def("drain", &drain)
      .def("inject", &inject)
      .def("clear_faults", [](const OwnedNode& self) { self.node()->clear_faults(); })
      .def("snapshot", [](const OwnedNode& self) { return describe(self.node()->snapshot()); })
      .def("closed", [](const OwnedNode& self) { return self.node().closed(); })
      .def("close", &OwnedNode::close);
}

}  // namespace stile::python
