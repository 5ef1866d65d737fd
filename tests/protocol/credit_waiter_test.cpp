// What a target tells its node's cap on connections about a sender that waits for credit.
#include "protocol/credits/scheduler.hpp"
#include "rigs.hpp"

namespace stile::protocol {
namespace {

struct ContestedLink {
  CreditScheduler scheduler;
};

class ASenderOnAContestedLink : public testing::Test, ContestedLink, public TargetRig {
  CreditLink credit_link(const TargetChannel& /*channel*/) override {
    return {.scheduler = &scheduler};
  }
};

TEST_F(ASenderOnAContestedLink, IsInUseUntilItsNextQuestionIsDue) {
  const wire::Demand demand{.wanted = 100 * kPieceBytes};
  tell(connect(0), forge::frame(wire::FrameType::demand, bytes_of(demand)));
  EXPECT_GT(target.usage().used_at, now + kLapse);
  EXPECT_LT(target.usage().used_at, now + 2 * kLapse);
}

TEST_F(ASenderOnAContestedLink, IsIdleAtOnceIfItHasAskedForNothing) {
  connect(0);
  EXPECT_LE(target.usage().used_at, now);
}

}  // namespace
}  // namespace stile::protocol
