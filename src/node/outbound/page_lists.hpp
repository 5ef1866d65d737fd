// A long batch, with each run of equal pages of one handle made into a list. A list is one
// operation from the submission queue to the target's memory (journal/page-lists.md).
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "node/calls/request_copies.hpp"
#include "protocol/endpoint_queue.hpp"

namespace stile::node {

class PageLists {
 public:
  /// Shorter batches are quickest as they are.
  static constexpr std::size_t kLeastEntries = 16;

  /// `make(at)` gives the request for an entry. Nothing is allocated here.
  template <typename Make>
  [[nodiscard]] static bool would_have_any(std::size_t entries, const Make& make) {
    for (std::size_t at = 1; entries >= kLeastEntries && at < entries; ++at) {
      if (continues(make(at - 1), 1, make(at))) return true;
    }
    return false;
  }

  template <typename Make>
  PageLists(std::size_t entries, const Make& make)
      : entries_(entries), table_(RequestCopies::table(2 * entries)) {
    const std::span<std::uint64_t> offsets(table_.front().words.get(), entries);
    const std::span<std::uint64_t> addresses(offsets.data() + entries, entries);
    for (std::size_t first = 0, end = 0; first < entries; first = end) {
      protocol::Request& list = requests_.emplace_back(make(first));
      for (protocol::Request page = list;;) {
        offsets[end] = page.at.offset;
        addresses[end] = std::bit_cast<std::uint64_t>(page.local);
        if (++end == entries || !continues(list, end - first, page = make(end))) break;
      }
      if (end - first == 1) continue;
      const protocol::Request last = make(end - 1);
      list.tagged = last.tagged;
      list.tag = last.tag;
      list.batch_continues = last.batch_continues;
      list.set_pages(offsets.subspan(first, end - first), &addresses[first]);
    }
  }

  [[nodiscard]] std::size_t entries() const { return entries_; }
  [[nodiscard]] std::span<const protocol::Request> requests() const { return requests_; }
  /// They point into it, so it is kept until they have retired.
  [[nodiscard]] RequestCopies::Table& table() { return table_; }

 private:
  /// Whether `next` may join the `count` pages that begin with `first`.
  [[nodiscard]] static bool continues(const protocol::Request& first, std::size_t count,
                                      const protocol::Request& next) {
    return next.length == first.length && next.at.key == first.at.key &&
           next.at.owner == first.at.owner && next.opcode == first.opcode &&
           (next.device | first.device) == 0 && !next.strided && !first.strided &&
           protocol::wire::may_be_listed(count + 1, first.length);
  }

  std::size_t entries_;
  RequestCopies::Table table_;
  std::vector<protocol::Request> requests_;
};

}  // namespace stile::node
