// Gives a stream the pages of some copies, in as few calls as the driver allows. It spends time on
// each range and joins none itself, so neighbours are made one, and slices go as one strided copy.
#pragma once

#include <array>
#include <cstddef>
#include <span>

#include "memory/copy.hpp"
#include "memory/driver.hpp"

namespace stile::memory {

class PageBatch {
 public:
  /// From finish(): a copy expired before the driver had all of it. No call to copy gives this
  /// code.
  static constexpr cuda::Code kExpired = cuda::Code::not_ready;

  PageBatch(const Driver& driver, cuda::Stream stream) : driver_(driver), stream_(stream) {}

  void add(const Copy& copy);
  /// The same, with a buffer that may be a device's. Direction::to_host is to that buffer.
  void add(std::span<const DevicePages> pages, cuda::Address buffer, Direction direction,
           Duration expires);
  /// Issues what is left, and returns the first error. Pages before that may have been issued.
  [[nodiscard]] cuda::Code finish();

 private:
  static constexpr std::size_t kMostRanges = 1024;

  [[nodiscard]] bool extend(DevicePages& run, const DevicePages& next);
  [[nodiscard]] bool is_in_one_allocation(const DevicePages& pages);
  [[nodiscard]] bool has_expired() const;
  void add(const DevicePages& run, cuda::Address host, Direction direction);
  void add(cuda::Address to, cuda::Address from, std::size_t size_bytes);
  void flush();
  [[nodiscard]] cuda::Code issue() const;

  const Driver& driver_;
  cuda::Stream stream_;
  cuda::Code code_ = cuda::Code::ok;
  Duration expires_ = Duration::max();  // The first of the copies since finish().
  cuda::Address allocation_ = 0;        // The last that was asked about.
  std::size_t allocation_bytes_ = 0;
  std::size_t count_ = 0;
  std::array<cuda::Address, kMostRanges> to_;
  std::array<cuda::Address, kMostRanges> from_;
  std::array<std::size_t, kMostRanges> sizes_;
};

}  // namespace stile::memory
