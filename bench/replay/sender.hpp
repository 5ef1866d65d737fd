// Everything that one process sends. One thread runs it, and waits for no pair.
#pragma once

#include <deque>
#include <vector>

#include "bench/buffer.hpp"
#include "bench/replay/pair_sender.hpp"

namespace stile::bench::replay {

class Sender {
 public:
  explicit Sender(const Station& station);

  [[nodiscard]] RegionKey outbox() const { return side_.outbox; }

  /// `cards` is indexed by node, and holds those of this one's receivers.
  void use_first_rings(std::span<const Card> cards);

  /// Returns when every row has an outcome, or at the plan's deadline.
  void run();

 private:
  void take_completions();
  void block_until_all_flushed();

  Doorbell doorbell_;
  CompletionQueue completions_;
  Buffer outbox_memory_;
  Region outbox_;
  SourcePool sources_;
  Crew crew_;
  SendingSide side_;
  std::deque<PairSender> pairs_;
  std::vector<Completion> kept_;  // Those that came while it was blocked.
};

}  // namespace stile::bench::replay
