// Descriptors and small files, with the system's failures as errors.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <cstddef>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "os/descriptors.hpp"
#include "os/fork.hpp"
#include "stile/error.hpp"
#include "stile/process_local.hpp"

namespace stile::os {

/// A program may run with standard input, output or error closed, and print all the same. This
/// fills such gaps with descriptors that fail as closed ones do, so that none of ours gets there.
void plug_standard_descriptors();

/// Owns a descriptor, or nothing if the call that was to make it failed.
class File {
 public:
  File() = default;
  /// One that is 0, 1 or 2 is moved above them, so use get() from here on.
  explicit File(int descriptor);
  File(File&& other) noexcept { *this = std::move(other); }
  File& operator=(File&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    std::swap(owner_, other.owner_);
    return *this;
  }
  ~File();

  /// What `make()` returns, which must not block. In a forked child the result owns nothing.
  template <typename Make>
  [[nodiscard]] static File closed_on_fork(const Make& make) {
    plug_standard_descriptors();
    const ForkHeldOff hold;
    File file(make());
    if (!file) return file;
    set_close_on_fork(hold, file.descriptor_, true);
    file.owner_.emplace();
    return file;
  }

  /// The same, for sockets of which there may be thousands.
  template <typename Make>
  [[nodiscard]] static File one_of_many(const Make& make) {
    return closed_on_fork([&] { return open_out_of_the_way(make); });
  }

  explicit operator bool() const { return get() >= 0; }
  [[nodiscard]] int get() const { return owner_ && owner_->inherited() ? -1 : descriptor_; }

 private:
  int descriptor_ = -1;
  std::optional<Birth> owner_;  // Only if it is closed on fork.
};

/// "cannot <action> <path>: <what the system says of error_number>".
[[nodiscard]] tl::unexpected<Error> cannot(std::string_view action,
                                           const std::filesystem::path& path,
                                           int error_number = errno);

/// Refuses devices, pipes and anything over `max_bytes`, so that a wrong path
/// can neither hang the caller nor fill its memory.
[[nodiscard]] Result<std::string> read_small_file(const std::filesystem::path& path,
                                                  std::size_t max_bytes);

}  // namespace stile::os
