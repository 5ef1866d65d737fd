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
  if (age >= kStaleAfter) busy_since_ = now;
  looked_at_ = now;

  const std::optional<os::IdleCores::Look> look = system_.since_last_look(now);
  idle_ = look ? look->idle : os::Cores();
  count_ = look ? static_cast<unsigned>(look->spare / kCoresPerThread) : kUnknown;
  return idle_;
} catch (const std::bad_alloc&) {
  return std::nullopt;
}

// Seldom written, since every thread reads it.
void SpareCores::note_fence(Instant now) {
  if (now >= fence_at_.load() + kLookEvery) fence_at_ = now;
}

unsigned SpareCores::count(Instant now) const {
  if (now >= looked_at_.load() + kStaleAfter) return kUnknown;
  const bool fenced = now < fence_at_.load() + kStaleAfter;
  return fenced && now < busy_since_.load() + kWorthWideningAfter ? 0 : count_.load();
}

}  // namespace stile::node
