// The receiving end of a sealed stream (seal.hpp). Plain bytes go straight from
// the socket to where they are wanted. Chunks stop in a small buffer to be checked.
#pragma once

#include <atomic>
#include <memory>
#include <utility>
#include <vector>

#include "lanes/chunk_buffers.hpp"
#include "lanes/faulty_socket.hpp"
#include "lanes/seal.hpp"
#include "lanes/slices.hpp"

namespace stile::lanes {

class Unsealer {
 public:
  /// The buffers must outlive it.
  explicit Unsealer(ChunkBuffers& buffers) : buffers_(buffers) {}
  Unsealer(const Unsealer&) = delete;
  Unsealer& operator=(const Unsealer&) = delete;
  ~Unsealer();

  /// As FaultySocket::read. A broken seal or a malformed run is EBADMSG.
  /// After a short read, nothing more can be had until the socket is readable.
  [[nodiscard]] Transfer read(FaultySocket& socket, std::span<const MutableBytes> into);

  /// The last read was short by choice: buffers are scarce, and the caller had room for
  /// only a part of the next chunk. It may be about to leave that for later.
  [[nodiscard]] bool stopped_at_chunk() const { return stopped_at_chunk_; }

  /// Whether the socket has delivered anything since this was last asked, even
  /// if it was too little to pass on.
  [[nodiscard]] bool take_activity() { return std::exchange(active_, false); }
  /// From any thread: the next read may find bytes even if the socket has none.
  [[nodiscard]] bool has_unread_bytes() const { return unread_.load(std::memory_order_relaxed); }

  /// Gives back the memory that has nothing in it.
  void trim();

 private:
  enum class Found : std::uint8_t { bytes, too_little, damage };

  [[nodiscard]] Found open_next();
  [[nodiscard]] Found open_run();
  [[nodiscard]] std::size_t pass_on(SliceCursor<MutableBytes>& into);
  [[nodiscard]] std::size_t chunk_bytes_within(std::size_t room_bytes) const;
  [[nodiscard]] Transfer receive(FaultySocket& socket, SliceCursor<MutableBytes>& into,
                                 std::size_t chunk_bytes, bool& drained);
  [[nodiscard]] MutableBytes make_room(std::size_t goal_bytes, std::size_t position);
  void move_to(std::byte* buffer, std::size_t position);
  [[nodiscard]] std::byte* small_buffer();
  void give_back_large_buffer();
  [[nodiscard]] Bytes buffered() const {
    return {(large_ ? large_ : small_).get() + begin_, end_ - begin_};
  }

  ChunkBuffers& buffers_;
  std::unique_ptr<std::byte[]> small_;  // For the look-ahead, while there is no large one.
  ChunkBuffers::Buffer large_;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  std::size_t position_ = 0;  // In the stream, of what the socket gives next.

  std::vector<Seal> seals_;
  std::size_t next_seal_ = 0;
  std::size_t open_bytes_ = 0;  // Plain or checked, and not yet passed on.
  bool open_is_chunk_ = false;

  bool has_taken_buffer_ = false;  // Since it was last idle.
  bool stopped_at_chunk_ = false;
  bool active_ = false;
  std::atomic<bool> unread_{false};
};

}  // namespace stile::lanes
