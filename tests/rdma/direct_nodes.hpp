// What tests of nodes with direct lanes share.
#pragma once

#include <fmt/core.h>

#include "change.hpp"
#include "stile/stile.hpp"

namespace stile::test {

inline constexpr unsigned kRails = 3;

/// Both are on one host, whose mover would come first.
inline Config direct_config(int side, const char* rdma = "auto,direct") {
  static const ClusterKey key = ClusterKey::generate();
  Config config{.key = key, .movers = false};
  for (unsigned rail = 0; rail < kRails; ++rail)
    config.lanes[rail] = {.listen = fmt::format("198.18.{}.{}:0", rail, side), .rdma = rdma};
  return config;
}

inline std::uint64_t total(const Node& node, std::uint64_t RdmaSnapshot::*member) {
  std::uint64_t sum = 0;
  for (const PortSnapshot& port : node.snapshot().ports) sum += port.rdma ? *port.rdma.*member : 0;
  return sum;
}

inline std::uint64_t read_by(const Node& node) {
  return total(node, &RdmaSnapshot::received_bytes);
}

/// Those of its packets, on every rail. TCP passes.
inline Change drop_roce(std::string_view packets = {}) {
  return {fmt::format("nft 'add table bridge roce; add chain bridge roce cut {{ type filter hook "
                      "forward priority 0; }}; add rule bridge roce cut udp dport 4791 {} drop'",
                      packets),
          "nft delete table bridge roce"};
}

}  // namespace stile::test
