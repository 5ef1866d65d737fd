// Bulk puts leave straight from the caller's memory, and none of it is read after their completion.
#include "support/pair.hpp"

namespace stile::test {
namespace {

class BulkPuts : public PairTest {};

// An older program may ask for its pages to be lent, which would leave them in the sockets.
TEST_F(BulkPuts, ChangedAfterCloseNeverReachATargetThatWakesWhateverZeroCopySays) {
  Node lender = must(Node::start({.zero_copy = ZeroCopy::always}));
  Endpoint peer = lender.connect(endpoint.peer());
  const Bytes source = block(kPieceBytes, 1);
  must(peer.put(source, target.at(kSlot + kPieceBytes), Tag{}));
  ASSERT_EQ(next_completion(lender.completions()).code, Errc::ok);
  target.stop();
  must(peer.put(source, target.at(kSlot)));
  await("the block to leave",
        [&] { return lender.snapshot().counters.payload_bytes == 2 * source.size(); });
  peer.close();
  fill_pattern(source, 2);
  target.resume();
  await("the connections to end", [&] { return target.origins().connections == 0; });
  EXPECT_FALSE(target.holds(kSlot, source.first(64)));
  EXPECT_EQ(target.counters().seals_broken, 0U);
  EXPECT_EQ(lender.snapshot().counters.lent_bytes, 0U);
}

TEST_F(BulkPuts, OfAnySizeAndAlignmentArriveWhole) {
  const Bytes all = block(40 * kMiB, 1);
  std::size_t at = 0;
  for (std::size_t size = 1; at + size <= all.size(); at += size, size += size / 8 + 3) {
    must(endpoint.put(all.subspan(at, size), target.at(kSlot + 5 + at)));
    if (size % 3 == 0) endpoint.fence();
  }
  ASSERT_EQ(flush(), Errc::ok);
  EXPECT_TRUE(target.holds(kSlot + 5, all.first(at)));
  EXPECT_EQ(counters().lanes_replaced, 0U) << "a seal broke";
}

TEST_F(BulkPuts, ThatAreScatteredArriveWhole) {
  constexpr std::size_t kPiece = 5000;
  const Bytes all = block(2000 * kPiece, 1);
  std::vector<Put> puts;
  for (std::size_t piece = 0; piece < 2000; ++piece) {
    const std::size_t at = piece * 7 % 2000 * kPiece;
    puts.push_back({all.subspan(at, kPiece), target.at(kSlot + at)});
  }
  must(endpoint.put(puts));
  ASSERT_EQ(flush(), Errc::ok);
  EXPECT_TRUE(target.holds(kSlot, all));
  EXPECT_EQ(counters().lanes_replaced, 0U) << "a seal broke";
}

}  // namespace
}  // namespace stile::test
