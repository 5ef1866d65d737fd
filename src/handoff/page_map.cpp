#include "handoff/page_map.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <numeric>

#include "memory/locator.hpp"

namespace stile::handoff {

/// A place in a list of pages.
class PageMap::Cursor {
 public:
  Cursor(const Pages& pages, std::uint64_t position)
      : group_(&*std::prev(
            std::ranges::upper_bound(pages.groups_, position, {}, &Pages::Group::position))) {
    const std::uint64_t bytes = position - group_->position;
    page_ = bytes / group_->slice_bytes / group_->slices;
    slice_ = bytes / group_->slice_bytes % group_->slices;
    byte_ = bytes % group_->slice_bytes;
  }

  [[nodiscard]] RegionKey key() const { return group_->key; }
  [[nodiscard]] std::uint64_t address() const {
    return group_->base + (group_->offsets ? (*group_->offsets)[page_] : 0) +
           slice_ * group_->slice_stride_bytes + byte_;
  }
  [[nodiscard]] std::uint64_t contiguous_bytes() const { return group_->slice_bytes - byte_; }
  [[nodiscard]] bool begins_a_group() const { return (page_ | slice_ | byte_) == 0; }

  /// That of the rest of its page, if it is at the start of a slice and the wire can carry those.
  [[nodiscard]] Stride stride() const {
    const Stride stride{static_cast<std::uint32_t>(group_->slice_bytes),
                        static_cast<std::uint32_t>(group_->slice_stride_bytes)};
    const bool fits =
        group_->slice_bytes <= Stride::kMostBytes / 2 && group_->slice_stride_bytes <= UINT32_MAX;
    return fits && byte_ == 0 && slice_ + 1 < group_->slices && stride.suits(stride.slice_bytes)
               ? stride
               : Stride();
  }
  /// What one operation could reach, with its stride() or with none.
  [[nodiscard]] std::uint64_t reach(Stride stride) const {
    return stride ? (group_->slices - slice_) * group_->slice_bytes : contiguous_bytes();
  }
  void advance(std::uint64_t bytes, Stride stride) {
    if (stride) slice_ += bytes / stride.slice_bytes - 1;
    advance(stride ? stride.slice_bytes : bytes);
  }

  /// Gives `copy` a size and strides, and moves past it. False if neither side can have a stride.
  [[nodiscard]] static bool take_slices(Cursor& here, Cursor& there, StridedCopy& copy) {
    Stride& ours = copy.local_stride = here.stride();
    Stride& theirs = copy.remote_stride = there.stride();
    // It has whole slices of both sides, or else of the finer, within one slice of the other.
    for (; ours || theirs; (ours.slice_bytes > theirs.slice_bytes ? ours : theirs) = {}) {
      const std::uint64_t unit =
          std::lcm(std::max(ours.slice_bytes, 1U), std::max(theirs.slice_bytes, 1U));
      copy.size_bytes =
          std::min({here.reach(ours), there.reach(theirs), Stride::kMostBytes}) / unit * unit;
      if (copy.size_bytes == 0) continue;
      here.advance(copy.size_bytes, ours);
      there.advance(copy.size_bytes, theirs);
      return true;
    }
    return false;
  }

  /// By no more than contiguous_bytes().
  void advance(std::uint64_t bytes) {
    byte_ += bytes;
    if (byte_ < group_->slice_bytes) return;
    byte_ = 0;
    if (++slice_ < group_->slices) return;
    slice_ = 0;
    ++page_;
    if (group_->offsets && page_ < group_->offsets->size()) return;
    page_ = 0;
    ++group_;
  }

