#include "bench/replay/ledger.hpp"

#include <sys/mman.h>

#include <cerrno>
#include <system_error>
#include <type_traits>

namespace stile::bench::replay {

Wrong& Wrong::operator+=(const Wrong& other) {
  blocks += other.blocks;
  late_writes += other.late_writes;
  counters += other.counters;
  fetches += other.fetches;
  return *this;
}

template <typename Entry>
std::span<Entry> Ledger::map(std::size_t count) {
  static_assert(std::is_trivially_destructible_v<Entry>, "an entry cannot own private memory");
  if (count == 0) return {};
  void* memory = mmap(nullptr, count * sizeof(Entry), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) {
    throw std::system_error(errno, std::generic_category(), "no memory for the measurements");
  }
  mappings_.emplace_back(static_cast<std::byte*>(memory), count * sizeof(Entry));
  return {static_cast<Entry*>(memory), count};
}

Ledger::Ledger(const Plan& plan) {
  signals = map<Signals>(1).data();
  processes = map<ProcessEntry>(plan.lives.size());
  sent = map<Sent>(plan.workload.trains.size());
  received = map<Received>(plan.workload.trains.size());
  faults_applied = map<std::uint8_t>(plan.workload.faults.size());
  shared_fetches = map<std::uint64_t>(plan.options.shared_counter ? plan.handoffs : 0);
}

Ledger::~Ledger() {
  for (const std::span<std::byte> mapping : mappings_) munmap(mapping.data(), mapping.size());
}

}  // namespace stile::bench::replay
