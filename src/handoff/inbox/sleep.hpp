// Sleeping until a call has something other than try_again to say.
#pragma once

#include <algorithm>

#include "stile/doorbell.hpp"
#include "stile/error.hpp"
#include "values/time.hpp"

namespace stile::handoff {

/// Makes the `attempt` at each ring, and gives its last result.
template <typename Attempt>
[[nodiscard]] auto sleep_on(Doorbell& doorbell, Duration timeout, const Attempt& attempt,
                            Duration longest_sleep = Duration::max()) {
  for (const Instant start = Instant::clock::now();;) {
    const std::uint32_t seen = doorbell.rings();
    auto result = attempt();
    if (result || result.error().code() != Errc::try_again) return result;
    const Duration waited = Instant::clock::now() - start;
    if (waited >= timeout) return result;
    doorbell.wait(seen, std::min(timeout - waited, longest_sleep));
  }
}

}  // namespace stile::handoff
