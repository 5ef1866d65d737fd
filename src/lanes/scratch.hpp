// Memory in which a connection seals or checks bytes, within one call.
//
// It should be in the caches of whichever thread runs the connection, so each thread has one
// buffer for all connections, and no other thread touches its bytes. It is owned by those that
// have used it since they were last idle, so an idle node has none. It is not of the heap,
// which would keep it resident after that, and for that reason hold on to more besides.
//
// To fault it in again costs more than a block does. So a thread whose work comes in bursts owns it
// too, until they stop.
#pragma once

#include <atomic>
#include <forward_list>
#include <memory>
#include <vector>

#include "lanes/record.hpp"
#include "os/pages.hpp"
#include "values/time.hpp"

namespace stile::lanes {

/// A second buffer of each thread's, which one connection at a time may leave bytes in between its
/// calls. So that takes memory for each thread, and not for each peer.
class Shelf {
 public:
  /// How much it takes beyond a stream's share of a block.
  static constexpr std::size_t kSpareBytes = 2 * kBatchBytes;
  /// Both, with their headers and the head of what follows.
  static constexpr std::size_t kBytes = 4 * kBatchBytes + kSpareBytes + 4 * kMaxChunkBytes;

  Shelf() = default;
  Shelf(const Shelf&) = delete;
  Shelf& operator=(const Shelf&) = delete;
  ~Shelf() { leave(); }

  /// All of it, from the start of a cache line. Empty if another connection has it.
  [[nodiscard]] MutableBytes take();
  void leave();

  [[nodiscard]] bool is_taken() const { return taken_; }

  // Its holder's.
  /// What is free behind `held`. If most has been passed on, the rest first moves to the start.
  [[nodiscard]] MutableBytes make_room();
  [[nodiscard]] Bytes kept() const { return {front, held.data() + held.size()}; }

  std::vector<Bytes> opened;  ///< Chunks that have been checked, and not yet passed on.
  std::size_t opened_bytes = 0;
  Bytes held;                        ///< What follows them, and is still sealed.
  const std::byte* front = nullptr;  ///< Of all that, seals included.

 private:
  friend class Scratch;
  struct Store {
    MappedPages pages{kBytes, false};
    std::atomic<bool> taken{false};  // Its holder may have moved to another thread.
  };

  std::shared_ptr<Store> store_;
  bool taken_ = false;
};

class Scratch {
  struct Buffer {
    MappedPages pages{2 * kBatchBytes, false};
    std::atomic<bool> orphaned{false};  // Its thread has ended.
  };

 public:
  /// On a thread's stack, for as long as it runs connections. Without one, each has its own buffer.
  /// A thread_local that had a destructor would end the process if a thread began without memory.
  class Shared {
   public:
    Shared();
    Shared(const Shared&) = delete;
    Shared& operator=(const Shared&) = delete;
    ~Shared();

    /// Buffers that are needed again within this time are kept, until unused for as long.
    static constexpr std::chrono::seconds kKeptFor{4};

    /// Before the thread sleeps. If true, it must do so for no longer than kKeptFor.
    [[nodiscard]] bool keep_or_release(Instant now);

   private:
    friend class Scratch;
    friend class Shelf;

    std::weak_ptr<Buffer> buffer_;
    std::weak_ptr<Shelf::Store> shelf_;
    std::shared_ptr<Buffer> kept_buffer_;
    std::shared_ptr<Shelf::Store> kept_shelf_;
    Instant used_at_ = Instant::min();
    // Since keep_or_release().
    bool used_ = false;
    bool made_ = false;
  };

  /// Two batches' worth, from the start of a cache line.
  [[nodiscard]] MutableBytes of_this_thread();
  void trim() { used_.clear(); }

 private:
  std::forward_list<std::shared_ptr<Buffer>> used_;
};

}  // namespace stile::lanes
