// The receiving end of a sealed stream (record.hpp). Bytes stop in the thread's scratch
// buffer to be checked, and only then go where they are wanted.
#pragma once

#include <atomic>
#include <cerrno>
#include <utility>
#include <vector>

#include "lanes/faulty_socket.hpp"
#include "lanes/record.hpp"
#include "lanes/scratch.hpp"
#include "lanes/slices.hpp"
#include "values/time.hpp"

namespace stile::lanes {

class RecordReader {
 public:
  /// The error of its own. It is for good.
  static constexpr int kDamaged = EBADMSG;

  /// Before the first read.
  void set_key(const RecordKey& key, Cipher cipher = Cipher::aes_gmac) {
    signet_.set_key(key, cipher);
  }

  /// As FaultySocket::read. The last slice is for bytes that the caller will look at; the others
  /// are written past the caches. After a short read, nothing more can be had until the socket
  /// is readable, unless `expires` has come: by CLOCK_BOOTTIME, those others are not written after
  /// it.
  [[nodiscard]] IoResult read(FaultySocket& socket, std::span<const MutableBytes> into,
                              Duration expires = Duration::max());

  /// For a reader that has to wait before it may have the next `bytes`. Meanwhile each call takes a
  /// batch of them from the socket and checks it, so that only the last copy is left for its turn.
  /// True if it would take more, once they are there.
  [[nodiscard]] bool read_ahead(FaultySocket& socket, std::size_t bytes, IoResult& result,
                                std::size_t batch_bytes = kBatchBytes);

  /// Its own, or zero. It comes after all the sound bytes ahead of it have been read.
  [[nodiscard]] int error() const { return uses_shelf() ? 0 : error_; }

  /// Whether the socket has delivered anything since this was last asked, even
  /// if it was too little to pass on.
  [[nodiscard]] bool take_activity() { return std::exchange(active_, false); }
  /// Whether the last read, which could expire, stopped at a byte of those others that is not
  /// there.
  [[nodiscard]] bool take_fault() { return std::exchange(faulted_, false); }
  /// From any thread: the next read may find bytes even if the socket has none.
  [[nodiscard]] bool has_unread_bytes() const { return unread_.load(std::memory_order_relaxed); }

  /// Taken from the socket, and not yet passed on.
  [[nodiscard]] std::size_t kept_bytes() const {
    return uses_shelf() ? shelf_->kept().size() : kept_.size();
  }

  /// Of those, the ones that read_ahead() has checked.
  [[nodiscard]] std::size_t checked_bytes() const { return shelf_ ? shelf_->opened_bytes : 0; }

  /// Gives back the memory that has nothing in it.
  void trim();

 private:
  [[nodiscard]] bool uses_shelf() const { return shelf_ && shelf_->is_taken(); }
  void shelve(MutableBytes shelf);
  void open_on_shelf();
  void unshelve();
  void keep(Bytes held, bool has_moved);
  // `held` is what has been read from the socket and not yet dealt with.
  [[nodiscard]] bool open_chunk(Bytes& held);
  [[nodiscard]] bool take_header(Bytes& held);
  [[nodiscard]] IoResult receive(FaultySocket& socket, Bytes& held, std::size_t bytes);

  Scratch scratch_;
  std::vector<std::byte> kept_;   // What is held between reads: two chunks or so at most.
  std::unique_ptr<Shelf> shelf_;  // In its place, if it has read ahead.
  std::size_t position_ = 0;      // In the stream, of what the socket gives next.
  std::uint64_t headers_taken_ = 0;

  std::vector<RecordHeader> run_;
  std::uint32_t next_chunk_ = 0;
  std::uint32_t open_bytes_ = 0;  // At the front of what is held: checked, and not yet passed on.

  [[no_unique_address]] Signet signet_;  // The next fields fill its padding.
  bool active_ = false;
  bool faulted_ = false;
  std::atomic<bool> unread_{false};
  int error_ = 0;
};

}  // namespace stile::lanes
