#include "status.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace stile::tools {
namespace {

using Json = nlohmann::ordered_json;

std::string field(const Json& object, const char* key) {
  const Json& value = object.at(key);
  return value.is_string() ? value.get<std::string>() : value.dump();
}

/// An estimate is zero until there is one.
std::string in_millions(const Json& estimate, int decimals) {
  return estimate == 0 ? "-" : fmt::format("{:.{}f}", estimate.get<double>() / 1e6, decimals);
}

template <typename... Cells>
void print_row(fmt::format_string<Cells...> format, Cells&&... cells) {
  const std::string row = fmt::format(format, std::forward<Cells>(cells)...);
  fmt::print("{}\n", row.substr(0, row.find_last_not_of(' ') + 1));
}

void print_ports(const Json& ports) {
  constexpr std::string_view kRow = "{:<4}  {:<8}  {:<21}  {:<10}  {:<5}  {:<4}  {}";
  fmt::print("\n");
  print_row(kRow, "lane", "kind", "listens on", "interface", "bound", "port", "warning");
  for (const auto& [index, port] : ports.items()) {
    const bool up = port.at("up");
    print_row(kRow, index, port.at("fallback") == true ? "fallback" : "fabric",
              port.at("address").is_null() ? "" : field(port, "address"), field(port, "interface"),
              port.at("bound") == true ? "yes" : "no", up ? "up" : "down",
              field(port, up ? "sharing" : "fault"));
    if (const Json rdma = port.value("rdma", Json()); !rdma.is_null()) {
      print_row("      RDMA on {}: {} queue pairs, {} bytes sent, {} received  {}",
                field(rdma, "device"), field(rdma, "connections"), field(rdma, "sent_bytes"),
                field(rdma, "received_bytes"), field(rdma, "fault"));
    }
  }
}

void print_endpoint(const Json& endpoint) {
  fmt::print("\nendpoint to {}\n", field(endpoint, "peer"));
  fmt::print("  {} queued, {} unacknowledged\n", field(endpoint, "queued_operations"),
             field(endpoint, "unacknowledged_operations"));
  if (const Json& error = endpoint.at("error"); !error.is_null()) {
    fmt::print("  {}: {}\n", field(error, "code"), field(error, "message"));
  }
  constexpr std::string_view kRow =
      "  {:<4}  {:<8}  {:<10}  {:>10}  {:>7}  {:>14}  {:>14}  {:>8}  {:>8}  {}";
  print_row(kRow, "lane", "kind", "state", "generation", "streams", "unacknowledged", "sent bytes",
            "MB/s", "RTT, ms", "last error");
  for (const Json& lane : endpoint.at("lanes")) {
    print_row(kRow, lane.at("own_lane").is_null() ? "-" : field(lane, "own_lane"),
              lane.at("fallback") == true ? "fallback" : "fabric", field(lane, "state"),
              field(lane, "generation"), field(lane, "streams"),
              field(lane, "unacknowledged_operations"), field(lane, "sent_bytes"),
              in_millions(lane.at("bytes_per_second"), 1), in_millions(lane.at("round_trip_ns"), 3),
              field(lane, "last_error"));
  }
}

void print_origins(const Json& origins) {
  if (origins.empty()) return;
  constexpr std::string_view kRow = "{:<28}  {:>11}  {:>15}  {:>12}";
  fmt::print("\n");
  print_row(kRow, "origin", "connections", "held operations", "kept results");
  for (const Json& origin : origins) {
    print_row(kRow, field(origin, "peer"), field(origin, "connections"),
              field(origin, "held_operations"), field(origin, "kept_results"));
  }
}

void print_keys(const Json& status) {
  std::string ids;
  for (const Json& id : status.value("keys", Json::array())) ids += " " + id.get<std::string>();
  if (!ids.empty()) fmt::print("  cluster keys{}\n", ids);
  if (!status.value("key_file_error", "").empty())
    fmt::print("  {}\n", field(status, "key_file_error"));
}

void print_table(const Json& status) {
  fmt::print("node {}\n", field(status, "address"));
  fmt::print("  version {}, asked by stile {}{}\n", status.value("version", "0.3"), STILE_VERSION,
             status.value("draining", false) ? "; draining" : "");
  fmt::print("  I/O threads {} of {}, regions {}, endpoints {}, origins {}\n",
             field(status, "io_threads_started"), field(status, "io_threads"),
             field(status, "regions"), status.at("endpoints").size(), status.at("origins").size());
  print_keys(status);
  print_ports(status.at("ports"));
  for (const Json& endpoint : status.at("endpoints")) print_endpoint(endpoint);
  print_origins(status.at("origins"));
  fmt::print("\n");
  for (const auto& [name, count] : status.at("counters").items()) {
    fmt::print("{:<24}  {:>16}\n", name, count.dump());
  }
}

}  // namespace

Status print_status(const ControlClient& node, bool as_json) {
  const auto text = node.status();
  if (!text) return tl::unexpected(text.error());
  try {
    const Json status = Json::parse(*text);
    if (as_json) {
      fmt::print("{}\n", status.dump(2));
    } else {
      print_table(status);
    }
  } catch (const Json::exception& error) {
    return fail(Errc::system, fmt::format("the node runs another version of Stile; try --json ({})",
                                          error.what()));
  }
  return {};
}

}  // namespace stile::tools
