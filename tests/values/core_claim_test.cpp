#include "os/core_claim.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "os/thread.hpp"

namespace stile::os {
namespace {

class ACoreClaim : public testing::Test {
 protected:
  void SetUp() override {
    if (allowed_.size() < 2) GTEST_SKIP() << "it needs two cores";
    ASSERT_TRUE(claim_.take());
    ASSERT_EQ(Cores::allowed().size(), 1U);
  }
  void TearDown() override { allowed_.confine_this_thread(); }

  /// What another thread may run on, once it has tried to claim one of these.
  static Cores claimed_among(const Cores& cores, bool succeeds, std::size_t width = 1) {
    Cores got;
    std::jthread([&] {
      cores.confine_this_thread();
      CoreClaim claim;
      EXPECT_EQ(claim.take(width), succeeds);
      got = Cores::allowed();
    }).join();
    return got;
  }

  const Cores allowed_ = Cores::allowed();
  CoreClaim claim_;
};

TEST_F(ACoreClaim, IsOfOneThreadUntilItIsReleased) {
  const Cores ours = Cores::allowed();
  const Cores theirs = claimed_among(allowed_, true);
  EXPECT_EQ((theirs & allowed_).size(), 1U);
  EXPECT_TRUE((theirs & ours).empty());
  claimed_among(ours, false);

  claim_.release();
  EXPECT_EQ(Cores::allowed(), allowed_);
  claimed_among(ours, true);
}

TEST_F(ACoreClaim, IsNotInheritedByAThreadThatItsOwnerStarts) {
  start_thread([&] { EXPECT_EQ(Cores::allowed(), allowed_); }).join();
}

TEST_F(ACoreClaim, LeavesAThreadWhereSomeoneElseHasPutItMeanwhile) {
  const Cores other = claimed_among(allowed_, true);
  other.confine_this_thread();
  claim_.release();
  EXPECT_EQ(Cores::allowed(), other);
}

TEST(AClaimOfSeveralCores, FailsAndConfinesNothingIfTheThreadMayUseFewer) {
  const Cores allowed = Cores::allowed();
  CoreClaim claim;
  EXPECT_FALSE(claim.take(allowed.size() + 1));
  EXPECT_EQ(claim.width(), 0U);
  EXPECT_EQ(Cores::allowed(), allowed);
}

TEST_F(ACoreClaim, OfSeveralCoresSharesNoneWithItsLikeButLeavesEachToBeClaimedAlone) {
  claim_.release();
  ASSERT_TRUE(claim_.take(2));
  const Cores ours = Cores::allowed();
  EXPECT_EQ((ours & allowed_).size(), 2U);
  claimed_among(ours, false, 2);
  claimed_among(ours, true, 1);
  if (allowed_.size() >= 4) {
    EXPECT_TRUE((claimed_among(allowed_, true, 2) & ours).empty());
  }

  claim_.release();
  EXPECT_EQ(Cores::allowed(), allowed_);
  claimed_among(ours, true, 2);
}

}  // namespace
}  // namespace stile::os
