#include "peer_version.hpp"

namespace stile::tools {

Result<std::string> ask_version(Node& node, const Address& peer) {
  CallResult result;
  const CompletionQueue completions;
  Endpoint endpoint = node.connect_to_process(peer, completions);
  if (auto asked = endpoint.call({.service = kVersionService, .result = &result}, Tag{}); !asked)
    return tl::unexpected(asked.error());
  std::ignore = completions.wait(std::chrono::nanoseconds::max());
  if (const auto error = endpoint.error()) return tl::unexpected(*error);
  if (result.status != Errc::ok) return fail(result.status);
  std::string version;
  for (const std::byte each : result.bytes()) {
    const auto letter = static_cast<char>(each);
    version += letter >= ' ' && letter <= '~' ? letter : '?';
  }
  return version;
}

}  // namespace stile::tools
