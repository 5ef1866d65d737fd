// What Receiver is to rings and counters, for --via inbox: one Inbox for all of a node's senders.
#pragma once

#include <atomic>
#include <deque>
#include <map>

#include "bench/buffer.hpp"
#include "bench/replay/batch.hpp"
#include "bench/replay/crew.hpp"
#include "bench/replay/mailbox.hpp"
#include "stile/inbox.hpp"

namespace stile::bench::replay {

/// Each block is checked once, and then released. A late write would show in its slot's next block.
class InboxReceiver {
 public:
  explicit InboxReceiver(const Station& station);

  /// Senders need no key, but a card must not be blank.
  [[nodiscard]] static RegionKey inbox() { return RegionKey{1}; }
  [[nodiscard]] static RegionKey mirror() { return {}; }
  void use_first_rings(std::span<const Card> /*cards*/) {}

  /// Returns after stop(), once all that has arrived is checked.
  void run();
  void stop();

 private:
  struct Checking {
    Checking(Block&& taken, const Batch& of) : block(std::move(taken)), batch(of) {}

    Block block;
    Batch batch;
    std::atomic<bool> is_wrong{false};
    Job job;
  };

  void take_in(Block&& block);
  void release_checked();

  const Station& station_;
  Doorbell doorbell_;
  std::atomic<bool> stopping_{false};
  InboxOptions options_;
  Buffer memory_;
  Inbox inbox_;
  std::deque<Checking> checking_;
  Crew crew_;
  /// By sending process: the least id that its next block may have.
  std::map<std::uint64_t, std::uint64_t> least_next_;
  std::size_t finished_pairs_ = 0;
};

}  // namespace stile::bench::replay
