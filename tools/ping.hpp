// `stile ping`: the round trip of each of a peer's lanes, or why it has none.
#pragma once

#include <string_view>

#include "stile/config.hpp"
#include "stile/error.hpp"

namespace stile::tools {

/// `peer` is an address, or the "host:port" of one lane. Of `config` it uses the key, and
/// the hosts that lanes leave from. Fails if no lane works.
[[nodiscard]] Status run_ping(Config config, std::string_view peer, unsigned count);

}  // namespace stile::tools
