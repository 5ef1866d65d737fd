// What the shipped alerts read is counted for their causes, and for no other.
#include "support/forwarder.hpp"
#include "transfers/sender.hpp"

namespace stile::test {
namespace {

using Alerts = SenderAndReceiver;

TEST_F(Alerts, ARejectedTransferIsCountedOnceByItsCode) {
  const Transfer past_the_end = push_to(receiver.address(), part(0, 32 * kMiB), at(kBytes));
  ASSERT_EQ(outcome_of(past_the_end), Errc::out_of_bounds);
  EXPECT_EQ(sender.snapshot().endpoint_errors[static_cast<std::size_t>(Errc::out_of_bounds)], 1U);
}

TEST_F(Alerts, JunkFromAStrangerThatWasDialledIsNotReportedAsDamage) {
  constexpr std::size_t kGreetingBytes = 8;
  const Forwarder stranger(receiver.address().lanes[0].socket, [](const auto& passage) {
    for (std::size_t at = 0; at < passage.bytes.size() && !passage.outward; ++at) {
      if (passage.offset + at >= kGreetingBytes) passage.bytes[at] = std::byte{0x55};
    }
  });
  Node dialler = must(Node::start({.key = ClusterKey::generate()}));
  Endpoint endpoint = dialler.connect({.lanes = {{stranger.front()}}});
  must(endpoint.ping(Tag{}));
  EXPECT_EQ(next_completion(dialler.completions()).code, Errc::peer_failed);
  const Snapshot snapshot = dialler.snapshot();
  EXPECT_GT(snapshot.counters.damaged_connections, 0U);
  for (const LaneTotals& lane : snapshot.lanes) {
    EXPECT_EQ(lane.changes[static_cast<std::size_t>(LaneEvent::damaged)], 0U);
  }
}

}  // namespace
}  // namespace stile::test
