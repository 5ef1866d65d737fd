// Regions as their owner sees them. Here the target is in the test's own process,
// where a sanitizer can tell whether its memory is touched at the wrong time.
#include <sys/mman.h>

#include <set>

#include "support/mapping.hpp"
#include "support/pair.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {
namespace {

class Regions : public testing::Test {
 protected:
  Errc outcome(const Status& issued) {
    must(issued);
    return next_completion(origin_.completions()).code;
  }

  std::vector<std::byte> data_ = pattern(kBlockBytes, 1);
  std::vector<std::byte> memory_ = std::vector<std::byte>(kSlot + 8 * kBlockBytes);
  Node target_ = must(Node::start({}));
  Node origin_ = must(Node::start({}));
  Region region_ = must(target_.register_region(memory_));
  Endpoint endpoint_ = origin_.connect(target_.address());
};

TEST_F(Regions, AHandleAndAnAddressWorkAfterATripThroughText) {
  const RegionHandle handle = must(RegionHandle::parse(region_.handle().to_string()));
  EXPECT_EQ(handle.size_bytes, memory_.size());
  EXPECT_EQ(handle.rights, Rights::all);
  EXPECT_EQ(region_.memory().data(), memory_.data());
  Endpoint parsed = origin_.connect(must(Address::parse(target_.address().to_string())));
  EXPECT_EQ(parsed.peer(), target_.address());
  EXPECT_EQ(outcome(parsed.put(data_, handle.at(0), Tag{})), Errc::ok);
  EXPECT_TRUE(same(std::span(memory_).first(kBlockBytes), data_));
}

TEST_F(Regions, OffsetsMayBeginAnywhereAndNothingOutsideThemIsReached) {
  constexpr std::uint64_t kFirst = std::uint64_t{1} << 40U;
  const Bytes inner = std::span(memory_).subspan(kKiB, kBlockBytes);
  const Region region = must(target_.register_region(inner, Rights::all, nullptr, kFirst));
  for (const std::uint64_t outside : {std::uint64_t{0}, kFirst - 1, kFirst + kBlockBytes - 1}) {
    EXPECT_EQ(outcome(endpoint_.put(std::span(data_).first(2), region.handle().at(outside), Tag{})),
              Errc::out_of_bounds);
    must(endpoint_.reset());
  }
  EXPECT_TRUE(untouched(memory_));
  EXPECT_EQ(outcome(endpoint_.put(data_, region.handle().at(kFirst), Tag{})), Errc::ok);
  EXPECT_TRUE(same(inner, data_));
  EXPECT_EQ(code_of(target_.register_region(inner, Rights::all, nullptr, UINT64_MAX - 8)),
            Errc::invalid_argument);
}

TEST_F(Regions, ALongGetThatBeginsBeforeTheFirstOffsetLeavesItsBufferAlone) {
  const Region region = must(target_.register_region(memory_, Rights::all, nullptr, kKiB));
  EXPECT_EQ(outcome(endpoint_.get(data_, region.handle().at(0), Tag{})), Errc::out_of_bounds);
  EXPECT_TRUE(same(data_, pattern(kBlockBytes, 1)));
}

TEST_F(Regions, APutOrAGetThatIsRejectedBecauseOfARevocationHasChangedNothing) {
  for (int round = 0; round < 40; ++round) {
    const bool put = round % 2 == 0;
    std::vector<std::byte> source = pattern(4 * kBlockBytes, 1);
    std::vector<std::byte> destination(source.size());
    Region region = must(target_.register_region(put ? destination : source));
    const auto applied = [&] { return target_.snapshot().counters.applied_operations; };
    const std::uint64_t before = applied();
    must(put ? endpoint_.put(source, region.handle().at(0), Tag{})
             : endpoint_.get(destination, region.handle().at(0), Tag{}));
    if (round % 4 < 2) await("it to begin", [&] { return applied() > before; });
    region.revoke();
    if (next_completion(origin_.completions()).code == Errc::bad_key) {
      EXPECT_TRUE(untouched(destination)) << (put ? "put" : "get");
    }
    must(endpoint_.reset(Tag{}));
    ASSERT_EQ(next_completion(origin_.completions()).code, Errc::ok);
  }
}

TEST_F(Regions, ABatchIsRejectedOnlyIfNoneOfItWasApplied) {
  const ConstBytes bytes = ConstBytes(data_).first(8);
  const Put sound{bytes, region_.handle().at(0)};
  const Put wrong{bytes, region_.handle().at(memory_.size())};
  EXPECT_EQ(outcome(endpoint_.put(std::array{wrong, wrong}, Tag{})), Errc::out_of_bounds);
  must(endpoint_.reset());
  EXPECT_EQ(outcome(endpoint_.put(std::array{sound, wrong}, Tag{})), Errc::cancelled);
  EXPECT_EQ(endpoint_.error().value().code(), Errc::out_of_bounds);
}

TEST_F(Regions, KeysAreAllDifferentAndEveryBitOfThemVaries) {
  std::set<RegionKey> keys;
  std::array<int, 64> ones{};
  for (int i = 0; i < 1000; ++i) {
    const RegionKey key = must(target_.register_region(memory_)).handle().key;
    keys.insert(key);
    for (unsigned bit = 0; bit < 64; ++bit) {
      ones[bit] += static_cast<int>(static_cast<std::uint64_t>(key) >> bit & 1U);
    }
  }
  EXPECT_EQ(keys.size(), 1000U);
  for (const int count : ones) EXPECT_NEAR(count, 500, 150);  // Over nine standard deviations.
  EXPECT_EQ(target_.snapshot().regions, 1U);
}

TEST_F(Regions, EachRightAloneAllowsItsOwnOperation) {
  std::array<std::byte, 8> into{};
  const Region writable = must(target_.register_region(memory_, Rights::write));
  const Region readable = must(target_.register_region(memory_, Rights::read));
  const Region atomic = must(target_.register_region(memory_, Rights::atomic));
  EXPECT_EQ(outcome(endpoint_.put(data_, writable.handle().at(0), Tag{})), Errc::ok);
  EXPECT_EQ(outcome(endpoint_.get(into, readable.handle().at(0), Tag{})), Errc::ok);
  EXPECT_EQ(outcome(endpoint_.fetch_add(atomic.handle().at(0), 1, Tag{})), Errc::ok);
  EXPECT_TRUE(same(into, std::span(data_).first(8)));
}

TEST_F(Regions, RegisteringTouchesNoPage) {
  std::array<unsigned char, 256> resident{};
  const Mapping fresh(resident.size());
  const auto count_resident = [&] {
    EXPECT_EQ(mincore(fresh.all().data(), fresh.all().size(), resident.data()), 0);
    return std::ranges::count_if(resident, [](unsigned char page) { return page % 2 == 1; });
  };
  EXPECT_TRUE(target_.register_region(fresh.all()));
  EXPECT_EQ(count_resident(), 0);
  EXPECT_TRUE(untouched(fresh.pages(7, 1)));
  EXPECT_GT(count_resident(), 0);  // So even a read would have shown.
}

TEST_F(Regions, MemoryThatIsNotAllWritableCanBeRegisteredOnlyForReading) {
  const Mapping memory(3);
  memory.protect(1, PROT_READ);
  for (const Rights rights : {Rights::all, Rights::write, Rights::atomic}) {
    EXPECT_THAT(target_.register_region(memory.all(), rights),
                FailsWith(Errc::invalid_argument, "the read right alone"));
  }
  const Region readable = must(target_.register_region(memory.all(), Rights::read));
  const Bytes into = std::span(data_).first(memory.all().size());
  EXPECT_EQ(outcome(endpoint_.get(into, readable.handle().at(0), Tag{})), Errc::ok);
  EXPECT_TRUE(untouched(into));
  EXPECT_EQ(outcome(endpoint_.put(into, readable.handle().at(0), Tag{})), Errc::access_denied);
}

TEST_F(Regions, MemoryThatIsNotAllReadableGetsNoRights) {
  const Mapping like_a_gpus(3);
  like_a_gpus.protect(2, PROT_NONE);
  for (const Bytes memory : {like_a_gpus.all(), unmapped_memory()}) {
    for (const Rights rights : {Rights::all, Rights::read, Rights::write, Rights::atomic}) {
      EXPECT_THAT(target_.register_region(memory, rights),
                  FailsWith(Errc::invalid_argument, "GPU pointer"));
    }
    EXPECT_THAT(target_.register_region(memory, Rights::none), Succeeds());
  }
}

TEST_F(Regions, RevokingOneKeyLeavesAnotherOnTheSameMemory) {
  Region twin = must(target_.register_region(memory_));
  const RegionHandle revoked = twin.handle();
  twin.revoke();
  twin.revoke();
  EXPECT_EQ(outcome(endpoint_.add(region_.handle().at(0), 1, Tag{})), Errc::ok);
  EXPECT_EQ(outcome(endpoint_.add(revoked.at(0), 1, Tag{})), Errc::bad_key);
}

// A session remembers its last two keys.
TEST_F(Regions, ARevokedKeyIsRefusedThoughItsSessionHasJustUsedIt) {
  for (const int keys_since : {0, 1, 2}) {
    std::vector<std::byte> memory(kPieceBytes);
    Region region = must(target_.register_region(memory));
    const Region other = must(target_.register_region(memory_));
    const RemoteAddress at = region.handle().at(0);
    const ConstBytes piece = ConstBytes(data_).first(kPieceBytes);
    ASSERT_EQ(outcome(endpoint_.put(piece, at, Tag{})), Errc::ok);
    for (int count = 0; count < keys_since; ++count) {
      const RegionHandle handle = count == 0 ? other.handle() : region_.handle();
      ASSERT_EQ(outcome(endpoint_.add(handle.at(0), 1, Tag{})), Errc::ok);
    }
    region.revoke();
    std::ranges::fill(memory, std::byte{});
    EXPECT_EQ(outcome(endpoint_.put(piece, at, Tag{})), Errc::bad_key);
    EXPECT_TRUE(untouched(memory));
    must(endpoint_.reset());
  }
}

TEST_F(Regions, AssigningOverOneRevokesIt) {
  const RegionHandle replaced = region_.handle();
  EXPECT_EQ(outcome(endpoint_.add(replaced.at(0), 1, Tag{})), Errc::ok);
  region_ = must(target_.register_region(memory_));
  EXPECT_EQ(outcome(endpoint_.add(region_.handle().at(0), 1, Tag{})), Errc::ok);
  EXPECT_EQ(outcome(endpoint_.add(replaced.at(0), 1, Tag{})), Errc::bad_key);
}

TEST_F(Regions, MemoryIsNotTouchedOnceRevokeReturnsUnderFullLoad) {
  std::vector<std::byte> into(kBlockBytes);
  for (int round = 0; round < 30; ++round) {
    std::vector<std::byte> memory(kSlot + 9 * kBlockBytes);
    Region region = must(target_.register_region(memory));
    const RegionHandle handle = region.handle();
    for (std::size_t i = 0; i < 8; ++i) {
      must(endpoint_.add(handle.at(kCounter), 1));
      must(endpoint_.put(data_, handle.at(kSlot + i * kBlockBytes)));
      if (i == 1) must(endpoint_.get(into, handle.at(kSlot + 8 * kBlockBytes)));
    }
    must(endpoint_.flush(Tag{}));

    EXPECT_TRUE(must(region.wait_until(kCounter, 1 + round % 3, kPatience)));
    region.revoke();
    std::fill(memory.rbegin(), memory.rend(), std::byte{});

    next_completion(origin_.completions());
    ASSERT_EQ(outcome(endpoint_.reset(Tag{})), Errc::ok);
    ASSERT_TRUE(untouched(memory));
  }
}

TEST_F(Regions, WhoeverSeesTheCounterSeesTheBlock) {
  for (std::size_t i = 0; i < 8; ++i) {
    must(endpoint_.put(data_, region_.handle().at(kSlot + i * kBlockBytes)));
    endpoint_.fence();
    must(endpoint_.add(region_.handle().at(kCounter), 1));
  }
  const auto& counter = *reinterpret_cast<const std::uint64_t*>(memory_.data());
  for (std::size_t i = 0; i < 8; ++i) {
    if (i % 2 == 0) {
      ASSERT_TRUE(must(region_.wait_until(kCounter, i + 1, kPatience)));
    } else {
      await("the counter moves", [&] { return read_counter(counter) > i; });
    }
    EXPECT_TRUE(same(std::span(memory_).subspan(kSlot + i * kBlockBytes, kBlockBytes), data_));
  }
}

TEST_F(Regions, WaitingTimesOutBelowTheValueAndNeedsAnAlignedWord) {
  EXPECT_TRUE(must(region_.wait_until(0, 0, 0s)));
  EXPECT_FALSE(must(region_.wait_until(0, 1, 5ms)));
  EXPECT_FALSE(region_.wait_until(4, 0, 0s).has_value());
  EXPECT_FALSE(region_.wait_until(memory_.size(), 0, 0s).has_value());
  EXPECT_FALSE(region_.wait_until(~0ULL - 7, 0, 0s).has_value());
}

TEST_F(Regions, RevokingWakesAThreadThatIsWaitingOnIt) {
  const auto began = Clock::now();
  std::jthread waiter(
      [&] { EXPECT_FALSE(region_.wait_until(kCounter, 2, kPatience).has_value()); });
  ASSERT_EQ(outcome(endpoint_.add(region_.handle().at(kCounter), 1, Tag{})), Errc::ok);
  region_.revoke();
  waiter.join();
  EXPECT_LT(Clock::now() - began, kPatience);
}

TEST_F(Regions, ANodeCanWriteToItself) {
  Endpoint to_itself = target_.connect(target_.address());
  must(to_itself.put(data_, region_.handle().at(kSlot), Tag{}));
  EXPECT_EQ(next_completion(target_.completions()).code, Errc::ok);
  EXPECT_TRUE(same(std::span(memory_).subspan(kSlot, kBlockBytes), data_));
}

}  // namespace
}  // namespace stile::test
