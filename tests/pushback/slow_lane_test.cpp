// One lane of three works, but badly. It is slow only beside sound lanes that have the cores to go
// fast. Some bounds are judged only in tests/protocol/pushback_test.cpp.
#include <fmt/core.h>

#include <tuple>

#include "detour.hpp"
#include "shaped_network.hpp"
#include "stile/control.hpp"
#include "stile/metrics.hpp"
#include "support/pair.hpp"
#include "support/program.hpp"
#include "support/scratch_directory.hpp"

namespace stile::test {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

struct Ailment {
  const char* name;
  unsigned mbit_per_s = 0;
  unsigned loss_percent = 0;
  std::chrono::milliseconds longer{};
  unsigned sound_mbit_per_s = 0;  ///< What any lane is held to, if not just by the processors.
  bool judged = true;             ///< Otherwise only its blocks, events and names are checked here.

  /// An even share is a third. Where rates are known, a lane that gets more than its part of their
  /// sum makes the others wait for it.
  [[nodiscard]] double most_share() const {
    return sound_mbit_per_s == 0 ? 0.1
                                 : 1.25 * share(mbit_per_s, mbit_per_s + 2 * sound_mbit_per_s);
  }
};

constexpr unsigned kBadLane = 1;
constexpr unsigned kFarSwitch = 5;
/// Of a lane's extra length, on a busy machine. With no bound, a slower Stile would ease its test.
constexpr int kMostStretch = STILE_SANITIZED ? 4 : 2;

class SlowLaneRateTimed : public ShapedNetwork, public testing::WithParamInterface<Ailment> {
 protected:
  /// What became of the bytes that were sent in a stretch of time.
  struct Stretch {
    double on_bad_lane;
    double reissued;
    double called_slow;  ///< A share of the blocks.
  };

  void SetUp() override {
    ShapedNetwork::SetUp();
    if (IsSkipped()) return;
    origin = &start_node(host_on_rails());
    far_.emplace(host_on_rails());
    target_ = &start_process(*far_);
    for (unsigned lane = 0; lane < 3; ++lane) make_sound(lane);
    if (const auto asked = GetParam().longer; asked > 0ms)
      longer = std::clamp(2 * time_for_a_block(), asked, kMostStretch * asked);
  }

  void begin() { train = &start_train(*origin, *target_, Train::kEndless); }

  // Each acts beyond the origin's machine, whose kernel must find out as it would in life.
  void spoil() {
    const Ailment& ailment = GetParam();
    if (ailment.mbit_per_s > 0) shape(*network, switch_port(kBadLane), {ailment.mbit_per_s});
    if (ailment.loss_percent > 0) {
      far_->machine.run(
          fmt::format("nft 'add table ip lossy; add chain ip lossy in {{ type filter hook input "
                      "priority 0; }}; "
                      "add rule ip lossy in iifname eth{} numgen random mod 100 < {} drop'",
                      kBadLane, ailment.loss_percent));
    }
    if (longer > 0ms) {
      detour_.emplace(*network, kBadLane, kFarSwitch, longer);
      replug(kFarSwitch);
    }
  }

  void mend() {
    if (GetParam().mbit_per_s > 0)
      network->run("tc qdisc delete root dev " + switch_port(kBadLane));
    make_sound(kBadLane);
    if (GetParam().loss_percent > 0) far_->machine.run("nft delete table ip lossy");
    if (detour_) replug(kBadLane);
    detour_.reset();
  }

  [[nodiscard]] LaneSnapshot lane(unsigned index) const { return train->state().lanes.at(index); }

  /// Long enough for a bad lane to be tried again many times, and on a slow machine for many
  /// blocks.
  [[nodiscard]] Stretch watch_a_stretch() const {
    const auto until = Clock::now() + 2s;
    const std::uint64_t until_block = train->arrived() + 128;
    const Snapshot before = origin->snapshot();
    std::uint64_t looks = 0;
    std::uint64_t slow = 0;
    for (; train->arrived() < until_block || Clock::now() < until; ++looks) {
      train->await_more(1);
      slow += lane(kBadLane).state == LaneState::slow ? 1 : 0;
    }
    const Snapshot after = origin->snapshot();
    const std::uint64_t bytes = after.counters.payload_bytes - before.counters.payload_bytes;
    return {share(after.lanes[kBadLane].sent_bytes - before.lanes[kBadLane].sent_bytes, bytes),
            share(after.counters.reissued_bytes - before.counters.reissued_bytes, bytes),
            share(slow, looks)};
  }

  void go_on_for_a_stretch() const { std::ignore = watch_a_stretch(); }

  void expect_little_work() const {
    const Stretch stretch = watch_a_stretch();
    if (!GetParam().judged) return;
    EXPECT_LT(stretch.on_bad_lane, GetParam().most_share());
    EXPECT_LT(stretch.reissued, 0.02);
  }

  /// An alert needs it to stay so, and not to come and go.
  void expect_to_stay_slow() const {
    const Stretch stretch = watch_a_stretch();
    if (!GetParam().judged) return;
    EXPECT_GT(stretch.called_slow, 0.75);
  }

  static void await_event(const LaneWatch& watch, LaneEvent event) {
    await(name(event), [&] {
      return std::ranges::any_of(watch.wait(10ms).changes, [&](const LaneChange& change) {
        return change.lane == kBadLane && change.event == event;
      });
    });
  }

  Node* origin = nullptr;
  Train* train = nullptr;
  /// The ailment's, or more on a machine so busy that sound lanes take as long. There a lane that
  /// is only that much longer is not slow, and rightly keeps its work.
  std::chrono::milliseconds longer{};

