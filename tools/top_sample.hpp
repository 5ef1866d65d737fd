// What `stile top` takes from a node's status, and the rates between two of those.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "stile/snapshot.hpp"

namespace stile::tools {

struct LaneSample {
  std::string state;
  std::uint64_t generation = 0;
  std::uint64_t bytes = 0;
  std::size_t own_lane = 0;
};

struct PortSample {
  bool fallback = false;
  std::string trouble;  ///< Why it is down, or else why it may share a card.
  bool rdma = false;
};

/// An endpoint of the node's, or one of a peer's that writes to it.
struct PeerSample {
  bool inbound = false;
  std::uint64_t id = 0;
  std::string peer;
  std::uint64_t waiting_operations = 0;  ///< Queued, or held for their fence.
  std::uint64_t unacknowledged_operations = 0;
  std::string trouble;  ///< Its error, or else what is wrong with its first bad lane.
  bool failed = false;
  std::vector<LaneSample> lanes;
  bool departed = false;
};

struct Sample {
  Address address;
  std::int64_t started_at_ns = 0;
  std::chrono::steady_clock::time_point at;
  Counters counters;
  std::uint64_t notifications = 0;
  TransferCounts transfers;
  TransferCounts outbox_blocks;
  InboxStatus inbox;
  WaitHistogram fence_waits;
  std::vector<LaneTotals> lanes;
  std::vector<PeerSample> peers;
  std::vector<PortSample> ports;
};

/// From what ControlClient::status() has just returned.
[[nodiscard]] Result<Sample> parse_sample(std::string_view status);

/// `now`, with each total replaced by how much it has grown since `before`.
[[nodiscard]] Sample growth(const Sample& before, Sample now);

}  // namespace stile::tools
