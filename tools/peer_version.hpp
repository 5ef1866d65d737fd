// Which release a peer runs.
#pragma once

#include <string>

#include "stile/node.hpp"

namespace stile::tools {

/// It ignores its request.
inline constexpr Service kVersionService{69};

/// Printable ASCII, whatever the peer says.
[[nodiscard]] Result<std::string> ask_version(Node& node, const Address& peer);

}  // namespace stile::tools
