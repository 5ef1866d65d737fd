// `stile ping`: the round trip of each of a peer's lanes, or why it has none.
#pragma once

#include <string_view>

#include "stile/config.hpp"
#include "stile/error.hpp"

namespace stile::tools {

struct PingFlags {
  unsigned count = 10;
  bool bandwidth = false;
  double least_megabytes_per_second = 0;
};

/// `peer` is an address, or the "host:port" of one lane. Of `config` it uses the key, and
/// the hosts that lanes leave from. Fails if no lane works, or with `bandwidth` if any is at fault.
[[nodiscard]] Status run_ping(Config config, std::string_view peer, PingFlags flags);

}  // namespace stile::tools
