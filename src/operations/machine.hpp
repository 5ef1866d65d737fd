// What a checkup knows of the machine, as plain values.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "lanes/ports/host.hpp"
#include "lanes/ports/neighbours.hpp"
#include "stile/checkup.hpp"

namespace stile::operations {

struct Machine {
  ports::Host host{};
  std::map<std::string, unsigned> mtu{};  ///< By interface.
  std::uint64_t most_descriptors = 0;     ///< The hard limit.
  /// Those that a checkup needs, by name. A container is not shown them all.
  std::map<std::string, std::uint64_t> sysctls{};
  std::vector<ports::NeighbourTable> neighbours{};
  bool has_gpu = false;
  std::optional<Error> driver_error{};

  [[nodiscard]] static Machine read();
};

[[nodiscard]] std::vector<Finding> examine(const Machine& machine, const Config& config,
                                           ClusterSize cluster);

}  // namespace stile::operations
