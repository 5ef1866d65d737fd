// A real node with a model, which it offers or fetches.
#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <map>

#include "stile/node.hpp"
#include "stile/weights.hpp"
#include "support/blocks.hpp"
#include "support/checks.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {

using Sizes = std::map<std::string, std::size_t>;
using Model = std::map<std::string, std::vector<std::byte>>;

inline const Sizes kSizes{{"bias", 3}, {"embedding", 8 * kMiB + 1}, {"empty", 0}, {"head", 70'000}};

/// Seed 0 gives zeros.
inline Model model(std::uint64_t seed, const Sizes& sizes = kSizes) {
  Model tensors;
  for (const auto& [name, size] : sizes)
    tensors[name] =
        seed == 0 ? std::vector<std::byte>(size) : pattern(size, seed + 64 * tensors.size());
  return tensors;
}

template <typename Tensor>
std::vector<Tensor> views(Model& tensors) {
  std::vector<Tensor> result;
  for (auto& [name, bytes] : tensors) result.push_back({name, bytes});
  return result;
}

struct Rank {
  explicit Rank(std::uint64_t seed = 0, const Sizes& sizes = kSizes, const Config& config = {})
      : tensors(model(seed, sizes)), node(must(Node::start(config))) {}

  Offer offer(std::uint64_t version = 1) {
    return must(weights.offer("policy", views<OfferedTensor>(tensors), version));
  }
  Fetch fetch(const std::vector<Address>& seeds, std::uint64_t version = 1,
              std::chrono::nanoseconds timeout = kPatience) {
    return must(weights.fetch("policy", seeds, views<FetchedTensor>(tensors), version, {timeout}));
  }
  Fetch fetch(const Rank& seed, std::uint64_t version = 1) {
    return fetch({seed.node.address()}, version);
  }

  /// Starts a fetch that stops part of the way, until the seed's faults are cleared. Each new
  /// connection passes a little more, so if this thread is late to stop them it must begin again.
  Fetch fetch_a_part(Rank& seed) {
    for (;;) {
      const std::uint64_t before = asked_bytes();
      must(seed.node.inject({.action = FaultAction::stall,
                             .direction = FaultDirection::sent,
                             .after_bytes = 1 * kMiB}));
      Fetch part = fetch(seed);
      await("some has landed", [&] { return part.landed_bytes() > 0; });
      must(seed.node.inject({.action = FaultAction::stall}));
      if (asked_bytes() - before < part.total_bytes() / 2) return part;
      must(part.close());
      seed.node.clear_faults();
      for (auto& [name, bytes] : tensors) std::ranges::fill(bytes, std::byte{});
    }
  }
  [[nodiscard]] std::uint64_t asked_bytes() const { return node.snapshot().counters.payload_bytes; }

  Model tensors;
  Node node;
  Weights weights = must(Weights::open(node));
};

}  // namespace stile::test
