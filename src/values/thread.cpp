#include "values/thread.hpp"

#include <exception>
#include <tuple>

namespace stile::values {

void claim_thread_storage(std::unique_ptr<Pages> reserve) noexcept {
  reserve.reset();
  std::ignore = std::current_exception();
  thread_local volatile bool claimed = false;  // One variable brings all of this library's.
  claimed = true;
  std::ignore = claimed;
}

}  // namespace stile::values
