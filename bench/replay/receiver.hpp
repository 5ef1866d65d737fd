// Everything that one process receives. One thread runs it: that thread reads
// counters and keeps time, and leaves all but the smallest checks to a crew.
#pragma once

#include <atomic>
#include <deque>

#include "bench/buffer.hpp"
#include "bench/replay/pair_receiver.hpp"

namespace stile::bench::replay {

class Receiver {
 public:
  explicit Receiver(const Station& station);

  [[nodiscard]] RegionKey inbox() const { return inbox_.handle().key; }
  [[nodiscard]] RegionKey mirror() const { return mirror_ ? mirror_->handle().key : RegionKey{}; }

  /// `cards` is indexed by node, and holds those of this one's senders.
  void use_first_rings(std::span<const Card> cards);

  /// Returns after stop(), once every slot has had its last check.
  void run();
  /// From any thread.
  void stop();

 private:
  void watch();
  void audit();
  [[nodiscard]] std::uint64_t& shared_counter() const;

  Doorbell doorbell_;
  Buffer inbox_memory_;
  Region inbox_;
  std::optional<Region> mirror_;
  Crew crew_;
  ReceivingSide side_;
  std::deque<PairReceiver> pairs_;
  std::atomic<bool> stopping_ = false;
};

}  // namespace stile::bench::replay
