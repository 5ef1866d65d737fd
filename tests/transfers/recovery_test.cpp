// What uses up a transfer's deadline, and what gives it back.
#include "handoff/recovery.hpp"

#include <thread>

#include "handoff/feeder.hpp"
#include "handoff/gated_transfers.hpp"
#include "node/node_core.hpp"
#include "transfers/sender.hpp"

namespace stile::test {
namespace {

using handoff::Job;
using handoff::Recovery;
using testing::ElementsAre;

TEST(ARecovery, CountsAStallForAsLongAsItLasted) {
  EXPECT_EQ(Recovery().assess(Errc::peer_failed, {}).silence, 2s);
  EXPECT_EQ(Recovery().assess(Errc::peer_failed, {.has_stalled = true}).silence, 30s);
}

TEST(ARecovery, GivesUpOnAPathThatAlwaysBreaksWithinOneBatch) {
  Recovery recovery;
  EXPECT_FALSE(recovery.assess(Errc::peer_failed, {}).has_moved);
  std::uint32_t advances = 1;
  while (advances < 100 && recovery.assess(Errc::peer_failed, {.advances = advances}).has_moved)
    ++advances;
  EXPECT_EQ(advances, 17U);
  recovery.forget_attempts();
  EXPECT_TRUE(recovery.assess(Errc::peer_failed, {.advances = ++advances}).has_moved);
}

TEST(ARecovery, StartsAfreshOnceForEachPresumedSuccessor) {
  Recovery recovery;
  EXPECT_EQ(recovery.assess(Errc::peer_restarted, {.presumed = 1}).code, Errc::peer_failed);
  EXPECT_EQ(recovery.assess(Errc::peer_restarted, {.presumed = 1}).code, Errc::peer_restarted);
  EXPECT_TRUE(recovery.assess(Errc::peer_restarted, {.presumed = 2}).starts_afresh);
}

/// On a real endpoint, but on a clock that the test moves.
struct ARecoveringFeeder : SenderAndReceiver {
  ~ARecoveringFeeder() override { feeder.close(); }

  Transfer add(Duration deadline, std::size_t size_bytes) {
    auto job = std::make_shared<Job>();
    job->deadline = deadline;
    job->pages = must(handoff::PageMap::make(handoff::Direction::push, Pages(part(0, size_bytes)),
                                             {at(0), size_bytes}));
    feeder.add(job, now);
    last = job;
    return Transfer(job);
  }
  Completion send() {
    feeder.feed(now);
    return next_completion(sender.completions());
  }
  /// Whatever it has really done, the endpoint says that the peer was silent.
  void fail_next() {
    const std::uint64_t tag = send().tag;
    feeder.handle_completion({.tag = tag, .code = Errc::peer_failed}, now += 2s);
  }
  void let_pass(Duration time) {
    for (const Instant end = now + time; now < end;) feeder.handle_timeout(now += Recovery::kTick);
  }

