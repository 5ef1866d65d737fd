// What a node makes of the machine's idle cores, on a made-up /proc and /sys and a made-up clock.
#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/file.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <map>
#include <thread>

#include "node/threads/pinning.hpp"
#include "support/scratch_directory.hpp"

namespace stile::node {
namespace {

using namespace std::chrono_literals;
using os::Cores;

class MadeUpMachine : public testing::Test {
 protected:
  static Cores cores(std::string_view list) { return Cores::parse(list).value(); }

  void write(const std::string& file, const std::string& text) const {
    std::filesystem::create_directories((root_ / file).parent_path());
    root_.write(file, text);
  }

  /// Time goes by, in which these cores are idle for that much of it and the others are busy.
  void pass(Duration time, const Cores& idle, int percent = 100) {
    now_ += time;
    std::string text = "cpu  1 2 3 99999 5 6 7 0 0 0\n";
    for (unsigned core = 0; core < machine_.end(); ++core) {
      if (idle.contains(core)) idle_[core] += time * percent / 100;
      text += fmt::format("cpu{} 1 2 3 {} 5 6 7 0 0 0\n", core, idle_[core] / 10ms);
    }
    write("proc/stat", text + "intr 1 2 3 4 5\n");
  }

  /// A train that lasts so long.
  void work(SpareCores& spare, Duration time, const Cores& idle) {
    for (spare.look(now_); time > 0ms; time -= SpareCores::kLookEvery) {
      pass(SpareCores::kLookEvery, idle);
      spare.look(now_);
    }
  }

  void SetUp() override { pass(1s, {}); }

  test::ScratchDirectory root_;
  Cores machine_ = cores("0-15") | Cores::allowed();
  Instant now_{};
  std::map<unsigned, Duration> idle_;
};

TEST_F(MadeUpMachine, OnlyTheIdleCoresOfTheNodesOwnSetCount) {
  SpareCores spare(cores("4-11"), now_, root_.path());
  work(spare, 100ms, cores("0-7,12-15"));
  EXPECT_EQ(spare.look(now_), cores("4-7"));
  EXPECT_EQ(spare.count(now_), 2U);
  work(spare, 20ms, cores("0-3,12-15"));
  EXPECT_EQ(spare.look(now_), Cores());
  EXPECT_EQ(spare.count(now_), 0U);
}

TEST_F(MadeUpMachine, AHalfBusyCoreIsNotIdleButItsTimeIsSpare) {
  SpareCores spare(cores("0-15"), now_, root_.path());
  work(spare, 100ms, {});
  pass(20ms, machine_, 50);
  EXPECT_EQ(spare.look(now_), Cores());
  EXPECT_EQ(spare.count(now_), 4U);
}

TEST_F(MadeUpMachine, AFencedTrainMustLastBeforeItWidensAndAnIdleNodeDoesNotObject) {
  SpareCores spare(cores("0-15"), now_, root_.path());
  for (int train = 0; train < 2; ++train) {
    pass(1s, machine_);
    EXPECT_EQ(spare.count(now_), SpareCores::kUnknown);
    spare.look(now_);
    EXPECT_EQ(spare.count(now_), 8U);
    work(spare, 80ms, machine_);
    spare.note_fence(now_);
    EXPECT_EQ(spare.count(now_), 0U);
    work(spare, 20ms, machine_);
    EXPECT_EQ(spare.count(now_), 8U);
  }
}

TEST_F(MadeUpMachine, WhatOtherProcessesUseOfACgroupsQuotaIsNotSpare) {
  write("proc/self/cgroup", "3:cpu,cpuacct:/a\n0::/pod/rank\n");
  write("sys/fs/cgroup/pod/cpu.max", "1200000 100000\n");
  write("sys/fs/cgroup/cpu,cpuacct/a/cpu.cfs_quota_us", "1400000\n");
  write("sys/fs/cgroup/cpu,cpuacct/a/cpu.cfs_period_us", "100000\n");
  const auto have_used = [&](Duration v2, Duration v1) {
    write("sys/fs/cgroup/pod/cpu.stat", fmt::format("usage_usec {}\nuser_usec 1\n", v2 / 1us));
    write("sys/fs/cgroup/cpu,cpuacct/a/cpuacct.usage", fmt::format("{}\n", v1.count()));
  };
  have_used(0ms, 0ms);
  SpareCores spare(cores("0-15"), now_, root_.path());
  work(spare, 100ms, machine_);
  EXPECT_EQ(spare.count(now_), 6U);

  const auto count_after = [&](Duration v2, Duration v1) {
    have_used(v2, v1);
    work(spare, 20ms, machine_);
    return spare.count(now_);
  };
  EXPECT_EQ(count_after(150ms, 0ms), 2U);
  EXPECT_EQ(count_after(150ms, 230ms), 1U);
  EXPECT_EQ(count_after(450ms, 230ms), 0U);
}

TEST_F(MadeUpMachine, WhereTheSystemDoesNotSayNoCoreIsIdleAndWideningIsAllowed) {
  for (const char* text : {"", "cpu0 1 2 3 4 5\n", "cpu0 0 0 0 0 0\ncpu1 0 0 0 0 0\n"}) {
    write("proc/stat", text);
    SpareCores spare(cores("0-1"), now_, root_.path());
    for (int look = 0; look < 5; ++look) EXPECT_EQ(spare.look(now_ += 20ms), Cores()) << text;
    EXPECT_EQ(spare.count(now_), SpareCores::kUnknown) << text;
  }
}

class AThreadWithATrain : public MadeUpMachine {
 protected:
  [[nodiscard]] Pinning::Work train() const {
    return {.in_bulk = true, .load = 0.6F, .train_at = now_};
  }

