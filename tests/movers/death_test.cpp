// A lender goes in the middle of a read's system call, and its shared memory gets its next user.
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <bit>
#include <thread>

#include "on_one_host.hpp"
#include "support/mapping.hpp"

namespace stile::movers {
namespace {

/// The kernel stands still at its first write to this buffer, until that is released.
class HeldScratch final : public Owner {
 public:
  [[nodiscard]] bool hold() const {
    uffdio_api api{.api = UFFD_API};
    uffdio_register range{
        .range = {std::bit_cast<std::uint64_t>(pages_.all().data()), kScratchBytes},
        .mode = UFFDIO_REGISTER_MODE_MISSING};
    return ::ioctl(faults_.get(), UFFDIO_API, &api) == 0 &&
           ::ioctl(faults_.get(), UFFDIO_REGISTER, &range) == 0;
  }
  void await_a_write() const {
    uffd_msg fault{};
    EXPECT_EQ(::read(faults_.get(), &fault, sizeof fault), sizeof fault);
  }
  void release() { faults_ = {}; }

  std::span<std::byte, kScratchBytes> scratch() override {
    return pages_.all().first<kScratchBytes>();
  }

 private:
  test::Mapping pages_{kScratchBytes / test::Mapping::page_bytes()};
  os::File faults_{static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC))};
};

template <typename Go>
void expect_nothing_of_the_next_users(const Go& go, bool is_early = false) {
  const test::Mapping shared(LendingProcess::kBytes / test::Mapping::page_bytes(),
                             PROT_READ | PROT_WRITE, MAP_SHARED);
  const OnOneHost ends;
  LendingProcess lender([&](MutableBytes) { return ends.listener(); }, shared.all());
  HeldScratch owner;
  if (!owner.hold()) GTEST_SKIP() << "this process may not have a userfaultfd";
  SameHostMover mover(Role::dialler, ends.binding, owner, /*trusts_filters=*/true);
  lender.join(mover);
  Buffer memory(kPageBytes);
  const std::array reads{Read{lender.lend(0, kPageBytes), {memory.data(), kPageBytes}}};

  const std::jthread supervisor([&] {
    owner.await_a_write();
    go(lender);
    std::ranges::fill(shared.all(), LendingProcess::kScribble);
    owner.release();
  });
  if (is_early) {
    const std::array ahead{Read{reads.front().from, {owner.scratch().data(), kPageBytes}}};
    EXPECT_FALSE(mover.early_reader()->read_early(ahead, owner.scratch().data()));
    return;
  }
  mover.start(PullId{7}, reads, Duration::max());
  std::array<EndedPull, 1> ended;
  ASSERT_EQ(mover.poll(ended), 1U);
  EXPECT_FALSE(ended[0].ok);
  EXPECT_EQ(std::ranges::count(memory, LendingProcess::kScribble), 0);
}

TEST(InMidRead, ALenderThatIsKilledLendsNothing) {
  expect_nothing_of_the_next_users([](LendingProcess& lender) { lender.signal(SIGKILL); });
}

TEST(InMidRead, NorToAReadAhead) {
  expect_nothing_of_the_next_users([](LendingProcess& lender) { lender.signal(SIGKILL); },
                                   /*is_early=*/true);
}

TEST(InMidRead, NorDoesOneThatCallsExec) {
  expect_nothing_of_the_next_users([](LendingProcess& lender) { lender.exec(); });
}

}  // namespace
}  // namespace stile::movers
