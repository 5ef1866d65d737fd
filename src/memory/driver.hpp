// The CUDA driver, found at run time.
//
// We never initialize it. An application that has device memory has done so, and one that has none
// would pay with time, with memory, and with children that could no longer use CUDA after a fork.
#pragma once

#include <atomic>

#include "memory/cuda.hpp"
#include "stile/error.hpp"

namespace stile::memory {

struct Driver : cuda::Calls {
  /// The library then stays loaded for good.
  [[nodiscard]] static Result<Driver> load(const char* library);

  /// The one that the application has loaded, or null while it has none that we can use. Any thread
  /// may ask, and often: the answer is looked for again only when the process has loaded another
  /// library.
  [[nodiscard]] static const Driver* of_process();
  /// The same, for each operation. It costs one load unless look_for_gpus() or of_process() has
  /// ever found something.
  [[nodiscard]] static const Driver* if_expected() {
    return is_expected.load(std::memory_order_relaxed) ? of_process() : nullptr;
  }
  /// As a node starts: whether this machine has one, for which the application may load the driver
  /// later. If it has done so, this does as make_all_copies_synchronous().
  static void look_for_gpus();

  /// For a copy of it that serves one device.
  [[nodiscard]] cuda::Code keep_to_what_works_on(int device);

  /// Such as "CUDA_ERROR_ILLEGAL_ADDRESS". The text is static.
  [[nodiscard]] const char* name_of(cuda::Code code) const;

  static inline std::atomic<bool> is_expected{false};
};

}  // namespace stile::memory
