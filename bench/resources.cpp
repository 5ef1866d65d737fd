#include "bench/resources.hpp"

#include <sys/resource.h>

#include <ctime>

namespace stile::bench {
namespace {

std::chrono::nanoseconds time_on(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

void allow_all_descriptors() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

std::chrono::nanoseconds thread_cpu() {
  return time_on(CLOCK_THREAD_CPUTIME_ID);
}

std::chrono::nanoseconds process_cpu() {
  return time_on(CLOCK_PROCESS_CPUTIME_ID);
}

std::chrono::nanoseconds process_cpu(pid_t process) {
  clockid_t clock{};
  if (clock_getcpuclockid(process, &clock) != 0) return {};
  return time_on(clock);
}

}  // namespace stile::bench
