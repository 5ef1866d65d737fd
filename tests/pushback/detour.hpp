// A long cable between two switches, for kernels that have no netem. It delays packets and not
// bytes, so TCP feels the round trip as it would a real one.
#pragma once

#include <chrono>
#include <thread>

#include "ports/network.hpp"

namespace stile::test {

/// The cable is there for as long as this lives.
class Detour {
 public:
  Detour(const Network& network, unsigned from_switch, unsigned to_switch,
         std::chrono::microseconds round_trip);

 private:
  os::File near_;
  os::File far_;
  std::jthread there_;
  std::jthread back_;
};

}  // namespace stile::test
