// One node's pool: hands its slots out, and checks what lands in them.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "bench/buffer.hpp"
#include "bench/pool/carrier.hpp"
#include "bench/pool/ledger.hpp"

namespace stile::bench::pool {

class Receiver {
 public:
  Receiver(const Job& job, NodeId node, Ledger& ledger);

  /// Empty if nothing is ever sent to this node.
  [[nodiscard]] std::span<std::byte> pool() const { return memory_.bytes(); }

  void handle_request(NodeId src, std::uint64_t slots);
  void handle_counter(NodeId src, std::uint64_t landed, Time now);
  void grant(Carrier& carrier);
  /// Looks for late writes in every free slot.
  void audit();

 private:
  struct Pair {
    PairRows rows;
    std::uint64_t wanted = 0;
    std::uint64_t checked = 0;
    std::vector<std::uint32_t> held;  // In the order of their blocks.
    bool in_line = false;
  };

  [[nodiscard]] std::span<const std::byte> block_in(std::uint32_t slot) const;
  void line_up(NodeId src, Pair& pair);
  void look_for_late_writes(std::uint32_t slot);

  const Job& job_;
  const NodeId node_;
  Ledger& ledger_;
  NodeEntry& entry_;
  std::map<NodeId, Pair> pairs_;
  std::deque<NodeId> line_;
  Buffer memory_;
  std::deque<std::uint32_t> free_slots_;
  std::vector<std::optional<std::uint64_t>> seeds_;  // Of the good block that a free slot holds.
};

}  // namespace stile::bench::pool
