// Payload by reference, at each end by itself. The test plays the mover.
#include <bit>

#include "rigs.hpp"

namespace stile::protocol {
namespace {

constexpr std::size_t kAnyAmount = SIZE_MAX;
constexpr std::uint64_t kSourceKey = 5;

struct PlainLender final : Lender {
  std::optional<Reference> lend(const Place& source) override {
    if (!open) return std::nullopt;
    return Reference{std::bit_cast<std::uint64_t>(source.start), kSourceKey, source.stride};
  }
  bool will_pull(const Place& /*destination*/) override { return open; }
  [[nodiscard]] bool is_open() const override { return open; }
  Bytes take_message() override { return said = std::exchange(to_say, {}); }
  bool handle_message(Bytes message) override {
    heard.assign(message.begin(), message.end());
    return true;
  }

  bool open = true;
  Buffer to_say;
  Buffer said;
  Buffer heard;
};

forge::Operation flagged(forge::Operation operation) {
  operation.descriptor.atomic = wire::kByReference;
  return operation;
}

forge::Operation referenced_put(unsigned to_slot, std::uint64_t address) {
  forge::Operation put = flagged(forge::put(slot(to_slot), 0));
  put.operands = bytes_of(Reference{address, kSourceKey});
  put.payload.clear();
  return put;
}

Buffer loan(Sequence get) {
  return forge::frame(wire::FrameType::reply,
                      bytes_of(wire::Reply{.sequence = get, .by_reference = 1}) +
                          bytes_of(Reference{0x1000, kSourceKey}));
}

void fill(const Pull& pull, char value) {
  for (const Read& read : pull.reads) std::fill_n(read.to.start, read.to.size(), std::byte(value));
}

class ReferencesAtATarget : public testing::Test {
 protected:
  TargetEnd& connect(unsigned lane) {
    TargetEnd& end = rig.connect(lane);
    end.lender = &lender;
    end.slow_to_close = true;
    return end;
  }
  Pull* poll(TargetEnd& end) {
    Pull* const pull = rig.target.poll_pull(*end.channel, kAnyAmount, rig.now);
    // A driver asks until there is none.
    EXPECT_EQ(rig.target.poll_pull(*end.channel, kAnyAmount, rig.now), nullptr);
    rig.run(&end);
    return pull;
  }
  void finish(TargetEnd& end, Pull& pull, char value, bool ok = true) {
    fill(pull, value);
    rig.target.end_pull(*end.channel, pull, ok, rig.now);
    rig.run(&end);
  }
  wire::LaneReport report_on_first() {
    second.take();
    rig.tell(second, forge::probe());
    return second.take().acks.at(0).reports.at(0);
  }

