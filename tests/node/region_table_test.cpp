// What regions have to do with each other: the table's lock, and memory that they share.
#include "node/regions/region_table.hpp"

#include <future>

#include "support/pair.hpp"

namespace stile::test {
namespace {

/// Revokes region after region while many threads do `disturb` without a pause, and gives the
/// longest that one took. The threads stop by themselves, in case it would take for ever.
template <typename Disturb, typename AddAndRevoke>
Clock::duration longest_beside(const Disturb& disturb, const AddAndRevoke& add_and_revoke) {
  constexpr int kThreads = 96;
  const auto end = Clock::now() + 3s;
  std::atomic<int> started = 0;
  std::vector<std::jthread> threads;
  for (int count = 0; count < kThreads; ++count) {
    threads.emplace_back([&](const std::stop_token& stop) {
      for (++started; !stop.stop_requested() && Clock::now() < end;) {
        for (int round = 0; round < 16; ++round) disturb();
      }
    });
  }
  await("the threads to start", [&] { return started == kThreads; });
  Clock::duration longest{};
  for (int count = 0; count < 20; ++count) {
    const auto start = Clock::now();
    add_and_revoke();
    longest = std::max(longest, Clock::now() - start);
  }
  return longest;
}

class RevokingTimed : public testing::Test {
 protected:
  std::shared_ptr<node::Registration> add() {
    auto region = std::make_shared<node::Registration>(table, protocol::RegionView{}, nullptr);
    table->add(*region);
    return region;
  }

  std::shared_ptr<node::RegionTable> table = std::make_shared<node::RegionTable>();
};

TEST_F(RevokingTimed, DoesNotWaitForSnapshotsOfManyRegions) {
  std::vector<Region> regions;
  while (regions.size() < 20'000) regions.emplace_back(add());
  EXPECT_LT(longest_beside([&] { EXPECT_GE(table->size(), 20'000U); }, [&] { Region{add()}; }), 1s);
}

TEST_F(RevokingTimed, DoesNotWaitForPeersToStopTryingWrongKeys) {
  EXPECT_LT(
      longest_beside([&] { EXPECT_FALSE(table->find(RegionKey{99})); }, [&] { Region{add()}; }),
      1s);
}

class Overlapping : public testing::Test {
 protected:
  static constexpr std::size_t kAt = 512;

  Bytes pool() { return std::as_writable_bytes(std::span(words)); }
  void add_by(const Region& region, std::uint64_t offset) {
    must(endpoint.add(region.handle().at(offset), 1, Tag{}));
    ASSERT_EQ(next_completion(origin.completions()).code, Errc::ok);
  }

  std::array<std::uint64_t, 1024> words{};
  Doorbell doorbell;
  Node target = must(Node::start({}));
  Node origin = must(Node::start({}));
  Endpoint endpoint = origin.connect(target.address());
};

TEST_F(Overlapping, AWaiterWakesWhicheverRegionTheAddCameBy) {
  const Region whole = must(target.register_region(pool()));
  const Region counter = must(target.register_region(pool().subspan(kAt, 8), Rights::atomic));
  add_by(counter, 0);  // While nobody listens.
  for (std::uint64_t value = 2; value < 20; ++value) {
    const bool on_whole = value % 2 == 0;
    auto waiter = std::async(std::launch::async, [&] {
      return must((on_whole ? whole : counter).wait_until(on_whole ? kAt : 0, value, kPatience));
    });
    ASSERT_EQ(waiter.wait_for(2ms), std::future_status::timeout);
    add_by(on_whole ? counter : whole, on_whole ? 0 : kAt);
    ASSERT_EQ(waiter.wait_for(kPatience / 2), std::future_status::ready);
  }
}

TEST_F(Overlapping, ADoorbellRingsForAnAddByAnotherRegionUntilItsOwnIsRevoked) {
  const Region counter = must(target.register_region(pool().subspan(kAt, 8), Rights::atomic));
  Region whole = must(target.register_region(pool(), Rights::write, &doorbell));
  std::uint32_t seen = doorbell.rings();
  add_by(counter, 0);
  EXPECT_TRUE(doorbell.wait(seen, kPatience / 2));

  whole.revoke();
  seen = doorbell.rings();
  add_by(counter, 0);
  add_by(counter, 0);
  EXPECT_EQ(doorbell.rings(), seen);
}

// A pool may have a slot for each of many thousands of requests.
TEST_F(Overlapping, AnAddByThePoolRingsOnlyTheSlotThatHoldsItsWord) {
  Doorbell of_other_slot;
  const Region whole = must(target.register_region(pool()));
  const Region slot = must(target.register_region(pool().first(kAt), Rights::all, &doorbell));
  const Region other =
      must(target.register_region(pool().subspan(kAt), Rights::all, &of_other_slot));
  const std::uint32_t seen = doorbell.rings();
  const std::uint32_t seen_of_other = of_other_slot.rings();
  add_by(whole, kAt - 8);
  add_by(whole, kAt - 8);
  EXPECT_NE(doorbell.rings(), seen);
  EXPECT_EQ(of_other_slot.rings(), seen_of_other);
}

TEST_F(Overlapping, ARegionThatOnlyTouchesAnotherDoesNotRingItsDoorbell) {
  const Region before = must(target.register_region(pool().first(kAt), Rights::all, &doorbell));
  const Region after =
      must(target.register_region(pool().subspan(kAt + 8), Rights::all, &doorbell));
  const Region counter = must(target.register_region(pool().subspan(kAt, 8)));
  const std::uint32_t seen = doorbell.rings();
  add_by(counter, 0);
  add_by(counter, 0);
  EXPECT_EQ(doorbell.rings(), seen);
}

}  // namespace
}  // namespace stile::test
