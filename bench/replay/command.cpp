#include "bench/replay/command.hpp"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <cstdlib>
#include <memory>
#include <nlohmann/json.hpp>

#include "bench/check_flag.hpp"
#include "bench/node_flags.hpp"
#include "bench/or_throw.hpp"
#include "bench/replay/files.hpp"
#include "bench/replay/output.hpp"
#include "bench/replay/share.hpp"
#include "bench/replay/station.hpp"
#include "bench/replay/supervisor.hpp"

namespace stile::bench {
namespace {

using namespace replay;
using Json = nlohmann::ordered_json;

constexpr const char* kMachinesGroup = "Across machines";
constexpr const char* kLinksGroup = "On shaped links (needs root)";

struct Files {
  std::string trace{};
  std::string faults{};
  std::string json{};
  std::string trains{};
  bool timeline = false;
};

struct ReplayArguments {
  Files files;
  Options options;
  Config settings;
  Machines machines;
};

struct MergeArguments {
  Files files;
  std::vector<std::string> results;
};

void add_files(CLI::App& command, Files& files) {
  command.add_option("trace", files.trace, "Trains: at_us,src,dst,blocks,block_bytes,piece_bytes")
      ->required()
      ->type_name("TRACE.csv");
  command.add_option("--faults", files.faults, "Faults: at_us,action,node,peer,lane,duration_us")
      ->type_name("FAULTS.csv");
  command.add_option("--json", files.json, "Write the figures here")->type_name("FILE");
  command.add_option("--trains", files.trains, "Write each train's times and status here")
      ->type_name("OUT.csv");
  add_timeline_flag(command, files.timeline);
}

// Returns the --etcd option.
CLI::Option* add_rendezvous_flags(CLI::App& command, Rendezvous& rendezvous) {
  RegistryConfig& config = rendezvous.etcd;
  CLI::Option* etcd =
      command.add_option("--etcd", config.endpoints, "Run one node, and meet the others here")
          ->type_name("HOST:PORT,")
          ->delimiter(',')
          ->allow_extra_args(false)
          ->group(kMachinesGroup);
  const auto add = [&](const char* flag, auto& value, const char* type, const char* help) {
    return command.add_option(flag, value, help)
        ->type_name(type)
        ->needs(etcd)
        ->group(kMachinesGroup);
  };
  add("--lanes", rendezvous.lanes, "HOST[:PORT]", "Ours, or a whole address (default: hostname)");
  add("--etcd-prefix", config.prefix, "TEXT", "Runs at the same time need different ones")
      ->capture_default_str();
  add("--etcd-ca-file", config.ca_file, "FILE", "For https: who signed etcd's certificate");
  add("--etcd-cert-file", config.cert_file, "FILE", "For https: our certificate");
  add("--etcd-key-file", config.key_file, "FILE", "For https: its key");
  return etcd;
}

// Returns the --link-mbit option.
CLI::Option* add_link_flags(CLI::App& command, Machines& machines) {
  CLI::Option* rates =
      command
          .add_option("--link-mbit", machines.link_mbit,
                      "Put each node in a network namespace, behind links of this rate each way")
          ->type_name("RATE[,...]")
          ->delimiter(',')
          ->allow_extra_args(false)
          ->check(CLI::Range(0.1, 1e6))
          ->group(kLinksGroup);
  command
      .add_option_function<std::string>(
          "--link-per",
          [&machines](const std::string& per) { machines.link_per_lane = per == "lane"; },
          "One link for a node (the default), or one for each of its lanes")
      ->check(CLI::IsMember({"node", "lane"}))
      ->needs(rates)
      ->group(kLinksGroup);
  command.add_option("--queue-ms", machines.queue_ms, "The buffer at each end of a link")
      ->check(CLI::Range(0.1, 10'000.0))
      ->capture_default_str()
      ->needs(rates)
      ->group(kLinksGroup);
  return rates;
}

// Opens its files at once, so that a wrong path does not cost a whole run.
class Outputs {
 public:
  explicit Outputs(const Files& files) : timeline_(files.timeline) {
    if (!files.json.empty()) json_ = open_output(files.json);
    if (!files.trains.empty()) trains_ = open_output(files.trains);
  }

  void conclude(const Report& report, const Json& json, const std::string& postscript = "") {
    fmt::print("{}{}{}", as_table(report), timeline_ ? timeline_table(report) : "", postscript);
    if (json_.is_open()) json_ << json.dump(2) << std::endl;
    if (trains_.is_open()) write_trains(trains_, report);
    if (!report.passed()) throw CLI::RuntimeError(1);
    if (report.idle_rdma_lane)
      throw std::runtime_error(
          fmt::format("lane {} carried next to nothing by RDMA", *report.idle_rdma_lane));
  }

 private:
  bool timeline_;
  std::ofstream json_;
  std::ofstream trains_;
};

NodeId node_from_launcher() {
  for (const char* variable : {"OMPI_COMM_WORLD_RANK", "SLURM_PROCID"}) {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): this process has one thread.
    const char* const value = std::getenv(variable);
    if (value == nullptr) continue;
    const std::string_view text = value;
    NodeId node = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), node);
    if (error == std::errc() && end == text.end()) return node;
    throw std::runtime_error(fmt::format("{} is \"{}\", not a node number", variable, text));
  }
  throw std::runtime_error("which node is this? Give --node, SLURM_PROCID or OMPI_COMM_WORLD_RANK");
}

Placement find_places(const Machines& machines, const Config& settings, NodeId nodes) {
  Placement placement{.settings = settings};
  if (machines.are_many() && !machines.share_a_key) placement.settings.key.reset();
  if (!machines.link_mbit.empty())
    return on_shaped_links(nodes, placement.settings, machines.links());
  if (!machines.are_many()) {
    return on_one_machine(nodes, placement.settings, std::chrono::microseconds(machines.rtt_us));
  }

  const NodeId self = machines.node ? *machines.node : node_from_launcher();
  if (self >= nodes) {
    throw std::runtime_error(
        fmt::format("this is node {}, but the trace has nodes 0 to {}", self, nodes - 1));
  }
  placement.only_node = self;
  if (machines.peers_file.empty()) {
    placement.settings.insecure |= machines.plain_sockets;  // The run itself has no key either.
    placement.addresses = meet(machines.rendezvous, placement.settings, self, nodes);
    return placement;
  }
  std::ifstream peers = open_input(machines.peers_file);
  placement.addresses = read_peers(peers, machines.peers_file);
  if (placement.addresses.size() < nodes) {
    throw std::runtime_error(fmt::format("the trace has {} nodes, but {} has only {} addresses",
                                         nodes, machines.peers_file, placement.addresses.size()));
  }
  return placement;
}

Placement place(const Machines& machines, const Config& settings, NodeId nodes) {
  Placement placement = find_places(machines, settings, nodes);
  placement.plain_sockets = machines.plain_sockets;
  placement.stripes = machines.stripes;
  placement.start_on_cue = machines.start_on_cue;
  placement.fabric = machines.fabric;
  if (!machines.are_many()) machines.fabric.place(placement.addresses);
  return placement;
}

void run_one_node(const Plan& plan, const Machines& machines, const Config& settings,
                  const Files& files) {
  const Placement placement = place(machines, settings, static_cast<NodeId>(plan.nodes.size()));
  Outputs outputs(files);
  Ledger ledger(plan);
  supervise(plan, placement, ledger);
  const Report report =
      summarise(plan, ledger, {.one_clock = false, .only_sender = placement.only_node});
  Json json = as_json(report);
  json["share"] = export_share(plan, ledger, *placement.only_node);
  outputs.conclude(report, json);
}

void run_replay(const ReplayArguments& arguments) {
  const auto& [files, options, settings, machines] = arguments;
  const Workload workload = Workload::load(files.trace, files.faults);
  if (machines.are_many()) return run_one_node(Plan(workload, options), machines, settings, files);

  Outputs outputs(files);
  const Report report = replay_here(workload, options, machines, settings);
  Json json = as_json(report);
  if (!machines.beside_sockets) return outputs.conclude(report, json);
  const Report sockets = replay_over_sockets(workload, options, machines);
  json["sockets"] = as_json(sockets);
  outputs.conclude(report, json, "\n" + side_by_side({{"stile", report}, {"sockets", sockets}}));
  if (!sockets.passed()) throw std::runtime_error("plain sockets gave a wrong answer");
}

void run_merge(const MergeArguments& arguments) {
  const Workload workload = Workload::load(arguments.files.trace, arguments.files.faults);
  std::optional<Plan> plan;
  std::optional<Ledger> ledger;
  for (const std::string& file : arguments.results) {
    std::ifstream in = open_input(file);
    try {
      const Json result = Json::parse(in);
      const Json& share = result.at("share");
      if (!plan) ledger.emplace(plan.emplace(workload, options_of_share(share)));
      import_share(share, *plan, *ledger);
    } catch (const std::exception& error) {
      throw std::runtime_error(fmt::format("cannot merge {}: {}", file, error.what()));
    }
  }
  if (arguments.results.size() < plan->nodes.size()) {
    fmt::print("Results from {} of {} nodes. The others' rows count as unfinished.\n\n",
               arguments.results.size(), plan->nodes.size());
  }
  const Report report = summarise(*plan, *ledger, {.one_clock = false});
  Outputs(arguments.files).conclude(report, as_json(report));
}

}  // namespace

