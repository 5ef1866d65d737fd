// Which peers are known to be dead, so that a read from one need not wait out a deadline of its
// own.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <mutex>
#include <string>

#include "nixl/peer.hpp"
#include "node/drain/commitments.hpp"
#include "stile/transfers.hpp"

namespace stile::nixl {

/// A peer is dead from when its silence has failed a transfer, for as long as a probe is trying to
/// reach it and has no answer. So the knowledge is never older than the last attempt to dial.
/// Any thread may use it.
class DeadPeers final : public node::Chore {
 public:
  /// Dialling costs CPU time, so probes end when nobody has wanted the peer for about so long.
  static constexpr std::chrono::seconds kProbeLasts{60};

  DeadPeers(const std::string& sender, Transfers& transfers);

  /// It has been silent for the whole deadline, until just now.
  void add(const Peer& peer);
  /// Gives peer_failed for one that is dead.
  [[nodiscard]] Status check(const Peer& peer);
  void forget(const Peer& peer);
  /// A draining agent reads nothing, so it need not know.
  void drop() override;
  /// From now on the transfers are not used.
  void close();

 private:
  using Clock = std::chrono::steady_clock;

  struct Probe {
    Transfer transfer;
    Clock::time_point sent_at;

    [[nodiscard]] bool is_unanswered() const;
  };

  void probe(const Peer& peer);

  const std::string notification_;  // With no message in it.
  std::mutex mutex_;
  Transfers* transfers_;                   // Until it is closed.
  std::map<std::uint64_t, Probe> probes_;  // By incarnation.
};

}  // namespace stile::nixl
