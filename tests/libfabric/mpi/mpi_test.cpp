// Unmodified Open MPI on four ranks, while their lanes are killed. The programs check their own
// answers; this checks, from Stile's counters, that it carried the bytes and lost lanes under them.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "libfabric/support/target.hpp"
#include "support/paths.hpp"

namespace stile::test {
namespace {

constexpr unsigned kRanks = 4;
constexpr std::uint64_t kMpiBlockBytes = 512 * kKiB;
constexpr std::uint64_t kTickets = 8;
constexpr unsigned kLeastKills = 80;
constexpr auto kHold = 100ms;

bool has_unacknowledged_operations(const ControlClient& node) {
  const auto status = nlohmann::json::parse(must(node.status()));
  return std::ranges::any_of(status.at("endpoints"), [](const auto& endpoint) {
    return endpoint.at("unacknowledged_operations") > 0;
  });
}

class Mpi : public testing::Test {
 protected:
  void run(const Arguments& program) {
    // Open MPI's own files go to the scratch directory too, so that runs cannot meet.
    Arguments arguments = {"stile",
                           "-np",
                           std::to_string(kRanks),
                           "--mca",
                           "orte_tmpdir_base",
                           scratch_.path(),
                           "-x",
                           "FI_STILE_CONTROL_DIR=" + scratch_.path().native()};
    arguments.insert(arguments.end(), program.begin(), program.end());
    arguments.push_back(scratch_.path());
    Program mpirun(in_source("tests/libfabric/mpi/mpirun"), arguments);
    ASSERT_EQ(mpirun.read_line(), "ready") << mpirun.finish();
    for (const auto& file : std::filesystem::directory_iterator(scratch_.path())) {
      if (file.path().extension() == ".sock") nodes_.emplace_back(file.path());
    }

    EXPECT_NO_THROW({
      kill_lanes();
      scratch_.write("stop", "");
      expect_stile_carried(std::stoull(mpirun.read_line()));
    });
    scratch_.write("stop", "");
    scratch_.write("exit", "");
    const Outcome outcome = mpirun.finish();
    EXPECT_EQ(outcome.exit_code, 0) << outcome;
  }

 private:
  [[nodiscard]] std::uint64_t total(const char* counter) const {
    std::uint64_t sum = 0;
    for (const ControlClient& node : nodes_) sum += stile_counter(node, counter);
    return sum;
  }

  [[nodiscard]] bool every_rank_has(const char* counter) const {
    return std::ranges::all_of(nodes_,
                               [&](auto& node) { return stile_counter(node, counter) > 0; });
  }

  // Each lane of each rank in turn, and then all of a rank's at once, with work between kills.
  void kill_lanes() const {
    ASSERT_EQ(nodes_.size(), kRanks);
    for (unsigned kills = 0; kills < kLeastKills; ++kills) {
      const unsigned lane = kills / kRanks % 5;
      kill(nodes_[kills % kRanks], lane < 4 ? std::optional(lane) : std::nullopt);
    }
    for (const ControlClient& node : nodes_) {
      await("the rank has had lanes killed under its operations",
            [&] { return kill_under_work(node); });
    }
    EXPECT_TRUE(every_rank_has("lanes_replaced"));
  }

  void kill(const ControlClient& node, std::optional<unsigned> lane) const {
    must(node.inject({.action = FaultAction::kill, .lane = lane, .duration = 2ms}));
    const std::uint64_t before = total("operations");
    await("the ranks go on", [&] { return total("operations") > before + 20; });
  }

  // Ranks that are short of CPU are nearly always between operations, so one is held for the kill.
  // False if the rank issued none meanwhile.
  [[nodiscard]] bool kill_under_work(const ControlClient& node) const {
    const auto until = Clock::now() + kHold / 2;
    must(node.inject({.action = FaultAction::stall, .duration = kHold}));
    bool has_work = false;
    await("work or the end of the hold", [&] {
      has_work = has_unacknowledged_operations(node);
      return has_work || Clock::now() > until;
    });
    const std::uint64_t before = stile_counter(node, "reissued_operations");
    kill(node, std::nullopt);
    return has_work && stile_counter(node, "reissued_operations") > before;
  }

  // In a round every rank puts a block and gets one, and all but one draw tickets, swap,
  // and get and put under a lock.
  void expect_stile_carried(std::uint64_t rounds) const {
    EXPECT_GE(rounds, kRanks);
    for (const ControlClient& node : nodes_) {
      EXPECT_GE(stile_counter(node, "payload_bytes"), rounds * 2 * kMpiBlockBytes);
      EXPECT_GE(stile_counter(node, "applied_bytes"), rounds * kMpiBlockBytes);
    }
    EXPECT_GE(total("operations"), rounds * (kRanks * 2 + (kRanks - 1) * (kTickets + 3)));
    EXPECT_EQ(total("errors"), 0U);
    for (const char* counter :
         {"operations", "payload_bytes", "lanes_replaced", "reissued_operations"}) {
      std::cout << counter << ": " << total(counter) << " in " << rounds << " rounds\n";
    }
  }

  ScratchDirectory scratch_;
  std::vector<ControlClient> nodes_;
};

TEST_F(Mpi, AProgramInCGetsTheRightAnswersWhileLanesAreKilled) {
  run({in_build("tests/libfabric/mpi_windows")});
}

TEST_F(Mpi, AProgramWithMpi4pyGetsTheRightAnswersWhileLanesAreKilled) {
  run({"-x", "MPI4PY_RC_THREAD_LEVEL=serialized", "/usr/bin/python3", "-B", "-m", "mpi4py",
       in_source("tests/libfabric/mpi/windows.py")});
}

TEST(MpiThreads, TheLevelThatMpi4pyAsksForByDefaultIsRefused) {
  const ScratchDirectory scratch;
  Program job(in_source("tests/libfabric/mpi/mpirun"),
              {"stile", "-np", "2", "--mca", "orte_tmpdir_base", scratch.path(), "/usr/bin/python3",
               "-Bc", "from mpi4py import MPI; MPI.Win.Create(bytearray(8), comm=MPI.COMM_WORLD)"});
  const Outcome outcome = job.finish();
  EXPECT_NE(outcome.exit_code, 0);
  EXPECT_NE(testing::PrintToString(outcome).find("MPI_THREAD_MULTIPLE"), std::string::npos)
      << outcome;
}

TEST(MpiKnownIssue, AnAccumulateOfAPairAtAnOddIndexIsExpectedToFail) {
  const auto replace_pair_at = [](const char* index) {
    const ScratchDirectory scratch;
    return Program(in_source("tests/libfabric/mpi/mpirun"),
                   {"stile", "-np", "2", "--mca", "orte_tmpdir_base", scratch.path(),
                    in_build("tests/libfabric/mpi_pairs"), index})
        .finish();
  };
  ASSERT_EQ(replace_pair_at("2").exit_code, 0);
  const Outcome odd = replace_pair_at("1");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(odd.exit_code, 0), "exit_code");
}

TEST(MpiPairs, OneAtAnOddIndexIsReplacedIfOpenMpiIsToldToUseNoAtomic) {
  const ScratchDirectory scratch;
  Program job(in_source("tests/libfabric/mpi/mpirun"),
              {"stile", "-np", "2", "--mca", "orte_tmpdir_base", scratch.path(), "--mca",
               "osc_rdma_network_max_amo", "0", in_build("tests/libfabric/mpi_pairs"), "1"});
  EXPECT_EQ(job.finish().exit_code, 0);
}

}  // namespace
}  // namespace stile::test
