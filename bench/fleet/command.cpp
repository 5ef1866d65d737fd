#include "bench/fleet/command.hpp"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>

#include "bench/fleet/host.hpp"
#include "bench/fleet/judge.hpp"
#include "bench/or_throw.hpp"
#include "bench/replay/command.hpp"
#include "bench/replay/files.hpp"

namespace stile::bench::fleet {
namespace {

constexpr const char* kGroup = "Thousands of nodes, on one host or many";
constexpr NodeId kMostNodesWithRings = 512;

// The first flag given that only a replay with rings can honour.
std::optional<std::string> flag_for_rings(const CLI::App& command) {
  static const std::set<std::string> kShared = {
      "--seed",    "--nodes", "--seconds",  "--scale",       "--block-bytes", "--only",
      "--check",   "--key",   "--no-key",   "--insecure",    "--encrypt",     "--streams",
      "--threads", "--json",  "--timeline", "--long-tailed", "--movers"};
  for (const CLI::Option* option : command.parse_order()) {
    if (option->get_group() != kGroup && !kShared.contains(option->get_name())) {
      return option->get_name();
    }
  }
  return std::nullopt;
}

void require(bool condition, const std::string& otherwise) {
  if (!condition) throw std::runtime_error(otherwise);
}

std::vector<SocketAddress> resolve_hosts(const Flags& flags) {
  std::vector<SocketAddress> hosts;
  for (const std::string& name : flags.hosts) {
    const bool has_port = name.find(':') != std::string::npos;
    const SocketAddress host =
        or_throw(SocketAddress::resolve(has_port ? name : fmt::format("{}:{}", name, flags.port)));
    require(host.is_ipv4(), fmt::format("host {} has no IPv4 address", name));
    require(host.port > 0 && host.port + flags.ranks * replay::kLanes < UINT16_MAX,
            fmt::format("host {} needs a first port with four for each rank above it", name));
    require(std::ranges::count(hosts, host) == 0, fmt::format("host {} is named twice", name));
    hosts.push_back(host);
  }
  return hosts;
}

// Alone, a host can tell only whether its own blocks were right and its trains had outcomes.
bool run_one_of_many(const Job& job, const Run& run, const std::string& file) {
  std::ignore = replay::open_output(file);  // So that a wrong path does not cost a whole run.
  bool announced = false;
  const Record record = run_host(job, run.make(), [&](const Record& so_far) {
    so_far.save(file);
    if (std::exchange(announced, true)) return;
    fmt::print("host {} of {} starts at {:.3f}, in {} ms\n", job.host, job.host_count(),
               static_cast<double>(so_far.start_unix_ms) / 1000, -so_far.ready_ms);
    std::fflush(stdout);
  });
  record.save(file);
  fmt::print("{} handoffs due: {} done, {} failed, {} unfinished; {} wrong; {:.1f} s of CPU\n",
             record.handoffs.due, record.handoffs.done, record.handoffs.failed,
             record.handoffs.unfinished, record.wrong.total(), record.cpu_s);
  return record.wrong.total() == 0 && record.handoffs.unfinished == 0;
}

struct JudgeArguments {
  std::vector<std::string> files;
  std::vector<std::string> losses;
  std::vector<std::string> splits;
  std::int64_t slack_ms = kDefaultSlackMs;
  std::string json_file;
  bool timeline = false;
};

void run_judge(const JudgeArguments& arguments) {
  std::vector<Record> records;
  std::ranges::transform(arguments.files, std::back_inserter(records), &Record::load);
  std::vector<Outage> outages;
  for (const bool is_loss : {true, false}) {
    for (const std::string& text : is_loss ? arguments.losses : arguments.splits) {
      outages.push_back(Outage::parse(text, is_loss, records.front()));
    }
  }
  const Verdict verdict = judge(records, outages, arguments.slack_ms);
  fmt::print("{}", as_table(verdict, arguments.timeline));
  if (!arguments.json_file.empty()) {
    replay::open_output(arguments.json_file) << as_json(verdict).dump(2) << std::endl;
  }
  if (!verdict.passed()) throw CLI::RuntimeError(1);
}

}  // namespace

void add_flags(CLI::App& command, Flags& flags) {
  const auto add = [&](const char* name, auto& value, const char* help) {
    return command.add_option(name, value, help)->group(kGroup);
  };
  CLI::Option* ranks = add("--ranks", flags.ranks, "Nodes on each host, with no ring for each pair")
                           ->check(CLI::Range(1U, replay::kMaxNodes))
                           ->excludes("--nodes");
  CLI::Option* hosts = add("--hosts", flags.hosts, "Every host, in the same order on each")
                           ->type_name("HOST[:PORT],")
                           ->delimiter(',')
                           ->needs(ranks);
  hosts->needs(add("--host-index", flags.host, "Which of them this is, from 0")->needs(hosts));
  hosts->needs(add("--record", flags.record_file, "Write what `judge` needs here, every second")
                   ->type_name("FILE")
                   ->needs(hosts));
  add("--port", flags.port, "A host uses this, the next four for each rank, and one more")
      ->capture_default_str()
      ->needs(hosts);
  add("--start-at", flags.start_at, "In seconds since 1970 (default: when all hosts are ready)")
      ->check(CLI::Range(1e9, 9e9))
      ->needs(hosts);
  add("--restart-at", flags.restart_at,
      "Kill every fourth rank so many seconds in, and start it again a second later")
      ->check(CLI::Range(0.1, 3600.0))
      ->needs(ranks);
  add("--via", flags.via, "stile, or sockets: the limit, with a bare TCP connection for each pair")
      ->check(CLI::IsMember({"stile", "sockets"}))
      ->needs(ranks);
  command.add_flag("--waits", flags.waits, "Record where the time goes, in trains and on hosts")
      ->group(kGroup)
      ->needs(ranks);
  command.add_flag("--hot-receivers", flags.hot_receivers, "Choose receivers by Zipf's law")
      ->group(kGroup)
      ->needs(ranks);
  add("--beacon-ms", flags.beacon_ms, "How often hosts send the datagrams that time outages")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str()
      ->needs(hosts);
}

std::optional<Job> job_of(const CLI::App& command, const Flags& flags, NodeId nodes) {
  const std::optional<std::string> other = flag_for_rings(command);
  if (flags.ranks == 0) {
    if (other || nodes <= kMostNodesWithRings) return std::nullopt;
    return Job{.ranks = nodes};
  }
  require(!other, fmt::format("--ranks excludes {}", other.value_or("")));
  const std::size_t all = std::max<std::size_t>(flags.hosts.size(), 1) * flags.ranks;
  require(all >= 2 && all <= replay::kMaxNodes,
          fmt::format("that is {} nodes, and a fleet has 2 to {}", all, replay::kMaxNodes));
  require(flags.hosts.empty() || command.count("--key") + command.count("--no-key") > 0,
          "--hosts needs the same --key on each");
  Job job{.hosts = resolve_hosts(flags),
          .host = flags.host,
          .ranks = flags.ranks,
          .beacon_interval = std::chrono::milliseconds(flags.beacon_ms)};
  job.notes_waits = flags.waits;
  job.via_sockets = flags.via == "sockets";
  require(job.host < job.host_count(), "--host-index is beyond the last of --hosts");
  if (flags.restart_at > 0)
    job.restart = {.at = std::chrono::milliseconds(std::llround(flags.restart_at * 1000))};
  if (flags.start_at > 0) {
    job.start = WallTime(std::chrono::milliseconds(std::llround(flags.start_at * 1000)));
    require(*job.start > std::chrono::system_clock::now(), "--start-at has passed");
  }
  return job;
}

bool run_all(const Job& job, const std::vector<Run>& runs, const Flags& flags,
             const std::string& json_file, bool timeline) {
  if (!job.hosts.empty()) {
    require(runs.size() == 1, "--hosts makes one run: name it with --only");
    require(json_file.empty() && !timeline, "with --hosts, give --json and --timeline to `judge`");
    return run_one_of_many(job, runs.front(), flags.record_file);
  }
  std::ofstream json_out;
  if (!json_file.empty()) json_out = replay::open_output(json_file);
  nlohmann::ordered_json json;
  bool passed = true;
  for (const Run& run : runs) {
    fmt::print("== {}: {} ranks, with slots for each train\n", run.name, job.ranks);
    std::fflush(stdout);
    const Record record = run_host(job, run.make());
    const Verdict verdict = judge({&record, 1});
    fmt::print("{}\n", as_table(verdict, timeline));
    json[run.name] = as_json(verdict);
    passed = passed && verdict.passed();
  }
  if (json_out.is_open()) json_out << json.dump(2) << std::endl;
  return passed;
}

void add_judge_command(CLI::App& app) {
  auto arguments = std::make_shared<JudgeArguments>();
  CLI::App& command = *app.add_subcommand(
      "judge", "Joins the records of `scenario fleet --hosts`, and holds failures against outages");
  command.add_option("records", arguments->files, "One from each host")->required();
  command
      .add_option("--lost", arguments->losses,
                  "Hosts that died, and roughly when: in seconds from the start, or since 1970")
      ->type_name("HOSTS@TIME")
      ->allow_extra_args(false);
  command
      .add_option("--split", arguments->splits,
                  "Hosts that were cut off from the rest, as in 0-3,7@20:23")
      ->type_name("HOSTS@FROM:UNTIL")
      ->allow_extra_args(false);
  command.add_option("--slack-ms", arguments->slack_ms, "For the hosts' clocks and a handshake")
      ->check(CLI::Range(0, 1000))
      ->capture_default_str();
  command.add_option("--json", arguments->json_file, "Write the figures here")->type_name("FILE");
  add_timeline_flag(command, arguments->timeline);
  command.callback([arguments] { run_judge(*arguments); });
}

}  // namespace stile::bench::fleet
