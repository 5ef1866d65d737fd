// Numbering, barriers, the floor, and the order of completions.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

using wire::Opcode;
using Outcome = std::pair<std::uint64_t, Errc>;

class Queue : public testing::Test {
 protected:
  Request request(Opcode opcode, std::uint64_t tag, std::size_t length = 8) {
    return {.opcode = opcode, .tagged = true, .tag = tag, .length = length, .local = bytes.data()};
  }
  void put(std::uint64_t tag, std::size_t length = 8) {
    queue.push(request(Opcode::put, tag, length));
  }
  void acknowledge(Sequence begin, Sequence end) {
    queue.acknowledge({begin, end});
    queue.raise_floor();
  }
  std::vector<Outcome> retire(Sequence in_use = Sequence::none) {
    std::vector<Completion> completions;
    queue.retire(in_use, completions);
    std::vector<Outcome> outcomes;
    for (const Completion& each : completions) outcomes.emplace_back(each.tag, each.code);
    return outcomes;
  }
  static Outcome ok(std::uint64_t tag) { return {tag, Errc::ok}; }

  Buffer bytes = Buffer(3 * kPieceBytes);
  Counters counters;
  EndpointQueue queue{kPieceBytes, counters};
};

TEST_F(Queue, AFenceMakesTheNextNumberTheBarrierOfAllThatFollow) {
  put(1);
  put(2);
  queue.fence();
  put(3);
  put(4);
  EXPECT_EQ(queue[2_s].barrier, 1_s);
  EXPECT_EQ(queue[3_s].barrier, 3_s);
  EXPECT_EQ(queue[4_s].barrier, 3_s);
}

TEST_F(Queue, ACallIsWithheldIfTheTargetHasForgottenARefusalInItsBatch) {
  for (const bool queued_first : {false, true}) {
    const Sequence first = queue.tail();
    Request entry = request(Opcode::put, 1);
    entry.batch_continues = true;
    queue.push(entry);
    queue.refuse(first, Errc::out_of_bounds);
    queue.raise_floor();
    if (!queued_first) queue.handle_new_era();
    queue.push(request(Opcode::call, 2));
    queue.push(request(Opcode::call, 3));
    if (queued_first) queue.handle_new_era();
    EXPECT_EQ(queue[first + 1].opcode, Opcode::put);
    EXPECT_EQ(queue[first + 2].opcode, Opcode::call);
    queue.refuse(first + 1, Errc::bad_key);
    queue.answer(first + 2, {});
  }
}

TEST_F(Queue, AFenceWithNothingNewBeforeItIsNotCounted) {
  queue.fence();
  put(1);
  queue.fence();
  queue.fence();
  EXPECT_EQ(counters.fences, 1U);
}

TEST_F(Queue, AReleaseIsItsOwnBarrierAndNobodyElses) {
  Request release = request(Opcode::atomic, 2);
  release.release = true;
  put(1);
  queue.push(release);
  put(3);
  EXPECT_EQ(queue[2_s].barrier, 2_s);
  EXPECT_EQ(queue[3_s].barrier, 1_s);
}

TEST_F(Queue, ALargeRequestIsCutIntoPiecesAndCompletesOnceAfterAllOfThem) {
  put(1, 2 * kPieceBytes + 5);
  ASSERT_EQ(queue.tail(), 4_s);
  queue.cut(queue.tail());
  EXPECT_EQ(queue[1_s].operand, kPieceBytes + 5);
  EXPECT_EQ(queue[3_s].operand, 0U);
  EXPECT_EQ(queue[3_s].expected, 2 * kPieceBytes);
  EXPECT_EQ(queue[3_s].length, 5U);
  EXPECT_EQ(queue[3_s].at.offset, 2 * kPieceBytes);
  EXPECT_EQ(queue[3_s].local, &bytes[2 * kPieceBytes]);

  acknowledge(2_s, 4_s);
  EXPECT_THAT(retire(), IsEmpty());
  acknowledge(1_s, 2_s);
  EXPECT_THAT(retire(), ElementsAre(ok(1)));
  EXPECT_EQ(queue.retired(), 1U);
}

