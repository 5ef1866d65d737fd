// Promise 11, and promise 6 for a receiver that does not read, on real sockets.
#include <poll.h>

#include "nodes.hpp"

namespace stile::test {
namespace {

struct Notifying : TwoNodes {
  [[nodiscard]] Notification receive() const { return must(notifications.receive(kPatience)); }
  [[nodiscard]] bool is_readable() const {
    pollfd watched{.fd = must(notifications.descriptor()), .events = POLLIN, .revents = 0};
    return ::poll(&watched, 1, 0) == 1;
  }

  /// More than the receiver takes from one endpoint. The last is tagged.
  static constexpr std::uint64_t kFlood = 3000;
  void flood() {
    std::array<std::uint64_t, kMaxNotificationBytes / 8> words{};
    for (std::uint64_t& number = words[0]; number < kFlood; ++number) {
      must(endpoint.notify(std::as_bytes(std::span(words)),
                           number + 1 == kFlood ? OptionalTag(Tag{}) : std::nullopt));
    }
    await("a hold", [&] { return sender.snapshot().endpoints.at(0).held == Held::by_target; });
  }
};

TEST_F(Notifying, NamesTheSenderAndCopiesTheBytes) {
  for (const std::size_t size : {std::size_t{0}, std::size_t{9}, kMaxNotificationBytes}) {
    must(endpoint.notify(pattern(size, 7)));
    const Notification note = receive();
    EXPECT_EQ(note.data, pattern(size, 7));
    EXPECT_EQ(note.sender, sender.address());
    EXPECT_EQ(note.sender.incarnation, sender.incarnation());
    EXPECT_EQ(note.sender, sender.address());
  }
  EXPECT_THAT(endpoint.notify(pattern(kMaxNotificationBytes + 1, 7)),
              FailsWith(Errc::invalid_argument, "4096"));
  EXPECT_FALSE(notifications.poll());
  EXPECT_EQ(code_of(notifications.receive(1ms)), Errc::try_again);
}

TEST_F(Notifying, TheDescriptorIsReadableJustWhileOneWaits) {
  EXPECT_FALSE(is_readable());
  must(endpoint.notify({}));
  must(endpoint.notify({}, Tag{}));
  ASSERT_TRUE(next().ok());
  for (std::size_t left = 2; left > 0; --left) {
    EXPECT_EQ(notifications.size(), left);
    EXPECT_TRUE(is_readable());
    EXPECT_TRUE(notifications.poll());
  }
  EXPECT_FALSE(is_readable());
}

TEST_F(Notifying, WhatHadArrivedOutlivesTheNodeWhoseEndWakesASleeper) {
  must(endpoint.notify(bytes_of(5), Tag{}));
  ASSERT_TRUE(next().ok());
  const std::jthread reader([&] {
    EXPECT_EQ(number_in(receive().data), 5U);
    EXPECT_EQ(code_of(notifications.receive(kPatience)), Errc::closed);
  });
  receiver.reset();
  EXPECT_TRUE(is_readable());
}

TEST_F(Notifying, EachComesOnceInOrderAndAfterItsBlockWhileLanesFail) {
  constexpr std::size_t kBytes = 2 * kPieceBytes;
  const std::uint64_t count = source.size() / kBytes;
  for (std::uint64_t sent = 0, received = 0; received < count; ++received) {
    for (; sent < std::min(count, received + 8); ++sent) {
      must(endpoint.put(ConstBytes(source).subspan(sent * kBytes, kBytes), at(sent * kBytes)));
      must(endpoint.notify(bytes_of(sent)));
      perhaps_break_a_lane();
    }
    ASSERT_EQ(number_in(receive().data), received);
    ASSERT_TRUE(same(ConstBytes(memory).subspan(received * kBytes, kBytes),
                     ConstBytes(source).subspan(received * kBytes, kBytes)));
  }
  must(endpoint.flush(Tag{}));
  EXPECT_TRUE(next().ok());
  EXPECT_FALSE(notifications.poll());
  EXPECT_GT(sender.snapshot().counters.reissued_operations, 0U);
}

TEST_F(Notifying, AReceiverThatDoesNotReadHoldsItsSenderPastTheDeadlineAndLosesNothing) {
  flood();
  await("a long hold", [&] { return sender.snapshot().endpoints.at(0).held_for > 2500ms; });
  EXPECT_FALSE(endpoint.error());
  EXPECT_LE(notifications.size() * kMaxNotificationBytes, 8 * kMiB + 64 * kKiB);
  for (std::uint64_t number = 0; number < kFlood; ++number)
    ASSERT_EQ(number_in(receive().data), number);
  EXPECT_TRUE(next().ok());
}

TEST_F(Notifying, OneSendersFloodDoesNotHoldAnother) {
  flood();
  Endpoint other = sender.connect(receiver->address());
  must(other.notify({}, Tag{7}));
  EXPECT_EQ(next().tag, 7U);
}

TEST_F(Notifying, AHeldSendersOwnQueueIsBounded) {
  flood();
  std::size_t accepted = 0;
  Status status;
  while ((status = endpoint.notify(ConstBytes(source).first(kMaxNotificationBytes)))) ++accepted;
  EXPECT_EQ(code_of(status), Errc::try_again);
  EXPECT_LE(accepted * kMaxNotificationBytes, 16 * kMiB);
}

TEST_F(Notifying, AResetCancelsThoseThatAreHeld) {
  flood();
  const std::size_t arrived = notifications.size();
  must(endpoint.reset(Tag{}));
  EXPECT_EQ(next().code, Errc::cancelled);
  EXPECT_EQ(next().code, Errc::ok);
  must(endpoint.notify(bytes_of(kFlood)));
  for (std::uint64_t number = 0; number < arrived; ++number)
    ASSERT_EQ(number_in(receive().data), number);
  EXPECT_EQ(number_in(receive().data), kFlood);
}

TEST_F(Notifying, AHeldSenderLearnsThatItsReceiverHasGone) {
  flood();
  receiver.reset();
  EXPECT_EQ(next().code, Errc::peer_failed);
}

TEST_F(Notifying, EndpointsThatComeAndGoCannotOverfillTheQueue) {
  const Call longest{Service::notifications, ConstBytes(source).first(kMaxNotificationBytes)};
  for (int round = 0; round < 16; ++round) {
    Endpoint passing = sender.connect(receiver->address());
    for (int count = 0; count < 8 + (2048 >> round); ++count) must(passing.call(longest));
    must(passing.call(longest, Tag{}));
    EXPECT_EQ(static_cast<Errc>(next().value), Errc::try_again);
  }
  EXPECT_LE(notifications.size() * kMaxNotificationBytes, 16 * kMiB);
  must(endpoint.notify({}, Tag{}));
  await("a hold", [&] { return sender.snapshot().endpoints.at(0).held == Held::by_target; });
  while (notifications.poll()) continue;
  EXPECT_TRUE(next().ok());
}

}  // namespace
}  // namespace stile::test
