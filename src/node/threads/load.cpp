#include "node/threads/load.hpp"

#include <fcntl.h>

#include <array>
#include <charconv>

#include "os/file.hpp"

namespace stile::node {
namespace {

/// A few of the kernel's time slices.
constexpr Duration kLookEvery = std::chrono::milliseconds(10);
/// Asking costs as much as a small operation, so a thread that runs only now and then seldom does.
constexpr unsigned kLooksPassedOver = 4;
/// And one that has next to nothing to do decides nothing by it.
constexpr float kTrivialLoad = 0.2F;
constexpr Duration kLookAtLeastEvery = std::chrono::seconds(1);

}  // namespace

void CoreWait::look(Instant now, float load) {
  const Duration interval = load < kTrivialLoad ? kLookAtLeastEvery : kLookEvery;
  if (passed_over_++ < kLooksPassedOver || now - looked_at_ < interval) return;
  passed_over_ = 0;
  looked_at_ = now;
  // Nanoseconds on a core, and waiting for one: "156417 70037 2".
  const os::File file(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  std::array<char, 64> text{};
  if (!file || ::read(file.get(), text.data(), text.size() - 1) <= 0) return;
  std::array<Duration::rep, 2> times{};
  const char* const end = &text.back();
  const char* const space = std::from_chars(text.data(), end, times[0]).ptr;
  if (space == end || std::from_chars(space + 1, end, times[1]).ec != std::errc()) return;

  const Duration ran = Duration(times[0]) - std::exchange(ran_, Duration(times[0]));
  const Duration waited = Duration(times[1]) - std::exchange(waited_, Duration(times[1]));
  const auto weigh = [](Duration time) { return std::chrono::duration<float>(time) / kLookEvery; };
  share_.store((share() + weigh(waited)) / (1 + weigh(ran + waited)), std::memory_order_relaxed);
}

}  // namespace stile::node
