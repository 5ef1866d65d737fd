// The numbers by which a target and its origins name sessions (docs/internals/protocol.md).
//
// A handshake *reserves* one, so that work can leave before the welcome. The first hello to name it
// begins that session, by whichever lane it comes. But a session that has been forgotten must never
// begin again, or a retransmission would be applied twice.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "protocol/ids.hpp"

namespace stile::protocol {

class SessionIds {
 public:
  /// So many that have been forgotten are told apart. Once one more is, all that were reserved
  /// before the first of them count as forgotten too.
  static constexpr std::size_t kRemembered = 512;

  /// Any number that stays the same for an origin's node. To share one costs a dial at most.
  using Group = std::uint8_t;

  // From any thread.
  [[nodiscard]] SessionId reserve() { return SessionId{++last_}; }
  /// Before a debt shuts any session out. Work that left with a hello may be among that debt's, and
  /// have no session yet.
  void recall_reservations(Group group) { recall_up_to(group, last_); }
  /// The connection on which it was reserved must not be read. To be asked once a debt would find
  /// its channel.
  [[nodiscard]] bool is_recalled(Group group, SessionId reserved) const {
    return raw(reserved) <= recalled_[group];
  }

  // Calls of these two must not overlap.
  /// For the session that a hello is about to begin. Unless it is the one `named`, a hello that
  /// names any is a stranger's.
  [[nodiscard]] SessionId choose(SessionId named) {
    return raw(named) <= last_ && !is_forgotten(named) ? named : reserve();
  }
  /// It may have been all that shut out work which left earlier, under a number of its own.
  void forget(Group group, SessionId session) {
    recall_up_to(group, raw(session));
    highest_ = std::max(highest_, session);
    floor_ = std::max(floor_, std::exchange(forgotten_[count_++ % kRemembered], session));
  }

 private:
  void recall_up_to(Group group, std::uint64_t last) {
    std::atomic<std::uint64_t>& recalled = recalled_[group];
    std::uint64_t seen = recalled;
    while (seen < last && !recalled.compare_exchange_weak(seen, last)) continue;
  }
  [[nodiscard]] bool is_forgotten(SessionId session) const {
    return session <= floor_ ||
           (session <= highest_ && std::ranges::count(forgotten_, session) > 0);
  }

  std::atomic<std::uint64_t> last_{0};
  SessionId floor_{};    // The highest that has dropped out of `forgotten_`,
  SessionId highest_{};  // and the highest that has ever been in it.
  std::size_t count_ = 0;
  std::array<SessionId, kRemembered> forgotten_{};
  std::array<std::atomic<std::uint64_t>, 256> recalled_{};  // The last that each group has lost.
};

}  // namespace stile::protocol
