// Tells a peer which release this is.
#pragma once

#include <string_view>

#include "stile/calls.hpp"

namespace stile::node {

/// The request is ignored, and the result is text. Nodes before 0.4 lack it.
inline constexpr Service kVersionService{69};

[[nodiscard]] std::string_view version();
[[nodiscard]] CallHandler& version_handler();

}  // namespace stile::node
