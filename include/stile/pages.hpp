// What a transfer moves: pages, here or at a peer, named one by one or by index.
#pragma once

#include <concepts>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <ranges>
#include <span>
#include <vector>

#include "stile/error.hpp"
#include "stile/region.hpp"

namespace stile {

namespace handoff {
class PageMap;
}

/// A list of pages, all in this process or all in one peer. A transfer sees only their bytes, in
/// order, so its two sides need the same total size but not the same pages.
///
/// Building one cannot fail. A list that makes no sense is refused by the transfer.
class Pages {
 public:
  Pages() = default;
  /// One page of this process's memory.
  explicit Pages(std::span<std::byte> memory);
  /// The same, but it can only be pushed.
  [[nodiscard]] static Pages read_only(std::span<const std::byte> memory);
  /// One page of a peer's memory.
  Pages(RemoteAddress at, std::uint64_t size_bytes);

  void append(std::span<std::byte> memory);
  void append_read_only(std::span<const std::byte> memory);
  void append(RemoteAddress at, std::uint64_t size_bytes);
  /// As for the same request's pages in another layer. Indices are shared, and not copied.
  void append(const Pages& more);
  /// Pages of the size of `model`, which is a single page, at these distances beyond it. They must
  /// be of one allocation, and take 8 bytes each.
  void append_like(const Pages& model, std::span<const std::uint64_t> offsets);
  /// Makes room for so many pages in all, where those of one PagePool::pages() count as one.
  void reserve(std::size_t count) { groups_.reserve(count); }

  [[nodiscard]] std::uint64_t size_bytes() const { return size_bytes_; }

 private:
  friend class PagePool;
  friend class handoff::PageMap;

  /// One page, or some of one pool's.
  struct Group {
    RegionKey key{};
    std::uint64_t base = 0;  ///< An address here, or an offset in the region of that key.
    std::uint64_t slice_bytes = 0;
    std::uint64_t slice_stride_bytes = 0;
    std::uint64_t slices = 1;  ///< In each page.
    /// Of the pages, from `base`. Without them there is one, at `base`.
    std::shared_ptr<const std::vector<std::uint64_t>> offsets{};
    std::uint64_t position = 0;  ///< How many bytes of the list come before it.

    [[nodiscard]] std::uint64_t size_bytes() const {
      return slice_bytes * slices * (offsets ? offsets->size() : 1);
    }
  };

  enum Trait : std::uint8_t {
    local = 1,
    remote = 2,
    constant = 4,
    several_owners = 8,
    overflowing = 16,
    null = 32,
  };

  void note(unsigned traits, std::uint64_t owner);
  void add(Group group);

  std::vector<Group> groups_;  // None is empty.
  std::uint64_t size_bytes_ = 0;
  std::uint64_t owner_ = 0;
  unsigned traits_ = 0;
};

/// A view of an array of integers of any type.
struct PageIndices {
  const void* data = nullptr;
  std::size_t count = 0;
  std::size_t width_bytes = 8;  ///< 1, 2, 4 or 8.
  bool is_signed = false;
  std::ptrdiff_t stride_bytes = 8;  ///< From one to the next.
};

/// Equal parts of a page, at a stride: some of the heads of each token, say.
struct Slices {
  std::uint64_t offset_bytes = 0;  ///< Of the first, in the page.
  std::uint64_t size_bytes = 0;
  std::uint64_t stride_bytes = 0;  ///< From one to the next. 0 is `size_bytes`.
  std::uint64_t count = 1;
};

struct PageLayout {
  std::uint64_t page_bytes = 0;
  std::uint64_t stride_bytes = 0;  ///< From one page to the next. 0 is `page_bytes`.
};

/// Memory that is divided into equal pages: as many as fit. It is only a description, and owns
/// nothing. Whatever is wrong with one, or with an index, gives invalid_argument.
class PagePool {
 public:
  [[nodiscard]] static Result<PagePool> local(std::span<std::byte> memory, PageLayout layout);
  /// Its pages can only be pushed.
  [[nodiscard]] static Result<PagePool> read_only(std::span<const std::byte> memory,
                                                  PageLayout layout);
  [[nodiscard]] static Result<PagePool> remote(RemoteAddress start, std::uint64_t size_bytes,
                                               PageLayout layout);

  /// The same pool, in which an index names just these slices of its page.
  [[nodiscard]] Result<PagePool> sliced(const Slices& slices) const;

  /// How many pages it has.
  [[nodiscard]] std::uint64_t size() const { return count_; }

  /// Each index must be from 0 to size() - 1. They are copied, and take 8 bytes each however many
  /// slices a page has.
  [[nodiscard]] Result<Pages> pages(const PageIndices& indices) const;

  template <std::ranges::contiguous_range Range, typename Index = std::ranges::range_value_t<Range>>
  requires(std::integral<Index> && !std::same_as<Index, bool>)
      [[nodiscard]] Result<Pages> pages(const Range& indices) const {
    return pages(PageIndices{std::ranges::data(indices), std::ranges::size(indices), sizeof(Index),
                             std::signed_integral<Index>, sizeof(Index)});
  }

 private:
  PagePool() = default;
  [[nodiscard]] static Result<PagePool> divide(const Pages& whole, PageLayout layout);

  Pages::Group first_;  // Page 0.
  std::uint64_t owner_ = 0;
  unsigned traits_ = 0;
  std::uint64_t stride_bytes_ = 0;
  std::uint64_t count_ = 0;
};

}  // namespace stile
