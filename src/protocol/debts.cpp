#include "protocol/debts.hpp"

#include <algorithm>

namespace stile::protocol {

void Debts::add(Incarnation process) {
  const std::lock_guard lock(mutex_);
  auto* debt = std::ranges::find(latest_, process, &Debt::process);
  if (debt == latest_.end()) {
    debt = std::ranges::min_element(latest_, {}, &Debt::number);
    forgotten_ = std::max(forgotten_, debt->number);
  }
  *debt = {process, ++count_};
}

Debts::Statement Debts::statement(Incarnation process) const {
  if (count() == 0) return {};
  const std::lock_guard lock(mutex_);
  const auto* const debt = std::ranges::find(latest_, process, &Debt::process);
  const std::uint32_t own = debt != latest_.end() ? debt->number : 0;
  return {.count = count(), .cutoff = std::max(own, forgotten_)};
}

}  // namespace stile::protocol
