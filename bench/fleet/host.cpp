#include "bench/fleet/host.hpp"

#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <deque>

#include "bench/child.hpp"
#include "bench/fleet/beacons.hpp"
#include "bench/fleet/directory.hpp"
#include "bench/fleet/rank.hpp"
#include "bench/resources.hpp"

namespace stile::bench::fleet {
namespace {

using namespace std::chrono_literals;
using replay::Phase;
using replay::Stage;

// For bytes that a stall held to arrive, and be caught if they are written.
constexpr Time kSettleTime = 100ms;
// Longer than a peer on another host can wait for its last acknowledgement.
constexpr Time kSpanningSettleTime = 2500ms;
constexpr Time kStageTimeout = 5min;
constexpr unsigned kFirstPort = 7000;

replay::Placement place(const Job& job) {
  if (job.hosts.empty() && !job.network) return replay::on_one_machine(job.ranks, job.settings, {});
  replay::Placement placement{.addresses = std::vector<Address>(job.nodes()),
                              .settings = job.settings};
  for (NodeId node = 0; node < job.nodes(); ++node) {
    for (unsigned lane = 0; lane < replay::kLanes; ++lane) {
      const auto port = static_cast<std::uint16_t>(kFirstPort + node * replay::kLanes + lane);
      const unsigned card = job.network && job.network->links().size() > 1 ? lane : 0;
      const SocketAddress socket = job.network
                                       ? job.network->address(job.machines[node], card, port)
                                       : job.lane_of(node, lane);
      placement.addresses[node].lanes.push_back({socket, lane == replay::kLanes - 1});
    }
  }
  placement.settings.insecure |= job.network != nullptr;  // Nothing else can reach that network.
  return placement;
}

void check_memory(const Ledger& ledger) {
  std::uint64_t needed_bytes = 0;
  for (const RankEntry& rank : ledger.ranks) needed_bytes += rank.region_bytes;
  if (const std::uint64_t available = available_memory_bytes(); needed_bytes > available) {
    throw std::runtime_error(
        fmt::format("the slots need {} MiB, and {} MiB are available; try fewer --seconds",
                    needed_bytes >> 20, available >> 20));
  }
}

class Host {
 public:
  Host(const Job& job, const Ledger& ledger, std::function<void(Time)> on_tick = {})
      : job_(job), ledger_(ledger), placement_(place(job)), on_tick_(std::move(on_tick)) {}

  Record run(const std::function<void(const Record&)>& on_progress) {
    if (job_.notes_waits) meter_.emplace();
    start_ranks();
    start_clock();
    if (on_progress) on_progress(record(false));
    // The counts take longer to read than the CPU time, and grow less while nothing is sent.
    wait_until([&] { return ledger_.now() >= -20ms - job_.ranks * 150us; });
    const Usage counts_before = counts();
    wait_until([&] { return ledger_.now() >= -20ms; });
    cpu_ = -cpu_of_ranks();
    follow_traffic(on_progress);
    cpu_ += cpu_of_ranks();
    counts_ = counts();
    for (const auto& [name, before] : counts_before) counts_[name] -= before;

    const Time settled = ledger_.now() + (beacons_ ? kSpanningSettleTime : kSettleTime);
    wait_until([&] { return ledger_.now() >= settled; });
    ledger_.signals().enter(Phase::auditing);
    for (RankEntry& rank : ledger_.ranks) rank.doorbell.ring();
    await(Stage::audited);
    Record last = record(true);
    ledger_.signals().enter(Phase::over);
    for (Child& child : children_) {
      if (!child.join()) throw std::runtime_error("a node ended badly");
    }
    return last;
  }

 private:
  void start_ranks() {
    allow_all_descriptors();
    for (NodeId node = job_.first_node(); job_.is_here(node); ++node) {
      children_.emplace_back(fmt::format("node {}", node), [&](const Socket& /*parent*/) {
        if (job_.network) job_.network->enter(job_.machines[node]);
        closefrom(STDERR_FILENO + 1);  // It has inherited one for each rank before it.
        Rank{job_, placement_, ledger_, node}.run();
      });
    }
    await(Stage::ready);
    for (NodeId rank = 0; rank < job_.ranks; ++rank) {
      ledger_.directory[job_.first_node() + rank] = ledger_.ranks[rank].handle;
    }
  }

  void start_clock() {
    // Time for every rank to wake, and for the hosts to read each other's directories.
    const HostId others = job_.host_count() - 1;
    const Time lead =
        50ms + job_.ranks * 200us + (others > 0 ? 1s + others * 20ms : 0ms) + job_.lead;
    start_ = job_.start.value_or(std::chrono::system_clock::now() + lead);
    if (others > 0) start_ = directory_.emplace(job_, ledger_, start_).gather();
    ledger_.signals().start =
        std::chrono::steady_clock::now() + (start_ - std::chrono::system_clock::now());
    if (others > 0) beacons_.emplace(job_, ledger_);
    ready_ = ledger_.now();
    ledger_.signals().enter(Phase::running);
  }

