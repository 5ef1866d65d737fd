// A key file is read or refused. Each key that it gives is spelt out in it, in that order.
#include <fmt/format.h>

#include <algorithm>
#include <cctype>

#include "config/cluster_key.hpp"
#include "input.hpp"

namespace stile::fuzz {

void run(Input input) {
  const auto keys = config::parse_keys(input.text());
  if (!keys) {
    STILE_CHECK(keys.error().code() == Errc::invalid_argument);
    return;
  }
  STILE_CHECK(!keys->empty() && keys->size() <= kMaxClusterKeys);
  std::string rest(input.text());
  for (char& c : rest) c = static_cast<char>(std::tolower(static_cast<unsigned char>(c)));
  for (const ClusterKey& key : *keys) {
    const std::string digits = fmt::format("{:02x}", fmt::join(key.bytes, ""));
    const std::size_t at = rest.find(digits);
    STILE_CHECK(at != std::string::npos);
    rest.erase(0, at + digits.size());
  }
}

}  // namespace stile::fuzz
