#include "os/heap.hpp"

#include <fcntl.h>
#include <malloc.h>
#include <unistd.h>

#include <array>
#include <charconv>

#include "os/file.hpp"

namespace stile::os {
namespace {

constexpr std::size_t kFairPart = 16;

/// Zero if it is not known. It takes no memory, since it may be needed for want of that.
std::size_t private_resident_bytes() {
  const File file(::open("/proc/self/statm", O_RDONLY | O_CLOEXEC));
  std::array<char, 128> text{};
  if (!file || ::read(file.get(), text.data(), text.size() - 1) <= 0) return 0;
  std::array<std::size_t, 3> pages{};  // Mapped, resident, and of those shared.
  const char* at = text.data();
  const char* const end = &text.back();
  for (std::size_t& each : pages) at = std::from_chars(at, end, each).ptr + 1;
  return (pages[1] - pages[2]) * static_cast<std::size_t>(::sysconf(_SC_PAGESIZE));
}

}  // namespace

bool trim_heap(std::size_t freed_bytes) {
  if (freed_bytes < private_resident_bytes() / kFairPart) return false;
#ifdef __GLIBC__
  ::malloc_trim(0);
#endif
  return true;
}

}  // namespace stile::os
