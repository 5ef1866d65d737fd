#include "bench/fleet/rank.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <deque>

#include "bench/fleet/receiver.hpp"
#include "bench/fleet/sender.hpp"
#include "bench/or_throw.hpp"

namespace stile::bench::fleet {

using replay::Phase;
using replay::Stage;

void Rank::run() const {
  replay::Signals& signals = ledger.signals();
  RankEntry& own = entry();
  std::deque<replay::ScheduledFault> faults;
  std::ranges::copy_if(ledger.faults, std::back_inserter(faults),
                       [this](const replay::ScheduledFault& fault) { return fault.node == node; });

  Receiver receiver(*this);
  Node agent = or_throw(Node::start(placement.config_of(node)));
  const Region region = or_throw(
      agent.register_region(receiver.memory(), Rights::write | Rights::atomic, &own.doorbell));
  Sender sender(*this, agent);
  own.handle = region.handle();
  own.stage = Stage::ready;
  signals.await(Phase::running);
  sender.warm_up();

  for (;;) {
    const std::uint32_t rings = own.doorbell.rings();
    if (signals.phase >= Phase::auditing) break;
    for (; !faults.empty() && faults.front().from <= ledger.now(); faults.pop_front()) {
      or_throw(agent.inject(placement.lane_fault(faults.front())));
      ++own.faults_applied;
    }
    receiver.step();
    const Time alarm =
        std::min(sender.step(), faults.empty() ? replay::kNever : faults.front().from);
    if (sender.finished() && faults.empty()) own.stage = Stage::sent;
    if (const Time now = ledger.now(); alarm > now) {
      own.doorbell.wait(rings, std::min(alarm, now + std::chrono::hours(1)) - now);
    }
  }

  receiver.audit();
  own.counters = agent.snapshot().counters;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  own.peak_rss_kib = usage.ru_maxrss;
  own.stage = Stage::audited;
  signals.await(Phase::over);  // Peers that are still auditing should not see this one hang up.
  _exit(0);
}

}  // namespace stile::bench::fleet
