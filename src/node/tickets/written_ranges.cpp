#include "node/tickets/written_ranges.hpp"

#include <boost/container/static_vector.hpp>

namespace stile::node {

std::pair<std::uintptr_t, WrittenRanges::Entry> WrittenRanges::take_part(AddressRange& range) {
  const std::uintptr_t granule = range.begin / kGranuleBytes;
  const std::uintptr_t begin = range.begin % kGranuleBytes;
  const std::uintptr_t size_bytes = std::min(range.end - range.begin, kGranuleBytes - begin);
  range.begin += size_bytes;
  return {granule,
          {static_cast<std::uint16_t>(begin), static_cast<std::uint16_t>(begin + size_bytes)}};
}

void WrittenRanges::record(AddressRange range, Author author) {
  newest_ticket_ = std::max(newest_ticket_, author.ticket);
  auto known = author_by_ticket_.find(author.ticket);
  if (known == author_by_ticket_.end()) {
    authors_.push_back(author);
    ++size_;
    known = author_by_ticket_.emplace(author.ticket, authors_.size() - 1).first;
  }
  while (range.begin < range.end) {
    auto [granule, part] = take_part(range);
    Entries& entries = granules_[granule];
    const auto covered = overlapping(entries, part);
    part.author = known->second;
    for (const Entry& entry : covered) {
      if (authors_[entry.author].ticket > authors_[part.author].ticket) part.author = entry.author;
    }

    boost::container::static_vector<Entry, 3> replacement;
    if (!covered.empty() && covered.front().begin < part.begin) {
      replacement.push_back({covered.front().begin, part.begin, covered.front().author});
    }
    replacement.push_back(part);
    if (!covered.empty() && covered.back().end > part.end) {
      replacement.push_back({part.end, covered.back().end, covered.back().author});
    }
    const auto count = std::ssize(covered);
    const auto added = entries.insert(covered.end(), replacement.begin(), replacement.end());
    entries.erase(added - count, added);
    size_ += replacement.size() - std::min(replacement.size(), static_cast<std::size_t>(count));
  }
}

}  // namespace stile::node
