// In an incast, a connection is given up if the oldest piece waits behind what its socket holds.
#include "protocol/multipath/clog.hpp"

#include "rigs.hpp"

namespace stile::protocol {
namespace {

class AClog : public testing::Test {
 protected:
  static constexpr std::size_t kPiece = 64 << 10;

  AClog() {
    for (std::uint8_t lane = 0; lane < 2; ++lane) {
      Path& path = paths[LaneId{lane}];
      path.current = &paths.add_channel(LaneId{lane}, Generation{1}, now - 1s);
      path.current->state = OriginChannel::State::up;
      path.pacer.set_pacing_delay(100ms);
    }
  }

  OriginChannel& channel(std::uint8_t lane) { return *paths[LaneId{lane}].current; }
  void write(std::uint8_t lane, Range pieces) {
    const std::size_t bytes = pieces.size() * kPiece;
    const std::uint64_t end_bytes = channel(lane).progress.composed_bytes() + bytes;
    channel(lane).flights.push({.range = pieces, .bytes = bytes, .end_bytes = end_bytes});
    channel(lane).progress.note_composed(end_bytes);
  }
  [[nodiscard]] OriginChannel* clog() const { return find_clog(paths, 1_s, kPiece, now); }

  const Instant now = Instant{} + 1h;
  PathSet paths{{false, false}};
};

TEST_F(AClog, IsTheConnectionThatHasTheOldestPieceBehindLaterOnes) {
  write(0, {10_s, 20_s});
  write(0, {1_s, 2_s});
  write(1, {20_s, 30_s});
  EXPECT_EQ(clog(), &channel(0));
}

TEST_F(AClog, IsOverOnceThoseHaveArrived) {
  write(0, {10_s, 20_s});
  write(0, {1_s, 2_s});
  channel(0).progress.note_arrived(10 * kPiece);
  EXPECT_EQ(clog(), nullptr);
}

TEST_F(AClog, IsAnyThatIsSendingWhileNoneHasTheOldestPiece) {
  write(1, {10_s, 20_s});
  EXPECT_EQ(clog(), &channel(1));
}

TEST_F(AClog, IsLeftWhileAnotherConnectionIsNew) {
  write(1, {10_s, 20_s});
  channel(0).dial = Dial(now - 100ms);
  EXPECT_EQ(clog(), nullptr);
}

TEST_F(AClog, IsLeftOnALinkThatIsOnlySlow) {
  write(1, {10_s, 20_s});
  for (Path& lane : paths.lanes()) lane.pacer.set_pacing_delay(0ms);
  EXPECT_EQ(clog(), nullptr);
}

class AStaleBacklog : public AClog {
 protected:
  AStaleBacklog() {
    channel(0).route = channel(1).route = 1;
    write(0, {10_s, 12_s});
    channel(0).suspicion.confirm();
    paths.orphan_flights(channel(0));
    channel(0).delivery.note_arrival(now - 100ms);
    channel(1).heard.note(/*is_answer=*/true, now - 100ms);
  }
  [[nodiscard]] OriginChannel* stale(Duration later = {}) const {
    return find_stale_backlog(paths, kPiece, now + later);
  }
};

TEST_F(AStaleBacklog, IsWhatAConnectionStillSendsOfTheWorkThatItLost) {
  EXPECT_EQ(stale(), &channel(0));
  channel(0).progress.note_arrived(kPiece + 1);
  EXPECT_EQ(stale(), nullptr);
}

TEST_F(AStaleBacklog, IsLeftWhileNoOtherConnectionWorks) {
  channel(1).suspicion.confirm();
  EXPECT_EQ(stale(), nullptr);
}

TEST_F(AStaleBacklog, IsLeftUnlessTheyAreKnownToShareALink) {
  channel(1).route = 2;
  EXPECT_EQ(stale(), nullptr);
  channel(0).route = channel(1).route = 0;
  EXPECT_EQ(stale(), nullptr);
}

TEST_F(AStaleBacklog, IsLeftOnceTheOthersAreNotHeard) {
  channel(0).delivery.note_arrival(now + 1s);
  EXPECT_EQ(stale(1s), nullptr);
}

TEST_F(AStaleBacklog, IsLeftIfItTakesNothingOfTheLink) {
  channel(1).heard.note(/*is_answer=*/true, now + 1s);
  EXPECT_EQ(stale(1s), nullptr);
}

}  // namespace
}  // namespace stile::protocol