TEST_F(Queue, PiecesAreCutOnlyAsFarAsAskedAndWhatFollowsKeepsItsNumberAndBarrier) {
  queue.push(request(Opcode::get, 1, 3 * kPieceBytes));
  queue.fence();
  put(2);
  EXPECT_EQ(queue.tail(), 5_s);
  queue.cut(3_s);
  EXPECT_EQ(queue.cut_end(), 3_s);
  EXPECT_EQ(queue.oldest_open_get(), 1_s);
  EXPECT_EQ(queue.awaiting(3_s), nullptr);

  queue.cut(Sequence::none);
  EXPECT_EQ(queue.cut_end(), 5_s);
  EXPECT_EQ(queue[3_s].local, &bytes[2 * kPieceBytes]);
  EXPECT_EQ(queue[4_s].barrier, 4_s);
}

TEST_F(Queue, WhatFailsUncutCompletesInItsTurnAndAheadOfWhatFollowsAReset) {
  put(1, 3 * kPieceBytes);
  queue.flush(Tag{2});
  put(3, 2 * kPieceBytes);
  queue.cut(2_s);
  queue.fail(Errc::bad_key, Errc::cancelled);
  queue.reset({});
  put(4, 2 * kPieceBytes);
  queue.cut(queue.tail());
  EXPECT_THAT(retire(1_s), IsEmpty());
  EXPECT_THAT(retire(), ElementsAre(Outcome{1, Errc::bad_key}, Outcome{2, Errc::cancelled},
                                    Outcome{3, Errc::cancelled}));

  queue.acknowledge_reset(Incarnation{1}, {});
  queue.release_resets({});
  queue.cut(queue.tail());
  EXPECT_EQ(queue[7_s].at.offset, kPieceBytes);
  acknowledge(6_s, 8_s);
  EXPECT_THAT(retire(), ElementsAre(ok(4)));
  EXPECT_TRUE(queue.empty());
}

TEST_F(Queue, APiecesOffsetDoesNotWrapBackIntoBounds) {
  Request get = request(Opcode::get, 1, 2 * kPieceBytes);
  get.at.offset = UINT64_MAX - 10;
  queue.push(get);
  queue.cut(queue.tail());
  EXPECT_EQ(queue[2_s].at.offset, UINT64_MAX);
}

TEST_F(Queue, CompletionsAndFlushesKeepTheOrderOfIssue) {
  put(1);
  queue.flush(Tag{2});
  put(3);
  acknowledge(2_s, 3_s);
  EXPECT_TRUE(queue.is_settled(2_s));
  EXPECT_EQ(queue.skip_settled({2_s, 3_s}).size(), 0U);
  EXPECT_THAT(retire(), IsEmpty());
  acknowledge(1_s, 2_s);
  EXPECT_THAT(retire(), ElementsAre(ok(1), ok(2), ok(3)));
  EXPECT_TRUE(queue.empty());
}

TEST_F(Queue, TheFloorStopsAtAGetUntilItsResultIsIn) {
  put(1);
  queue.push(request(Opcode::get, 2));
  put(3);
  acknowledge(1_s, 4_s);
  EXPECT_EQ(queue.floor(), 2_s);
  EXPECT_EQ(queue.oldest_open_get(), 2_s);
  EXPECT_FALSE(queue.is_settled(Range{1_s, 4_s}));

  queue.awaiting(2_s)->awaits_result = false;
  EXPECT_TRUE(queue.raise_floor());
  EXPECT_EQ(queue.floor(), 4_s);
  EXPECT_EQ(queue.oldest_open_get(), Sequence::none);
}

