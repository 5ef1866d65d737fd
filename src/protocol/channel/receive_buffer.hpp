// What a channel has read, and has yet to parse.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "protocol/byte_queue.hpp"

namespace stile::protocol {

/// Acknowledgements are small, so it grows only while reads fill it.
class ReceiveBuffer {
 public:
  [[nodiscard]] Bytes bytes() const { return queue_.bytes(); }
  [[nodiscard]] std::size_t size() const { return queue_.size(); }
  void consume(std::size_t count) { queue_.consume(count); }

  [[nodiscard]] MutableBytes begin_read() {
    read_bytes_ = std::max(read_bytes_, kSmallestRead);
    return queue_.room(read_bytes_);
  }
  /// Before end_read(). A read of so much was cut short by a buffer that has yet to grow.
  [[nodiscard]] bool is_too_small_for(std::size_t count) const {
    return count == read_bytes_ && count < kLargeRead;
  }
  void end_read(std::size_t count, bool among_many_streams) {
    if (count == read_bytes_)
      read_bytes_ = std::min(4 * read_bytes_, among_many_streams ? kLargestRead : kLargeRead);
    queue_.commit(count);
  }

  /// Not during a read.
  void trim() {
    queue_.trim();
    read_bytes_ = 0;
  }

 private:
  static constexpr std::uint32_t kSmallestRead = 256;
  static constexpr std::uint32_t kLargeRead = 256 << 10;
  /// Each read takes the lock three times. So where many streams wait for that, a read takes more.
  static constexpr std::uint32_t kLargestRead = 1 << 20;

  [[no_unique_address]] ByteQueue queue_;
  std::uint32_t read_bytes_ = 0;  // How much the last read asked for.
};

}  // namespace stile::protocol
