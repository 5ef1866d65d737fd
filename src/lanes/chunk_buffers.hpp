// The buffers in which a node's connections check lent pages (seal.hpp).
//
// While few are out, a connection keeps its own until it is idle, and pays nothing for
// the sharing. Beyond that they are scarce, and each is kept only while it holds a chunk.
// Nobody is refused one, so a peer that stops in mid-chunk holds up no other.
#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <mutex>
#include <vector>

#include "lanes/seal.hpp"

namespace stile::lanes {

/// Read beyond what is known to be coming: enough for any preface.
inline constexpr std::size_t kLookaheadBytes = 1 << 10;
/// Stays in a core's own cache between the read, the check and the copy.
inline constexpr std::size_t kChunkBufferBytes = 2 * kMaxChunkBytes + kLookaheadBytes;

class ChunkBuffers {
 public:
  /// Of kChunkBufferBytes, and a cache line more.
  using Buffer = std::unique_ptr<std::byte[]>;

  /// They are scarce while more than `plenty` are out.
  explicit ChunkBuffers(std::size_t plenty = 32) : plenty_(plenty) {}

  [[nodiscard]] Buffer take();
  void give_back(Buffer buffer) noexcept;
  /// Frees a spare one. Every taker does so as it falls idle, so an idle node has none.
  void trim();

  [[nodiscard]] std::size_t out() const { return out_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool scarce() const { return out() > plenty_; }

 private:
  [[nodiscard]] Buffer take_spare();

  const std::size_t plenty_;
  std::atomic<std::size_t> out_{0};
  std::mutex mutex_;
  std::vector<Buffer> spares_;  // The last is the likeliest to be in a cache.
};

}  // namespace stile::lanes
