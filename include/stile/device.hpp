// Whether memory is a GPU's, and whether that has let go of it (docs/gpu.md).
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "stile/error.hpp"

namespace stile {

/// The ordinal of the CUDA device, or none for the host's memory. It touches none of it. What
/// begins on a device and runs off its allocation is invalid_argument.
[[nodiscard]] Result<std::optional<int>> device_of(std::span<const std::byte> memory);

/// invalid_argument if that CUstream or cudaStream_t is capturing a graph. Unlike a question about
/// one of its events, this leaves the capture sound.
[[nodiscard]] Status check_outside_capture(void* stream);

/// A copy that a hung device was given cannot be recalled, even by closing the node. Make one of
/// these before lending memory to Stile, and ask it before freeing that memory.
class DeviceWatch {
 public:
  explicit DeviceWatch(int device);
  /// As if it had been made when the process started.
  [[nodiscard]] static DeviceWatch since_start(int device);

  /// Whether this process has since given up copies that the device has not been seen to finish.
  [[nodiscard]] bool may_still_be_copying() const;

 private:
  int device_;
  std::uint64_t since_;
};

}  // namespace stile
