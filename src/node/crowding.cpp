#include "node/crowding.hpp"

#include <fcntl.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <string_view>

namespace stile::node {
namespace {

constexpr std::chrono::milliseconds kSampleEvery{2};
constexpr std::chrono::duration<double> kMemory = std::chrono::milliseconds(16);
/// About what one busy pair of nodes keeps running, with their applications.
constexpr double kOnePair = 10;

}  // namespace

Crowding::Crowding()
    : load_(::open("/proc/loadavg", O_RDONLY | O_CLOEXEC)),
      cores_(get_nprocs()),
      threshold_(std::max(kOnePair, cores_ / 3)) {}

double Crowding::runnable(Instant now) {
  double runnable = runnable_.load(std::memory_order_relaxed);
  Instant last = sampled_at_.load(std::memory_order_relaxed);
  if (now - last >= kSampleEvery && sampled_at_.compare_exchange_strong(last, now)) {
    runnable += (runnable_threads() - runnable) * std::min(1.0, (now - last) / kMemory);
    runnable_.store(runnable, std::memory_order_relaxed);
  }
  return runnable;
}

// The 3 in "0.20 0.18 0.12 3/80 11206", or zero if the system does not say.
unsigned Crowding::runnable_threads() const {
  std::array<char, 64> buffer{};
  const ssize_t size = ::pread(load_.get(), buffer.data(), buffer.size(), 0);
  std::string_view text(buffer.data(), std::max<ssize_t>(size, 0));
  text = text.substr(0, text.find('/'));
  text.remove_prefix(text.rfind(' ') + 1);
  unsigned count = 0;
  std::from_chars(text.data(), text.data() + text.size(), count);
  return count;
}

}  // namespace stile::node
