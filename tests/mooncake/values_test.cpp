// The parts of the Mooncake engine that need no network.
#include <gtest/gtest.h>

#include <cstdlib>

#include "mooncake/address_map.hpp"
#include "mooncake/clocks.hpp"
#include "mooncake/names.hpp"
#include "mooncake/notify.hpp"
#include "mooncake/setup.hpp"

namespace stile::mooncake {
namespace {

using namespace std::chrono_literals;

TEST(MooncakeNames, ANameIsSplitAsItsWriterMeant) {
  struct Case {
    const char* name;
    HostPort as_own;
    HostPort as_peer = as_own;
  };
  for (const auto& [name, as_own, as_peer] : std::vector<Case>{
           {"decode", {"decode"}},
           {"decode:x", {"decode"}},
           {"decode:65536", {"decode"}},
           {"10.0.0.1:7000", {"10.0.0.1", 7000}},
           {"fd00::2", {"[fd00::2]"}},
           {"[FD00:0::2]", {"[fd00::2]"}},
           {"[fd00::2]:70", {"[fd00::2]", 70}},
           {"fd00::2:42469", {"[fd00::2]", 42469}},
           {"fd00::2%eth0:42469", {"[fd00::2]", 42469}},
           {"fe80::2%eth0", {"[fe80::2%eth0]"}},
           {"fd00::2:7000", {"[fd00::2:7000]"}, {"[fd00::2]", 7000}},
           {":::15000", {"[::]", 15000}},
       }) {
    EXPECT_EQ(split(name), as_own) << name;
    EXPECT_EQ(split(name, true), as_peer) << name;
  }
}

TEST(MooncakeNames, ATagComesOffThePortThatItWasPutOn) {
  for (const std::uint64_t incarnation : {0UL, 19'999UL, UINT64_MAX}) {
    const std::uint32_t port = tagged(7001, incarnation);
    EXPECT_LE(port, INT32_MAX);
    const Untagged parts = untagged("fd00::2:" + std::to_string(port));
    EXPECT_EQ(parts.name, "fd00::2:7001");
    EXPECT_EQ(parts.tag, tag_of(incarnation));
  }
  for (const char* plain : {"", "123456", "a:", "a:65535", "a:0123456", "a:12345678901"}) {
    EXPECT_EQ(untagged(plain).name, plain);
    EXPECT_FALSE(untagged(plain).tag);
  }
}

// NOLINTBEGIN(concurrency-mt-unsafe)
TEST(MooncakeSetup, TheTimeoutIsReadAsMooncakeReadsIt) {
  mooncake::Setup setup("", {}, {}, {});
  for (const auto& [text, timeout] : std::vector<std::pair<const char*, std::chrono::seconds>>{
           {"60", 60s}, {" 7.5s", 7s}, {"", 5s}, {"0", 5s}, {"-9", 5s}, {"never", 5s}}) {
    ::setenv("MC_TRANSFER_TIMEOUT", text, 1);
    EXPECT_EQ(setup.timeout(), timeout) << text;
  }
  EXPECT_EQ(setup.warnings().size(), 4);
  ::unsetenv("MC_TRANSFER_TIMEOUT");
  EXPECT_EQ(setup.timeout(), 30s);
}
// NOLINTEND(concurrency-mt-unsafe)

TEST(MooncakeSetup, AMetadataServerThatCannotBeUsedIsRefusedAtOnce) {
  for (const char* server : {"redis://a:6379", "", "http://", "http://a/b?key=c", "http://a b"}) {
    EXPECT_FALSE(Directory::open(server, {})) << server;
  }
  EXPECT_FALSE(
      Directory::open("etcd://localhost; etcd://127.0.0.1:1/", {}).value()->traits.is_remote);
  EXPECT_TRUE(
      Directory::open("etcd://127.0.0.1,etcd://fd00::2:2379", {}).value()->traits.is_remote);
  EXPECT_FALSE(Directory::open("http://user:word@127.0.0.1:1/m", {}).value()->traits.is_remote);
}

TEST(MooncakeClocks, TheBestBoundOfEachSideIsKeptUnlessTheyCross) {
  PeerClock clock(10s, 100s, 11s);
  clock.improve({20s, 109'010ms, 25s});  // Its question was quick, and its answer slow.
  EXPECT_NEAR(static_cast<double>(clock.least_at(20s).count()), 108.991e9, 1e3);
  EXPECT_EQ(clock.most_at(20s), 109'010ms);
  clock.improve({30s, 110s, 31s});  // It has stood still.
  EXPECT_EQ(clock.least_at(31s), 110s);
  EXPECT_EQ(clock.most_at(30s), 110s);
}

TEST(MooncakeClocks, NoReadingOverflows) {
  for (const Duration reading : {Duration::min(), Duration::max()}) {
    const PeerClock clock(10s, reading, 11s);
    EXPECT_LT(clock.least_at(0s), clock.most_at(24h));
  }
}

TEST(MooncakeAddresses, ARangeMayCrossBuffersThatTouchButNoGap) {
  AddressMap map;
  map.insert(100, {50, RegionKey{1}, 0});
  map.insert(150, {50, RegionKey{2}, 1});
  map.insert(201, {50, RegionKey{3}, 2});
  const AddressMap::Translation both = map.remote({140, 100, 7}, {60, 1, 0}).value();
  EXPECT_EQ(both.pages.size_bytes(), 61);
  EXPECT_EQ(both.buffers.size(), 2);
  EXPECT_EQ(map.remote({140}, {62}).error().code(), Errc::not_found);
  EXPECT_EQ(map.local({201, 99}, {1, 1}).error().code(), Errc::invalid_argument);
  EXPECT_FALSE(map.remote({201}, {UINT64_MAX}));
  EXPECT_TRUE(map.overlaps(90, 11) && map.overlaps(199, 1));
  EXPECT_FALSE(map.overlaps(90, 10) || map.overlaps(200, 1));
}

TEST(MooncakeAddresses, NoPageOrFragmentWrapsAroundOrLeavesItsAllocation) {
  EXPECT_EQ(Spans::of_pages({2}, {3}, {10, 4, 20, 8, 4}).value().remote, Numbers{44});
  EXPECT_FALSE(Spans::of_pages({UINT64_MAX / 2}, {3}, {10, 4, 20, 8, 4}));
  const Allocations sound{{100}, {8}, {{0, 6}}};
  EXPECT_EQ(Spans::of_fragments(sound, sound, {{8, 2}}).value().local, (Numbers{100, 106}));
  EXPECT_FALSE(Spans::of_fragments(sound, sound, {{8, 3}}));
  EXPECT_FALSE(Spans::of_fragments(sound, sound, {{8}}));
  EXPECT_FALSE(Spans::of_fragments(sound, {{UINT64_MAX}, {8}, {{0, 0}}}, {{0, 0}}));
}

TEST(MooncakeNotify, ItHasOneFormOnTheWireAndAnyBytesCanBeUnpacked) {
  const std::string packed = Notify{"ab", "c"}.pack();
  EXPECT_EQ(packed, std::string("\0\0\0\2abc", 7));
  EXPECT_EQ(Notify::unpack(packed).name, "ab");
  EXPECT_EQ(Notify::unpack(packed).message, "c");
  EXPECT_EQ(Notify::unpack("\xff\xff\xff\xffrest").name, "rest");
  EXPECT_EQ(Notify::unpack("\xff").message, "");
}

}  // namespace
}  // namespace stile::mooncake
