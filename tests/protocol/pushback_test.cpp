// The networks of tests/pushback, at a sixteenth, on a clock that a busy machine does not change.
// Here are the policies that real clocks break by chance: which lane carries what, and what is
// sent twice.
#include "network_rig.hpp"

namespace stile::protocol {
namespace {

constexpr Rate mbit(std::uint64_t count) {
  return Rate(count * 125'000 / 16);
}

double share(std::uint64_t part, std::uint64_t whole) {
  return static_cast<double>(part) / static_cast<double>(whole);
}

/// Endpoints whose lanes all cross one node's link.
class CrowdedLink : public testing::Test {
 protected:
  static constexpr unsigned kBlocks = 16;

  /// Each begins so many blocks after the last.
  void run_trains(std::size_t count, std::uint64_t lead_blocks) {
    senders_.resize(count);
    std::size_t begun = 0;
    for (const Instant until = now() + 60s; arrived() < count * kBlocks && now() < until;) {
      if (begun < count && arrived() >= begun * lead_blocks) senders_[begun++].hand_off(kBlocks);
      give_the_link_to_the_next_lane();
      for (NetworkRig& sender : senders_) sender.advance(kStep);
    }
    EXPECT_EQ(arrived(), count * kBlocks);
  }

  [[nodiscard]] std::uint64_t total(std::uint64_t Counters::*counter) const {
    std::uint64_t sum = 0;
    for (const NetworkRig& sender : senders_) sum += sender.counters().*counter;
    return sum;
  }

 private:
  [[nodiscard]] Instant now() const { return senders_[0].from.now; }
  [[nodiscard]] std::uint64_t arrived() const {
    std::uint64_t blocks = 0;
    for (const NetworkRig& sender : senders_) blocks += sender.to.counter();
    return blocks;
  }

  /// Those with something to send have it for a step each.
  void give_the_link_to_the_next_lane() {
    for (NetworkRig& sender : senders_) sender.set_rates(Rate(0));
    for (std::size_t tried = 0; tried < senders_.size() * kLanes; ++tried) {
      const unsigned lane = ++next_ % kLanes;
      NetworkRig& sender = senders_[next_ / kLanes % senders_.size()];
      const auto waits = [&](const OriginEnd& end) {
        return end.lane == lane && !end.is_closed() && !end.written.empty();
      };
      if (std::ranges::none_of(sender.from.ends, waits)) continue;
      sender.links[lane].rate = mbit(300);
      return;
    }
  }

  static constexpr unsigned kLanes = 4;
  std::deque<NetworkRig> senders_;
  std::size_t next_ = 0;
};

// This link loses nothing. The simulator's congested weather has the same bounds where they do.
TEST_F(CrowdedLink, IsNotTakenForAFault) {
  run_trains(8, 1);
  EXPECT_LT(share(total(&Counters::reissued_bytes), total(&Counters::payload_bytes)), 0.01);
  EXPECT_LE(total(&Counters::lanes_replaced), 1U);
}

struct Ailment {
  const char* name;
  Rate sound = NetworkRig::kUsualRate;
  Rate rate = sound;
  Duration longer{};
  /// One piece in twenty is lost, and the lane stands still for so long while TCP repairs that.
  Duration loss_costs{};
  double most_share = 0.1;  ///< Of the bytes. An even share is a third.
  bool is_slow = true;      ///< It can carry under a quarter of that.
};

/// One lane of three works, but badly.
class PoorLane : public testing::TestWithParam<Ailment>, public NetworkRig {
 protected:
  static constexpr unsigned kBadLane = 1;

  struct Stretch {
    double on_bad_lane;  ///< A share of the bytes.
    double reissued;     ///< The same.
    double called_slow;  ///< A share of the time.
  };

  PoorLane() { set_rates(GetParam().sound); }

  void spoil() {
    links[kBadLane] = {.rate = GetParam().rate, .delay = GetParam().longer / 2};
    if (GetParam().loss_costs > 0ns) next_loss_bytes_ = sent_bytes(kBadLane);
  }

  void mend() {
    links[kBadLane] = {.rate = GetParam().sound};
    next_loss_bytes_ = UINT64_MAX;
  }

  void train(Duration time) {
    for (const Instant until = from.now + time; from.now < until; stream(1ms)) {
      if (sent_bytes(kBadLane) > next_loss_bytes_) {
        next_loss_bytes_ = sent_bytes(kBadLane) + 20 * kPieceBytes;
        resumes_at_ = from.now + GetParam().loss_costs;
      }
      links[kBadLane].stalled = from.now < resumes_at_;
      while (from.buffers.size() > 64) from.buffers.pop_front();  // Eight are under way at most.
    }
  }

  /// Long enough for the lane to be tried again many times.
  Stretch watch_a_stretch() {
    const Counters before = counters();
    const std::uint64_t before_bytes = sent_bytes(kBadLane);
    std::uint64_t slow = 0;
    for (int look = 0; look < 200; ++look) {
      train(10ms);
      slow += lane(kBadLane).state == LaneState::slow ? 1 : 0;
    }
    const std::uint64_t bytes = counters().payload_bytes - before.payload_bytes;
    return {share(sent_bytes(kBadLane) - before_bytes, bytes),
            share(counters().reissued_bytes - before.reissued_bytes, bytes), share(slow, 200)};
  }

  void train_until(LaneState state) {
    for (const Instant until = from.now + 5s; lane(kBadLane).state != state; train(10ms)) {
      ASSERT_LT(from.now, until) << "it never became " << name(state);
    }
  }

 private:
  std::uint64_t next_loss_bytes_ = UINT64_MAX;
  Instant resumes_at_{};
};

TEST_P(PoorLane, GetsLittleWorkAndLittleIsSentTwice) {
  spoil();
  const Stretch stretch = watch_a_stretch();
  EXPECT_LT(stretch.on_bad_lane, GetParam().most_share);
  EXPECT_LT(stretch.reissued, 0.02);
}

TEST_P(PoorLane, LosesItsShareWhenItTurnsBadAndRegainsItWhenMended) {
  constexpr double kRealShare = 0.2;
  train(200ms);
  ASSERT_GT(share(sent_bytes(kBadLane), counters().payload_bytes), kRealShare);
  spoil();
  if (GetParam().is_slow) train_until(LaneState::slow);
  const Stretch stretch = watch_a_stretch();
  EXPECT_LT(stretch.on_bad_lane, GetParam().most_share);
  EXPECT_LT(stretch.reissued, 0.02);
  // An alert needs it to stay so, and not to come and go.
  if (GetParam().is_slow) {
    EXPECT_GT(stretch.called_slow, 0.75);
  }

  mend();
  train_until(LaneState::up);
  EXPECT_GT(watch_a_stretch().on_bad_lane, kRealShare);
}

/// The nearest that a step's whole bytes come to 1 Mbit/s: it stands for 1.28.
constexpr Rate kOneByteAStep{1s / kStep};

INSTANTIATE_TEST_SUITE_P(
    , PoorLane,
    testing::Values(
        Ailment{.name = "At1Mbit", .rate = kOneByteAStep},
        Ailment{.name = "At100Mbit", .rate = mbit(100)},
        // With more than its part of the rates' sum, it would make the others wait for it.
        Ailment{.name = "At40MbitBeside500",
                .sound = mbit(500),
                .rate = mbit(40),
                .most_share = 1.25 * 40 / 1040},
        Ailment{.name = "Losing5Percent", .loss_costs = 200ms},
        // Between its losses this one looks as good as any. Over all it carries 390 Mbit/s.
        Ailment{.name = "Losing5PercentBriefly",
                .sound = mbit(1500),
                .loss_costs = 20ms,
                .most_share = 1.25 * 390 / 3390,
                .is_slow = false},
        Ailment{.name = "Losing5PercentFor40ms", .sound = mbit(1500), .loss_costs = 40ms},
        Ailment{.name = "Longer20ms", .longer = 20ms}),
    [](const auto& each) { return each.param.name; });

TEST(PoorReplies, TurnGetsAwayFromTheirLane) {
  for (const Rate rate : {kOneByteAStep, mbit(100)}) {
    SCOPED_TRACE(rate.bytes_per_second());
    NetworkRig network;
    for (NetworkRig::Link& link : network.links) link.back_rate = NetworkRig::kUsualRate;
    network.links[1].back_rate = rate;
    const auto read_blocks = [&] {
      for (const Instant until = network.from.now + 2s; network.from.now < until;) {
        network.from.buffers.clear();
        network.from.get(0, NetworkRig::kBlockBytes, 0);
        network.from.send();
        network.drain();
      }
      return network.counters();
    };
    const Counters before = read_blocks();
    const std::uint64_t before_bytes = network.sent_bytes(1);
    const Counters after = read_blocks();
    const std::uint64_t bytes = after.payload_bytes - before.payload_bytes;
    EXPECT_LT(share(network.sent_bytes(1) - before_bytes, bytes), 0.1);
    EXPECT_LT(share(after.reissued_bytes - before.reissued_bytes, bytes), 0.02);
    EXPECT_FALSE(network.from.origin.failure());
  }
}

}  // namespace
}  // namespace stile::protocol
