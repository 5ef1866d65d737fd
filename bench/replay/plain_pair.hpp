// The two ends of one pair over plain sockets, with a thread for each thing that can block.
//
// So that CPU times compare, they do to memory what a PairSender and a PairReceiver do: fill as
// far ahead, from the same kind of pool, keep a block until its receipt, and check a slot twice.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <span>
#include <vector>

#include "bench/buffer.hpp"
#include "bench/replay/batch.hpp"
#include "bench/replay/source_pool.hpp"
#include "bench/replay/station.hpp"
#include "bench/socket.hpp"

namespace stile::bench::replay {

/// A pair's connections, one on each fabric link.
struct Stripes {
  std::vector<Socket> sockets{};
  std::uint64_t seed = 0;
};

/// A node's pool, for all its threads.
struct SharedSources {
  SourcePool pool;
  std::mutex mutex{};
};

class PlainSender {
 public:
  PlainSender(const Role& role, const Pair& pair, Stripes stripes, SharedSources& sources);

  // Each returns when it has done its part for every block.
  void fill();
  void send(std::size_t stripe);
  void await_receipts();

 private:
  struct OutgoingBlock {
    Batch batch;
    std::span<std::byte> buffer;
  };

  [[nodiscard]] OutgoingBlock await_block(std::uint64_t block);

  const Role& role_;
  const Pair& pair_;
  const Stripes stripes_;
  SharedSources& sources_;

  // Counts of blocks: received_end_ <= every stripe's sent_end_ <= filled_end_.
  std::mutex mutex_;
  std::condition_variable filled_;
  std::condition_variable sent_;
  std::condition_variable received_;
  std::deque<OutgoingBlock> outgoing_;  ///< Cover [received_end_, filled_end_).
  std::uint64_t received_end_ = 0;
  std::vector<std::uint64_t> sent_end_;
  std::uint64_t filled_end_ = 0;
};

class PlainReceiver {
 public:
  PlainReceiver(const Role& role, const Pair& pair, Stripes stripes, std::byte* ring);

  /// Returns when that stripe of every block has come.
  void receive(std::size_t stripe);
  /// With an even harness: returns when it has checked every block.
  void check();
  /// Afterwards: checks again the slots that still hold a block, and gives all that was wrong.
  [[nodiscard]] Wrong audit();

 private:
  void await_slots(const Batch& batch);
  void take_in(const Batch& batch);
  void check_batch(std::unique_lock<std::mutex>& lock, std::uint64_t& from, std::uint64_t end,
                   std::uint64_t& wrong_count);
  void recheck_up_to(std::uint64_t end);
  [[nodiscard]] bool is_intact(std::uint64_t block) const;
  [[nodiscard]] std::byte* slot_of(std::uint64_t block) const;

  const Role& role_;
  const Pair& pair_;
  const Stripes stripes_;
  std::byte* const ring_;

  // Counts of blocks: rechecked_end_ <= checked_end_ <= every stripe's arrived_end_,
  // and no stripe writes at or beyond rechecked_end_ + slots.
  std::mutex mutex_;
  std::condition_variable arrived_;
  std::condition_variable checked_;
  std::vector<std::uint64_t> arrived_end_;
  std::uint64_t checked_end_ = 0;
  std::uint64_t rechecked_end_ = 0;
  Wrong wrong_;
};

}  // namespace stile::bench::replay
