#include "stile/pages.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <type_traits>
#include <utility>

namespace stile {
namespace {

using Offsets = std::vector<std::uint64_t>;

template <typename Index>
Result<Offsets> read_offsets(const PageIndices& indices, std::uint64_t pages,
                             std::uint64_t stride_bytes) {
  Offsets offsets(indices.count);
  const auto* const first = static_cast<const std::byte*>(indices.data);
  for (std::size_t at = 0; at < indices.count; ++at) {
    Index index{};
    std::memcpy(&index, first + static_cast<std::ptrdiff_t>(at) * indices.stride_bytes,
                sizeof index);
    if (std::cmp_less(index, 0) || std::cmp_greater_equal(index, pages)) {
      return fail(
          Errc::invalid_argument,
          fmt::format("index {}, at position {}, is not in a pool of {} pages", +index, at, pages));
    }
    offsets[at] = static_cast<std::make_unsigned_t<Index>>(index) * stride_bytes;
  }
  return offsets;
}

template <typename Signed>
auto reader(bool is_signed) {
  return is_signed ? &read_offsets<Signed> : &read_offsets<std::make_unsigned_t<Signed>>;
}

decltype(&read_offsets<int>) reader_for(const PageIndices& indices) {
  if (indices.width_bytes == 1) return reader<std::int8_t>(indices.is_signed);
  if (indices.width_bytes == 2) return reader<std::int16_t>(indices.is_signed);
  if (indices.width_bytes == 4) return reader<std::int32_t>(indices.is_signed);
  return indices.width_bytes == 8 ? reader<std::int64_t>(indices.is_signed) : nullptr;
}

/// How many parts of `size_bytes` fit, if one begins every `stride_bytes`. None if they overlap.
std::uint64_t how_many_fit(std::uint64_t room_bytes, std::uint64_t size_bytes,
                           std::uint64_t stride_bytes) {
  if (size_bytes == 0 || size_bytes > stride_bytes || size_bytes > room_bytes) return 0;
  return (room_bytes - size_bytes) / stride_bytes + 1;
}

}  // namespace

Pages::Pages(std::span<std::byte> memory) {
  append(memory);
}

Pages Pages::read_only(std::span<const std::byte> memory) {
  Pages pages;
  pages.append_read_only(memory);
  return pages;
}

Pages::Pages(RemoteAddress at, std::uint64_t size_bytes) {
  append(at, size_bytes);
}

void Pages::append(std::span<std::byte> memory) {
  add({.base = reinterpret_cast<std::uintptr_t>(memory.data()), .slice_bytes = memory.size()});
  note(memory.data() == nullptr && !memory.empty() ? local | null : local, 0);
}

void Pages::append_read_only(std::span<const std::byte> memory) {
  append(std::span(const_cast<std::byte*>(memory.data()), memory.size()));
  note(constant, 0);
}

void Pages::append(RemoteAddress at, std::uint64_t size_bytes) {
  add({.key = at.key, .base = at.offset, .slice_bytes = size_bytes});
  // An offset that wrapped around could be in bounds again.
  note(size_bytes > UINT64_MAX - at.offset ? remote | overflowing : remote, at.owner);
}

void Pages::append(const Pages& more) {
  // All the room first, so that it is all or nothing, and `more` may be this very list.
  const std::size_t count = more.groups_.size();
  if (groups_.size() + count > groups_.capacity()) groups_.reserve(2 * groups_.size() + count);
  for (std::size_t at = 0; at < count; ++at) add(more.groups_[at]);
  note(more.traits_, more.owner_);
}

void Pages::append_like(const Pages& model, std::span<const std::uint64_t> offsets) {
  if (model.groups_.empty() || offsets.empty()) return note(model.traits_, model.owner_);
  Group group = model.groups_.front();
  const bool fits = model.size_bytes_ == group.slice_bytes && !group.offsets &&
                    offsets.size() <= UINT64_MAX / group.slice_bytes &&
                    std::ranges::max(offsets) <= UINT64_MAX - (group.base + group.slice_bytes);
  group.offsets = std::make_shared<const Offsets>(offsets.begin(), offsets.end());
  add(std::move(group));
  note(fits ? model.traits_ : model.traits_ | overflowing, model.owner_);
}

void Pages::note(unsigned traits, std::uint64_t owner) {
  traits_ |= traits;
  if (owner_ == 0) owner_ = owner;
  if (owner != 0 && owner != owner_) traits_ |= several_owners;
}

void Pages::add(Group group) {
  const std::uint64_t bytes = group.size_bytes();
  if (bytes == 0) return;
  group.position = size_bytes_;
  groups_.push_back(std::move(group));
  if (__builtin_add_overflow(size_bytes_, bytes, &size_bytes_)) traits_ |= overflowing;
}

Result<PagePool> PagePool::local(std::span<std::byte> memory, PageLayout layout) {
  return divide(Pages(memory), layout);
}

Result<PagePool> PagePool::read_only(std::span<const std::byte> memory, PageLayout layout) {
  return divide(Pages::read_only(memory), layout);
}

Result<PagePool> PagePool::remote(RemoteAddress start, std::uint64_t size_bytes,
                                  PageLayout layout) {
  return divide(Pages(start, size_bytes), layout);
}

Result<PagePool> PagePool::divide(const Pages& whole, PageLayout layout) {
  if ((whole.traits_ & (Pages::overflowing | Pages::null)) != 0) {
    return fail(Errc::invalid_argument, "the pool is null, or its offsets do not fit in 64 bits");
  }
  PagePool pool;
  pool.stride_bytes_ = layout.stride_bytes != 0 ? layout.stride_bytes : layout.page_bytes;
  pool.count_ = how_many_fit(whole.size_bytes(), layout.page_bytes, pool.stride_bytes_);
  if (pool.count_ == 0) {
    return fail(Errc::invalid_argument,
                fmt::format("{} bytes cannot be divided into pages of {}, one every {}",
                            whole.size_bytes(), layout.page_bytes, pool.stride_bytes_));
  }
  pool.first_ = whole.groups_.front();
  pool.first_.slice_bytes = layout.page_bytes;
  pool.owner_ = whole.owner_;
  pool.traits_ = whole.traits_;
  return pool;
}

Result<PagePool> PagePool::sliced(const Slices& slices) const {
  if (first_.slices != 1) return fail(Errc::invalid_argument, "the pool is sliced already");
  const std::uint64_t page_bytes = first_.slice_bytes;
  const std::uint64_t stride = slices.stride_bytes != 0 ? slices.stride_bytes : slices.size_bytes;
  if (slices.count == 0 || slices.offset_bytes > page_bytes ||
      slices.count > how_many_fit(page_bytes - slices.offset_bytes, slices.size_bytes, stride)) {
    return fail(
        Errc::invalid_argument,
        fmt::format("a page of {} bytes has no {} slices of {}, one every {} from offset {}",
                    page_bytes, slices.count, slices.size_bytes, stride, slices.offset_bytes));
  }
  const bool touching = stride == slices.size_bytes;
  PagePool pool = *this;
  pool.first_.base += slices.offset_bytes;
  pool.first_.slice_bytes = slices.size_bytes * (touching ? slices.count : 1);
  pool.first_.slice_stride_bytes = stride;
  pool.first_.slices = touching ? 1 : slices.count;
  return pool;
}

Result<Pages> PagePool::pages(const PageIndices& indices) const {
  const auto read = reader_for(indices);
  if (read == nullptr || (indices.data == nullptr && indices.count != 0)) {
    return fail(Errc::invalid_argument,
                "indices must be an array of integers of 1, 2, 4 or 8 bytes");
  }
  if (indices.count > UINT64_MAX / first_.size_bytes() || indices.count > Offsets().max_size()) {
    return fail(Errc::invalid_argument, "the size of so many pages does not fit in 64 bits");
  }
  return read(indices, count_, stride_bytes_).map([this](Offsets&& offsets) {
    Pages::Group group = first_;
    group.offsets = std::make_shared<const Offsets>(std::move(offsets));
    Pages pages;
    pages.add(std::move(group));
    pages.note(traits_, owner_);
    return pages;
  });
}

}  // namespace stile
