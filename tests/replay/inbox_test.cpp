// `stile-bench replay --via inbox`, and `pair`.
#include "replay/replay_fixture.hpp"

namespace stile::bench::replay {
namespace {

using ViaInbox = Replay;

TEST_F(ViaInbox, BlocksOfEverySizeArriveThroughLaneFaults) {
  trains = {{0ms, 0, 1, 1000, 1, 1},        {0ms, 2, 1, 3, (5 << 20) + 3, 1 << 20},
            {1ms, 1, 0, 700, 4099, 1000},   {1ms, 0, 1, 2, 70'001, 1},
            {2ms, 2, 2, 40, 65'537, 65536}, {200ms, 2, 1, 4, 7, 100}};
  expect_all_done(replay("0,stall,1,*,0,50000\n2000,kill,0,1,*,1000\n", "--via inbox"));
}

TEST_F(ViaInbox, TrainsGoOnAfterEitherEndHasCrashed) {
  for (const Time from : {0s, 4s}) {
    add_trains(0, 1, from, from + 300ms);
    add_trains(1, 0, from, from + 300ms);
  }
  replay("200000,crash,1,*,*,100000\n", "--via inbox");
  EXPECT_THAT(statuses(0, 1, 4s), are_all("ok"));
  EXPECT_THAT(statuses(1, 0, 4s), are_all("ok"));
}

TEST_F(ViaInbox, APairChecksEveryBlock) {
  const Finished run =
      bench("pair --via inbox --depth 4 --seconds 0.1 --ring-mib 16 --json out.json");
  EXPECT_EQ(run.exit_status, 0) << run.output;
  EXPECT_GT(read_json("out.json")["per_s"], 0);
  EXPECT_THAT(bench("pair --via inbox --op small").output, testing::HasSubstr("--op handoff"));
}

}  // namespace
}  // namespace stile::bench::replay
