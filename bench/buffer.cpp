#include "bench/buffer.hpp"

#include <sys/mman.h>

#include <cstdint>
#include <new>

namespace stile::bench {
namespace {
constexpr std::size_t kPageBytes = 4 << 10;
constexpr std::size_t kHugePageBytes = 2 << 20;
}  // namespace

Buffer::Buffer(std::size_t bytes, Pages pages) {
  if (bytes == 0) return;
  // Only aligned ranges get huge pages. The slack is never touched, so it costs nothing.
  const bool huge = bytes >= kHugePageBytes;
  const std::size_t mapped_bytes = bytes + (huge ? kHugePageBytes : 0);
  void* mapping = mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) throw std::bad_alloc();
  mapping_ = {static_cast<std::byte*>(mapping), mapped_bytes};
  const std::size_t slack = huge ? -reinterpret_cast<std::uintptr_t>(mapping) % kHugePageBytes : 0;
  bytes_ = mapping_.subspan(slack, bytes);
  if (huge) madvise(data(), bytes, MADV_HUGEPAGE);  // Small pages will do if it fails.

  if (pages == Pages::on_demand) return;
  volatile std::byte* const memory = data();
  for (std::size_t at = 0; at < bytes; at += kPageBytes) memory[at] = std::byte{0};
}

Buffer::~Buffer() {
  if (!mapping_.empty()) munmap(mapping_.data(), mapping_.size());
}

}  // namespace stile::bench
