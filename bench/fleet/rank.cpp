#include "bench/fleet/rank.hpp"

#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <thread>

#include "bench/child.hpp"
#include "bench/fleet/receiver.hpp"
#include "bench/fleet/sender.hpp"
#include "bench/resources.hpp"

namespace stile::bench::fleet {

using replay::Phase;
using replay::Stage;

namespace {

// Tells the host what the process has used. Only it can tell its threads apart at little cost.
class CpuReport {
 public:
  void update(RankEntry& own, Time now) {
    if (now < next_) return;
    next_ = now + std::chrono::milliseconds(100);
    const Time harness = thread_cpu();
    const Time node = process_cpu() - harness;
    own.harness_cpu = own.harness_cpu.load() + harness - std::exchange(harness_, harness);
    own.node_cpu = own.node_cpu.load() + node - std::exchange(node_, node);
  }

 private:
  Time next_{};
  Time harness_ = thread_cpu();
  Time node_ = process_cpu() - harness_;
};

}  // namespace

// The host has threads by the time of the restart, and could not fork then.
void Rank::run() const {
  if (!job.restarts(node)) live();
  {
    const Child first(fmt::format("node {}", node), [&](const Socket& /*parent*/) { live(); });
    ledger.signals().await(Phase::running);
    std::this_thread::sleep_for(-ledger.now());
    const Time cpu_at_start = process_cpu(first.pid());
    const ProcessEvents events_at_start = process_events(first.pid());
    std::this_thread::sleep_for(job.restart->at - ledger.now());
    entry().killed_events = process_events(first.pid()) - events_at_start;
    entry().killed_cpu = process_cpu(first.pid()) - cpu_at_start;
  }
  const Time back_at = job.restart->at + job.restart->down_for;
  for (Departure& each : entry().departures) {
    each.is_lost = !each.is_over && (each.train.due < back_at);
  }
  std::this_thread::sleep_for(back_at - ledger.now());
  Rank{job, placement, ledger, node, true}.live();
}

void Rank::live() const {
  replay::Signals& signals = ledger.signals();
  RankEntry& own = entry();
  std::deque<replay::ScheduledFault> faults;
  std::ranges::copy_if(ledger.faults, std::back_inserter(faults),
                       [this](const replay::ScheduledFault& fault) {
                         return fault.node == node && (!is_successor || fault.from > ledger.now());
                       });

  Receiver receiver(*this);
  const std::unique_ptr<Carrier> carrier =
      (job.via_sockets ? via_sockets : via_stile)(*this, receiver.memory());
  Sender sender(*this, *carrier);
  prctl(PR_SET_TIMERSLACK, 1);  // Or every train would be issued 50 us late.
  own.handle = carrier->handle();
  if (is_successor) {
    ledger.successors[node].handle = own.handle;
    ledger.successors[node].is_known = true;
  } else {
    own.stage = Stage::ready;
    signals.await(Phase::running);
    carrier->warm_up();
  }

  CpuReport cpu;
  for (;;) {
    const std::uint32_t rings = own.doorbell.rings();
    if (signals.phase >= Phase::auditing) break;
    for (; !faults.empty() && faults.front().from <= ledger.now(); faults.pop_front()) {
      carrier->inject(faults.front());
      ++own.faults_applied;
    }
    if (job.notes_waits) cpu.update(own, ledger.now());
    receiver.step();
    const Time alarm =
        std::min(sender.step(), faults.empty() ? replay::kNever : faults.front().from);
    if (sender.finished() && faults.empty() && is_successor == job.restarts(node))
      own.stage = Stage::sent;
    carrier->wait(rings, alarm);
  }

  receiver.audit();
  own.counters = carrier->counters();
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  own.peak_rss_kib = usage.ru_maxrss;
  own.stage = Stage::audited;
  signals.await(Phase::over);  // Peers that are still auditing should not see this one hang up.
  _exit(0);
}

}  // namespace stile::bench::fleet
