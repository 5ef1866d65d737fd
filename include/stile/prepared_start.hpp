// A node that no peer can find half ready. This is how `stile agent` starts.
#pragma once

#include <functional>

#include "stile/node.hpp"

namespace stile {

/// As Node::start(), but calls `prepare` once the node has its ports, and before it answers any
/// peer. That may read its address, register host memory and publish, but no more: it has
/// no I/O thread yet. If it fails, so does this.
[[nodiscard]] Result<Node> start_prepared(const Config& config,
                                          const std::function<Status(Node&)>& prepare);

}  // namespace stile
