// A fabric that answers every probe and passes no data, as with a broken MTU.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

constexpr unsigned kFallback = 3;

class Distrust : public testing::Test, public OriginRig {
 protected:
  /// Lane 0 has a put, and the fallback has just been brought in for it.
  Distrust() {
    connect();
    put(0, 'a');
    send();
    EXPECT_THAT(lane(0).take().sequences(), ElementsAre(1));
    keep_answering_for(kPeerDeadline + 2 * kSlowestTick);
  }

  void keep_answering_for(Duration time) {
    for (const Instant until = now + time; now < until;) {
      advance(100us);
      for (OriginEnd& end : ends) {
        if (end.is_closed()) continue;
        if (!end.channel->is_up()) tell(end, forge::welcome());
        if (end.channel->probe.composed_at() != kNever) tell(end, forge::report(1_s, {0, 0, 0, 0}));
      }
    }
  }
};

TEST_F(Distrust, LeavesTheFabricWhatTheFallbackCannotTake) {
  kill(lane(kFallback));
  kill(lane(0));
  EXPECT_THAT(take_sent(), ElementsAre(1));
}

TEST_F(Distrust, WhenItEndsTheFabricIsAskedForWhatTheFallbackMayHaveBeenBringing) {
  tell(0, forge::ack(2_s));
  advance(4s);
  lane(1).take();
  add(1);
  send();
  ASSERT_TRUE(lane(kFallback).is_closed());
  EXPECT_THAT(lane(1).take().types, testing::Contains(wire::FrameType::probe));
}

}  // namespace
}  // namespace stile::protocol
