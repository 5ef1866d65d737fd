// Which of a node's trains may move.
#include "protocol/turns.hpp"

#include "rigs.hpp"

namespace stile::protocol {
namespace {

constexpr std::uint64_t kTurnBytes = Tuning{}.turn_bytes;
constexpr std::uint64_t kEndless = UINT64_MAX;
/// Time enough for the width to follow a change.
constexpr Duration kSettling = 3s;

/// Senders that share a link, and do as they are told.
class Line : public testing::Test {
 protected:
  struct Sender : Turns::Place {
    Train train;
    Rate most{UINT64_MAX};
    std::uint64_t total_bytes = 0;

    [[nodiscard]] bool goes() const {
      return train.unsent_bytes > 0 && !is_held() && !train.held_elsewhere && most > Rate(0);
    }
  };

  Sender& join(Duration age = {}, std::uint64_t bytes = kTurnBytes) {
    Sender& sender = senders.emplace_back();
    sender.train = {.unsent_bytes = bytes, .since = now - age};
    tell(sender);
    return sender;
  }
  void tell(Sender& sender) {
    turns.update(sender, sender.train, now);
    sender.train.moved_bytes = 0;
    release();
  }
  void leave(Sender& sender) {
    sender.train.unsent_bytes = 0;
    tell(sender);
  }

  void advance(Duration time) {
    for (const Instant until = now + time; now < until;) {
      now += 1ms;
      std::vector<Sender*> movers;
      for (Sender& sender : senders) {
        if (sender.goes()) movers.push_back(&sender);
      }
      // What the slower ones leave is shared by the rest.
      std::ranges::stable_sort(movers, {}, &Sender::most);
      std::uint64_t left_bytes = link.bytes_in(1ms);
      for (std::size_t left = movers.size(); Sender * sender : movers) {
        const std::uint64_t bytes = std::min(left_bytes / left--, sender->most.bytes_in(1ms));
        left_bytes -= bytes;
        move(*sender, bytes);
      }
      release();
    }
  }
  void release() {
    while (now >= turns.deadline()) std::ignore = turns.poll_release(now);
  }
  void move(Sender& sender, std::uint64_t bytes) {
    sender.train.moved_bytes = std::min(bytes, sender.train.unsent_bytes);
    sender.train.unsent_bytes -= sender.train.moved_bytes;
    sender.total_bytes += sender.train.moved_bytes;
    total_bytes += sender.train.moved_bytes;
    tell(sender);
  }
  /// What the link carries over the next two seconds, as a part of what it could.
  double use_of_link() {
    const std::uint64_t before = total_bytes;
    advance(2s);
    return static_cast<double>(total_bytes - before) / static_cast<double>(link.bytes_in(2s));
  }

  const Tuning tuning{};
  Turns turns{tuning};
  Instant now = Instant{} + 1h;
  Rate link{100'000'000};
  std::deque<Sender> senders;
  std::uint64_t total_bytes = 0;
};

TEST_F(Line, AtFirstAFewGoWithoutWaiting) {
  for (std::size_t count = 0; count < tuning.fewest_trains; ++count) EXPECT_FALSE(join().is_held());
  EXPECT_TRUE(join().is_held());
}

TEST_F(Line, ItHasNoTimerWhileNobodyIsHeldAndForgetsWhoeverLeaves) {
  Sender& sender = join({}, kEndless);
  advance(1s);
  EXPECT_EQ(turns.deadline(), kNever);
  leave(sender);
  EXPECT_EQ(turns.any(), nullptr);
}

TEST_F(Line, ItStaysAtAFewWhileTheyKeepTheLinkFull) {
  for (int count = 0; count < 30; ++count) join({}, kEndless);
  advance(kSettling);
  EXPECT_GT(use_of_link(), 0.99);
  EXPECT_LE(turns.width(), 2 * tuning.fewest_trains);
}

TEST_F(Line, ItWidensWhenAFewCannotAndNarrowsWhenTheyCanAgain) {
  for (int count = 0; count < 64; ++count) join({}, kEndless);
  advance(kSettling);
  for (Sender& sender : senders) sender.most = link / 32;
  advance(kSettling);
  EXPECT_GT(use_of_link(), 0.8);

  for (Sender& sender : senders) sender.most = link;
  advance(kSettling);
  EXPECT_LE(turns.width(), 2 * tuning.fewest_trains);
}

TEST_F(Line, ItFindsOutThatTheLinkHasBecomeFaster) {
  for (int count = 0; count < 30; ++count) join({}, kEndless).most = link / 2;
  advance(kSettling);
  link = link * 8;
  advance(kSettling);
  EXPECT_GT(use_of_link(), 0.8);
}

TEST_F(Line, TrainsThatNeverEndAllGetTheirShare) {
  for (int count = 0; count < 10; ++count) join(count * 1s, kEndless);
  advance(link.time_for(50 * kTurnBytes));
  for (const Sender& sender : senders) EXPECT_GE(sender.total_bytes, 4 * kTurnBytes);
}

TEST_F(Line, ALongTrainIsNotStarvedByShortOnesThatKeepComing) {
  const Sender& long_one = join();
  for (int round = 0; round < 400 && long_one.train.unsent_bytes > 0; ++round) {
    join({}, 2 * link.bytes_in(20ms));
    advance(20ms);
  }
  EXPECT_EQ(long_one.train.unsent_bytes, 0U);
}

TEST_F(Line, SendersThatOnlyTrickleDoNotKeepTheLinkFromOneThatWouldFillIt) {
  for (int count = 0; count < 8; ++count) join(1min, kEndless).most = Rate(1000);
  advance(kSettling);
  join({}, kEndless);
  advance(kSettling);
  EXPECT_GT(use_of_link(), 0.8);
}

/// The node's one thread takes longer than a lapse to come round to each connection.
class BusyNode : public Line {
 protected:
  static constexpr std::size_t kTrains = 10;
  static constexpr Duration kRound = 150ms;

