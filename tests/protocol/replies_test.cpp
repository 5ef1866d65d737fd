// How much a lane is asked for, and what its replies, as they come, are taken to show.
#include "network_rig.hpp"

namespace stile::protocol {
namespace {

Buffer replies(Range gets) {
  Buffer all;
  for (Sequence get = gets.begin; get < gets.end; ++get)
    all = std::move(all) + forge::reply(get, filled(kPieceBytes, 'a'));
  return all;
}

/// Two lanes, the first of which has an extra stream.
class ReplyRate : public testing::Test {
 protected:
  static constexpr Duration kPause = 1ms;

  OriginChannel& open(std::uint8_t lane, std::uint8_t number) {
    if (number > 0) paths.add_extra_stream();
    OriginChannel& channel = paths.add_channel(LaneId{lane}, Generation{1}, now);
    channel.stream = number;
    channel.state = OriginChannel::State::up;
    channel.flights.push({.range = {}, .reply_bytes = 16 * kPieceBytes});
    paths[channel].current = &channel;
    return channel;
  }
  void settle_late(OriginChannel& channel) {
    const Flight flight{
        .range = {}, .reply_bytes = kPieceBytes, .backlog_bytes = kPieceBytes, .composed_at = now};
    detector.handle_settled(channel, flight, now += 10ms);
  }
  void read(int times, std::size_t bytes, Duration gap = kPause) {
    while (times-- > 0) detector.handle_replies_read(first, bytes, gap);
  }
  bool is_slow(const OriginChannel& channel) { return paths[channel][Direction::in].queues(); }
  bool is_slow_after_a_late_flight() {
    settle_late(first);
    return is_slow(first);
  }

