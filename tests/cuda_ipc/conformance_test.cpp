// The CUDA IPC mover keeps the promises of every mover, wherever the two ends' memory is, and lets
// go of its peer's. Both processes have the stand-in driver.
#include "movers/conformance.hpp"

#include <dlfcn.h>
#include <sodium.h>

#include <bit>
#include <deque>
#include <filesystem>
#include <fstream>

#include "cuda/stand_in.hpp"
#include "movers/close_watch.hpp"
#include "movers/cuda/ipc.hpp"
#include "os/boot_time.hpp"
#include "stile/device.hpp"

namespace stile::movers {
namespace {

namespace stand_in = test::stand_in;
using stand_in::Health;

/// The suite works in the host's memory. This shows the mover a device that has those contents.
class OnADevice final : public Mover {
 public:
  OnADevice(std::unique_ptr<Mover> mover, MutableBytes memory)
      : mover_(std::move(mover)), host_(memory.data()) {
    void* const driver = ::dlopen(STAND_IN_CUDA_13, RTLD_NOW);
    reinterpret_cast<int (*)(unsigned)>(::dlsym(driver, "cuInit"))(0);
    device_ = std::bit_cast<std::byte*>(stand_in::map_over(0, host_, memory.size()));
  }

  [[nodiscard]] Stage stage() const override { return mover_->stage(); }
  Bytes take_message() override { return mover_->take_message(); }
  Status handle_message(Bytes message) override { return mover_->handle_message(message); }
  std::optional<Reference> lend(const Place& source) override {
    return mover_->lend(translate(source));
  }
  [[nodiscard]] std::size_t window_bytes() const override { return mover_->window_bytes(); }
  void start(PullId id, std::span<const Read> reads, Duration expires) override {
    std::vector<Read>& ours = reads_.emplace_back(reads.begin(), reads.end());
    for (Read& each : ours) each.to = translate(each.to);
    mover_->start(id, ours, expires);
  }
  std::size_t poll(std::span<EndedPull> ended) override { return mover_->poll(ended); }
  [[nodiscard]] bool is_reading_in_vain() const override { return mover_->is_reading_in_vain(); }
  void close() noexcept override { mover_->close(); }

 private:
  [[nodiscard]] Place translate(const Place& place) const {
    return {device_ + (place.start - host_), place.size(), place.stride, 1};
  }

  std::deque<std::vector<Read>> reads_;
  std::unique_ptr<Mover> mover_;
  std::byte* host_;
  std::byte* device_ = nullptr;
};

bool has_a_movers_thread() {
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::getline(std::ifstream(task.path() / "comm"), name);
    if (name.starts_with("stile-p")) return true;
  }
  return false;
}

enum class Path : std::uint8_t {
  device_to_device,
  with_no_import,
  host_to_device,
  device_to_host,
  host_to_host
};

template <Path kPath>
class Ends {
 public:
  Ends() { randombytes_buf(binding_.data(), binding_.size()); }
  Ends(const Ends&) = delete;
  Ends& operator=(const Ends&) = delete;
  /// No thread is left for the next fork.
  ~Ends() {  // NOLINT(bugprone-exception-escape): a thread that never ends does end the test.
    end();
    EXPECT_EQ(stand_in::take_misuses(), std::vector<std::string>());
    stand_in::shut_down();
  }

  /// As their node does.
  void end() {
    kind_.reset();
    test::await("the movers' threads end", [] { return !has_a_movers_thread(); });
  }

  [[nodiscard]] std::unique_ptr<Mover> dialler(MutableBytes memory) const {
    auto mover = make(Role::dialler, memory, kPath <= Path::host_to_device);
    if (kPath == Path::with_no_import) stand_in::refuse_to_import(0);
    return mover;
  }
  [[nodiscard]] std::unique_ptr<Mover> listener(MutableBytes memory) const {
    return make(Role::listener, memory,
                kPath != Path::host_to_device && kPath != Path::host_to_host);
  }

