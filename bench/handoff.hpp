// The main job, for a sender that never lets an endpoint's queue fill.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "bench/or_throw.hpp"
#include "stile/endpoint.hpp"

namespace stile::bench {

class HandoffIssuer {
 public:
  struct Handoff {
    std::span<const std::byte> block;
    std::size_t piece_bytes;
    RemoteAddress slot;
    RemoteAddress counter;
    Tag tag;
  };

  /// Puts, a fence and a fetch-add of 1. Exactly one completion follows: the add's or, if the
  /// endpoint has failed, that of a flush.
  void issue(Endpoint& endpoint, const Handoff& handoff) {
    const auto& [block, piece_bytes, slot, counter, tag] = handoff;
    puts_.clear();
    for (std::size_t at = 0; at < block.size(); at += piece_bytes) {
      puts_.push_back({block.subspan(at, std::min(piece_bytes, block.size() - at)), slot + at});
    }
    Status status = endpoint.put(puts_);
    if (status) {
      endpoint.fence();
      status = endpoint.fetch_add(counter, 1, tag);
    }
    if (status) return;
    if (!endpoint.error()) or_throw(status);
    or_throw(endpoint.flush(tag));
  }

 private:
  std::vector<Put> puts_;
};

}  // namespace stile::bench
