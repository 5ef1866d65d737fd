// A queue whose items keep their number for life. It grows to the most that it
// has held and then stops allocating, and can give its memory back when empty.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <new>
#include <type_traits>
#include <utility>

namespace stile::protocol {

template <typename T>
class Ring {
  static_assert(std::is_trivially_copyable_v<T>);

 public:
  explicit Ring(std::uint64_t first = 0) : head_(first) {}

  /// The number of the oldest item, and the number that the next will get.
  [[nodiscard]] std::uint64_t head() const { return head_; }
  [[nodiscard]] std::uint64_t tail() const { return head_ + size_; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::size_t capacity() const { return capacity_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }

  T& operator[](std::uint64_t number) { return items_[number & (capacity_ - 1)]; }
  const T& operator[](std::uint64_t number) const { return items_[number & (capacity_ - 1)]; }
  T& front() { return (*this)[head_]; }
  [[nodiscard]] const T& front() const { return (*this)[head_]; }
  T& back() { return (*this)[tail() - 1]; }

  void reserve(std::size_t count) {
    while (capacity_ < count) grow();
  }

  T& push(const T& item) {
    if (size() == capacity_) grow();
    return (*this)[head_ + size_++] = item;
  }
  void pop() {
    ++head_;
    --size_;
  }
  void clear() { head_ += std::exchange(size_, 0); }
  /// Leaves this many numbers unused. Only when it is empty.
  void skip(std::uint64_t count) { head_ += count; }

  /// Only when it is empty. Numbers start again, and so does the use of its memory.
  void rewind() { head_ = 0; }

  void trim() {
    if (!empty()) return;
    items_.reset();
    capacity_ = 0;
  }

 private:
  struct Free {
    void operator()(T* items) const { ::operator delete(items); }
  };

  // It may be megabytes, so the new half is left untouched until it is needed.
  void grow() {
    if (capacity_ > UINT32_MAX / 2) throw std::bad_alloc();
    const std::uint32_t capacity = std::max(4U, 2 * capacity_);
    // NOLINTNEXTLINE(bugprone-sizeof-expression): some rings do hold pointers.
    std::unique_ptr<T[], Free> larger(static_cast<T*>(::operator new(capacity * sizeof(T))));
    for (auto number = head_; number != tail();) {
      const std::size_t run = std::min(tail() - number, capacity_ - (number & (capacity_ - 1)));
      std::copy_n(&(*this)[number], run, &larger[number & (capacity - 1)]);
      number += run;
    }
    items_ = std::move(larger);
    capacity_ = capacity;
  }

  std::unique_ptr<T[], Free> items_;
  std::uint64_t head_;
  std::uint32_t size_ = 0;
  std::uint32_t capacity_ = 0;  // A power of two.
};

}  // namespace stile::protocol
