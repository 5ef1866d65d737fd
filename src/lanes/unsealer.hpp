// The receiving end of a sealed stream (seal.hpp). Plain bytes go straight from
// the socket to where they are wanted. Chunks stop in a small buffer to be checked.
#pragma once

#include <atomic>
#include <memory>
#include <utility>

#include "lanes/faulty_socket.hpp"
#include "lanes/seal.hpp"
#include "lanes/slices.hpp"

namespace stile::lanes {

class Unsealer {
 public:
  /// As FaultySocket::read. A broken seal or a malformed run is EBADMSG.
  /// After a short read, nothing more can be had until the socket is readable.
  [[nodiscard]] Transfer read(FaultySocket& socket, std::span<const MutableBytes> into);

  /// Whether the socket has delivered anything since this was last asked, even
  /// if it was too little to pass on.
  [[nodiscard]] bool take_activity() { return std::exchange(active_, false); }
  /// From any thread: the next read may find bytes even if the socket has none.
  [[nodiscard]] bool has_unread_bytes() const { return unread_.load(std::memory_order_relaxed); }

  /// Gives the buffer back, if there is nothing in it.
  void trim();

 private:
  enum class Found : std::uint8_t { bytes, too_little, damage };

  [[nodiscard]] Found open_next();
  [[nodiscard]] Found open_run();
  [[nodiscard]] std::size_t pass_on(SliceCursor<MutableBytes>& into);
  [[nodiscard]] Transfer receive(FaultySocket& socket, SliceCursor<MutableBytes>& into,
                                 bool& drained);
  [[nodiscard]] MutableBytes make_room(std::size_t goal_bytes, std::size_t position);
  [[nodiscard]] Bytes buffered() const { return {buffer_.get() + begin_, end_ - begin_}; }

  std::unique_ptr<std::byte[]> buffer_;
  std::size_t capacity_ = 0;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  std::size_t position_ = 0;  // In the stream, of what the socket gives next.

  std::array<Seal, kMaxChunks> seals_{};
  std::size_t next_seal_ = 0;
  std::size_t seal_count_ = 0;
  std::size_t open_bytes_ = 0;  // Plain or checked, and not yet passed on.
  bool open_is_chunk_ = false;

  bool active_ = false;
  std::atomic<bool> unread_{false};
};

}  // namespace stile::lanes
