// The pool's checks, given a carrier that does wrong on purpose.
#include <gtest/gtest.h>

#include "bench/pool/receiver.hpp"

namespace stile::bench::pool {
namespace {

class GrantLog final : public Carrier {
 public:
  void ask(NodeId /*dst*/, std::uint64_t /*slots*/) override {}
  void grant(NodeId src, std::span<const std::uint32_t> slots) override {
    for (const std::uint32_t slot : slots) granted[src].push_back(slot);
  }
  void hand_off(NodeId /*dst*/, std::span<const std::byte> /*block*/,
                std::uint32_t /*slot*/) override {}
  void poll(std::vector<Event>& /*events*/, Time /*timeout*/) override {}
  void inject(const replay::ScheduledFault& /*fault*/) override {}

  std::map<NodeId, std::vector<std::uint32_t>> granted;
};

class Pool : public testing::Test {
 protected:
  static constexpr std::size_t kBlockBytes = 4096;

  Pool() {
    receiver.handle_request(1, 10);
    receiver.handle_request(2, 10);
    receiver.grant(log);
  }

  std::span<std::byte> write(NodeId src, std::uint64_t number) {
    const auto block =
        receiver.pool().subspan(log.granted[src].at(number) * kBlockBytes, kBlockBytes);
    Pattern{}.fill(block, job.seed_of(src, 0, number));
    return block;
  }

  const Job job{.workload = {.trains = {{.src = 1, .blocks = 10}, {.src = 2, .blocks = 10}}},
                .nodes = 3,
                .block_bytes = kBlockBytes,
                .slots = 2,
                .window = 2};
  Ledger ledger{job};
  const replay::Wrong& wrong = ledger.nodes[0].wrong;
  Receiver receiver{job, 0, ledger};
  GrantLog log;
};

TEST_F(Pool, ACheckedSlotGoesToWhoeverHasWaitedLongest) {
  EXPECT_TRUE(log.granted[2].empty());
  write(1, 0);
  receiver.handle_counter(1, 1, {});
  receiver.grant(log);
  EXPECT_EQ(log.granted[2], std::vector{log.granted[1].front()});
  EXPECT_EQ(wrong.total(), 0);
}

TEST_F(Pool, OneWrongByteIsAWrongBlock) {
  write(1, 0)[1000] ^= std::byte{1};
  receiver.handle_counter(1, 1, {});
  EXPECT_EQ(wrong.blocks, 1);
}

TEST_F(Pool, AWriteToAFreeSlotIsLate) {
  const std::span<std::byte> block = write(1, 0);
  receiver.handle_counter(1, 1, {});
  block[job.piece_bytes() - 1] ^= std::byte{1};
  receiver.grant(log);
  EXPECT_EQ(wrong.late_writes, 1);
}

TEST_F(Pool, ACounterBeyondTheSlotsGrantedIsWrong) {
  receiver.handle_counter(1, 3, {});
  EXPECT_EQ(wrong.counters, 1);
}

}  // namespace
}  // namespace stile::bench::pool