  void SetUp() override {
    MadeUpMachine::SetUp();
    if (even_.size() < 2) GTEST_SKIP() << "it takes two cores with even numbers";
    for (unsigned core = 0; core < allowed_.end(); ++core)
      std::filesystem::create_directories(folder_of(core));
    spare_.emplace(allowed_, now_, root_.path());
    pinning_.emplace(1, *spare_, wait_);
  }

  [[nodiscard]] std::filesystem::path folder_of(unsigned core) const {
    return root_ / fmt::format("sys/devices/system/cpu/cpu{}", core);
  }
  /// As another process would. Empty if that core is taken.
  [[nodiscard]] os::File lock(unsigned core) const {
    os::File folder(::open(folder_of(core).c_str(), O_RDONLY | O_CLOEXEC));
    return ::flock(folder.get(), LOCK_EX | LOCK_NB) == 0 ? std::move(folder) : os::File();
  }

  const Cores allowed_ = Cores::allowed();
  const Cores even_ = allowed_ & Cores::even();
  CoreWait wait_;
  std::optional<SpareCores> spare_;
  std::optional<Pinning> pinning_;
};

TEST_F(AThreadWithATrain, HasAnIdleCoreToItselfUntilItPauses) {
  pass(1s, allowed_);
  pinning_->update(train(), now_);
  const Cores own = Cores::allowed();
  ASSERT_EQ((own & even_).size(), 1U);
  EXPECT_EQ(own.size(), 1U);
  EXPECT_TRUE(pinning_->excludes_others());
  EXPECT_FALSE(lock(own.end() - 1));

  pinning_->note_pause();
  EXPECT_EQ(Cores::allowed(), allowed_);
  EXPECT_TRUE(lock(own.end() - 1));
}

TEST_F(AThreadWithATrain, FreesItsCoreThoughAForkedChildLivesOn) {
  pass(1s, allowed_);
  pinning_->update(train(), now_);
  ASSERT_TRUE(pinning_->excludes_others());
  const unsigned core = Cores::allowed().end() - 1;
  const pid_t child = ::fork();
  ASSERT_GE(child, 0);
  if (child == 0) {
    for (;;) ::pause();
  }

  pinning_->note_pause();
  EXPECT_TRUE(lock(core));
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
}

TEST_F(AThreadWithATrain, GivesItsCoreBackWhenOnlyLightWorkFollows) {
  pass(1s, allowed_);
  pinning_->update(train(), now_);
  ASSERT_TRUE(pinning_->excludes_others());
  pinning_->update({.in_bulk = true, .load = 0.1F}, now_ + Pinning::kTrainLasts);
  EXPECT_FALSE(pinning_->excludes_others());
  EXPECT_EQ(Cores::allowed(), allowed_);
}

TEST_F(AThreadWithATrain, IsNotOneThatIsKeptBusyByLoneBlocks) {
  pass(1s, allowed_);
  pinning_->update({.in_bulk = true, .load = 0.6F}, now_);
  EXPECT_EQ(Cores::allowed(), allowed_);
}

TEST_F(AThreadWithATrain, StaysFreeWhileEveryCoreIsBusyOrAnotherProcessHasIt) {
  pass(1s, {});
  pinning_->update(train(), now_);
  EXPECT_EQ(Cores::allowed(), allowed_);

  std::vector<os::File> locks;
  for (unsigned core = 0; core < allowed_.end(); ++core) locks.push_back(lock(core));
  pass(20ms, allowed_);
  pinning_->update(train(), now_);
  EXPECT_EQ(Cores::allowed(), allowed_);

  locks.clear();
  pass(20ms, allowed_);
  pinning_->update(train(), now_);
  EXPECT_EQ(Cores::allowed().size(), 1U);
}

TEST_F(AThreadWithATrain, NeverLeavesTheCoresThatItWasGiven) {
  pass(1s, allowed_);
  std::jthread([&] {
    Pinning pinning(1, *spare_, wait_);
    Cores given;
    given.add(even_.end() - 1);
    given.confine_this_thread();
    pinning.update(train(), now_);
    EXPECT_EQ(Cores::allowed(), given);
  }).join();
}

}  // namespace
}  // namespace stile::node
