// A revocation takes back what has been lent, and waits for neither the peer nor a session's lock.
#include "same_host/with_movers.hpp"
#include "support/mapping.hpp"

namespace stile::test {
namespace {

constexpr std::byte kReused{0};

struct Joined {
  explicit Joined(std::size_t size_bytes = kBlockBytes) : memory(pattern(size_bytes, 1)) {
    join_movers(origin, endpoint, region.handle().at(0));
  }

  std::vector<std::byte> memory;
  std::vector<std::byte> into = pattern(kPieceBytes, 2);
  Node target = must(Node::start(one_lane()));
  Node origin = must(Node::start(one_lane()));
  Region region = must(target.register_region(memory));
  Endpoint endpoint = origin.connect(target.address());
};

struct Lending : testing::Test, Joined {};

// The loan cannot be confirmed meanwhile, since the handler has its connection and its session.
TEST_F(Lending, AHandlerRevokesWhatItsOwnConnectionHasJustLent) {
  std::optional<Grant> grant;
  std::atomic<Grant*> latest = nullptr;
  Doer revoker([&] {
    const Errc code = code_of(latest.load()->revoke());
    std::ranges::fill(memory, kReused);
    return code;
  });
  const Serving serving = must(target.serve(Service::first_free, revoker));
  await("a loan has had to be taken back", [&] {
    fill_pattern(memory, 1);
    join_movers(origin, endpoint, region.handle().at(kPieceBytes));
    const std::uint32_t generation = origin.snapshot().endpoints.at(0).lanes.at(0).generation;
    const ByteRange range{0, kPieceBytes};
    latest = &grant.emplace(must(region.grant({&range, 1})));
    must(endpoint.get(into, grant->handle().at(0), Tag{1}));
    must(endpoint.call({.service = Service::first_free, .in_order = false}, Tag{2}));
    std::ignore = next_completion(origin.completions());
    std::ignore = next_completion(origin.completions());
    const bool was_closed = origin.snapshot().endpoints.at(0).lanes.at(0).generation != generation;
    must(endpoint.reset(Tag{4}));
    EXPECT_EQ(next_completion(origin.completions()).code, Errc::ok);
    EXPECT_EQ(std::ranges::count(into, kReused), 0);
    return was_closed && counters_of(target).referenced_bytes > 0;
  });
}

/// A piece of a file, which is cut short once it has been registered.
struct LendingWhatHasGone : Lending {
  LendingWhatHasGone() {
    const int file = ::memfd_create("gone", MFD_CLOEXEC);
    EXPECT_EQ(::ftruncate(file, kPieceBytes), 0);
    EXPECT_NE(::mmap(mapping.all().data(), kPieceBytes, PROT_READ | PROT_WRITE,
                     MAP_SHARED | MAP_FIXED, file, 0),
              MAP_FAILED);
    EXPECT_EQ(::ftruncate(file, kPieceBytes / 2), 0);
    ::close(file);
  }

  [[nodiscard]] Errc error() const { return endpoint.error().value_or(Error(Errc::ok)).code(); }

  const Mapping mapping{kPieceBytes / Mapping::page_bytes()};
  const Region gone = must(target.register_region(mapping.all()));
};

TEST_F(LendingWhatHasGone, RefusesAGet) {
  must(endpoint.get(into, gone.handle().at(0), Tag{1}));
  EXPECT_NE(next_completion(origin.completions()).code, Errc::ok);
  EXPECT_EQ(error(), Errc::out_of_bounds);
}

TEST_F(LendingWhatHasGone, RefusesAPut) {
  EXPECT_NE(put_and_wait(origin, endpoint, into, gone.handle().at(0)), Errc::ok);
  EXPECT_EQ(error(), Errc::out_of_bounds);
}

// Each round has new nodes, since a lane that keeps losing its mover soon keeps to bytes.
TEST(ARevocationUnderFire, LeavesNothingToLandOrToBeRead) {
  constexpr std::size_t kTimes = 4;
  constexpr std::size_t kBytes = kBlockBytes / 2;
  const std::vector<std::byte> source = pattern(kBytes, 3);
  std::vector<std::byte> back = pattern(kTimes * kBytes, 4);
  for (int round = 0; round < 40; ++round) {
    Joined nodes((kTimes + 1) * kBytes);
    const RegionHandle handle = nodes.region.handle();
    const std::uint64_t before = counters_of(nodes.target).applied_bytes;
    // Nothing orders them, so two into one place would race.
    for (std::size_t offset = 0; offset < back.size(); offset += kBytes) {
      must(nodes.endpoint.put(source, handle.at(offset)));
      must(nodes.endpoint.get(Bytes(back).subspan(offset, kBytes), handle.at(back.size())));
    }
    await("some has landed", [&] { return counters_of(nodes.target).applied_bytes > before; });
    must(nodes.region.revoke());
    std::ranges::fill(nodes.memory, kReused);
    must(nodes.endpoint.reset(Tag{1}));
    ASSERT_EQ(next_completion(nodes.origin.completions()).code, Errc::ok);
    ASSERT_TRUE(untouched(nodes.memory));
    ASSERT_EQ(std::ranges::count(back, kReused), 0);
  }
}

}  // namespace
}  // namespace stile::test
