// Which flushes hear of a block's failure.
#include "handoff/inbox/outgoing_blocks.hpp"
#include "inbox/boxes.hpp"

namespace stile::test {
namespace {

struct Flushes : testing::Test {
  std::shared_ptr<handoff::OutgoingBlock> send() {
    auto parcel = std::make_shared<handoff::OutgoingBlock>();
    parcels.add(parcel);
    return parcel;
  }
  Errc end(handoff::Flush& flush) {
    const Errc code = code_of(parcels.report_to(flush));
    parcels.forget(flush);
    return code;
  }

  node::Tally::Work tally;
  handoff::OutgoingBlocks parcels{tally, nullptr};
  handoff::Flush first;
  handoff::Flush second;
};

TEST_F(Flushes, ThatWaitForABlockAllHearOfItsFailure) {
  const auto parcel = send();
  parcels.begin(first);
  parcels.begin(second);
  parcels.fail(*parcel, Error(Errc::peer_failed));
  EXPECT_EQ(end(first), Errc::peer_failed);
  EXPECT_EQ(end(second), Errc::peer_failed);
  parcels.begin(first);
  EXPECT_EQ(end(first), Errc::ok);
}

TEST_F(Flushes, LeaveALaterBlocksFailureToALaterFlush) {
  const auto parcel = send();
  parcels.begin(first);
  parcels.fail(*parcel, Error(Errc::peer_failed));
  parcels.fail(*send(), Error(Errc::not_found));
  EXPECT_EQ(end(first), Errc::peer_failed);
  parcels.begin(second);
  EXPECT_EQ(end(second), Errc::not_found);
}

}  // namespace
}  // namespace stile::test
