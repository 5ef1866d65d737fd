// A slow thread is not a slow lane.
#include <random>

#include "network_rig.hpp"

namespace stile::protocol {
namespace {

bool any_is_called_slow(const NetworkRig& network) {
  return std::ranges::count(network.from.state().lanes, LaneState::slow, &LaneSnapshot::state) > 0;
}

void keep_getting(NetworkRig& network) {
  if (!network.from.origin.idle()) return;
  network.from.buffers.clear();
  for (int block = 0; block < 4; ++block) network.from.get(0, NetworkRig::kBlockBytes, 0);
  network.from.send();
}

TEST(ABusyHost, GetsNoLaneCalledSlowForItsFirstFewRoundTrips) {
  NetworkRig network(NetworkRig::Unmet{}, 0ms);
  network.set_rates(NetworkRig::kUsualRate / 4);
  network.links[1].delay = 40ms;
  for (int look = 0; look < 200; ++look) {
    if (look == 110) network.links[1].delay = 0ms;
    network.stream(10ms);
    ASSERT_FALSE(any_is_called_slow(network)) << look;
  }
}

TEST(ABusyHost, NorForRepliesThatWaitForItsThread) {
  for (unsigned seed = 1; seed <= 8; ++seed) {
    NetworkRig network;
    std::minstd_rand random(seed);
    for (int turn = 0; turn < 200; ++turn) {
      keep_getting(network);
      network.origin_reads = false;
      network.advance(1ms * (10 + random() % 20));
      network.origin_reads = true;
      // It loses its core again before it has come to every lane.
      for (NetworkRig::Link& link : network.links) link.mute = random() % 2 == 0;
      network.advance(kStep);
      ASSERT_FALSE(any_is_called_slow(network)) << "seed " << seed;
    }
  }
}

TEST(ABusyHost, MayHangUpOnAHelloOnlyOnceALaterOneHasLeft) {
  OriginRig rig;
  const auto& ends = rig.ends;
  rig.answer_datagrams(Watch::Lanes().set());
  rig.add(1);
  rig.send();
  const OriginEnd& first = ends.front();
  EXPECT_FALSE(rig.origin.may_be_overtaken(*first.channel));

  const auto is_replacement = [&](const OriginEnd& end) {
    return &end != &first && end.lane == first.lane;
  };
  for (int step = 0; std::ranges::none_of(ends, is_replacement); rig.advance(kStep))
    ASSERT_LT(++step, 1s / kStep);
  EXPECT_TRUE(rig.origin.may_be_overtaken(*first.channel));
  EXPECT_FALSE(rig.origin.may_be_overtaken(*std::ranges::find_if(ends, is_replacement)->channel));
}

TEST(AnIdleHost, NamesALaneThatStaysLonger) {
  for (const Duration longer : {80ms, 250ms}) {
    NetworkRig network(NetworkRig::Unmet{}, 0ms);
    network.set_rates(NetworkRig::kUsualRate / 4);
    network.links[1].delay = longer / 2;
    for (int look = 0; network.stream(10ms), network.lane(1).state != LaneState::slow; ++look)
      ASSERT_LT(look, 1000) << longer / 1ms << " ms";
  }
}

TEST(AnIdleHost, NamesALaneWhoseRepliesComeAtATenthOfTheOthersRate) {
  NetworkRig network;
  for (NetworkRig::Link& link : network.links) link.back_rate = NetworkRig::kUsualRate / 4;
  network.links[1].back_rate = NetworkRig::kUsualRate / 40;
  for (int look = 0; network.lane(1).state != LaneState::slow; ++look) {
    ASSERT_LT(look, 3000);
    keep_getting(network);
    network.advance(1ms);
  }
}

}  // namespace
}  // namespace stile::protocol
