// Promise 9 while the process that an endpoint has left is still alive.
#include "support/pair.hpp"

namespace stile::test {
namespace {

class Takeover : public PairTest {
 protected:
  Takeover() { use_lanes(); }

  /// The old process has the put in its socket, and has not read it.
  void leave_a_put_in_doubt() {
    target.stop();
    Counters before = counters();
    hand_off(block(kKiB, 1), kSlot);
    await("the put leaves, and is overdue", [&] {
      const Counters now = counters();
      if (now.payload_bytes == before.payload_bytes) {
        before = now;
        return false;
      }
      // On a busy machine the probes can leave ahead of the put. The fallback is dialled after
      // them.
      return now.control_frames > before.control_frames ||
             state().lanes.back().state != LaneState::idle;
    });
    must(endpoint.redirect(successor.address()));
    must(endpoint.reset(Tag{1}));
    must(endpoint.add(successor.at(kCounter), 1, Tag{2}));
    await("new work flows", [&] { return successor.counter(kCounter) == 1; });
  }

  PeerProcess successor;
};

TEST_F(Takeover, APutInDoubtNeverLandsOnceAnotherProcessHasCompletedTheReset) {
  leave_a_put_in_doubt();
  const Completion reset = next();
  EXPECT_EQ(reset.code, Errc::ok);
  EXPECT_EQ(reset.value, successor.at(0).owner);
  EXPECT_EQ(next().code, Errc::ok);

  target.resume();
  await("it has read all that it had", [&] { return target.origins().connections == 0; });
  EXPECT_TRUE(untouched(target.bytes(0, kSlot + kKiB)));
  EXPECT_TRUE(untouched(successor.bytes(kSlot, kKiB)));
}

TEST_F(Takeover, AnotherEndpointOfTheNodeGoesOnWithTheOldProcess) {
  Endpoint sibling = origin.connect(target.address());
  must(sibling.ping(Tag{}));
  ASSERT_EQ(next().code, Errc::ok);
  leave_a_put_in_doubt();
  ASSERT_EQ(next().code, Errc::ok);
  ASSERT_EQ(next().code, Errc::ok);

  const Bytes later = block(kKiB, 2);
  target.resume();
  must(sibling.put(later, target.at(kSlot), Tag{}));
  EXPECT_EQ(next().code, Errc::ok);
  sibling.close();
  await("it has read all that it had", [&] { return target.origins().connections == 0; });
  EXPECT_TRUE(target.holds(kSlot, later));
  EXPECT_EQ(target.counter(kCounter), 0U);
}

TEST_F(Takeover, AHandleOfAnotherProcessIsNotSentAndTheErrorSaysWhy) {
  RemoteAddress foreign = target.at(kCounter);  // Its key would work there.
  foreign.owner = successor.at(0).owner;
  must(endpoint.add(foreign, 1, Tag{}));
  EXPECT_EQ(next().code, Errc::bad_key);
  EXPECT_NE(endpoint.error().value_or(Error(Errc::ok)).message().find("another process"),
            std::string::npos);
  EXPECT_EQ(target.counter(kCounter), 0U);
}

}  // namespace
}  // namespace stile::test
