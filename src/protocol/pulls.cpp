#include "protocol/pulls.hpp"

#include <algorithm>
#include <cstring>

#include "protocol/markers.hpp"

namespace stile::protocol {
namespace {

using namespace std::chrono_literals;

bool continues(const Read& read, const Reference& from, const Place& to) {
  return !read.from.stride && !read.to.stride && !from.stride && !to.stride &&
         from.key == read.from.key && from.address == read.from.address + read.to.size() &&
         to.device == read.to.device && to.start == read.to.start + read.to.size();
}

}  // namespace

void Sources::add(const Reference& source) {
  std::memcpy(&bytes_.at(size_bytes_), &source, sizeof source);
  size_bytes_ += sizeof source;
}

bool Sources::lend(Lender& lender, const Layout& source) {
  for (std::size_t at = 0; at < source.places(); ++at) {
    const std::optional<Reference> lent = lender.lend(source.place(at));
    if (!lent) return false;
    add(*lent);
  }
  return true;
}

// A card has few reads in flight, so the longer they are, the faster it goes.
void Pull::add(Bytes sources, const Layout& destination) {
  std::size_t at = 0;
  for (Reference from; wire::take(sources, from); ++at) {
    const Place to = destination.place(at);
    if (!reads.empty() && continues(reads.back(), from, to)) {
      STILE_RARE("pulls: neighbours are merged");
      reads.back().to.size_bytes += to.size();
    } else {
      reads.push_back({from, to});
    }
  }
  size_bytes += destination.size();
  ++operations.end;
}

bool Pulls::contains(Sequence operation) const {
  return std::ranges::any_of(under_way_,
                             [&](const Pull& each) { return each.operations.contains(operation); });
}

Sequence Pulls::oldest() const {
  Sequence oldest = Sequence::none;
  for (const Pull& each : under_way_) oldest = std::min(oldest, each.operations.begin);
  return oldest;
}

Instant Pulls::overdue_at(Duration timeout) const {
  return empty() || moved_at_ == kNever ? kNever : moved_at_ + timeout;
}

Pull& Pulls::begin(Sequence first) {
  if (spare_.empty()) spare_.emplace_back();
  if (empty()) moved_at_ = kNever;
  under_way_.splice(under_way_.end(), spare_, spare_.begin());
  Pull& pull = under_way_.back();
  pull.operations = {first, first};
  pull.size_bytes = 0;
  return pull;
}

void Pulls::end(const Pull& pull, Instant now) noexcept {
  const auto found =
      std::ranges::find_if(under_way_, [&](const Pull& each) { return &each == &pull; });
  found->reads.clear();
  found->pins.clear();
  spare_.splice(spare_.begin(), under_way_, found);
  moved_at_ = now;
}

// The first retry is at once, since most losses are the lane's and not its mover's. One that has
// lasted may only have been idle, so it has to outlast the longest delay.
void JoinBackoff::handle_lost(Instant joined_at, Instant now) {
  constexpr Duration kShortest = 10ms;
  constexpr Duration kLongest = 10s;
  if (now - joined_at >= kLongest) delay_ = {};
  retry_at_ = now + delay_;
  delay_ = std::clamp(4 * delay_, kShortest, kLongest);
}

}  // namespace stile::protocol
