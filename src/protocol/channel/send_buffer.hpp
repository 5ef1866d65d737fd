// What a channel has composed, and its socket has yet to take.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "protocol/byte_queue.hpp"
#include "protocol/channel/buffer_use.hpp"
#include "protocol/ids.hpp"
#include "protocol/ring.hpp"

namespace stile::protocol {

/// Frames, and then the payloads of the last one's bulk puts, which stay in the caller's memory.
class SendBuffer {
 public:
  [[nodiscard]] bool empty() const { return frames_.empty() && payloads_.empty(); }
  /// The socket took less than it was last offered.
  [[nodiscard]] bool is_blocked() const { return blocked_; }

  [[nodiscard]] ByteQueue& frames() { return frames_; }
  void begin_bundle(bool retransmit) { retransmit_ = retransmit; }
  void add_payload(Sequence sequence, Bytes bytes) { payloads_.push({sequence, bytes}); }
  [[nodiscard]] bool has_payloads() const { return !payloads_.empty(); }
  /// The payloads have been sent before.
  [[nodiscard]] bool is_retransmission() const { return retransmit_; }

  /// Until uncork(), only the probe at its front is offered.
  void cork_behind(std::size_t probe_bytes) {
    corked_ = true;
    uncorked_bytes_ = static_cast<std::uint8_t>(probe_bytes);
  }
  void uncork() { corked_ = false; }
  [[nodiscard]] bool is_corked() const { return corked_; }

  /// What to offer the socket. The buffers of operations below `floor` may have gone back to the
  /// caller, and the others are added to `in_use`.
  [[nodiscard]] std::span<const Bytes> gather(Sequence floor, BufferUse& in_use);
  /// The socket took `count` of that. `is_all` saves a walk through the payloads.
  void consume(std::size_t count, bool is_all);
  /// Not between those two.
  void trim();

 private:
  struct Payload {
    Sequence sequence{};
    Bytes unsent;
  };

  [[no_unique_address]] ByteQueue frames_;
  bool blocked_ = false;
  bool corked_ = false;
  std::uint8_t uncorked_bytes_ = 0;
  bool retransmit_ = false;  // The driver reads it without the lock.
  Ring<Payload> payloads_;
  std::vector<Bytes> slices_;
};

}  // namespace stile::protocol
