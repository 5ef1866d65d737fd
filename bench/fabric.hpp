// `--fabric rdma`, for replay and pair.
#pragma once

#include <string>
#include <vector>

#include "stile/address.hpp"
#include "stile/snapshot.hpp"

namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace stile::bench {

struct Fabric {
  bool rdma = false;
  std::vector<std::string> devices{"auto"};  ///< As LaneConfig::rdma. The lanes take turns at them.

  /// Gives `--fabric`.
  CLI::Option* add_flags(CLI::App& command);

  [[nodiscard]] std::string device_of(std::size_t lane, bool fallback) const {
    return rdma && !fallback ? devices[lane % devices.size()] : "";
  }

  /// For nodes that share this machine. Unless devices are named, it moves their fabric lanes to
  /// its RoCE v2 addresses, and throws if there are none. Each /24 is taken for a rail, and the
  /// nodes take turns at its addresses.
  void place(std::vector<Address>& addresses) const;
};

/// Throws if an RDMA lane got bytes by TCP, since the run would then qualify nothing.
void check_rdma(const Snapshot& snapshot);

}  // namespace stile::bench
