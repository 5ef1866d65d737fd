// How long a cold endpoint's fallback waits for fabric lanes that are still connecting.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

constexpr unsigned kFallback = 3;

/// All four lanes have been dialled, and none has answered.
class Grace : public testing::Test, public OriginRig {
 protected:
  Grace() {
    answer_datagrams(1U << kFallback);
    add(1);
    send();
    advance(5ms);
    answer_datagrams({});
  }
};

TEST_F(Grace, AFabricLaneThatIsWelcomedJustAfterTheFallbackGetsTheWork) {
  tell(kFallback, forge::welcome());
  EXPECT_THAT(take_sent(), IsEmpty());
  tell(0, forge::welcome());
  EXPECT_THAT(lane(0).take().sequences(), ElementsAre(1));
}

TEST_F(Grace, AFallbackWhoseHandshakeWasHeldUpDoesNotWaitTwiceAsLongAgain) {
  OriginEnd& fallback = lane(kFallback);
  advance(900ms);
  tell(fallback, forge::welcome());
  EXPECT_THAT(fallback.take().sequences(), ElementsAre(1));
}

}  // namespace
}  // namespace stile::protocol
