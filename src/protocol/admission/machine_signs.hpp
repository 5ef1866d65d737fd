// The last signs of life from each machine. They tell a peer whose packets a full queue is losing
// from one that is cut off: in the first case its machine still answers others, though late.
#pragma once

#include <array>
#include <cstdint>
#include <utility>

#include "protocol/admission/witnesses.hpp"
#include "protocol/tuning.hpp"

namespace stile::protocol {

/// It has a fixed size. A machine that has lost its place has given no sign.
class MachineSigns {
 public:
  struct Signs {
    PeerKey machine{};
    Instant answered_at{};          ///< Any of its processes, or its kernel.
    Instant late_at{};              ///< When an answer last had a long delay,
    Duration delay{};               ///< how long,
    PeerKey late_card{};            ///< and by which card.
    Instant deep_at{};              ///< When its kernel last took too long for a handshake.
    Instant tight_at{};             ///< When a delay last left no time for a lost packet.
    PeerKey clear_card{};           ///< The last to be prompt that had not lately been late.
    Instant silent_since = kNever;  ///< It has been asked in vain from then on,
    Instant reported_at{};          ///< as was last reported then.
    /// The last two of its processes whose answers were late, the latest first.
    std::array<std::pair<PeerKey, Instant>, 2> late_processes{};

    void note_late_process(PeerKey peer, Instant now) {
      if (late_processes[0].first != peer) late_processes[1] = late_processes[0];
      late_processes[0] = {peer, now};
    }
    [[nodiscard]] Instant neighbour_late_at(PeerKey of) const {
      return late_processes[late_processes[0].first == of ? 1 : 0].second;
    }
  };

  [[nodiscard]] Signs of(PeerKey machine) const {
    const Signs& signs = entries_[index_of(machine)];
    return signs.machine == machine ? signs : Signs{};
  }
  Signs& note_answer(PeerKey machine, Instant now) {
    Signs& signs = entry_for(machine);
    signs.answered_at = now;
    signs.silent_since = kNever;
    return signs;
  }
  /// True if nobody has had a sign `since` then, but at most once in kLapse.
  [[nodiscard]] bool note_silence(PeerKey machine, Instant since, Instant now) {
    Signs& signs = entry_for(machine);
    if (signs.answered_at > since || now - signs.reported_at < kLapse) return false;
    const bool goes_on = since <= signs.reported_at && signs.silent_since != kNever;
    if (!goes_on || since < signs.silent_since) signs.silent_since = since;
    signs.reported_at = now;
    return true;
  }

 private:
  static constexpr std::size_t kEntries = 512;

  static std::size_t index_of(PeerKey machine) {
    return static_cast<std::uint64_t>(machine) % kEntries;
  }

  Signs& entry_for(PeerKey machine) {
    Signs& signs = entries_[index_of(machine)];
    if (signs.machine != machine) signs = {machine};
    return signs;
  }

  std::array<Signs, kEntries> entries_{};
};

}  // namespace stile::protocol