  PlainLender lender;
  TargetRig rig;
  TargetEnd& first = connect(0);
  TargetEnd& second = connect(1);
};

TEST_F(ReferencesAtATarget, AListOfPagesIsOnePullAndNeighboursAreOneRead) {
  rig.tell(first,
           forge::bundle(1_s, {referenced_put(0, 0x10000), referenced_put(1, 0x10000 + kPieceBytes),
                               referenced_put(5, 0x90000), forge::add().fenced_at(4_s)}));
  Pull* const pull = poll(first);
  ASSERT_NE(pull, nullptr);
  EXPECT_EQ(pull->operations, (Range{1_s, 4_s}));
  ASSERT_THAT(pull->reads, SizeIs(2));
  EXPECT_EQ(pull->reads[0].to.size(), 2 * kPieceBytes);
  EXPECT_EQ(pull->reads[1].from.address, 0x90000U);
  EXPECT_EQ(rig.pins, 1);
  EXPECT_EQ(rig.counter(), 0U);

  finish(first, *pull, 'a');
  EXPECT_TRUE(rig.holds(0, 'a') && rig.holds(1, 'a') && rig.holds(5, 'a'));
  EXPECT_EQ(rig.counter(), 1U);
  EXPECT_EQ(first.take().acks.back().floor, 5_s);
  EXPECT_EQ(rig.pins, 0);
  EXPECT_EQ(rig.borrowed_bytes, 0U);
}

TEST_F(ReferencesAtATarget, WhatAReferenceWaitsForMayComeBehindIt) {
  rig.tell(first, forge::bundle(2_s, {referenced_put(1, 0x10000).fenced_at(2_s)}));
  EXPECT_EQ(poll(first), nullptr);
  rig.tell(first, forge::bundle(1_s, {referenced_put(0, 0x20000)}));
  Pull* const earlier = poll(first);
  ASSERT_NE(earlier, nullptr);
  EXPECT_EQ(earlier->operations, (Range{1_s, 2_s}));
  EXPECT_EQ(poll(first), nullptr);
  finish(first, *earlier, 'a');
  EXPECT_NE(poll(first), nullptr);
}

TEST_F(ReferencesAtATarget, AWaitingReferenceMakesNoDuplicateUnwanted) {
  rig.tell(first, forge::bundle(1_s, {referenced_put(0, 0x10000)}));
  rig.tell(second, forge::bundle(1_s, {forge::put(slot(0), 'b')}));
  EXPECT_TRUE(rig.holds(0, 'b'));
  EXPECT_EQ(poll(first), nullptr);
}

TEST_F(ReferencesAtATarget, OneWhoseTurnHasComeNeedsNoBudget) {
  rig.node_budget_bytes = 0;
  rig.tell(first, forge::bundle(1_s, {referenced_put(0, 0x10000)}));
  EXPECT_NE(poll(first), nullptr);
}

TEST_F(ReferencesAtATarget, ADuplicateClosesAStalledPullAndWaitsUntilItsMoverHasClosed) {
  rig.tell(first, forge::bundle(1_s, {referenced_put(0, 0x10000)}));
  ASSERT_NE(poll(first), nullptr);
  EXPECT_EQ(first.channel->pulls_due(), rig.now + kPullTimeout);
  rig.tell(second, forge::bundle(1_s, {forge::put(slot(0), 'b')}));
  EXPECT_EQ(first.channel->pulls_due(), rig.now + kContestedPullTimeout);

  rig.advance(kContestedPullTimeout);
  EXPECT_EQ(poll(first), nullptr);
  EXPECT_TRUE(first.channel->is_closed());
  EXPECT_TRUE(rig.untouched(0));
  EXPECT_EQ(rig.pins, 1);
  rig.kill(first);
  EXPECT_TRUE(rig.holds(0, 'b'));
  EXPECT_EQ(rig.pins, 0);
}

TEST_F(ReferencesAtATarget, AFailedPullAppliesNothing) {
  rig.tell(first, forge::bundle(1_s, {referenced_put(0, 0x10000), forge::add().fenced_at(2_s)}));
  Pull* const pull = poll(first);
  ASSERT_NE(pull, nullptr);
  finish(first, *pull, 'x', false);
  EXPECT_TRUE(first.channel->is_closed());
  rig.kill(first);
  EXPECT_EQ(rig.counter(), 0U);
}

TEST_F(ReferencesAtATarget, ABrokenMoverEndsTheLeaseAsAHangUpDoes) {
  rig.target.handle_broken(*first.channel);
  rig.kill(first);
  rig.advance(1s);
  rig.tell(second, forge::bundle(1_s, {forge::add()}, {.deadline = rig.now.time_since_epoch()}));
  EXPECT_EQ(rig.counter(), 0U);
}

TEST_F(ReferencesAtATarget, AResetIsWelcomedOnlyOnceTheOldMoverHasClosed) {
  rig.tell(first, forge::bundle(1_s, {referenced_put(0, 0x10000)}));
  ASSERT_NE(poll(first), nullptr);
  wire::Hello hello = rig.hello(2);
  hello.era = Era{2};
  hello.start = 2_s;
  TargetEnd& reset = rig.greet(hello);
  EXPECT_THAT(reset.take().welcomes, IsEmpty());
  rig.kill(first);
  EXPECT_THAT(reset.take().welcomes, SizeIs(1));
}

TEST_F(ReferencesAtATarget, WhatWaitsForItsBarrierHasArrivedAndIsNoExcuse) {
  const Buffer bundle = forge::bundle(2_s, {referenced_put(0, 0x10000).fenced_at(2_s)});
  rig.tell(first, bundle);
  const wire::LaneReport report = report_on_first();
  EXPECT_EQ(report.arrived_bytes, bundle.size() + kPieceBytes);
  EXPECT_FALSE(report.busy);
}

TEST_F(ReferencesAtATarget, AnUnansweredReadIsSilenceThoughProbesArrive) {
  rig.tell(first, forge::bundle(1_s, {referenced_put(0, 0x10000)}));
  ASSERT_NE(poll(first), nullptr);
  EXPECT_TRUE(report_on_first().busy);
  rig.advance(5ms);
  rig.tell(first, forge::probe());
  const wire::LaneReport report = report_on_first();
  EXPECT_FALSE(report.busy);
  EXPECT_TRUE(report.pull_is_overdue);
  EXPECT_EQ(report.quiet_us, 5000U);
}

TEST_F(ReferencesAtATarget, ALaneWithNoRoomIsBusyForAsLongAsEarlierWorkIsBeingPulled) {
  rig.node_budget_bytes = 0;
  rig.tell(first, forge::bundle(2_s, {referenced_put(1, 0x20000).fenced_at(2_s)}));
  EXPECT_FALSE(report_on_first().busy);
  TargetEnd& third = connect(2);
  rig.tell(third, forge::bundle(1_s, {referenced_put(0, 0x10000)}));
  ASSERT_NE(poll(third), nullptr);
  EXPECT_TRUE(report_on_first().busy);
  rig.advance(10ms);
  EXPECT_FALSE(report_on_first().busy);
}

TEST_F(ReferencesAtATarget, ALoanKeepsItsPinUntilItIsConfirmed) {
  rig.tell(first, forge::bundle(1_s, {flagged(forge::get(slot(0), kPieceBytes))}));
  const Transcript::Reply reply = first.take().replies.at(0);
  EXPECT_TRUE(reply.by_reference);
  EXPECT_EQ(wire::exactly<Reference>(reply.bytes).value_or(Reference()).address,
            std::bit_cast<std::uint64_t>(rig.memory().data() + slot(0)));
  EXPECT_EQ(rig.pins, 1);
  rig.tell(second, forge::probe(2_s));
  EXPECT_EQ(rig.pins, 0);
}

TEST_F(ReferencesAtATarget, ALoanOfABrokenChannelKeepsItsPinUntilTheMoverHasClosed) {
  rig.tell(first, forge::bundle(1_s, {flagged(forge::get(slot(0), kPieceBytes))}));
  rig.target.handle_broken(*first.channel);
  EXPECT_TRUE(first.channel->is_closed());
  rig.tell(second, forge::probe(2_s));
  EXPECT_EQ(rig.pins, 1);
  rig.kill(first);
  EXPECT_EQ(rig.pins, 0);
}

TEST_F(ReferencesAtATarget, AReferenceIsRefusedUnlessAMoverIsOpen) {
  first.lender = nullptr;
  lender.open = false;
  for (TargetEnd* end : {&first, &second}) {
    rig.tell(*end, forge::bundle(1_s, {referenced_put(0, 0x10000)}));
    EXPECT_TRUE(end->channel->is_closed());
  }
}

TEST_F(ReferencesAtATarget, SoIsOneThatWrapsAround) {
  rig.tell(first, forge::bundle(1_s, {referenced_put(0, UINT64_MAX - 8)}));
  EXPECT_TRUE(first.channel->is_closed());
}

TEST_F(ReferencesAtATarget, MoversTalkThroughTheStreamOnlyIfThatWasAgreed) {
  const Buffer frame = forge::frame(wire::FrameType::mover, filled(9, 'q'));
  lender.to_say = filled(7, 'r');
  rig.tell(first, frame);
  EXPECT_EQ(lender.heard, filled(9, 'q'));
  EXPECT_EQ(first.written, forge::frame(wire::FrameType::mover, filled(7, 'r')));
  second.lender = nullptr;
  rig.tell(second, frame);
  EXPECT_TRUE(second.channel->is_closed());
}

class ReferencesAtAnOrigin : public testing::Test {
 protected:
  ReferencesAtAnOrigin() {
    rig.connect();
    for (OriginEnd& end : rig.ends) {
      end.channel->lender = &lender;
      end.slow_to_close = true;
    }
  }
  /// The connection that has the work.
  OriginEnd& send() {
    rig.send();
    const auto has_work = [](const OriginEnd& end) { return !end.channel->flights.empty(); };
    return rig.ends.at(std::ranges::find_if(rig.ends, has_work) - rig.ends.begin());
  }
  Pull* poll(OriginEnd& end) { return rig.origin.poll_pull(*end.channel, kAnyAmount, rig.now); }