 private:
  const Pages::Group* group_;
  std::uint64_t page_ = 0;
  std::uint64_t slice_ = 0;
  std::uint64_t byte_ = 0;
};

Result<PageMap> PageMap::make(Direction direction, Pages from, Pages to) {
  const bool push = direction == Direction::push;
  PageMap map;
  map.direction_ = direction;
  (push ? map.local_ : map.remote_) = std::move(from);
  (push ? map.remote_ : map.local_) = std::move(to);

  const auto refuse = [](std::string why) { return fail(Errc::invalid_argument, std::move(why)); };
  const auto has = [](const Pages& pages, unsigned trait) { return (pages.traits_ & trait) != 0; };
  const Pages& local = map.local_;
  const Pages& remote = map.remote_;
  if (has(local, Pages::remote) || has(remote, Pages::local)) {
    return refuse("a transfer's local pages must all be here, and its remote ones at the peer");
  }
  if (has(local, Pages::null)) return refuse("a page is null, but its size is not 0");
  if (!push && has(local, Pages::constant)) return refuse("a pull cannot fill read-only pages");
  if (has(remote, Pages::several_owners)) {
    return refuse("the handles of one transfer must all be of one process");
  }
  if (has(local, Pages::overflowing) || has(remote, Pages::overflowing)) {
    return refuse("an offset or a size does not fit in 64 bits");
  }
  if (local.size_bytes() != remote.size_bytes()) {
    return refuse(fmt::format("the local pages have {} bytes, and the remote ones {}",
                              local.size_bytes(), remote.size_bytes()));
  }
  if (const Status found = map.find_device(); !found) return tl::unexpected(found.error());
  const auto is_sliced = [](const Pages::Group& group) { return group.slices > 1; };
  map.is_sliced_ = std::ranges::any_of(local.groups_, is_sliced) ||
                   std::ranges::any_of(remote.groups_, is_sliced);
  return map;
}

// A pool lies in one allocation, so one question does for all its pages.
Status PageMap::find_device() {
  const memory::Driver* const driver = memory::Driver::if_expected();
  if (driver == nullptr) return {};
  memory::Locator locator(driver);
  for (const Pages::Group& group : local_.groups_) {
    const std::uint64_t first = group.base + (group.offsets ? group.offsets->front() : 0);
    const auto device =
        locator.device_of_buffer({std::bit_cast<const std::byte*>(first), group.slice_bytes});
    if (!device) return tl::unexpected(device.error());
    if (!device_) device_ = *device;
  }
  return {};
}

template <typename Operation>
Batch PageMap::expand(std::uint64_t position, std::uint64_t weight, std::uint64_t owner,
                      std::vector<Operation>& out) const {
  constexpr bool kMayStride = std::is_same_v<Operation, StridedCopy>;
  out.clear();
  Cursor here(local_, position);
  Cursor there(remote_, position);
  Batch batch;
  while (batch.weight < weight && position + batch.bytes < size_bytes()) {
    const std::uint64_t start = here.address();
    const RemoteAddress at{there.key(), there.address(), owner};
    // NOLINTNEXTLINE(performance-no-int-to-ptr): it was made from a pointer.
    auto* const local = reinterpret_cast<std::byte*>(start);
    if constexpr (kMayStride) {
      if (StridedCopy copy{local, at}; Cursor::take_slices(here, there, copy)) {
        out.push_back(copy);
        batch.add(copy.size_bytes);
        continue;
      }
    }
    std::uint64_t bytes = 0;
    // Neighbours on both sides make one operation, unless they may be of different allocations.
    do {
      const std::uint64_t run = std::min(here.contiguous_bytes(), there.contiguous_bytes());
      // A page that is smaller than a batch is not cut: that would only make more operations.
      const std::uint64_t step = run <= weight ? run : weight - batch.weight - bytes;
      here.advance(step);
      there.advance(step);
      bytes += step;
    } while (batch.weight + bytes < weight && !here.begins_a_group() && !there.begins_a_group() &&
             here.address() == start + bytes && there.address() == at.offset + bytes);
    if constexpr (kMayStride) {
      out.push_back({local, at, bytes});
    } else {
      out.push_back({{local, bytes}, at});
    }
    batch.add(bytes);
  }
  return batch;
}

template Batch PageMap::expand(std::uint64_t, std::uint64_t, std::uint64_t,
                               std::vector<Put>&) const;
template Batch PageMap::expand(std::uint64_t, std::uint64_t, std::uint64_t,
                               std::vector<Get>&) const;
template Batch PageMap::expand(std::uint64_t, std::uint64_t, std::uint64_t,
                               std::vector<StridedCopy>&) const;

}  // namespace stile::handoff
