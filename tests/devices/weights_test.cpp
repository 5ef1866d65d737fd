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

TEST_F(AnyDriverWeights, AreNotTakenOnceTheyHaveChangedOnTheDevice) {
  const Bytes changed = block(kBlockBytes + 1, 1);
  const std::vector<OfferedTensor> tensors{{"large", changed}, {"small", block(5, 2)}};
  const Offer early = must(seeds.offer("policy", tensors, 1));
  write(changed.subspan(kBlockBytes / 2, 8), pattern(8, 3));
  const Fetch refused = fetch(workers, target, allocate(kBlockBytes + 1), allocate(5));
  await("the seed has withdrawn its offer", [&] { return early.is_closed(); });
  EXPECT_THAT(early.close(), FailsWith(Errc::invalid_argument, "tensor 'large'"));
  EXPECT_LE(refused.landed_bytes(), kBlockBytes / 2);
  EXPECT_THAT(refused.close(), Succeeds());
}

TEST_F(AnyDriverWeights, MayBeMoreThanTheBuffersThroughWhichTheyAreChecked) {
  constexpr std::size_t kBytes = 12 * kMiB + 3;
  const std::vector<OfferedTensor> tensors{{"large", block(kBytes, 1)}, {"small", block(5, 2)}};
  must(seeds.offer("policy", tensors, 1));
  const Bytes large = allocate(kBytes, Where::host);
  EXPECT_THAT(fetch(workers, target, large, allocate(5)).wait(), Succeeds());
  EXPECT_TRUE(holds(large, 1));
}

using DeviceWeights = AnyDriverWeights;

TEST_F(DeviceWeights, AreNotOfferedFromADeviceThatHasFailed) {
  set_health(stand_in::Health::failed);
  EXPECT_THAT(seeds.offer("policy", offered, 2), FailsWith(Errc::device_failed, "GPU"));
  set_health(stand_in::Health::sound);
}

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
