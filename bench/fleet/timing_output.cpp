// Where the time went, for people and for programs.
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "bench/fleet/timing.hpp"

namespace stile::bench::fleet {
namespace {

constexpr std::size_t kHostsShown = 5;

double ratio(double part, double whole) {
  return whole > 0 ? part / whole : 0;
}

double percent(Usage usage, const std::string& name) {
  return 100 * ratio(usage[name], usage[name == "short_of_cores" ? "wall" : "cores"]);
}

std::string phase_table(const Timing& timing) {
  constexpr std::string_view kLine = "{:>8}{:>8}{:>8}{:>11}  {:<24}{}\n";
  std::string table =
      fmt::format(kLine, "half", "90%", "all, ms", "last host", "last tenth waited for", "phase");
  for (const Timing::Phase& phase : timing.phases) {
    const std::string awaited =
        phase.awaited_by == 0 ? "-"
                              : fmt::format("host {} ({} did)", phase.awaited, phase.awaited_by);
    table += fmt::format(kLine, phase.half_ms, phase.most_ms, phase.all_ms, phase.last, awaited,
                         phase.name);
  }
  return table;
}

std::string train_table(const Timing& timing) {
  std::string table =
      fmt::format("{:<16}{:>9}{:>9}{:>9}{:>9}{:>9}{:>8}{:>11}{:>10}\n", "trains, mean ms", "all",
                  "harness", "held", "connect", "transfer", "% cold", "% faulted", "% failed");
  for (const auto& [name, sum] : timing.trains) {
    const auto mean = [trains = sum.trains](double total) { return ratio(total, trains); };
    table +=
        fmt::format("{:<16}{:>9.2f}{:>9.2f}{:>9.2f}{:>9.2f}{:>9.2f}{:>8.1f}{:>11.1f}{:>10.1f}\n",
                    name, mean(sum.total_ms()), mean(sum.harness_ms), mean(sum.held_ms),
                    mean(sum.connect_ms), mean(sum.transfer_ms), 100 * mean(sum.cold),
                    100 * mean(sum.faulted), 100 * mean(sum.failed));
  }
  if (const Quantiles& us = timing.round_trip_us; us.n > 0) {
    table += fmt::format("a datagram's round trip meanwhile: p50 {} ms, p99 {}\n",
                         format_sample(us.p50 / 1000), format_sample(us.p99 / 1000));
  }
  return table;
}

std::string host_table(const Timing& timing) {
  constexpr std::array kShares = {"user", "kernel", "interrupts", "steal",  "disk",
                                  "idle", "nodes",  "harness",    "others", "short_of_cores"};
  std::string table = fmt::format("{:<10}{:>8}{:>8}{:>8}{:>8}{:>8}  % {}\n", "host", "in, ms",
                                  "out, ms", "rtt, ms", "trains", "dials", fmt::join(kShares, " "));
  const auto add_row = [&](const std::string& name, std::span<const Timing::OfHost> hosts) {
    const auto mean = [&](const auto& of) {
      double sum = 0;
      for (Timing::OfHost host : hosts) sum += of(host);
      return sum / static_cast<double>(hosts.size());
    };
    table += fmt::format("{:<10}{:>8.1f}{:>8.1f}{:>8.1f}{:>8.0f}{:>8.0f}   ", name,
                         mean(std::mem_fn(&Timing::OfHost::mean_in_ms)),
                         mean(std::mem_fn(&Timing::OfHost::mean_out_ms)), mean([](auto& host) {
                           return host.round_trip_us.n > 0 ? host.round_trip_us.p50 / 1000 : 0;
                         }),
                         mean(std::mem_fn(&Timing::OfHost::trains)),
                         mean([](auto& host) { return host.usage["dials"]; }));
    for (const std::string share : kShares) {
      table +=
          fmt::format("{:>{}.1f}", mean([&](auto& host) { return percent(host.usage, share); }),
                      share.size() + 1);
    }
    table += "\n";
  };
  const std::span hosts(timing.hosts);
  add_row("mean", hosts);
  if (hosts.size() == 1) return table;
  for (std::size_t at = 0; at < std::min(kHostsShown, hosts.size()); ++at) {
    add_row(std::to_string(hosts[at].host), hosts.subspan(at, 1));
  }
  return table;
}

std::string cost_line(const Timing& timing) {
  Usage sum;
  for (const Timing::OfHost& host : timing.hosts) {
    for (const auto& [name, amount] : host.usage) sum[name] += amount;
  }
  const auto each = [&](double total) { return ratio(total, timing.trains_in_usage); };
  return fmt::format(
      "a train costs {:.2f} dials, {:.1f} segments, {:.2f} retransmits, and {:.2f} ms of CPU: "
      "nodes {:.2f}, harness {:.2f}, others {:.2f}\n",
      each(sum["dials"]), each(sum["segments"]), each(sum["retransmits"]),
      1000 * each(sum["user"] + sum["kernel"] + sum["interrupts"]), 1000 * each(sum["nodes"]),
      1000 * each(sum["harness"]), 1000 * each(sum["others"]));
}

}  // namespace

std::string as_table(const Timing& timing) {
  if (timing.hosts.empty()) return "";
  return fmt::format("\n{}\n{}\n{}{}", phase_table(timing), train_table(timing), host_table(timing),
                     cost_line(timing));
}

nlohmann::ordered_json as_json(const Timing& timing) {
  nlohmann::ordered_json json = {{"round_trip_us", timing.round_trip_us},
                                 {"trains_in_usage", timing.trains_in_usage}};
  for (const Timing::Phase& phase : timing.phases) {
    json["phases"][phase.name] = {{"half_ms", phase.half_ms}, {"most_ms", phase.most_ms},
                                  {"all_ms", phase.all_ms},   {"last", phase.last},
                                  {"awaited", phase.awaited}, {"awaited_by", phase.awaited_by}};
  }
  for (const auto& [name, sum] : timing.trains) {
    json["trains"][name] = {{"trains", sum.trains},         {"cold", sum.cold},
                            {"faulted", sum.faulted},       {"failed", sum.failed},
                            {"harness_ms", sum.harness_ms}, {"held_ms", sum.held_ms},
                            {"connect_ms", sum.connect_ms}, {"transfer_ms", sum.transfer_ms}};
  }
  for (const Timing::OfHost& host : timing.hosts) {
    json["hosts"].push_back({{"host", host.host},
                             {"trains", host.trains},
                             {"mean_in_ms", host.mean_in_ms},
                             {"mean_out_ms", host.mean_out_ms},
                             {"round_trip_us", host.round_trip_us},
                             {"usage", host.usage}});
  }
  return json;
}

}  // namespace stile::bench::fleet
