// Where the processes of a run write down what they see, so that it outlives them.
#pragma once

#include <sys/mman.h>

#include <cerrno>
#include <cstddef>
#include <span>
#include <system_error>
#include <type_traits>

namespace stile::bench {

/// Starts as all zeros, and is shared with processes forked afterwards.
template <typename T>
class SharedArray : public std::span<T> {
  static_assert(std::is_trivially_destructible_v<T>, "an entry cannot own private memory");

 public:
  explicit SharedArray(std::size_t count) : std::span<T>(map(count), count) {}
  SharedArray(const SharedArray&) = delete;
  SharedArray& operator=(const SharedArray&) = delete;
  ~SharedArray() { munmap(this->data(), this->size_bytes() + 1); }

 private:
  // One byte more, since a mapping cannot be empty.
  static T* map(std::size_t count) {
    void* memory = mmap(nullptr, count * sizeof(T) + 1, PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (memory == MAP_FAILED) {
      throw std::system_error(errno, std::generic_category(), "no memory for the measurements");
    }
    return static_cast<T*>(memory);
  }
};

}  // namespace stile::bench
