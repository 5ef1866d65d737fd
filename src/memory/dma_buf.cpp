#include "memory/dma_buf.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "memory/context_scope.hpp"
#include "memory/ordering.hpp"

namespace stile::memory {

using cuda::Code;

Result<DmaBuf> export_dma_buf(Bytes range, int ordinal) {
  const Driver* const driver = Driver::of_process();
  if (driver == nullptr) return fail(Errc::invalid_argument, "this process has no CUDA driver");
  make_copies_synchronous(range, ordinal);
  if (driver->range_handle == nullptr)
    return fail(Errc::system, "a dma-buf takes a driver for CUDA 11.7 or later");

  const auto page_bytes = static_cast<std::uint64_t>(::sysconf(_SC_PAGESIZE));
  const auto start = reinterpret_cast<std::uint64_t>(range.data());
  const std::uint64_t begin = start / page_bytes * page_bytes;
  const std::uint64_t end = (start + range.size() + page_bytes - 1) / page_bytes * page_bytes;
  const ContextScope scope(*driver, ordinal);
  int descriptor = -1;
  Code code = scope.code();
  if (code == Code::ok)
    code = driver->range_handle(&descriptor, begin, end - begin, cuda::kDmaBufHandle, 0);
  if (code != Code::ok) {
    return fail(Errc::system, fmt::format("CUDA device {} gives no dma-buf for {:#x}: {}", ordinal,
                                          start, driver->name_of(code)));
  }
  ::fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  return DmaBuf{os::File::closed_on_fork([&] { return descriptor; }), begin, end - begin};
}

}  // namespace stile::memory
