// What movers/mover.hpp promises, of every mover, between two real processes.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>

#include "lending_process.hpp"
#include "movers/kind.hpp"

namespace stile::movers {

using Stage = Mover::Stage;
using Buffer = std::vector<std::byte>;

inline constexpr std::size_t kPageBytes = 32 << 10;
inline constexpr std::size_t kBlockBytes = 2 << 20;

struct OneScratch final : Owner {
  std::span<std::byte, kScratchBytes> scratch() override { return bytes; }
  std::array<std::byte, kScratchBytes> bytes{};
};
inline OneScratch scratch_owner;

/// `Ends` makes the two ends of one connection, each given the memory that it will use.
template <typename Ends>
struct Joined {
  Joined() { lender.join(*mover); }

  [[nodiscard]] std::vector<Read> whole_block() {
    return {{lender.lend(0, kBlockBytes), {memory.data(), kBlockBytes}}};
  }
  [[nodiscard]] bool finish() const {
    std::array<EndedPull, 1> ended;
    test::await("the pull ends", [&] { return mover->poll(ended) == 1; });
    EXPECT_EQ(ended[0].id, PullId{7});
    return ended[0].ok;
  }
  [[nodiscard]] bool pull(std::span<const Read> reads, Duration expires = Duration::max()) const {
    mover->start(PullId{7}, reads, expires);
    return finish();
  }
  void close() const {
    mover->close();
    test::await("the mover closes", [&] {
      std::array<EndedPull, 1> ended;
      std::ignore = mover->poll(ended);
      return mover->stage() == Stage::closed;
    });
  }
  [[nodiscard]] bool has(std::byte value) const { return std::ranges::count(memory, value) > 0; }
  [[nodiscard]] bool is_blank() const { return memory == Buffer(kBlockBytes); }

