// How much an endpoint puts in flight before it knows that a lease can cross the queue it makes.
#include "network_rig.hpp"
#include "protocol/multipath/congestion.hpp"

namespace stile::protocol {
namespace {

class AFirstWindow : public testing::Test {
 protected:
  /// Of a block, by a new endpoint of the node. Its lanes have this rate.
  std::uint64_t bytes_that_leave_at_once(Rate rate) {
    NetworkRig network;
    network.from.origin.share(congestion);
    network.set_rates(rate);
    network.socket_bytes = NetworkRig::kBlockBytes;
    network.advance(kStep);
    network.hand_off();
    const std::uint64_t bytes = network.counters().payload_bytes;
    while (!network.from.origin.idle()) network.drain();
    EXPECT_THAT(network.from.outcomes(), testing::Each(Errc::ok));
    return bytes;
  }

  static constexpr Rate kSlow{10 * kPieceBytes};
  Congestion congestion;
};

TEST_F(AFirstWindow, IsAPieceUntilTheNodeHasSeenAQuickPutAndThenABlock) {
  EXPECT_EQ(bytes_that_leave_at_once(NetworkRig::kUsualRate), kPieceBytes);
  EXPECT_EQ(bytes_that_leave_at_once(NetworkRig::kUsualRate), NetworkRig::kBlockBytes);
}

TEST_F(AFirstWindow, IsAPieceAgainAfterASlowPut) {
  congestion.puts_are_quick = true;
  EXPECT_EQ(bytes_that_leave_at_once(kSlow), NetworkRig::kBlockBytes);
  EXPECT_EQ(bytes_that_leave_at_once(kSlow), kPieceBytes);
}

/// How long a round of small operations takes, once a few have gone before it.
Duration settled_round(Congestion* node, Duration delay, void (*issue)(OriginRig&)) {
  NetworkRig network(delay, Tuning{});  // A full table of descriptors is just under a piece.
  network.set_rates(kFastestLane);
  network.socket_bytes = 1 << 20;
  if (node != nullptr) network.from.origin.share(*node);
  Duration took{};
  for (int round = 0; round < 4; ++round) {
    issue(network.from);
    network.from.send();
    took = network.drain();
  }
  EXPECT_THAT(network.from.outcomes(), testing::Each(Errc::ok));
  return took;
}

void expect_no_slower_for_the_limit(void (*issue)(OriginRig&)) {
  for (const Duration delay : {1ms, 10ms, 40ms}) {
    Congestion node;
    EXPECT_LT(settled_round(&node, delay, issue), settled_round(nullptr, delay, issue) + delay);
  }
}

TEST_F(AFirstWindow, OpensForSmallPuts) {
  expect_no_slower_for_the_limit([](OriginRig& rig) {
    for (int put = 0; put < 4000; ++put) rig.put(0, 'a', 16);
  });
}

TEST_F(AFirstWindow, OpensForAtomics) {
  expect_no_slower_for_the_limit([](OriginRig& rig) {
    for (std::size_t add = 0; add < 4000; ++add) rig.add(add);
  });
}

}  // namespace
}  // namespace stile::protocol
