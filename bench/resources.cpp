#include "bench/resources.hpp"

#include <sched.h>
#include <sys/resource.h>

#include <ctime>
#include <fstream>
#include <sstream>
#include <string>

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

std::uint64_t available_memory_bytes() {
  std::ifstream meminfo("/proc/meminfo");
  std::uint64_t kib = 0;
  for (std::string word; meminfo >> word;) {
    if (word == "MemAvailable:" && meminfo >> kib) return kib << 10;
  }
  return UINT64_MAX;
}

CoreTicks core_ticks() {
  constexpr int kIdle = 3;
  constexpr int kWaitingForDisk = 4;
  constexpr int kColumns = 8;  // Later ones are counted in the first two.
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  CoreTicks sum;
  std::ifstream stat("/proc/stat");
  for (std::string line; std::getline(stat, line) && line.starts_with("cpu");) {
    std::istringstream in(line.substr(3));
    unsigned core = 0;
    if (in.peek() == ' ' || !(in >> core) || !CPU_ISSET(core, &allowed)) continue;
    std::uint64_t ticks = 0;
    for (int column = 0; column < kColumns && in >> ticks; ++column) {
      sum.all += ticks;
      if (column != kIdle && column != kWaitingForDisk) sum.busy += ticks;
    }
  }
  return sum;
}

}  // namespace stile::bench
