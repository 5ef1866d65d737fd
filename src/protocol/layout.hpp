// Where the bytes of one put or get lie: in one Place, or in a list of equal pages.
//
// Movers and devices know only places, so they are given a list page by page.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>

#include "values/place.hpp"

namespace stile::protocol {

class Layout {
 public:
  Layout(const Place& place) : place_(place) {}  // NOLINT(google-explicit-constructor)
  /// `offsets` has 64 bits for each page, need not be aligned, and outlives it. Only their
  /// differences count: `all` has the start of the first page, and the size of the whole.
  Layout(const Place& all, std::size_t page_bytes, const std::byte* offsets)
      : place_(all), page_bytes_(page_bytes), offsets_(offsets) {}

  [[nodiscard]] std::size_t size() const { return place_.size(); }
  [[nodiscard]] std::size_t places() const { return is_list() ? size() / page_bytes_ : 1; }
  [[nodiscard]] Place place(std::size_t index) const {
    return is_list() ? Place{start_of(index), page_bytes_, {}, place_.device} : place_;
  }
  /// Of each but perhaps the last.
  [[nodiscard]] std::size_t slice_bytes() const {
    if (is_list()) return page_bytes_;
    return place_.stride ? place_.stride.slice_bytes : size();
  }

  /// These two are as a Place's.
  [[nodiscard]] MutableBytes slice_at(std::size_t position) const {
    if (!is_list()) return place_.slice_at(position);
    const std::size_t within = position % page_bytes_;
    return {start_of(position / page_bytes_) + within, page_bytes_ - within};
  }
  template <typename Visit>
  void for_each_slice(std::size_t position, const Visit& visit) const {
    if (!is_list()) return place_.for_each_slice(position, visit);
    std::size_t index = position / page_bytes_;
    for (std::size_t within = position % page_bytes_; position < size(); ++index, within = 0) {
      visit(MutableBytes(start_of(index) + within, page_bytes_ - within), position);
      position += page_bytes_ - within;
    }
  }

  [[nodiscard]] static std::uint64_t offset_in(const std::byte* offsets, std::size_t index) {
    std::uint64_t offset = 0;
    std::memcpy(&offset, offsets + index * sizeof offset, sizeof offset);
    return offset;
  }

 private:
  [[nodiscard]] bool is_list() const { return offsets_ != nullptr; }
  // A caller's pages may be of different allocations, between which pointers cannot step.
  [[nodiscard]] std::byte* start_of(std::size_t index) const {
    const std::uintptr_t base =
        reinterpret_cast<std::uintptr_t>(place_.start) - offset_in(offsets_, 0);
    // NOLINTNEXTLINE(performance-no-int-to-ptr): it was made from a pointer.
    return reinterpret_cast<std::byte*>(base + offset_in(offsets_, index));
  }

  Place place_;
  std::size_t page_bytes_ = 0;
  const std::byte* offsets_ = nullptr;
};

}  // namespace stile::protocol
