// The receiving end of some streams, and the thread that checks their blocks.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

#include "bench/buffer.hpp"
#include "bench/star/star.hpp"
#include "bench/star/stream.hpp"

namespace stile::bench::star {

class Inbox {
 public:
  /// Senders can find the rings once the processes have next met.
  Inbox(Member& member, const Shape& shape, std::size_t rings = 1);
  ~Inbox();

  /// Between rounds: looks for late writes, and moves all findings to `tally`.
  void audit(Tally& tally);

 private:
  void check_announced_blocks();

  const Node& node_;
  Buffer memory_;
  Doorbell doorbell_;
  Region region_;
  std::vector<Ring> rings_;

  std::mutex mutex_;
  std::vector<std::uint64_t> checked_;  // By ring.
  replay::Wrong wrong_;
  std::atomic<bool> stopping_ = false;
  std::thread checker_;
};

}  // namespace stile::bench::star
