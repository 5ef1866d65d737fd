#include "boundary.hpp"
#include "objects.hpp"

using namespace stile;
using namespace stile::c;

uint64_t stile_read_counter(const uint64_t* counter) {
  return counter != nullptr ? read_counter(*counter) : 0;
}

uint32_t stile_doorbell_rings(const stile_doorbell* doorbell) {
  return doorbell != nullptr ? reinterpret_cast<const Doorbell*>(doorbell)->rings() : 0;
}

stile_status stile_doorbell_wait(stile_doorbell* doorbell, uint32_t seen, int64_t timeout_ns) {
  return guard({doorbell},
               [&] { return report_wait(from_c(doorbell)->wait(seen, timeout(timeout_ns))); });
}

stile_status stile_doorbell_wait_until(stile_doorbell* doorbell, const uint64_t* counter,
                                       uint64_t value, int64_t timeout_ns) {
  return guard({doorbell, counter}, [&] {
    return report_wait(from_c(doorbell)->wait_until(*counter, value, timeout(timeout_ns)));
  });
}

void stile_doorbell_ring(stile_doorbell* doorbell) {
  if (doorbell != nullptr) from_c(doorbell)->ring();
}
