// What the verbs mover does about keys, GPUs, budgets, and cards that fail.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <array>
#include <bit>
#include <future>

#include "change.hpp"
#include "direct_end.hpp"
#include "protocol/lease.hpp"
#include "support/blocks.hpp"
#include "support/result_matchers.hpp"

namespace stile::movers::verbs {
namespace {

namespace rdma = lanes::rdma;
using test::await;
using test::must;
using testing::HasSubstr;
using Stage = Mover::Stage;

constexpr std::size_t kBytes = 64 << 10;

/// Puts other functions in the place of libibverbs' own.
struct Driver {
  Driver() = default;
  Driver(const Driver&) = delete;
  Driver& operator=(const Driver&) = delete;
  ~Driver() { calls = real; }

  rdma::Verbs& calls = const_cast<rdma::Verbs&>(rdma::verbs());
  const rdma::Verbs real = calls;
};

struct Movers {
  Movers(DirectEnd& near, DirectEnd& far)
      : reader(near.make(Role::dialler)), lender(far.make(Role::listener)) {}

  [[nodiscard]] bool have_opened() const {
    const auto carry = [](Mover& from, Mover& to) {
      if (const Bytes said = from.take_message(); !said.empty()) must(to.handle_message(said));
    };
    carry(*reader, *lender);
    carry(*lender, *reader);
    return reader->stage() == Stage::open;
  }
  void join() const {
    await("both are open", [&] { return have_opened(); });
  }
  [[nodiscard]] bool finish() const {
    std::array<EndedPull, 1> ended;
    await("the pull ends", [&] { return reader->poll(ended) == 1; });
    return ended[0].ok;
  }
  [[nodiscard]] bool pull(const Read& read) const {
    reader->start(PullId{7}, {&read, 1}, Duration::max());
    return finish();
  }

  std::unique_ptr<Mover> reader;
  std::unique_ptr<Mover> lender;
};

struct RdmaMover : testing::Test {
  RdmaMover() {
    far.expose({.bytes = source, .readable = true});
    movers.join();
  }

  [[nodiscard]] Read whole(const Movers& by) {
    return {by.lender->lend({source.data(), kBytes}).value_or(Reference()),
            {memory.data(), kBytes}};
  }
  [[nodiscard]] Read whole() { return whole(movers); }

