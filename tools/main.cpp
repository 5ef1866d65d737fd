// The stile command's flags. Exits with 0, with 1 if the work failed, or with 2 for bad usage.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdio>
#include <filesystem>
#include <map>
#include <system_error>

#include "address_forms.hpp"
#include "agent.hpp"
#include "agent_settings.hpp"
#include "doctor.hpp"
#include "etcd_settings.hpp"
#include "ping.hpp"
#include "qualify.hpp"
#include "show.hpp"
#include "slow_transfers.hpp"
#include "status.hpp"
#include "stile/config.hpp"
#include "stile/control.hpp"
#include "top.hpp"

namespace stile::tools {
namespace {

struct FaultFlags {
  std::string action;
  std::string peer = "*";
  std::string lane = "*";
  std::optional<std::uint64_t> duration_us;
  std::string direction = "both";
  std::uint64_t after_bytes = 0;

  bool operator==(const FaultFlags&) const = default;
};

struct Flags {
  std::string key_file;
  AgentFlags agent;
  std::string control_socket = default_control_socket();
  bool json = false;
  FaultFlags fault;
  ShowFlags show;
  std::uint64_t interval_us = 1'000'000;
  std::optional<std::uint64_t> frames;
  std::string peer;
  PingFlags ping;
  TransfersFlags transfers;
  std::string lane_action;
  unsigned lane = 0;
  std::uint64_t drain_us = 30'000'000;
  ClusterSize cluster;
  QualifyFlags qualify;
};

constexpr const char* kKeyFileHelp = "The cluster key; by default $STILE_KEY_FILE";

const std::map<std::string, FaultAction> kActions = {
    {"stall", FaultAction::stall}, {"drop", FaultAction::drop}, {"kill", FaultAction::kill}};
const std::map<std::string, FaultDirection> kDirections = {{"both", FaultDirection::both},
                                                           {"sent", FaultDirection::sent},
                                                           {"received", FaultDirection::received}};

void add_node_flags(CLI::App& command, AgentFlags& flags) {
  command.add_option("-c,--config", flags.config_file, "TOML file; flags override it")
      ->type_name("FILE");
  command
      .add_option("--listen", flags.listen,
                  "Lanes: HOST:PORT, %INTERFACE:PORT or SUBNET/BITS:PORT; + marks a fallback")
      ->type_name("[+]HOST:PORT,")
      ->delimiter(',');
  command.add_option("--host", flags.host, "Four lanes on this host, the first on this port")
      ->type_name("HOST[:PORT]")
      ->excludes("--listen");
  command.add_option("--advertise", flags.advertise, "What peers dial, if not --listen")
      ->type_name("HOST:PORT,")
      ->delimiter(',');
  command.add_option("--key-file", flags.key_file, kKeyFileHelp)->type_name("FILE");
  command.add_flag_function(
      "--insecure", [&flags](std::int64_t ayes) { flags.insecure = ayes > 0; },
      "Allow listening beyond loopback without a key");
  command.add_flag_function(
      "--encrypt", [&flags](std::int64_t ayes) { flags.encrypt = ayes > 0; },
      "Encrypt every lane, not only fallbacks beyond loopback");
  command
      .add_option("--io-threads", flags.io_threads,
                  "The most threads that move bytes; 0 is up to one for each core")
      ->check(CLI::Range(0, 256).description(""));
  command.add_option("--busy-poll-us", flags.busy_poll_us, "How long they spin before sleeping");
}

/// These are the keys of the file's [agent] table, and go through the same checks.
void add_region_flags(CLI::App& command, AgentFlags& flags) {
  const auto add = [&](const std::string& key, const char* type, const char* help,
                       const std::string& by_default) {
    std::string flag = "--" + key;
    std::ranges::replace(flag, '_', '-');
    const auto record = [&flags, key](const std::string& value) {
      flags.agent.push_back({key, value});
    };
    command.add_option_function<std::string>(flag, record, help)
        ->type_name(type)
        ->default_str(by_default);
  };
  const AgentSettings defaults;
  add("region_file", "FILE", "What local programs map", defaults.region_file);
  add("region_size", "SIZE", "Bytes, KiB, MiB, GiB or TiB",
      fmt::format("{}MiB", defaults.region_bytes >> 20U));
  add("rights", "LETTERS", "What peers may do: r get, w put, a atomics", "rwa");
  add("name", "NAME", "What peers look the handle up by", defaults.name);
  add("inbox", "SOCKET", "Serve an inbox, to which local programs attach there", "");
  add("inbox_slots", "N", "How many blocks it holds", std::to_string(defaults.inbox_options.slots));
  add("inbox_block_size", "SIZE", "The most that one may have",
      fmt::format("{}MiB", defaults.inbox_options.block_bytes >> 20U));
  add("inbox_recovery", "CHOICE",
      "If the last agent's blocks are in doubt: refuse, salvage or discard", "refuse");
  add("control_socket", "FILE", "For stile status, top and fault", defaults.control_socket);
  add("announce_file", "FILE", "Gets the address and handle once the agent is ready", "");
  add("node_name", "NAME", "What to register as in etcd", "");
  add("metrics", "[HOST:]PORT", "Serve /metrics there; a port alone is on loopback", "");
  add("log_level", "LEVEL", "debug, info, warning or off", "info");
}

void add_etcd_flags(CLI::App& command, std::vector<AgentSetting>& settings) {
  for (const EtcdKey& each : kEtcdKeys) {
    std::string flag = fmt::format("--{}", each.key);
    std::ranges::replace(flag, '_', '-');
    const auto record = [&](const std::string& value) { settings.push_back({each.key, value}); };
    command.add_option_function<std::string>(flag, record, each.help)
        ->type_name(each.type)
        ->default_str(each.by_default);
  }
}

void add_show_flags(CLI::App& command, ShowFlags& flags) {
  command.add_option("peer", flags.peer, "HOST:PORT; with --etcd a name, or none to list them");
  command.add_option("--key-file", flags.key_file, kKeyFileHelp)->type_name("FILE");
  command.add_flag("--json", flags.json, "Print JSON");
  add_etcd_flags(command, flags.etcd);
  command.remove_option(command.get_option("--etcd-lease-s"));
}

CLI::Validator as_microseconds() {
  return CLI::AsNumberWithUnit(
             std::map<std::string, std::uint64_t>{{"us", 1}, {"ms", 1'000}, {"s", 1'000'000}},
             CLI::AsNumberWithUnit::UNIT_REQUIRED)
      .description("");
}

void add_top_flags(CLI::App& command, Flags& flags) {
  command.add_option("-i,--interval", flags.interval_us, "Between frames, from 10ms to 3600s")
      ->type_name("TIME")
      ->default_str("1s")
      ->transform(as_microseconds())
      ->check(CLI::Range(std::uint64_t{10'000}, std::uint64_t{3'600'000'000}).description(""));
  command.add_option("-n,--count", flags.frames, "Print so many frames as plain text, and exit")
      ->check(CLI::PositiveNumber.description(""));
}

void add_ping_flags(CLI::App& command, Flags& flags) {
  command.add_option("peer", flags.peer, "Its address, or the HOST:PORT of any one lane")
      ->required();
  command.add_option("-c,--config", flags.agent.config_file, "Use this node's key and cards")
      ->type_name("FILE");
  command.add_option("--key-file", flags.agent.key_file, kKeyFileHelp)->type_name("FILE");
  command.add_option("-n,--count", flags.ping.count, "Round trips on each lane")
      ->capture_default_str()
      ->check(CLI::Range(1, 1'000'000).description(""));
  CLI::Option* bandwidth =
      command.add_flag("--bandwidth", flags.ping.bandwidth,
                       "Load each lane for three seconds, and check its rate, loss and MTU");
  command
      .add_option("--min-rate", flags.ping.least_megabytes_per_second,
                  "What each fabric lane must carry, each way")
      ->type_name("MB/s")
      ->needs(bandwidth)
      ->check(CLI::Range(0.001, 1e6).description(""));
}

/// Gives the commands, each of which needs a control socket.
std::vector<CLI::App*> add_operator_commands(CLI::App& app, Flags& flags) {
  CLI::App* transfers =
      app.add_subcommand("transfers", "Show where the time of a node's running transfers goes");
  transfers->add_flag("--slowest", flags.transfers.slowest, "Those of the last five minutes too");
  transfers->add_option("-n,--count", flags.transfers.count, "The most to show")
      ->capture_default_str()
      ->check(CLI::Range(1, 64).description(""));
  transfers->add_flag("--json", flags.json, "Print JSON");

  CLI::App* lane = app.add_subcommand("lane", "Take a running node's lane out of use, or back");
  lane->add_option("action", flags.lane_action)
      ->required()
      ->check(CLI::IsMember({"disable", "enable"}));
  lane->add_option("lane", flags.lane, "Its number, as in stile status")
      ->required()
      ->check(CLI::Range(0, static_cast<int>(kMaxLanes) - 1).description(""));

  CLI::App* drain = app.add_subcommand(
      "drain", "Stop new work to and from a running node, for good, and wait for the rest");
  drain->add_option("--for", flags.drain_us, "How long to wait")
      ->type_name("TIME")
      ->default_str("30s")
      ->transform(as_microseconds())
      ->check(CLI::Range(std::uint64_t{0}, std::uint64_t{86'400'000'000}).description(""));
  return {transfers, lane, drain};
}

void add_doctor_flags(CLI::App& command, Flags& flags) {
  command
      .add_option("-c,--config", flags.agent.config_file,
                  "TOML file; by default, $STILE_CONFIG and $STILE_HOST are read")
      ->type_name("FILE");
  command.add_option("--hosts", flags.cluster.hosts, "How many hosts the cluster has")
      ->capture_default_str()
      ->check(CLI::Range(1, 1'000'000).description(""));
  command.add_option("--ranks", flags.cluster.ranks, "How many nodes each host runs")
      ->capture_default_str()
      ->check(CLI::Range(1, 1024).description(""));
}

void add_qualify_flags(CLI::App& command, Flags& flags) {
  QualifyFlags& own = flags.qualify;
  command.add_option("peer", own.peer, "The HOST:PORT that --serve printed; by default, itself");
  command.add_option("-c,--config", flags.agent.config_file, "Use this node's key and cards")
      ->type_name("FILE");
  command.add_option("--key-file", flags.agent.key_file, kKeyFileHelp)->type_name("FILE");
  command.add_flag("--serve", own.serve, "Be the other end, until interrupted")->excludes("peer");
  command.add_option("--gpu", own.gpu, "Use the memory of this CUDA device")
      ->check(CLI::Range(0, 254).description(""));
  command.add_option("--block-kib", own.block_kib, "Of each of eight blocks; the server's counts")
      ->capture_default_str()
      ->check(CLI::Range(64, 32 << 10).description(""));
  command.add_option("--seconds", own.seconds, "For each trial")
      ->capture_default_str()
      ->check(CLI::Range(0.0, 3600.0).description(""));
}

void add_fault_flags(CLI::App& command, FaultFlags& flags) {
  command.add_option("action", flags.action, "clear ends every fault")
      ->required()
      ->check(CLI::IsMember({"stall", "drop", "kill", "clear"}));
  command.add_option("--peer", flags.peer, "A peer's address, or * (the default) for all");
  command.add_option("--lane", flags.lane, "A lane's number, or * (the default) for all");
  command.add_option("--for", flags.duration_us, "Such as 50ms; by default, until cleared")
      ->type_name("TIME")
      ->transform(as_microseconds());
  command.add_option("--direction", flags.direction, "Which bytes a stall or drop affects")
      ->check(CLI::IsMember(kDirections));
  command.add_option("--after-bytes", flags.after_bytes, "Let this many pass first")
      ->check(CLI::NonNegativeNumber);
}

/// The parser would read 010 as octal.
void make_numbers_decimal(CLI::App& command) {
  const auto without_leading_zeros = [](std::string text) {
    while (text.size() > 1 && text[0] == '0' && text[1] >= '0' && text[1] <= '9') text.erase(0, 1);
    return text;
  };
  for (const char* flag :
       {"--for", "--after-bytes", "--interval", "--count", "--io-threads", "--busy-poll-us",
        "--hosts", "--ranks", "lane", "--gpu", "--block-kib"}) {
    if (CLI::Option* option = command.get_option_no_throw(flag)) {
      option->transform(without_leading_zeros);
    }
  }
}

void add_commands(CLI::App& app, Flags& flags) {
  app.add_subcommand("keygen", "Make a cluster key")
      ->add_option("file", flags.key_file, "Where to put it; never overwritten")
      ->required();

  CLI::App* agent = app.add_subcommand("agent", "Serve a region of shared memory to peers");
  add_node_flags(*agent, flags.agent);
  add_region_flags(*agent, flags.agent);
  add_etcd_flags(*agent, flags.agent.agent);

  add_show_flags(*app.add_subcommand("show", "Show a peer's lanes and regions"), flags.show);

  CLI::App* status = app.add_subcommand("status", "Show a running node's peers, lanes and queues");
  status->add_flag("--json", flags.json, "Print JSON");

  CLI::App* top = app.add_subcommand("top", "Watch a running node's lanes; q quits");
  add_top_flags(*top, flags);

  add_ping_flags(*app.add_subcommand("ping", "Try each of a peer's lanes"), flags);

  add_doctor_flags(
      *app.add_subcommand("doctor", "Check this machine, and say what mends each fault"), flags);

  add_qualify_flags(*app.add_subcommand("qualify", "Test and time direct RDMA on real cards"),
                    flags);

  CLI::App* fault = app.add_subcommand("fault", "Stall, drop or kill a running node's lanes");
  add_fault_flags(*fault, flags.fault);

  std::vector<CLI::App*> controlling = add_operator_commands(app, flags);
  controlling.insert(controlling.end(), {status, top, fault});
  for (CLI::App* command : controlling) {
    command->add_option("-s,--control-socket", flags.control_socket, "The node's control socket")
        ->type_name("FILE")
        ->capture_default_str();
  }
  for (CLI::App* command : app.get_subcommands({})) make_numbers_decimal(*command);
}

Result<Fault> to_fault(const FaultFlags& flags) {
  Fault fault{.action = kActions.at(flags.action),
              .direction = kDirections.at(flags.direction),
              .after_bytes = flags.after_bytes};
  if (flags.duration_us) fault.duration = std::chrono::microseconds(*flags.duration_us);
  if (flags.peer != "*") {
    const auto peer = Address::parse(flags.peer);
    if (!peer) return tl::unexpected(peer.error());
    fault.peer = *peer;
  }
  if (flags.lane == "*") return fault;
  // A peer's fallback may count as one lane past our last.
  for (unsigned lane = 0; lane <= kMaxLanes; ++lane) {
    if (flags.lane == std::to_string(lane)) fault.lane = lane;
  }
  if (fault.lane) return fault;
  return fail(Errc::invalid_argument,
              fmt::format("bad lane \"{}\": expected 0 to {}, or *", flags.lane, kMaxLanes));
}

Status check_fault(const FaultFlags& flags) {
  if (flags.action != "clear") return to_fault(flags).map([](const Fault&) {});
  if (flags == FaultFlags{.action = "clear"}) return {};
  return fail(Errc::invalid_argument,
              "clear ends every fault; it takes no peer, lane, time, direction or bytes");
}

/// What is wrong with a command line that the parser has let through.
Status check_usage(std::string_view command, const Flags& flags) {
  if (command == "agent") {
    return check_settings(flags.agent.agent)
        .and_then([&] { return check_addresses(flags.agent); })
        .and_then([&] { return check_complete(flags.agent); });
  }
  if (command == "fault") return check_fault(flags.fault);
  if (command == "ping") return check_whole_or_lone(flags.peer);
  if (command != "show") return {};
  if (!flags.show.etcd.empty()) {
    return check_settings(flags.show.etcd)
        .and_then([&] { return settle({.agent = flags.show.etcd}); })
        .and_then([&](const AgentSettings&) { return check_etcd_forms({}, flags.show.peer); });
  }
  if (flags.show.peer.empty()) return fail(Errc::invalid_argument, "give a HOST:PORT, or --etcd");
  return check_peer(flags.show.peer);
}

Status run_fault(const ControlClient& node, const FaultFlags& flags) {
  if (flags.action == "clear") return node.clear_faults();
  return to_fault(flags).and_then([&](const Fault& fault) { return node.inject(fault); });
}

Status run(std::string_view command, const Flags& flags) {
  if (command == "keygen") return ClusterKey::generate().save(flags.key_file);
  if (command == "agent") return settle(flags.agent).and_then(run_agent);
  if (command == "show") return run_show(flags.show);
  if (command == "doctor") {
    const Result<Config> config =
        flags.agent.config_file
            ? settle(flags.agent).map([](const AgentSettings& settings) { return settings.node; })
            : Config::from_environment();
    return config.and_then([&](const Config& node) { return run_doctor(node, flags.cluster); });
  }
  if (command == "qualify") {
    return settle(flags.agent).and_then([&](const AgentSettings& settings) {
      return run_qualify(settings.node, flags.qualify);
    });
  }
  if (command == "ping") {
    return settle(flags.agent).and_then([&](const AgentSettings& settings) {
      return run_ping(settings.node, flags.peer, flags.ping);
    });
  }
  const std::filesystem::path socket = find_control_socket(flags.control_socket);
  if (std::error_code unknown; !std::filesystem::exists(socket, unknown) && !unknown) {
    return fail(Errc::system,
                fmt::format("cannot reach a node at {}: No such file or directory; start `stile "
                            "agent` or a ControlServer, and name its socket with -s",
                            flags.control_socket));
  }
  const ControlClient node(socket);
  if (command == "transfers") return print_transfers(node, flags.transfers, flags.json);
  if (command == "lane") return node.set_lane_enabled(flags.lane, flags.lane_action == "enable");
  if (command == "drain") return node.drain(std::chrono::microseconds(flags.drain_us));
  if (command == "top")
    return run_top(node, {std::chrono::microseconds(flags.interval_us), flags.frames});
  return command == "status" ? print_status(node, flags.json) : run_fault(node, flags.fault);
}

int run_command_line(int argc, char** argv) {
  CLI::App app("One-sided remote writes and atomics over lanes that fail", "stile");
  app.set_version_flag("--version", "stile " STILE_VERSION);
  app.require_subcommand(1);
  app.failure_message([](const CLI::App* parser, const CLI::Error& error) {
    return without_keys(CLI::FailureMessage::simple(parser, error));
  });
  Flags flags;
  add_commands(app, flags);
  try {
    // The parser takes this for the bare flag, and it is what an unset variable leaves.
    if (std::find(argv, argv + argc, std::string_view("--insecure=")) != argv + argc)
      throw CLI::ValidationError("--insecure", "the value is empty; give true or false");
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    if (argc > 1) return app.exit(error) == 0 ? 0 : 2;
    fmt::print(stderr, "{}", app.help());
    return 2;
  }

  const std::string command = app.get_subcommands().front()->get_name();
  // An agent may be restarted with the address that it announced.
  for (auto* lanes : {&flags.agent.listen, &flags.agent.advertise}) {
    if (!lanes->empty()) lanes->back() = without_incarnation(lanes->back());
  }
  const Status usage = check_usage(command, flags);
  const Status done = usage ? run(command, flags) : usage;
  if (!done) {
    fmt::print(stderr, "stile {}: {}\n", command,
               without_keys(std::string(done.error().message())));
  }
  if (!usage) return 2;
  return done ? 0 : 1;
}

/// Printing only fills a buffer, so a full disk may not have shown yet.
void finish_output() {
  errno = EIO;  // In case an earlier write has failed, and this one does not.
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return;
  throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
}

}  // namespace
}  // namespace stile::tools

int main(int argc, char** argv) {
  try {
    const int status = stile::tools::run_command_line(argc, argv);
    if (status == 0) stile::tools::finish_output();
    return status;
  } catch (const std::exception& error) {
    // Such as no memory, or a full disk under our output. Unwinding has removed an agent's files.
    std::fprintf(stderr, "stile: %s\n", error.what());
    return 1;
  }
}