void add_replay_flags(CLI::App& command, Options& options, Config& settings) {
  command.add_option("--ring-mib", options.ring_mib, "The size of each pair's ring of slots")
      ->check(CLI::Range(0, 1 << 20))
      ->capture_default_str();
  command.add_flag("--shared-counter", options.shared_counter,
                   "Also add to one counter that all of a node's senders share");
  add_check_flag(command, options.check);
  CLI::Option* blocking_flush = command.add_flag(
      "--blocking-flush", options.blocking_flush,
      "For comparison: at each fence, wait until all the node's endpoints have flushed");
  command
      .add_flag("--release", options.release,
                "Order each add with its release flag, in place of a fence")
      ->excludes(blocking_flush);
  add_node_flags(command, settings);
  command.add_option("--threads", settings.io_threads, "I/O threads a node; 0 lets Stile choose");
}

void add_timeline_flag(CLI::App& command, bool& wanted) {
  command.add_flag("--timeline", wanted, "Print bytes and train times for each second too");
}

void only_across_machines(const CLI::App& command, CLI::Option* option) {
  option->group(kMachinesGroup)->check([&command](const std::string& /*value*/) {
    return command.count("--peers") + command.count("--etcd") > 0 ? "" : "needs --peers or --etcd";
  });
}

void add_machine_flags(CLI::App& command, Machines& machines, Config& settings) {
  CLI::Option* peers =
      command.add_option("--peers", machines.peers_file, "Run one node; a line has an address")
          ->type_name("FILE")
          ->group(kMachinesGroup);
  CLI::Option* etcd = add_rendezvous_flags(command, machines.rendezvous)->excludes(peers);
  only_across_machines(
      command, command.add_option("--node", machines.node,
                                  "Which one (default: OMPI_COMM_WORLD_RANK or SLURM_PROCID)"));
  command.get_option("--key")->each(
      [&machines](const std::string& /*file*/) { machines.share_a_key = true; });
  command.add_flag("--insecure", settings.insecure, "Go beyond loopback without a key")
      ->group(kMachinesGroup);
  CLI::Option* plain =
      command.add_flag("--plain-sockets", machines.plain_sockets,
                       "The comparison: no Stile, one TCP connection a pair and link, and no key");
  CLI::Option* beside = command
                            .add_flag("--beside-sockets", machines.beside_sockets,
                                      "Then run the same trains over plain sockets, and compare")
                            ->excludes(peers, etcd, plain);
  command.add_option("--stripes", machines.stripes, "Plain sockets for each pair, on one link")
      ->check(CLI::Range(1U, kLanes - 1))
      ->excludes(peers, etcd);
  CLI::Option* rtt =
      command.add_option("--rtt-us", machines.rtt_us, "Add this round trip, by way of a relay")
          ->check(CLI::Range(0, 1'000'000))
          ->excludes(peers, etcd, plain, beside);
  CLI::Option* links = add_link_flags(command, machines)->excludes(peers, etcd, rtt);
  machines.fabric.add_flags(command)->excludes(plain, rtt, links);
}

