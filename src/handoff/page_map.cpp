#include "handoff/page_map.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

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
        locator.device_of({std::bit_cast<const std::byte*>(first), group.slice_bytes});
    if (!device) return tl::unexpected(device.error());
    if (!device_) device_ = *device;
  }
  return {};
}

template <typename Operation>
Batch PageMap::expand(std::uint64_t position, std::uint64_t weight, std::uint64_t owner,
                      std::vector<Operation>& out) const {
  out.clear();
  Cursor here(local_, position);
  Cursor there(remote_, position);
  Batch batch;
  while (batch.weight < weight && position + batch.bytes < size_bytes()) {
    const std::uint64_t start = here.address();
    const RemoteAddress at{there.key(), there.address(), owner};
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
    // NOLINTNEXTLINE(performance-no-int-to-ptr): it was made from a pointer.
    out.push_back({{reinterpret_cast<std::byte*>(start), bytes}, at});
    batch.bytes += bytes;
    batch.weight += std::max(bytes, kLeastWeight);
  }
  return batch;
}

template Batch PageMap::expand(std::uint64_t, std::uint64_t, std::uint64_t,
                               std::vector<Put>&) const;
template Batch PageMap::expand(std::uint64_t, std::uint64_t, std::uint64_t,
                               std::vector<Get>&) const;

}  // namespace stile::handoff
