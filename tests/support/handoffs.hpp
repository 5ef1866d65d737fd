// A stream of handoffs through a ring of slots, and a receiver that checks each
// block at the moment when its counter announces it.
#pragma once

#include <atomic>
#include <cstdint>
#include <thread>
#include <vector>

#include "stile/stile.hpp"
#include "support/blocks.hpp"
#include "support/peer_process.hpp"

namespace stile::test {

class Handoffs {
 public:
  struct Options {
    std::size_t block_bytes = kBlockBytes;
    std::size_t slots = 4;
    /// With neither of these, the receiver can see a torn block.
    bool fenced = true;
    bool release = false;
  };

  /// Uses the target's kCounter, and its memory from kSlot on.
  Handoffs(Endpoint& endpoint, const CompletionQueue& completions, const PeerProcess& target,
           const Options& options);
  Handoffs(const Handoffs&) = delete;
  Handoffs& operator=(const Handoffs&) = delete;
  ~Handoffs();

  /// Waits only for a free slot. Throws if an earlier handoff failed.
  void send(std::uint64_t blocks = 1);
  /// Waits until every block has completed and been checked, and says how many were torn.
  [[nodiscard]] std::uint64_t finish();

 private:
  void send_one();
  void await_done(std::uint64_t blocks);
  void receive(const std::stop_token& stop);
  [[nodiscard]] std::size_t slot_of(std::uint64_t block) const;

  Endpoint& endpoint_;
  CompletionQueue completions_;
  const PeerProcess& target_;
  Options options_;
  std::vector<std::vector<std::byte>> sources_;
  std::uint64_t sent_ = 0;
  std::uint64_t completed_ = 0;
  std::atomic<std::uint64_t> checked_ = 0;
  std::atomic<std::uint64_t> torn_ = 0;
  std::jthread receiver_;
};

}  // namespace stile::test
