#include "bench/replay/output.hpp"

#include <fmt/core.h>

#include <array>
#include <nlohmann/json.hpp>
#include <ostream>

namespace stile::bench::replay {
namespace {

constexpr std::array<std::string_view, 4> kOutcomes = {"ok", "failed", "skipped", "unfinished"};

std::string quantiles_line(std::string_view label, const Quantiles& q) {
  const auto figure = [&](double sample) { return q.n == 0 ? "-" : format_sample(sample); };
  return fmt::format("{:<16}{:>10}{:>10}{:>10}{:>10}{:>10}\n", label, q.n, figure(q.p50),
                     figure(q.p99), figure(q.p999), figure(q.max));
}

double to_mib(std::uint64_t bytes) {
  return static_cast<double>(bytes) / (1 << 20);
}

std::string in_ms(const Quantiles& us, double sample) {
  return us.n == 0 ? "-" : format_sample(sample / 1000);
}

nlohmann::ordered_json as_json(const Second& second) {
  nlohmann::ordered_json json = {{"due_bytes", second.due_bytes},
                                 {"delivered_bytes", second.delivered_bytes},
                                 {"backlog_bytes", second.backlog_bytes},
                                 {"least_served_bytes", nullptr},
                                 {"train_us", second.train_us}};
  if (second.least_served_bytes) json["least_served_bytes"] = *second.least_served_bytes;
  return json;
}

}  // namespace

std::string as_table(const Report& report) {
  const Handoffs& handoffs = report.handoffs;
  const Wrong& wrong = report.wrong;
  const Counters& counters = report.counters;
  std::string table = fmt::format("{:<16}{:>10}{:>10}{:>10}{:>10}{:>10}\n", "microseconds", "n",
                                  "p50", "p99", "p99.9", "max");
  table += quantiles_line("trains", report.all_us);
  table += quantiles_line("  affected", report.affected_us);
  table += quantiles_line("  bystanders", report.bystander_us);
  table += quantiles_line("issuing calls", report.call_us);
  table += fmt::format("\nhandoffs  {} due: {} done, {} failed, {} skipped, {} unfinished\n",
                       handoffs.due, handoffs.done, handoffs.failed, handoffs.skipped,
                       handoffs.unfinished);
  table += fmt::format("faults    {} applied, {} lanes replaced, {} peer failures\n",
                       report.faults_applied, counters.lanes_replaced, counters.peer_failures);
  table += fmt::format(
      "wire      {:.1f} MiB, {:.1f} reissued; {} duplicates dropped, {} fences, {} control "
      "frames\n",
      to_mib(counters.payload_bytes), to_mib(counters.reissued_bytes), counters.duplicates_dropped,
      counters.fences, counters.control_frames);
  for (std::size_t at = 0; at < report.rdma_bytes.size(); ++at)
    table += fmt::format("rdma      {:.1f} MiB on lane {}\n", to_mib(report.rdma_bytes[at]), at);
  table += fmt::format("cost      {:.0f} handoffs/s for {:.2f} s of CPU and {:.0f} MiB of memory\n",
                       report.per_s, report.cpu_s, report.peak_rss_mib);
  table += fmt::format("wrong     {} blocks, {} late writes, {} counters, {} fetches\n",
                       wrong.blocks, wrong.late_writes, wrong.counters, wrong.fetches);
  return table;
}

std::string timeline_table(const Report& report) {
  constexpr std::string_view kLine = "{:>6}{:>9}{:>11}{:>11}{:>9}{:>14}{:>10}{:>10}\n";
  const auto mib = [](std::uint64_t bytes) { return fmt::format("{:.0f}", to_mib(bytes)); };
  std::uint64_t peak = 1;
  for (const Second& second : report.timeline) peak = std::max(peak, second.delivered_bytes);
  std::string table = "\n" + fmt::format(kLine, "second", "MiB due", "delivered", "% of peak",
                                         "backlog", "least served", "p50, ms", "p99, ms");
  for (std::size_t at = 0; at < report.timeline.size(); ++at) {
    const auto& [due, delivered, backlog, least_served, us] = report.timeline[at];
    table +=
        fmt::format(kLine, at, mib(due), mib(delivered), 100 * delivered / peak, mib(backlog),
                    least_served ? mib(*least_served) : "-", in_ms(us, us.p50), in_ms(us, us.p99));
  }
  return table;
}

std::string side_by_side(const std::vector<std::pair<std::string, Report>>& runs) {
  std::string table = fmt::format("{:<28}", "");
  for (const auto& [name, report] : runs) table += fmt::format("{:>10}", name);
  const auto add_line = [&](std::string_view label, auto figure) {
    table += fmt::format("\n{:<28}", label);
    for (const auto& [name, report] : runs) table += fmt::format("{:>10}", figure(report));
  };
  const auto ratio = [](double part, std::uint64_t whole) {
    return whole == 0 ? "-" : fmt::format("{:.2f}", part / static_cast<double>(whole));
  };
  using R = const Report&;
  add_line("train p50, ms", [&](R r) { return in_ms(r.all_us, r.all_us.p50); });
  add_line("train p99, ms", [&](R r) { return in_ms(r.all_us, r.all_us.p99); });
  add_line("  of those affected", [&](R r) { return in_ms(r.affected_us, r.affected_us.p99); });
  add_line("handoffs done", [](R r) { return r.handoffs.done; });
  add_line("reissued, % of bytes", [&](R r) {
    return ratio(100 * static_cast<double>(r.counters.reissued_bytes), r.counters.payload_bytes);
  });
  add_line("lanes replaced", [](R r) { return r.counters.lanes_replaced; });
  add_line("peer failures", [](R r) { return r.counters.peer_failures; });
  add_line("CPU a handoff, ms", [&](R r) { return ratio(1000 * r.cpu_s, r.handoffs.done); });
  return table + "\n";
}

nlohmann::ordered_json as_json(const Report& report) {
  const Handoffs& handoffs = report.handoffs;
  const Counters& counters = report.counters;
  nlohmann::ordered_json json = {
      {"handoffs",
       {{"due", handoffs.due},
        {"done", handoffs.done},
        {"failed", handoffs.failed},
        {"skipped", handoffs.skipped},
        {"unfinished", handoffs.unfinished}}},
      {"wrong",
       {{"blocks", report.wrong.blocks},
        {"late_writes", report.wrong.late_writes},
        {"counters", report.wrong.counters},
        {"fetches", report.wrong.fetches}}},
      {"train_us",
       {{"all", report.all_us},
        {"affected", report.affected_us},
        {"bystander", report.bystander_us}}},
      {"call_us", report.call_us},
      {"faults_applied", report.faults_applied},
      {"peer_failures", counters.peer_failures},
      {"lanes_replaced", counters.lanes_replaced},
      {"rdma_bytes", report.rdma_bytes},
      {"per_s", report.per_s},
      {"cpu_s", report.cpu_s},
      {"peak_rss_mib", report.peak_rss_mib},
      {"peak_node_rss_mib", report.peak_node_rss_mib},
      {"wire",
       {{"payload_bytes", counters.payload_bytes},
        {"reissued_bytes", counters.reissued_bytes},
        {"duplicates_dropped", counters.duplicates_dropped},
        {"fences", counters.fences},
        {"control_frames", counters.control_frames},
        {"staged_bytes", counters.staged_bytes}}},
  };
  for (const Second& second : report.timeline) json["timeline"].push_back(as_json(second));
  return json;
}

void write_trains(std::ostream& out, const Report& report) {
  const auto or_empty = [](std::optional<std::int64_t> us) {
    return us ? std::to_string(*us) : "";
  };
  out << "row,seen_us,confirmed_us,status\n";
  for (const TrainReport& train : report.trains) {
    out << fmt::format("{},{},{},{}\n", train.row, or_empty(train.seen_us),
                       or_empty(train.confirmed_us),
                       kOutcomes[static_cast<std::size_t>(train.outcome)]);
  }
  out.flush();
}

}  // namespace stile::bench::replay
