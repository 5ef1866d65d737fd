// A page of the peer's that never faults in holds up nothing of ours. Only a privileged process can
// make such a page, so here the system call that would meet it stands still instead.
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <optional>

#include "movers/peer_process.hpp"
#include "same_host/with_movers.hpp"

namespace {

std::atomic<bool> next_read_sticks{false};
std::atomic<pid_t> stuck_thread{0};

}  // namespace

/// In this program it takes the place of the C library's.
ssize_t read_or_stick(pid_t pid, const iovec* into, unsigned long into_count, const iovec* from,
                      unsigned long from_count, unsigned long flags) asm("process_vm_readv");

ssize_t read_or_stick(pid_t pid, const iovec* into, unsigned long into_count, const iovec* from,
                      unsigned long from_count, unsigned long flags) {
  if (into->iov_len > sizeof(stile::movers::Guard::value) && next_read_sticks.exchange(false)) {
    stuck_thread = ::gettid();
    while (stuck_thread != 0) ::usleep(10'000);
  }
  return ::syscall(SYS_process_vm_readv, pid, into, into_count, from, from_count, flags);
}

namespace stile::test {
namespace {

enum class Reader : std::uint8_t { origin, target };

class APeersStuckPage : public testing::TestWithParam<Reader> {
 protected:
  /// It leaves one get or put outstanding, whose read has stuck.
  void SetUp() override {
    next_read_sticks = true;
    await("a read sticks", [&] {
      must(is_get() ? endpoint->get(destination, region->handle().at(0), Tag{1})
                    : endpoint->put(source, region->handle().at(0), Tag{1}));
      await("it sticks or completes", [&] {
        outcome = origin->completions().wait(1ms);
        return outcome || stuck_thread != 0;
      });
      return stuck_thread != 0;
    });
  }

  /// What it then reads must go nowhere.
  void TearDown() override {
    std::ranges::fill(destination, std::byte{0});
    const auto thread = "/proc/self/task/" + std::to_string(stuck_thread.exchange(0));
    await("its thread ends", [&] { return !std::filesystem::exists(thread); });
    EXPECT_TRUE(untouched(destination));
  }

  [[nodiscard]] static bool is_get() { return GetParam() == Reader::origin; }
  [[nodiscard]] Errc await_outcome() {
    return (outcome ? *outcome : next_completion(origin->completions())).code;
  }

  std::vector<std::byte> source = pattern(kPieceBytes, 1);
  std::vector<std::byte> destination = pattern(kPieceBytes, 2);
  std::optional<Node> target = must(Node::start(one_lane()));
  std::optional<Node> origin = must(Node::start(one_lane()));
  std::optional<Region> region = must(target->register_region(is_get() ? source : destination));
  std::optional<Endpoint> endpoint = origin->connect(target->address());
  std::optional<Completion> outcome;
};

TEST_P(APeersStuckPage, LeavesItsWorkToBeSentAgain) {
  EXPECT_EQ(await_outcome(), Errc::ok);
  EXPECT_TRUE(same(destination, source));
}

TEST_P(APeersStuckPage, HoldsUpNoResetAndNoRevocation) {
  must(endpoint->reset(Tag{2}));
  must(region->revoke());
  std::ignore = await_outcome();
  EXPECT_EQ(next_completion(origin->completions()).code, Errc::ok);
  origin.reset();
  target.reset();
}

TEST_P(APeersStuckPage, HoldsUpTheEndOfNeitherNode) {
  if (is_get()) origin.reset();
  target.reset();
  origin.reset();
  EXPECT_NE(stuck_thread, 0);
}

INSTANTIATE_TEST_SUITE_P(, APeersStuckPage, testing::Values(Reader::origin, Reader::target),
                         [](const auto& each) {
                           return each.param == Reader::origin ? "UnderAGet" : "UnderAPut";
                         });

}  // namespace
}  // namespace stile::test
