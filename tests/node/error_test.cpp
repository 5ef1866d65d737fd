// Operations that the target rejects, what they take with them, and reset().
#include <functional>
#include <limits>

#include "support/pair.hpp"

namespace stile::test {
namespace {

constexpr std::size_t kRegionBytes = 4 * kPieceBytes;

struct Mistake {
  const char* name;
  Errc code;
  Rights rights;
  /// Issues the operation on a region of kRegionBytes, with `buffer` just as large.
  std::function<Status(Endpoint&, RegionHandle, Bytes buffer)> issue;
};

std::vector<Mistake> mistakes() {
  constexpr std::uint64_t kWraps = std::numeric_limits<std::uint64_t>::max() - 7;
  auto put = [](std::uint64_t offset, std::size_t size) {
    return [=](Endpoint& to, RegionHandle region, Bytes buffer) {
      return to.put(buffer.first(size), region.at(offset), Tag{1});
    };
  };
  auto get = [](std::uint64_t offset, std::size_t size) {
    return [=](Endpoint& to, RegionHandle region, Bytes buffer) {
      return to.get(buffer.first(size), region.at(offset), Tag{1});
    };
  };
  auto add = [](std::uint64_t offset, Width width = Width::bits64, bool fetch = false) {
    return [=](Endpoint& to, RegionHandle region, Bytes) {
      return to.atomic({.at = region.at(offset), .operand = 1, .width = width, .fetch = fetch},
                       Tag{1});
    };
  };
  auto wrong_key = [](auto issue) {
    return [=](Endpoint& to, RegionHandle region, Bytes buffer) {
      region.key = RegionKey{static_cast<std::uint64_t>(region.key) ^ (1ULL << 63U)};
      return issue(to, region, buffer);
    };
  };
  using enum Rights;
  return {
      {"PutWithAWrongKey", Errc::bad_key, all, wrong_key(put(0, kRegionBytes))},
      {"EmptyPutWithAWrongKey", Errc::bad_key, all, wrong_key(put(0, 0))},
      {"GetWithAWrongKey", Errc::bad_key, all, wrong_key(get(0, kRegionBytes))},
      {"AddWithAWrongKey", Errc::bad_key, all, wrong_key(add(0))},
      {"PutOneByteTooLong", Errc::out_of_bounds, all, put(kRegionBytes - 7, 8)},
      {"LargePutOneByteTooLong", Errc::out_of_bounds, all, put(1, kRegionBytes)},
      {"PutWhoseEndWraps", Errc::out_of_bounds, all, put(kWraps, 16)},
      {"LargePutWhoseEndWraps", Errc::out_of_bounds, all, put(kWraps, 2 * kPieceBytes)},
      {"GetOneByteTooLong", Errc::out_of_bounds, all, get(kRegionBytes - 7, 8)},
      {"LargeGetOneByteTooLong", Errc::out_of_bounds, all, get(1, kRegionBytes)},
      {"GetWhoseEndWraps", Errc::out_of_bounds, all, get(kWraps, 16)},
      {"AddPastTheEnd", Errc::out_of_bounds, all, add(kRegionBytes)},
      {"AddWhoseEndWraps", Errc::out_of_bounds, all, add(kWraps)},
      {"Misaligned64BitAdd", Errc::misaligned, all, add(4)},
      {"Misaligned32BitFetch", Errc::misaligned, all, add(2, Width::bits32, true)},
      {"PutWithoutTheRight", Errc::access_denied, read | atomic, put(0, 8)},
      {"GetWithoutTheRight", Errc::access_denied, write | atomic, get(0, 8)},
      {"AddWithoutTheRight", Errc::access_denied, read | write, add(0)},
      {"FetchWithoutTheRight", Errc::access_denied, read | write, add(0, Width::bits64, true)},
  };
}

using Rejected = PairTestWith<Mistake>;

TEST_P(Rejected, ChangesNoMemoryStopsWhatIsFencedBehindItAndSticksUntilReset) {
  const Mistake& mistake = GetParam();
  const RegionHandle region = target.register_region(kSlot, kRegionBytes, mistake.rights);
  const Bytes data = block(kRegionBytes, 1);
  must(origin.inject(kStallEverything));  // So that all of this is accepted before any of it fails.
  must(endpoint.add(target.at(kOtherCounter), 1, Tag{0}));
  endpoint.fence();
  must(mistake.issue(endpoint, region, data));
  endpoint.fence();
  must(endpoint.add(target.at(kCounter), 1, Tag{2}));
  origin.clear_faults();

  EXPECT_EQ(next().code, Errc::ok);
  EXPECT_EQ(next().code, mistake.code);
  ASSERT_TRUE(endpoint.error());
  EXPECT_EQ(endpoint.error()->code(), mistake.code);
  EXPECT_EQ(next().code, Errc::cancelled);

  EXPECT_NE(code_of(endpoint.add(target.at(kCounter), 1, Tag{})), Errc::ok);
  EXPECT_NE(code_of(endpoint.put(data, target.at(kSlot), Tag{})), Errc::ok);
  EXPECT_NE(code_of(endpoint.get(data, target.at(kSlot), Tag{})), Errc::ok);
  EXPECT_NE(flush(), Errc::ok);

  must(endpoint.reset(Tag{3}));
  EXPECT_FALSE(endpoint.error());
  must(endpoint.add(target.at(kOtherCounter), 1));
  EXPECT_EQ(next().code, Errc::ok);
  EXPECT_EQ(flush(), Errc::ok);
  EXPECT_EQ(target.counter(kOtherCounter), 2U);
  EXPECT_EQ(target.counter(kCounter), 0U);
  EXPECT_TRUE(untouched(target.bytes(kSlot - kPieceBytes, kRegionBytes + 2 * kPieceBytes)));
  EXPECT_TRUE(same(data, pattern(kRegionBytes, 1)));
}

INSTANTIATE_TEST_SUITE_P(, Rejected, testing::ValuesIn(mistakes()),
                         [](const auto& instance) { return instance.param.name; });

class Errors : public PairTest {
 protected:
  [[nodiscard]] RemoteAddress past_the_end() const { return target.at(target.memory().size()); }
};

TEST_F(Errors, AnUntaggedFailureShowsInEveryLaterCompletionEvenWithoutAFence) {
  must(origin.inject(kStallEverything));
  must(endpoint.put(block(8, 1), past_the_end()));
  for (std::uint64_t i = 0; i < 100; ++i) must(endpoint.add(target.at(kCounter), 1, Tag{i}));
  origin.clear_faults();

  for (std::uint64_t i = 0; i < 100; ++i) {
    const Completion completion = next();
    EXPECT_EQ(completion.tag, i);
    EXPECT_NE(completion.code, Errc::ok);
  }
  EXPECT_EQ(endpoint.error().value().code(), Errc::out_of_bounds);
  EXPECT_EQ(state().error.value().code(), Errc::out_of_bounds);
  EXPECT_EQ(counters().errors, 101U);
}

TEST_F(Errors, WorkIssuedBeforeTheFailureStillSucceeds) {
  const ConstBytes data = block(16 * kMiB, 1);
  must(endpoint.put(data, target.at(kSlot), Tag{}));
  must(endpoint.add(past_the_end(), 1, Tag{}));
  EXPECT_EQ(next().code, Errc::ok);
  EXPECT_TRUE(target.holds(kSlot, data));
  EXPECT_EQ(next().code, Errc::out_of_bounds);
}

TEST_F(Errors, TheFirstInOrderOfIssueIsTheOneThatSticks) {
  must(origin.inject(kStallEverything));
  must(endpoint.put(block(kBlockBytes, 1), past_the_end()));
  for (int i = 0; i < 100; ++i) must(endpoint.add(target.at(1), 1));
  origin.clear_faults();
  EXPECT_NE(flush(), Errc::ok);
  EXPECT_EQ(endpoint.error().value().code(), Errc::out_of_bounds);
}

TEST_F(Errors, TheMessageNamesThePeerAndSaysWhatToDo) {
  must(endpoint.add(past_the_end(), 1));
  ASSERT_NE(flush(), Errc::ok);
  const std::string message(endpoint.error().value().message());
  EXPECT_NE(message.find(target.address().lanes[0].socket.to_string()), std::string::npos)
      << message;
  EXPECT_NE(message.find("reset"), std::string::npos) << message;
}

TEST_F(Errors, OneEndpointsErrorIsNotAnothersToTheSamePeer) {
  Endpoint other = origin.connect(target.address());
  must(endpoint.add(past_the_end(), 1));
  ASSERT_NE(flush(), Errc::ok);
  must(other.add(target.at(kCounter), 1, Tag{}));
  EXPECT_EQ(next().code, Errc::ok);
}

TEST_F(Errors, AlignmentIsThatOfTheWordInMemoryNotOfItsOffset) {
  const RegionHandle odd = target.register_region(kSlot + 1, 64);
  must(endpoint.add(odd.at(7), 1, Tag{}));
  EXPECT_EQ(next().code, Errc::ok);
  must(endpoint.add(odd.at(8), 1, Tag{}));
  EXPECT_EQ(next().code, Errc::misaligned);
}

TEST_F(Errors, EveryOperationOnAnInvalidAddressSaysSo) {
  Endpoint nowhere = origin.connect(Address{});
  EXPECT_EQ(code_of(nowhere.add(target.at(0), 1, Tag{})), Errc::invalid_argument);
  EXPECT_EQ(code_of(nowhere.put(block(8, 1), target.at(0))), Errc::invalid_argument);
  std::ignore = nowhere.reset();
  EXPECT_EQ(code_of(nowhere.get(buffer(8), target.at(0))), Errc::invalid_argument);
}

using Reset = PairTest;

TEST_F(Reset, CancelsWhatIsOutstandingInOrderAndNewWorkMayFollowAtOnce) {
  use_lanes();
  must(origin.inject(stall_in_mid_piece(FaultDirection::sent)));
  hand_off(block(kBlockBytes, 1), kSlot, Tag{0});
  must(endpoint.reset(Tag{1}));
  const ConstBytes fresh = block(kBlockBytes, 2);
  must(endpoint.put(fresh, target.at(kSlot), Tag{2}));

  EXPECT_EQ(next().code, Errc::cancelled);
  origin.clear_faults();
  for (const std::uint64_t tag : {1, 2}) {
    const Completion completion = next();
    EXPECT_EQ(completion.tag, tag);
    EXPECT_EQ(completion.code, Errc::ok);
  }
  use_lanes();
  EXPECT_TRUE(target.holds(kSlot, fresh));
  EXPECT_EQ(target.counter(kCounter), 0U);
}

TEST_F(Reset, IsHarmlessBeforeAnyWorkAndSeveralTimesInARow) {
  for (int i = 0; i < 10; ++i) must(endpoint.reset());
  must(endpoint.add(target.at(kCounter), 1));
  EXPECT_EQ(flush(), Errc::ok);
  EXPECT_EQ(target.counter(kCounter), 1U);
}

TEST_F(Reset, NothingFromBeforeItLandsOnceItHasCompleted) {
  const ConstBytes data = block(kBlockBytes, 1);
  for (int round = 0; round < 50; ++round) {
    must(endpoint.put(data, target.at(kSlot)));
    for (int i = 0; i < 100; ++i) must(endpoint.add(target.at(kCounter), 1));
    if (round % 2 == 0) await("work lands", [&] { return target.counter(kSlot) != 0; });
    must(endpoint.reset(Tag{}));
    ASSERT_EQ(next().code, Errc::ok);

    const Bytes memory = target.bytes(0, kSlot + kBlockBytes);
    std::fill(memory.begin(), memory.end(), std::byte{});
    must(endpoint.put(data, target.at(32 * kMiB)));
    ASSERT_EQ(flush(), Errc::ok);
    ASSERT_TRUE(untouched(memory));
  }
}

}  // namespace
}  // namespace stile::test
