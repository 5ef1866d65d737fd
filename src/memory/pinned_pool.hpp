// The host buffers through which one device's bytes pass.
//
// They are our own mapping, which the copier's thread pins. So making the pool, taking a buffer and
// dropping one never call the driver, and an I/O thread may do each.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "os/pages.hpp"
#include "stile/error.hpp"
#include "values/bytes.hpp"

namespace stile::memory {

/// Any thread may call it, under a lock of this layer. It should only rouse whoever will act.
using Wake = std::function<void()>;

class PinnedPool;

/// It goes back to its pool when dropped, and may outlive the copier that it came from.
class PinnedBuffer {
 public:
  PinnedBuffer() = default;

  [[nodiscard]] explicit operator bool() const { return data_ != nullptr; }
  [[nodiscard]] MutableBytes bytes() const;

 private:
  friend PinnedPool;
  struct GiveBack {
    std::shared_ptr<PinnedPool> pool;
    void operator()(std::byte* data) const;
  };
  std::unique_ptr<std::byte, GiveBack> data_;
};

/// Any thread may use it. It must be held by a shared_ptr.
class PinnedPool : public std::enable_shared_from_this<PinnedPool> {
 public:
  /// Throws std::bad_alloc if the memory cannot be mapped.
  PinnedPool(std::size_t buffers, std::size_t buffer_bytes, Wake wake);
  PinnedPool(const PinnedPool&) = delete;
  PinnedPool& operator=(const PinnedPool&) = delete;
  ~PinnedPool();

  [[nodiscard]] MutableBytes bytes() const { return pages_.bytes(); }
  [[nodiscard]] bool owns(const PinnedBuffer& buffer) const;

  /// Empty if all are taken. The next one to come back then wakes the owner.
  [[nodiscard]] PinnedBuffer take();
  /// How many are free. The next one to come back wakes the owner.
  [[nodiscard]] std::size_t watch();
  /// From now on it gives out nothing, and wakes nobody.
  void close();
  /// A device may still use this memory, so its addresses must never be given to anything else.
  void never_unmap();

 private:
  friend PinnedBuffer;
  void give_back(std::byte* data);

  const std::size_t buffer_bytes_;
  const Wake wake_;
  union {  // So that the destructor may leave it.
    MappedPages pages_;
  };

  std::mutex mutex_;
  std::vector<std::byte*> free_;  // The last to come back goes out first: it may still be cached.
  bool was_refused_ = false;
  bool closed_ = false;
  bool unmaps_ = true;
};

}  // namespace stile::memory