TEST_F(Queue, NothingCompletesFromABufferInUseOnwards) {
  put(1);
  put(2);
  queue.flush(Tag{3});
  acknowledge(1_s, 3_s);
  EXPECT_THAT(retire(2_s), ElementsAre(ok(1)));
  EXPECT_THAT(retire(), ElementsAre(ok(2), ok(3)));
}

TEST_F(Queue, AFailureSparesWhatIsSettledAndSticksToAllThatFollows) {
  put(1);
  queue.flush(Tag{2});
  put(3, 2 * kPieceBytes);
  queue.flush(Tag{4});
  acknowledge(1_s, 2_s);
  queue.fail(Errc::bad_key, Errc::cancelled);
  put(5);
  EXPECT_FALSE(queue.waiting());
  EXPECT_THAT(retire(), ElementsAre(ok(1), ok(2), Outcome{3, Errc::bad_key},
                                    Outcome{4, Errc::cancelled}, Outcome{5, Errc::cancelled}));
}

TEST_F(Queue, ABatchCompletesWithTheFirstErrorAmongItsRequests) {
  queue.push({.opcode = Opcode::put, .batch_continues = true, .length = 8, .local = bytes.data()});
  put(1);
  queue.fail(Errc::out_of_bounds, Errc::cancelled);
  EXPECT_THAT(retire(), ElementsAre(Outcome{1, Errc::out_of_bounds}));
}

TEST_F(Queue, AReplyBehindARejectedGetMakesTheBatchCancelledOnlyIfItHadBytes) {
  for (const auto& [length, outcome] : {std::pair(0U, Errc::bad_key), {8U, Errc::cancelled}}) {
    queue.push(
        {.opcode = Opcode::get, .batch_continues = true, .length = 8, .local = bytes.data()});
    const Sequence second = queue.tail();
    queue.push(request(Opcode::get, 1, length));
    queue.awaiting(second)->landing = true;
    queue.fail(Errc::bad_key, Errc::cancelled);
    EXPECT_THAT(retire(), ElementsAre(Outcome(1, outcome)));
    queue.reset({});
    queue.acknowledge_reset({}, {});
    queue.release_resets({});
  }
}

TEST_F(Queue, ABatchKeepsItsFirstErrorThoughTheRestOfItIsNeverQueued) {
  const Request more{.opcode = Opcode::put, .batch_continues = true};
  const Request last{.opcode = Opcode::put};
  queue.push(more);
  queue.fail(Errc::out_of_bounds, Errc::cancelled);
  EXPECT_TRUE(retire().empty());
  queue.pass_over(&more);
  EXPECT_EQ(queue.pass_over(&last), Errc::out_of_bounds);
  EXPECT_EQ(queue.pass_over(&last), Errc::cancelled);
}

TEST_F(Queue, AResetWaitsForItsAcknowledgementAndNumberingGoesOn) {
  put(1);
  queue.fail(Errc::peer_failed, Errc::peer_failed);
  queue.reset(Tag{2});
  EXPECT_TRUE(queue.waiting());
  put(3);
  EXPECT_EQ(queue[2_s].barrier, 2_s);
  EXPECT_THAT(retire(), ElementsAre(Outcome{1, Errc::peer_failed}));
  queue.acknowledge_reset(Incarnation{1}, {});
  queue.release_resets({});
  acknowledge(2_s, 3_s);
  EXPECT_THAT(retire(), ElementsAre(ok(2), ok(3)));
}

TEST_F(Queue, AResetThatIsNeverAcknowledgedFailsWithTheFlushBehindIt) {
  queue.fail(Errc::cancelled, Errc::cancelled);
  queue.reset(Tag{1});
  queue.flush(Tag{2});
  queue.fail(Errc::peer_failed, Errc::peer_failed);
  EXPECT_THAT(retire(), ElementsAre(Outcome{1, Errc::peer_failed}, Outcome{2, Errc::peer_failed}));
}

}  // namespace
}  // namespace stile::protocol