  Buffer memory = Buffer(kBlockBytes);
  Ends kind;
  LendingProcess lender{[this](MutableBytes its_memory) { return kind.listener(its_memory); }};
  std::unique_ptr<Mover> mover = kind.dialler(memory);
};

template <typename Ends>
class AnyMover : public testing::Test {};
TYPED_TEST_SUITE_P(AnyMover);

TYPED_TEST_P(AnyMover, LendsNothingUntilItIsOpen) {
  std::byte byte{};
  EXPECT_FALSE(TypeParam().dialler({&byte, 1})->lend({&byte, 1}));
  const Joined<TypeParam> pair;
  EXPECT_EQ(pair.mover->stage(), Stage::open);
  EXPECT_GT(pair.mover->window_bytes(), 0U);
}

TYPED_TEST_P(AnyMover, BringsAListOfPagesInOnePull) {
  Joined<TypeParam> pair;
  std::vector<Read> reads;
  Buffer expected(kBlockBytes);
  for (std::size_t page = 0; page < kBlockBytes / kPageBytes; ++page) {
    const std::size_t from = page * 37 % 127 * kPageBytes + page;
    const std::size_t to = page * kPageBytes + page % 3;
    const std::size_t size = kPageBytes - 3;
    reads.push_back({pair.lender.lend(from, size), {&pair.memory[to], size}});
    for (std::size_t at = 0; at < size; ++at)
      expected[to + at] = LendingProcess::byte_at(from + at);
  }
  EXPECT_TRUE(pair.pull(reads));
  EXPECT_TRUE(pair.memory == expected);
}

TYPED_TEST_P(AnyMover, KeepsToTheSlicesAtBothEnds) {
  constexpr std::size_t kSize = 48 << 10;
  Joined<TypeParam> pair;
  const std::array reads{
      Read{pair.lender.lend(5, kSize, {96, 100}), {pair.memory.data(), kSize, {64, 200}}}};
  Buffer expected(kBlockBytes);
  for (std::size_t at = 0; at < kSize; ++at)
    expected[at / 64 * 200 + at % 64] = LendingProcess::byte_at(5 + at / 96 * 100 + at % 96);
  EXPECT_TRUE(pair.pull(reads));
  EXPECT_TRUE(pair.memory == expected);
}

// M1.
TYPED_TEST_P(AnyMover, WritesNothingMoreForAPullThatHasEnded) {
  Joined<TypeParam> pair;
  std::vector<Read> reads = pair.whole_block();
  EXPECT_TRUE(pair.pull(reads));
  EXPECT_FALSE(pair.has(std::byte{0}));
  reads.push_back({Reference{.address = 64}, {pair.memory.data(), 64}});
  EXPECT_FALSE(pair.pull(reads));
  std::ranges::fill(pair.memory, std::byte{0});
  pair.close();
  EXPECT_TRUE(pair.is_blank());
}

// M2.
TYPED_TEST_P(AnyMover, ClosesWithoutItsPeerAndThenWritesNothing) {
  Joined<TypeParam> pair;
  const std::vector<Read> reads = pair.whole_block();
  pair.lender.signal(SIGSTOP);
  pair.mover->start(PullId{7}, reads, Duration::max());
  pair.close();
  std::ranges::fill(pair.memory, std::byte{0});
  pair.lender.signal(SIGKILL);
  pair.close();
  EXPECT_TRUE(pair.is_blank());
}

// M3.
TYPED_TEST_P(AnyMover, BringsNothingFromALenderThatHasClosed) {
  Joined<TypeParam> pair;
  const std::vector<Read> reads = pair.whole_block();
  pair.lender.close();
  EXPECT_FALSE(pair.pull(reads));
  EXPECT_TRUE(pair.is_blank());
}

TYPED_TEST_P(AnyMover, NorWhatALenderWritesAfterClosingInMidPull) {
  for (int round = 0; round < 20; ++round) {
    Joined<TypeParam> pair;
    const std::vector<Read> reads = pair.whole_block();
    pair.lender.begin_to_close();
    test::await("a pull fails", [&] { return !pair.pull(reads); });
    ASSERT_FALSE(pair.has(LendingProcess::kScribble));
  }
}

TYPED_TEST_P(AnyMover, FailsAPullFromAProcessThatHasDied) {
  Joined<TypeParam> pair;
  const std::vector<Read> reads = pair.whole_block();
  pair.lender.signal(SIGKILL);
  EXPECT_FALSE(pair.pull(reads));
}

TYPED_TEST_P(AnyMover, EvenIfItsChildLivesOn) {
  Joined<TypeParam> pair;
  const std::vector<Read> reads = pair.whole_block();
  pair.lender.start_a_helper();
  EXPECT_TRUE(pair.pull(reads));
  pair.lender.signal(SIGKILL);
  EXPECT_FALSE(pair.pull(reads));
}

TYPED_TEST_P(AnyMover, AndFromOneThatHasCalledExec) {
  Joined<TypeParam> pair;
  const std::vector<Read> reads = pair.whole_block();
  pair.lender.start_a_helper();
  pair.lender.exec();
  EXPECT_FALSE(pair.pull(reads));
}

TYPED_TEST_P(AnyMover, RefusesAMessageThatMakesNoSense) {
  std::byte byte{};
  EXPECT_FALSE(TypeParam().listener({&byte, 1})->handle_message(Buffer(3)));
}

REGISTER_TYPED_TEST_SUITE_P(AnyMover, LendsNothingUntilItIsOpen, BringsAListOfPagesInOnePull,
                            KeepsToTheSlicesAtBothEnds, WritesNothingMoreForAPullThatHasEnded,
                            ClosesWithoutItsPeerAndThenWritesNothing,
                            BringsNothingFromALenderThatHasClosed,
                            NorWhatALenderWritesAfterClosingInMidPull,
                            FailsAPullFromAProcessThatHasDied, EvenIfItsChildLivesOn,
                            AndFromOneThatHasCalledExec, RefusesAMessageThatMakesNoSense);

}  // namespace stile::movers
