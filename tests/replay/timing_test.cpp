// Where the time of a fleet's run went, by forged records.
#include "bench/fleet/timing.hpp"

#include <gmock/gmock.h>

namespace stile::bench::fleet {
namespace {

constexpr HostId kHosts = 20;
constexpr HostId kSlowHost = 7;

// The load lasts a second. Each host's last train ends 10 ms later than that of the one before.
class FleetTiming : public testing::Test {
 protected:
  FleetTiming() {
    for (HostId host = 0; host < kHosts; ++host) {
      Record& record =
          records.emplace_back(Record{.host = host, .hosts = kHosts, .is_final = true});
      record.last_due_ms = 999;
      record.traffic.assign(kHosts, {.trains = 5, .total_ms = 50});
      record.traffic[kSlowHost].total_ms = 500;
      record.stragglers.resize(10);
      record.stragglers[9] = {999 + 10 * (host + 1), kSlowHost};
      record.usage = {{{"user", 100}}, {{"user", 102}}, {{"user", 109}}};
    }
  }

  std::vector<Record> records;
};

TEST_F(FleetTiming, APhaseSaysWhenHalfAndMostAndAllHadFinishedAndForWhomTheLastWaited) {
  const Timing::Phase drain = time_run(records, {}).phases.at(2);
  EXPECT_EQ(drain.name, "drain");
  EXPECT_EQ(drain.half_ms, 100);
  EXPECT_EQ(drain.most_ms, 180);
  EXPECT_EQ(drain.all_ms, 200);
  EXPECT_EQ(drain.last, kHosts - 1);
  EXPECT_EQ(drain.awaited, kSlowHost);
}

TEST_F(FleetTiming, AHealIsOverOnceWhatWasDueBeforeItHasEnded) {
  records[3].stragglers[4] = {800, 5};
  records[4].stragglers[6] = {900, 5};
  const Mark heal{"the heal", 500};
  const Timing::Phase phase = time_run(records, {&heal, 1}).phases.back();
  EXPECT_EQ(phase.most_ms, 0);
  EXPECT_EQ(phase.all_ms, 300);
  EXPECT_EQ(phase.last, 3);
}

TEST_F(FleetTiming, TheSlowestTrainsAreSplitApartFromTheTypicalOnes) {
  records[0].waits[2'000] = {.trains = 99, .connect_ms = 99, .transfer_ms = 99};
  records[1].waits[900'000] = {.trains = 1, .held_ms = 900};
  const std::vector<Timing::Trains> trains = time_run(records, {}).trains;
  EXPECT_EQ(trains.at(0).sum.held_ms, 0);
  EXPECT_EQ(trains.at(0).sum.total_ms(), 198);
  EXPECT_EQ(trains.at(1).sum.trains, 1);
  EXPECT_EQ(trains.at(1).sum.held_ms, 900);
}

TEST_F(FleetTiming, TheHostThatKeptOthersWaitingComesFirstWithItsUsageBeforeTheTail) {
  const Timing::OfHost slowest = time_run(records, {}).hosts.front();
  EXPECT_EQ(slowest.host, kSlowHost);
  EXPECT_EQ(slowest.mean_in_ms, 100);
  EXPECT_EQ(slowest.usage.at("user"), 2);
}

}  // namespace
}  // namespace stile::bench::fleet
