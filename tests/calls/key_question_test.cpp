// Service::keys: which keys a node may have given out.
#include "nodes.hpp"
#include "stile/grant.hpp"

namespace stile::test {
namespace {

struct KeyQuestions : TwoNodes {
  CallResult ask(ConstBytes request) {
    CallResult result;
    must(endpoint.call({Service::keys, request, &result}, Tag{}));
    EXPECT_TRUE(next().ok());
    return result;
  }

  /// The places in `keys` of those that the receiver does not disown.
  std::vector<std::size_t> claimed(const std::vector<RegionKey>& keys) {
    std::vector<KeyDigest> digests(keys.size());
    std::ranges::transform(keys, digests.begin(), [&](RegionKey key) {
      return KeyDigest::of(key, receiver->incarnation());
    });
    const CallResult result = ask(std::as_bytes(std::span(digests)));
    EXPECT_EQ(result.size, (keys.size() + 7) / 8);
    std::vector<std::size_t> places;
    for (std::size_t at = 0; at < keys.size(); ++at) {
      if ((result.data[at / 8] & (std::byte{1} << (at % 8))) != std::byte{}) places.push_back(at);
    }
    return places;
  }
};

TEST_F(KeyQuestions, ANodeClaimsItsRegionsAndGrantsEvenOnceRevokedAndDisownsOthers) {
  std::vector keys(kMaxCallBytes / sizeof(KeyDigest),
                   must(sender.register_region(memory)).handle().key);
  const ByteRange range{0, 8};
  keys[0] = region.handle().key;
  keys[9] = must(receiver->register_region(memory)).handle().key;
  keys.back() = must(region.grant({&range, 1}, Rights::read)).handle().key;
  EXPECT_THAT(claimed(keys), testing::ElementsAre(0, 9, keys.size() - 1));
}

TEST_F(KeyQuestions, AfterAHundredThousandKeysItStillKnowsTheFirstAndDisownsMostOthers) {
  const ByteRange range{0, 8};
  for (int n = 0; n < 100'000; ++n) std::ignore = must(region.grant({&range, 1}, Rights::read));
  EXPECT_EQ(claimed({region.handle().key}).size(), 1U);
  std::size_t mistakes = 0;
  std::vector<RegionKey> others(250);
  for (std::uint64_t key = 0; key < 10'000; mistakes += claimed(others).size()) {
    for (RegionKey& other : others) other = RegionKey{key++};
  }
  RecordProperty("mistakes", static_cast<int>(mistakes));
  EXPECT_LT(mistakes, 250U);
}

TEST_F(KeyQuestions, HoweverManyHaveBeenRevokedItDisownsOthersAndKnowsThoseInUseAndTheLast) {
  const ByteRange range{0, 8};
  const Grant kept = must(region.grant({&range, 1}, Rights::read));
  const auto churn = [&](int count) {
    for (int n = 0; n < count; ++n) std::ignore = must(region.grant({&range, 1}, Rights::read));
  };
  churn(200'000);
  const RegionKey revoked = must(receiver->register_region(memory)).handle().key;
  churn(30'000);
  EXPECT_EQ(claimed({region.handle().key, kept.handle().key, revoked}).size(), 3U);
  std::size_t mistakes = 0;
  std::vector<RegionKey> others(250);
  for (std::uint64_t key = 0; key < 10'000; mistakes += claimed(others).size()) {
    for (RegionKey& other : others) other = RegionKey{key++};
  }
  EXPECT_LT(mistakes, 60U);
}

TEST_F(KeyQuestions, PartOfADigestIsRefusedAndNoHandlerCanTakeTheService) {
  EXPECT_EQ(ask(ConstBytes(source).first(17)).status, Errc::invalid_argument);
  struct Mute final : CallHandler {
    CallResult handle(const Caller& /*caller*/, ConstBytes /*request*/) noexcept override {
      return {};
    }
  } handler;
  EXPECT_EQ(code_of(receiver->serve(Service::keys, handler)), Errc::invalid_argument);
}

}  // namespace
}  // namespace stile::test
