// When hosts really could not reach each other, measured without Stile: each sends every other a
// numbered datagram at a steady rate, and writes down the gaps in what it gets.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

#include "bench/fleet/record.hpp"
#include "bench/socket.hpp"

namespace stile::bench::fleet {

class Beacons {
 public:
  /// Once the ledger has its start.
  Beacons(const Job& job, const Ledger& ledger);

  /// So far, with those that have not ended.
  [[nodiscard]] std::vector<Silence> silences() const;
  /// Of the beacons that were sent while there was load.
  [[nodiscard]] Latencies round_trip_us() const;
  [[nodiscard]] std::uint64_t sent() const { return sent_; }

 private:
  static constexpr std::uint64_t kNobody = UINT64_MAX;

  struct Beacon {
    std::uint64_t digest;
    std::uint64_t host;
    std::uint64_t number;
    // Each in turn, if its sender has any. So senders learn of a restart as from a directory.
    std::uint64_t successor = kNobody;
    RegionHandle handle{};
    Time sent{};
    Time echo{};  // When the addressee's latest was sent, and as much later as that has lain here.
  };
  struct Heard {
    std::uint64_t number = 0;
    Time at{};
    Time sent{};
  };

  void run(const std::stop_token& stop);
  void name_next_successor(Beacon& own) const;
  void hear(const Beacon& beacon);

  const Job& job_;
  const Ledger& ledger_;
  const Time least_silence_;
  Socket socket_;
  mutable std::mutex mutex_;
  std::vector<Heard> heard_;  // By host.
  std::vector<Silence> ended_;
  Latencies round_trip_us_;
  std::atomic<std::uint64_t> sent_ = 0;
  std::jthread thread_;
};

}  // namespace stile::bench::fleet
