// The judge of a fleet's records, on forged ones.
#include "bench/fleet/judge.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "support/scratch_directory.hpp"

namespace stile::bench::fleet {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

// Hosts 0, 1 and 2 have nodes 0-9, 10-19 and 20-29.
class FleetJudge : public testing::Test {
 protected:
  FleetJudge() {
    for (HostId host = 0; host < 3; ++host) {
      records.push_back({.host = host,
                         .hosts = 3,
                         .ranks = 10,
                         .start_unix_ms = 1'800'000'000'000,
                         .is_final = true,
                         .last_served_ms = {0, 0, 0}});
    }
  }

  void cut_off_host_0(std::int64_t from_ms, std::int64_t until_ms) {
    for (const HostId other : {1U, 2U}) {
      records[0].silences.push_back({other, from_ms, until_ms});
      records[other].silences.push_back({0, from_ms, until_ms});
    }
  }
  void lose_host_2(std::int64_t at_ms) {
    records.pop_back();
    for (Record& record : records) record.silences.push_back({.host = 2, .from_ms = at_ms});
  }
  void state(std::string_view text) {
    const bool is_loss = text.find(':') == std::string_view::npos;
    outages.push_back(Outage::parse(text, is_loss, records[0]));
  }

  [[nodiscard]] Verdict verdict() const { return judge(records, outages); }
  [[nodiscard]] bool excuses(NodeId src, NodeId dst, std::int64_t since_ms, std::int64_t at_ms,
                             Errc error = Errc::peer_failed) const {
    std::vector<Record> with = records;
    with[src / 10].failures.push_back({7, src, dst, 0, since_ms, at_ms, error});
    return judge(with, outages).passed();
  }

  std::vector<Record> records;
  std::vector<Outage> outages;
};

TEST_F(FleetJudge, ASplitExcusesOnlyWhatWaitedAcrossItForTwoSeconds) {
  cut_off_host_0(10'000, 13'000);
  state("0@10:13");
  EXPECT_TRUE(excuses(1, 11, 10'500, 12'500));
  EXPECT_TRUE(excuses(21, 1, 9'990, 12'000));
  EXPECT_FALSE(excuses(1, 11, 9'000, 11'500));
  EXPECT_FALSE(excuses(1, 11, 11'400, 13'400));
  EXPECT_FALSE(excuses(11, 21, 10'500, 12'500));
  EXPECT_FALSE(excuses(1, 2, 10'500, 12'500));
  EXPECT_FALSE(excuses(1, 11, 10'500, 12'500, Errc::bad_key));
}

TEST_F(FleetJudge, ASplitIsAsLongAsTheBeaconsSayAndNotAsItWasMeantToBe) {
  cut_off_host_0(10'400, 12'800);
  cut_off_host_0(20'000, 21'200);
  state("1-2@1800000010:1800000011.2");
  state("0@20:23");
  EXPECT_EQ(verdict().outages[0].length_ms.max, 2400);
  EXPECT_EQ(verdict().outages[1].length_ms.max, 1200);
  EXPECT_TRUE(excuses(1, 11, 10'500, 12'500));
  EXPECT_FALSE(excuses(1, 11, 20'500, 22'500));
}

TEST_F(FleetJudge, ASilenceThatNobodyCausedExcusesNothing) {
  cut_off_host_0(10'000, 13'000);
  EXPECT_EQ(verdict().other_silences_ms.n, 4);
  EXPECT_FALSE(excuses(1, 11, 10'500, 12'500));
  records[1].failures = {{7, 11, 1, 0, 10'500, 12'500, Errc::peer_failed},
                         {8, 11, 21, 0, 10'500, 12'500, Errc::peer_failed}};
  EXPECT_EQ(verdict().unexplained_in_silences, 1);
}

TEST_F(FleetJudge, AnOutageThatNeverHappenedFailsTheRun) {
  EXPECT_TRUE(verdict().passed());
  state("0@10:13");
  EXPECT_FALSE(verdict().passed());
}

TEST_F(FleetJudge, OnlyALostHostMayLeaveNoFinalRecord) {
  lose_host_2(5000);
  records[1].is_final = false;
  EXPECT_THAT(verdict().missing, ElementsAre(1, 2));
  state("2@5.5");
  EXPECT_THAT(verdict().missing, ElementsAre(1));
  EXPECT_FALSE(verdict().passed());
}

TEST_F(FleetJudge, TrainsToALostHostFailFromThenOnAndNoneSucceeds) {
  lose_host_2(5000);
  state("2@4");
  EXPECT_TRUE(excuses(1, 21, 30'000, 32'000));
  EXPECT_FALSE(excuses(1, 21, 4'000, 6'000));
  EXPECT_FALSE(excuses(1, 11, 30'000, 32'000));
  records[0].last_served_ms[2] = 5500;
  EXPECT_EQ(verdict().served_by_lost_hosts, 1);
  EXPECT_FALSE(verdict().passed());
}

TEST_F(FleetJudge, ACounterMustShowEveryAddThatCompleted) {
  records[1].shortfalls = {{.row = 7, .src = 1, .announced = 2}};
  EXPECT_EQ(verdict().report.wrong.counters, 1);
  records[0].failures = {{.row = 7, .src = 1, .dst = 11, .done = 3}};
  EXPECT_EQ(verdict().report.wrong.counters, 1);
  records[0].failures[0].done = 2;
  EXPECT_EQ(verdict().report.wrong.counters, 0);
}

TEST_F(FleetJudge, ARecordThatHadToBeCutShortFailsTheRun) {
  lose_host_2(5000);
  state("2@5");
  records[0].shortfalls.resize(200'000, {.src = 21});
  records[0].abridge();
  EXPECT_THAT(records[0].shortfalls, SizeIs(200'000 - verdict().left_out));
  EXPECT_FALSE(verdict().passed());
}

TEST_F(FleetJudge, RecordsGetTheSameVerdictFromTheirFiles) {
  cut_off_host_0(10'000, 13'000);
  state("0@10:13");
  records[0].failures = {{7, 1, 11, 3, 10'500, 12'500, Errc::peer_failed},
                         {8, 2, 3, 0, 100, 2100, Errc::cancelled}};
  records[1].shortfalls = {{7, 1, 2}};
  records[1].wrong = {1, 2, 3, 4};
  records[2].seconds = {{8, 4, 4, {{kNeverUs, 1}, {900, 2}}}};
  const auto before = as_json(verdict());
  const test::ScratchDirectory directory;
  for (Record& record : records) {
    record.save(directory / "record.json");
    record = Record::load(directory / "record.json");
  }
  EXPECT_EQ(as_json(verdict()), before);
}

TEST_F(FleetJudge, WhatMakesNoSenseIsRefused) {
  for (const char* text : {"", "3@1", "1-0@1", "0", "0@", "0@2:1", "0@1:2x", "0,@1", "0@1e30"}) {
    EXPECT_THROW(state(text), std::runtime_error) << text;
  }
  records[2].host = 1;
  EXPECT_THROW(std::ignore = verdict(), std::runtime_error);
  records[2] = {.digest = 1, .host = 2, .hosts = 3};
  EXPECT_THROW(std::ignore = verdict(), std::runtime_error);
}

}  // namespace
}  // namespace stile::bench::fleet