 private:
  [[nodiscard]] std::unique_ptr<Mover> make(Role role, MutableBytes memory, bool on_device) const {
    auto mover = kind_->make({role, binding_, 0, scratch_owner, [] {}});
    if (!on_device) return mover;
    return std::make_unique<OnADevice>(std::move(mover), memory);
  }

  std::unique_ptr<Kind> kind_ = std::make_unique<cuda::Ipc>(/*trusts_filters=*/true);
  Binding binding_{};
};

using Paths = testing::Types<Ends<Path::device_to_device>, Ends<Path::with_no_import>,
                             Ends<Path::host_to_device>, Ends<Path::device_to_host>,
                             Ends<Path::host_to_host>>;
INSTANTIATE_TYPED_TEST_SUITE_P(CudaIpc, AnyMover, Paths, );

using Pair = Joined<Ends<Path::device_to_device>>;

TEST(CudaIpc, NoByteCrossesTheHostsMemory) {
  Pair pair;
  EXPECT_TRUE(pair.pull(pair.whole_block()));
  EXPECT_EQ(stand_in::usage(0).bytes_between_devices, kBlockBytes);
  EXPECT_EQ(stand_in::usage(0).bytes_issued, 0);
}

TEST(CudaIpc, APullMayBeLongerThanTheBuffer) {
  Pair pair;
  const std::vector<Read> reads{
      {pair.lender.lend(9, 1000), {pair.memory.data(), 1000}},
      {pair.lender.lend(5, kBlockBytes), {pair.memory.data(), kBlockBytes}}};
  EXPECT_TRUE(pair.pull(reads));
  for (std::size_t at = 1000; at < kBlockBytes; ++at)
    ASSERT_EQ(pair.memory[at], LendingProcess::byte_at(5 + at));
}

TEST(CudaIpc, LetsGoOfThePeersMemoryWhetherThatIsDeadOrPaused) {
  for (const int signal : {SIGKILL, SIGSTOP}) {
    Pair pair;
    const std::vector<Read> reads = pair.whole_block();
    EXPECT_TRUE(pair.pull(reads));
    EXPECT_GT(stand_in::usage(0).shared_bytes, 0);
    pair.lender.signal(signal);
    pair.mover->start(PullId{7}, reads, Duration::max());
    std::array<EndedPull, 1> ended;
    std::ignore = pair.mover->poll(ended);
    pair.close();
    test::await("it has let go", [] { return stand_in::usage(0).shared_bytes == 0; });
    pair.mover.reset();
    pair.lender.signal(SIGKILL);
    pair.kind.end();
    EXPECT_EQ(stand_in::usage(0).handles, 0);
  }
}

TEST(CudaIpc, FreesNothingWhenAConnectionEndsAndUsesItForTheNext) {
  Buffer source(kPageBytes, std::byte{1});
  Buffer destination(kPageBytes);
  Ends<Path::with_no_import> ends;
  for (int connection = 0; connection < 3; ++connection) {
    {
      const auto lender = ends.listener(source);
      const auto mover = ends.dialler(destination);
      for (auto [from, to] :
           {std::pair(&*mover, &*lender), {&*lender, &*mover}, {&*mover, &*lender}})
        ASSERT_TRUE(to->handle_message(from->take_message()));
      const std::array reads{Read{lender->lend({source.data(), kPageBytes}).value_or(Reference()),
                                  {destination.data(), kPageBytes}}};
      mover->start(PullId{7}, reads, Duration::max());
      std::array<EndedPull, 1> ended;
      test::await("the pull ends", [&] { return mover->poll(ended) == 1; });
      EXPECT_TRUE(ended[0].ok);
    }
    test::await("the movers' threads end", [] { return !has_a_movers_thread(); });
    EXPECT_EQ(stand_in::usage(0).shared_bytes, cuda::kStepBytes);
    EXPECT_EQ(stand_in::usage(0).pinned_bytes, 2 * cuda::kStepBytes);
  }
  ends.end();
  EXPECT_EQ(stand_in::usage(0).shared_bytes + stand_in::usage(0).pinned_bytes, 0);
}

TEST(CudaIpc, ASourceThatIsNotOnTheLendersDeviceFailsOnlyItsPull) {
  Pair pair;
  std::vector<Read> reads = pair.whole_block();
  reads.front().from.address += LendingProcess::kBytes - 1;
  EXPECT_FALSE(pair.pull(reads));
  EXPECT_TRUE(pair.is_blank());
  EXPECT_TRUE(pair.pull(pair.whole_block()));
}

TEST(CudaIpc, WritesNothingOnceThePullHasExpired) {
  Pair pair;
  EXPECT_FALSE(pair.pull(pair.whole_block(), os::boot_time()));
  EXPECT_TRUE(pair.is_blank());
}

TEST(CudaIpc, ALenderSaysThatItIsStillCopyingForAPeerThatHasClosed) {
  Buffer source(kPageBytes);
  Buffer destination(kPageBytes);
  const Ends<Path::device_to_host> ends;
  const auto lender = ends.listener(source);
  const auto mover = ends.dialler(destination);
  for (auto [from, to] : {std::pair(&*mover, &*lender), {&*lender, &*mover}, {&*mover, &*lender}})
    ASSERT_TRUE(to->handle_message(from->take_message()));
  const std::array reads{
      Read{lender->lend({source.data(), kPageBytes}).value(), {destination.data(), kPageBytes}}};
  stand_in::set_health(0, Health::stalled);
  mover->start(PullId{7}, reads, Duration::max());
  std::array<EndedPull, 1> ended;
  EXPECT_EQ(mover->poll(ended), 0);
  stand_in::await(0, &stand_in::Usage::bytes_issued, 1);
  EXPECT_FALSE(lender->is_reading_in_vain());
  mover->close();
  EXPECT_TRUE(lender->is_reading_in_vain());

  stand_in::set_health(0, Health::sound);
  test::await("the lender closes", [&] { return lender->stage() != Stage::open; });
  EXPECT_FALSE(lender->is_reading_in_vain());
}

/// Returns once the device has been given its copy, which it does not make yet.
void stall_a_pull(Pair& pair, std::span<const Read> reads) {
  stand_in::set_health(0, Health::stalled);
  pair.mover->start(PullId{7}, reads, Duration::max());
  std::array<EndedPull, 1> ended;
  EXPECT_EQ(pair.mover->poll(ended), 0);
  stand_in::await(0, &stand_in::Usage::bytes_between_devices, 1);
}

TEST(CudaIpc, ACopyFromTheBufferOfALenderThatHasDiedMeanwhileFailsItsPull) {
  Pair pair;
  const std::vector<Read> reads = pair.whole_block();
  stall_a_pull(pair, reads);
  pair.lender.signal(SIGKILL);
  stand_in::set_health(0, Health::sound);
  EXPECT_FALSE(pair.finish());
}

// While its process is paused, nobody looks.
TEST(CudaIpc, APauseIsNotTakenForAHungDevice) {
  Pair pair;
  const std::vector<Read> reads = pair.whole_block();
  stall_a_pull(pair, reads);
  pair.mover->close();
  std::this_thread::sleep_for(CloseWatch::kStuckAfter);
  EXPECT_EQ(pair.mover->stage(), Stage::closing);
  stand_in::set_health(0, Health::sound);
  pair.close();
}

TEST(CudaIpc, IsStuckWhileAHungDeviceHasItsCopy) {
  Pair pair;
  const DeviceWatch watch(0);
  const std::vector<Read> reads = pair.whole_block();
  stall_a_pull(pair, reads);
  pair.mover->close();
  EXPECT_NE(pair.mover->stage(), Stage::closed);
  test::await("it is stuck", [&] { return pair.mover->stage() == Stage::stuck; });
  EXPECT_TRUE(watch.may_still_be_copying());

  stand_in::set_health(0, Health::sound);
  pair.close();
  EXPECT_FALSE(watch.may_still_be_copying());
}

}  // namespace
}  // namespace stile::movers
