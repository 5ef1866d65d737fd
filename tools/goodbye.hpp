// For a node that will bring its peer no work. A drain there then need not ask it, which takes a
// lane that may be out by that time.
#pragma once

#include <chrono>
#include <tuple>

#include "stile/node.hpp"

namespace stile::tools {

/// It has no request. A node of 0.4.0 lacks it.
inline constexpr Service kGoodbyeService{70};

/// The endpoint completes in the node's own queue, and has nothing under way.
inline void say_goodbye(Node& node, Endpoint& endpoint) {
  if (endpoint.call({.service = kGoodbyeService}, Tag{}))
    std::ignore = node.completions().wait(std::chrono::nanoseconds::max());
}

}  // namespace stile::tools
