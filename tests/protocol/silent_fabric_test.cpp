// How soon work is on the fallback when the whole fabric falls silent under a busy node.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

constexpr unsigned kFallback = 3;
/// The fallback is dialled after 200 ms.
constexpr Duration kSoon = 250ms;

class ASilentFabric : public testing::Test, public OriginRig {
 protected:
  /// Every answer waits for a thread, so the timeouts are as long as they get.
  void connect_slowly() {
    origin.reset({});
    send();
    now += 90ms;
    for (unsigned index = 0; index < kFallback; ++index) tell(index, forge::welcome());
    take_sent();
  }

  /// The target has had nothing by the fabric since `since`.
  [[nodiscard]] Buffer report(Instant since, Sequence floor) {
    const auto quiet_us = static_cast<std::uint32_t>((now - since) / 1us);
    std::vector<wire::LaneReport> lanes;
    for (std::uint8_t each = 0; each < kFallback; ++each)
      lanes.push_back({.quiet_us = quiet_us, .generation = Generation{1}, .lane = LaneId{each}});
    lanes.push_back({.arrived_bytes = fallback->channel->progress.written_bytes(),
                     .generation = fallback->channel->generation,
                     .lane = LaneId{kFallback}});
    return forge::ack_with(
        floor, {.clock = now.time_since_epoch(), .lanes = lanes, .answers_probe = true});
  }

  /// Only the fallback answers. `meanwhile` runs ahead of each answer.
  Duration time_to_fail_over(
      Sequence floor = 1_s, const std::function<void()>& meanwhile = [] {}) {
    const Instant began = now;
    answer_datagrams(1U << kFallback);
    for (; now - began < 1500ms; advance(1ms)) {
      if (fallback == nullptr && dials(kFallback) > 0) {
        fallback = &lane(kFallback);
        tell(*fallback, forge::welcome());
      }
      if (fallback == nullptr) continue;
      meanwhile();
      if (fallback->channel->probe.composed_at() != kNever) tell(*fallback, report(began, floor));
      if (!fallback->take().bundles.empty()) break;
    }
    return now - began;
  }

  OriginEnd* fallback = nullptr;
};

TEST_F(ASilentFabric, DoesNotHaveItsLanesTryTheWorkInTurn) {
  connect_slowly();
  add(1);
  send();
  EXPECT_LT(time_to_fail_over(), kSoon);
  EXPECT_EQ(origin.counters().hedges, 1U);
}

TEST_F(ASilentFabric, IsNotExcusedBySocketsThatTakeALittleMore) {
  connect_slowly();
  for (OriginEnd& end : ends) end.room_bytes = 100;
  put_block(0, 'a');
  send();
  const auto take_a_byte = [&] {
    for (OriginEnd& end : ends) {
      if (&end != fallback && end.room_bytes == 0) end.room_bytes = 1;
    }
  };
  EXPECT_LT(time_to_fail_over(1_s, take_a_byte), kSoon);
}

TEST_F(ASilentFabric, GetsNoLongerToConnectBecauseTheFallbackOnceTookASecond) {
  challenged = false;
  add(1);
  send();
  while (dials(kFallback) == 0) advance(kStep);
  fallback = &lane(kFallback);
  now += 1s;
  fallback->challenged = true;
  run(fallback);
  tell(*fallback, forge::welcome());
  ASSERT_THAT(fallback->take().bundles, SizeIs(1));
  tell(*fallback, forge::ack(2_s));
  ASSERT_THAT(succeeded(), ElementsAre(1));
  origin.trim();
  run();

  // The fabric is dialled anew.
  add(2);
  origin.handle_issued(now);
  run();
  EXPECT_LT(time_to_fail_over(2_s), kSoon);
}

}  // namespace
}  // namespace stile::protocol
