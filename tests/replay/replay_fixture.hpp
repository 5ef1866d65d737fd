// Runs stile-bench itself, with real processes and sockets, in a directory of its own.
#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/wait.h>

#include <cstdio>
#include <nlohmann/json.hpp>

#include "bench/replay/workload.hpp"
#include "support/paths.hpp"
#include "support/scratch_directory.hpp"

namespace stile::bench::replay {

using namespace std::chrono_literals;
using nlohmann::json;

struct Finished {
  int exit_status = 0;
  std::string output;
};

class Replay : public testing::Test {
 protected:
  // A train every 50 ms. Slots are reused within a train, and pieces are ragged.
  void add_trains(NodeId src, NodeId dst, Time from, Time until) {
    for (Time due = from; due < until; due += 50ms) {
      trains.push_back({due, src, dst, kTrainBlocks, 300'001, 16'384});
    }
  }

  void write_workload(std::string_view faults) {
    std::ranges::stable_sort(trains, {}, &Train::due);
    std::ofstream trace(directory / "trace.csv");
    write_trace(trace, trains);
    directory.write("faults.csv",
                    fmt::format("at_us,action,node,peer,lane,duration_us\n{}", faults));
  }

  [[nodiscard]] Finished bench(std::string_view arguments, std::string_view variables = "") const {
    const std::string command = fmt::format("cd {} && {} '{}' {} 2>&1", directory.path().string(),
                                            variables, test::in_build("stile-bench"), arguments);
    FILE* const pipe = popen(command.c_str(), "r");
    Finished finished;
    for (int c = 0; (c = std::fgetc(pipe)) != EOF;) finished.output += static_cast<char>(c);
    const int status = pclose(pipe);
    finished.exit_status = WIFEXITED(status) ? WEXITSTATUS(status) : -1;
    return finished;
  }

  [[nodiscard]] json read_json(std::string_view name) const {
    return json::parse(directory.read(name));
  }

  // Expects a run in which nothing is wrong and every fault is applied.
  json replay(std::string_view faults, std::string_view flags = "") {
    write_workload(faults);
    const Finished finished = bench(fmt::format("{} {}", kReplay, flags));
    EXPECT_EQ(finished.exit_status, 0) << finished.output;
    json result = read_json("out.json");
    EXPECT_EQ(result["wrong"],
              json({{"blocks", 0}, {"late_writes", 0}, {"counters", 0}, {"fetches", 0}}));
    EXPECT_EQ(result["faults_applied"], std::ranges::count(faults, '\n'));
    EXPECT_EQ(result["handoffs"]["due"], handoffs_due());
    return result;
  }

  void expect_all_done(const json& result) const {
    EXPECT_EQ(result["handoffs"]["done"], handoffs_due());
    EXPECT_EQ(result["peer_failures"], 0);
    EXPECT_TRUE(result["train_us"]["all"]["max"].is_number());
  }

  // Of the trains from `src` to `dst` that were due in [from, until).
  [[nodiscard]] std::vector<std::string> statuses(NodeId src, NodeId dst, Time from = 0s,
                                                  Time until = kNever) const {
    std::istringstream lines(directory.read("trains.csv"));
    std::vector<std::string> found;
    std::string line;
    std::getline(lines, line);
    for (const Train& train : trains) {
      std::getline(lines, line);
      if (train.src != src || train.dst != dst || train.due < from || train.due >= until) continue;
      found.push_back(line.substr(line.rfind(',') + 1));
    }
    return found;
  }

  static auto are_all(const std::string& status) {
    return testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(status));
  }

  [[nodiscard]] std::uint64_t handoffs_due() const {
    std::uint64_t blocks = 0;
    for (const Train& train : trains) blocks += train.blocks;
    return blocks;
  }

  static constexpr std::uint64_t kTrainBlocks = 5;
  static constexpr std::string_view kReplay =
      "replay trace.csv --faults faults.csv --ring-mib 1 --json out.json --trains trains.csv";

  test::ScratchDirectory directory;
  std::vector<Train> trains;
};

}  // namespace stile::bench::replay