 private:
  [[nodiscard]] std::chrono::milliseconds time_for_a_block() {
    const Train& trial = start_train(start_node(host_on_rails()), *target_, Train::kSlots);
    const auto began = Clock::now();
    trial.finish();
    return std::chrono::duration_cast<std::chrono::milliseconds>(Clock::now() - began) /
           static_cast<int>(Train::kSlots);
  }
  [[nodiscard]] std::string switch_port(unsigned lane) const {
    return fmt::format("{}-eth{}", far_->machine.name, lane);
  }
  void make_sound(unsigned lane) const {
    const Link link{GetParam().sound_mbit_per_s};
    if (link.mbit_per_s > 0) shape(*network, switch_port(lane), link);
  }
  void replug(unsigned to_switch) const {
    network->ip(fmt::format("link set dev {} master net{}", switch_port(kBadLane), to_switch));
  }

  std::optional<Host> far_;
  PeerProcess* target_ = nullptr;
  std::optional<Detour> detour_;
};

TEST_P(SlowLaneRateTimed, GetsLittleWorkAndLittleIsSentTwice) {
  spoil();
  begin();
  expect_little_work();
  EXPECT_EQ(counters().peer_failures, 0U);
}

TEST_P(SlowLaneRateTimed, IsNamedWhereverAnOperatorLooks) {
  const ScratchDirectory directory;
  const auto control = must(ControlServer::start(*origin, directory / "control"));
  const LaneWatch watch = origin->watch_lanes();
  spoil();
  begin();
  await_event(watch, LaneEvent::slow);
  expect_to_stay_slow();
  EXPECT_GT(lane(0).round_trip, 0ns);
  // Not at every moment: a lane that is being tried again is presumed better than it was.
  await("its estimates to show what is wrong", [&] {
    const LaneSnapshot bad = lane(kBadLane);
    const unsigned limit = GetParam().mbit_per_s;
    if (limit == 0) return bad.round_trip >= longer;
    return bad.bytes_per_second > 0 && bad.bytes_per_second < 2 * 125'000 * limit;
  });

  await("the metrics to say so", [&] {
    return testing::Value(
        MetricsServer::text(*origin),
        HasSubstr(R"(stile_lanes{lane="1",kind="fabric",direction="out",state="slow"} 1)"));
  });
  await("top to say so", [&] {
    return testing::Value(
        run_stile({"top", "-n", "1", "-i", "50ms", "-s", directory / "control"}).out,
        ContainsRegex("up/[0-9]+ .* slow/[0-9]+ .* up/[0-9]+ .*lane 1: slow, "));
  });
}

TEST_P(SlowLaneRateTimed, LosesItsShareWhenItTurnsBadAndRecoversWhenMended) {
  // A lane that a busy machine has already made slow is not announced again.
  const LaneWatch from_the_start = origin->watch_lanes();
  begin();
  go_on_for_a_stretch();
  spoil();
  await("the lane to be slow", [&] { return lane(kBadLane).state == LaneState::slow; });
  await_event(from_the_start, LaneEvent::slow);
  expect_little_work();

  const LaneWatch once_mended = origin->watch_lanes();
  await("the lane to be slow still", [&] { return lane(kBadLane).state == LaneState::slow; });
  mend();
  await_event(once_mended, LaneEvent::recovered);
  go_on_for_a_stretch();
  await("the lane to be up", [&] { return lane(kBadLane).state == LaneState::up; });
  EXPECT_EQ(counters().peer_failures, 0U);
}

INSTANTIATE_TEST_SUITE_P(
    , SlowLaneRateTimed,
    testing::Values(Ailment{.name = "At1Mbit", .mbit_per_s = 1},
                    Ailment{.name = "At100Mbit", .mbit_per_s = 100, .judged = false},
                    Ailment{.name = "At40MbitBeside500", .mbit_per_s = 40, .sound_mbit_per_s = 500},
                    Ailment{.name = "Losing5Percent", .loss_percent = 5, .judged = false},
                    Ailment{.name = "Longer20ms", .longer = 20ms}),
    [](const auto& each) { return each.param.name; });

class SlowRepliesRateTimed : public ShapedNetwork, public testing::WithParamInterface<unsigned> {};

TEST_P(SlowRepliesRateTimed, TurnGetsAwayFromTheirLane) {
  Node& origin = start_node(host_on_rails());
  const Host far = host_on_rails();
  const PeerProcess& target = start_process(far);
  shape(far.machine, fmt::format("eth{}", kBadLane), {GetParam()});
  std::ranges::copy(pattern(kBlockBytes, 1), target.memory().begin());
  Endpoint endpoint = origin.connect(target.address());

  const auto read_blocks = [&] {
    const auto until = Clock::now() + 2s;
    int blocks = 0;
    for (; blocks < 128 || Clock::now() < until; ++blocks) {
      std::vector<std::byte> block(kBlockBytes);
      must(endpoint.get(block, target.at(0), Tag{}));
      ASSERT_EQ(next_completion(origin.completions()).code, Errc::ok);
      ASSERT_TRUE(target.holds(0, block));
    }
  };
  read_blocks();
  const Snapshot before = origin.snapshot();
  read_blocks();
  const Snapshot after = origin.snapshot();
  const std::uint64_t bytes = after.counters.payload_bytes - before.counters.payload_bytes;
  const std::uint64_t bad = after.lanes[kBadLane].sent_bytes - before.lanes[kBadLane].sent_bytes;
  EXPECT_LT(share(bad, bytes), 0.1);
  if (GetParam() == 1) return;  // There, what is sent twice has passed its bound by chance.
  EXPECT_LT(share(after.counters.reissued_bytes - before.counters.reissued_bytes, bytes), 0.02);
}

INSTANTIATE_TEST_SUITE_P(AtMbit, SlowRepliesRateTimed, testing::Values(1, 100),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace stile::test
