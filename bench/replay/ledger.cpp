#include "bench/replay/ledger.hpp"

namespace stile::bench::replay {

Wrong& Wrong::operator+=(const Wrong& other) {
  blocks += other.blocks;
  late_writes += other.late_writes;
  counters += other.counters;
  fetches += other.fetches;
  return *this;
}

Ledger::Ledger(const Plan& plan)
    : processes(plan.lives.size()),
      sent(plan.workload.trains.size()),
      received(plan.workload.trains.size()),
      faults_applied(plan.workload.faults.size()),
      shared_fetches(plan.options.shared_counter ? plan.handoffs : 0) {}

}  // namespace stile::bench::replay
