#include "stile/shared_region.hpp"

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "os/file.hpp"
#include "support/result_matchers.hpp"
#include "support/scratch_directory.hpp"

namespace stile::test {
namespace {

using namespace std::chrono_literals;

class SharedRegions : public testing::Test {
 protected:
  ScratchDirectory directory;
  std::filesystem::path path = directory / "region";
};

void add_and_ring(const SharedRegion& region) {
  std::atomic_ref(*reinterpret_cast<std::uint64_t*>(region.memory().data())).fetch_add(1);
  region.doorbell().ring();
}

TEST_F(SharedRegions, StartAsZerosThatOnlyTheirUserCanOpen) {
  const auto region = SharedRegion::create(path, 10'000).value();
  EXPECT_EQ(std::ranges::count(region.memory(), std::byte{0}), 10'000);
  EXPECT_EQ(std::filesystem::status(path).permissions(),
            std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
}

// Which of the two is checked depends on the machine's pool, which a test must not change.
TEST_F(SharedRegions, WorkOnHugePagesOrSayThatThereAreTooFew) {
  const std::filesystem::path pages = directory / "pages";
  std::filesystem::create_directory(pages);
  if (::unshare(CLONE_NEWNS) != 0 || ::mount("", "/", "", MS_REC | MS_PRIVATE, nullptr) != 0 ||
      ::mount("none", pages.c_str(), "hugetlbfs", 0, nullptr) != 0) {
    GTEST_SKIP() << "needs root, and hugetlbfs";
  }
  if (const auto region = SharedRegion::create(pages / "region", 10'000)) {
    const auto opened = SharedRegion::open(pages / "region").value();
    add_and_ring(*region);
    EXPECT_EQ(opened.memory().size(), 10'000U);
    EXPECT_EQ(opened.counter(0).value(), 1U);
    EXPECT_FALSE(opened.abandoned());
  } else {
    EXPECT_THAT(region, FailsWith(Errc::system, "too few huge pages"));
  }
  EXPECT_TRUE(std::filesystem::is_empty(pages));
  EXPECT_EQ(::umount(pages.c_str()), 0);
}

TEST_F(SharedRegions, KeepTheirHeaderOutOfTheMemory) {
  const auto region = SharedRegion::create(path, 64).value();
  std::ranges::fill(region.memory(), std::byte{0xff});
  const auto opened = SharedRegion::open(path).value();
  EXPECT_EQ(opened.memory().size(), 64U);
  EXPECT_EQ(opened.counter(56).value(), UINT64_MAX);
  EXPECT_EQ(opened.doorbell().rings(), 0U);
}

TEST_F(SharedRegions, WakeSleepersInOtherProcesses) {
  constexpr std::uint64_t kTurns = 2'000;
  const auto take_turns = [](const SharedRegion& region, std::uint64_t first) {
    for (std::uint64_t mine = first; mine < kTurns; mine += 2) {
      if (!region.wait_until(0, mine, 1h).value()) return false;
      add_and_ring(region);
    }
    return true;
  };
  const auto region = SharedRegion::create(path, 8).value();
  const pid_t child = ::fork();
  if (child == 0) ::_exit(take_turns(SharedRegion::open(path).value(), 1) ? 0 : 1);
  EXPECT_TRUE(take_turns(region, 0));
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  EXPECT_EQ(region.counter(0).value(), kTurns);
}

TEST_F(SharedRegions, HaveCountersOnlyAtAlignedWordsInside) {
  const auto region = SharedRegion::create(path, 20).value();
  EXPECT_THAT(region.counter(4), FailsWith(Errc::misaligned, "offset 4"));
  EXPECT_THAT(region.counter(16), FailsWith(Errc::out_of_bounds, "20 bytes"));
  EXPECT_THAT(region.wait_until(-8ULL, 1, 1h), FailsWith(Errc::out_of_bounds, "20 bytes"));
}

TEST_F(SharedRegions, AreAbandonedAndRemovedWhenTheirCreatorGoes) {
  std::optional<SharedRegion> region = SharedRegion::create(path, 8).value();
  const auto opened = SharedRegion::open(path).value();
  EXPECT_FALSE(opened.abandoned());
  EXPECT_THAT(SharedRegion::create(path, 8), FailsWith(Errc::system, "in use"));
  add_and_ring(*region);
  region.reset();
  EXPECT_TRUE(opened.abandoned());
  EXPECT_EQ(opened.counter(0).value(), 1U);
  EXPECT_THAT(SharedRegion::open(path), FailsWith(Errc::system, "No such file"));
}

TEST_F(SharedRegions, ReplaceWhatADeadCreatorLeft) {
  const auto create_and_die = [&] {
    const auto region = SharedRegion::create(path, 8).value();
    add_and_ring(region);
    ::raise(SIGKILL);
  };
  EXPECT_EXIT(create_and_die(), testing::KilledBySignal(SIGKILL), "");
  const auto leftover = SharedRegion::open(path).value();
  const auto region = SharedRegion::create(path, 8).value();
  EXPECT_TRUE(leftover.abandoned());
  EXPECT_EQ(leftover.counter(0).value(), 1U);
  EXPECT_EQ(SharedRegion::open(path).value().counter(0).value(), 0U);
}

// The kernel closes a dead process's descriptors before its parent hears of the death, but may
// free its memory later. Closing them by hand makes that moment last.
TEST_F(SharedRegions, AreAbandonedEvenWhileADeadCreatorsMappingLingers) {
  const auto create_and_lose_descriptors = [&] {
    const auto region = SharedRegion::create(path, 8).value();
    ::close_range(STDERR_FILENO + 1, ~0U, 0);
    ::_exit(SharedRegion::open(path).value().abandoned() ? 0 : 1);
  };
  const pid_t child = ::fork();
  if (child == 0) create_and_lose_descriptors();
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

TEST_F(SharedRegions, LeaveOtherFilesAlone) {
  directory.write("region", "somebody's thesis, all of it");
  EXPECT_THAT(SharedRegion::create(path, 8), FailsWith(Errc::invalid_argument, "not a Stile"));
  EXPECT_THAT(SharedRegion::open(path), FailsWith(Errc::invalid_argument, "not a Stile"));
  EXPECT_EQ(directory.read("region"), "somebody's thesis, all of it");
}

TEST_F(SharedRegions, AreNotMappedIfTheFileWasCutShort) {
  const auto region = SharedRegion::create(path, 1 << 20).value();
  std::filesystem::resize_file(path, 8192);
  EXPECT_THAT(SharedRegion::open(path), FailsWith(Errc::invalid_argument, "not a Stile"));
}

TEST_F(SharedRegions, LeaveNothingBehindIfThereIsNoRoom) {
  const auto create_under_a_limit = [&] {
    const rlimit limit{8192, 8192};
    ::setrlimit(RLIMIT_FSIZE, &limit);
    ::signal(SIGXFSZ, SIG_IGN);
    std::fputs(SharedRegion::create(path, 1 << 20).error().message().data(), stderr);
    ::_exit(0);
  };
  EXPECT_EXIT(create_under_a_limit(), testing::ExitedWithCode(0), "cannot reserve 1048576 bytes");
  EXPECT_FALSE(std::filesystem::exists(path));
}

TEST_F(SharedRegions, GiveAnErrorAndNoSignalIfTheyAreOverTheLimitOnFiles) {
  const auto create_under_a_limit = [&] {
    const rlimit limit{8192, 8192};
    ::setrlimit(RLIMIT_FSIZE, &limit);
    ::_exit(SharedRegion::create(path, 1 << 20) ? 1 : 0);
  };
  EXPECT_EXIT(create_under_a_limit(), testing::ExitedWithCode(0), "");
}

TEST_F(SharedRegions, CanBeMadeAfterACreatorDiedBeforeItsFirstWrite) {
  const auto create_and_die = [&] {
    std::array<sock_filter, 4> die_on_pwrite = {
        {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_pwrite64, 0, 1),
         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
    const sock_fprog program{die_on_pwrite.size(), die_on_pwrite.data()};
    const rlimit no_core{};
    ::setrlimit(RLIMIT_CORE, &no_core);
    ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program);
    (void)SharedRegion::create(path, 8);
  };
  EXPECT_EXIT(create_and_die(), testing::KilledBySignal(SIGSYS), "");
  EXPECT_THAT(SharedRegion::create(path, 8), Succeeds());
}

TEST_F(SharedRegions, DoNotRemoveASuccessorThatHasTheirPath) {
  std::optional<SharedRegion> old = SharedRegion::create(path, 8).value();
  std::filesystem::rename(path, directory / "aside");
  const auto successor = SharedRegion::create(path, 8).value();
  old.reset();
  EXPECT_THAT(SharedRegion::open(path), Succeeds());
}

TEST_F(SharedRegions, RemoveTheirOwnFileAfterAChangeOfDirectory) {
  const ScratchDirectory other;
  other.write("region", "somebody's thesis");
  const std::filesystem::path before = std::filesystem::current_path();
  std::filesystem::current_path(directory.path());
  std::optional<SharedRegion> region = SharedRegion::create("region", 8).value();
  std::filesystem::current_path(other.path());
  region.reset();
  std::filesystem::current_path(before);
  EXPECT_FALSE(std::filesystem::exists(path));
  EXPECT_EQ(other.read("region"), "somebody's thesis");
}

TEST_F(SharedRegions, AreNotBelievedIfAnotherUserMayHavePlantedThem) {
  constexpr uid_t kNobody = 65534;
  const ScratchDirectory own;
  const auto planted = SharedRegion::create(path, 8).value();
  const auto elsewhere = SharedRegion::create(own / "region", 8).value();
  const std::filesystem::path link = directory / "link";
  std::filesystem::create_symlink(own / "region", link);
  ASSERT_EQ(::chmod(directory.path().c_str(), 01777), 0);
  EXPECT_THAT(SharedRegion::open(path), Succeeds());
  EXPECT_THAT(SharedRegion::open(link), Succeeds());

  // Only root can give a file away.
  if (::chown(path.c_str(), kNobody, kNobody) != 0) return;
  ASSERT_EQ(::lchown(link.c_str(), kNobody, kNobody), 0);
  EXPECT_THAT(SharedRegion::open(path), FailsWith(Errc::access_denied, "belongs to user 65534"));
  EXPECT_THAT(SharedRegion::open(link), FailsWith(Errc::access_denied, "belongs to user 65534"));
  ASSERT_EQ(::chmod(directory.path().c_str(), 0755), 0);
  EXPECT_THAT(SharedRegion::open(path), Succeeds());
}

TEST_F(SharedRegions, AreNotBelievedIfAnotherUserMayHavePlantedADirectoryOnTheWay) {
  constexpr uid_t kNobody = 65534;
  const ScratchDirectory own;
  std::filesystem::create_directories(directory / "outer/inner");
  std::filesystem::create_directory_symlink(own.path(), directory / "link");
  const auto planted = SharedRegion::create(directory / "outer/inner/region", 8).value();
  const auto ours = SharedRegion::create(directory / "outer/ours", 8).value();
  const auto elsewhere = SharedRegion::create(own / "region", 8).value();
  ASSERT_EQ(::chmod(directory.path().c_str(), 01777), 0);
  const std::array names = {"outer/inner/region", "outer/../outer//inner/./region", "link/region"};
  for (const char* name : names) EXPECT_THAT(SharedRegion::open(directory / name), Succeeds());

  for (const char* name : {"outer", "outer/inner", "outer/inner/region", "link"}) {
    // Only root can give a file away.
    if (::lchown((directory / name).c_str(), kNobody, kNobody) != 0) return;
  }
  for (const char* name : names) {
    EXPECT_THAT(SharedRegion::open(directory / name),
                FailsWith(Errc::access_denied, "belongs to user 65534"));
  }
  EXPECT_THAT(SharedRegion::open(directory / "outer/ours"), Succeeds());
  ASSERT_EQ(::chmod(directory.path().c_str(), 0755), 0);
  for (const char* name : names) EXPECT_THAT(SharedRegion::open(directory / name), Succeeds());
}

TEST_F(SharedRegions, ThatHaveLostTheirNameAreOpenedByADescriptor) {
  const auto region = SharedRegion::create(path, 8).value();
  const os::File file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  std::filesystem::remove(path);
  for (const std::string descriptors : {"/proc/self/fd/", "/dev/fd/"}) {
    EXPECT_THAT(SharedRegion::open(descriptors + std::to_string(file.get())), Succeeds());
  }
}

}  // namespace
}  // namespace stile::test
