#include "node/threads/load.hpp"

#include <fcntl.h>

#include <array>
#include <charconv>
#include <optional>
#include <utility>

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

struct CoreTimes {
  Duration ran{};
  Duration waited{};
};

std::optional<CoreTimes> read_core_times() {
  // Nanoseconds on a core, and waiting for one: "156417 70037 2".
  const os::File file(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  std::array<char, 64> text{};
  if (!file || ::read(file.get(), text.data(), text.size() - 1) <= 0) return std::nullopt;
  std::array<Duration::rep, 2> times{};
  const char* const end = &text.back();
  const char* const space = std::from_chars(text.data(), end, times[0]).ptr;
  if (space == end || std::from_chars(space + 1, end, times[1]).ec != std::errc())
    return std::nullopt;
  return CoreTimes{Duration(times[0]), Duration(times[1])};
}

}  // namespace

void CoreWait::look(Instant now, float load) {
  const Duration interval = load < kTrivialLoad ? kLookAtLeastEvery : kLookEvery;
  if (passed_over_++ < kLooksPassedOver || now - looked_at_ < interval) return;
  passed_over_ = 0;
  looked_at_ = now;
  const auto times = read_core_times();
  if (!times) return;
  const Duration ran = times->ran - std::exchange(ran_, times->ran);
  const Duration waited = times->waited - std::exchange(waited_, times->waited);
  const auto weigh = [](Duration time) { return std::chrono::duration<float>(time) / kLookEvery; };
  share_.store((share() + weigh(waited)) / (1 + weigh(ran + waited)), std::memory_order_relaxed);
}

bool Occupancy::note_run(Instant began, Instant ended) {
  in_runs_ += ended - began;
  if (in_runs_ < kLookEvery) return false;
  const auto times = read_core_times();
  const Duration waited =
      times ? times->waited - std::exchange(waited_, times->waited) : Duration();
  return std::exchange(in_runs_, {}) - waited >= (ended - std::exchange(since_, ended)) / 2;
}

}  // namespace stile::node
