// The same-host mover keeps the promises of every mover, and a few of its own.
#include <gtest/gtest.h>
#include <sys/syscall.h>

#include <bit>

#include "on_one_host.hpp"
#include "os/boot_time.hpp"

namespace stile::movers {
namespace {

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

// Any program may have such a word, and the pid may come to be that program's.
TEST(SameHostMover, NorByAGuardThatItsPeerHasChosen) {
  const OnOneHost ends;
  const auto dialler = ends.dialler();
  const auto listener = ends.listener();
  const std::uint64_t word = 7;
  const Guard chosen{std::bit_cast<std::uint64_t>(&word), word};
  EXPECT_TRUE(listener->handle_message(std::as_bytes(std::span(&chosen, 1))));
  EXPECT_EQ(listener->stage(), Stage::joining);
}

TEST(SameHostMover, NorByItsOwnMessageComingBack) {
  const auto dialler = OnOneHost().dialler();
  const Bytes said = dialler->take_message();
  EXPECT_TRUE(dialler->handle_message(Buffer(said.begin(), said.end())));
  EXPECT_EQ(dialler->stage(), Stage::joining);
}

// A child has a copy of its parent's guard, at the same address.
TEST(PeerProcess, LendsNothingOnceItHasEndedWhoeverHasItsPid) {
  static const std::uint64_t word = 7;
  const Guard guard{std::bit_cast<std::uint64_t>(&word), word};
  auto first =
      std::make_optional<LendingProcess>([](MutableBytes) { return OnOneHost().listener(); });
  const PeerProcess confused(
      ::getpid(), os::File(static_cast<int>(::syscall(SYS_pidfd_open, first->pid(), 0))));
  EXPECT_TRUE(confused.is_lending(guard, true));
  first.reset();
  EXPECT_FALSE(confused.is_lending(guard, true));
}

}  // namespace
}  // namespace stile::movers
