#include "node/ports/port_table.hpp"

namespace stile::node {

std::shared_ptr<const PortStates> PortTable::states() const {
  const std::lock_guard lock(mutex_);
  return states_;
}

bool PortTable::update(ports::Host host, std::vector<ports::Port> ports) {
  const auto last = states();
  auto next =
      std::make_shared<PortStates>(PortStates{std::move(host), std::move(ports), last->spells});
  bool ended = false;
  for (std::size_t lane = 0; lane < next->ports.size(); ++lane) {
    const ports::Port& is = next->ports[lane];
    const ports::Port& was = last->ports.empty() ? is : last->ports[lane];
    std::uint32_t& spell = next->spells[lane];
    if (spell % 2 == 0 && (!is.is_up() || is.index != was.index || is.address != was.address)) {
      ++spell;
      ended = true;
    }
    if (spell % 2 == 1 && is.is_up()) ++spell;
  }
  // Under the lock, so that nobody gets a spell from the states that does not last yet.
  const std::lock_guard lock(mutex_);
  for (std::size_t lane = 0; lane < kMaxLanes; ++lane) {
    spells_[lane].store(next->spells[lane], std::memory_order_release);
  }
  states_ = std::move(next);
  return ended;
}

void PortTable::describe(Snapshot& snapshot) const {
  const auto now = states();
  for (const ports::Port& port : now->ports) {
    snapshot.ports.push_back({.up = port.is_up(),
                              .fallback = port.fallback,
                              .bound = port.binding == ports::Binding::always,
                              .address = port.address,
                              .interface = port.interface,
                              .fault = port.fault,
                              .sharing = port.sharing});
  }
}

}  // namespace stile::node
