// One connection of one lane, as the origin sees it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "protocol/byte_queue.hpp"
#include "protocol/ids.hpp"
#include "protocol/ring.hpp"
#include "stile/snapshot.hpp"
#include "values/time.hpp"

namespace stile::protocol {

/// A bundle that a channel has taken and the target has not acknowledged.
struct Flight {
  Range range;

  std::size_t bytes = 0;
  Instant composed_at = kNever;
  Instant sent_at = kNever;  ///< When the socket was first offered it.
};

/// Drivers read `lane`, `generation`, `state`, `spare` and `urgent`, and own `driver`. The
/// rest is the protocol's.
struct OriginChannel {
  enum class State : std::uint8_t {
    dialling,  ///< The driver is to connect. The hello is not yet written.
    greeting,  ///< Waiting for the welcome.
    up,
    closed,  ///< The driver is to hang up, and call Origin::handle_closed().
  };

  /// A bulk put of the frame being written.
  struct Payload {
    Sequence sequence{};
    Bytes unsent;
  };

  LaneId lane{};
  Generation generation{};
  State state = State::dialling;
  bool spare = false;   ///< Its lane has failed and another works, so dialling it can wait.
  bool urgent = false;  ///< No lane has been heard from lately, so the deadline may hang on it.
  void* driver = nullptr;

  // Health.
  Instant dialled_at{};
  Instant greeted_at = kNever;
  Duration handshake{};  ///< From dialling to the welcome.
  Instant heard_at{};
  bool answered = false;             ///< It has brought more than its welcome.
  Instant drained_at{};              ///< When its socket, having been full, last took more.
  Instant probe_wanted_at = kNever;  ///< Set until the answer comes.
  Instant probe_sent_at = kNever;
  bool probe_queued = false;
  /// The target says that our bytes are not arriving. It remains to see whether
  /// word to the contrary is waiting in our own socket.
  bool accused = false;
  bool pleaded = false;   ///< The last write began after the accusation.
  bool on_trial = false;  ///< The read under way began after the accusation.
  bool silent = false;    ///< It has lost its work, and gets none until it answers a probe.
  bool slow = false;      ///< It gets far less than its share. Only for operators to see.

  // Work.
  bool invited = false;  ///< It may take from the queue until it finds nothing there.
  bool blocked = false;  ///< Its socket is full.
  Ring<Flight> flights;
  std::size_t flight_bytes = 0;

  // Bytes.
  ByteQueue output;        ///< Goes before the payloads.
  Ring<Payload> payloads;  ///< Of the last frame in `output`.
  bool lending = false;    ///< The driver need not copy those, the last of the slices.
  bool reissuing = false;  ///< They have been sent before.
  std::vector<Bytes> slices;
  /// While a write is under way, the oldest operation whose buffer it reads.
  Sequence in_use = Sequence::none;
  ByteQueue input;
  std::size_t read_bytes = 0;  ///< How much the last read asked for.

  bool wakeup_queued = false;

  [[nodiscard]] bool is_up() const { return state == State::up; }
  [[nodiscard]] bool is_closed() const { return state == State::closed; }
  [[nodiscard]] bool in_mid_frame() const { return !output.empty() || !payloads.empty(); }
  /// What operators are told of it while it is up.
  [[nodiscard]] LaneState health() const {
    if (silent) return LaneState::silent;
    return slow ? LaneState::slow : LaneState::up;
  }
};

}  // namespace stile::protocol
