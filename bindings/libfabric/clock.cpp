#include "clock.hpp"

namespace stile::fabric {

Instant now() {
  return std::chrono::steady_clock::now();
}

}  // namespace stile::fabric
