// A feeder on a real endpoint, but on a clock that the test moves.
#include "handoff/feeder.hpp"

#include "node/node_core.hpp"
#include "transfers/sender.hpp"

namespace stile::test {
namespace {

using handoff::Feeder;
using handoff::Job;
using testing::ElementsAre;
using testing::IsEmpty;

struct AFeeder : SenderAndReceiver {
  ~AFeeder() override { feeder.close(); }

  std::shared_ptr<Job> start_push(Duration deadline, std::size_t offset, std::size_t size_bytes) {
    auto job = std::make_shared<Job>();
    job->deadline = deadline;
    job->pages = must(handoff::PageMap::make(handoff::Direction::push, Pages(part(0, size_bytes)),
                                             {at(offset), size_bytes}));
    feeder.add(job, now);
    feeder.feed(now);
    return job;
  }

  /// Returns after the endpoint's first completion.
  std::shared_ptr<Job> run_push(Duration deadline) {
    auto job = start_push(deadline, 0, 8);
    const Completion completion = next_completion(sender.completions());
    now += completion.ok() ? 0s : 2s;
    feeder.handle_completion(completion, now);
    return job;
  }

  /// Its first batch is refused, and the endpoint then fails with the others.
  std::shared_ptr<Job> run_refused_push_into_an_outage(Duration deadline) {
    auto job = start_push(deadline, kBytes, 2 * handoff::kBatchWeight);
    feeder.handle_completion(next_completion(sender.completions()), now);
    EXPECT_GT(job->in_flight, 0U);
    now += 2s;
    while (job->in_flight > 0) {
      const Completion lost{.tag = next_completion(sender.completions()).tag,
                            .code = Errc::peer_failed};
      feeder.handle_completion(lost, now);
    }
    return job;
  }

  Instant now{1h};
  Feeder::Shared shared{.failed_writes = &node::NodeCore::of(sender).context->failed_writes};
  Feeder feeder{sender.connect(receiver.address(), sender.completions(), Refusals::soft),
                receiver.incarnation(), shared};
};

TEST_F(AFeeder, LapsesAfterAMinuteUnlessAWriteIsInDoubt) {
  EXPECT_FALSE(run_push(2s)->error);
  EXPECT_FALSE(feeder.has_lapsed(now + 59s));
  EXPECT_TRUE(feeder.has_lapsed(now + 1min));
  must(sender.inject(kStallEverything));
  EXPECT_TRUE(run_push(2s)->error);
  EXPECT_FALSE(feeder.has_lapsed(now + 59min));
  EXPECT_TRUE(feeder.has_lapsed(now + 1h));
}

TEST_F(AFeeder, ThatIsLetGoLapsesAtOnceUnlessAWriteIsInDoubt) {
  EXPECT_FALSE(run_push(2s)->error);
  feeder.lapse_if_idle();
  EXPECT_TRUE(feeder.has_lapsed(now));
  must(sender.inject(kStallEverything));
  EXPECT_TRUE(run_push(2s)->error);
  feeder.lapse_if_idle();
  EXPECT_FALSE(feeder.has_lapsed(now + 59min));
}

TEST_F(AFeeder, KeepsADeadlineToTheTickAndDoesNotCountItsOwnPause) {
  must(sender.inject(kStallEverything));
  const auto job = run_push(5s);
  feeder.handle_timeout(now += 1h);
  const Instant woke_at = now;
  while (job->state == TransferState::retrying) feeder.handle_timeout(now = feeder.deadline());
  EXPECT_EQ(now - woke_at, 2900ms);
  EXPECT_EQ(code_of(Transfer(job).wait(0s)), Errc::peer_failed);
}

TEST_F(AFeeder, GivesARefusalThatMetAnOutageOnceThePeerIsBack) {
  const Transfer transfer(run_refused_push_into_an_outage(1h));
  ASSERT_EQ(transfer.state(), TransferState::retrying);
  feeder.feed(now);
  feeder.handle_completion(next_completion(sender.completions()), now);
  EXPECT_EQ(code_of(transfer.wait(0s)), Errc::out_of_bounds);
}

/// A long push has been cut short for an abandoned one, and is on its way again with another.
struct ASecondAbandon : AFeeder {
  ASecondAbandon() {
    feeder.abandon(*start_push(1h, 0, 8), now);
    while (long_push->in_flight > 0) step();
    sender.clear_faults();
    step();  // The short push,
    step();  // and the reset.
    must(sender.inject(kStallEverything));
    feeder.feed(now);
    second = start_push(1h, 0, 8);
    feeder.abandon(*second, now);
    feeder.feed(now);
  }

  void step() { feeder.handle_completion(next_completion(sender.completions()), now); }
  std::shared_ptr<Job> start_long_push() {
    EXPECT_FALSE(run_push(1h)->error);
    must(sender.inject(kStallEverything));
    return start_push(1h, 0, 2 * handoff::kBatchWeight);
  }

