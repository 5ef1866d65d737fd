// Handoffs to one peer that do not wait for each other, and a receiver that checks each block
// at the moment when its counter announces it.
#pragma once

#include <atomic>
#include <cstdint>
#include <limits>
#include <thread>
#include <vector>

#include "support/peer_process.hpp"

namespace stile::test {

class Train {
 public:
  static constexpr std::uint64_t kEndless = std::numeric_limits<std::uint64_t>::max();
  /// Blocks issued and not yet checked. A train no longer than this is issued all at once.
  static constexpr std::uint64_t kSlots = 32;
  /// Of the target's memory: a block's worth for the counter, and then the slots.
  static constexpr std::size_t kRoomBytes = (1 + kSlots) * kBlockBytes;

  /// Counts the blocks of several trains: a clock that a busy machine does not make run faster.
  using Odometer = std::atomic<std::uint64_t>;

  /// Begins at once, on an endpoint of its own. The room in the target is for it alone.
  Train(Node& origin, const PeerProcess& target, std::size_t room_at, std::uint64_t blocks,
        Odometer& odometer);

  [[nodiscard]] std::uint64_t arrived() const { return arrived_; }
  /// Throws if the train fails first.
  void await_more(std::uint64_t blocks) const;
  /// Waits until all of it has completed and been checked. Gives the odometer at its last block.
  std::uint64_t finish() const;

  /// Has one completion, when a train that is not endless is over.
  [[nodiscard]] const CompletionQueue& completions() const { return completions_; }
  [[nodiscard]] Endpoint& endpoint() { return endpoint_; }
  /// Of the first endpoint that the origin has to this target.
  [[nodiscard]] EndpointSnapshot state() const;

 private:
  void issue();
  void receive(const std::stop_token& stop);
  [[nodiscard]] ConstBytes contents(std::uint64_t block) const;
  [[nodiscard]] std::size_t slot_of(std::uint64_t block) const;

  const Node& origin_;
  const PeerProcess& target_;
  const std::size_t counter_at_;
  const std::uint64_t blocks_;
  Odometer& odometer_;
  const std::vector<std::byte> source_;
  CompletionQueue completions_;
  Endpoint endpoint_;
  std::uint64_t issued_ = 0;  // The receiver's, once it runs.
  std::atomic<std::uint64_t> arrived_ = 0;
  std::atomic<std::uint64_t> last_arrived_at_ = 0;  // Stored before `arrived_`.
  std::jthread receiver_;
};

}  // namespace stile::test
