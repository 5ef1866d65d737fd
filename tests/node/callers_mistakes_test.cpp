// Each passes only if it sees its bug: journal/bugs/callers-mistakes.md.
#include <sys/mman.h>
#include <sys/prctl.h>

#include <csignal>

#include "support/mapping.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

TEST(CallersKnownIssue, AnAddAnnouncesABlockWhosePutWasRefusedUnnoticed) {
  Pair pair({.queue_depth = 2});
  const ConstBytes block = pair.block(3 * kKiB, 1);
  const auto put = [&](std::size_t at) {
    return pair.endpoint.put(block.subspan(at, kKiB), pair.target.at(kSlot + at));
  };
  must(pair.origin.inject(kStallEverything));
  must(put(0));
  must(put(kKiB));
  ASSERT_EQ(code_of(put(2 * kKiB)), Errc::try_again);
  pair.origin.clear_faults();
  ASSERT_EQ(pair.flush(), Errc::ok);
  pair.endpoint.fence();
  must(pair.endpoint.add(pair.target.at(kCounter), 1, Tag{}));
  EXPECT_EQ(pair.next().code, Errc::ok);
  EXPECT_FALSE(same(block, pair.target.bytes(kSlot, block.size())));
}

TEST(CallersKnownIssue, APutLandsOnWhatWasMappedOverARegion) {
  const Mapping mapping(1);
  Node node = must(Node::start({}));
  const Region region = must(node.register_region(mapping.all()));
  ASSERT_NE(::mmap(mapping.all().data(), mapping.all().size(), PROT_READ | PROT_WRITE,
                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0),
            MAP_FAILED);
  const std::vector<std::byte> bytes = pattern(8, 1);
  Endpoint endpoint = node.connect(node.address());
  must(endpoint.put(bytes, region.handle().at(0), Tag{}));
  EXPECT_EQ(next_completion(node.completions()).code, Errc::ok);
  EXPECT_TRUE(same(bytes, mapping.all().first(8)));
}

void put_from_a_file_that_is_too_short() {
  ::prctl(PR_SET_DUMPABLE, 0);
  const struct sigaction by_default {};
  ::sigaction(SIGBUS, &by_default, nullptr);  // A sanitizer has a handler of its own.
  std::vector<std::byte> memory(8);
  Node node = must(Node::start({}));
  const Region region = must(node.register_region(memory));
  const void* const page = ::mmap(nullptr, 8, PROT_READ, MAP_SHARED, ::memfd_create("empty", 0), 0);
  Endpoint endpoint = node.connect(node.address());
  must(endpoint.put({static_cast<const std::byte*>(page), 8}, region.handle().at(0), Tag{}));
  std::ignore = next_completion(node.completions());
}

TEST(CallersKnownIssue, APutFromAFileThatIsTooShortEndsItsOwnProcess) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(put_from_a_file_that_is_too_short(), testing::KilledBySignal(SIGBUS), "");
}

}  // namespace
}  // namespace stile::test