  std::shared_ptr<Job> long_push = start_long_push();
  std::shared_ptr<Job> second;
};

TEST_F(ASecondAbandon, DoesNotCutTheSameBatchesShortAgain) {
  sender.clear_faults();
  while (long_push->in_flight > 0) step();
  EXPECT_EQ(long_push->landed_bytes, 2 * handoff::kBatchWeight);
}

TEST_F(ASecondAbandon, WaitsOnlyASecondForBatchesThatStandStill) {
  EXPECT_EQ(feeder.deadline(), now + 1s);
  feeder.feed(now += 1s);
  while (second->in_flight > 0) step();
  EXPECT_EQ(code_of(Transfer(second).wait(0s)), Errc::cancelled);
}

TEST_F(AFeeder, DoesNotCallSuchATransferRefusedIfItIsAbandoned) {
  const auto job = run_refused_push_into_an_outage(1h);
  ASSERT_NE(job->feeder, nullptr);
  feeder.abandon(*job, now);
  EXPECT_EQ(code_of(Transfer(job).wait(0s)), Errc::cancelled);
}

TEST_F(AFeeder, LeavesSuchATransferInDoubtAtItsDeadline) {
  const Transfer transfer(run_refused_push_into_an_outage(5s));
  const Instant failed_at = now;
  while (!transfer.done()) feeder.handle_timeout(now = feeder.deadline());
  EXPECT_EQ(now - failed_at, 3s);
  EXPECT_EQ(code_of(transfer.wait(0s)), Errc::peer_failed);
}

TEST_F(AFeeder, LeavesSuchATransferInDoubtAtOnceIfItIsCancelled) {
  const auto job = run_refused_push_into_an_outage(1h);
  ASSERT_NE(job->feeder, nullptr);
  feeder.cancel(*job);
  EXPECT_EQ(code_of(Transfer(job).wait(0s)), Errc::peer_failed);
}

/// Its pages and its notification are one batch. The test has that batch's completion.
struct AShortPushThatNotifies : AFeeder {
  static constexpr std::size_t kSize = 2 * kMiB;

  void start(std::size_t offset = 0) {
    must(Transfer(run_push(1h)).wait(0s));
    job->deadline = 1h;
    job->notification = {std::byte{'!'}};
    job->pages = must(handoff::PageMap::make(handoff::Direction::push, Pages(part(0, kSize)),
                                             {at(offset), kSize}));
    feeder.add(job, now);
  }
  Completion send() {
    feeder.feed(now);
    return next_completion(sender.completions());
  }
  void lose(const Completion& completion) {
    feeder.handle_completion({.tag = completion.tag, .code = Errc::peer_failed}, now += 2s);
  }
  Errc run_to_its_end() {
    while (!transfer.done()) feeder.handle_completion(send(), now);
    return code_of(transfer.wait(0s));
  }

  std::shared_ptr<Job> job = std::make_shared<Job>();
  Transfer transfer{job};
};

TEST_F(AShortPushThatNotifies, TakesOneRoundTrip) {
  start();
  feeder.handle_completion(send(), now);
  EXPECT_EQ(code_of(transfer.wait(0s)), Errc::ok);
  EXPECT_THAT(take_notifications(), ElementsAre("!"));
  EXPECT_TRUE(has_landed(0, kSize));
}

TEST_F(AShortPushThatNotifies, IsNotAnnouncedIfItIsRefused) {
  start(kBytes - kSize + 1);
  EXPECT_EQ(run_to_its_end(), Errc::out_of_bounds);
  EXPECT_THAT(take_notifications(), IsEmpty());
}

TEST_F(AShortPushThatNotifies, SucceedsIfItIsCancelledAfterItHasLeft) {
  start();
  const Completion answer = send();
  feeder.cancel(*job);
  feeder.handle_completion(answer, now);
  EXPECT_EQ(code_of(transfer.wait(0s)), Errc::ok);
  EXPECT_THAT(take_notifications(), ElementsAre("!"));
}

TEST_F(AShortPushThatNotifies, DoesNotLandAgainIfOnlyItsAnswerIsLost) {
  start();
  lose(send());
  ASSERT_THAT(take_notifications(), ElementsAre("!"));
  std::ranges::fill(Bytes(memory).first(kSize), std::byte{});
  EXPECT_EQ(run_to_its_end(), Errc::ok);
  EXPECT_EQ(transfer.landed_bytes(), kSize);
  EXPECT_THAT(take_notifications(), IsEmpty());
  EXPECT_TRUE(untouched(Bytes(memory).first(kSize)));
}

TEST_F(AShortPushThatNotifies, IsInDoubtIfItIsCancelledWithItsAnswerLost) {
  start();
  lose(send());
  feeder.cancel(*job);
  EXPECT_EQ(code_of(transfer.wait(0s)), Errc::peer_failed);
}

TEST_F(AShortPushThatNotifies, IsAnnouncedOnlyWithItsPagesIfItIsLost) {
  start();
  must(sender.inject({.action = FaultAction::drop}));
  feeder.handle_completion(send(), now += 2s);
  ASSERT_EQ(transfer.state(), TransferState::retrying);
  sender.clear_faults();
  while (job->serial != 0) feeder.handle_completion(send(), now);
  EXPECT_EQ(job->silence, 2s) << "to learn of a loss is no progress";
  while (receiver.notifications().size() == 0) feeder.handle_completion(send(), now);
  EXPECT_TRUE(has_landed(0, kSize));
  EXPECT_EQ(run_to_its_end(), Errc::ok);
  EXPECT_THAT(take_notifications(), ElementsAre("!"));
}

}  // namespace
}  // namespace stile::test