  void follow_traffic(const std::function<void(const Record&)>& on_progress) {
    CoreTicks before = core_ticks();
    note_usage();
    wait_until([&] {
      if (on_tick_) on_tick_(ledger_.now());
      if (ledger_.now() >= (std::ssize(busy_percent_) + 1) * 1s) {
        const CoreTicks ticks = core_ticks();
        busy_percent_.push_back(ticks.busy_percent_since(std::exchange(before, ticks)));
        note_usage();
        if (on_progress) on_progress(record(false));
      }
      return traffic_is_over() || ledger_.now() >= ledger_.until;
    });
    note_usage();
  }

  void note_usage() {
    if (!meter_) return;
    Usage& usage = usage_.emplace_back(meter_->read());
    for (const RankEntry& rank : ledger_.ranks) {
      usage["nodes"] += std::chrono::duration<double>(rank.node_cpu.load()).count();
      usage["harness"] += std::chrono::duration<double>(rank.harness_cpu.load()).count();
    }
  }

  // Senders elsewhere are out of sight. If a block never comes, the deadline does.
  [[nodiscard]] bool traffic_is_over() const {
    return std::ranges::all_of(ledger_.ranks, [&](const RankEntry& rank) {
      return rank.stage >= Stage::sent && (!beacons_ || rank.saw_every_block);
    });
  }

  void await(Stage stage) const {
    const auto give_up = std::chrono::steady_clock::now() + kStageTimeout;
    wait_until([&] {
      if (std::chrono::steady_clock::now() > give_up) throw std::runtime_error("a node hangs");
      return std::ranges::all_of(ledger_.ranks,
                                 [&](const RankEntry& rank) { return rank.stage >= stage; });
    });
  }

  void wait_until(const std::function<bool()>& condition) const {
    for (unsigned turn = 0; !condition(); std::this_thread::sleep_for(10ms)) {
      if (turn++ % 10 != 0) continue;  // The kernel looks at every child.
      siginfo_t ended{};
      if (waitid(P_ALL, 0, &ended, WEXITED | WNOHANG | WNOWAIT) != 0 || ended.si_pid == 0) continue;
      const auto child = std::ranges::find(children_, ended.si_pid, &Child::pid);
      if (child == children_.end()) continue;
      throw std::runtime_error(
          fmt::format("node {} ended: {} {}", job_.first_node() + (child - children_.begin()),
                      ended.si_code == CLD_EXITED ? "exit status" : "signal", ended.si_status));
    }
  }

  [[nodiscard]] Time cpu_of_ranks() const {
    Time cpu{};
    for (const Child& child : children_) cpu += process_cpu(child.pid());
    for (const RankEntry& rank : ledger_.ranks) cpu += rank.killed_cpu;
    return cpu;
  }

  [[nodiscard]] Usage counts() const {
    Usage counts = network_usage();
    if (beacons_) counts["datagrams"] -= static_cast<double>(beacons_->sent());
    ProcessEvents events;
    for (const Child& child : children_) events = events + process_events(child.pid());
    for (const RankEntry& rank : ledger_.ranks) {
      if (rank.killed_cpu.load() > Time()) events = events + rank.killed_events;
    }
    counts["switches"] = static_cast<double>(events.switches);
    counts["page_faults"] = static_cast<double>(events.page_faults);
    return counts;
  }

  [[nodiscard]] Record record(bool is_final) const {
    Record record = Record::of(job_, ledger_, is_final);
    record.start_unix_ms = to_ms(start_.time_since_epoch());
    record.ready_ms = to_ms(ready_);
    record.busy_percent = busy_percent_;
    if (is_final) record.cpu_s = std::chrono::duration<double>(cpu_).count();
    record.counts = counts_;
    if (beacons_) record.silences = beacons_->silences();
    if (is_final && meter_) {
      record.began_ms = to_ms(began_ - ledger_.signals().start);
      record.usage = usage_;
      if (beacons_) record.round_trip_us = beacons_->round_trip_us();
    }
    record.abridge();
    return record;
  }

  const Job& job_;
  const Ledger& ledger_;
  const replay::Placement placement_;
  const std::function<void(Time)> on_tick_;
  std::deque<Child> children_;
  std::optional<Directory> directory_;  // These two only among several hosts.
  std::optional<Beacons> beacons_;
  std::optional<UsageMeter> meter_;
  std::vector<Usage> usage_;
  const std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
  WallTime start_;
  Time ready_{};
  Time cpu_{};
  Usage counts_;
  std::vector<int> busy_percent_;
};

}  // namespace

Record run_host(const Job& job, replay::Workload workload,
                const std::function<void(const Record&)>& on_progress) {
  const Ledger ledger(job, workload);
  workload = {};  // Or every rank would inherit the whole fleet's trace.
  check_memory(ledger);
  return Host(job, ledger).run(on_progress);
}

Record run_host(const Job& job, const Ledger& ledger, const std::function<void(Time)>& on_tick) {
  check_memory(ledger);
  return Host(job, ledger, on_tick).run({});
}

}  // namespace stile::bench::fleet
