// FI_FENCE while lanes stall and die, and the same without it to show that the check can fail.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "libfabric/support/target.hpp"

namespace stile::test {
namespace {

constexpr std::size_t kCounter = 0;
constexpr std::size_t kSlot = kPieceBytes;

struct Handoffs {
  std::uint64_t flags = FI_FENCE;
  FaultAction fault = FaultAction::stall;
  bool signal_by_alias = false;  ///< Through a second index for the same peer.
  unsigned most_blocks = 40;
};

/// One lane keeps its bytes in order, fence or no fence. So before each fault the last one is
/// lifted, and the three fabric lanes are seen to be connected.
void restore_lanes(const Link& link) {
  const ControlClient target = link.target.control();
  must(target.clear_faults());
  await("three lanes are connected", [&] {
    ok(-link.port.outcome(link.write(link.data, Target::kBytes - link.data.size())));
    return nlohmann::json::parse(must(target.status())).at("origins").at(0).at("connections") >= 3;
  });
}

/// Each block meets a fault on one lane, and is looked at as soon as its counter moves.
bool a_block_tears(const Handoffs& handoffs) {
  Link link;
  const fi_addr_t writer = link.peer;
  const fi_addr_t signaller =
      handoffs.signal_by_alias ? link.port.insert(link.target.name) : writer;
  for (unsigned n = 1; n <= handoffs.most_blocks; ++n) {
    const std::vector<std::byte> block = pattern(kBlockBytes, n);
    const Fault fault{.action = handoffs.fault, .lane = n % 3, .duration = 20ms};
    restore_lanes(link);
    if (fault.action == FaultAction::stall) must(link.target.control().inject(fault));
    link.peer = writer;
    for (std::size_t at = 0; at < kBlockBytes; at += kPieceBytes) {
      ok(link.write(ConstBytes(block).subspan(at, kPieceBytes), kSlot + at));
    }
    link.peer = signaller;
    ok(link.add_one(kCounter, handoffs.flags));
    if (fault.action == FaultAction::kill) must(link.target.control().inject(fault));

    await("the counter moves", [&] { return read_counter(link.target.word(kCounter)) >= n; });
    const bool whole = same(link.target.bytes(kSlot, kBlockBytes), block);
    for (std::size_t i = 0; i <= kBlockBytes / kPieceBytes; ++i)
      EXPECT_EQ(link.port.next().error, 0);
    EXPECT_EQ(link.target.word(kCounter), n);
    if (!whole) return true;
  }
  return false;
}

TEST(Fence, WithoutItTheCounterAnnouncesATornBlock) {
  EXPECT_TRUE(a_block_tears({.flags = 0, .most_blocks = 1000}));
}

TEST(Fence, WithItEveryBlockIsWholeWhileLanesStall) {
  EXPECT_FALSE(a_block_tears({}));
}

TEST(Fence, WithItEveryBlockIsWholeWhileLanesAreKilled) {
  EXPECT_FALSE(a_block_tears({.fault = FaultAction::kill}));
}

TEST(Fence, ItOrdersWhatWentThroughAnotherIndexForTheSamePeer) {
  EXPECT_FALSE(a_block_tears({.signal_by_alias = true}));
}

TEST(Fence, AFencedReadSeesTheWriteBeforeIt) {
  const Link link;
  for (unsigned n = 1; n <= 20; ++n) {
    const std::vector<std::byte> block = pattern(kBlockBytes, n);
    std::vector<std::byte> back(kBlockBytes);
    const iovec local{back.data(), back.size()};
    const fi_rma_iov remote{0, back.size(), link.target.key};
    const fi_msg_rma reading{&local, nullptr, 1, link.peer, &remote, 1};
    restore_lanes(link);
    must(link.target.control().inject({.lane = n % 3, .duration = 20ms}));
    ok(link.write(block, 0));
    EXPECT_EQ(link.port.outcome(fi_readmsg(link.port.ep(), &reading, FI_FENCE)), 0);
    EXPECT_EQ(link.port.next().error, 0);
    EXPECT_TRUE(same(back, block));
  }
}

}  // namespace
}  // namespace stile::test
