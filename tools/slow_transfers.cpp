#include "slow_transfers.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <numeric>

namespace stile::tools {
namespace {

using Json = nlohmann::ordered_json;

/// A label is a user's text, and only printable ASCII is sure to do nothing to a terminal. So it is
/// shown as a JSON string, which can be searched for and read back.
std::string escaped(const Json& value, int indent = -1) {
  std::string text = value.dump(indent, ' ', true, Json::error_handler_t::replace);
  for (std::size_t at = 0; (at = text.find('\x7f', at)) != std::string::npos;)
    text.replace(at, 1, "\\u007f");
  return text;
}

std::string milliseconds(const Json& nanoseconds) {
  return fmt::format("{:.2f}", nanoseconds.get<double>() / 1e6);
}

std::string shares(const std::vector<double>& lane_bytes) {
  const double all = std::accumulate(lane_bytes.begin(), lane_bytes.end(), 0.0);
  if (all == 0) return "-";
  std::vector<double> percents = lane_bytes;
  for (double& each : percents) each *= 100 / all;
  return fmt::format("{:.0f}", fmt::join(percents, "/"));
}

void print_table(const Json& transfers) {
  constexpr std::string_view kRow =
      "{:<8}  {:>9}  {:>8}  {:>8}  {:>8}  {:>8}  {:>11}  {:>10}  {:<12}  {:<26}  {:<14}  {}\n";
  fmt::print(kRow, "started", "total, ms", "queued", "held", "moving", "retrying", "bytes",
             "resent", "lanes, %", "peer", "outcome", "label");
  for (const Json& each : transfers) {
    const std::time_t started_at = each.at("started_at_ns").get<std::time_t>() / 1'000'000'000;
    fmt::print(
        kRow, fmt::format("{:%T}", fmt::localtime(started_at)), milliseconds(each.at("total_ns")),
        milliseconds(each.at("queued_ns")), milliseconds(each.at("held_ns")),
        milliseconds(each.at("moving_ns")), milliseconds(each.at("retrying_ns")),
        each.at("size_bytes").dump(), each.at("resent_bytes").dump(), shares(each.at("lane_bytes")),
        (each.at("is_push") == true ? "to   " : "from ") + each.at("peer").get<std::string>(),
        each.at("outcome").is_null() ? "running" : each.at("outcome").get<std::string>(),
        escaped(each.at("label")));
  }
}

}  // namespace

Status print_transfers(const ControlClient& node, TransfersFlags flags, bool as_json) {
  const auto text = node.slowest_transfers();
  if (!text) return tl::unexpected(text.error());
  try {
    Json shown = Json::array();
    for (const Json& each : Json::parse(*text)) {
      if (shown.size() < flags.count && (flags.slowest || each.at("outcome").is_null()))
        shown.push_back(each);
    }
    if (as_json) {
      fmt::print("{}\n", escaped(shown, 2));
    } else {
      print_table(shown);
    }
  } catch (const Json::exception& error) {
    return fail(Errc::system,
                fmt::format("the node runs another version of Stile ({})", error.what()));
  }
  return {};
}

}  // namespace stile::tools
