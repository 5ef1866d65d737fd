// Nodes on machines of their own, whose links the kernel holds to a rate.
#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <optional>

#include "ports/network.hpp"
#include "support/checks.hpp"
#include "train.hpp"

namespace stile::test {

struct Link {
  unsigned mbit_per_s = 0;
  std::chrono::milliseconds buffer = 50ms;
};

/// Holds what leaves by that device to the link's rate. What overflows its buffer is lost.
void shape(const Namespace& where, const std::string& device, Link link);

[[nodiscard]] inline double share(std::uint64_t part, std::uint64_t whole) {
  return static_cast<double>(part) / static_cast<double>(whole);
}

/// What it makes lasts until the test ends.
class ShapedNetwork : public testing::Test {
 protected:
  struct Host {
    const Machine& machine;
    Address lanes;  ///< Three of the fabric, and a fallback.
  };

  void SetUp() override;

  /// All its lanes share one link, to switch 0, which is shaped in both directions.
  Host host_behind(Link link);
  /// Lane N has the card ethN, on switch N. Nothing is shaped.
  Host host_on_rails();

  /// In this process, where the test can see its snapshot and call its endpoints.
  Node& start_node(const Host& host);
  /// In a process of its own, where it can be stopped or killed.
  PeerProcess& start_process(const Host& host);
  Train& start_train(Node& origin, const PeerProcess& target, std::uint64_t blocks);
  /// Where Train::kRoomBytes begin that nothing else in this test uses, in any process.
  [[nodiscard]] std::size_t take_room() { return rooms_++ * Train::kRoomBytes; }

  /// Summed over the nodes in this process.
  [[nodiscard]] Counters counters() const;

  std::optional<Network> network;
  Train::Odometer odometer = 0;

 private:
  const ClusterKey key_ = ClusterKey::generate();
  std::size_t rooms_ = 0;
  std::deque<Machine> machines_;
  std::deque<PeerProcess> processes_;
  std::deque<Node> nodes_;
  std::deque<Train> trains_;
};

}  // namespace stile::test
