#include "bench/pair/command.hpp"

#include <dlfcn.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <filesystem>
#include <fstream>

#include "bench/node_flags.hpp"
#include "bench/pair/report.hpp"
#include "bench/pair/run.hpp"

namespace stile::bench::pair {
namespace {

constexpr std::size_t kMaxDepth = 16384;
constexpr std::size_t kMaxHandoffDepth = 1024;  // Its rings take 4 GiB each.
constexpr std::size_t kMaxPages = 1 << 24;
constexpr std::size_t kMaxOutstandingBytes = std::size_t{4} << 30;

struct Arguments {
  std::string op = "handoff";
  std::string via = "stile";
  std::string memory = "host";
  std::string check;
  std::string json;
  double seconds = Workload{}.duration.count();
  double warm_up_s = Workload{}.warm_up.count();
  double idle_s = Workload{}.idle.count();
  unsigned rtt_us = 0;
  int busy_poll = 0;  // Above zero for yes, below for no.
  bool no_fence = false;
  Workload workload;
};

void require(bool condition, const char* rule) {
  if (!condition) throw CLI::ValidationError(rule);
}

void settle_pages(Workload& workload, const std::string& via) {
  if (workload.page_bytes == 0 && workload.pages == 0 && !workload.pull && via != "transfers")
    return;
  if (workload.page_bytes == 0) workload.page_bytes = kPieceBytes;
  if (workload.pages == 0) {
    workload.pages = std::max<std::size_t>(kBlockBytes / workload.page_bytes, 1);
  }
  require(workload.op == Op::handoff && (via == "stile" || via == "transfers"),
          "pages need --op handoff, and --via stile or --via transfers");
  require(workload.block_bytes() <= kMaxOutstandingBytes / workload.depth,
          "--depth blocks of these pages would be more than 4 GiB");
  require(!workload.pull || (workload.fence && !workload.blocking_flush && !workload.release),
          "--pull has no fence to leave out or replace");
}

Workload workload_from(const Arguments& arguments) {
  Workload workload = arguments.workload;
  workload.op = arguments.op == "handoff" ? Op::handoff
                : arguments.op == "small" ? Op::small
                                          : Op::fetch_add;
  workload.duration = Seconds(arguments.seconds);
  workload.warm_up = Seconds(arguments.warm_up_s);
  workload.idle = Seconds(arguments.idle_s);
  workload.round_trip = std::chrono::microseconds(arguments.rtt_us);
  workload.busy_poll =
      arguments.busy_poll == 0 ? workload.op != Op::handoff : arguments.busy_poll > 0;
  workload.on_device = arguments.memory == "cuda";
  workload.fence = !arguments.no_fence;
  workload.check = arguments.check == "full" ? Check::full : Check::stamps;
  workload.checked = workload.fence || !arguments.check.empty();

  const bool peer =
      arguments.via == "ucx" || arguments.via == "libfabric" || arguments.via == "provider";
  require(arguments.via != "inbox" || workload.op == Op::handoff, "--via inbox needs --op handoff");
  require(workload.op != Op::handoff || workload.depth <= kMaxHandoffDepth,
          "--depth is at most 1024 for handoffs");
  require(workload.fence || arguments.via == "stile", "--no-fence needs --via stile");
  require(!workload.blocking_flush || (workload.fence && arguments.via == "stile"),
          "--blocking-flush needs --via stile, with fences");
  require(!workload.release || (arguments.via == "stile" && workload.op != Op::fetch_add),
          "--release needs --via stile, and puts to release");
  require(!workload.release || (workload.fence && !workload.blocking_flush),
          "--release excludes --no-fence and --blocking-flush");
  require(!workload.settings.encrypt || arguments.via == "stile" || arguments.via == "provider",
          "--encrypt needs --via stile or --via provider");
  require(!workload.fabric.rdma || arguments.via == "stile" || arguments.via == "inbox",
          "--fabric rdma needs --via stile or --via inbox");
  require(!peer || arguments.rtt_us == 0, "--rtt-us needs --via stile or --via sockets");
  require(!peer || arguments.via == "provider" ||
              workload.threads <= (workload.op == Op::handoff ? kMostRails : 1),
          "UCX and libfabric take up to 16 threads for handoffs, and one otherwise");
  require(!workload.cold || workload.depth == 1, "--cold compares single operations, at --depth 1");
  require(!workload.on_device || (!peer && workload.op == Op::handoff),
          "--memory cuda needs --op handoff, and --via stile, transfers, inbox or sockets");
  settle_pages(workload, arguments.via);
  return workload;
}

// UCX and libfabric hook the allocator and signals as they load, and take a
// while over it. So their drivers are modules, and load only when asked for.
Driver load_peer_driver(const std::string& via, const char* symbol) {
  const auto file = std::filesystem::read_symlink("/proc/self/exe")
                        .replace_filename("stile-bench-" + via + ".so");
  void* const module = dlopen(file.c_str(), RTLD_NOW);
  void* const driver = module == nullptr ? nullptr : dlsym(module, symbol);
  if (driver == nullptr) {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): there is one thread so far.
    throw std::runtime_error(fmt::format("{}; `./dev build` makes it", dlerror()));
  }
  return *static_cast<const Driver*>(driver);
}

Driver choose_driver(const std::string& via, const Workload& workload) {
  if (via == "stile") return stile_driver();
  if (via == "inbox") return inbox_driver();
  if (via == "transfers") return transfers_driver();
  if (via == "sockets") {
    return workload.op == Op::handoff ? striped_sockets_driver() : batched_sockets_driver();
  }
  if (via == "provider") return load_peer_driver("libfabric", "stile_bench_provider_driver");
  const Driver peer = load_peer_driver(via, "stile_bench_driver");
  return workload.threads > 1 ? side_by_side(peer) : peer;
}

void run_command(const Arguments& arguments) {
  const Workload workload = workload_from(arguments);
  const Outcome outcome = run(workload, choose_driver(arguments.via, workload));
  fmt::print("{}", as_table(arguments.via, workload, outcome));
  if (!arguments.json.empty()) {
    std::ofstream file(arguments.json);
    file << as_json(arguments.via, workload, outcome) << std::flush;
    if (!file) throw std::runtime_error("cannot write " + arguments.json);
  }
  if (outcome.wrong() > 0) throw CLI::RuntimeError(1);
}

void add_options(CLI::App& command, Arguments& arguments) {
  const CLI::Range time_s(0.0, 86400.0);
  Workload& workload = arguments.workload;
  command.option_defaults()->always_capture_default();
  command.add_option("--op", arguments.op, "What to repeat")
      ->check(CLI::IsMember({"handoff", "small", "fetch-add"}));
  command
      .add_option("--via", arguments.via, "The transport; provider is Stile by way of libfabric")
      ->check(CLI::IsMember(
          {"stile", "inbox", "transfers", "sockets", "ucx", "libfabric", "provider"}));
  command.add_option("--memory", arguments.memory, "Where both ends keep their blocks")
      ->check(CLI::IsMember({"host", "cuda"}));
  command.add_option("--depth", workload.depth, "Operations outstanding")
      ->check(CLI::Range(std::size_t{1}, kMaxDepth));
  command
      .add_option("--page-bytes", workload.page_bytes,
                  "Move each block as one batch of scattered pages of this size")
      ->check(CLI::Range(1, 1 << 30));
  command.add_option("--pages", workload.pages, "Pages in a block; 0 is as many as fit in 2 MiB")
      ->check(CLI::Range(std::size_t{0}, kMaxPages));
  command.add_flag("--pull", workload.pull, "Get the pages, in place of putting them");
  command.add_option("--seconds", arguments.seconds, "How long to measure")->check(time_s);
  command.add_option("--warm-up-seconds", arguments.warm_up_s, "How long to run before that")
      ->check(time_s);
  command
      .add_option("--threads", workload.threads, "I/O threads a side; 0 is the transport's choice")
      ->check(CLI::Range(0, 64));
  command.add_flag("--busy-poll,!--no-busy-poll", arguments.busy_poll,
                   "Spin instead of sleeping (the default, except for handoffs)");
  command
      .add_option("--check", arguments.check, "Every byte, or the ends of each piece (the default)")
      ->check(CLI::IsMember({"full", "stamps"}));
  command.add_option("--ring-mib", workload.ring_mib, "Memory that each side rotates through")
      ->check(CLI::Range(1, 16384));
  command.add_option("--rtt-us", arguments.rtt_us, "Add this round trip, by way of a relay")
      ->check(CLI::Range(0, 1'000'000));
  command.add_flag("--no-fence", arguments.no_fence,
                   "Leave out the fences, and the check unless --check is given");
  command.add_flag("--blocking-flush", workload.blocking_flush,
                   "For comparison: at each fence, wait until all before it has completed");
  command.add_flag("--release", workload.release,
                   "Order each add with its release flag, in place of a fence");
  add_node_flags(command, workload.settings);
  workload.fabric.add_flags(command)->excludes("--rtt-us");
  command.add_flag("--cold", workload.cold,
                   "Also time the first operation ever, and the first after idling");
  command.add_option("--idle-seconds", arguments.idle_s, "How long --cold idles")->check(time_s);
  command.add_option("--json", arguments.json, "Write the figures to this file too");
}

}  // namespace
}  // namespace stile::bench::pair

void stile::bench::add_pair_command(CLI::App& app) {
  const auto arguments = std::make_shared<pair::Arguments>();
  CLI::App& command = *app.add_subcommand("pair", "Two processes in a closed loop");
  pair::add_options(command, *arguments);
  command.callback([arguments] { pair::run_command(*arguments); });
}
