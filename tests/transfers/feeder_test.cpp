// A feeder on a real endpoint, but on a clock that the test moves.
#include "handoff/feeder.hpp"

#include "transfers/sender.hpp"

namespace stile::test {
namespace {

using handoff::Feeder;
using handoff::Job;

struct AFeeder : SenderAndReceiver {
  ~AFeeder() override { feeder.close(); }

  /// Returns after the endpoint's first completion.
  std::shared_ptr<Job> run_push(Duration deadline) {
    auto job = std::make_shared<Job>();
    job->deadline = deadline;
    job->pages =
        must(handoff::PageMap::make(handoff::Direction::push, Pages(part(0, 8)), {at(0), 8}));
    feeder.add(job, now);
    feeder.feed(now);
    const Completion completion = next_completion(sender.completions());
    now += completion.ok() ? 0s : 2s;
    feeder.handle_completion(completion, now);
    return job;
  }

  Instant now{1h};
  Feeder::Shared shared;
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

TEST_F(AFeeder, KeepsADeadlineToTheTickAndDoesNotCountItsOwnPause) {
  must(sender.inject(kStallEverything));
  const auto job = run_push(5s);
  feeder.handle_timeout(now += 1h);
  const Instant woke_at = now;
  while (job->state == TransferState::retrying) feeder.handle_timeout(now = feeder.deadline());
  EXPECT_EQ(now - woke_at, 2900ms);
  EXPECT_EQ(code_of(Transfer(job).wait(0s)), Errc::peer_failed);
}

}  // namespace
}  // namespace stile::test
