// Gives a stream the pages of some copies, in as few calls as the driver allows.
#pragma once

#include <array>
#include <cstddef>

#include "memory/copy.hpp"
#include "memory/driver.hpp"

namespace stile::memory {

class PageBatch {
 public:
  PageBatch(const Driver& driver, cuda::Stream stream) : driver_(driver), stream_(stream) {}

  void add(const Copy& copy);
  /// Issues what is left, and returns the first error. Pages before that may have been issued.
  [[nodiscard]] cuda::Code finish();

 private:
  static constexpr std::size_t kMostRanges = 1024;

  void add(cuda::Address to, cuda::Address from, std::size_t size_bytes);
  void flush();
  [[nodiscard]] cuda::Code issue() const;

  const Driver& driver_;
  cuda::Stream stream_;
  cuda::Code code_ = cuda::Code::ok;
  std::size_t count_ = 0;
  std::array<cuda::Address, kMostRanges> to_;
  std::array<cuda::Address, kMostRanges> from_;
  std::array<std::size_t, kMostRanges> sizes_;
};

}  // namespace stile::memory
