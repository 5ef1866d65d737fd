#include "remainder.hpp"

#include <algorithm>

namespace stile::python {

std::span<const Put> Remainder::next_slice(std::span<const Put> pieces) {
  if (limit_bytes_ == 0) return pieces;
  slice_.clear();
  std::uint64_t room_bytes = limit_bytes_;
  for (std::size_t at = first_; at < pieces.size() && room_bytes > 0; ++at) {
    Put& part = slice_.emplace_back(pieces[at]);
    part.from = part.from.first(std::min<std::uint64_t>(part.from.size(), room_bytes));
    room_bytes -= part.from.size();
  }
  return slice_;
}

bool Remainder::advance(std::span<Put> pieces) noexcept {
  if (slice_.empty()) return false;
  first_ += slice_.size() - 1;
  Put& rest = pieces[first_];
  const std::size_t sent_bytes = slice_.back().from.size();
  rest = {rest.from.subspan(sent_bytes), rest.to + sent_bytes};
  if (rest.from.empty()) ++first_;
  limit_bytes_ += limit_bytes_ / 2;
  return first_ < pieces.size();
}

bool Remainder::shrink(std::span<const Put> pieces) noexcept {
  std::uint64_t refused_bytes = 0;
  for (const Put& part : limit_bytes_ == 0 ? pieces : slice_) refused_bytes += part.from.size();
  limit_bytes_ = std::max(refused_bytes / 4, kShortestBytes);
  return refused_bytes > kShortestBytes;
}

}  // namespace stile::python
