// A whole node's I/O threads, as the kernel sees them.
#include <pthread.h>

#include <filesystem>
#include <fstream>
#include <set>

#include "os/cores.hpp"
#include "support/no_stacks.hpp"
#include "support/pair.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {
namespace {

using os::Cores;

/// That line of each I/O thread's status.
std::vector<std::string> of_io_threads(const std::string& field) {
  std::vector<std::string> values;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    std::ifstream status(thread.path() / "status");
    std::string line;
    if (!std::getline(status, line) || line != "Name:\tstile-io") continue;
    while (std::getline(status, line)) {
      if (line.starts_with(field + ":\t")) values.push_back(line.substr(field.size() + 2));
    }
  }
  return values;
}

std::vector<std::string> allowed_cores() {
  const Cores allowed = Cores::allowed();
  std::vector<std::string> cores;
  for (unsigned core = 0; core < CPU_SETSIZE; ++core) {
    const std::string name = std::to_string(core);
    if (!(allowed & Cores::parse(name).value()).empty()) cores.push_back(name);
  }
  return cores;
}

Config on_cores(const std::vector<std::string>& of_lanes, unsigned io_threads = 0) {
  Config config = config_for(private_lanes(4));
  for (std::size_t at = 0; at < of_lanes.size(); ++at) config.lanes[at].cores = of_lanes[at];
  config.io_threads = io_threads;
  return config;
}

class NodeThreads : public PairTest {
 protected:
  void restart_origin(const Config& config) {
    endpoint.close();
    origin = must(Node::start(config));
    endpoint = origin.connect(target.address());
  }
  [[nodiscard]] unsigned started() const { return origin.snapshot().io_threads_started; }
};

TEST_F(NodeThreads, StartAsTheLanesAreUsedAndNeverPassTheLimit) {
  for (const unsigned most : {1U, 2U, 3U}) {
    restart_origin(on_cores({}, most));
    EXPECT_EQ(origin.snapshot().io_threads, most);
    EXPECT_EQ(started(), 1U);
    for (int round = 0; round < 8; ++round) use_lanes();
    EXPECT_EQ(started(), most);
    await("the kernel agrees", [&] { return of_io_threads("Pid").size() == most; });
  }
}

// Each endpoint draws its lane. A slow machine may make one node busy, so another is tried.
TEST_F(NodeThreads, OneServesSmallWorkOnEveryLane) {
  await("a node needs no second thread", [&] {
    restart_origin(on_cores({}, 4));
    for (int count = 0; count < 16; ++count) {
      std::this_thread::sleep_for(20ms);
      endpoint = origin.connect(target.address());
      hand_off(block(4 * kKiB, 1), kSlot);
      EXPECT_EQ(flush(), Errc::ok);
    }
    return started() == 1;
  });
}

TEST_F(NodeThreads, KeepToTheCoresOfTheirLanes) {
  const auto cores = allowed_cores();
  if (cores.size() < 2) GTEST_SKIP() << "it takes two cores";
  restart_origin(on_cores({cores[0], cores[1], cores[1], cores[0]}));
  use_lanes();
  await("every thread is on one of the two", [&] {
    const auto lists = of_io_threads("Cpus_allowed_list");
    return lists.size() == started() &&
           std::set(lists.begin(), lists.end()) == std::set{cores[0], cores[1]};
  });
}

TEST_F(NodeThreads, IfNoMoreCanStartTheFirstServesEveryLane) {
  restart_origin(on_cores({}, 4));
  const NoStacks shortage;
  use_lanes();
  const ConstBytes sent = block(kBlockBytes, 1);
  hand_off(sent, kSlot);
  EXPECT_EQ(flush(), Errc::ok);
  EXPECT_TRUE(target.holds(kSlot, sent));
  EXPECT_EQ(started(), 1U);
}

TEST_F(NodeThreads, DoNotWakeAtAllOnceConnectedPeersHaveFallenIdle) {
  // Longer than two of the times after which a connection trims, and shorter than a sweep's.
  constexpr auto kQuiet = 2500ms;
  const Region inbox = must(origin.register_region(buffer(kSlot + kBlockBytes)));
  use_lanes();
  target.hand_off(origin.address(), kBlockBytes, inbox.handle().at(kSlot), inbox.handle().at(0));
  ASSERT_EQ(target.finish_handoff(), Errc::ok);

  std::vector<std::string> sleeps;
  Clock::time_point since;
  await("no thread wakes", [&] {
    const auto seen = of_io_threads("voluntary_ctxt_switches");
    if (seen.empty() || seen != std::exchange(sleeps, seen)) since = Clock::now();
    return Clock::now() - since > kQuiet;
  });
  for (unsigned index = 0; index < kFabricLanes; ++index) EXPECT_EQ(lane(index).streams, 1U);
  EXPECT_GT(origin.snapshot().origins.at(0).connections, 0U);
}

TEST(TheLimitOnThreads, IsByDefaultTheNumberOfCoresThatTheCallerMayUse) {
  const auto cores = allowed_cores();
  const std::size_t quota = os::core_quota().value_or(SIZE_MAX);
  std::string list;
  for (std::size_t count = 1; count <= std::min<std::size_t>(cores.size(), 5); ++count) {
    list += (list.empty() ? "" : ",") + cores[count - 1];
    std::jthread([&] {
      Cores::parse(list).value().confine_this_thread();
      EXPECT_EQ(must(Node::start({})).snapshot().io_threads, std::min(count, quota));
    }).join();
  }
}

TEST(TheLimitOnThreads, MustLeaveOneForEachSetOfCores) {
  const auto cores = allowed_cores();
  if (cores.size() < 2) GTEST_SKIP() << "it takes two cores";
  const std::vector lanes{cores[0], cores[1], cores[0], cores[1]};
  EXPECT_THAT(Node::start(on_cores(lanes, 1)),
              FailsWith(Errc::invalid_argument, "2 different sets of cores"));
  EXPECT_THAT(Node::start(on_cores(lanes, 2)), Succeeds());
}

TEST(TheCoresOfALane, MustBeAListWithSomeThatTheProcessMayUse) {
  for (const char* nonsense : {"all", "3-1", "0,"}) {
    EXPECT_THAT(Node::start(on_cores({"", nonsense})),
                FailsWith(Errc::invalid_argument, "the cores of lane 1"));
  }
  const std::string mine = allowed_cores().at(0);
  const std::string other = mine == "0" ? "1" : "0";
  std::jthread([&] {
    Cores::parse(mine).value().confine_this_thread();
    EXPECT_THAT(Node::start(on_cores({other})),
                FailsWith(Errc::invalid_argument, "that this process may use"));
    EXPECT_THAT(Node::start(on_cores({other + "," + mine})), Succeeds());
  }).join();
}

}  // namespace
}  // namespace stile::test
