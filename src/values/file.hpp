// Descriptors and small files, with the system's failures as errors.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <cstddef>
#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

#include "stile/error.hpp"

namespace stile::values {

/// Owns a descriptor, or nothing if the call that was to make it failed.
class File {
 public:
  File() = default;
  explicit File(int descriptor) : descriptor_(descriptor) {}
  File(File&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  File& operator=(File&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~File() {
    if (descriptor_ >= 0) ::close(descriptor_);
  }

  explicit operator bool() const { return descriptor_ >= 0; }
  [[nodiscard]] int get() const { return descriptor_; }

 private:
  int descriptor_ = -1;
};

/// "cannot <action> <path>: <what the system says of error_number>".
[[nodiscard]] tl::unexpected<Error> cannot(std::string_view action,
                                           const std::filesystem::path& path,
                                           int error_number = errno);

/// Refuses devices, pipes and anything over `max_bytes`, so that a wrong path
/// can neither hang the caller nor fill its memory.
[[nodiscard]] Result<std::string> read_small_file(const std::filesystem::path& path,
                                                  std::size_t max_bytes);

}  // namespace stile::values
