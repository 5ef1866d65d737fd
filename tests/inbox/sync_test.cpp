// What a server's start leaves on the disk, should the power fail just after it.
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>

#include "inbox/boxes.hpp"
#include "stile/inbox_server.hpp"
#include "support/scratch_directory.hpp"

namespace {

/// While set, each sync of a mapping notes whether this path exists.
std::atomic<const char*> watched_path{nullptr};
std::atomic<int> syncs_while_it_existed{0};

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int msync(void* start, std::size_t size_bytes, int flags) {
  if (const char* const path = watched_path; path != nullptr && ::access(path, F_OK) == 0)
    ++syncs_while_it_existed;
  return static_cast<int>(::syscall(SYS_msync, start, size_bytes, flags));
}

namespace stile::test {
namespace {

using AServersFile = Boxes;

TEST_F(AServersFile, IsSyncedBeforeItGetsItsName) {
  const ScratchDirectory directory;
  const std::string draft = directory / "inbox.slots.new";
  watched_path = draft.c_str();
  EXPECT_THAT(InboxServer::start(receiver, directory / "inbox", 4, 8), Succeeds());
  watched_path = nullptr;
  EXPECT_GT(syncs_while_it_existed, 0);
}

}  // namespace
}  // namespace stile::test
