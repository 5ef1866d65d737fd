// Every atomic, at both widths, alone and in races.
#include <algorithm>
#include <atomic>

#include "support/pair.hpp"

namespace stile::test {
namespace {

constexpr std::uint64_t kInitial = 0xfedcba98'f6543210;
constexpr std::uint64_t kOperand = 0x0f0f0f0f'3c3c3c3c;  // Adding it carries out of both widths.

struct Case {
  const char* name;
  AtomicOp op;
  std::uint64_t expected;
  std::uint64_t result;
};

constexpr std::array kCases{
    Case{"Add", AtomicOp::add, 0, kInitial + kOperand},
    Case{"Swap", AtomicOp::swap, 0, kOperand},
    Case{"CompareSwapThatMatches", AtomicOp::compare_swap, kInitial, kOperand},
    Case{"CompareSwapThatDoesNot", AtomicOp::compare_swap, kInitial + 1, kInitial},
    Case{"And", AtomicOp::bit_and, 0, (kInitial & kOperand)},
    Case{"Or", AtomicOp::bit_or, 0, kInitial | kOperand},
    Case{"Xor", AtomicOp::bit_xor, 0, kInitial ^ kOperand},
};

class EveryAtomic : public PairTestWith<Case> {
 protected:
  template <typename Word>
  void check(Width width, bool fetch) {
    constexpr std::size_t kAt = 64 + sizeof(Word);
    target.word<Word>(kAt) = static_cast<Word>(kInitial);
    must(endpoint.atomic({.op = GetParam().op,
                          .at = target.at(kAt),
                          .operand = kOperand,
                          .expected = GetParam().expected,
                          .width = width,
                          .fetch = fetch},
                         Tag{}));
    const Completion completion = next();
    EXPECT_EQ(completion.code, Errc::ok);
    EXPECT_EQ(completion.value, fetch ? static_cast<Word>(kInitial) : 0);
    EXPECT_EQ(target.word<Word>(kAt), static_cast<Word>(GetParam().result));
    EXPECT_TRUE(untouched(target.bytes(0, kAt)));
    EXPECT_TRUE(untouched(target.bytes(kAt + sizeof(Word), 64)));
  }
};

TEST_P(EveryAtomic, WorksOnA64BitWord) {
  for (const bool fetch : {false, true}) check<std::uint64_t>(Width::bits64, fetch);
}

TEST_P(EveryAtomic, WorksOnA32BitWordAndLeavesItsNeighboursAlone) {
  for (const bool fetch : {false, true}) check<std::uint32_t>(Width::bits32, fetch);
}

INSTANTIATE_TEST_SUITE_P(, EveryAtomic, testing::ValuesIn(kCases),
                         [](const auto& instance) { return instance.param.name; });

using Atomics = PairTest;

TEST_F(Atomics, FencedOnesAreAppliedInOrder) {
  const RemoteAddress word = target.at(kCounter);
  must(endpoint.add(word, 5));
  endpoint.fence();
  must(endpoint.fetch_add(word, 2, Tag{}));
  endpoint.fence();
  must(endpoint.swap(word, 100, Tag{}));
  endpoint.fence();
  must(endpoint.compare_swap(word, 100, 42, Tag{}));
  for (const std::uint64_t old : {5, 7, 100}) EXPECT_EQ(next().value, old);
  EXPECT_EQ(target.counter(kCounter), 42U);
}

TEST_F(Atomics, OneThatMakesNoSenseIsRefusedAndLeavesTheEndpointAsItWas) {
  const RemoteAddress word = target.at(kCounter);
  EXPECT_EQ(code_of(endpoint.atomic({.at = word, .operand = 1, .fetch = true})),
            Errc::invalid_argument);
  EXPECT_EQ(code_of(endpoint.atomic({.op = AtomicOp{99}, .at = word, .operand = 1})),
            Errc::invalid_argument);
  EXPECT_EQ(code_of(endpoint.atomic({.at = word, .operand = 1, .width = Width{2}})),
            Errc::invalid_argument);
  EXPECT_EQ(flush(), Errc::ok);
  EXPECT_EQ(target.counter(kCounter), 0U);
}

TEST_F(Atomics, FetchAddsFromSeveralPeersAndLocalThreadsEachSeeADifferentValue) {
  constexpr std::size_t kPeers = 3;
  constexpr std::size_t kEach = 10'000;
  std::vector<std::vector<std::uint64_t>> seen(kPeers + 1);
  {
    const std::jthread local([&](const std::stop_token& stop) {
      const std::atomic_ref word(target.word(kCounter));
      while (!stop.stop_requested()) {
        for (int i = 0; i < 100; ++i) seen[kPeers].push_back(word.fetch_add(1));
        std::this_thread::sleep_for(10us);  // Bounds how many values there are to keep.
      }
    });
    std::vector<std::jthread> peers;
    for (std::size_t peer = 0; peer < kPeers; ++peer) {
      peers.emplace_back([&, peer] {
        Node node = must(Node::start({}));
        Endpoint own = node.connect(target.address());
        for (std::size_t i = 0; i < kEach; ++i) must(own.fetch_add(target.at(kCounter), 1, Tag{}));
        while (seen[peer].size() < kEach)
          seen[peer].push_back(next_completion(node.completions()).value);
      });
    }
  }

  std::vector<std::uint64_t> all;
  for (const auto& values : seen) all.insert(all.end(), values.begin(), values.end());
  std::sort(all.begin(), all.end());
  EXPECT_EQ(target.counter(kCounter), all.size());
  for (std::size_t i = 0; i < all.size(); ++i) ASSERT_EQ(all[i], i);
}

// The lock guards a plain word that only gets and puts touch, so it needs the fences too.
TEST_F(Atomics, ALockMadeOfCompareSwapExcludesOtherEndpoints) {
  constexpr std::uint64_t kContenders = 3;
  constexpr std::uint64_t kTurns = 100;
  auto contend = [&](std::uint64_t self) {
    std::uint64_t guarded = 0;
    const CompletionQueue queue;
    Endpoint own = origin.connect(target.address(), queue);
    for (std::uint64_t turn = 0; turn < kTurns; ++turn) {
      do {
        must(own.compare_swap(target.at(kCounter), 0, self, Tag{}));
      } while (next_completion(queue).value != 0);
      must(own.get(std::as_writable_bytes(std::span(&guarded, 1)), target.at(kSlot), Tag{}));
      ASSERT_TRUE(next_completion(queue).ok());
      ++guarded;
      must(own.put(std::as_bytes(std::span(&guarded, 1)), target.at(kSlot)));
      own.fence();
      must(own.swap(target.at(kCounter), 0, Tag{}));
      ASSERT_EQ(next_completion(queue).value, self);
    }
  };
  std::vector<std::jthread> contenders;
  for (std::uint64_t self = 1; self <= kContenders; ++self) contenders.emplace_back(contend, self);
  contenders.clear();
  EXPECT_EQ(target.counter(kSlot), kContenders * kTurns);
}

}  // namespace
}  // namespace stile::test
