// Two nodes in this process, since handlers and notifications are the target's application's.
#pragma once

#include <gmock/gmock.h>

#include <cstring>
#include <random>
#include <thread>

#include "support/pair.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {

inline ConstBytes bytes_of(const std::uint64_t& number) {
  return std::as_bytes(std::span(&number, 1));
}

inline std::uint64_t number_in(ConstBytes bytes) {
  std::uint64_t number = 0;
  std::ranges::copy(bytes.first(std::min(bytes.size(), sizeof number)),
                    reinterpret_cast<std::byte*>(&number));
  return number;
}

struct TwoNodes : testing::Test {
  explicit TwoNodes(Refusals refusals = Refusals::stick)
      : endpoint(sender.connect(receiver->address(), sender.completions(), refusals)) {}

  [[nodiscard]] Completion next() const { return next_completion(sender.completions()); }
  [[nodiscard]] RemoteAddress at(std::size_t offset) const { return region.handle().at(offset); }

  /// Called between operations, it breaks a fabric lane now and then. The fallback always works.
  void perhaps_break_a_lane() {
    if (random() % 8 != 0) return;
    Node& node = random() % 2 == 0 ? sender : *receiver;
    must(node.inject({.action = static_cast<FaultAction>(random() % 3),
                      .lane = random() % kFabricLanes,
                      .duration = 1ms * (random() % 10),
                      .direction = static_cast<FaultDirection>(random() % 3),
                      .after_bytes = random() % 2 * (random() % kPieceBytes)}));
  }

  std::mt19937 random{1};
  const std::vector<std::byte> source = pattern(32 * kMiB, 1);
  std::vector<std::byte> memory = std::vector<std::byte>(source.size());
  std::optional<Node> receiver = must(Node::start({}));
  Region region = must(receiver->register_region(memory));
  Notifications notifications = receiver->notifications();
  Node sender = must(Node::start({}));
  Endpoint endpoint;
};

}  // namespace stile::test
