// A record as JSON. The lines of its long lists are arrays, which take a third of the room.
#include <algorithm>
#include <nlohmann/json.hpp>
#include <tuple>

#include "bench/fleet/record.hpp"
#include "bench/replay/files.hpp"

namespace stile::bench::fleet {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Waits, trains, cold, faulted, failed, harness_ms, held_ms,
                                   connect_ms, transfer_ms)

namespace {

using nlohmann::json;

auto fields(Failure& f) {
  return std::tie(f.row, f.src, f.dst, f.done, f.waiting_since_ms, f.at_ms, f.error,
                  f.is_for_the_dead);
}
auto fields(Shortfall& s) {
  return std::tie(s.row, s.src, s.announced);
}
auto fields(Silence& s) {
  return std::tie(s.host, s.from_ms, s.until_ms, s.lost);
}
auto fields(Second& s) {
  return std::tie(s.due, s.done, s.failed, s.train_us);
}
auto fields(Traffic& t) {
  return std::tie(t.trains, t.total_ms);
}
auto fields(Straggler& s) {
  return std::tie(s.ended_ms, s.host);
}

void visit(Record& record, const auto& value, const auto& list) {
  value("digest", record.digest);
  value("host", record.host);
  value("hosts", record.hosts);
  value("ranks", record.ranks);
  value("start_unix_ms", record.start_unix_ms);
  value("ready_ms", record.ready_ms);
  value("written_ms", record.written_ms);
  value("restart_ms", record.restart_ms);
  value("is_final", record.is_final);
  value("due", record.handoffs.due);
  value("done", record.handoffs.done);
  value("failed", record.handoffs.failed);
  value("skipped", record.handoffs.skipped);
  value("unfinished", record.handoffs.unfinished);
  value("wrong_blocks", record.wrong.blocks);
  value("late_writes", record.wrong.late_writes);
  value("wrong_counters", record.wrong.counters);
  value("wrong_fetches", record.wrong.fetches);
  for (const CounterField& field : kCounterFields) {
    value(std::string(field.name), record.counters.*field.member);
  }
  value("faults_applied", record.faults_applied);
  value("cpu_s", record.cpu_s);
  value("counts", record.counts);
  value("peak_rss_mib", record.peak_rss_mib);
  value("peak_node_rss_mib", record.peak_node_rss_mib);
  value("last_outcome_ms", record.last_outcome_ms);
  value("affected_us", record.affected_us);
  value("bystander_us", record.bystander_us);
  value("busy_percent", record.busy_percent);
  value("left_out", record.left_out);
  value("last_served_ms", record.last_served_ms);
  value("began_ms", record.began_ms);
  value("last_due_ms", record.last_due_ms);
  value("last_issue_ms", record.last_issue_ms);
  value("waits", record.waits);
  value("usage", record.usage);
  value("round_trip_us", record.round_trip_us);
  list("traffic", record.traffic);
  list("stragglers", record.stragglers);
  list("seconds", record.seconds);
  list("failures", record.failures);
  list("shortfalls", record.shortfalls);
  list("silences", record.silences);
}

bool is_consistent(const Record& record) {
  const std::uint64_t nodes = std::uint64_t{record.hosts} * record.ranks;
  return record.ranks > 0 && record.host < record.hosts &&
         record.last_served_ms.size() == record.hosts &&
         (record.usage.empty() || record.traffic.size() == record.hosts) &&
         std::ranges::all_of(record.failures,
                             [&](const Failure& f) { return f.src < nodes && f.dst < nodes; }) &&
         std::ranges::all_of(record.shortfalls,
                             [&](const Shortfall& s) { return s.src < nodes; }) &&
         std::ranges::all_of(record.silences,
                             [&](const Silence& s) { return s.host < record.hosts; });
}

}  // namespace

void Record::save(const std::filesystem::path& file) const {
  json out;
  Record copy = *this;
  visit(
      copy, [&](const std::string& name, const auto& value) { out[name] = value; },
      [&](const std::string& name, auto& lines) {
        json& array = out[name] = json::array();
        for (auto& line : lines) array.emplace_back(fields(line));
      });
  const std::filesystem::path draft = file.string() + ".new";
  replay::open_output(draft) << out << std::endl;
  std::filesystem::rename(draft, file);
}

Record Record::load(const std::filesystem::path& file) {
  Record record;
  try {
    const json in = json::parse(replay::open_input(file));
    visit(
        record, [&](const std::string& name, auto& value) { in.at(name).get_to(value); },
        [&](const std::string& name, auto& lines) {
          for (const json& line : in.at(name)) {
            std::size_t at = 0;
            std::apply([&](auto&... field) { (line.at(at++).get_to(field), ...); },
                       fields(lines.emplace_back()));
          }
        });
  } catch (const json::exception& error) {
    throw std::runtime_error(
        fmt::format("{} is no host's record: {}", file.string(), error.what()));
  }
  if (is_consistent(record)) return record;
  throw std::runtime_error(fmt::format("{} names nodes that its run does not have", file.string()));
}

}  // namespace stile::bench::fleet
