// Fresh pages, whose protection a test can change one by one.
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <cstddef>
#include <span>

#include "support/checks.hpp"

namespace stile::test {

class Mapping {
 public:
  explicit Mapping(std::size_t pages, int protection = PROT_READ | PROT_WRITE,
                   int sharing = MAP_PRIVATE)
      : pages_(pages) {
    void* start = ::mmap(nullptr, pages * page_bytes(), protection,
                         sharing | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (start == MAP_FAILED) give_up("cannot map", __FILE__, __LINE__);
    start_ = static_cast<std::byte*>(start);
  }
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping() { ::munmap(start_, all().size()); }

  [[nodiscard]] static std::size_t page_bytes() {
    return static_cast<std::size_t>(::getpagesize());
  }

  [[nodiscard]] std::span<std::byte> all() const { return pages(0, pages_); }
  [[nodiscard]] std::span<std::byte> pages(std::size_t first, std::size_t count) const {
    return {start_ + first * page_bytes(), count * page_bytes()};
  }

  void protect(std::size_t page, int protection) const {
    if (::mprotect(pages(page, 1).data(), page_bytes(), protection) != 0) {
      give_up("cannot protect a page", __FILE__, __LINE__);
    }
  }

 private:
  std::byte* start_ = nullptr;
  std::size_t pages_;
};

/// Linux maps nothing at the lowest addresses. A hole made by munmap() might be filled again.
[[nodiscard]] inline std::span<std::byte> unmapped_memory() {
  return {reinterpret_cast<std::byte*>(64), 64};
}

}  // namespace stile::test
