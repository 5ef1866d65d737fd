// What real lanes that fail leave in the log, at both of their ends.
#include "stile/lane_log.hpp"

#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include <future>
#include <mutex>
#include <regex>

#include "support/descriptors.hpp"
#include "support/full_pipe.hpp"
#include "support/pair.hpp"
#include "support/result_matchers.hpp"
#include "support/scratch_directory.hpp"

namespace stile::test {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class Transcript {
 public:
  explicit Transcript(Node& node, LaneLogOptions options = {}) {
    options.sink = [this](LogLevel /*level*/, std::string_view line) {
      const std::lock_guard lock(mutex_);
      lines_.emplace_back(line);
    };
    log_ = must(LaneLog::start(node, options));
  }

  /// Writes what is pending, and no more after that.
  void finish() { log_.reset(); }

  [[nodiscard]] std::vector<std::string> matching(const std::string& pattern) const {
    const std::regex expression(pattern);
    const std::lock_guard lock(mutex_);
    std::vector<std::string> found = lines_;
    std::erase_if(found, [&](const auto& line) { return !std::regex_search(line, expression); });
    return found;
  }
  [[nodiscard]] bool has(const std::string& pattern) const { return !matching(pattern).empty(); }

 private:
  mutable std::mutex mutex_;
  std::vector<std::string> lines_;
  std::optional<LaneLog> log_;
};

std::uint64_t changes(const Node& node, unsigned lane, LaneEvent event) {
  return node.snapshot().lanes.at(lane).changes.at(static_cast<std::size_t>(event));
}

class Logging : public PairTest {
 protected:
  /// Lanes are only tended while there is work.
  template <typename Condition>
  void work_until(std::string_view what, Condition condition) {
    await(what, [&] {
      hand_off(source, kSlot);
      if (flush() != Errc::ok) throw std::runtime_error("a handoff failed");
      return condition();
    });
  }

  Bytes source = block(kBlockBytes, 1);
};

TEST_F(Logging, ALaneThatIsRedialledManyTimesGoesDownOnceAndRecoversOnce) {
  Transcript log(origin, {.lines_per_period = 1000});
  use_lanes();
  const std::uint32_t generation = lane(1).generation;
  must(origin.inject({.action = FaultAction::kill, .lane = 1}));
  work_until("ten redials", [&] { return lane(1).generation > generation + 10; });
  origin.clear_faults();
  use_lanes(1);
  log.finish();

  const std::string prefix = "lane 1 to " + target.address().lanes[0].socket.to_string();
  const auto lines = log.matching(prefix);
  const auto down = std::ranges::find(lines, log.matching(prefix + ": down").at(0));
  EXPECT_EQ(log.matching(prefix + R"(: down, generation \d+ \(.+\))").size(), 1U);
  ASSERT_NE(down + 1, lines.end());
  EXPECT_THAT(down[1], HasSubstr("recovered"));
}

TEST_F(Logging, AStalledLaneFallsSilent) {
  Transcript log(origin, {.lines_per_period = 1000});
  use_lanes();
  must(origin.inject({.action = FaultAction::stall, .lane = 2}));
  work_until("the line", [&] { return log.has("lane 2 to .*: silent"); });
}

TEST_F(Logging, APeerThatStopsAnsweringIsDownOnEveryLane) {
  Transcript log(origin);
  use_lanes();
  target.stop();
  must(endpoint.ping(Tag{}));
  ASSERT_EQ(next().code, Errc::peer_failed);
  log.finish();
  EXPECT_EQ(log.matching(R"(: down.*\(no answer\))").size(), 4U);
}

TEST_F(Logging, ASinkThatBlocksHoldsUpNothingAndIsToldWhatItMissed) {
  std::promise<void> release;
  std::atomic<bool> blocked = false;
  std::atomic<bool> told = false;
  const auto sink = [&, released = release.get_future().share()](LogLevel, std::string_view line) {
    blocked = true;
    released.wait_for(kPatience);
    if (line.find("lost while the log was slow") != std::string_view::npos) told = true;
  };
  const auto log = must(LaneLog::start(origin, {.level = LogLevel::debug, .sink = sink}));
  use_lanes();
  await("the sink to block", [&] { return blocked.load(); });

  // Each of these connects and closes at least one lane.
  for (std::size_t count = 0; count < LaneWatch::kCapacity / 2 + 100; ++count) {
    Endpoint passing = origin.connect({.lanes = {target.address().lanes[0]}});
    must(passing.ping(Tag{}));
    ASSERT_EQ(next().code, Errc::ok);
  }
  EXPECT_FALSE(told);
  release.set_value();
  await("the news of the loss", [&] { return told.load(); });
}

TEST_F(Logging, ToAStandardErrorThatNobodyReadsCanStillBeEnded) {
  const ScratchDirectory directory;
  FullPipe pipe(directory / "log");
  const os::File saved(::dup(STDERR_FILENO));
  ::dup2(os::File(::open((directory / "log").c_str(), O_WRONLY)).get(), STDERR_FILENO);
  std::optional log = must(LaneLog::start(origin, {.level = LogLevel::debug}));
  use_lanes();
  const auto ended = std::async(std::launch::async, [&] { log.reset(); });
  EXPECT_EQ(ended.wait_for(kPatience), std::future_status::ready);
  pipe.drain();
  ended.wait();
  ::dup2(saved.get(), STDERR_FILENO);
}

TEST_F(Logging, GoesToTheSpdlogLoggerNamedStile) {
  const auto lines = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(100);
  spdlog::register_logger(std::make_shared<spdlog::logger>("stile", lines));
  const auto log = must(LaneLog::start(origin));
  spdlog::drop("stile");
  use_lanes();
  target.kill();
  await("a warning", [&] {
    return testing::Value(lines->last_formatted(), testing::Contains(HasSubstr("[warning] lane")));
  });
}

TEST_F(Logging, ASinkThatThrowsLosesOnlyItsLine) {
  std::atomic<int> calls = 0;
  const auto sink = [&](LogLevel, std::string_view) {
    ++calls;
    throw std::runtime_error("the disk is full");
  };
  const auto log = must(LaneLog::start(origin, {.level = LogLevel::debug, .sink = sink}));
  use_lanes();
  await("a line for each lane", [&] { return calls >= 3; });
}

/// Both ends are in this process, so both can have a log.
class BothEnds : public testing::Test {
 protected:
  void use(Endpoint& endpoint) {
    must(endpoint.ping(Tag{}));
    ASSERT_EQ(next_completion(origin.completions()).code, Errc::ok);
  }
  void use_until_up(Endpoint& endpoint, unsigned lane) {
    await("the lane to be up", [&] {
      use(endpoint);
      return origin.snapshot().endpoints.at(0).lanes[lane].state == LaneState::up;
    });
  }

