// The receiver's checks, with the test in the place of a transport that gets things wrong.
#include "bench/replay/ring.hpp"

#include <gtest/gtest.h>

#include "bench/buffer.hpp"

namespace stile::bench::replay {
namespace {

using namespace std::chrono_literals;

class RingTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kBlocks = 4;
  static constexpr std::size_t kBlockBytes = (2 << 20) + 13;  // In two parts.
  static constexpr std::uint64_t kSeed = 7;

  RingTest() { Ring::lay_guards(pair, memory.data()); }

  std::byte* slot_of(std::uint64_t block) {
    return memory.data() + pair.slot_offset(block % pair.slots);
  }

  void write(std::uint64_t block) {
    const Batch batch(pair, block, block + 1, Check::full, kSeed);
    for (std::size_t part = 0; part < batch.parts(); ++part) {
      batch.fill(block, part, slot_of(block));
    }
  }

  void set_counter(std::uint64_t count) {
    *reinterpret_cast<std::uint64_t*>(memory.data()) = count;
    ring.notice();
  }

  void inspect(std::uint64_t recheck_end) {
    for (;;) {
      const std::uint32_t rings = doorbell.rings();
      if (ring.inspect(recheck_end)) continue;
      if (ring.idle()) return;
      doorbell.wait(rings, 1min);
    }
  }

  const Plan plan{{{{0s, 0, 1, kBlocks, kBlockBytes, 4096}}}, {.ring_mib = 1}};
  const Pair& pair = plan.pairs[0];
  const Placement placement;
  Ledger ledger{plan};
  Node node = Node::start({}).value();
  const Station station{{plan, placement, ledger, 1}, node};
  const Wrong& wrong = station.entry().wrong;
  Buffer memory{pair.ring_bytes()};
  Doorbell doorbell;
  Crew crew{doorbell};
  Ring ring{station, crew, pair, memory.data(), {0, kBlocks, kSeed}};
};

TEST_F(RingTest, ATrainIsSeenWithItsLastCounterValueAndBeforeThatBlockIsChecked) {
  for (std::uint64_t block = 0; block < kBlocks; ++block) {
    inspect(block);
    EXPECT_EQ(ledger.received[0].seen, Time::zero());
    write(block);
    set_counter(block + 1);
  }
  EXPECT_GT(ledger.received[0].seen, Time::zero());
  inspect(kBlocks);
  EXPECT_EQ(ring.rechecked_end(), kBlocks);
  EXPECT_EQ(wrong.total(), 0);
}

TEST_F(RingTest, OneWrongByteIsAWrongBlockAndNotALateWriteToo) {
  write(0);
  slot_of(0)[kBlockBytes - 1] ^= std::byte{1};
  set_counter(1);
  inspect(1);
  EXPECT_EQ(wrong.blocks, 1);
  EXPECT_EQ(wrong.total(), 1);
}

TEST_F(RingTest, TheBlockThatWasInTheSlotBeforeDoesNotPass) {
  write(0);
  write(1);
  set_counter(2);
  inspect(1);
  set_counter(3);
  inspect(1);
  EXPECT_EQ(wrong.blocks, 1);
}

TEST_F(RingTest, AByteBeforeOrAfterASlotIsCaught) {
  write(0);
  write(1);
  slot_of(0)[-1] = slot_of(1)[kBlockBytes] = std::byte{0};
  set_counter(2);
  inspect(0);
  EXPECT_EQ(wrong.blocks, 2);
}

TEST_F(RingTest, AWriteAfterTheCheckIsCaughtBeforeTheSlotIsFree) {
  write(0);
  set_counter(1);
  inspect(0);
  EXPECT_EQ(ring.rechecked_end(), 0);
  slot_of(0)[12345] ^= std::byte{1};
  inspect(1);
  EXPECT_EQ(wrong.late_writes, 1);
  EXPECT_EQ(wrong.total(), 1);
}

TEST_F(RingTest, ACounterBeyondTheSlotsThatTheSenderHasIsWrong) {
  set_counter(pair.slots + 1);
  EXPECT_EQ(wrong.counters, 1);
}

TEST_F(RingTest, ACounterThatGoesBackIsWrong) {
  set_counter(2);
  set_counter(1);
  EXPECT_EQ(wrong.counters, 1);
}

}  // namespace
}  // namespace stile::bench::replay
