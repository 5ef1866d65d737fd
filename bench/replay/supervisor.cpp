#include "bench/replay/supervisor.hpp"

#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <iostream>
#include <map>
#include <optional>
#include <stdexcept>
#include <string>
#include <system_error>
#include <vector>

#include "bench/relay/relay.hpp"
#include "bench/replay/node_process.hpp"
#include "bench/resources.hpp"

namespace stile::bench::replay {
namespace {

using namespace std::chrono_literals;

constexpr Time kReapInterval = 20ms;
// A stall that outlasts the traffic by more than this is released early.
constexpr Time kLongestStallWait = 2s;
// For bytes that a stall held to arrive, and be caught if they are written.
constexpr Time kSettleTime = 100ms;
// Longer than a peer on another machine can wait for its last acknowledgement.
constexpr Time kSpanningSettleTime = 2500ms;
constexpr Time kAuditTimeout = 2min;

void check_memory(const Plan& plan, const Placement& placement) {
  std::size_t needed_bytes = 0;
  for (NodeId node = 0; node < plan.nodes.size(); ++node) {
    if (!placement.is_here(node)) continue;
    needed_bytes += plan.nodes[node].first_rings_bytes;
  }
  if (const std::uint64_t available = available_memory_bytes(); needed_bytes > available) {
    throw std::runtime_error(fmt::format(
        "the trace needs {} MiB for its rings, and {} MiB are available; try a smaller --ring-mib",
        needed_bytes >> 20, available >> 20));
  }
}

// Replays that are given the same cue can take turns, by the times in their traces.
std::chrono::steady_clock::time_point await_cue() {
  std::cout << "ready" << std::endl;
  Time::rep nanoseconds = 0;
  if (!(std::cin >> nanoseconds)) throw std::runtime_error("no time to start at was given");
  return std::chrono::steady_clock::time_point(Time(nanoseconds));
}

// Something that the parent does to a node. At equal times they go in this order.
struct Event {
  enum class Kind : std::uint8_t { crash, restart, pause, resume };
  Time at;
  Kind kind;
  NodeId node;
  std::size_t subject;  ///< The fault, or for a restart the process.
};

std::vector<Event> events_of(const Plan& plan, const Placement& placement) {
  using enum Event::Kind;
  std::vector<Event> events;
  for (std::size_t index = 0; index < plan.workload.faults.size(); ++index) {
    const ScheduledFault& fault = plan.workload.faults[index];
    if (fault.action == Action::crash)
      events.push_back({fault.strikes_at(), crash, fault.node, index});
    if (fault.action != Action::pause) continue;
    events.push_back({fault.strikes_at(), pause, fault.node, index});
    events.push_back({fault.until, resume, fault.node, index});
  }
  for (ProcessId process = 0; process < plan.lives.size(); ++process) {
    const Life& life = plan.lives[process];
    if (life.restarted) events.push_back({life.from, restart, life.node, process});
  }
  std::erase_if(events, [&](const Event& event) { return !placement.is_here(event.node); });
  std::ranges::sort(events, {}, [](const Event& event) { return std::pair(event.at, event.kind); });
  return events;
}

class Supervisor {
 public:
  Supervisor(const Plan& plan, const Placement& placement, Ledger& ledger)
      : plan_(plan),
        placement_(placement),
        ledger_(ledger),
        signals_(*ledger.signals),
        events_(events_of(plan, placement)),
        nodes_(plan.nodes.size()) {}

  ~Supervisor() {
    for (const auto& [pid, process] : children_) kill(pid, SIGKILL);
    for (const auto& [pid, process] : children_) waitpid(pid, nullptr, 0);
  }

  void run(const OnProgress& on_progress) {
    signals_.progress_wanted = static_cast<bool>(on_progress);
    start_clock();
    Time next_progress = 1s;
    wait_until([&] {
      if (on_progress && now() >= next_progress) {
        on_progress(now());
        next_progress += 1s;
      }
      // A yardstick that was cut short would flatter what it is held against.
      return traffic_is_over() || (now() >= plan_.deadline && !placement_.plain_sockets);
    });
    let_faults_play_out();

    signals_.enter(Phase::auditing);
    const Time give_up = now() + kAuditTimeout;
    wait_until([&] {
      if (now() > give_up) throw std::runtime_error("a node hangs in its last check");
      return all_reached(Stage::audited);
    });
    signals_.enter(Phase::over);
    while (!children_.empty()) reap(0);
  }

 private:
  struct NodeState {
    pid_t pid = 0;  ///< 0 while it is down, or elsewhere.
    ProcessId process = 0;
    unsigned pauses = 0;
  };

  [[nodiscard]] Time now() const { return std::chrono::steady_clock::now() - signals_.start; }

  void start_clock() {
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      if (placement_.is_here(node)) start_process(plan_.nodes[node].processes.front());
    }
    wait_until([&] { return all_reached(Stage::ready); });
    if (placement_.spans_machines()) return;  // The node has started it, along with its peers.
    // Time for every process to wake and start its threads.
    signals_.start = std::chrono::steady_clock::now() + 50ms + nodes_.size() * 500us;
    if (placement_.start_on_cue) signals_.start = await_cue();
    signals_.enter(Phase::running);
  }

