// Offers and fetches between real nodes.
#include <sys/mman.h>
#include <unistd.h>

#include <deque>

#include "os/file.hpp"
#include "rank.hpp"

namespace stile::test {
namespace {

class AFetch : public testing::Test {
 protected:
  Rank seed{1};
  Rank worker;
};

TEST_F(AFetch, FillsEveryRankOfAFleetThatBeganBeforeTheOffer) {
  std::deque<Rank> ranks(6);
  std::vector<Fetch> fetches;
  fetches.reserve(ranks.size());
  for (Rank& rank : ranks) fetches.push_back(rank.fetch(seed));
  seed.offer();
  for (const Fetch& fetch : fetches) {
    EXPECT_THAT(fetch.wait(), Succeeds());
    EXPECT_EQ(fetch.landed_bytes(), 8 * kMiB + 70'004);
    EXPECT_EQ(fetch.total_bytes(), fetch.landed_bytes());
  }
  for (const Rank& rank : ranks) EXPECT_TRUE(rank.tensors == seed.tensors);
}

TEST(AnOffer, OfAMappedFileThatHasBeenTruncatedIsRefused) {
  const os::File file(::memfd_create("checkpoint", MFD_CLOEXEC));
  for (const std::size_t size : {kMiB, 64 * kMiB}) {  // Several threads hash the second.
    ASSERT_EQ(::ftruncate(file.get(), static_cast<off_t>(size)), 0);
    void* const start = ::mmap(nullptr, size, PROT_READ, MAP_SHARED, file.get(), 0);
    ASSERT_EQ(::ftruncate(file.get(), static_cast<off_t>(size / 2)), 0);
    const std::vector<OfferedTensor> tensors{{"head", {static_cast<std::byte*>(start), size}}};
    EXPECT_THAT(Rank().weights.offer("policy", tensors, 1),
                FailsWith(Errc::invalid_argument, "tensor 'head' cannot be read"));
    ::munmap(start, size);
  }
}

// A receiver hashes on one thread.
TEST_F(AFetch, AgreesWithTheDigestsThatSeveralThreadsMadeOfALargeOffer) {
  const Sizes sizes{{"a", 20 * kMiB + 1}, {"b", 70'000}, {"c", 13 * kMiB + 5}};
  Rank from(1, sizes);
  Rank to(0, sizes);
  from.offer();
  EXPECT_THAT(to.fetch(from).wait(), Succeeds());
  EXPECT_TRUE(to.tensors == from.tensors);
}

TEST_F(AFetch, TakesThousandsOfTensorsThroughAShortQueue) {
  Sizes sizes{{"huge", 16 * kMiB}};
  for (std::size_t n = 0; n < 3000; ++n) sizes["t" + std::to_string(n)] = n % 500;
  Rank from(1, sizes);
  Rank to(0, sizes, {.queue_depth = 16});
  from.offer();
  EXPECT_THAT(to.fetch(from).wait(), Succeeds());
  EXPECT_TRUE(to.tensors == from.tensors);
}

TEST_F(AFetch, OfNoBytesStillNeedsItsOffer) {
  Rank from(1, {});
  Rank to(0, {});
  EXPECT_THAT(to.fetch({from.node.address()}, 1, 50ms).wait(),
              FailsWith(Errc::not_found, "policy"));
  from.offer();
  EXPECT_THAT(to.fetch(from).wait(), Succeeds());
}

TEST_F(AFetch, OfUnlikeTensorsNamesTheDifferenceAndWritesNothing) {
  seed.offer();
  const auto refusal = [&](const std::string& name, std::optional<std::size_t> size) {
    Sizes sizes = kSizes;
    sizes.erase(name);
    if (size) sizes[name] = *size;
    Rank unlike(0, sizes);
    Status outcome = unlike.fetch(seed).wait();
    EXPECT_TRUE(unlike.tensors == model(0, sizes));
    return outcome;
  };
  EXPECT_THAT(refusal("head", 9),
              FailsWith(Errc::invalid_argument, "'head' has 70000 bytes, not 9"));
  EXPECT_THAT(refusal("head", {}), FailsWith(Errc::invalid_argument, "'head', which is missing"));
  EXPECT_THAT(refusal("extra", 0), FailsWith(Errc::invalid_argument, "no tensor 'extra'"));
}

TEST_F(AFetch, RefusesAnotherTypeOrShapeEvenFromARelayOfPlainBytes) {
  const std::array<std::uint64_t, 2> wide{100, 350};
  const std::array<std::uint64_t, 2> tall{350, 100};
  const std::array<std::uint64_t, 1> flat{70'000};
  const auto types = [](const TensorType& head) {
    return std::vector<TensorType>{{}, {}, {}, head};
  };
  const auto outcome = [&](const Rank& from, const TensorType& head) {
    Rank to;
    Status status =
        must(to.weights.fetch_typed("policy", {&from.node.address(), 1},
                                    views<FetchedTensor>(to.tensors), types(head), 1, {kPatience}))
            .wait();
    EXPECT_TRUE(to.tensors == (status ? seed.tensors : model(0)));
    return status;
  };
  const auto offered = views<OfferedTensor>(seed.tensors);
  must(seed.weights.offer_typed("policy", offered, types({"float16", wide}), 1));
  EXPECT_THAT(
      outcome(seed, {"bfloat16", wide}),
      FailsWith(Errc::invalid_argument, "'head' is float16[100, 350], not bfloat16[100, 350]"));
  EXPECT_THAT(outcome(seed, {"float16", tall}),
              FailsWith(Errc::invalid_argument, "not float16[350, 100]"));
  EXPECT_THAT(outcome(seed, {"float16", wide}), Succeeds());
  EXPECT_THAT(outcome(seed, {"uint8", flat}), Succeeds());

  ASSERT_THAT(worker.fetch(seed).wait(), Succeeds());
  seed.weights.close();
  EXPECT_THAT(outcome(worker, {"bfloat16", wide}),
              FailsWith(Errc::invalid_argument, "not bfloat16"));
  EXPECT_THAT(outcome(worker, {"float16", wide}), Succeeds());
  worker.offer();
  EXPECT_THAT(outcome(worker, {"bfloat16", wide}), Succeeds());
  EXPECT_THAT(worker.weights.offer_typed("policy", offered, std::vector<TensorType>(1), 1),
              FailsWith(Errc::invalid_argument, "1 types for 4 tensors"));
}

TEST_F(AFetch, TakesTiedTensorsOnlyIfTheOffersAreTiedToo) {
  std::vector<std::byte> shared = pattern(kMiB, 1);
  std::vector<std::byte> here(kMiB);
  const std::vector<FetchedTensor> tied{{"a", here}, {"b", here}};
  Rank untied(0, {{"a", kMiB}, {"b", kMiB}});
  const std::vector seeds{untied.node.address()};
  untied.offer(1);
  EXPECT_THAT(must(worker.weights.fetch("policy", seeds, tied, 1)).wait(),
              FailsWith(Errc::invalid_argument, "share memory"));

  must(seed.weights.offer("policy", std::vector<OfferedTensor>{{"a", shared}, {"b", shared}}, 2));
  EXPECT_THAT(untied.fetch(seed, 2).wait(), Succeeds());
  EXPECT_TRUE(untied.tensors["a"] == shared && untied.tensors["b"] == shared);
  seed.weights.close();
  EXPECT_THAT(must(worker.weights.fetch("policy", seeds, tied, 2)).wait(), Succeeds());
  EXPECT_TRUE(here == shared);
  worker.weights.close();
}

TEST_F(AFetch, IsRefusedAtOnceIfItsTensorsMakeNoSense) {
  const Offer offer = worker.offer();
  const Bytes bytes = worker.tensors["head"];
  const auto refusal = [&](const std::vector<FetchedTensor>& into) {
    return worker.weights.fetch("policy", {&seed.node.address(), 1}, into, 2);
  };
  static constexpr std::array<std::byte, 8> kConstant{std::byte{1}};
  constexpr Errc kInvalid = Errc::invalid_argument;
  EXPECT_THAT(refusal({{"a", bytes}, {"a", {}}}), FailsWith(kInvalid, "two tensors are named 'a'"));
  EXPECT_THAT(refusal({{"a", bytes}, {"b", bytes.last(1)}}), FailsWith(kInvalid, "overlap"));
  EXPECT_THAT(refusal({{"a", {const_cast<std::byte*>(kConstant.data()), kConstant.size()}}}),
              FailsWith(kInvalid, "tensor 'a'"));
  EXPECT_THAT(refusal(std::vector<FetchedTensor>(Weights::kMaxTensors + 1)),
              FailsWith(kInvalid, "up to 262144 tensors"));
  EXPECT_THAT(Weights::open(worker.node), FailsWith(kInvalid, "already"));
  EXPECT_FALSE(offer.is_closed());
}

TEST_F(AFetch, NeverTakesAnotherVersion) {
  seed.offer(2);
  EXPECT_THAT(worker.fetch({seed.node.address()}, 1, 200ms).wait(),
              FailsWith(Errc::not_found, "version 1"));
  EXPECT_TRUE(worker.tensors == model(0));
}

TEST_F(AFetch, FailsIfOneBitHasChangedSinceTheOffer) {
  for (const auto& [name, at] : {std::pair<std::string, std::size_t>{"bias", 0},
                                 {"embedding", 5 * kMiB},
                                 {"head", 69'999}}) {
    const Offer offer = seed.offer();
    seed.tensors[name][at] ^= std::byte{1};
    const Fetch fetch = worker.fetch(seed);
    await("the seed has withdrawn its offer", [&] { return offer.is_closed(); });
    EXPECT_THAT(offer.close(), FailsWith(Errc::invalid_argument, "'" + name + "'"));
    EXPECT_LT(fetch.landed_bytes(), fetch.total_bytes());
    EXPECT_FALSE(fetch.done());
  }
}

TEST_F(AFetch, SaysWhichTensorChangedWhenItFails) {
  seed.offer();
  seed.tensors["embedding"][kMiB] ^= std::byte{1};
  EXPECT_THAT(worker.fetch({seed.node.address()}, 1, 2s).wait(),
              FailsWith(Errc::peer_failed, "tensor 'embedding' at"));
}

TEST_F(AFetch, NoticesTwoSmallTensorsThatHaveChangedPlaces) {
  Rank from(1, {{"a", 8}, {"b", 8}});
  Rank to(0, {{"a", 8}, {"b", 8}});
  const Offer offer = from.offer();
  std::ranges::swap_ranges(from.tensors["a"], from.tensors["b"]);
  const Fetch fetch = to.fetch(from);
  await("the seed has withdrawn its offer", [&] { return offer.is_closed(); });
  EXPECT_EQ(fetch.landed_bytes(), 0U);
}

TEST_F(AFetch, GoesAroundARelayWhoseTensorsHaveChanged) {
  seed.offer();
  const Fetch relayed = worker.fetch(seed);
  ASSERT_THAT(relayed.wait(), Succeeds());
  worker.tensors["embedding"][7 * kMiB] ^= std::byte{1};
  Rank follower;
  EXPECT_THAT(follower.fetch(worker).wait(), Succeeds());
  EXPECT_TRUE(follower.tensors == seed.tensors);
  await("the relay has stopped serving", [&] { return relayed.is_closed(); });
  EXPECT_THAT(relayed.wait(), Succeeds());
  EXPECT_THAT(relayed.close(), Succeeds());
}

TEST_F(AFetch, HoldsUpItsSeedsDrainOnlyIfItBeganBeforeThat) {
  const Fetch earlier = worker.fetch(seed);
  await("the seed knows of it", [&] { return !seed.node.snapshot().origins.empty(); });
  for (Status drained; drained || !drained.error().message().ends_with("has work for this node");)
    ASSERT_FALSE(drained = seed.node.drain(10ms));
  ASSERT_FALSE(seed.node.drain(500ms));
  const Fetch later = must(worker.weights.fetch("other", {&seed.node.address(), 1}, {}, 1, {1h}));
  must(seed.weights.offer("other", {}, 1));
  seed.offer();
  EXPECT_THAT(seed.node.drain(kPatience), Succeeds());
  EXPECT_THAT(earlier.wait(0s), Succeeds());
  EXPECT_TRUE(worker.tensors == seed.tensors);
  EXPECT_FALSE(later.done());
}

class APartialFetch : public testing::Test {
 protected:
  // Much more than the seed's first connections pass before they stall.
  const Sizes sizes{{"a", 31 * kMiB}, {"b", 33 * kMiB}};
  Rank seed{1, sizes};
  Rank worker{0, sizes};
  const Offer offer = seed.offer();
  const Fetch part = worker.fetch_a_part(seed);
};

TEST_F(APartialFetch, LandsNothingOnceItIsCancelled) {
  part.cancel();
  EXPECT_THAT(part.wait(0s), FailsWith(Errc::cancelled, "cancelled"));
  for (auto& [name, bytes] : worker.tensors) std::ranges::fill(bytes, std::byte{});
  seed.node.clear_faults();
  Rank later(0, sizes);
  EXPECT_THAT(later.fetch(seed).wait(), Succeeds());
  for (const auto& [name, bytes] : worker.tensors) EXPECT_TRUE(untouched(bytes));
}

TEST_F(APartialFetch, ServesWhatItHasButNothingOfItsNextVersion) {
  Rank follower(0, sizes);
  const Fetch behind = follower.fetch(worker);
  await("the relay has served some", [&] { return behind.landed_bytes() > 0; });
  EXPECT_EQ(behind.source(), worker.node.address());

  Rank next(2, sizes);
  next.offer(2);
  EXPECT_THAT(worker.fetch(next, 2).wait(), Succeeds());
  EXPECT_THAT(part.wait(0s), FailsWith(Errc::cancelled, "gave way to version 2"));
  EXPECT_TRUE(worker.tensors == next.tensors);

  seed.node.clear_faults();  // The follower knows of it only from the relay.
  EXPECT_THAT(behind.wait(), Succeeds());
  EXPECT_TRUE(follower.tensors == seed.tensors);
}

TEST_F(APartialFetch, BeginsAgainIfOtherBytesAreOfferedAsItsVersion) {
  EXPECT_THAT(offer.close(), Succeeds());
  for (auto& [name, bytes] : seed.tensors) fill_pattern(bytes, 99);
  seed.offer();
  seed.node.clear_faults();
  EXPECT_THAT(part.wait(), Succeeds());
  EXPECT_TRUE(worker.tensors == seed.tensors);
}

TEST_F(APartialFetch, TakesAndPassesOnNothingOfAStepThatCameBeforeTheClose) {
  Rank follower(0, sizes);
  // If the relay were late, it would read the seed itself, and its tensors would show that.
  must(follower.node.inject({.action = FaultAction::drop, .peer = seed.node.address()}));
  const Fetch behind = follower.fetch(worker);
  await("the relay has served some", [&] { return behind.landed_bytes() > 0; });
  fill_pattern(seed.tensors["b"], 99);  // Beyond all that has been asked for.
  seed.node.clear_faults();
  await("the seed has withdrawn its offer", [&] { return offer.is_closed(); });
  EXPECT_LE(part.landed_bytes(), 31 * kMiB);
  EXPECT_TRUE(untouched(follower.tensors["b"]));
  EXPECT_THAT(offer.close(), FailsWith(Errc::invalid_argument, "tensor 'b'"));

  seed.offer();
  EXPECT_THAT(part.wait(), Succeeds());
  EXPECT_THAT(behind.wait(), Succeeds());
  EXPECT_TRUE(worker.tensors == seed.tensors && follower.tensors == seed.tensors);
}

TEST_F(APartialFetch, IsOfferedAsItStandsOnceItHasStopped) {
  seed.node.clear_faults();
  worker.offer(2);
  Rank follower(0, sizes);
  EXPECT_THAT(follower.fetch(worker, 2).wait(), Succeeds());
  EXPECT_TRUE(follower.tensors == worker.tensors);
}

TEST_F(APartialFetch, IsFinishedBeforeItsOwnNodeHasDrained) {
  EXPECT_THAT(worker.node.drain({}), FailsWith(Errc::try_again, "waits"));
  EXPECT_THAT(worker.weights.fetch("other", {&seed.node.address(), 1}, {}, 1),
              FailsWith(Errc::closed, "draining"));
  seed.node.clear_faults();
  EXPECT_THAT(worker.node.drain(kPatience), Succeeds());
  EXPECT_THAT(part.wait(0s), Succeeds());
  EXPECT_TRUE(worker.tensors == seed.tensors);
}

TEST_F(APartialFetch, GivesWayToAnotherNameThatWritesItsMemory) {
  const std::vector<FetchedTensor> into{{"x", Bytes(worker.tensors["b"]).last(1)}};
  const Fetch other = must(worker.weights.fetch("other", {&seed.node.address(), 1}, into, 1));
  EXPECT_THAT(part.wait(0s), FailsWith(Errc::cancelled, "'other'"));
  EXPECT_TRUE(part.is_closed());
  worker.weights.close();
  EXPECT_THAT(other.wait(0s), FailsWith(Errc::cancelled, ""));
  EXPECT_THAT(worker.weights.offer("other", {}, 1), FailsWith(Errc::closed, "closed"));
}

}  // namespace
}  // namespace stile::test
