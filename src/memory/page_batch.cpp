#include "memory/page_batch.hpp"

#include <algorithm>
#include <utility>

#include "os/boot_time.hpp"

namespace stile::memory {

using cuda::Code;

void PageBatch::add(const Copy& copy) {
  expires_ = std::min(expires_, copy.expires);
  auto host = reinterpret_cast<cuda::Address>(copy.buffer.bytes().data());
  for (DevicePages pages : copy.pages) {
    // Neighbours in the list are not joined like this: no range may span two allocations.
    if (pages.stride_bytes == pages.page_bytes) pages.page_bytes *= std::exchange(pages.count, 1);
    if (pages.page_bytes == 0) continue;
    for (std::size_t page = 0; page < pages.count; ++page, host += pages.page_bytes) {
      const cuda::Address device = pages.address + page * pages.stride_bytes;
      if (copy.direction == Direction::to_device) {
        add(device, host, pages.page_bytes);
      } else {
        add(host, device, pages.page_bytes);
      }
    }
  }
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
  const auto has_expired = [&] { return os::boot_time() > expires_; };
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
