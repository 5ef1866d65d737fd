// Weights with tensors on a device.
#include "scene.hpp"

namespace stile::test {
namespace {

class AnyDriverWeights : public Scene {
 protected:
  [[nodiscard]] Fetch fetch(Weights& weights, const Node& seed, Bytes large, Bytes small) {
    const std::vector<FetchedTensor> into{{"large", large}, {"small", small}};
    return must(weights.fetch("policy", {&seed.address(), 1}, into, 1, {kPatience}));
  }

  const std::vector<OfferedTensor> offered{{"large", block(kBlockBytes + 1, 1)},
                                           {"small", block(5, 2, Where::host)}};
  Weights seeds = must(Weights::open(target));
  Weights workers = must(Weights::open(origin));
  const Offer offer = must(seeds.offer("policy", offered, 1));
};

TEST_F(AnyDriverWeights, PassBetweenHostsAndDevicesByARelay) {
  const Bytes relayed = allocate(kBlockBytes + 1);
  EXPECT_THAT(fetch(workers, target, relayed, allocate(5)).wait(), Succeeds());
  EXPECT_TRUE(holds(relayed, 1));
  EXPECT_THAT(offer.close(), Succeeds());

  const Bytes large = allocate(kBlockBytes + 1, Where::host);
  const Bytes small = allocate(5);
  EXPECT_THAT(fetch(seeds, origin, large, small).wait(), Succeeds());
  EXPECT_TRUE(holds(large, 1));
  EXPECT_TRUE(holds(small, 2));
}

using DeviceWeights = AnyDriverWeights;

TEST_F(DeviceWeights, FailIfTheirDeviceHangsInACopy) {
  const std::vector<OfferedTensor> on_host{{"large", block(kBlockBytes, 1, Where::host)},
                                           {"small", {}}};
  must(seeds.offer("policy", on_host, 1));
  const Bytes large = allocate(kBlockBytes);
  std::optional<Fetch> hung;
  stall_with([&] { hung = fetch(workers, target, large, {}); });
  EXPECT_THAT(hung->wait(), FailsWith(Errc::device_failed, "hung"));
  set_health(stand_in::Health::sound);
}

}  // namespace
}  // namespace stile::test
