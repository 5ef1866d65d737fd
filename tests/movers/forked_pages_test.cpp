// A read leaves shared the pages that its lender shares by a fork.
#include <sys/syscall.h>

#include "on_one_host.hpp"
#include "support/blocks.hpp"
#include "support/mapping.hpp"

namespace stile::movers {
namespace {

/// Both ends are in this process, whose pages a child shares.
struct ForkedPagesTest : testing::Test {
  ForkedPagesTest() {
    for (auto [from, to] : {std::pair(&*reader, &*lender), {&*lender, &*reader}})
      test::must(to->handle_message(from->take_message()));
    test::fill_pattern(source.all(), 1);
  }

  void pull(std::size_t offset, std::size_t size_bytes) const {
    Buffer memory(size_bytes);
    const MutableBytes from = source.all().subspan(offset, size_bytes);
    const std::array reads{Read{lender->lend({from.data(), size_bytes}).value_or(Reference()),
                                {memory.data(), size_bytes}}};
    reader->start(PullId{7}, reads, Duration::max());
    std::array<EndedPull, 1> ended;
    ASSERT_EQ(reader->poll(ended), 1U);
    EXPECT_TRUE(ended[0].ok);
    EXPECT_TRUE(test::same(memory, from));
  }

  [[nodiscard]] std::ptrdiff_t own_pages() const {
    constexpr std::uint64_t kExclusive = 1ULL << 56U;
    std::vector<std::uint64_t> entries(kPages);
    const auto first = reinterpret_cast<std::uintptr_t>(source.all().data()) / page_bytes;
    EXPECT_GT(::pread(open_in_proc(::getpid(), "pagemap").get(), entries.data(), kPages * 8,
                      static_cast<off_t>(first * 8)),
              0);
    return std::ranges::count_if(entries, [](auto each) { return (each & kExclusive) != 0; });
  }

  static constexpr std::size_t kPages = 1200;
  const std::size_t page_bytes = test::Mapping::page_bytes();
  const test::Mapping source{kPages};
  const OnOneHost ends;
  const std::unique_ptr<Mover> reader = ends.dialler();
  const std::unique_ptr<Mover> lender = ends.listener();
};

TEST_F(ForkedPagesTest, StaySharedThoughTheyWereTheLendersOwnWhenLastRead) {
  std::ignore = test::ForkedChild::idle();
  pull(0, source.all().size());
  const auto child = test::ForkedChild::idle();
  pull(3, source.all().size() - 3);
  EXPECT_EQ(own_pages(), 0);
}

TEST_F(ForkedPagesTest, AreReadAmongOthersThatHaveBeenWrittenSince) {
  const auto child = test::ForkedChild::idle();
  test::fill_pattern(source.pages(100, 700), 2);
  pull(100 * page_bytes, 700 * page_bytes);
  pull(100 * page_bytes - 1, 64 * page_bytes);
  pull(736 * page_bytes + 1, 64 * page_bytes);
  pull(0, source.all().size());
  EXPECT_EQ(own_pages(), 700);
}

TEST_F(ForkedPagesTest, AreNotReadOnceTheyHaveBeenProtected) {
  const auto child = test::ForkedChild::idle();
  source.protect(3, PROT_NONE);
  Buffer memory(8 * page_bytes);
  const std::array reads{
      Read{lender->lend({source.all().data(), memory.size()}).value_or(Reference()),
           {memory.data(), memory.size()}}};
  reader->start(PullId{7}, reads, Duration::max());
  std::array<EndedPull, 1> ended;
  ASSERT_EQ(reader->poll(ended), 1U);
  EXPECT_FALSE(ended[0].ok);
}

// The bare system call runs no handler, as before the library was loaded. CTest runs each test in a
// process that has not forked yet.
TEST(AnEarlierFork, IsCountedAtBothEndsAsANodeStarts) {
  const auto child = static_cast<pid_t>(::syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0));
  const SameHost kind(/*trusts_filters=*/true);
  if (child == 0) ::syscall(SYS_exit_group, count_of_forks() > 0 ? 0 : 1);
  EXPECT_GT(count_of_forks(), 0U);
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace stile::movers
