// Reads a peer's memory into ours, for one connection (docs/internals/movers.md). A mover knows no
// protocol, and no call blocks. Its calls must not overlap, but for close() and stage(): a
// revocation makes those, from any thread and at any time.
//
// It has one way to fail: it closes, and its connection with it. Every mover keeps three promises,
// which tests/movers holds it to:
//   M1. A pull that has ended writes nothing more. If it is ok, every CPU sees its bytes.
//   M2. Closing ends every pull, without the help of the peer or the network.
//   M3. Nothing that is written to a source after its lender has closed reaches a destination.
//       A lender that dies, or calls exec(), has closed, though it has run no code to say so.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "stile/error.hpp"
#include "values/bytes.hpp"
#include "values/reference.hpp"
#include "values/time.hpp"

namespace stile::movers {

/// The caller's name for a pull.
enum class PullId : std::uint64_t {};

struct EndedPull {
  PullId id{};
  bool ok = false;  ///< If not, any part of it may have been written.
};

/// A mover that copies by way of a private buffer can fill one before a pull's turn has come.
class EarlyReader {
 public:
  /// Their destinations lie back to back from `buffer` on. It goes by Owner::wait_for_peer(), so
  /// the buffer must be the stack's. M3 holds of what it has read, if it gives true.
  [[nodiscard]] virtual bool read_early(std::span<const Read> reads, std::byte* buffer) = 0;
  /// As Mover::start(), for a pull whose bytes it has read so. They stay valid until that has
  /// ended.
  virtual void start_with(Bytes bytes, PullId id, std::span<const Read> reads,
                          Duration expires) = 0;

 protected:
  ~EarlyReader() = default;
};

class Mover {
 public:
  enum class Stage : std::uint8_t {
    joining,  ///< Messages are going back and forth.
    open,  ///< The peer's mover can read what this one lends, and is open by the time it is told.
    closing,
    closed,
    stuck,  ///< Its device has kept it `closing` for two seconds. It may close yet.
  };

  virtual ~Mover() = default;

  [[nodiscard]] virtual EarlyReader* early_reader() { return nullptr; }

  [[nodiscard]] virtual Stage stage() const = 0;

  /// For the peer's mover, or empty. It is valid until the next call.
  [[nodiscard]] virtual Bytes take_message() = 0;
  /// The peer may say anything.
  [[nodiscard]] virtual Status handle_message(Bytes message) = 0;

  /// Nothing, unless it is open and the peer can read that memory. It makes no system call.
  [[nodiscard]] virtual std::optional<Reference> lend(const Place& source) = 0;

  /// How much more it would start now. It is not zero while it is open and has no pull.
  [[nodiscard]] virtual std::size_t window_bytes() const = 0;
  /// Only once it has opened. The reads may be made in any order, and stay valid until the pull has
  /// ended. A mover that can keep a deadline writes nothing after `expires`, by CLOCK_BOOTTIME.
  virtual void start(PullId id, std::span<const Read> reads, Duration expires) = 0;
  /// Gives how many pulls have ended, in any order. A mover that copies by itself does so here.
  [[nodiscard]] virtual std::size_t poll(std::span<EndedPull> ended) = 0;

  /// For a mover whose lender makes the copies, from any thread: it is still at a source, though
  /// one end has closed, so that source must not be freed. It then closes, and wakes its owner.
  [[nodiscard]] virtual bool is_reading_in_vain() const { return false; }

  /// It goes on to `closed` with no other call, which one that has begun `closing` by itself may
  /// not. poll() need not tell of the pulls that this ends.
  virtual void close() noexcept = 0;
};

}  // namespace stile::movers
