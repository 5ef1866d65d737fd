#include "control/messages.hpp"

#include <fmt/core.h>

#include <array>
#include <functional>

#include "values/text.hpp"

namespace stile::control {
namespace {

// In the order of their enumerators.
constexpr std::array<std::string_view, 3> kActions = {"stall", "drop", "kill"};
constexpr std::array<std::string_view, 3> kDirections = {"both", "sent", "received"};

/// Long enough for any test, and far from overflowing a clock.
constexpr std::chrono::microseconds kMaxDuration = std::chrono::hours(24 * 365);

JsonText encode_lane(const LaneSnapshot& lane) {
  return JsonText::object({{"state", name(lane.state)},
                           {"fallback", lane.fallback},
                           {"generation", lane.generation},
                           {"unacknowledged_operations", lane.unacknowledged_operations},
                           {"sent_bytes", lane.sent_bytes},
                           {"last_error", lane.last_error},
                           {"own_lane", lane.own_lane ? JsonText(*lane.own_lane) : JsonText()},
                           {"bytes_per_second", lane.bytes_per_second},
                           {"round_trip_ns", lane.round_trip.count()},
                           {"streams", lane.streams}});
}

JsonText encode_rdma(const RdmaSnapshot& rdma) {
  return JsonText::object({{"device", rdma.device},
                           {"fault", rdma.fault},
                           {"connections", rdma.connections},
                           {"failed_setups", rdma.failed_setups},
                           {"sent_bytes", rdma.sent_bytes},
                           {"received_bytes", rdma.received_bytes},
                           {"copied_bytes", rdma.copied_bytes}});
}

JsonText encode_port(const PortSnapshot& port) {
  return JsonText::object(
      {{"up", port.up},
       {"fallback", port.fallback},
       {"bound", port.bound},
       {"address", port.address ? JsonText(port.address->to_string()) : JsonText()},
       {"interface", port.interface},
       {"fault", port.fault},
       {"sharing", port.sharing},
       {"rdma", port.rdma ? encode_rdma(*port.rdma) : JsonText()}});
}

JsonText encode_endpoint(const EndpointSnapshot& endpoint) {
  return JsonText::object({{"id", endpoint.id},
                           {"peer", endpoint.peer.to_string()},
                           {"queued_operations", endpoint.queued_operations},
                           {"unacknowledged_operations", endpoint.unacknowledged_operations},
                           {"error", endpoint.error ? encode_error(*endpoint.error) : JsonText()},
                           {"lanes", JsonText::array(endpoint.lanes, encode_lane)},
                           {"held", name(endpoint.held)},
                           {"held_for_ns", endpoint.held_for.count()}});
}

JsonText encode_inbound_lane(const InboundLaneSnapshot& lane) {
  return JsonText::object({{"state", name(lane.state)},
                           {"generation", lane.generation},
                           {"received_bytes", lane.received_bytes}});
}

JsonText encode_origin(const OriginSnapshot& origin) {
  return JsonText::object({{"id", origin.id},
                           {"peer", origin.peer.to_string()},
                           {"connections", origin.connections},
                           {"held_operations", origin.held_operations},
                           {"kept_results", origin.kept_results},
                           {"lanes", JsonText::array(origin.lanes, encode_inbound_lane)},
                           {"held", origin.held}});
}

JsonText encode_totals(const LaneTotals& lane) {
  JsonText changes = JsonText::object();
  for (std::size_t event = 0; event < kLaneEvents; ++event) {
    changes.add(name(static_cast<LaneEvent>(event)), lane.changes[event]);
  }
  return JsonText::object({{"sent_bytes", lane.sent_bytes},
                           {"received_bytes", lane.received_bytes},
                           {"changes", changes}});
}

template <typename Enum>
bool read_choice(const JsonValue& value, const std::array<std::string_view, 3>& names, Enum& into) {
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (value.string != names[index]) continue;
    into = static_cast<Enum>(index);
    return true;
  }
  return false;
}

bool read_field(std::string_view key, const JsonValue& value, Fault& fault) {
  if (key == "action") return read_choice(value, kActions, fault.action);
  if (key == "direction") return read_choice(value, kDirections, fault.direction);
  if (key == "peer" && value.kind == JsonValue::Kind::string) {
    const auto peer = Address::parse(value.string);
    if (peer) fault.peer = *peer;
    return peer.has_value();
  }
  if (value.kind != JsonValue::Kind::natural) return false;
  const std::uint64_t number = value.natural;
  if (key == "lane" && number <= kMaxLanes) {
    fault.lane = static_cast<unsigned>(number);
  } else if (key == "duration_us" && number <= std::uint64_t{kMaxDuration.count()}) {
    fault.duration = std::chrono::microseconds(number);
  } else if (key == "after_bytes") {
    fault.after_bytes = number;
  } else {
    return false;
  }
  return true;
}

}  // namespace