  PlainLender lender;
  OriginRig rig;
};

TEST_F(ReferencesAtAnOrigin, OnlyALongPutLeavesAsAReference) {
  rig.put(0, 'a');
  rig.put(1, 'b', 100);
  const Transcript::Bundle bundle = send().take().bundles.at(0);
  EXPECT_THAT(bundle.by_reference, ElementsAre(1_s));
  EXPECT_THAT(bundle.payload, IsEmpty());
}

TEST_F(ReferencesAtAnOrigin, BytesLeaveUntilTheMoverIsOpen) {
  lender.open = false;
  rig.put(0, 'a');
  EXPECT_EQ(send().take().bundles.at(0).payload, filled(kPieceBytes, 'a'));
}

TEST_F(ReferencesAtAnOrigin, APutThatFailsCompletesOnlyOnceItsMoverHasClosed) {
  rig.put(0, 'a');
  rig.origin.flush(Tag{1});
  OriginEnd& end = send();
  rig.origin.cancel();
  rig.run();
  EXPECT_THAT(rig.outcomes(), IsEmpty());
  rig.kill(end);
  EXPECT_THAT(rig.outcomes(), ElementsAre(Errc::cancelled));
}

TEST_F(ReferencesAtAnOrigin, OneThatSucceedsElsewhereWaitsForNoMover) {
  rig.put(0, 'a');
  rig.origin.flush(Tag{1});
  OriginEnd& end = send();
  rig.origin.handle_broken(*end.channel, rig.now);
  rig.run();
  rig.tell((end.lane + 1) % 3, forge::ack(2_s));
  EXPECT_THAT(rig.succeeded(), ElementsAre(1));
}

TEST_F(ReferencesAtAnOrigin, DoubtLastsForATermAfterTheMoverHasClosed) {
  rig.put(0, 'a');
  OriginEnd& end = send();
  rig.origin.cancel();
  rig.advance(300ms);
  rig.kill(end);
  EXPECT_GE(rig.origin.writes_expire_at(), rig.now + kLeaseTerm);
}

TEST_F(ReferencesAtAnOrigin, SoItDoesIfTheMoverClosedBeforeTheFailure) {
  rig.put(0, 'a');
  OriginEnd& end = send();
  rig.now += 1s;
  rig.challenged = false;
  rig.origin.handle_closed(*std::exchange(end.channel, nullptr), rig.now);
  rig.origin.cancel();
  EXPECT_GE(rig.origin.writes_expire_at(), rig.now + kLeaseTerm);
}

TEST_F(ReferencesAtAnOrigin, AGetKeepsItsFenceUntilItsPullEndsAndIsThenConfirmed) {
  const Buffer& into = rig.get(0, kPieceBytes, 1);
  rig.origin.fence();
  rig.add(2);
  OriginEnd& end = send();
  EXPECT_THAT(rig.take_sent(), ElementsAre(1));
  rig.tell(end, loan(1_s) + forge::ack(2_s));
  Pull* const pull = poll(end);
  ASSERT_NE(pull, nullptr);
  EXPECT_THAT(rig.take_sent(), IsEmpty());

  fill(*pull, 'a');
  rig.origin.end_pull(*end.channel, *pull, true, rig.now);
  rig.run();
  EXPECT_EQ(into, filled(kPieceBytes, 'a'));
  EXPECT_THAT(rig.take_sent(), ElementsAre(2));
  rig.tell(end, forge::ack(3_s));
  EXPECT_THAT(rig.succeeded(), ElementsAre(1, 2));
  EXPECT_THAT(end.take().types, ElementsAre(wire::FrameType::probe));
}

TEST_F(ReferencesAtAnOrigin, AGetIsAskedForAgainIfItsDuplicateWasDroppedDuringAPullThatFailed) {
  const Buffer& into = rig.get(0, kPieceBytes, 1);
  OriginEnd& end = send();
  rig.tell(end, loan(1_s));
  Pull* const pull = poll(end);
  ASSERT_NE(pull, nullptr);
  rig.origin.end_pull(*end.channel, *pull, false, rig.now);
  rig.run();
  OriginEnd& other = rig.lane((end.lane + 1) % 3);
  rig.tell(other, forge::reply(1_s, filled(kPieceBytes, 'a')));
  EXPECT_THAT(rig.outcomes(), IsEmpty());

  rig.take_sent();
  rig.kill(end);
  EXPECT_THAT(rig.take_sent(), ElementsAre(1));
  rig.tell(other, forge::reply(1_s, filled(kPieceBytes, 'b')));
  EXPECT_THAT(rig.succeeded(), ElementsAre(1));
  EXPECT_EQ(into, filled(kPieceBytes, 'b'));
}

TEST_F(ReferencesAtAnOrigin, AGetThatIsRejectedAfterAFailedPullIsCancelled) {
  rig.get(0, kPieceBytes, 1);
  OriginEnd& end = send();
  rig.tell(end, loan(1_s));
  ASSERT_NE(poll(end), nullptr);
  rig.kill(end);
  rig.tell((end.lane + 1) % 3, forge::reply(1_s, {}, Errc::bad_key));
  EXPECT_THAT(rig.outcomes(), ElementsAre(Errc::cancelled));
}

TEST(JoinBackoff, ALaneWhoseMoversKeepFailingKeepsToBytesForLongerEachTime) {
  JoinBackoff backoff;
  const Instant now = Instant{} + 1h;
  backoff.handle_lost(now, now);
  EXPECT_TRUE(backoff.allows_joining(now));
  for (int losses = 0; losses < 4; ++losses) backoff.handle_lost(now, now);
  EXPECT_FALSE(backoff.allows_joining(now + 500ms));
  backoff.handle_lost(now + 1s, now + 11s);
  EXPECT_TRUE(backoff.allows_joining(now + 11s));
}

TEST(JoinBackoff, MoversThatFailAtEachRareUseComeToBeTriedEveryTenSeconds) {
  JoinBackoff backoff;
  Instant now = Instant{} + 1h;
  for (int losses = 0; losses < 8; ++losses) {
    const Instant joined_at = std::max(now, backoff.retry_at());
    now = joined_at + 1500ms;
    backoff.handle_lost(joined_at, now);
  }
  EXPECT_EQ(backoff.retry_at(), now + 10s);
}

}  // namespace
}  // namespace stile::protocol
