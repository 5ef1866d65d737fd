// A region whose memory has gone fails the operations that touch it, and nothing else.
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <bit>

#include "support/pair.hpp"

namespace stile::test {
namespace {

enum class Loss : std::uint8_t { truncated, unmapped, guarded };

/// A region of which only the first half is left.
class LostMemory : public testing::TestWithParam<Loss> {
 protected:
  static constexpr std::size_t kHalf = 2 * kMiB;

  LostMemory() {
    std::ranges::copy(source, memory.begin());
    if (GetParam() == Loss::truncated) {
      EXPECT_EQ(::ftruncate(file, kHalf), 0);
    } else if (GetParam() == Loss::guarded) {
      EXPECT_EQ(::mprotect(&memory[kHalf], kHalf, PROT_NONE), 0);
    } else {
      ::munmap(&memory[kHalf], kHalf);
    }
  }
  ~LostMemory() override {
    EXPECT_TRUE(region.revoke());
    ::munmap(memory.data(), GetParam() == Loss::unmapped ? kHalf : 2 * kHalf);
    ::close(file);
  }

  // Far from where the kernel puts new mappings, so that none fills the hole.
  [[nodiscard]] Bytes map() const {
    EXPECT_EQ(::ftruncate(file, 2 * kHalf), 0);
    void* const hint = std::bit_cast<void*>(std::uintptr_t{1} << 30);
    void* const start = ::mmap(hint, 2 * kHalf, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    return {static_cast<std::byte*>(start), 2 * kHalf};
  }
  [[nodiscard]] RemoteAddress at(std::size_t offset) const { return region.handle().at(offset); }
  [[nodiscard]] Completion finish(const Status& issued) const {
    must(issued);
    return next_completion(origin.completions());
  }
  void expect_rejection(const Status& issued) {
    EXPECT_THAT(finish(issued).code, testing::AnyOf(Errc::out_of_bounds, Errc::cancelled));
    EXPECT_EQ(peer.error().value().code(), Errc::out_of_bounds);
    EXPECT_EQ(finish(peer.reset(Tag{})).code, Errc::ok);
  }

  const std::vector<std::byte> source = pattern(kHalf, 1);
  std::vector<std::byte> back = std::vector<std::byte>(kHalf);
  const int file = ::memfd_create("region", MFD_CLOEXEC);
  const Bytes memory = map();
  Node target = must(Node::start({}));
  Node origin = must(Node::start({}));
  Region region = must(target.register_region(memory));
  Endpoint peer = origin.connect(target.address());
};

std::string name_of(const testing::TestParamInfo<Loss>& each) {
  return std::array{"Truncated", "Unmapped", "Protected"}.at(each.index);
}

INSTANTIATE_TEST_SUITE_P(, LostMemory,
                         testing::Values(Loss::truncated, Loss::unmapped, Loss::guarded), name_of);

TEST_P(LostMemory, APutIsRejectedAndNothingFencedBehindItIsApplied) {
  for (const std::size_t size : {std::size_t{8}, std::size_t{3000}, kPieceBytes, kHalf}) {
    must(peer.put(ConstBytes(source).first(size), at(kHalf - size / 2), Tag{}));
    peer.fence();
    std::ignore = peer.put(ConstBytes(back).first(8), at(0));
    expect_rejection({});
    EXPECT_TRUE(same(memory.first(8), ConstBytes(source).first(8)));
  }
  EXPECT_EQ(finish(peer.put(source, at(0), Tag{})).code, Errc::ok);
  EXPECT_TRUE(same(memory.first(kHalf), source));
}

TEST_P(LostMemory, AGetOrAnAtomicIsRejected) {
  expect_rejection(peer.get(Bytes(back).first(8), at(kHalf), Tag{}));
  expect_rejection(peer.get(back, at(kHalf / 2), Tag{}));
  expect_rejection(peer.add(at(kHalf), 1, Tag{}));
  EXPECT_EQ(finish(peer.get(back, at(0), Tag{})).code, Errc::ok);
  EXPECT_TRUE(same(back, source));
}

TEST_P(LostMemory, WithSoftRefusalsItsNeighboursGetTheRightBytes) {
  constexpr std::size_t kPages = 64;
  constexpr std::size_t kPageBytes = 5000;
  Endpoint soft = origin.connect(target.address(), origin.completions(), Refusals::soft);
  const auto page = [](auto all, std::size_t index) {
    return all.subspan(index * kPageBytes, kPageBytes);
  };
  for (const bool gets : {true, false}) {
    for (std::size_t index = 0; index < kPages; ++index) {
      const RemoteAddress there = at(index * kPageBytes + (index % 3 == 1 ? kHalf : 0));
      must(gets ? soft.get(page(Bytes(back), index), there, Tag{})
                : soft.put(page(ConstBytes(source), index + 1), there, Tag{}));
    }
    for (std::size_t index = 0; index < kPages; ++index) {
      const auto outcome = static_cast<Errc>(finish({}).value);
      ASSERT_EQ(outcome, index % 3 == 1 ? Errc::out_of_bounds : Errc::ok);
      if (outcome != Errc::ok) continue;
      EXPECT_TRUE(same(page(gets ? Bytes(back) : memory, index),
                       page(ConstBytes(source), gets ? index : index + 1)));
    }
  }
}

}  // namespace
}  // namespace stile::test