JsonText encode_status(const Address& address, const Snapshot& snapshot) {
  const auto encode = [](const auto& numbers, const auto& fields) {
    JsonText json = JsonText::object();
    for (const auto& [field, member] : fields) json.add(field, numbers.*member);
    return json;
  };
  JsonText errors = JsonText::object();
  for (std::size_t code = 0; code < kErrorCodes; ++code) {
    const std::uint64_t count = snapshot.endpoint_errors[code];
    if (count > 0) errors.add(name(static_cast<Errc>(code)), count);
  }
  const JsonText fence_waits =
      JsonText::object({{"bounds_us", JsonText::array(WaitHistogram::kBoundsUs, std::identity())},
                        {"counts", JsonText::array(snapshot.fence_waits.counts, std::identity())},
                        {"total_s", snapshot.fence_waits.total.count()}});
  const std::chrono::nanoseconds started_at = snapshot.started_at.time_since_epoch();
  return JsonText::object({{"address", address.to_string()},
                           {"io_threads", snapshot.io_threads},
                           {"io_threads_started", snapshot.io_threads_started},
                           {"keys", JsonText::array(snapshot.keys.ids, std::identity())},
                           {"key_file_error", snapshot.keys.file_error},
                           {"regions", snapshot.regions},
                           {"notifications", snapshot.notifications},
                           {"transfers", encode(snapshot.transfers, kTransferFields)},
                           {"outbox_blocks", encode(snapshot.outbox_blocks, kTransferFields)},
                           {"inbox", encode(snapshot.inbox, kInboxFields)},
                           {"counters", encode(snapshot.counters, kCounterFields)},
                           {"endpoints", JsonText::array(snapshot.endpoints, encode_endpoint)},
                           {"origins", JsonText::array(snapshot.origins, encode_origin)},
                           {"lanes", JsonText::array(snapshot.lanes, encode_totals)},
                           {"ports", JsonText::array(snapshot.ports, encode_port)},
                           {"started_at_ns", started_at.count()},
                           {"fence_waits", fence_waits},
                           {"endpoint_errors", errors}});
}

JsonText encode_fault(const Fault& fault) {
  JsonText json =
      JsonText::object({{"action", kActions.at(static_cast<std::size_t>(fault.action))}});
  if (fault.peer) json.add("peer", fault.peer->to_string());
  if (fault.lane) json.add("lane", *fault.lane);
  if (fault.duration) json.add("duration_us", fault.duration->count());
  json.add("direction", kDirections.at(static_cast<std::size_t>(fault.direction)));
  json.add("after_bytes", fault.after_bytes);
  return json;
}

Result<Fault> decode_fault(const JsonValue& json) {
  if (!json["action"].exists()) return fail(Errc::invalid_argument, "a fault needs an action");
  Fault fault;
  for (const JsonValue& field : json.children) {
    if (read_field(field.key, field, fault)) continue;
    return fail(Errc::invalid_argument,
                fmt::format("the fault's {} is unknown or out of range", values::quote(field.key)));
  }
  return fault;
}

JsonText encode_error(const Error& error) {
  return JsonText::object({{"code", name(error.code())}, {"message", error.message()}});
}

Error decode_error(const JsonValue& json) {
  if (!json["code"].exists() || json["message"].kind != JsonValue::Kind::string) {
    return {Errc::system, "the node refused, and did not say why"};
  }
  const std::string& message = json["message"].string;
  for (const Errc code : {Errc::invalid_argument, Errc::closed, Errc::try_again}) {
    if (json["code"].string == name(code)) return {code, message};
  }
  return {Errc::system, message};
}

}  // namespace stile::control