  Instant now{1h};
  std::shared_ptr<Job> last;
  handoff::Feeder::Shared shared{.failed_writes =
                                     &node::NodeCore::of(sender).context->failed_writes};
  handoff::Feeder feeder{sender.connect(receiver.address(), sender.completions(), Refusals::soft),
                         receiver.incarnation(), shared};
};

TEST_F(ARecoveringFeeder, DoesNotAddUpOutagesBetweenWhichPiecesHaveLanded) {
  const Transfer transfer = add(5s, kMiB);
  for (int outage = 0; outage < 3; ++outage) {
    fail_next();
    let_pass(2s);
    ASSERT_EQ(transfer.state(), TransferState::retrying);
    feeder.handle_completion(send(), now);  // The reset's.
  }
  feeder.handle_completion(send(), now);
  EXPECT_THAT(transfer.wait(0s), Succeeds());
}

TEST_F(ARecoveringFeeder, EndsEachTransferAtItsOwnDeadlineWheneverItBegan) {
  const Transfer first = add(9s, 8);
  fail_next();
  let_pass(1s);
  const Transfer endless = add(Duration::max(), 8);
  const Transfer second = add(3s, 8);
  let_pass(3s - Recovery::kTick);
  EXPECT_FALSE(second.done());
  let_pass(Recovery::kTick);
  EXPECT_TRUE(second.done());
  let_pass(3s - Recovery::kTick);
  EXPECT_FALSE(first.done());
  let_pass(Recovery::kTick);
  EXPECT_TRUE(first.done());
  EXPECT_FALSE(endless.done());
}

using ARecoveringFeederTimed = ARecoveringFeeder;

TEST_F(ARecoveringFeederTimed, DoesNotVisitTheTransfersThatWait) {
  add(1h, 8);
  fail_next();
  const auto began = Clock::now();
  for (int count = 0; count < 50'000; ++count) add(1h, 8);
  const auto added = Clock::now();
  let_pass(1000 * Recovery::kTick);
  EXPECT_LT(Clock::now() - added, added - began);
}

TEST_F(ARecoveringFeederTimed, GoesOnCountingASilenceInWhichATransferIsAbandoned) {
  const Transfer other = add(2s, 8);
  must(sender.inject(kStallEverything));
  add(1h, 8);
  feeder.feed(now);
  await("some silence", [&] { return sender.snapshot().endpoints.front().queued_operations > 0; });
  std::this_thread::sleep_for(1s);
  feeder.abandon(*last, now += 2s);
  for (int count = 0; count < 2; ++count)
    feeder.handle_completion(next_completion(sender.completions()), now);
  ASSERT_LT(feeder.deadline(), now + 1900ms);
  feeder.handle_timeout(feeder.deadline());
  EXPECT_EQ(code_of(other.wait(0s)), Errc::peer_failed);
}

TEST_F(ARecoveringFeeder, EndsATransferThatIsCancelledDuringAResetWithItsNotificationInDoubt) {
  const Transfer sibling = add(1h, 8);
  const std::shared_ptr<Job> abandoned = last;
  feeder.feed(now);
  const auto job = std::make_shared<Job>();
  job->deadline = 1h;
  job->notification = {std::byte{'!'}};
  job->serial = 1;  // As an earlier reset leaves one whose notification was in flight.
  feeder.add(job, now);
  feeder.abandon(*abandoned, now);
  feeder.cancel(*job);
  for (int count = 0; count < 2; ++count)
    feeder.handle_completion(next_completion(sender.completions()), now);
  EXPECT_TRUE(sibling.done());
  feeder.handle_completion(send(), now);
  EXPECT_TRUE(Transfer(job).done());
}

struct AGatedTransfer : SenderAndReceiver {
  Transfer push_gated(std::chrono::nanoseconds deadline) {
    return must(handoff::GatedTransfers::push(transfers, receiver.address(), Pages(part(0, 8)),
                                              {at(0), 8}, notifying("landed", deadline)));
  }
};

TEST_F(AGatedTransfer, SendsNothingUntilItIsOpenedEvenAfterAnOutage) {
  const Transfer transfer = push_gated(1h);
  ASSERT_EQ(outcome_of(push(8, 8, {.deadline = 1h})), Errc::ok);
  must(sender.inject(kStallEverything));
  await_state(transfer, TransferState::retrying);
  sender.clear_faults();
  await_state(transfer, TransferState::held);
  ASSERT_EQ(outcome_of(push(8, 8, {.deadline = 1h})), Errc::ok);
  EXPECT_TRUE(untouched(Bytes(memory).first(8)));
  handoff::GatedTransfers::open(transfer);
  EXPECT_EQ(outcome_of(transfer), Errc::ok);
  EXPECT_THAT(take_notifications(), ElementsAre("landed"));
}

using ATypedAddress = Sender;

TEST_F(ATypedAddress, LeadsNotificationsToASuccessorThatKeptOnlyItsFirstPort) {
  std::optional<Node> peer = must(Node::start(config_for(private_lanes(4))));
  const Address typed{peer->address().lanes};
  const auto notify = [&] {
    return outcome_of(must(transfers.push(typed, {}, {}, notifying("", 1h))));
  };
  ASSERT_EQ(notify(), Errc::ok);
  Address next = typed;
  for (std::size_t at = 1; at < next.lanes.size(); ++at) next.lanes[at].socket.port = 0;
  peer.reset();
  peer = must(Node::start(config_for(next)));
  EXPECT_EQ(notify(), Errc::peer_restarted);
  EXPECT_EQ(notify(), Errc::ok);
  EXPECT_EQ(peer->notifications().size(), 1U);
}

}  // namespace
}  // namespace stile::test
