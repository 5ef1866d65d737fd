#include "registry/reached_claims.hpp"

#include <algorithm>

#include "os/fork.hpp"
#include "registry/holding.hpp"

namespace stile::registry {

using std::chrono::nanoseconds;

Status ReachedClaims::admit(const std::string& key, const Claim& claim, nanoseconds now,
                            nanoseconds made_after) {
  const auto is_recent = [&](const Reached& reached) { return now < reached.at + kRecordLife; };
  const os::ForkHeldOff hold;
  const std::lock_guard lock(mutex_);
  if (now >= sweep_at_) {
    std::erase_if(by_key_, [&](const auto& each) { return !is_recent(each.second); });
    sweep_at_ = now + std::chrono::hours(1);
  }
  Reached& last = by_key_[key];
  if (is_recent(last) && claim.generation < last.generation && made_after <= last.at) {
    return fail(Errc::try_again,
                "its node has been replaced, and etcd has lost the later claim; if the successor "
                "has gone, restart the node that it replaced");
  }
  last = {claim.generation, std::max(now, last.at)};
  return {};
}

}  // namespace stile::registry
