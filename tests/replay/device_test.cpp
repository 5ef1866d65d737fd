// `stile-bench replay --memory cuda`, on the stand-in driver.
#include "replay/replay_fixture.hpp"

namespace stile::bench::replay {
namespace {

using OnADevice = Replay;

TEST_F(OnADevice, BlocksAreWholeThroughLaneFaultsAndInTheRingsThatFollowACrash) {
  for (const Time from : {0s, 4s}) {
    add_trains(0, 1, from, from + 300ms);
    add_trains(1, 0, from, from + 300ms);
  }
  write_workload("0,stall,1,*,0,50000\n50500,kill,0,1,*,1000\n200000,crash,1,*,*,100000\n");
  const Finished finished = bench(fmt::format("{} --memory cuda", kReplay),
                                  "LD_LIBRARY_PATH='" + test::in_build("tests/cuda/13") + "'");
  EXPECT_EQ(finished.exit_status, 0) << finished.output;
  EXPECT_EQ(read_json("out.json")["wrong"]["blocks"], 0);
  EXPECT_THAT(statuses(0, 1, 4s), are_all("ok"));
  EXPECT_THAT(statuses(1, 0, 4s), are_all("ok"));
}

}  // namespace
}  // namespace stile::bench::replay