  const Tuning tuning = miniature();
  Instant now = Instant{} + 1h;
  PathSet paths{{false, false}};
  LossDetector detector{paths, tuning};
  OriginChannel& first = open(0, 0);
  OriginChannel& second = open(1, 0);
  OriginChannel& extra = open(0, 1);
};

TEST_F(ReplyRate, IsShownByALateFlightThatCameAPieceAtATime) {
  read(8, kPieceBytes);
  EXPECT_TRUE(is_slow_after_a_late_flight());
}

TEST_F(ReplyRate, IsNotIfReadsFindPiecesWaiting) {
  read(1, 2 * kPieceBytes);
  EXPECT_FALSE(is_slow_after_a_late_flight());
}

TEST_F(ReplyRate, NorIfEachPieceComesRightBehindTheLast) {
  read(1, kPieceBytes);
  read(3, kPieceBytes, (kFastestLane / 2).time_for(kPieceBytes));
  EXPECT_FALSE(is_slow_after_a_late_flight());
}

TEST_F(ReplyRate, IsShownThoughTheShortEndOfEachPieceComesAtOnce) {
  for (int piece = 0; piece < 8; ++piece) {
    read(1, kPieceBytes * 3 / 4);
    read(1, kPieceBytes / 4, 0ns);
  }
  EXPECT_TRUE(is_slow_after_a_late_flight());
}

TEST_F(ReplyRate, IsShownThoughOurThreadWasLateOnce) {
  read(8, kPieceBytes);
  read(1, 64 * kPieceBytes);
  EXPECT_TRUE(is_slow_after_a_late_flight());
}

TEST_F(ReplyRate, IsShownAgainSoonAfterAFastLaneBeginsToTrickle) {
  read(1000, 4 * kPieceBytes);
  read(6, kPieceBytes / 4);
  EXPECT_TRUE(is_slow_after_a_late_flight());
}

TEST_F(ReplyRate, IsNotShownByReadsThatFindTheLittleThatWasAskedFor) {
  read(1, 2 * kPieceBytes);
  first.flights.clear();
  first.flights.push({.range = {}, .reply_bytes = kPieceBytes});
  read(100, kPieceBytes);
  EXPECT_FALSE(is_slow_after_a_late_flight());
}

TEST_F(ReplyRate, IsForgottenByAllOfALanesStreamsOnceOneFindsPlenty) {
  for (OriginChannel* each : {&first, &second, &extra}) settle_late(*each);
  ASSERT_TRUE(is_slow(extra));
  read(1, 2 * kPieceBytes);
  EXPECT_FALSE(is_slow(first));
  EXPECT_FALSE(is_slow(extra));
  EXPECT_TRUE(is_slow(second));
}

TEST_F(ReplyRate, IsBoundedByAnUnansweredFlightUnlessItsLaneHasShownPlenty) {
  for (OriginChannel* each : {&second, &extra}) {
    each->flights.clear();
    each->flights.push(
        {.range = {}, .reply_bytes = kPieceBytes, .backlog_bytes = kPieceBytes, .sent_at = now});
  }
  read(1, 2 * kPieceBytes);
  settle_late(first);
  EXPECT_TRUE(is_slow(second));
  EXPECT_FALSE(is_slow(extra));
}

/// A target that is busy replying may be slow to take the end of what a fast lane has written.
struct RequestRate : ReplyRate {
  bool is_shown_by_reports_that_lack(std::size_t missing_bytes) {
    paths[first][Direction::out].observe_delivery(kPieceBytes, 10us, 0);
    first.progress.note_composed(4 * kPieceBytes);
    first.progress.note_write(4 * kPieceBytes, Instant{});
    const wire::LaneReport entry{.arrived_bytes = 4 * kPieceBytes - missing_bytes,
                                 .generation = first.generation};
    for (int round = 0; round < 3; ++round) {
      now += 10ms;
      detector.handle_report({.clock = now.time_since_epoch(), .lanes = {&entry, 1}}, second, now);
    }
    return paths[first][Direction::out].is_measured();
  }
};

TEST_F(RequestRate, IsNotShownByLessThanAPieceThatHasYetToArrive) {
  EXPECT_FALSE(is_shown_by_reports_that_lack(kPieceBytes - 1));
}

TEST_F(RequestRate, IsShownByAWholePiece) {
  EXPECT_TRUE(is_shown_by_reports_that_lack(kPieceBytes));
}

/// The lanes have proved fast, and from here on the test answers for the target.
class WarmLanes : public testing::Test, public NetworkRig {
 protected:
  explicit WarmLanes(const Tuning& tuning = small_pieces()) : NetworkRig({}, tuning) {
    from.get(0, 48 * kPieceBytes, 0);
    from.send();
    drain();
    from.origin.completions().clear();
  }
  /// Each has its sequence number for a tag. Gives the flights, oldest first.
  std::vector<std::pair<Range, unsigned>> ask_for(std::uint64_t pages) {
    for (std::uint64_t page = 0; page < pages; ++page) from.get(0, kPieceBytes, 49 + page);
    from.send();
    std::vector<std::pair<Range, unsigned>> flights;
    for (const unsigned index : {0, 1, 2}) {
      const Transcript sent = from.lane(index).take();
      for (const auto& bundle : sent.bundles) flights.emplace_back(bundle.range, index);
    }
    std::ranges::sort(flights, {}, [](const auto& each) { return each.first.begin; });
    return flights;
  }
};

TEST_F(WarmLanes, AGetCompletesWithoutTheRestOfItsFlight) {
  const auto [oldest, index] = ask_for(12).front();
  ASSERT_GT(oldest.size(), 1U);
  from.tell(index, replies({49_s, 50_s}));
  EXPECT_THAT(from.succeeded(), ElementsAre(49));
}

TEST_F(WarmLanes, RepliesThatCameEarlyCompleteWithThoseAheadOfThem) {
  const auto flights = ask_for(12);
  const auto [later, index] = flights.at(1);
  ASSERT_GT(later.size(), 1U);
  from.tell(index, replies({later.begin, later.begin + 1}));
  EXPECT_THAT(from.succeeded(), IsEmpty());
  from.tell(flights[0].second, replies(flights[0].first));
  EXPECT_THAT(from.succeeded(), SizeIs(flights[0].first.size() + 1));
}

TEST_F(WarmLanes, AnAcknowledgementCountsAtOnceThoughAnEarlyReplyIsReadWithIt) {
  from.add(1);
  const auto [later, index] = ask_for(12).at(1);
  ASSERT_GT(later.size(), 1U);
  from.tell(index, forge::ack(50_s) + replies({later.begin, later.begin + 1}));
  EXPECT_THAT(from.succeeded(), ElementsAre(1));
}

struct ManyPages : WarmLanes {
  ManyPages() : WarmLanes({.piece_bytes = kPieceBytes, .bundle_bytes = 16 * kPieceBytes}) {}
};

TEST_F(ManyPages, AreAskedForInBundlesAsLongAsThoseOfPuts) {
  const auto flights = ask_for(144);
  ASSERT_THAT(flights, SizeIs(3));
  for (const auto& [range, index] : flights) EXPECT_EQ(range.size(), 48U);
}

/// Lane 0 has been asked for more than the target answers at once.
class Replying : public testing::Test, public TargetRig {
 protected:
  Replying() {
    const std::size_t count = 2 * settings.unsent_reply_bytes / kPieceBytes;
    a.unread = forge::bundle(1_s, std::vector(count, forge::get(slot(0), kPieceBytes)));
  }
  bool is_reported_busy() {
    tell(b, forge::probe());
    return b.take().acks.at(0).reports.at(0).busy != 0;
  }

  TargetEnd& a = connect(0);
  TargetEnd& b = connect(1);
};

TEST_F(Replying, AConnectionIsBusyWhileItsGetsWaitForTheTargetsThread) {
  while (!a.channel->is_waiting()) end_read(a, begin_read(a));
  EXPECT_TRUE(is_reported_busy());
}

TEST_F(Replying, ButNotWhileTheyWaitForRoomInItsSocket) {
  a.room_bytes = 100;
  run(&a);
  EXPECT_FALSE(is_reported_busy());
}

}  // namespace
}  // namespace stile::protocol