std::vector<Link> Machines::links() const {
  if (link_mbit.size() > 1 &&
      (!link_per_lane || link_mbit.size() < kLanes - 1 || link_mbit.size() > kLanes)) {
    throw std::runtime_error("--link-mbit takes one rate; or, with --link-per lane, three or four");
  }
  std::vector<Link> links;
  for (const double mbit : link_mbit) links.push_back({mbit, queue_ms});
  if (link_per_lane) links.resize(kLanes, Link(links.back()));
  return links;
}

double Machines::node_mbit() const {
  double mbit = 0;
  for (const Link& link : links()) mbit += link.mbit;
  return link_per_lane ? mbit - links().back().mbit : mbit;
}

Report replay_here(const Workload& workload, Options options, const Machines& machines,
                   const Config& settings) {
  options.node_mbit = machines.node_mbit();
  const Plan plan(workload, options);
  Ledger ledger(plan);
  supervise(plan, place(machines, settings, count_nodes(workload.trains)), ledger);
  return summarise(plan, ledger);
}

Report replay_over_sockets(const Workload& workload, const Options& options, Machines machines) {
  machines.plain_sockets = true;
  return replay_here({.trains = workload.trains}, options, machines, {});
}

void replay_one_node(const Plan& plan, const Machines& machines, const Config& settings,
                     const std::string& json_file) {
  run_one_node(plan, machines, settings, {.json = json_file});
}

