// Memory straight from the kernel, for buffers that are large, rare and wanted in a
// hurry. On a virtual machine a fresh 4 KiB page costs ten times what filling it does.
#pragma once

#include <cstddef>

#include "values/bytes.hpp"

namespace stile {

inline constexpr std::size_t kHugePageBytes = 2 << 20;

class MappedPages {
 public:
  /// Only address space, until it is touched. Empty if there is none to be had.
  MappedPages(std::size_t bytes, bool huge);
  MappedPages(const MappedPages&) = delete;
  MappedPages& operator=(const MappedPages&) = delete;
  ~MappedPages();

  [[nodiscard]] MutableBytes bytes() const { return bytes_; }
  /// Gives the kernel back these bytes, which are whole pages.
  void release(std::size_t offset, std::size_t size_bytes) const;

 private:
  MutableBytes mapping_;
  MutableBytes bytes_;  // The part of it that begins at a huge page.
};

}  // namespace stile