  BusyNode() {
    for (std::size_t count = 0; count < kTrains; ++count) join(10s - count * 1ms, kEndless);
  }

  /// Each train that may go gets so many bytes in a round. Returns the most that did in one.
  std::size_t serve(Duration time, std::uint64_t bytes) {
    std::size_t most = 0;
    for (const Instant until = now + time; now < until;) {
      std::size_t served = 0;
      for (Sender& sender : senders) {
        now += kRound / kTrains;
        turns.note_thread_wait(kRound);
        release();
        if (!sender.goes()) continue;
        move(sender, bytes);
        ++served;
      }
      most = std::max(most, served);
    }
    return most;
  }
};

TEST_F(BusyNode, TrainsThatWaitForItsThreadKeepTheirTurns) {
  serve(1s, 1 << 20);
  EXPECT_EQ(serve(kSettling, 1 << 20), tuning.fewest_trains);
}

TEST_F(BusyNode, ThoseThatOnlyTrickleDoNotKeepTheOthersFromIt) {
  serve(1s, 1 << 20);
  EXPECT_EQ(serve(2s, 1 << 10), kTrains);
}

TEST_F(BusyNode, OnceItHasTimeAgainTheLineWidensAsBefore) {
  serve(1s, 1 << 20);
  for (Sender& sender : senders) sender.most = link / 8;
  advance(2 * kSettling);
  EXPECT_GT(use_of_link(), 0.8);
}

/// As many as may move are moving, and are ten seconds old. A round has just begun.
class FullLine : public Line {
 protected:
  FullLine() {
    Sender& lone = join({}, kEndless);
    advance(2 * kLapse);
    leave(lone);
    senders.clear();
    for (std::size_t count = 0; count < turns.width(); ++count) join(10s);
  }
};

TEST_F(FullLine, TheOldestThatIsHeldGoesAsSoonAsOneLeaves) {
  const Sender& young = join(1s);
  const Sender& old = join(2s);
  ASSERT_TRUE(young.is_held() && old.is_held());
  leave(senders.front());
  EXPECT_FALSE(old.is_held());
  EXPECT_TRUE(young.is_held());
}

TEST_F(FullLine, AShortTrainGoesBeforeALongOneThatIsOnlyALittleOlder) {
  const Sender& long_one = join(10ms);
  const Sender& short_one = join({}, kTurnBytes / 16);
  leave(senders.front());
  EXPECT_FALSE(short_one.is_held());
  EXPECT_TRUE(long_one.is_held());
}

TEST_F(FullLine, OneThatStallsCostsTheNextALapseAndNoMore) {
  senders.front().most = Rate(0);
  const Sender& next = join();
  advance(kLapse - 1ms);
  EXPECT_TRUE(next.is_held());
  advance(1ms);
  EXPECT_FALSE(next.is_held());
}

TEST_F(FullLine, OneThatItsOtherEndHoldsMakesRoomAtOnceAndKeepsItsPlace) {
  Sender& next = join();
  Sender& first = senders.front();
  first.train.held_elsewhere = true;
  tell(first);
  EXPECT_FALSE(next.is_held());

  first.train.held_elsewhere = false;
  tell(first);
  move(next, 1);
  EXPECT_FALSE(first.is_held());
  EXPECT_TRUE(next.is_held());
}

TEST_F(FullLine, OneThatHasHadItsTurnGoesToTheBack) {
  Sender& first = senders.front();
  first.train.unsent_bytes = kEndless;
  const Sender& next = join(1s);
  move(first, kTurnBytes - 1);
  EXPECT_TRUE(next.is_held());
  move(first, 1);
  EXPECT_FALSE(next.is_held());
  move(first, 1);
  EXPECT_TRUE(first.is_held());
}

TEST_F(FullLine, OneThatIsNearlyOverMayFinishButSayingSoGainsOnlyHalfATurn) {
  Sender& first = senders.front();
  const Sender& next = join(5s);
  const auto move_and_say_little_is_left = [&](std::uint64_t bytes) {
    first.train.unsent_bytes = bytes + 1;
    move(first, bytes);
  };
  move_and_say_little_is_left(kTurnBytes);
  EXPECT_TRUE(next.is_held());
  move_and_say_little_is_left(kTurnBytes / 2);
  EXPECT_FALSE(next.is_held());
}

TEST_F(FullLine, ALieAboutItsAgeGainsOneTurnEvenIfItLeavesAndComesBack) {
  Sender& liar = join(1000h);
  EXPECT_FALSE(liar.is_held());
  leave(liar);
  liar.train.unsent_bytes = kTurnBytes;
  tell(liar);
  EXPECT_TRUE(liar.is_held());
}

}  // namespace
}  // namespace stile::protocol
