// Each bit of an agent's file is flipped in turn, but for the blocks' own bytes: while its server
// runs, and when that has stopped or been killed.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>
#include <random>

#include "control/inbox/slots_keeper.hpp"
#include "os/file.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

using control::SlotsFile;
using control::SlotsKeeper;
using Choice = InboxRecovery::Choice;
using Ids = std::vector<std::uint64_t>;

constexpr std::size_t kSlots = 3;
constexpr std::size_t kBlockBytes = 16;
constexpr std::size_t kHeader = 4096;
constexpr std::size_t kRecords = 8192;
constexpr std::size_t kRecordBytes = 1056;

struct Bit {
  std::size_t offset;
  unsigned number;

  [[nodiscard]] bool is_in_a_state() const {
    return offset >= kRecords && (offset - kRecords) % kRecordBytes < 8;
  }
  [[nodiscard]] bool is_in_the_version() const { return offset / 8 == kHeader / 8 + 1; }
  friend std::ostream& operator<<(std::ostream& to, const Bit& bit) {
    return to << "bit " << bit.number << " of byte " << bit.offset;
  }
};

/// Of a sender's text, most is unused, and a sample of that will do.
std::vector<Bit> every_bit() {
  std::vector<Bit> bits;
  const auto add = [&](std::size_t from, std::size_t count) {
    for (std::size_t bit = 0; bit < 8 * count; ++bit)
      bits.push_back({from + bit / 8, static_cast<unsigned>(bit % 8)});
  };
  add(0, 16);
  add(kHeader, 128);
  for (std::size_t slot = 0; slot < kSlots; ++slot) {
    add(kRecords + slot * kRecordBytes, 72);
    add(kRecords + (slot + 1) * kRecordBytes - 33, 33);
  }
  return bits;
}

/// Blocks 0 and 1 have been received, and a program still has the second. Blocks 2 and 3 wait.
class Scene {
 public:
  Scene() {
    std::filesystem::remove(path_);
    file_.emplace(must(SlotsFile::create(path_, kSlots, kBlockBytes, {})));
    keeper_.emplace(*file_, std::vector<handoff::Arrival>(), [](std::string_view) {});
    programs_file_.emplace(must(SlotsFile::open(path_)));
    program_ = keeper_->number_a_program();
    for (std::uint64_t id = 0; id < kSlots; ++id) add(id);
    EXPECT_EQ(receive(2), (Ids{0, 1}));
    settle();
    file_->clear(0);
    add(3);
  }
  Scene(const Scene&) = delete;
  Scene& operator=(const Scene&) = delete;
  ~Scene() { std::filesystem::remove(path_); }

  void flip(Bit bit) const {
    const os::File file(::open(path_.c_str(), O_RDWR | O_CLOEXEC));
    const auto at = static_cast<off_t>(bit.offset);
    unsigned char byte = 0;
    ASSERT_EQ(::pread(file.get(), &byte, 1, at), 1);
    byte ^= 1U << bit.number;
    ASSERT_EQ(::pwrite(file.get(), &byte, 1, at), 1);
  }
  /// As the server does before each answer.
  void settle() {
    while (keeper_->next_taker() != 0) continue;
  }
  /// What a program does once it has its answer.
  Result<std::uint64_t> take() { return take_from(*programs_file_, program_); }
  Ids receive(std::size_t most) {
    Ids ids;
    while (ids.size() < most) {
      settle();
      const Result<std::uint64_t> id = take();
      if (!id) {
        has_failed = id.error().code() != Errc::try_again;
        break;
      }
      ids.push_back(*id);
    }
    return ids;
  }
  void stop() {
    keeper_->retire();
    kill();
  }
  void kill() {
    keeper_.reset();
    file_.reset();
  }
  [[nodiscard]] Result<Ids> inherit(Choice choice) const {
    return SlotsFile::create(path_, kSlots, kBlockBytes, {choice}).map([](const SlotsFile& next) {
      Ids ids;
      while (const Result<std::uint64_t> id = take_from(next, 1)) ids.push_back(*id);
      return ids;
    });
  }

  bool has_failed = false;

 private:
  static std::byte filling(std::uint64_t id) { return static_cast<std::byte>(id + 1); }

