// Memory on a GPU that stands for a buffer of the host's, in which blocks are filled and checked.
#pragma once

#include <cstddef>
#include <span>

namespace stile::bench {

/// It is on the first device of the libcuda.so.1 that the loader finds, and lasts until the process
/// ends. A process that has made one cannot fork a child that makes another. Failures are thrown.
class DeviceMirror {
 public:
  /// Pins `host`.
  explicit DeviceMirror(std::span<std::byte> host);
  DeviceMirror(const DeviceMirror&) = delete;
  DeviceMirror& operator=(const DeviceMirror&) = delete;
  ~DeviceMirror();

  // Each takes a part of the host's buffer. A copy is over once finish() has returned.
  [[nodiscard]] std::span<std::byte> of(std::span<const std::byte> part) const {
    return {device_ + (part.data() - host_), part.size()};
  }
  void upload(std::span<const std::byte> part) const;
  void download(std::span<std::byte> part) const;
  void finish() const;

 private:
  std::byte* host_;
  std::byte* device_ = nullptr;
  void* context_ = nullptr;
  void* stream_ = nullptr;
};

}  // namespace stile::bench
