// Puts and gets between any mix of host and device memory.
#include <random>

#include "scene.hpp"

namespace stile::test {
namespace {

struct Mix {
  const char* name;
  Where local;
  Where remote;
};

class Mixes : public Scene, public testing::WithParamInterface<Mix> {
 protected:
  const Where local = GetParam().local;
  const Where remote = GetParam().remote;
};

INSTANTIATE_TEST_SUITE_P(AnyDriver, Mixes,
                         testing::Values(Mix{"HostAndDevice", Where::host, Where::device},
                                         Mix{"DeviceAndHost", Where::device, Where::host},
                                         Mix{"TwoDevices", Where::device, Where::device}),
                         [](const auto& each) { return each.param.name; });

TEST_P(Mixes, PutsAndGetsOfAnySizeTouchJustTheirOwnBytes) {
  for (const std::size_t size : {1UL, 2048UL, 2049UL, kPieceBytes + 1, 11 * kMiB + 3}) {
    const Bytes there = allocate(size + 2, remote);
    const Bytes back = allocate(size + 2, local);
    const RemoteAddress at = start_of(there) + 1;
    must(peer.put(block(size, size, local), at));
    peer.fence();
    ASSERT_EQ(finish(peer.get(back.subspan(1, size), at, Tag{})), Errc::ok);
    for (const Bytes each : {there, back}) {
      EXPECT_TRUE(holds(each.subspan(1, size), size)) << size;
      EXPECT_TRUE(untouched(read(each.first(1))) && untouched(read(each.last(1))));
    }
  }
}

TEST_P(Mixes, ScatteredPagesGoThereAndBack) {
  constexpr std::size_t kPages = 2000;
  constexpr std::size_t kPage = 1024;
  const Bytes from = block(kPages * kPage, 1, local);
  const Bytes back = allocate(from.size(), local);
  const RemoteAddress at = start_of(allocate(from.size(), remote));
  std::vector<Put> puts;
  std::vector<Get> gets;
  for (std::size_t page = 0; page < kPages; ++page) {
    puts.push_back({from.subspan(page * kPage, kPage), at + page * 7 % kPages * kPage});
    gets.push_back({back.subspan(page * kPage, kPage), puts.back().to});
  }
  ASSERT_EQ(finish(peer.put(puts, Tag{})), Errc::ok);
  ASSERT_EQ(finish(peer.get(gets, Tag{})), Errc::ok);
  EXPECT_TRUE(holds(back, 1));
}

TEST_P(Mixes, AGetThatIsRejectedLeavesItsBufferAlone) {
  const Bytes there = block(kBlockBytes, 1, remote);
  const Bytes back = allocate(2 * kPieceBytes, local);
  const RemoteAddress at = start_of(there);
  must(peer.get(back.first(kPieceBytes), at, Tag{}));
  must(peer.get(back.last(kPieceBytes), at + kBlockBytes, Tag{}));
  EXPECT_EQ(next(), Errc::ok);
  EXPECT_EQ(next(), Errc::out_of_bounds);
  EXPECT_TRUE(holds(back.first(kPieceBytes), 1));
  EXPECT_TRUE(untouched(read(back.last(kPieceBytes))));
}

using AnyDriverNode = Scene;

TEST_F(AnyDriverNode, ARegionOnADeviceTakesNoAtomics) {
  const Bytes memory = allocate(64);
  const Region& region = expose(memory);
  EXPECT_EQ(region.device(), gpu.device());
  EXPECT_EQ(region.handle().rights, Rights::read | Rights::write);
  EXPECT_EQ(finish(peer.add(region.handle().at(0), 1, Tag{})), Errc::access_denied);
  EXPECT_THAT(std::string(peer.error().value().message()), testing::HasSubstr("GPU"));
  EXPECT_THAT(region.wait_until(0, 1, 0s), FailsWith(Errc::invalid_argument, "host memory"));
  EXPECT_THAT(target.register_region(memory, Rights::atomic),
              FailsWith(Errc::invalid_argument, "atomics"));
}

TEST_F(AnyDriverNode, MemoryThatRunsOffItsAllocationIsRefused) {
  const Bytes too_long(allocate(kBlockBytes).data(), std::size_t{1} << 40U);
  const auto is_refused = FailsWith(Errc::invalid_argument, "in one allocation");
  EXPECT_THAT(target.register_region(too_long), is_refused);
  EXPECT_THAT(peer.put(too_long, counter_at), is_refused);
  EXPECT_THAT(peer.get(too_long, counter_at), is_refused);
  EXPECT_EQ(finish(peer.ping({})), Errc::ok);
}

TEST_F(AnyDriverNode, MemoryThatHasBeenFreedIsRefused) {
  const RemoteAddress at = start_of(allocate(kBlockBytes, Where::host));
  const Bytes whole = allocate(4 * kBlockBytes);
  gpu.free(address_of(whole));
  const auto is_refused = FailsWith(Errc::invalid_argument, "been freed");
  Transfers transfers(origin);
  const Inbox inbox = must(Inbox::open(target, {2, kBlockBytes}));
  Outbox outbox = must(Outbox::open(origin, target.address()));
  for (const Bytes freed : {whole.first(8), whole.last(kBlockBytes)}) {
    EXPECT_THAT(target.register_region(freed), is_refused);
    EXPECT_THAT(peer.put(freed, at), is_refused);
    EXPECT_THAT(peer.get(freed, at), is_refused);
    EXPECT_THAT(transfers.push(target.address(), Pages(freed), {at, freed.size()}), is_refused);
    EXPECT_THAT(must(outbox.send(freed, 0)).wait(), is_refused);
  }
  EXPECT_EQ(finish(peer.flush({})), Errc::ok);
}

TEST_F(AnyDriverNode, AGrantOpensJustItsPagesUntilItIsRevoked) {
  const Bytes there = allocate(2 * kPieceBytes);
  const Bytes from = block(kPieceBytes, 1);
  const ByteRange second{kPieceBytes, kPieceBytes};
  Grant grant = must(expose(there).grant({&second, 1}));
  Endpoint soft = origin.connect(target.address(), origin.completions(), Refusals::soft);
  EXPECT_EQ(finish(soft.put(from, grant.handle().at(0), Tag{})), Errc::out_of_bounds);
  EXPECT_EQ(finish(soft.put(from, grant.handle().at(kPieceBytes), Tag{})), Errc::ok);
  EXPECT_THAT(grant.revoke(), Succeeds());
  EXPECT_EQ(finish(soft.put(block(8, 2), grant.handle().at(kPieceBytes), Tag{})), Errc::bad_key);
  EXPECT_TRUE(untouched(read(there.first(kPieceBytes))));
  EXPECT_TRUE(holds(there.last(kPieceBytes), 1));
}

TEST_F(AnyDriverNode, AHandoffDoesNotSpoilAGraphThatIsBeingCaptured) {
  const Bytes from = block(kBlockBytes, 1);
  const Bytes to = allocate(kBlockBytes);
  gpu.begin_capture();
  hand_off(from, start_of(to));
  EXPECT_EQ(next(), Errc::ok);
  EXPECT_EQ(next(), Errc::ok);
  EXPECT_TRUE(gpu.end_capture());
  EXPECT_TRUE(holds(to, 1));
}

using StandInNode = Scene;

TEST_F(StandInNode, OneBatchMayMixTheHostAndTwoDevices) {
  Heap other;
  const std::array from{block(5000, 0), block(5000, 1, Where::host), other.block(5000, 2)};
  const std::array to{other.allocate(5000), allocate(5000), allocate(5000, Where::host)};
  std::vector<Put> puts;
  for (std::size_t at = 0; at < from.size(); ++at)
    puts.push_back({from.at(at), start_of(to.at(at))});
  ASSERT_EQ(finish(peer.put(puts, Tag{})), Errc::ok);
  EXPECT_TRUE(other.holds(to[0], 0) && holds(to[1], 1) && holds(to[2], 2));
}

TEST_F(StandInNode, PagesCostTheDriverFewQuestionsAndFewCalls) {
  constexpr std::size_t kPages = 1024;
  constexpr std::size_t kPage = 4096;
  const Bytes from = block(kPages * kPage, 1);
  const RemoteAddress at = start_of(allocate(from.size(), Where::host));
  std::vector<Put> puts;
  for (std::size_t page = 0; page < kPages; ++page)
    puts.push_back({from.subspan(page * 7 % kPages * kPage, kPage), at + page * kPage});
  const stand_in::Usage before = usage();
  ASSERT_EQ(finish(peer.put(puts, Tag{})), Errc::ok);
  EXPECT_LE(usage().pointer_queries - before.pointer_queries, 2);
  EXPECT_LE(usage().copy_calls - before.copy_calls, from.size() / kMiB);
}

TEST_F(StandInNode, NodesGiveBackWhatTheyHadOfTheDevice) {
  const Bytes from = block(kBlockBytes, 1);
  const Bytes to = allocate(kBlockBytes);
  const stand_in::Usage before = usage();
  ASSERT_EQ(finish(peer.put(from, start_of(to), Tag{})), Errc::ok);
  origin = must(Node::start({}));
  target = must(Node::start({}));
  EXPECT_EQ(usage().pinned_bytes, before.pinned_bytes);
  EXPECT_EQ(usage().handles, before.handles);
}

}  // namespace
}  // namespace stile::test