  Node target = must(Node::start({}));
  Node origin = must(Node::start({}));
};

TEST_F(BothEnds, LanesThatComeAndGoWithTheWorkShowOnlyAtDebugLevel) {
  Transcript usual_at_origin(origin);
  Transcript usual_at_target(target);
  Transcript debug(target, {.level = LogLevel::debug});
  {
    Endpoint endpoint = origin.connect({.lanes = {target.address().lanes[0]}});
    use(endpoint);
  }
  await("the hang-up", [&] { return debug.has("lane 0 from .*: closed"); });
  usual_at_origin.finish();
  usual_at_target.finish();
  EXPECT_TRUE(debug.has("lane 0 from .*: connected"));
  // On a busy machine a rival may win, which is rightly told as `replaced`.
  EXPECT_THAT(usual_at_origin.matching("connected|closed|down"), IsEmpty());
  EXPECT_THAT(usual_at_target.matching("connected|closed|down"), IsEmpty());
}

TEST_F(BothEnds, ATargetSeesALaneGoDownWhenItsPeerGoesOnWithoutIt) {
  Transcript log(target);
  Endpoint endpoint = origin.connect(target.address());
  // An origin that loses its only connection starts afresh, which to the target is a hang-up.
  use_until_up(endpoint, 0);
  use_until_up(endpoint, 1);
  must(origin.inject({.action = FaultAction::kill, .lane = 1}));
  const std::string prefix = "lane 1 from " + origin.address().lanes[0].socket.to_string();
  await("the line", [&] {
    use(endpoint);
    return log.has(prefix + ": down");
  });
  EXPECT_EQ(target.snapshot().origins.at(0).lanes[1].state, LaneState::down);
  origin.clear_faults();
  use_until_up(endpoint, 1);
  await("the recovery", [&] { return log.has(prefix + ": recovered"); });
  EXPECT_THAT(log.matching("lane [023].*down"), IsEmpty());
}

TEST_F(BothEnds, APortThatFailsToward511PeersTakesSixLines) {
  constexpr std::uint64_t kPeers = 511;
  allow_all_descriptors();
  target = must(Node::start({}));
  origin = must(Node::start({}));

  Transcript log(origin, {.period = 1h});
  std::vector<Endpoint> peers;
  while (peers.size() < kPeers) {
    use(peers.emplace_back(origin.connect({.lanes = {target.address().lanes[0]}})));
  }
  must(origin.inject({.action = FaultAction::kill, .lane = 0}));
  await("every peer to notice", [&] { return changes(origin, 0, LaneEvent::down) == kPeers; });
  log.finish();
  const auto lines = log.matching("down");
  ASSERT_EQ(lines.size(), 6U);
  EXPECT_EQ(lines.back(), "lane 0: down, 506 more times (lines suppressed)");
}

TEST_F(BothEnds, SuppressedLinesAreOwnedUpToWithoutWaitingForAnotherChange) {
  Transcript log(origin, {.level = LogLevel::debug, .lines_per_period = 0, .period = 10ms});
  Endpoint endpoint = origin.connect(target.address());
  use(endpoint);
  await("the count", [&] { return log.has(R"(connected, \d+ more times)"); });
}

TEST_F(BothEnds, AWatchAndALogMayOutliveTheirNode) {
  const LaneWatch watch = origin.watch_lanes(/*routine=*/true);
  Transcript log(origin);
  Endpoint endpoint = origin.connect(target.address());
  use(endpoint);
  origin = must(Node::start({}));
  EXPECT_THAT(watch.wait(0s).changes, Not(IsEmpty()));
  watch.close();
  EXPECT_THAT(watch.wait(std::chrono::nanoseconds::max()).changes, IsEmpty());
}

TEST_F(BothEnds, ALogNeedsAPeriod) {
  EXPECT_THAT(LaneLog::start(origin, {.period = 0s}), FailsWith(Errc::invalid_argument, "period"));
}

}  // namespace
}  // namespace stile::test
