#include "os/thread.hpp"

#include <sys/resource.h>

#include <exception>
#include <tuple>

#include "os/openmp.hpp"

namespace stile::os {

ThreadReserve::ThreadReserve() {
  constexpr std::size_t kBytes = 1 << 20;  // The most by which malloc grows for a few bytes.
  if (pages_.emplace(kBytes, false).bytes().empty()) {
    throw std::system_error(std::make_error_code(std::errc::not_enough_memory));
  }
  std::ignore = unbound_cores();
}

void ThreadReserve::claim() noexcept {
  pages_.reset();
  std::ignore = std::current_exception();
  thread_local volatile bool ours = false;  // One variable brings all of this library's.
  ours = true;
  std::ignore = ours;
  leave_openmp_place();
  claimed_ = true;
  claimed_.notify_one();
}

void ThreadReserve::await_claim() noexcept {
  rlimit limit{};
  if (::getrlimit(RLIMIT_AS, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY) claimed_.wait(false);
}

}  // namespace stile::os