  // Every fault begins and every pause ends, even with no traffic left, and a
  // stall gets its chance to deliver late.
  void let_faults_play_out() {
    const std::vector<ScheduledFault>& faults = plan_.workload.faults;
    const Time last_start = faults.empty() ? now() : std::max(now(), faults.back().from);
    Time end = last_start;
    for (const ScheduledFault& fault : faults) {
      if (fault.action == Action::pause) end = std::max(end, fault.until);
      if (fault.action != Action::stall) continue;
      end = std::max(end, std::min(fault.until, last_start + kLongestStallWait));
    }
    wait_until([&] { return now() >= end; });
    apply_due_events();
    events_.resize(next_event_);

    signals_.enter(Phase::settling);
    const Time settled = now() + (placement_.spans_machines() ? kSpanningSettleTime
                                  : faults.empty()            ? 0ms
                                                              : kSettleTime);
    wait_until([&] { return now() >= settled; });
  }

  [[nodiscard]] bool traffic_is_over() const {
    if (now() < plan_.workload.trains.back().due || !all_reached(Stage::sent)) return false;
    // A restart that was due before the last row has rows of its own to send.
    if (next_event_ < events_.size() && events_[next_event_].at <= now()) return false;
    if (!placement_.spans_machines()) return true;
    // Senders elsewhere are out of sight. If a block never comes, the deadline does.
    const NodeState& node = nodes_[*placement_.only_node];
    return node.pid == 0 || ledger_.processes[node.process].saw_every_block;
  }

  [[nodiscard]] bool all_reached(Stage stage) const {
    return std::ranges::all_of(nodes_, [&](const NodeState& node) {
      return node.pid == 0 || ledger_.processes[node.process].stage >= stage;
    });
  }

  template <typename Condition>
  void wait_until(Condition condition) {
    for (;;) {
      const std::uint32_t rings = signals_.to_parent.rings();
      const bool running = signals_.phase == Phase::running;
      if (running) apply_due_events();
      while (reap(WNOHANG)) {
      }
      if (condition()) return;
      Time timeout = kReapInterval;
      if (running && next_event_ < events_.size()) {
        timeout = std::clamp(events_[next_event_].at - now(), Time::zero(), timeout);
      }
      signals_.to_parent.wait(rings, timeout);
    }
  }

  void apply_due_events() {
    while (next_event_ < events_.size() && events_[next_event_].at <= now()) {
      apply(events_[next_event_++]);
    }
  }

  void apply(const Event& event) {
    NodeState& node = nodes_[event.node];
    const auto send = [&](int signal) {
      if (node.pid != 0) kill(node.pid, signal);
    };
    switch (event.kind) {
      case Event::Kind::crash:
        send(SIGKILL);
        node.pid = 0;
        ledger_.faults_applied[event.subject] = 1;
        break;
      case Event::Kind::restart:
        start_process(static_cast<ProcessId>(event.subject));
        if (node.pauses > 0) send(SIGSTOP);
        break;
      case Event::Kind::pause:
        ++node.pauses;
        send(SIGSTOP);
        ledger_.faults_applied[event.subject] = 1;
        break;
      case Event::Kind::resume:
        if (--node.pauses == 0) send(SIGCONT);
        break;
    }
  }

  void start_process(ProcessId process) {
    ledger_.processes[process].stage = Stage::starting;
    const pid_t parent = getpid();
    const pid_t pid = fork();
    if (pid < 0) throw std::system_error(errno, std::generic_category(), "cannot start a node");
    if (pid == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      if (getppid() != parent) _exit(1);
      run_node_process(plan_, placement_, ledger_, process);
    }
    children_[pid] = process;
    NodeState& node = nodes_[plan_.lives[process].node];
    node.pid = pid;
    node.process = process;
  }

  // False if no child has ended.
  bool reap(int flags) {
    int status = 0;
    rusage usage{};
    const pid_t ended = wait4(-1, &status, flags, &usage);
    if (ended <= 0) return false;
    const auto child = children_.find(ended);
    if (child == children_.end()) throw std::runtime_error("the relay ended");
    const auto [pid, process] = *child;
    children_.erase(child);
    ProcessEntry& entry = ledger_.processes[process];
    entry.peak_rss_kib = usage.ru_maxrss;

    const NodeId node = plan_.lives[process].node;
    const bool was_crashed = nodes_[node].pid != pid && WIFSIGNALED(status);
    if (status == 0 || (was_crashed && WTERMSIG(status) == SIGKILL)) return true;
    std::string why = entry.error.data();
    if (why.empty()) {
      why = WIFSIGNALED(status) ? fmt::format("signal {}", WTERMSIG(status))
                                : fmt::format("exit status {}", WEXITSTATUS(status));
    }
    throw std::runtime_error(fmt::format("node {} ended: {}", node, why));
  }

  const Plan& plan_;
  const Placement& placement_;
  Ledger& ledger_;
  Signals& signals_;
  std::vector<Event> events_;
  std::size_t next_event_ = 0;
  std::vector<NodeState> nodes_;
  std::map<pid_t, ProcessId> children_;  ///< Not yet reaped.
};

}  // namespace

void supervise(const Plan& plan, const Placement& placement, Ledger& ledger,
               const OnProgress& on_progress) {
  if (placement.plain_sockets && !plan.workload.faults.empty()) {
    throw std::runtime_error("plain sockets take no faults");
  }
  check_memory(plan, placement);
  allow_all_descriptors();
  std::optional<relay::Relay> relay;
  if (placement.relayed()) {
    relay.emplace(placement.round_trip);
    for (const Address& address : placement.addresses) relay->serve(address);
  }
  Supervisor(plan, placement, ledger).run(on_progress);
}

}  // namespace stile::bench::replay