  std::vector<std::byte> source = test::pattern(kBytes, 1);
  std::vector<std::byte> memory = std::vector<std::byte>(kBytes);
  DirectEnd near{"198.18.2.1"};
  DirectEnd far{"198.18.2.2"};
  Movers movers{near, far};
};

TEST_F(RdmaMover, CopiesOnlyWhatIsBoundForMemoryThatIsNotExposed) {
  near.expose({.bytes = std::span(memory).first(kBytes / 4)});
  near.expose({.bytes = std::span(memory).subspan(kBytes / 4, kBytes / 2)});
  EXPECT_TRUE(movers.pull(whole()));
  EXPECT_TRUE(test::same(memory, source));
  EXPECT_EQ(near.rail->snapshot().received_bytes, kBytes);
  EXPECT_EQ(near.rail->snapshot().copied_bytes, kBytes / 4);
  EXPECT_EQ(far.rail->snapshot().sent_bytes, kBytes);
}

TEST_F(RdmaMover, LendsOnlyWhatIsAllReadable) {
  near.expose({.bytes = memory});
  EXPECT_FALSE(movers.reader->lend({memory.data(), kBytes}));
  EXPECT_FALSE(movers.lender->lend({&source[1], kBytes}));
  EXPECT_FALSE(movers.lender->lend({source.data(), kBytes / 2, {4096, 12288}}));
}

TEST_F(RdmaMover, LendsMemoryThatCannotBeWritten) {
  const MappedPages pages(kBytes, false);
  std::ranges::copy(source, pages.bytes().begin());
  ASSERT_EQ(::mprotect(pages.bytes().data(), kBytes, PROT_READ), 0);
  EXPECT_THAT(far.kind.expose(pages.bytes(), /*readable=*/false),
              test::FailsWith(Errc::system, "writable unless readable"));
  const auto exposure = must(far.kind.expose(pages.bytes(), /*readable=*/true));
  const auto reference = movers.lender->lend({pages.bytes().data(), kBytes});
  EXPECT_TRUE(movers.pull({reference.value_or(Reference()), {memory.data(), kBytes}}));
  EXPECT_TRUE(test::same(memory, source));
}

TEST_F(RdmaMover, BringsNothingFromMemoryThatIsNoLongerExposedAndSaysWhy) {
  const Read read = whole();
  far.exposures.clear();
  EXPECT_FALSE(movers.pull(read));
  EXPECT_TRUE(test::untouched(memory));
  EXPECT_THAT(near.rail->snapshot().fault, HasSubstr("a READ failed"));
}

TEST_F(RdmaMover, BeginsNoReadOnceThePullHasExpired) {
  near.expose({.bytes = memory});
  const Read read = whole();
  movers.reader->start(PullId{7}, {&read, 1}, Duration::zero());
  EXPECT_FALSE(movers.finish());
  EXPECT_TRUE(test::untouched(memory));
}

TEST_F(RdmaMover, NeverHasTheCpuWriteToAGpu) {
  Read read = whole();
  read.to.device = 1;
  EXPECT_FALSE(movers.pull(read));
  EXPECT_TRUE(test::untouched(memory));
}

// Soft-RoCE reaches no GPU, so here and below the host's memory is said to be one's.
TEST_F(RdmaMover, EndsAPullToAGpuWithAReadFromItEvenIfItFails) {
  static std::atomic<unsigned> flushes;
  static ibv_pd* domain = nullptr;
  const std::shared_ptr<Card> card = near.rail->exposures().card();
  ibv_context_ops& calls = card->device().domain()->context->ops;
  static decltype(calls.post_send) real = nullptr;
  flushes = 0;
  domain = card->flush_domain();
  real = std::exchange(calls.post_send, [](ibv_qp* pair, ibv_send_wr* first, ibv_send_wr** bad) {
    flushes += pair->pd == domain ? 1 : 0;
    return real(pair, first, bad);
  });
  near.expose({.bytes = memory, .device = 0});
  Read read = whole();
  EXPECT_TRUE(movers.pull(read));
  EXPECT_EQ(flushes, 1U);
  EXPECT_EQ(near.rail->snapshot().copied_bytes, 0U);
  read.from.address = 64;
  EXPECT_FALSE(movers.pull(read));
  EXPECT_EQ(flushes, 2U);
}

TEST_F(RdmaMover, PinsAGpuThatGivesNoDmaBufByItsAddress) {
  near.expose({.bytes = memory, .device = 0});
  EXPECT_TRUE(movers.pull(whole()));
  EXPECT_TRUE(near.kind.reaches_devices());

  EXPECT_THAT(near.kind.expose({.bytes = {std::bit_cast<std::byte*>(4096UL), 4096}, .device = 0}),
              test::FailsWith(Errc::system, "needs dma-buf or nvidia-peermem"));
  EXPECT_FALSE(near.kind.reaches_devices());
}

// Older kernels would let it, and the file system would not learn that the page is dirty.
TEST_F(RdmaMover, NeverAsksToWriteToAFileOnADisk) {
  static std::atomic<unsigned> asked;
  static decltype(&ibv_reg_mr_iova2) real = nullptr;
  const Driver driver;
  real = std::exchange(driver.calls.reg_mr_iova2, [](ibv_pd* domain, void* start, std::size_t size,
                                                     std::uint64_t address, unsigned access) {
    asked |= access;
    return real(domain, start, size, address, access);
  });
  const auto asks_to_write = [&](const os::File& file) {
    void* const start = ::mmap(nullptr, kBytes, PROT_READ, MAP_SHARED, file.get(), 0);
    asked = 0;
    EXPECT_TRUE(near.kind.expose({static_cast<std::byte*>(start), kBytes}, /*readable=*/true));
    ::munmap(start, kBytes);
    return (asked & IBV_ACCESS_LOCAL_WRITE) != 0;
  };
  EXPECT_FALSE(asks_to_write(os::File(::open("/bin/bash", O_RDONLY | O_CLOEXEC))));
  for (const int each : {::memfd_create("file", 0), ::open("/run", O_TMPFILE | O_RDWR, 0600)}) {
    ASSERT_EQ(::ftruncate(each, kBytes), 0);
    EXPECT_TRUE(asks_to_write(os::File(each)));
  }
}

// Real cards take about half a second over a try, however little is asked for.
TEST_F(RdmaMover, GivesUpAReadWithinALeasesTermOnACardThatIsSlowToRetry) {
  static std::atomic<int> tries;
  static decltype(&ibv_modify_qp) real = nullptr;
  const Driver driver;
  real = std::exchange(driver.calls.modify_qp, [](ibv_qp* pair, ibv_qp_attr* state, int mask) {
    if ((mask & IBV_QP_RETRY_CNT) != 0) tries = 1 + state->retry_cnt;
    return real(pair, state, mask);
  });
  Movers(near, far).join();
  EXPECT_GT(tries, 0);
  EXPECT_LT(tries.load() * std::chrono::milliseconds(2 * 268), protocol::kLeaseTerm * 2 / 3);
}

TEST_F(RdmaMover, SharesItsPortsBudgetWithTheOthersThatAreReading) {
  const std::size_t alone_bytes = movers.reader->window_bytes();
  std::vector<Movers> others;
  const Read read = whole();
  for (int count = 0; count < 7; ++count) {
    others.emplace_back(near, far).join();
    others.back().reader->start(PullId{7}, {&read, 1}, Duration::max());
  }
  EXPECT_LT(movers.reader->window_bytes(), alone_bytes);
  others.clear();
  await("they have left it", [&] { return movers.reader->window_bytes() == alone_bytes; });
}

TEST_F(RdmaMover, ThatIsIdleGivesWayWhenThereIsNoRoom) {
  DirectEnd small("198.18.2.2", /*most_pairs=*/1);
  const Movers first(near, small);
  first.join();
  const Movers second(near, small);
  await("the second is open", [&] {
    EXPECT_LE(small.rail->snapshot().connections, 1U);
    return second.have_opened();
  });
  await("the first has closed", [&] { return first.lender->stage() == Stage::closed; });
  EXPECT_GT(small.rail->snapshot().failed_setups, 0U);
}

TEST_F(RdmaMover, ThatBeganWhileThePortWasDownOpensOnceItIsUp) {
  std::optional<test::Change> down(std::in_place, "ip link set to_a2 down", "ip link set to_a2 up");
  await("the port is down", [&] {
    must(near.rail->try_out(near.local));
    return !near.rail->snapshot().fault.empty();
  });
  const std::uint64_t failures = near.rail->snapshot().failed_setups;
  const Movers late(near, far);
  await("it has failed", [&] {
    EXPECT_FALSE(late.have_opened());
    return near.rail->snapshot().failed_setups > failures;
  });
  down.reset();
  late.join();
  EXPECT_TRUE(late.pull(whole(late)));
}

TEST_F(RdmaMover, WhoseQueuePairCannotBeDestroyedIsStuckUntilItCan) {
  static std::atomic<bool> refuses;
  static decltype(&ibv_destroy_qp) real = nullptr;
  const Driver driver;
  refuses = true;
  real = std::exchange(driver.calls.destroy_qp,
                       [](ibv_qp* pair) { return refuses ? EIO : real(pair); });
  const Read read = whole();
  movers.reader->start(PullId{7}, {&read, 1}, Duration::max());
  movers.reader->close();
  std::array<EndedPull, 1> ended;
  await("it has left `closing`", [&] { return movers.reader->stage() != Stage::closing; });
  EXPECT_EQ(movers.reader->stage(), Stage::stuck);
  EXPECT_EQ(movers.reader->poll(ended), 0U);
  refuses = false;
  EXPECT_FALSE(movers.finish());
  EXPECT_EQ(movers.reader->stage(), Stage::closed);
}

void remove_and_add_the_card() {
  const test::Change removed(
      "rdma link delete rxe_a2",
      "rdma link add rxe_a2 type rxe netdev a2 && chmod a+rw /dev/infiniband/*");
}

// The kernel cannot finish removing a card while this test has it open too.
TEST_F(RdmaMover, OnALostCardIsStuckUntilTheKernelHasRemovedItAndItsRailComesBack) {
  near.expose({.bytes = memory});
  std::future<void> removal;  // First, since it waits for the next to go.
  auto kept_open = must(rdma::Device::open({}, near.local));
  removal = std::async(std::launch::async, remove_and_add_the_card);
  await("it has noticed", [&] { return movers.reader->stage() > Stage::closing; });
  EXPECT_EQ(movers.reader->stage(), Stage::stuck);
  kept_open.reset();
  removal.get();
  await("it has closed", [&] { return movers.reader->stage() == Stage::closed; });

  const Movers next(near, far);
  next.join();
  EXPECT_TRUE(next.pull(whole(next)));
  EXPECT_TRUE(test::same(memory, source));
  EXPECT_EQ(near.rail->snapshot().copied_bytes, 0U);
}

}  // namespace
}  // namespace stile::movers::verbs
