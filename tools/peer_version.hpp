// Which release a peer runs.
#pragma once

#include <string>

#include "stile/node.hpp"

namespace stile::tools {

/// It ignores its request. A node of 0.3.0 answers not_found.
inline constexpr Service kVersionService{69};
inline constexpr const char* kUnnamedVersion = "0.3.0 or older";

/// Printable ASCII, whatever the peer says.
[[nodiscard]] Result<std::string> ask_version(Node& node, const Address& peer);

}  // namespace stile::tools
