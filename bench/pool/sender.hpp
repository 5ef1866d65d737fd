// One node's trains: asks for slots when they are due, and fills those it gets.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "bench/buffer.hpp"
#include "bench/pool/carrier.hpp"
#include "bench/pool/ledger.hpp"

namespace stile::bench::pool {

class Sender {
 public:
  Sender(const Job& job, NodeId node, Ledger& ledger);

  /// Does what is due and possible, and says when the next train is due.
  [[nodiscard]] Time step(Carrier& carrier, Time now);
  void handle_grant(NodeId dst, std::uint32_t slot) { grants_.push_back({dst, slot}); }
  void handle_outcome(const Event& event, Time now);

 private:
  struct Pair {
    PairRows rows;
    std::uint64_t issued = 0;
  };
  struct Grant {
    NodeId dst;
    std::uint32_t slot;
  };
  struct Handoff {
    NodeId dst;
    std::uint64_t number;
    std::span<std::byte> source;
  };

  void hand_off(Carrier& carrier, Grant grant);

  const Job& job_;
  const NodeId node_;
  Ledger& ledger_;
  NodeEntry& entry_;
  std::deque<const replay::Train*> trains_;  // Not yet due.
  std::uint64_t unissued_ = 0;
  std::map<NodeId, Pair> pairs_;
  std::deque<Grant> grants_;
  Buffer memory_;
  std::deque<std::span<std::byte>> free_sources_;
  std::vector<Handoff> under_way_;  // Oldest first.
};

}  // namespace stile::bench::pool
