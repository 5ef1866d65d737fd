#include "stile/snapshot.hpp"

#include <algorithm>

namespace stile {

Counters& Counters::operator+=(const Counters& other) {
  for (const CounterField& field : kCounterFields) this->*field.member += other.*field.member;
  return *this;
}

void WaitHistogram::record(std::chrono::nanoseconds wait, std::uint64_t times) {
  const auto wait_us = std::chrono::ceil<std::chrono::microseconds>(wait).count();
  counts[std::lower_bound(kBoundsUs.begin(), kBoundsUs.end(), wait_us) - kBoundsUs.begin()] +=
      times;
  total += wait * static_cast<double>(times);
}

WaitHistogram& WaitHistogram::operator+=(const WaitHistogram& other) {
  for (std::size_t at = 0; at < counts.size(); ++at) counts[at] += other.counts[at];
  total += other.total;
  return *this;
}

std::string_view name(LaneEvent event) {
  switch (event) {
    case LaneEvent::connected:
      return "connected";
    case LaneEvent::closed:
      return "closed";
    case LaneEvent::silent:
      return "silent";
    case LaneEvent::down:
      return "down";
    case LaneEvent::recovered:
      return "recovered";
    case LaneEvent::replaced:
      return "replaced";
    case LaneEvent::refused:
      return "refused";
    case LaneEvent::damaged:
      return "damaged";
    case LaneEvent::port_down:
      return "port_down";
    case LaneEvent::port_up:
      return "port_up";
    case LaneEvent::neighbours_full:
      return "neighbours_full";
    case LaneEvent::rdma_failed:
      return "rdma_failed";
    case LaneEvent::port_shared:
      return "port_shared";
    case LaneEvent::slow:
      return "slow";
  }
  return "unknown";
}

std::string_view name(LaneState state) {
  switch (state) {
    case LaneState::idle:
      return "idle";
    case LaneState::connecting:
      return "connecting";
    case LaneState::up:
      return "up";
    case LaneState::silent:
      return "silent";
    case LaneState::down:
      return "down";
    case LaneState::slow:
      return "slow";
  }
  return "unknown";
}

std::string_view name(Held held) {
  switch (held) {
    case Held::no:
      return "no";
    case Held::by_target:
      return "by_target";
    case Held::by_own_node:
      return "by_own_node";
  }
  return "unknown";
}

}  // namespace stile
