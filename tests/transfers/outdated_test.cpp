// Work for a node of 0.3 fails with the step to take, however long its deadline.
#include "stile/outbox.hpp"
#include "support/outdated_node.hpp"
#include "transfers/sender.hpp"

namespace stile::test {
namespace {

constexpr const char* kStep = "upgrade through 0.4";

struct AnOutdatedPeer : SenderAndReceiver {
  AnOutdatedPeer() { make_outdated(receiver); }
};

TEST_F(AnOutdatedPeer, FailsATransferWhateverItsDeadline) {
  EXPECT_THAT(push(0, 8, {.deadline = 1h}).wait(kPatience),
              FailsWith(Errc::invalid_argument, kStep));
  EXPECT_TRUE(untouched(Bytes(memory).first(8)));
}

TEST_F(AnOutdatedPeer, FailsABlockWhateverItsDeadline) {
  Outbox outbox = must(Outbox::open(sender, receiver.address(), {.deadline = 1h}));
  must(outbox.send(part(0, 8)));
  EXPECT_THAT(outbox.flush(kPatience), FailsWith(Errc::invalid_argument, kStep));
}

}  // namespace
}  // namespace stile::test
