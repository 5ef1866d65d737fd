// A verdict for people, and for programs.
#include "bench/replay/output.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "bench/fleet/judge.hpp"

namespace stile::bench::fleet {
namespace {

constexpr std::size_t kFailuresShown = 10;

std::string figure(const Quantiles& of, double sample) {
  return of.n == 0 ? "-" : format_sample(sample);
}

std::string median_and_most(const Quantiles& ms) {
  return fmt::format("{} ms (at most {})", figure(ms, ms.p50), figure(ms, ms.max));
}

std::string timeline_table(const Verdict& verdict) {
  constexpr std::string_view kLine = "{:>6}{:>9}{:>9}{:>9}{:>9}{:>9}{:>8}{:>9}\n";
  std::string table = "\n" + fmt::format(kLine, "second", "due", "done", "failed", "p50, ms",
                                         "p99, ms", "% busy", "busiest");
  for (std::size_t at = 0; at < verdict.seconds.size(); ++at) {
    const auto& [due, done, failed, us, busy] = verdict.seconds[at];
    table += fmt::format(kLine, at, due, done, failed, figure(us, us.p50 / 1000),
                         figure(us, us.p99 / 1000), figure(busy, busy.p50), figure(busy, busy.max));
  }
  return table;
}

std::string outage_line(const Verdict::OfOutage& outage) {
  if (outage.from_ms.n == 0) return fmt::format("outage    {}: NO BEACON SHOWS IT\n", outage.name);
  const bool ended = outage.length_ms.p50 != kInfinitelyLate;
  return fmt::format("outage    {}: {} pairs of hosts, from {}{}; {} trains failed\n", outage.name,
                     outage.from_ms.n, median_and_most(outage.from_ms),
                     ended ? " for " + median_and_most(outage.length_ms) : "",
                     outage.failed_trains);
}

std::string cost_line(Usage cost) {
  return fmt::format(
      "a train   {:.3f} ms of CPU, {:.2f} dials, {:.2f} segments, {:.2f} datagrams, {:.2f} control "
      "frames, {:.2f} switches, {:.2f} page faults\n",
      cost["cpu_ms"], cost["dials"], cost["segments"], cost["datagrams"], cost["control_frames"],
      cost["switches"], cost["page_faults"]);
}

}  // namespace

std::string as_table(const Verdict& verdict, bool with_timeline) {
  std::string table = as_table(verdict.report) + cost_line(verdict.per_train);
  const auto add_if = [&](bool condition, const std::string& line) {
    if (condition) table += line + "\n";
  };
  add_if(verdict.latest_ready_ms > 0,
         fmt::format("start     a host missed it by {} ms", verdict.latest_ready_ms));
  for (const Verdict::OfOutage& outage : verdict.outages) table += outage_line(outage);
  add_if(verdict.other_silences_ms.n > 0,
         fmt::format("silences  {} others between hosts, of {}", verdict.other_silences_ms.n,
                     median_and_most(verdict.other_silences_ms)));
  add_if(
      verdict.failed_after_ms.n > 0,
      fmt::format("failed    {} trains, after {}; no outage explains {}", verdict.failed_after_ms.n,
                  median_and_most(verdict.failed_after_ms), verdict.unexplained.size()));
  add_if(
      verdict.dead_failed_after_ms.n > 0,
      fmt::format("restart   {} trains for killed processes failed, after {}",
                  verdict.dead_failed_after_ms.n, median_and_most(verdict.dead_failed_after_ms)));
  add_if(verdict.unexplained_in_silences > 0,
         fmt::format("          {} of those waited through one of the other silences",
                     verdict.unexplained_in_silences));
  for (const Failure& each :
       std::span(verdict.unexplained).first(std::min(verdict.unexplained.size(), kFailuresShown))) {
    table += fmt::format("          node {} to {}: {} at {} ms, waiting since {}\n", each.src,
                         each.dst, name(each.error), each.at_ms, each.waiting_since_ms);
  }
  add_if(!verdict.missing.empty(),
         fmt::format("missing   the final records of hosts {}", fmt::join(verdict.missing, ",")));
  add_if(verdict.served_by_lost_hosts > 0,
         fmt::format("wrong     {} hosts had successes from one that was lost",
                     verdict.served_by_lost_hosts));
  add_if(verdict.left_out > 0,
         fmt::format("unjudged  {} lines did not fit in the records", verdict.left_out));
  table += fmt::format("verdict   {}\n", verdict.passed() ? "passed" : "FAILED");
  table += as_table(verdict.timing);
  return with_timeline ? table + timeline_table(verdict) : table;
}

nlohmann::ordered_json as_json(const Verdict& verdict) {
  using Json = nlohmann::ordered_json;
  Json json = as_json(verdict.report);
  json.update({{"passed", verdict.passed()},
               {"per_train", verdict.per_train},
               {"start_unix_ms", verdict.start_unix_ms},
               {"latest_ready_ms", verdict.latest_ready_ms},
               {"missing_hosts", verdict.missing},
               {"served_by_lost_hosts", verdict.served_by_lost_hosts},
               {"left_out", verdict.left_out},
               {"other_silences_ms", verdict.other_silences_ms},
               {"unexplained_in_silences", verdict.unexplained_in_silences},
               {"failed_after_ms", verdict.failed_after_ms},
               {"dead_failed_after_ms", verdict.dead_failed_after_ms},
               {"outages", Json::array()},
               {"seconds", Json::array()},
               {"unexplained", Json::array()}});
  if (!verdict.timing.hosts.empty()) json["timing"] = as_json(verdict.timing);
  for (const Verdict::OfOutage& outage : verdict.outages) {
    json["outages"].push_back({{"name", outage.name},
                               {"from_ms", outage.from_ms},
                               {"length_ms", outage.length_ms},
                               {"failed_trains", outage.failed_trains}});
  }
  for (const Verdict::OfSecond& second : verdict.seconds) {
    json["seconds"].push_back({{"due", second.due},
                               {"done", second.done},
                               {"failed", second.failed},
                               {"train_us", second.train_us},
                               {"busy_percent", second.busy_percent}});
  }
  for (const Failure& failure : verdict.unexplained) {
    json["unexplained"].push_back({{"src", failure.src},
                                   {"dst", failure.dst},
                                   {"error", name(failure.error)},
                                   {"waiting_since_ms", failure.waiting_since_ms},
                                   {"at_ms", failure.at_ms}});
  }
  return json;
}

}  // namespace stile::bench::fleet
