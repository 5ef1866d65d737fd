#include "node/grants/granted_ranges.hpp"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>

namespace stile::node {
namespace {

std::uint64_t end_of(ByteRange range) {
  return range.offset + range.size_bytes;
}

std::vector<ByteRange> merged(std::span<const ByteRange> given) {
  std::vector<ByteRange> ranges(given.begin(), given.end());
  boost::sort::pdqsort_branchless(ranges.begin(), ranges.end(),
                                  [](ByteRange a, ByteRange b) { return a.offset < b.offset; });
  std::size_t count = 0;
  for (const ByteRange next : ranges) {
    if (count > 0 && next.offset <= end_of(ranges[count - 1])) {
      ByteRange& last = ranges[count - 1];
      last.size_bytes = std::max(last.size_bytes, end_of(next) - last.offset);
    } else {
      ranges[count++] = next;
    }
  }
  ranges.resize(count);
  ranges.shrink_to_fit();
  return ranges;
}

}  // namespace

std::shared_ptr<GrantedRanges> GrantedRanges::open(std::shared_ptr<Registration> region,
                                                   std::span<const ByteRange> ranges,
                                                   Rights rights) {
  GrantTable& table = region->table().grants();
  auto grant = std::make_shared<GrantedRanges>(std::move(region), ranges);
  grant->rights = rights;
  for (;;) {
    grant->key = RegionTable::draw_key();
    if (table.add(grant)) return grant;
  }
}

GrantedRanges::GrantedRanges(std::shared_ptr<Registration> region,
                             std::span<const ByteRange> ranges)
    : GatedView(std::move(region)), ranges_(merged(ranges)) {}

bool GrantedRanges::pin() {
  if (!pins_.pin()) return false;
  if (region().pin()) return true;
  pins_.unpin();
  return false;
}

Errc GrantedRanges::admit(ByteRange request, ByteRange /*piece*/) {
  if (request.size_bytes == 0) return Errc::ok;
  const auto next = std::ranges::upper_bound(ranges_, request.offset, {}, &ByteRange::offset);
  const bool inside = next != ranges_.begin() && end_of(request) <= end_of(*std::prev(next));
  return inside ? Errc::ok : Errc::out_of_bounds;
}

bool GrantedRanges::try_revoke() {
  if (pins_.revoke()) region().table().grants().remove(key);
  if (!pins_.is_pinned()) free_ranges();
  return drained_;
}

void GrantedRanges::revoke() {
  if (try_revoke()) return;
  pins_.await_unpinned();
  free_ranges();
}

// An idle session may remember this object for any time.
void GrantedRanges::free_ranges() {
  if (!drained_.exchange(true)) std::vector<ByteRange>().swap(ranges_);
}

}  // namespace stile::node
