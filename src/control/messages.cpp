#include "control/messages.hpp"

#include <fmt/core.h>

#include <array>
#include <optional>

#include "values/text.hpp"

namespace stile::control {
namespace {

// In the order of their enumerators.
constexpr std::array<std::string_view, 3> kActions = {"stall", "drop", "kill"};
constexpr std::array<std::string_view, 3> kDirections = {"both", "sent", "received"};

/// Long enough for any test, and far from overflowing a clock.
constexpr std::chrono::microseconds kMaxDuration = std::chrono::hours(24 * 365);

Json encode_lane(const LaneSnapshot& lane) {
  return {{"state", name(lane.state)},
          {"fallback", lane.fallback},
          {"generation", lane.generation},
          {"unacknowledged_operations", lane.unacknowledged_operations},
          {"sent_bytes", lane.sent_bytes},
          {"last_error", lane.last_error},
          {"own_lane", lane.own_lane ? Json(*lane.own_lane) : Json()},
          {"bytes_per_second", lane.bytes_per_second},
          {"round_trip_ns", lane.round_trip.count()},
          {"streams", lane.streams}};
}

Json encode_port(const PortSnapshot& port) {
  return {{"up", port.up},
          {"fallback", port.fallback},
          {"bound", port.bound},
          {"address", port.address ? Json(port.address->to_string()) : Json()},
          {"interface", port.interface},
          {"fault", port.fault},
          {"sharing", port.sharing}};
}

Json encode_endpoint(const EndpointSnapshot& endpoint) {
  Json lanes = Json::array();
  for (const LaneSnapshot& lane : endpoint.lanes) lanes.push_back(encode_lane(lane));
  return {{"id", endpoint.id},
          {"peer", endpoint.peer.to_string()},
          {"queued_operations", endpoint.queued_operations},
          {"unacknowledged_operations", endpoint.unacknowledged_operations},
          {"error", endpoint.error ? encode_error(*endpoint.error) : Json()},
          {"lanes", std::move(lanes)},
          {"held", name(endpoint.held)},
          {"held_for_ns", endpoint.held_for.count()}};
}

Json encode_origin(const OriginSnapshot& origin) {
  Json lanes = Json::array();
  for (const InboundLaneSnapshot& lane : origin.lanes) {
    lanes.push_back({{"state", name(lane.state)},
                     {"generation", lane.generation},
                     {"received_bytes", lane.received_bytes}});
  }
  return {{"id", origin.id},
          {"peer", origin.peer.to_string()},
          {"connections", origin.connections},
          {"held_operations", origin.held_operations},
          {"kept_results", origin.kept_results},
          {"lanes", std::move(lanes)},
          {"held", origin.held}};
}

Json encode_totals(const LaneTotals& lane) {
  Json changes = Json::object();
  for (std::size_t event = 0; event < kLaneEvents; ++event) {
    changes[std::string(name(static_cast<LaneEvent>(event)))] = lane.changes[event];
  }
  return {{"sent_bytes", lane.sent_bytes},
          {"received_bytes", lane.received_bytes},
          {"changes", std::move(changes)}};
}

template <typename Enum>
bool read_choice(const Json& value, const std::array<std::string_view, 3>& names, Enum& into) {
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (value != names[index]) continue;
    into = static_cast<Enum>(index);
    return true;
  }
  return false;
}

bool read_field(std::string_view key, const Json& value, Fault& fault) {
  if (key == "action") return read_choice(value, kActions, fault.action);
  if (key == "direction") return read_choice(value, kDirections, fault.direction);
  if (key == "peer" && value.is_string()) {
    const auto peer = Address::parse(value.get<std::string>());
    if (peer) fault.peer = *peer;
    return peer.has_value();
  }
  if (!value.is_number_unsigned()) return false;
  const auto number = value.get<std::uint64_t>();
  if (key == "lane" && number < kMaxLanes) {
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

Json encode_status(const Address& address, const Snapshot& snapshot) {
  Json status = {{"address", address.to_string()},
                 {"io_threads", snapshot.io_threads},
                 {"io_threads_started", snapshot.io_threads_started},
                 {"regions", snapshot.regions},
                 {"counters", Json::object()},
                 {"endpoints", Json::array()},
                 {"origins", Json::array()}};
  for (const CounterField& field : kCounterFields) {
    status["counters"][std::string(field.name)] = snapshot.counters.*field.member;
  }
  for (const auto& endpoint : snapshot.endpoints) {
    status["endpoints"].push_back(encode_endpoint(endpoint));
  }
  for (const auto& origin : snapshot.origins) status["origins"].push_back(encode_origin(origin));
  for (const auto& lane : snapshot.lanes) status["lanes"].push_back(encode_totals(lane));
  for (const auto& port : snapshot.ports) status["ports"].push_back(encode_port(port));
  status["started_at_ns"] =
      std::chrono::nanoseconds(snapshot.started_at.time_since_epoch()).count();
  status["fence_waits"] = {{"bounds_us", WaitHistogram::kBoundsUs},
                           {"counts", snapshot.fence_waits.counts},
                           {"total_s", snapshot.fence_waits.total.count()}};
  status["endpoint_errors"] = Json::object();
  for (std::size_t code = 0; code < kErrorCodes; ++code) {
    const std::uint64_t count = snapshot.endpoint_errors[code];
    if (count > 0) status["endpoint_errors"][std::string(name(static_cast<Errc>(code)))] = count;
  }
  return status;
}

Json encode_fault(const Fault& fault) {
  Json json = {{"action", kActions.at(static_cast<std::size_t>(fault.action))}};
  if (fault.peer) json["peer"] = fault.peer->to_string();
  if (fault.lane) json["lane"] = *fault.lane;
  if (fault.duration) json["duration_us"] = fault.duration->count();
  json["direction"] = kDirections.at(static_cast<std::size_t>(fault.direction));
  json["after_bytes"] = fault.after_bytes;
  return json;
}

Result<Fault> decode_fault(const Json& json) {
  if (!json.contains("action")) return fail(Errc::invalid_argument, "a fault needs an action");
  Fault fault;
  for (const auto& [key, value] : json.items()) {
    if (read_field(key, value, fault)) continue;
    return fail(Errc::invalid_argument,
                fmt::format("the fault's {} is unknown or out of range", values::quote(key)));
  }
  return fault;
}

Json encode_error(const Error& error) {
  return {{"code", name(error.code())}, {"message", error.message()}};
}

Error decode_error(const Json& json) {
  if (!json.contains("code") || !json.contains("message") || !json["message"].is_string()) {
    return {Errc::system, "the node refused, and did not say why"};
  }
  const auto message = json["message"].get<std::string>();
  for (const Errc code : {Errc::invalid_argument, Errc::closed}) {
    if (json["code"] == name(code)) return {code, message};
  }
  return {Errc::system, message};
}

}  // namespace stile::control
