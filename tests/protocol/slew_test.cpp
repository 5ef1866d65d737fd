// Leases, while time daemons slew both clocks as far as Linux lets them.
#include <gtest/gtest.h>

#include <cmath>

#include "protocol/lease.hpp"

namespace stile::protocol {
namespace {

constexpr double kSlow = 1 - 0.1005;
constexpr double kFast = 1 + 0.1005;
constexpr Instant kStart{1h};

/// The parameter is the rate of the target's clock, by the origin's.
class Slew : public testing::TestWithParam<double> {
 protected:
  Slew() { lease_.handle_clock(target_clock(now_), now_); }

  [[nodiscard]] static Duration target_clock(Instant at) {
    return 100h + Duration(std::llround(static_cast<double>((at - kStart).count()) * GetParam()));
  }

  Instant now_ = kStart;
  LeaseGrantor lease_;
};

TEST_P(Slew, ABusyEndpointsWritesExpireInTimeAndNotBeforeTheyArrive) {
  for (; now_ < kStart + 1h; now_ += kHeartbeat) {
    const Duration deadline = lease_.grant(now_);
    ASSERT_GT(deadline, target_clock(now_) + 1600ms);
    ASSERT_LE(deadline, target_clock(lease_.expires_at()));
    ASSERT_LE(lease_.expires_at(), now_ + 2065ms);
    lease_.handle_clock(target_clock(now_), now_);
  }
}

TEST_P(Slew, AnIdleEndpointsWritesExpireInTimeToo) {
  for (; now_ < kStart + 1h; now_ += 1s) {
    const Duration deadline = lease_.grant(now_);
    ASSERT_LE(deadline, target_clock(lease_.expires_at()));
  }
}

INSTANTIATE_TEST_SUITE_P(Rates, Slew, testing::Values(kSlow / kFast, kSlow, 1.0, kFast / kSlow));

TEST(Lease, IsLongEnoughForAsLongAsAnIdleEndpointSendsWithoutAsking) {
  LeaseGrantor lease;
  lease.handle_clock(100h, kStart);
  const Duration idle = Tuning().session_trusted;
  EXPECT_GE(lease.grant(kStart + idle), 100h + idle + 500ms);
}

}  // namespace
}  // namespace stile::protocol
