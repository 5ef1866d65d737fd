#include "values/pages.hpp"

#include <sys/mman.h>

#include <cstdint>
#include <string>

#include "values/file.hpp"
#include "values/text.hpp"

namespace stile {

bool host_takes_free_huge_pages(std::string_view root) {
  // The smallest blocks that the kernel reports as free. With nobody to tell, it is -1 or UINT_MAX.
  constexpr unsigned kLargestOrder = 10;
  const std::string file =
      std::string(root) + "/sys/module/page_reporting/parameters/page_reporting_order";
  const std::string text = values::read_small_file(file, 16).value_or("");
  const auto order = values::parse_digits<unsigned>(text.substr(0, text.find('\n')));
  return order && *order <= kLargestOrder;
}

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
