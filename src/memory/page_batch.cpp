#include "memory/page_batch.hpp"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "os/boot_time.hpp"

namespace stile::memory {

using cuda::Code;

namespace {

/// A call costs about as much as so many ranges of a batch (journal/staging-device-memory.md).
constexpr std::size_t kLeastStridedCount = 8;
/// CU_DEVICE_ATTRIBUTE_MAX_PITCH, on every device.
constexpr std::size_t kLongestStrideBytes = INT32_MAX;

DevicePages without_gaps(DevicePages pages) {
  if (pages.stride_bytes == pages.page_bytes) pages.page_bytes *= std::exchange(pages.count, 1);
  return pages;
}

}  // namespace

void PageBatch::add(const Copy& copy) {
  const auto buffer = reinterpret_cast<cuda::Address>(copy.buffer.bytes().data());
  add(copy.pages, buffer, copy.direction, copy.expires);
}

void PageBatch::add(std::span<const DevicePages> pages, cuda::Address buffer, Direction direction,
                    Duration expires) {
  expires_ = std::min(expires_, expires);
  for (auto next = pages.begin(); next != pages.end();) {
    DevicePages run = without_gaps(*next++);
    if (run.page_bytes == 0 || run.count == 0) continue;
    while (next != pages.end() && extend(run, without_gaps(*next))) ++next;
    add(run, buffer, direction);
    buffer += run.count * run.page_bytes;
  }
}

// False if `next` does not go on where the run ends.
bool PageBatch::extend(DevicePages& run, const DevicePages& next) {
  DevicePages joined = run;
  if (run.count == 1 && next.count == 1 && next.address == run.address + run.page_bytes) {
    joined.page_bytes += next.page_bytes;
  } else if (run.count > 1 && next.page_bytes == run.page_bytes &&
             next.stride_bytes == run.stride_bytes &&
             next.address == run.address + run.count * run.stride_bytes) {
    joined.count += next.count;
  } else {
    return false;
  }
  if (!is_in_one_allocation(joined)) return false;
  run = joined;
  return true;
}

// The driver refuses a range that spans two, even if they are neighbours.
bool PageBatch::is_in_one_allocation(const DevicePages& pages) {
  if (pages.address - allocation_ >= allocation_bytes_) {
    constexpr std::array kWanted{cuda::Attribute::range_start, cuda::Attribute::range_size};
    std::array<void*, 2> places{&allocation_, &allocation_bytes_};
    if (driver_.pointer_attributes(2, kWanted.data(), places.data(), pages.address) != Code::ok)
      allocation_bytes_ = 0;
  }
  const cuda::Address end =
      pages.address + (pages.count - 1) * pages.stride_bytes + pages.page_bytes;
  return pages.address >= allocation_ && end - allocation_ <= allocation_bytes_;
}

void PageBatch::add(const DevicePages& run, cuda::Address host, Direction direction) {
  const bool writes = direction == Direction::to_device;
  if (run.count >= kLeastStridedCount && run.stride_bytes > run.page_bytes &&
      run.stride_bytes <= kLongestStrideBytes) {
    cuda::StridedCopy copy{.from = {.address = run.address, .stride_bytes = run.stride_bytes},
                           .to = {.address = host, .stride_bytes = run.page_bytes},
                           .slice_bytes = run.page_bytes,
                           .count = run.count};
    if (writes) std::swap(copy.from, copy.to);
    if (code_ == Code::ok) code_ = has_expired() ? kExpired : driver_.copy_strided(&copy, stream_);
    return;
  }
  for (std::size_t page = 0; page < run.count; ++page, host += run.page_bytes) {
    const cuda::Address device = run.address + page * run.stride_bytes;
    add(writes ? device : host, writes ? host : device, run.page_bytes);
  }
}

bool PageBatch::has_expired() const {
  return os::boot_time() > expires_;
}

void PageBatch::add(cuda::Address to, cuda::Address from, std::size_t size_bytes) {
  if (count_ == kMostRanges) flush();
  to_[count_] = to;
  from_[count_] = from;
  sizes_[count_++] = size_bytes;
}

Code PageBatch::finish() {
  flush();
  expires_ = Duration::max();
  return std::exchange(code_, Code::ok);
}

void PageBatch::flush() {
  if (code_ == Code::ok) code_ = issue();
  count_ = 0;
}

Code PageBatch::issue() const {
  if (count_ > 0 && has_expired()) return kExpired;
  cuda::BatchAttributes attributes;
  std::size_t applies_from = 0;
  if (count_ > 1 && driver_.copy_batch_13 != nullptr) {
    return driver_.copy_batch_13(to_.data(), from_.data(), sizes_.data(), count_, &attributes,
                                 &applies_from, 1, stream_);
  }
  if (count_ > 1 && driver_.copy_batch_12 != nullptr) {
    std::size_t failed_index = 0;
    return driver_.copy_batch_12(to_.data(), from_.data(), sizes_.data(), count_, &attributes,
                                 &applies_from, 1, &failed_index, stream_);
  }
  for (std::size_t at = 0; at < count_; ++at) {
    if (at > 0 && has_expired()) return kExpired;
    const Code code = driver_.copy(to_[at], from_[at], sizes_[at], stream_);
    if (code != Code::ok) return code;
  }
  return Code::ok;
}

}  // namespace stile::memory
