#include "protocol/debts.hpp"

namespace stile::protocol {

void Debts::add(Incarnation process) {
  const std::lock_guard lock(mutex_);
  processes_[++count_ % kRemembered] = process;
}

Debts::Statement Debts::statement(Incarnation process) const {
  if (count() == 0) return {};
  const std::lock_guard lock(mutex_);
  const std::uint32_t latest = count();
  if (process == Incarnation::unknown) return {latest, latest};
  std::uint32_t at = latest;
  while (at > 0 && latest - at < kRemembered && processes_[at % kRemembered] != process) --at;
  return {.count = latest, .cutoff = at};
}

}  // namespace stile::protocol
