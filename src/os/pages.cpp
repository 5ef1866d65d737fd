#include "os/pages.hpp"

#include <sys/mman.h>

#include <cstdint>

namespace stile {

MappedPages::MappedPages(std::size_t bytes, bool huge) {
  const std::size_t mapped_bytes = bytes + kHugePageBytes;
  void* const start = ::mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) return;
  mapping_ = {static_cast<std::byte*>(start), mapped_bytes};
  bytes_ = mapping_.subspan(-reinterpret_cast<std::uintptr_t>(start) % kHugePageBytes, bytes);
  ::madvise(bytes_.data(), bytes, huge ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
}

MappedPages::~MappedPages() {
  if (!mapping_.empty()) ::munmap(mapping_.data(), mapping_.size());
}

void MappedPages::release(std::size_t offset, std::size_t size_bytes) const {
  ::madvise(&bytes_[offset], size_bytes, MADV_DONTNEED);
}

}  // namespace stile
