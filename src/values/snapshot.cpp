#include "stile/snapshot.hpp"

namespace stile {

Counters& Counters::operator+=(const Counters& other) {
  for (const CounterField& field : kCounterFields) this->*field.member += other.*field.member;
  return *this;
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
  }
  return "unknown";
}

}  // namespace stile