void add_replay_command(CLI::App& app) {
  auto arguments = std::make_shared<ReplayArguments>();
  CLI::App& command =
      *app.add_subcommand("replay", "Runs a trace of handoffs and faults, a process for each node");
  add_files(command, arguments->files);
  add_replay_flags(command, arguments->options, arguments->settings);
  command
      .add_flag_callback(
          "--no-fence", [arguments] { arguments->options.fence = false; },
          "The negative control: leave the fences out, to see torn blocks reported")
      ->excludes("--release");
  command
      .add_option_function<std::string>(
          "--via",
          [arguments](const std::string& via) { arguments->options.via_inbox = via == "inbox"; },
          "stile: puts and counters (the default); inbox: an Outbox for each pair")
      ->check(CLI::IsMember({"stile", "inbox"}));
  command
      .add_option_function<std::string>(
          "--memory",
          [arguments](const std::string& kind) { arguments->options.on_device = kind == "cuda"; },
          "Where both ends keep their blocks: host (the default), or cuda")
      ->check(CLI::IsMember({"host", "cuda"}));
  command.add_flag("--even-harness", arguments->options.even_harness,
                   "One thread fills and one checks, over Stile and plain sockets alike");
  add_machine_flags(command, arguments->machines, arguments->settings);
  command
      .add_flag("--start-on-cue", arguments->machines.start_on_cue,
                "Print \"ready\", then read when to start: nanoseconds of the monotonic clock")
      ->excludes("--peers", "--etcd", "--beside-sockets");
  command.callback([arguments] {
    const Options& options = arguments->options;
    if (options.via_inbox && (options.shared_counter || options.release || options.blocking_flush ||
                              !options.fence || arguments->machines.plain_sockets)) {
      throw CLI::ValidationError("--via inbox has no counters, fences or plain sockets to choose");
    }
    if (options.on_device && (options.via_inbox || arguments->machines.plain_sockets))
      throw CLI::ValidationError("--memory cuda needs --via stile");
    run_replay(*arguments);
  });
}

void add_merge_command(CLI::App& app) {
  auto arguments = std::make_shared<MergeArguments>();
  CLI::App& command =
      *app.add_subcommand("merge", "Joins the results of a replay that spanned machines");
  add_files(command, arguments->files);
  command.add_option("results", arguments->results, "What each node wrote with --json")
      ->required()
      ->type_name("NODE.json");
  command.callback([arguments] { run_merge(*arguments); });
}

}  // namespace stile::bench
