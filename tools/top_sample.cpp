#include "top_sample.hpp"

#include <fmt/core.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>

namespace stile::tools {
namespace {

using Json = nlohmann::json;

/// `last_error` is about an earlier connection if this one lives.
std::string describe_trouble(const Json& lane) {
  const std::string state = lane.at("state");
  if (state == "slow") {
    return fmt::format("slow, {:.1f} MB/s, round trip {:.1f} ms",
                       lane.at("bytes_per_second").get<double>() / 1e6,
                       lane.at("round_trip_ns").get<double>() / 1e6);
  }
  const std::string error = state == "silent" ? "" : lane.value("last_error", "");
  return error.empty() ? state : error;
}

PeerSample parse_peer(const Json& json, bool inbound) {
  const std::string address = json.at("peer");
  PeerSample peer{
      .inbound = inbound,
      .id = json.at("id"),
      .peer = address.substr(0, address.find(',')),
      .waiting_operations = json.at(inbound ? "held_operations" : "queued_operations"),
      .unacknowledged_operations = json.value("unacknowledged_operations", std::uint64_t{0})};
  if (!inbound && !json.at("error").is_null()) {
    peer.failed = true;
    peer.trouble = json.at("error").at("code");
  }
  for (const Json& lane : json.at("lanes")) {
    const std::string state = lane.at("state");
    if (!inbound && lane.at("own_lane").is_null()) continue;
    const std::size_t own_lane = lane.value("own_lane", peer.lanes.size());
    if (peer.trouble.empty() && state != "up" && state != "idle") {
      peer.trouble = fmt::format("lane {}: {}", own_lane, describe_trouble(lane));
    }
    peer.lanes.push_back({state, lane.at("generation"),
                          lane.at(inbound ? "received_bytes" : "sent_bytes"), own_lane});
  }
  if (peer.trouble.empty() && json.at("held") == "by_target") peer.trouble = "notifications unread";
  return peer;
}

PortSample parse_port(const Json& json) {
  PortSample port{.fallback = json.at("fallback")};
  if (json.at("up") == false) {
    port.trouble = "port down: " + json.at("fault").get<std::string>();
  } else if (!json.at("sharing").get<std::string>().empty()) {
    port.trouble = "shares a card: see stile status";
  }
  const Json rdma = json.value("rdma", Json());
  port.rdma = !rdma.is_null();
  if (port.rdma && port.trouble.empty()) port.trouble = rdma.at("fault");
  return port;
}

}  // namespace

Result<Sample> parse_sample(std::string_view status) {
  Sample sample{.at = std::chrono::steady_clock::now()};
  try {
    const Json json = Json::parse(status);
    const auto address = Address::parse(json.at("address").get<std::string>());
    if (!address) return tl::unexpected(address.error());
    sample.address = *address;
    sample.notifications = json.at("notifications");
    sample.started_at_ns = json.at("started_at_ns");
    const auto read = [&](const char* key, auto& numbers, const auto& fields) {
      // An older node lacks some.
      for (const auto& [field, member] : fields)
        numbers.*member = json.at(key).value(std::string(field), numbers.*member);
    };
    read("counters", sample.counters, kCounterFields);
    read("transfers", sample.transfers, kTransferFields);
    read("outbox_blocks", sample.outbox_blocks, kTransferFields);
    read("inbox", sample.inbox, kInboxFields);
    json.at("fence_waits").at("counts").get_to(sample.fence_waits.counts);
    for (const Json& lane : json.at("lanes")) {
      sample.lanes.push_back({lane.at("sent_bytes"), lane.at("received_bytes")});
    }
    for (const Json& port : json.at("ports")) sample.ports.push_back(parse_port(port));
    const auto departed = json.value("departed_endpoints", std::set<std::uint64_t>());
    for (const Json& peer : json.at("endpoints"))
      sample.peers.emplace_back(parse_peer(peer, false)).departed =
          departed.contains(peer.at("id"));
    for (const Json& peer : json.at("origins"))
      sample.peers.emplace_back(parse_peer(peer, true)).departed = peer.at("connections") == 0;
  } catch (const Json::exception& error) {
    return fail(Errc::system,
                fmt::format("the node runs another version of Stile ({})", error.what()));
  }
  return sample;
}

Sample growth(const Sample& before, Sample now) {
  for (const CounterField& field : kCounterFields) {
    now.counters.*field.member -= before.counters.*field.member;
  }
  for (const auto work : {&Sample::transfers, &Sample::outbox_blocks}) {
    (now.*work).succeeded -= (before.*work).succeeded;
    (now.*work).failed -= (before.*work).failed;
  }
  // It may be another inbox by now.
  now.inbox.arrived_blocks -= std::min(now.inbox.arrived_blocks, before.inbox.arrived_blocks);
  for (std::size_t at = 0; at < now.fence_waits.counts.size(); ++at) {
    now.fence_waits.counts[at] -= before.fence_waits.counts[at];
  }
  for (std::size_t at = 0; at < std::min(now.lanes.size(), before.lanes.size()); ++at) {
    now.lanes[at].sent_bytes -= before.lanes[at].sent_bytes;
    now.lanes[at].received_bytes -= before.lanes[at].received_bytes;
  }
  std::map<std::pair<bool, std::uint64_t>, const PeerSample*> known;
  for (const PeerSample& peer : before.peers) known[{peer.inbound, peer.id}] = &peer;
  for (PeerSample& peer : now.peers) {
    const auto old = known.find({peer.inbound, peer.id});
    if (old == known.end()) continue;
    for (std::size_t at = 0; at < std::min(peer.lanes.size(), old->second->lanes.size()); ++at) {
      peer.lanes[at].bytes -= old->second->lanes[at].bytes;
    }
  }
  return now;
}

}  // namespace stile::tools
