// TCP's word keeps a peer from failing, but only behind a queue that no answer could pass in time.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

constexpr Duration kVerdict = kPeerDeadline + kLastAnswer;

class ADeepQueue : public testing::Test, public OriginRig {
 protected:
  ADeepQueue() {
    connect();
    challenged = false;
    add(1);
    send();
  }

  /// How long the work waits, if TCP has that round trip and delivers for so long.
  Duration time_to_fail(Duration round_trip, Duration delivers_for, Duration deviation = {}) {
    static TcpState tcp;
    const Instant began = now;
    for (; !origin.failure(); run()) {
      now += 1ms;
      const Duration since_delivery = std::max(now - began - delivers_for, Duration::zero());
      const auto packets = static_cast<std::uint16_t>(1 + (now - began - since_delivery) / 1ms);
      tcp = {round_trip, peer_retransmits ? (now - began) % 750ms : since_delivery, deviation,
             packets};
      if (now >= watch.deadline()) std::ignore = watch.poll(now);
      origin.heed_deep_queues([](const OriginChannel&) { return tcp; }, now);
      origin.heed_watch(now);
      origin.handle_timeout(now);
    }
    return now - began;
  }

  bool peer_retransmits = false;
};

TEST_F(ADeepQueue, FailsNoPeerUntilTcpHasDeliveredNothingForTwoSeconds) {
  EXPECT_EQ(time_to_fail(2s, 5s), 5s + kVerdict);
}

TEST_F(ADeepQueue, PutsNothingOffIfTheHostIsDead) {
  EXPECT_EQ(time_to_fail(2s, 0s), kVerdict);
}

TEST_F(ADeepQueue, IsNotShownByOneLateAcknowledgement) {
  const Duration late =
      4s;  // TCP adds an eighth of it to the mean, and a quarter to the deviation.
  EXPECT_EQ(time_to_fail(late / 8, 800ms, late / 4), kVerdict);
}

// An earlier outage has held up the handshake, which is most of what TCP has measured.
TEST_F(ADeepQueue, IsNotCrossedByWhatThePeerRetransmitsInAnOutageOneWay) {
  peer_retransmits = true;
  EXPECT_EQ(time_to_fail(800ms, 0s, 500ms), kVerdict);
}

TEST_F(ADeepQueue, IsNoExcuseForEver) {
  EXPECT_LE(time_to_fail(2s, 1h), kProgressDeadline + kSlowestTick);
}

TEST_F(ADeepQueue, IsNeededOrTheKernelWouldAnswerForAStoppedProcess) {
  EXPECT_EQ(time_to_fail(300ms, 5s), kVerdict);
}

}  // namespace
}  // namespace stile::protocol
