// Memory for blocks, with no page faults left to spoil a measurement.
#pragma once

#include <cstddef>
#include <span>
#include <utility>

namespace stile::bench {

/// Zeroed, private to this process, and in huge pages where the kernel has them.
/// It is page-aligned and never moves. Throws std::bad_alloc if there is no room.
class Buffer {
 public:
  enum class Pages { prefaulted, on_demand };

  Buffer() = default;
  explicit Buffer(std::size_t bytes, Pages pages = Pages::prefaulted);
  Buffer(Buffer&& other) noexcept { *this = std::move(other); }
  Buffer& operator=(Buffer&& other) noexcept {
    std::swap(mapping_, other.mapping_);
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Buffer();

  [[nodiscard]] std::span<std::byte> bytes() const { return bytes_; }
  [[nodiscard]] std::byte* data() const { return bytes_.data(); }
  [[nodiscard]] std::size_t size() const { return bytes_.size(); }

 private:
  std::span<std::byte> mapping_;
  std::span<std::byte> bytes_;
};

}  // namespace stile::bench
