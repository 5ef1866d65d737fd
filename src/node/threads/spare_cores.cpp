#include "node/threads/spare_cores.hpp"

#include <new>
#include <tuple>

namespace stile::node {
namespace {

/// After such a pause, trains are timed afresh.
constexpr std::chrono::milliseconds kStaleAfter{100};
/// The other end of a stream may be on this machine too, and count the same cores.
constexpr float kCoresPerThread = 2;

}  // namespace

SpareCores::SpareCores(const os::Cores& cores, Instant now, const std::filesystem::path& root)
    : root_(root.native()), system_(cores, root), busy_since_(now), looked_at_(now) {
  std::ignore = system_.since_last_look(now);
}

std::optional<os::Cores> SpareCores::look(Instant now) noexcept try {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return std::nullopt;
  const Duration age = now - looked_at_.load();
  if (age < kLookEvery) return idle_;
  if (age >= kStaleAfter) {
    busy_since_ = now;
    count_ = 0;
  }
  looked_at_ = now;

  const std::optional<os::IdleCores::Look> look = system_.since_last_look(now);
  idle_ = look ? look->idle : os::Cores();
  if (now - busy_since_ >= kWorthWideningAfter)
    count_ = look ? static_cast<unsigned>(look->spare / kCoresPerThread) : kUnknown;
  return idle_;
} catch (const std::bad_alloc&) {
  return std::nullopt;
}

unsigned SpareCores::count(Instant now) const {
  return now < looked_at_.load() + kStaleAfter ? count_.load() : kUnknown;
}

}  // namespace stile::node
