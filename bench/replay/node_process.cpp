#include "bench/replay/node_process.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <thread>
#include <vector>

#include "bench/or_throw.hpp"
#include "bench/replay/inbox_receiver.hpp"
#include "bench/replay/outbox_sender.hpp"
#include "bench/replay/plain_sockets.hpp"
#include "bench/replay/rail_check.hpp"
#include "bench/replay/receiver.hpp"
#include "bench/replay/sender.hpp"
#include "bench/replay/start_line.hpp"
#include "bench/resources.hpp"

namespace stile::bench::replay {
namespace {

using namespace std::chrono_literals;

constexpr Time kRestartTimeout = 10s;
constexpr Time kAccountInterval = 500ms;

// A killed process keeps its ports until the kernel has taken it apart.
Node start_node(const Config& config, bool restarted) {
  const auto give_up = std::chrono::steady_clock::now() + (restarted ? kRestartTimeout : 0s);
  for (;;) {
    Result<Node> node = Node::start(config);
    if (node || std::chrono::steady_clock::now() >= give_up) return or_throw(std::move(node));
    std::this_thread::sleep_for(1ms);
  }
}

template <typename SenderType, typename ReceiverType>
class NodeProcess {
 public:
  explicit NodeProcess(const Station& station)
      : station_(station),
        signals_(*station.ledger.signals),
        sender_(station),
        receiver_(station) {}

  [[noreturn]] void run() {
    prepare();
    std::thread sending = station_.spawn([this] {
      sender_.run();
      station_.reach(Stage::sent);
    });
    std::thread receiving = station_.spawn([this] { receiver_.run(); });
    if (station_.life().restarted) greet_senders();

    station_.or_give_up([this] { keep_schedule(); });
    if (signals_.phase == Phase::settling) station_.node.clear_faults();  // Frees held bytes.
    station_.await(Phase::auditing);
    receiver_.stop();
    sending.join();
    receiving.join();
    account();
    station_.reach(Stage::audited);

    // Peers that are still auditing should not see this one hang up.
    station_.await(Phase::over);
    _exit(0);
  }

 private:
  // Returns with the clock running. Handles come by lookup, which leaves the
  // endpoints of the trace as cold as they were.
  void prepare() {
    const bool restarted = station_.life().restarted;
    if (station_.placement.spans_machines() && !restarted) start_line_.emplace(station_);
    if (station_.placement.fabric.rdma && !restarted) rail_check_.emplace(station_);
    publish_card(station_,
                 {station_.process, receiver_.inbox(), sender_.outbox(), receiver_.mirror()});
    if (restarted) return station_.reach(Stage::ready);

    std::vector<Card> cards(station_.plan.nodes.size());
    const auto meet = [&](NodeId peer) {
      if (cards[peer].inbox == RegionKey{}) {
        cards[peer] = or_throw(find_card(station_, peer, kSetUpTimeout));
      }
    };
    for (const std::size_t i : station_.node_plan().outbound) meet(station_.plan.pairs[i].dst);
    for (const std::size_t i : station_.node_plan().inbound) meet(station_.plan.pairs[i].src);
    sender_.use_first_rings(cards);
    receiver_.use_first_rings(cards);

    if (rail_check_) rail_check_->run();
    if (start_line_) {
      start_line_->await_everyone(kSetUpTimeout);
      station_.start_clock();
    }
    station_.reach(Stage::ready);
    station_.await(Phase::running);
    set_up_cpu_ = process_cpu();
    set_up_counters_ = station_.node.snapshot().counters;
  }

  // Without this, a sender that had nothing for this node while it was down
  // would find out by losing its next train, however much later that is.
  void greet_senders() {
    for (const std::size_t index : station_.node_plan().inbound) {
      const Pair& pair = station_.plan.pairs[index];
      if (pair.rows.back().train.due < station_.life().from) continue;
      station_.spawn([this, sender = pair.src] { greet(sender); }).detach();
    }
  }

  // If it fails, the sender learns the hard way.
  void greet(NodeId sender) {
    const Result<Card> card = find_card(station_, sender, 0s);
    if (!card) return;
    const CompletionQueue completions;
    Endpoint endpoint = station_.node.connect(station_.placement.addresses[sender], completions);
    const RemoteAddress greeting{card->outbox,
                                 grant_offset(station_.process) + offsetof(Grant, greeting)};
    if (endpoint.add(greeting, 1, Tag{})) std::ignore = completions.wait(kRestartTimeout);
  }

