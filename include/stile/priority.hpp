// Which work goes first where a link is short (docs/priority.md).
#pragma once

#include <cstdint>

namespace stile {

/// It decides only how soon work is done. No promise depends on it, and no class starves.
/// Of two, the greater goes first.
enum class Priority : std::int8_t { bulk = -1, normal = 0, urgent = 1 };

[[nodiscard]] constexpr bool is_valid(Priority priority) {
  return priority >= Priority::bulk && priority <= Priority::urgent;
}

/// The DSCP, from 0 to 63, of each class's packets. Each end of a connection marks what it sends by
/// its own settings. The defaults are RFC 4594's for low-latency and high-throughput data.
struct Dscp {
  static constexpr unsigned kMost = 63;

  unsigned urgent = 18;  ///< AF21.
  unsigned normal = 0;
  unsigned bulk = 10;  ///< AF11.

  [[nodiscard]] constexpr unsigned of(Priority priority) const {
    if (priority == Priority::normal) return normal;
    return priority == Priority::urgent ? urgent : bulk;
  }
};

}  // namespace stile
