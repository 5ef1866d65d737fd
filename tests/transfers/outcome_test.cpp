// One outcome for each transfer, whatever becomes of its neighbours.
#include <algorithm>
#include <thread>

#include "support/forked_child.hpp"
#include "transfers/sender.hpp"

namespace stile::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

using ATransfer = SenderAndReceiver;

TEST_F(ATransfer, IsAnnouncedOnlyOnceAllOfItHasLanded) {
  const std::string longest(kMaxNotificationBytes, 'n');
  const std::uint32_t seen = doorbell.rings();
  const Transfer transfer = push(0, kBytes, notifying(longest));
  EXPECT_EQ(must(receiver.notifications().receive(kPatience)).data.size(), longest.size());
  EXPECT_TRUE(has_landed(0, kBytes));
  EXPECT_TRUE(doorbell.wait(seen, kPatience));
  EXPECT_THAT(transfer.wait(0s), Succeeds());
  EXPECT_EQ(transfer.landed_bytes(), kBytes);
  EXPECT_THAT(take_notifications(), IsEmpty());
}

TEST_F(ATransfer, PullsSlicesOfPagesAndTellsTheirOwner) {
  fill_pattern(Bytes(memory).first(kMiB), 2);
  const PagePool theirs =
      must(must(PagePool::remote(at(0), kBytes, {4096})).sliced({256, 256, 1024, 4}));
  const PagePool ours = must(PagePool::local(source, {1024}));
  const Transfer transfer =
      must(transfers.pull(receiver.address(), must(theirs.pages(std::array{9, 2})),
                          must(ours.pages(std::array{0, 5})), notifying("read")));
  EXPECT_EQ(outcome_of(transfer), Errc::ok);
  for (std::size_t slice = 0; slice < 4; ++slice) {
    const Bytes rest = Bytes(memory).subspan(256 + slice * 1024);
    EXPECT_TRUE(same(part(slice * 256, 256), rest.subspan(9 * 4096, 256)));
    EXPECT_TRUE(same(part(5 * 1024 + slice * 256, 256), rest.subspan(2 * 4096, 256)));
  }
  EXPECT_THAT(take_notifications(), ElementsAre("read"));
}

TEST_F(ATransfer, WithNoPagesOnlyNotifies) {
  EXPECT_TRUE(must(transfers.push(receiver.address(), {}, {})).done());
  const Address typed{receiver.address().lanes};
  EXPECT_EQ(outcome_of(must(transfers.push(typed, {}, {}, notifying("a")))), Errc::ok);
  EXPECT_EQ(outcome_of(must(transfers.push(receiver.address(), {}, {}, notifying("")))), Errc::ok);
  EXPECT_THAT(take_notifications(), ElementsAre("a", ""));
}

TEST_F(ATransfer, ThatIsShortPassesALongOne) {
  must(sender.inject(kStallEverything));
  Pages from(part(0, 32 * kMiB));
  Pages to(at(0), 32 * kMiB);
  for (int doublings = 0; doublings < 16; ++doublings) {
    from.append(from);
    to.append(to);
  }
  const Transfer endless = must(transfers.push(receiver.address(), from, to, notifying("", 60s)));
  const Transfer short_one = push(32 * kMiB, kMiB, notifying("short", 60s));
  sender.clear_faults();
  EXPECT_EQ(outcome_of(short_one), Errc::ok);
  EXPECT_EQ(code_of(endless.wait(0s)), Errc::try_again);
  endless.cancel();
  EXPECT_EQ(outcome_of(endless), Errc::cancelled);
  EXPECT_THAT(take_notifications(), ElementsAre("short"));
}

TEST_F(ATransfer, ThatIsCancelledFailsAloneAndLandsNoMore) {
  must(sender.inject(kStallEverything));
  const Transfer begun = push(0, 40 * kMiB, notifying("begun", 60s));
  const Transfer waiting = push(40 * kMiB, 4 * kMiB, notifying("waiting", 60s));
  const Transfer kept = push(44 * kMiB, 4 * kMiB, notifying("kept", 60s));
  waiting.cancel();
  EXPECT_EQ(code_of(waiting.wait(0s)), Errc::cancelled);
  begun.cancel();
  sender.clear_faults();
  EXPECT_EQ(outcome_of(begun), Errc::cancelled);
  EXPECT_EQ(outcome_of(kept), Errc::ok);
  kept.cancel();
  EXPECT_EQ(outcome_of(kept), Errc::ok);
  EXPECT_THAT(take_notifications(), ElementsAre("kept"));
  EXPECT_TRUE(has_landed(0, begun.landed_bytes()));
  EXPECT_TRUE(untouched(Bytes(memory).first(44 * kMiB).subspan(begun.landed_bytes())));
  EXPECT_TRUE(has_landed(44 * kMiB, 4 * kMiB));
}

TEST_F(ATransfer, ThatIsRefusedFailsAloneAndIsNotAnnounced) {
  const RegionHandle revoked = must(receiver.register_region(memory)).handle();
  const Region read_only = must(receiver.register_region(memory, Rights::read));
  const Address& peer = receiver.address();
  const Transfer before = push(0, 16 * kMiB, notifying("before"));
  const Transfer stale = push_to(peer, part(0, kMiB), revoked.at(0), notifying("stale"));
  const Transfer denied = push_to(peer, part(0, 8), read_only.handle().at(0), notifying("denied"));
  const Transfer over = push_to(peer, part(0, 8 * kMiB), at(kBytes - 4 * kMiB), notifying("over"));
  const Transfer unread = must(
      transfers.pull(peer, {revoked.at(0), 8}, Pages(part(40 * kMiB, 8)), notifying("unread")));
  const Transfer after = push(16 * kMiB, 16 * kMiB, notifying("after"));

  EXPECT_THAT(stale.wait(), FailsWith(Errc::bad_key, "get a fresh one"));
  EXPECT_EQ(outcome_of(denied), Errc::access_denied);
  EXPECT_EQ(outcome_of(over), Errc::out_of_bounds);
  EXPECT_EQ(outcome_of(unread), Errc::bad_key);
  EXPECT_EQ(outcome_of(before), Errc::ok);
  EXPECT_EQ(outcome_of(after), Errc::ok);
  EXPECT_THAT(take_notifications(), UnorderedElementsAre("before", "after"));
  EXPECT_TRUE(has_landed(0, 32 * kMiB));
}

