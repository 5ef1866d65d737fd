#include "registry/reached_claims.hpp"

#include <map>
#include <memory>
#include <mutex>

#include "registry/holding.hpp"

namespace stile::registry {

using std::chrono::nanoseconds;

struct ReachedClaims::Kept {
  struct Reached {
    std::uint64_t claimed_s = 0;  // By etcd's clock.
    nanoseconds until{};
  };

  std::mutex mutex;
  std::map<std::string, Reached> by_key;
  nanoseconds sweep_at{};
};

ReachedClaims::ReachedClaims() : kept_(std::make_shared<Kept>()) {}

Status ReachedClaims::admit(const std::string& key, const Claim& claim, nanoseconds now) {
  if (kept_.inherited()) return {};
  const std::lock_guard lock(kept_->mutex);
  if (now >= kept_->sweep_at) {
    std::erase_if(kept_->by_key, [&](const auto& each) { return each.second.until <= now; });
    kept_->sweep_at = now + std::chrono::hours(1);
  }
  Kept::Reached& last = kept_->by_key[key];
  // To replace a node takes seconds. Within one, a claim that seems earlier may be a new one, made
  // after the keys were deleted.
  const std::uint64_t claimed_s = claim.generation / kGenerationsPerSecond;
  if (now < last.until && claimed_s < last.claimed_s) {
    return fail(Errc::try_again,
                "its node has been replaced, and etcd has lost the later claim; if the successor "
                "has gone, restart the node that it replaced");
  }
  last = {claimed_s, now + kRecordLife};
  return {};
}

}  // namespace stile::registry
