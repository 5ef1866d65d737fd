#include "bench/replay/workload.hpp"

#include <gmock/gmock.h>

#include <sstream>

#include "bench/replay/placement.hpp"

namespace stile::bench::replay {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::StartsWith;
using testing::ThrowsMessage;

constexpr std::string_view kTraceHeader = "at_us,src,dst,blocks,block_bytes,piece_bytes\n";

std::vector<Train> trace(const std::string& rows, std::string_view header = kTraceHeader) {
  std::istringstream in(std::string(header) + rows);
  return read_trace(in, "t.csv");
}

std::vector<ScheduledFault> faults(const std::string& rows) {
  std::istringstream in("at_us,action,node,peer,lane,duration_us\n" + rows);
  return read_faults(in, "f.csv", 4);
}

auto rejects(const std::string& message) {
  return ThrowsMessage<std::runtime_error>(StartsWith(message));
}

TEST(Trace, ToleratesSpacesBlankLinesAndCarriageReturns) {
  EXPECT_THAT(trace("0,0,1,2,3,4\r\n\n 7 , 5,0,1,1,9"),
              ElementsAre(Train{0us, 0, 1, 2, 3, 4}, Train{7us, 5, 0, 1, 1, 9}));
}

TEST(Trace, NeedsItsHeaderAndARow) {
  EXPECT_THAT([] { trace("0,0,1,1,1,1\n", ""); }, rejects("t.csv:1: expected the header at_us,"));
  EXPECT_THAT([] { trace("", ""); }, rejects("t.csv:1: expected the header"));
  EXPECT_THAT([] { trace(""); }, rejects("t.csv:1: the trace has no rows"));
}

TEST(Trace, ABadRowIsNamedByItsLineAndColumn) {
  const std::pair<std::string, std::string> cases[] = {
      {"9,0,1,1,1", "expected 6 fields"},
      {"9,0,1,1,1,1,1", "expected 6 fields"},
      {"-9,0,1,1,1,1", "at_us must be"},
      {"9.5,0,1,1,1,1", "at_us must be"},
      {"99999999999999999999,0,1,1,1,1", "at_us must be"},
      {"4,0,1,1,1,1", "rows must be sorted"},
      {"9,one,1,1,1,1", "src must be"},
      {"9,0,4096,1,1,1", "dst must be"},
      {"9,0,1,0,1,1", "blocks must be"},
      {"9,0,1,1,0,1", "block_bytes must be"},
      {"9,0,1,1,1,", "piece_bytes must be"},
      {"9,0,1,1,1,0", "piece_bytes must be"},
  };
  for (const auto& bad : cases) {
    EXPECT_THAT([&] { trace("5,0,1,1,1,1\n" + bad.first); }, rejects("t.csv:3: " + bad.second));
  }
}

TEST(Faults, TakeStarsAndEmptyDurationsAndComeOutSorted) {
  EXPECT_THAT(faults("30,crash,3,,,\n10,stall,0,1,2,5\n20,kill,1,*,*,0\n25,pause,2,*,*,7\n"),
              ElementsAre(ScheduledFault{10us, 15us, Action::stall, 0, 1, 2},
                          ScheduledFault{20us, 20us, Action::kill, 1},
                          ScheduledFault{25us, 32us, Action::pause, 2},
                          ScheduledFault{30us, kNever, Action::crash, 3}));
}

TEST(Faults, ABadRowIsNamedByItsLineAndColumn) {
  const std::pair<std::string, std::string> cases[] = {
      {"0,melt,0,1,0,5", "action must be"},    {"0,drop,4,1,0,5", "node must be"},
      {"0,drop,*,1,0,5", "node must be"},      {"0,drop,0,4,0,5", "peer must be"},
      {"0,drop,0,,0,5", "peer must be"},       {"0,drop,0,1,4,5", "lane must be"},
      {"0,drop,0,1,0,-5", "duration_us must"}, {"0,pause,0,*,*,", "duration_us must"},
  };
  for (const auto& bad : cases) {
    EXPECT_THAT([&] { faults(bad.first); }, rejects("f.csv:2: " + bad.second));
  }
}

TEST(Faults, HitAPairInBothDirectionsAndNoOther) {
  const ScheduledFault one_peer{.node = 0, .peer = 1};
  EXPECT_TRUE(one_peer.hits_pair(0, 1));
  EXPECT_TRUE(one_peer.hits_pair(1, 0));
  EXPECT_FALSE(one_peer.hits_pair(0, 2));
  EXPECT_FALSE(one_peer.hits_pair(2, 1));

  const ScheduledFault every_peer{.node = 0};
  EXPECT_TRUE(every_peer.hits_pair(2, 0));
  EXPECT_FALSE(every_peer.hits_pair(1, 2));
}

TEST(Workload, ReadsBackWhatItWrote) {
  const Workload workload{trace("0,0,3,2,3,4\n8,1,0,1,1,1\n"),
                          faults("1,drop,0,*,1,5\n2,stall,1,0,*,6\n3,crash,3,*,*,\n")};
  std::stringstream trace_text;
  write_trace(trace_text, workload.trains);
  EXPECT_EQ(read_trace(trace_text, ""), workload.trains);
  std::stringstream faults_text;
  write_faults(faults_text, workload.faults);
  EXPECT_EQ(read_faults(faults_text, "", 4), workload.faults);
}

TEST(Peers, AreOneAddressALineBetweenComments) {
  std::istringstream in("# Rack 1\n10.0.0.1:70, +10.0.0.1:71\n\n10.0.0.2:70\n");
  EXPECT_THAT(read_peers(in, "p"), ElementsAre(Address::parse("10.0.0.1:70,+10.0.0.1:71").value(),
                                               Address::parse("10.0.0.2:70").value()));
  std::istringstream bad("10.0.0.1:70\n10.0.0.2\n");
  EXPECT_THAT([&] { return read_peers(bad, "p"); }, rejects("p:2: "));
}

}  // namespace
}  // namespace stile::bench::replay
