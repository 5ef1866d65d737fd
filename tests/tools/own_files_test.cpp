// Neither another user nor a file system that hangs keeps an agent from starting or stopping.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/fanotify.h>
#include <sys/mount.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <future>

#include "os/file.hpp"
#include "stile/shared_region.hpp"
#include "support/running_agent.hpp"

namespace stile::test {
namespace {

using testing::HasSubstr;

void start_among_squatters() {
  constexpr uid_t kNobody = 65534;
  const auto squat = [&](const char* path) {
    std::ofstream(path) << "taken";
    ASSERT_EQ(::chown(path, kNobody, kNobody), 0);
  };
  const Arguments arguments = {"agent", "--region-size", "4KiB"};
  {
    const RunningAgent usual(arguments);
    EXPECT_THAT(SharedRegion::open("/dev/shm/stile-0.region"), Succeeds());
    EXPECT_THAT(run_stile(arguments), Complained(1, "is in use"));
  }
  for (const char* path : {"/dev/shm/stile-0.region", "/dev/shm/stile-0.control"}) {
    std::filesystem::remove(path);
    squat(path);
  }
  const RunningAgent agent(arguments);
  EXPECT_THAT(SharedRegion::open("/run/stile-0.region"), Succeeds());
  EXPECT_THAT(run_stile({"status"}).out, HasSubstr(agent.address.lanes[0].socket.to_string()));
  EXPECT_THAT(run_stile(arguments), Complained(1, "is in use"));
}

/// Runs it on a thread that has /dev/shm and /run to itself.
void with_own_directories(void (*scene)()) {
  const auto try_alone = [scene] {
    if (::geteuid() != 0 || ::unshare(CLONE_NEWNS) != 0 ||
        ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
        ::mount("test", "/dev/shm", "tmpfs", 0, "mode=1777") != 0 ||
        ::mount("test", "/run", "tmpfs", 0, "mode=755") != 0) {
      return false;
    }
    scene();
    return true;
  };
  if (!std::async(std::launch::async, try_alone).get()) GTEST_SKIP() << "only root can mount";
}

TEST(DefaultFiles, ThatAnotherUserHasTakenDoNotKeepTheAgentFromStarting) {
  with_own_directories(start_among_squatters);
}

TEST(DefaultFiles, DoNotMoveBecauseTheirFileSystemIsFullOrReadOnly) {
  with_own_directories([] {
    const auto start = [] { const RunningAgent agent({"agent", "--region-size", "4KiB"}); };
    ASSERT_EQ(::mount("test", "/dev/shm", "tmpfs", 0, "size=64k"), 0);
    std::ofstream("/dev/shm/other") << std::string(64U << 10U, 'x');
    EXPECT_THAT(start, testing::ThrowsMessage<std::runtime_error>(HasSubstr("No space left")));
    ASSERT_EQ(::mount("test", "/dev/shm", "tmpfs", MS_RDONLY, nullptr), 0);
    EXPECT_THAT(start, testing::ThrowsMessage<std::runtime_error>(HasSubstr("Read-only")));
  });
}

TEST(KeyFileThatHangs, DoesNotKeepItsNodeFromStopping) {
  const ScratchDirectory directory;
  ASSERT_THAT(ClusterKey::generate().save(directory / "key"), Succeeds());
  // The leak check would wait for the thread that hangs.
  Arguments command = agent_in(directory, {"--key-file", directory / "key"});
  command.insert(command.begin(), {"LSAN_OPTIONS=detect_leaks=0", stile_command()});
  RunningAgent agent(command, "/usr/bin/env");
  const os::File gate(::fanotify_init(FAN_CLASS_CONTENT | FAN_CLOEXEC, O_RDONLY));
  if (!gate || ::fanotify_mark(gate.get(), FAN_MARK_ADD, FAN_OPEN_PERM, AT_FDCWD,
                               (directory / "key").c_str()) != 0) {
    GTEST_SKIP() << "only root can hold up an open()";
  }
  fanotify_event_metadata opening{};
  ASSERT_EQ(::read(gate.get(), &opening, sizeof opening), sizeof opening);
  const os::File held(opening.fd);
  agent.program.signal(SIGTERM);
  EXPECT_THAT(agent.program.finish(), ExitedCleanly());
}

}  // namespace
}  // namespace stile::test
