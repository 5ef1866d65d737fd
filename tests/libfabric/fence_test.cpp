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
  bool short_alias = false;      ///< That index has only the peer's second lane.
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
  Name alias = link.target.name;
  if (handoffs.short_alias) {
    constexpr std::size_t kLaneBytes = 7;
    alias = {};
    std::copy_n(&link.target.name[kLaneBytes], kLaneBytes, alias.begin());
  }
  const fi_addr_t signaller = handoffs.signal_by_alias ? link.port.insert(alias) : writer;
  for (const fi_addr_t index : {signaller, writer}) {
    link.peer = index;
    ok(-link.port.outcome(retry([&] { return link.write({}, 0); })));
  }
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

TEST(Fence, ItOrdersWhatWentThroughAnotherSpellingOfThePeersAddress) {
  EXPECT_FALSE(a_block_tears({.signal_by_alias = true, .short_alias = true}));
}

TEST(Fence, WhatIsBehindItSendsWhatWasFetchedOrReadAheadOfItAndNeedsNoFurtherCall) {
  const Link link;
  const std::uint64_t key = link.target.key;
  fid_ep* const ep = link.port.ep();
  for (std::uint64_t round = 1; round <= 8; ++round) {
    std::uint64_t buffer = 0xdead;
    link.target.word(0) = round;
    link.target.word(8) = link.target.word(16) = link.target.word(24) = 0;
    ok(round % 2 == 0 ? fi_read(ep, &buffer, 8, nullptr, link.peer, 0, key, nullptr)
                      : fi_fetch_atomic(ep, nullptr, 1, nullptr, &buffer, nullptr, link.peer, 0,
                                        key, FI_UINT64, FI_ATOMIC_READ, nullptr));
    const iovec local{&buffer, 8};
    const fi_rma_iov remote{8, 8, key};
    const fi_msg_rma writing{&local, nullptr, 1, link.peer, &remote, 1};
    ok(fi_writemsg(ep, &writing, FI_FENCE));
    ok(fi_atomic(ep, &buffer, 1, nullptr, link.peer, 16, key, FI_UINT64, FI_SUM, nullptr));
    ok(link.add_one(24, FI_FENCE));

    await("the last has landed", [&] { return read_counter(link.target.word(24)) == 1; });
    for (int i = 0; i < 4; ++i) ASSERT_EQ(link.port.next().error, 0);
    EXPECT_EQ(link.target.word(8), round);
    EXPECT_EQ(link.target.word(16), round);
  }
}

TEST(Fence, WhatWaitsBehindItForAReadFailsWithThatRead) {
  const Link link;
  std::uint64_t word = 0;
  ok(fi_read(link.port.ep(), &word, 8, nullptr, link.peer, 0, link.target.key + 1, nullptr));
  ok(link.add_one(0, FI_FENCE));
  EXPECT_EQ(link.port.next().error, FI_EKEYREJECTED);
  EXPECT_EQ(link.port.next().error, FI_ECANCELED);
  EXPECT_EQ(link.target.word(0), 0U);
}

}  // namespace
}  // namespace stile::test