  static Result<std::uint64_t> take_from(const SlotsFile& file, std::uint64_t program) {
    std::optional<std::size_t> damaged;
    return file.take(program, damaged).map([&](const handoff::Arrival& block) {
      EXPECT_EQ(block.sender->to_string(), kSender);
      EXPECT_EQ(block.size_bytes, kBlockBytes);
      EXPECT_EQ(
          std::ranges::count(file.memory().subspan(block.offset, kBlockBytes), filling(block.id)),
          kBlockBytes);
      return block.id;
    });
  }
  void add(std::uint64_t id) {
    const std::size_t offset = id % kSlots * kBlockBytes;
    std::ranges::fill(file_->memory().subspan(offset, kBlockBytes), filling(id));
    EXPECT_TRUE(keeper_->add({id, sender_, offset, kBlockBytes}));
  }

  static constexpr const char* kSender = "127.0.0.1:7000@00000000000000ab";
  // In memory, where a sync costs nothing.
  const std::filesystem::path path_ = "/dev/shm/stile-test-" + std::to_string(::getpid()) + "-" +
                                      std::to_string(std::random_device()()) + ".slots";
  const std::shared_ptr<const Address> sender_ =
      std::make_shared<const Address>(must(Address::parse(kSender)));
  std::optional<SlotsFile> file_;
  std::optional<SlotsKeeper> keeper_;
  std::optional<SlotsFile> programs_file_;
  std::uint64_t program_ = 0;
};

TEST(AFlippedBit, UnderAServerIsPutRightUnlessItIsInAStateAndThenASalvageLosesNothing) {
  for (const Bit bit : every_bit()) {
    Scene scene;
    scene.flip(bit);
    Ids ids = scene.receive(kSlots);
    if (scene.has_failed) {
      ASSERT_TRUE(bit.is_in_a_state()) << bit;
      scene.stop();
      ASSERT_FALSE(scene.inherit(Choice::refuse)) << bit;
      std::ranges::copy(must(scene.inherit(Choice::salvage)), std::back_inserter(ids));
    }
    ASSERT_EQ(ids, (Ids{2, 3})) << bit;
  }
}

TEST(AFlippedBit, JustAfterTheServersAnswerMakesNoProgramSkipABlock) {
  for (const Bit bit : every_bit()) {
    Scene scene;
    scene.settle();
    scene.flip(bit);
    const Result<std::uint64_t> first = scene.take();
    if (!first && first.error().code() != Errc::try_again) continue;
    ASSERT_EQ(first ? Ids{*first} : scene.receive(1), Ids{2}) << bit;
  }
}

TEST(AFlippedBit, JustBeforeAServerStopsCostsNoBlock) {
  for (const Bit bit : every_bit()) {
    Scene scene;
    scene.flip(bit);
    scene.stop();
    Result<Ids> ids = scene.inherit(Choice::refuse);
    if (!ids && bit.is_in_a_state()) ids = scene.inherit(Choice::salvage);
    ASSERT_TRUE(ids) << bit;
    ASSERT_THAT(*ids, testing::IsSupersetOf({2, 3})) << bit;
    ASSERT_TRUE(ids->size() == 2 || bit.is_in_a_state()) << bit;
  }
}

struct AFlippedBitAtRest : testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(, AFlippedBitAtRest, testing::Bool(),
                         [](const auto& each) { return each.param ? "Killed" : "Stopped"; });

TEST_P(AFlippedBitAtRest, IsRefusedOrChangesNothingAndASalvageLosesOnlyTheBlockThatItHit) {
  for (const Bit bit : every_bit()) {
    Scene scene;
    GetParam() ? scene.kill() : scene.stop();
    scene.flip(bit);
    if (const Result<Ids> ids = scene.inherit(Choice::refuse)) {
      ASSERT_EQ(*ids, (Ids{2, 3})) << bit;
    } else if (!bit.is_in_the_version()) {  // That may be a later release's file.
      const Ids kept = must(scene.inherit(Choice::salvage));
      const auto is_hit = [&](std::uint64_t id) {
        return !bit.is_in_a_state() && bit.offset >= kRecords &&
               (bit.offset - kRecords) / kRecordBytes == id % kSlots;
      };
      for (const std::uint64_t id : {2, 3})
        ASSERT_TRUE(is_hit(id) || std::ranges::count(kept, id) == 1) << bit;
    }
  }
}

}  // namespace
}  // namespace stile::test
