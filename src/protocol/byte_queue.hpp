// Bytes on their way into or out of a socket, always in one piece.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <type_traits>

#include "values/bytes.hpp"

namespace stile::protocol {

class ByteQueue {
 public:
  [[nodiscard]] Bytes bytes() const { return {storage_.get() + begin_, size()}; }
  [[nodiscard]] std::size_t size() const { return end_ - begin_; }
  [[nodiscard]] bool empty() const { return begin_ == end_; }
  [[nodiscard]] std::size_t capacity() const { return capacity_; }

  /// Space behind the bytes, to fill and then commit(). It may move them.
  [[nodiscard]] MutableBytes room(std::size_t count) {
    if (capacity_ - end_ < count) make_room(count);
    return {storage_.get() + end_, count};
  }
  void commit(std::size_t count) { end_ += static_cast<std::uint32_t>(count); }

  void append(Bytes more) {
    if (more.empty()) return;
    std::memcpy(room(more.size()).data(), more.data(), more.size());
    commit(more.size());
  }
  template <typename T>
  void append_value(const T& value) {
    static_assert(std::has_unique_object_representations_v<T>, "padding would leak");
    append(std::as_bytes(std::span(&value, 1)));
  }

  /// Fills in a header, `offset` bytes from the front, once its frame is known.
  template <typename T>
  void overwrite(std::size_t offset, const T& value) {
    std::memcpy(storage_.get() + begin_ + offset, &value, sizeof value);
  }

  /// Takes out `count` bytes, `offset` from the front. Those ahead of them stay where they are.
  void erase(std::size_t offset, std::size_t count) {
    std::byte* const at = storage_.get() + begin_ + offset;
    std::memmove(at, at + count, size() - offset - count);
    end_ -= static_cast<std::uint32_t>(count);
  }

  void consume(std::size_t count) {
    begin_ += static_cast<std::uint32_t>(count);
    if (empty()) clear();
  }
  void clear() { begin_ = end_ = 0; }

  /// Gives the memory back, if there is nothing in it.
  void trim() {
    if (empty()) *this = ByteQueue();
  }

 private:
  void make_room(std::size_t count);

  std::unique_ptr<std::byte[]> storage_;
  // An idle peer has fifteen of these, and none ever holds more than a few megabytes.
  std::uint32_t capacity_ = 0;
  std::uint32_t begin_ = 0;
  std::uint32_t end_ = 0;
};

}  // namespace stile::protocol
