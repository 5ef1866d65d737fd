// The bundles that a channel has in flight.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "protocol/ids.hpp"
#include "protocol/ring.hpp"
#include "values/time.hpp"

namespace stile::protocol {

/// Of the payload: puts go out, and the replies to gets come in.
enum class Direction : std::uint8_t { out, in };

/// A bundle that a channel has taken and the target has not acknowledged.
struct Flight {
  Range range;
  bool retransmit = false;
  std::size_t bytes = 0;
  std::size_t reply_bytes = 0;    ///< Those of them that are for gets, unless they are few.
  std::size_t backlog_bytes = 0;  ///< What the channel owed in its direction, with it.
  std::uint64_t end_bytes = 0;    ///< Where it ends in the channel's stream.
  Instant composed_at = kNever;
  Instant sent_at = kNever;     ///< When the socket was first offered it.
  Instant written_at = kNever;  ///< When the socket had taken it all.

  [[nodiscard]] bool pulls() const { return reply_bytes > 0; }
  [[nodiscard]] Direction direction() const { return pulls() ? Direction::in : Direction::out; }
};

/// Oldest first, and numbered as in a Ring.
class Flights : private Ring<Flight> {
 public:
  using Ring::empty;
  using Ring::head;
  using Ring::size;
  using Ring::tail;
  using Ring::trim;
  [[nodiscard]] const Flight& operator[](std::uint64_t at) const { return Ring::operator[](at); }
  [[nodiscard]] const Flight& front() const { return (*this)[head()]; }
  [[nodiscard]] const Flight& back() const { return (*this)[tail() - 1]; }
  // Of all of them.
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  [[nodiscard]] std::size_t reply_bytes() const { return reply_bytes_; }

  void push(const Flight& flight) {
    Ring::push(flight);
    bytes_ += static_cast<std::uint32_t>(flight.bytes);
    reply_bytes_ += static_cast<std::uint32_t>(flight.reply_bytes);
  }
  void pop() {
    bytes_ -= static_cast<std::uint32_t>(front().bytes);
    reply_bytes_ -= static_cast<std::uint32_t>(front().reply_bytes);
    Ring::pop();
  }
  void clear() {
    Ring::clear();
    bytes_ = reply_bytes_ = 0;
  }

  // Only the newest can be part way into the socket.
  void begin_write(Instant now) {
    if (!empty()) Ring::back().composed_at = std::min(back().composed_at, now);
  }
  void end_write(bool all_taken, Instant now) {
    if (empty()) return;
    Flight& flight = Ring::back();
    flight.sent_at = std::min(flight.sent_at, now);
    if (all_taken) flight.written_at = std::min(flight.written_at, now);
  }

 private:
  // The window keeps these to tens of megabytes.
  std::uint32_t bytes_ = 0;
  std::uint32_t reply_bytes_ = 0;
};

}  // namespace stile::protocol
