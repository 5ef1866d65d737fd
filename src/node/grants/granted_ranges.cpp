#include "node/grants/granted_ranges.hpp"

namespace stile::node {

std::shared_ptr<GrantedRanges> GrantedRanges::open(std::shared_ptr<Registration> region,
                                                   std::span<const ByteRange> ranges,
                                                   Rights rights) {
  RegionTable& table = region->table();
  auto grant = std::make_shared<GrantedRanges>(std::move(region), ranges);
  grant->rights = rights;
  for (;;) {
    grant->key = table.draw_key(grant->among_issued_);
    if (table.grants().add(grant)) return grant;
  }
}

GrantedRanges::GrantedRanges(std::shared_ptr<Registration> region,
                             std::span<const ByteRange> ranges)
    : GatedView(std::move(region)), ranges_(ranges) {}

bool GrantedRanges::pin() {
  if (!pins_.pin()) return false;
  if (region().pin()) return true;
  pins_.unpin();
  return false;
}

Errc GrantedRanges::admit(ByteRange request, ByteRange piece) {
  if (!ranges_.contains(request)) return Errc::out_of_bounds;
  if (const std::uint64_t end = piece.offset + piece.size_bytes;
      piece.size_bytes > 0 && end > reached_.load(std::memory_order_relaxed)) {
    reached_.store(end, std::memory_order_relaxed);
    advanced_at_.store(Instant::clock::now(), std::memory_order_relaxed);
  }
  return Errc::ok;
}

bool GrantedRanges::try_revoke() {
  if (pins_.revoke()) region().table().grants().remove(key);
  if (pins_.is_pinned()) region().table().recalls().recall(*this);
  if (!pins_.is_pinned()) free_ranges();
  return drained_;
}

void GrantedRanges::revoke() {
  if (try_revoke()) return;
  pins_.await_unpinned([this] { region().table().recalls().recall(*this); });
  free_ranges();
}

// An idle session may remember this object for any time.
void GrantedRanges::free_ranges() {
  if (!drained_.exchange(true)) ranges_ = RangeSet();
}

}  // namespace stile::node
