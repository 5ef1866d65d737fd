// The same-host mover keeps the promises of every mover, and a few of its own.
#include "conformance.hpp"

#include <gtest/gtest.h>
#include <sodium.h>

#include "movers/same_host.hpp"
#include "os/boot_time.hpp"

namespace stile::movers {
namespace {

struct OnOneHost {
  OnOneHost() { randombytes_buf(binding.data(), binding.size()); }
  [[nodiscard]] std::unique_ptr<Mover> dialler(MutableBytes /*memory*/ = {}) const {
    return std::make_unique<SameHostMover>(Role::dialler, binding, scratch_owner);
  }
  [[nodiscard]] std::unique_ptr<Mover> listener(MutableBytes /*memory*/ = {}) const {
    return std::make_unique<SameHostMover>(Role::listener, binding, scratch_owner);
  }

  Binding binding{};
};

INSTANTIATE_TYPED_TEST_SUITE_P(SameHost, AnyMover, OnOneHost, );

TEST(SameHostMover, WritesNothingOnceThePullHasExpired) {
  Joined<OnOneHost> pair;
  EXPECT_FALSE(pair.pull(pair.whole_block(), os::boot_time()));
  EXPECT_TRUE(pair.is_blank());
}

TEST(SameHostMover, IsNotOpenedByTheMessagesOfAnotherConnection) {
  const OnOneHost ours;
  const OnOneHost another;
  const auto dialler = another.dialler();
  const auto listener = ours.listener();
  EXPECT_TRUE(listener->handle_message(dialler->take_message()));
  EXPECT_TRUE(dialler->handle_message(listener->take_message()));
  EXPECT_EQ(listener->stage(), Stage::joining);
  EXPECT_EQ(dialler->stage(), Stage::joining);
}

TEST(SameHostMover, NorByItsOwnMessageComingBack) {
  const auto dialler = OnOneHost().dialler();
  const Bytes said = dialler->take_message();
  EXPECT_TRUE(dialler->handle_message(Buffer(said.begin(), said.end())));
  EXPECT_EQ(dialler->stage(), Stage::joining);
}

}  // namespace
}  // namespace stile::movers
