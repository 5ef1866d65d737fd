#include "bench/resources.hpp"

#include <sched.h>
#include <sys/resource.h>

#include <ctime>
#include <filesystem>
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

ProcessEvents process_events(pid_t process) {
  const std::filesystem::path folder = "/proc/" + std::to_string(process);
  ProcessEvents events;
  std::string line;
  if (!std::getline(std::ifstream(folder / "stat"), line)) return events;
  // Counted from the end of its name, which may hold anything.
  constexpr int kMinorFaults = 7;
  constexpr int kMajorFaults = 9;
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  for (int at = 0; at <= kMajorFaults && fields >> line; ++at) {
    if (at == kMinorFaults || at == kMajorFaults) events.page_faults += std::stoll(line);
  }
  std::error_code ignored;
  for (const auto& thread : std::filesystem::directory_iterator(folder / "task", ignored)) {
    for (std::ifstream status(thread.path() / "status"); std::getline(status, line);) {
      if (line.find("voluntary_ctxt_switches:") == std::string::npos) continue;
      events.switches += std::stoll(line.substr(line.find(':') + 1));
    }
  }
  return events;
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
  constexpr std::size_t kIdle = 3;
  constexpr std::size_t kWaitingForDisk = 4;
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  CoreTicks sum;
  std::ifstream stat("/proc/stat");
  for (std::string line; std::getline(stat, line) && line.starts_with("cpu");) {
    std::istringstream in(line.substr(3));
    unsigned core = 0;
    if (in.peek() == ' ' || !(in >> core) || !CPU_ISSET(core, &allowed)) continue;
    std::uint64_t ticks = 0;
    for (std::size_t column = 0; column < CoreTicks::kColumns && in >> ticks; ++column) {
      sum.columns[column] += ticks;
      sum.all += ticks;
      if (column != kIdle && column != kWaitingForDisk) sum.busy += ticks;
    }
  }
  return sum;
}

}  // namespace stile::bench