  // Injects this node's lane faults, and keeps its account fresh, until the run settles.
  void keep_schedule() {
    const std::vector<std::size_t>& faults = station_.node_plan().faults;
    auto next_fault = faults.begin();
    const auto next_fault_time = [&] {
      if (next_fault == faults.end()) return kNever;
      return station_.plan.workload.faults[*next_fault].strikes_at();
    };
    // A snapshot disturbs the node a little, so most take none until the end.
    const bool doomed = station_.life().until != kNever;
    Time next_account = doomed || signals_.progress_wanted ? Time::zero() : kNever;
    for (;;) {
      const std::uint32_t rings = signals_.to_nodes.rings();
      const bool settling = signals_.phase >= Phase::settling;
      while (next_fault_time() <= station_.now()) inject(*next_fault++);
      if (settling) return;

      if (const Time now = station_.now(); now >= next_account) {
        account();
        // Ever more often as a crash draws near, so that little is lost with the process.
        next_account =
            now + std::clamp<Time>((station_.life().until - now) / 2, 500us, kAccountInterval);
      }
      station_.wait(signals_.to_nodes, rings, std::min(next_fault_time(), next_account));
    }
  }

  void inject(std::size_t index) {
    const ScheduledFault& scheduled = station_.plan.workload.faults[index];
    const Life& life = station_.life();
    const bool began_earlier = scheduled.from < life.from;
    if (!scheduled.hits_lanes() || (began_earlier && scheduled.until <= life.from)) return;

    Fault fault = station_.placement.lane_fault(scheduled);
    if (scheduled.until != kNever) {
      // A busy machine may delay a fault but never shortens it. Only time that
      // the node spent down or stopped is taken off.
      const Time now = station_.now();
      const bool missed_start = began_earlier || was_stopped_at(scheduled.from);
      const Time from = missed_start ? now : std::min(now, scheduled.from);
      fault.duration = std::chrono::ceil<std::chrono::microseconds>(
          std::max(scheduled.until - from, Time::zero()));
    }
    or_throw(station_.node.inject(fault));
    station_.ledger.faults_applied[index] = 1;
  }

  [[nodiscard]] bool was_stopped_at(Time time) const {
    return std::ranges::any_of(station_.node_plan().faults, [&](std::size_t index) {
      const ScheduledFault& fault = station_.plan.workload.faults[index];
      return fault.action == Action::pause && fault.from <= time && time < fault.until;
    });
  }

  void account() {
    const Snapshot snapshot = station_.node.snapshot();
    check_rdma(snapshot);
    for (const PortSnapshot& port : snapshot.ports) {
      if (port.rdma) station_.entry().add_rdma_lane(port.rdma->received_bytes);
    }
    const Counters& counters = snapshot.counters;
    for (const CounterField& field : kCounterFields) {
      station_.entry().counters.*field.member =
          counters.*field.member - set_up_counters_.*field.member;
    }
    station_.entry().cpu = process_cpu() - set_up_cpu_;
  }

  const Station& station_;
  Signals& signals_;
  SenderType sender_;
  ReceiverType receiver_;
  std::optional<StartLine> start_line_;
  std::optional<RailCheck> rail_check_;
  Time set_up_cpu_{};
  Counters set_up_counters_;
};

}  // namespace

// The process ends by _exit() on every path: what it inherited is its parent's
// to destroy, and unfinished handoffs may still be using its own buffers.
void run_node_process(const Plan& plan, const Placement& placement, Ledger& ledger,
                      ProcessId process) {
  const Role role{plan, placement, ledger, process};
  role.or_give_up([&] {
    const Life& life = role.life();
    placement.enter(life.node);
    if (placement.plain_sockets) run_over_plain_sockets(role);
    Node node = start_node(placement.config_of(life.node), life.restarted);
    const Station station{role, node};
    const auto run = [&](auto&& self) { role.or_give_up([&] { self.run(); }); };
    plan.options.via_inbox ? run(NodeProcess<OutboxSender, InboxReceiver>(station))
                           : run(NodeProcess<Sender, Receiver>(station));
  });
  _exit(1);
}

}  // namespace stile::bench::replay