TEST_F(ATransfer, WaitsPastItsDeadlineForAReceiverThatIsFullAndHoldsUpNoOther) {
  constexpr std::size_t kCount = 6000;
  std::vector<Transfer> started;
  std::vector<std::string> texts;
  for (std::size_t count = 0; count < kCount; ++count) {
    texts.push_back(std::to_string(count) + std::string(4000, ' '));
    started.push_back(push(count * 8, 8, notifying(texts.back())));
  }
  await_state(started.back(), TransferState::held);
  EXPECT_EQ(outcome_of(push(kMiB, 8 * kMiB)), Errc::ok);
  EXPECT_EQ(code_of(started.back().wait(2500ms)), Errc::try_again);
  started.back().cancel();
  EXPECT_EQ(outcome_of(started.back()), Errc::cancelled);
  started.pop_back();
  texts.pop_back();

  std::vector<std::string> taken;
  await("all are taken", [&] {
    std::ranges::move(take_notifications(), std::back_inserter(taken));
    return taken.size() >= texts.size();
  });
  for (const Transfer& each : started) ASSERT_EQ(outcome_of(each), Errc::ok);
  std::ranges::sort(taken);
  std::ranges::sort(texts);
  EXPECT_TRUE(taken == texts);
  EXPECT_THAT(take_notifications(), IsEmpty());
}

TEST_F(ATransfer, ThatIsHeldAmongThousandsIsAnnouncedOnceAfterAnOutage) {
  const std::string text(4000, 'n');
  std::vector<Transfer> started;
  std::generate_n(std::back_inserter(started), 6000,
                  [&] { return push(0, 0, notifying(text, 1h)); });
  await_state(started.back(), TransferState::held);
  must(sender.inject(kStallEverything));
  await_state(started.back(), TransferState::retrying);
  std::size_t taken = take_notifications().size();
  sender.clear_faults();

  await("all are done", [&] {
    taken += take_notifications().size();
    return std::ranges::all_of(started, &Transfer::done);
  });
  for (const Transfer& each : started) ASSERT_THAT(each.wait(), Succeeds());
  EXPECT_EQ(taken + take_notifications().size(), started.size());
}

TEST_F(ATransfer, IsNeverToldToTryAgainHoweverShortTheQueue) {
  sender = must(Node::start({.queue_depth = 2}));
  Transfers few(sender);
  std::vector<Transfer> started;
  for (std::size_t offset = 0; offset < 2 * kMiB; offset += 8 * kKiB) {
    Pages to;
    for (std::size_t page = 0; page < 8; ++page) to.append(at(offset + page * kKiB), kKiB);
    started.push_back(
        must(few.push(receiver.address(), Pages(part(offset, 8 * kKiB)), to, notifying("n"))));
  }
  for (const Transfer& each : started) ASSERT_EQ(outcome_of(each), Errc::ok);
  EXPECT_EQ(take_notifications().size(), started.size());
  EXPECT_TRUE(has_landed(0, 2 * kMiB));
}

TEST_F(ATransfer, ThatMakesNoSenseIsNotStarted) {
  const Address& peer = receiver.address();
  EXPECT_EQ(code_of(transfers.push({}, {}, {})), Errc::invalid_argument);
  EXPECT_THAT(transfers.push(peer, {}, {}, notifying("n", 1s)),
              FailsWith(Errc::invalid_argument, "two seconds or more"));
  EXPECT_THAT(transfers.push(peer, {}, {}, notifying(std::string(4097, 'n'))),
              FailsWith(Errc::invalid_argument, "up to 4096 bytes"));
  EXPECT_THAT(sender.snapshot().endpoints, IsEmpty());
}

TEST_F(ATransfer, IsDoneWhenItsTransfersHaveClosed) {
  must(sender.inject(kStallEverything));
  const Transfer transfer = push(0, kBytes, notifying("never", 60s));
  transfers.close();
  EXPECT_THAT(transfer.wait(0s), FailsWith(Errc::cancelled, "closed"));
  transfer.cancel();
  EXPECT_EQ(code_of(transfers.push(receiver.address(), {}, {})), Errc::closed);
}

TEST_F(ATransfer, EndsWithItsNode) {
  must(sender.inject(kStallEverything));
  const Transfer transfer = push(0, kBytes, notifying("never", 1h));
  sender = must(Node::start({}));
  EXPECT_EQ(outcome_of(transfer), Errc::cancelled);
}

TEST_F(ATransfer, IsLeftAloneByAForkedChild) {
  must(sender.inject(kStallEverything));
  const Transfer transfer = push(0, kMiB, notifying("once", 60s));
  ForkedChild child([&] {
    EXPECT_TRUE(transfer.done());
    transfer.cancel();
    transfers.close();
  });
  EXPECT_TRUE(child.succeeds());
  sender.clear_faults();
  EXPECT_EQ(outcome_of(transfer), Errc::ok);
  EXPECT_THAT(take_notifications(), ElementsAre("once"));
}

}  // namespace
}  // namespace stile::test
