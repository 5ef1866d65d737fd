#include "lanes/cold_checksum.hpp"

#include <xxhash.h>

#if defined(__x86_64__)
#include <xxh_x86dispatch.h>  // Picks the widest vectors that the processor has.
#endif

#include <algorithm>
#include <memory>

#include "lanes/record.hpp"
#include "os/page_faults.hpp"

namespace stile::lanes {
namespace {

constexpr std::size_t kStepBytes = 2 << 10;
/// The processor's own prefetching stops at the end of each page.
constexpr std::size_t kAheadBytes = 8 << 10;
/// The second cache can await more lines at once than the first.
constexpr int kIntoSecondCache = 2;

std::uint64_t hash_in_steps(XXH3_state_t* state, Bytes bytes) {
  XXH3_64bits_reset(state);
  while (!bytes.empty()) {
    const Bytes step = bytes.first(std::min(bytes.size(), kStepBytes));
    // A prefetch never faults, wherever it points.
    const std::uintptr_t ahead = reinterpret_cast<std::uintptr_t>(step.data()) + kAheadBytes;
    for (std::size_t at = 0; at < step.size(); at += kCacheLineBytes) {
      // NOLINTNEXTLINE(performance-no-int-to-ptr): it may lie beyond any object.
      __builtin_prefetch(reinterpret_cast<const void*>(ahead + at), 0, kIntoSecondCache);
    }
    XXH3_64bits_update(state, step.data(), step.size());
    bytes = bytes.subspan(step.size());
  }
  return XXH3_64bits_digest(state);
}

}  // namespace

std::optional<std::uint64_t> cold_checksum(Bytes bytes) noexcept {
  // The size of a state is the library's to know. With none, it only takes longer.
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(
      bytes.size() > kAheadBytes ? XXH3_createState() : nullptr, XXH3_freeState);
  std::uint64_t sum = 0;
  const auto hash = [&] { sum = state ? hash_in_steps(state.get(), bytes) : checksum(bytes); };
  return os::try_access(bytes, hash) ? std::optional(sum) : std::nullopt;
}

}  // namespace stile::lanes
