// A page that is slow to fault in holds up the work that touches it, and no other.
#include "support/slow_page.hpp"

#include <gtest/gtest-spi.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <filesystem>
#include <future>

#include "support/heap.hpp"
#include "support/no_stacks.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

class ASlowPage : public testing::Test {
 protected:
  explicit ASlowPage(unsigned threads = 3) : target_(must(Node::start({.io_threads = threads}))) {}
  void TearDown() override { page_.open(); }

  /// A block, which takes every lane, and the add that announces it.
  Errc hand_off(Endpoint& endpoint) {
    must(endpoint.put(block_, quick_.handle().at(kSlot)));
    endpoint.fence();
    must(endpoint.add(quick_.handle().at(kCounter), 1, Tag{}));
    return next_completion(others_.completions()).code;
  }
  [[nodiscard]] std::uint64_t handoffs() const {
    return read_counter(*reinterpret_cast<const std::uint64_t*>(&memory_[kCounter]));
  }

  SlowPage page_;
  const std::vector<std::byte> block_ = pattern(kBlockBytes, 1);
  std::vector<std::byte> memory_ = std::vector<std::byte>(kSlot + kBlockBytes);
  std::vector<std::byte> word_ = std::vector<std::byte>(8);
  Node target_;
  Region slow_ = must(target_.register_region(page_.bytes()));
  Region quick_ = must(target_.register_region(memory_));
  Node unlucky_ = must(Node::start({}));
  Node others_ = must(Node::start({}));
};

TEST_F(ASlowPage, FailsNoPeerNotEvenOneWhoseResetItHoldsUp) {
  Endpoint established = others_.connect(target_.address());
  std::uint64_t sent = 0;
  await("every lane has its thread", [&] {
    EXPECT_EQ(hand_off(established), Errc::ok);
    ++sent;
    return target_.snapshot().io_threads_started == 3;
  });

  page_.close();
  Endpoint stuck = unlucky_.connect(target_.address());
  must(stuck.put(std::span(block_).first(8), slow_.handle().at(0), Tag{}));
  await("a thread waits for the page", SlowPage::is_awaited);
  // Meanwhile that peer probes and dials on every lane, and in the end hangs up on them all.
  for (const auto until = Clock::now() + 1s; Clock::now() < until; ++sent) {
    ASSERT_EQ(hand_off(established), Errc::ok);
  }
  // The put can still land, so no welcome may say that the reset is done.
  must(stuck.reset(Tag{}));
  EXPECT_EQ(next_completion(unlucky_.completions()).code, Errc::cancelled);
  for (const auto until = Clock::now() + 3s; Clock::now() < until; ++sent) {
    ASSERT_EQ(hand_off(established), Errc::ok);
    ASSERT_FALSE(unlucky_.completions().wait(0s));
  }
  Endpoint fresh = others_.connect(target_.address());
  ASSERT_EQ(hand_off(fresh), Errc::ok);
  EXPECT_EQ(handoffs(), sent + 1);

  page_.open();
  EXPECT_EQ(next_completion(unlucky_.completions()).code, Errc::ok);
  must(stuck.put(std::span(block_).first(8), slow_.handle().at(0), Tag{}));
  EXPECT_EQ(next_completion(unlucky_.completions()).code, Errc::ok);
}

// The next transfer has every connection of its node say that the first must land no more.
TEST_F(ASlowPage, NorTheSiblingsOfAnAbandonedPushThatItHoldsUp) {
  Transfers first(others_);
  Transfers second(others_);
  const auto push = [&](Transfers& by, RemoteAddress to) {
    return must(by.push(target_.address(), Pages(word_), {to, 8}));
  };
  Endpoint sibling = others_.connect(target_.address());
  ASSERT_EQ(hand_off(sibling), Errc::ok);
  page_.close();
  const Transfer stuck = push(first, slow_.handle().at(0));
  await("a thread waits for the page", SlowPage::is_awaited);
  stuck.abandon();
  EXPECT_FALSE(stuck.wait(kPatience));
  const Transfer next = push(second, quick_.handle().at(kSlot + 8));
  std::ignore = next.wait(100ms);
  auto handed_off = std::async(std::launch::async, [&] { return hand_off(sibling); });
  std::ignore = next.wait(3s);
  page_.open();
  EXPECT_EQ(handed_off.get(), Errc::ok);
  EXPECT_TRUE(next.wait(kPatience));
}

// If its lane were called quiet, the get would be sent again by each of the others.
TEST_F(ASlowPage, ThatIsReadTakesOneThreadAndFailsNobody) {
  Endpoint established = others_.connect(target_.address());
  await("every lane has its thread", [&] {
    EXPECT_EQ(hand_off(established), Errc::ok);
    return target_.snapshot().io_threads_started == 3;
  });

  page_.close();
  Endpoint reader = unlucky_.connect(target_.address());
  must(reader.get(word_, slow_.handle().at(0), Tag{}));
  await("a thread waits for the page", SlowPage::is_awaited);
  for (const auto until = std::chrono::steady_clock::now() + 3s;
       std::chrono::steady_clock::now() < until;) {
    ASSERT_EQ(hand_off(established), Errc::ok);
  }
  page_.open();
  EXPECT_EQ(next_completion(unlucky_.completions()).code, Errc::ok);
}

// The other lanes are between a read and the record of it when they find the session's lock taken.
TEST_F(ASlowPage, InTheMiddleOfATrainOnlyDelaysIt) {
  Endpoint endpoint = others_.connect(target_.address());
  std::vector<std::byte> back(kBlockBytes);
  for (std::uint64_t round = 1; round <= 10; ++round) {
    const std::vector<std::byte> block = pattern(kBlockBytes, round);
    page_.close();
    must(endpoint.put(std::span(block).first(kBlockBytes / 2), quick_.handle().at(kSlot)));
    must(endpoint.put(std::span(block).first(8), slow_.handle().at(0)));
    must(endpoint.put(std::span(block).subspan(kBlockBytes / 2),
                      quick_.handle().at(kSlot + kBlockBytes / 2)));
    must(endpoint.add(quick_.handle().at(kCounter), 1));
    endpoint.fence();
    must(endpoint.add(quick_.handle().at(kCounter), 1000));
    must(endpoint.get(back, quick_.handle().at(kSlot), Tag{}));
    await("a thread waits for the page", SlowPage::is_awaited);
    EXPECT_FALSE(others_.completions().wait(60ms));
    EXPECT_EQ(handoffs() / 1000, round - 1);
    page_.open();
    EXPECT_EQ(next_completion(others_.completions()).code, Errc::ok);
    EXPECT_EQ(handoffs(), round * 1001);
    EXPECT_TRUE(same(back, block));
    EXPECT_TRUE(same(page_.bytes().first(8), std::span(block).first(8)));
  }
}

// The page is read by a second lane while the first still waits for it.
TEST_F(ASlowPage, ThatAGetAndItsTwinReadKeepsBackWhatIsFencedAndARevocation) {
  Endpoint reader = unlucky_.connect(target_.address());
  must(reader.put(block_, quick_.handle().at(kSlot), Tag{}));
  ASSERT_EQ(next_completion(unlucky_.completions()).code, Errc::ok);
  std::ranges::fill(page_.bytes(), std::byte{7});
  page_.close();
  must(reader.get(word_, slow_.handle().at(0), Tag{}));
  reader.fence();
  must(reader.add(quick_.handle().at(kCounter), 1, Tag{}));
  await("a thread waits for the page", SlowPage::is_awaited);
  await("so does the twin", [&] {
    if (SlowPage::waiting() > 1) return true;
    must(unlucky_.inject({.action = FaultAction::kill, .duration = 0us}));
    std::this_thread::sleep_for(200ms);
    return false;
  });

  std::atomic<bool> revoked = false;
  std::jthread revoker([&] {
    slow_.revoke();
    revoked = true;
  });
  EXPECT_FALSE(unlucky_.completions().wait(200ms));
  EXPECT_FALSE(revoked);
  EXPECT_EQ(handoffs(), 0);
  page_.open();
  revoker.join();
  // A later twin may have been rejected.
  const bool read = next_completion(unlucky_.completions()).ok();
  EXPECT_EQ(next_completion(unlucky_.completions()).ok(), read);
  EXPECT_EQ(handoffs(), read ? 1 : 0);
  EXPECT_EQ(word_[0], std::byte(read ? 7 : 0));
}

// Such a put is read under its endpoint's lock.
TEST_F(ASlowPage, ThatIsTheSourceOfASmallPutDoesNotKeepIdleConnectionsOpen) {
  Node capped = must(Node::start({.max_connections = 8}));
  const Region region = must(others_.register_region(word_));
  Endpoint stuck = capped.connect(others_.address());
  page_.close();
  must(stuck.put(page_.bytes().first(8), region.handle().at(0)));
  await("a thread waits for the page", SlowPage::is_awaited);
  std::vector<Endpoint> idle;
  for (int count = 0; count < 32; ++count) {
    must(idle.emplace_back(capped.connect(target_.address())).ping(Tag{}));
    EXPECT_EQ(next_completion(capped.completions()).code, Errc::ok);
  }
  const auto is_swept = [&] {
    const auto origins = target_.snapshot().origins;
    return std::ranges::count_if(origins, [](const auto& each) { return each.connections > 0; }) <=
           8;
  };
  for (const auto until = Clock::now() + 10s; !is_swept() && Clock::now() < until;) {
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_TRUE(is_swept());
  page_.open();
}

// Expected to fail.
TEST_F(ASlowPage, KnownIssueThatIsTheSourceOfASmallPutHoldsUpASnapshot) {
  Endpoint stuck = unlucky_.connect(target_.address());
  page_.close();
  must(stuck.put(page_.bytes().first(8), quick_.handle().at(kSlot)));
  await("a thread waits for the page", SlowPage::is_awaited);
  const auto snapshot = std::async(std::launch::async, [&] { return unlucky_.snapshot(); });
  const bool has_ended = snapshot.wait_for(2s) == std::future_status::ready;
  page_.open();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_ended), "has_ended");
}

// ThreadSanitizer would hold a lock of its own while the doorbell is rung.
#ifdef __has_feature
#if __has_feature(thread_sanitizer)
#define STILE_ATOMICS_TAKE_A_LOCK
#endif
#endif
#if !defined(STILE_ATOMICS_TAKE_A_LOCK) && !defined(__SANITIZE_THREAD__)
class ASlowDoorbell : public ASlowPage {
 protected:
  Errc first_contact() {
    Endpoint fresh = others_.connect(target_.address());
    return hand_off(fresh);
  }

  Region listener_ = must(target_.register_region(
      word_, Rights::all, std::construct_at(reinterpret_cast<Doorbell*>(page_.bytes().data()))));
};

TEST_F(ASlowDoorbell, ThatARevocationRingsFailsNoPeerAndKeepsBackASecondRevocation) {
  page_.close();
  const std::jthread first([&] { listener_.revoke(); });
  await("a thread waits for the page", SlowPage::is_awaited);
  std::atomic<bool> revoked = false;
  const std::jthread second([&] {
    listener_.revoke();
    revoked = true;
  });
  EXPECT_EQ(first_contact(), Errc::ok);
  EXPECT_FALSE(revoked);
  page_.open();
}

TEST_F(ASlowDoorbell, OfAnOverlappingRegionFailsNoOtherPeer) {
  const Region overlapping = must(target_.register_region(word_));
  Endpoint stuck = unlucky_.connect(target_.address());
  page_.close();
  must(stuck.add(overlapping.handle().at(0), 1));
  await("a thread waits for the page", SlowPage::is_awaited);
  EXPECT_EQ(first_contact(), Errc::ok);
  page_.open();
}

TEST_F(ASlowDoorbell, NorOfOneAmongAHundred) {
  std::array<Doorbell, 100> quick;
  std::vector<Region> regions;
  for (Doorbell& each : quick)
    regions.push_back(must(target_.register_region(word_, Rights::all, &each)));
  listener_ = must(target_.register_region(word_, Rights::all,
                                           reinterpret_cast<Doorbell*>(page_.bytes().data())));
  Endpoint stuck = unlucky_.connect(target_.address());
  page_.close();
  must(stuck.add(regions[0].handle().at(0), 1, Tag{}));
  await("a thread waits for the page", SlowPage::is_awaited);
  EXPECT_EQ(first_contact(), Errc::ok);
  page_.open();
  EXPECT_EQ(next_completion(unlucky_.completions()).code, Errc::ok);
  await("all have been rung", [&] {
    return std::ranges::all_of(quick, [](const Doorbell& each) { return each.rings() != 0; });
  });
}

TEST_F(ASlowDoorbell, DoesNotHoldUpTheRevocationOfAnotherListenerToTheWord) {
  Doorbell quick;
  Region other = must(target_.register_region(word_, Rights::all, &quick));
  const Region overlapping = must(target_.register_region(word_));
  Endpoint stuck = unlucky_.connect(target_.address());
  page_.close();
  must(stuck.add(overlapping.handle().at(0), 1));
  await("a thread waits for the page", SlowPage::is_awaited);
  auto revoked = std::async(std::launch::async, [&] { other.revoke(); });
  EXPECT_EQ(revoked.wait_for(5s), std::future_status::ready);
  page_.open();
}

// The first doorbell is rung under the session's lock, since another page is touched next. The
// second is rung after it, and on the only lane.
TEST_F(ASlowDoorbell, OfTheRegionItselfFailsNobody) {
  Node narrow = must(Node::start({.lanes = {{"127.0.0.1:0"}}, .io_threads = 1}));
  const Region only = must(narrow.register_region(
      word_, Rights::all, reinterpret_cast<Doorbell*>(page_.bytes().data())));
  Endpoint under_the_lock = unlucky_.connect(target_.address());
  Endpoint after_it = unlucky_.connect(narrow.address());
  Endpoint busy = unlucky_.connect(target_.address());
  page_.close();
  must(under_the_lock.add(listener_.handle().at(0), 1));
  must(under_the_lock.put(std::span(block_).first(8), quick_.handle().at(8), Tag{}));
  must(after_it.add(only.handle().at(0), 1, Tag{}));
  await("two threads wait for the page", [] { return SlowPage::waiting() >= 2; });
  std::uint64_t adds = 2;
  for (const auto until = Clock::now() + 3s; Clock::now() < until; ++adds) {
    EXPECT_EQ(first_contact(), Errc::ok);
    must(busy.add(listener_.handle().at(0), 1, Tag{}));
    std::this_thread::sleep_for(20ms);
  }
  page_.open();
  for (std::uint64_t count = 0; count < adds; ++count)
    ASSERT_EQ(next_completion(unlucky_.completions()).code, Errc::ok);
  EXPECT_EQ(read_counter(*reinterpret_cast<const std::uint64_t*>(word_.data())), adds);
}
#endif

// Each is applied under the session's lock, which the answer to a probe needs. So are the first
// bytes of a large put, which come in the same read as its frame.
TEST_F(ASlowPage, OnlyDelaysAnEndpointWhoseSmallPutMeetsItOrWhoseLargePutBeginsInIt) {
  Node narrow = must(Node::start({.lanes = {{"127.0.0.1:0"}}}));
  const Region only = must(narrow.register_region(page_.bytes()));
  Endpoint small = unlucky_.connect(target_.address());
  Endpoint large = unlucky_.connect(target_.address());
  Endpoint by_one_lane = unlucky_.connect(narrow.address());
  page_.close();
  must(small.put(std::span(block_).first(8), slow_.handle().at(0)));
  small.fence();
  must(small.add(quick_.handle().at(kCounter), 1, Tag{}));
  must(large.put(std::span(block_).subspan(16, 4080), slow_.handle().at(16), Tag{}));
  must(by_one_lane.put(std::span(block_).subspan(8, 8), only.handle().at(8), Tag{}));
  await("three threads wait for the page", [] { return SlowPage::waiting() >= 3; });
  const bool ended_early = unlucky_.completions().wait(3s).has_value();
  EXPECT_EQ(handoffs(), 0);
  page_.open();
  ASSERT_FALSE(ended_early);
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(next_completion(unlucky_.completions()).code, Errc::ok);
  }
  EXPECT_EQ(handoffs(), 1);
  EXPECT_TRUE(same(page_.bytes(), std::span(block_).first(4096)));
}

/// An add waits behind a small put that has met the page, and is to outlast the two seconds.
class ASlowPageUnderTheLock : public ASlowPage {
 protected:
  void meet_it(Endpoint& endpoint) {
    page_.close();
    must(endpoint.put(std::span(block_).first(8), slow_.handle().at(0)));
    endpoint.fence();
    must(endpoint.add(quick_.handle().at(kCounter), 1, Tag{}));
    await("a thread waits for the page", SlowPage::is_awaited);
  }
  void expect_it_to_be_waited_for() {
    const bool ended_early = unlucky_.completions().wait(3s).has_value();
    page_.open();
    ASSERT_FALSE(ended_early);
    EXPECT_EQ(next_completion(unlucky_.completions()).code, Errc::ok);
    EXPECT_EQ(handoffs(), 1);
  }
};

TEST_F(ASlowPageUnderTheLock, OnlyDelaysAnEndpointThatLosesAllItsConnectionsMeanwhile) {
  Endpoint stuck = unlucky_.connect(target_.address());
  meet_it(stuck);
  must(unlucky_.inject({.action = FaultAction::kill, .duration = 300ms}));
  expect_it_to_be_waited_for();
}

TEST_F(ASlowPageUnderTheLock, OrIsLeftWithItsFallback) {
  Endpoint stuck = unlucky_.connect(target_.address());
  meet_it(stuck);
  for (const unsigned lane : {0, 1, 2}) {
    must(unlucky_.inject({.action = FaultAction::drop, .lane = lane}));
  }
  expect_it_to_be_waited_for();
}

TEST_F(ASlowPageUnderTheLock, DoesNotHideThatThePeerHasFallenSilentSince) {
  Endpoint stuck = unlucky_.connect(target_.address());
  meet_it(stuck);
  must(unlucky_.inject({.action = FaultAction::kill, .duration = 0us}));
  EXPECT_FALSE(unlucky_.completions().wait(1s));
  must(target_.inject({.action = FaultAction::drop}));
  EXPECT_EQ(next_completion(unlucky_.completions()).code, Errc::peer_failed);
  page_.open();
}

// The hellos of a reset are put off, so it dials some fifty times before it is closed.
TEST_F(ASlowPageUnderTheLock, KeepsNoConnectionWhoseDiallerHasGivenUp) {
  Endpoint stuck = unlucky_.connect(target_.address());
  meet_it(stuck);
  const auto sockets = [] {
    std::error_code gone;
    return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"),
                                 [&](const auto& each) { return each.is_socket(gone); });
  };
  const auto before = sockets();
  must(stuck.reset(Tag{}));
  EXPECT_EQ(next_completion(unlucky_.completions()).code, Errc::cancelled);
  EXPECT_FALSE(unlucky_.completions().wait(2s));
  stuck.close();
  // The last would time out after three seconds.
  for (const auto until = Clock::now() + 1500ms; sockets() > before + 4 && Clock::now() < until;) {
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_LE(sockets(), before + 4);
  page_.open();
}

TEST_F(ASlowPageUnderTheLock, HoldsUpNoSnapshotAndTakesNothingFromItsCounts) {
  Endpoint stuck = unlucky_.connect(target_.address());
  must(stuck.add(quick_.handle().at(kOtherCounter), 1, Tag{}));
  ASSERT_EQ(next_completion(unlucky_.completions()).code, Errc::ok);
  ASSERT_EQ(target_.snapshot().counters.applied_operations, 1U);
  meet_it(stuck);
  auto snapshot = std::async(std::launch::async, [&] { return target_.snapshot(); });
  const bool returned = snapshot.wait_for(5s) == std::future_status::ready;
  page_.open();
  EXPECT_TRUE(returned);
  const Snapshot meanwhile = snapshot.get();
  EXPECT_EQ(meanwhile.counters.applied_operations, 1U);
  EXPECT_EQ(meanwhile.origins.size(), 1U);
  EXPECT_EQ(next_completion(unlucky_.completions()).code, Errc::ok);
  EXPECT_EQ(target_.snapshot().counters.applied_operations, 3U);
}

TEST_F(ASlowPageUnderTheLock, DoesNotHideFromAResetThatThePeerHasFallenSilentSince) {
  Endpoint stuck = unlucky_.connect(target_.address());
  meet_it(stuck);
  must(stuck.reset(Tag{}));
  EXPECT_EQ(next_completion(unlucky_.completions()).code, Errc::cancelled);
  EXPECT_FALSE(unlucky_.completions().wait(1s));
  must(target_.inject({.action = FaultAction::drop}));
  EXPECT_EQ(next_completion(unlucky_.completions()).code, Errc::peer_failed);
}

// That copy is made without the lock, and the welcome waits for its end.
TEST_F(ASlowPage, InTheMiddleOfALargePutOnlyDelaysAReset) {
  const Region region = must(target_.register_region(page_.with_the_page_before()));
  Endpoint stuck = unlucky_.connect(target_.address());
  // After a large put, the next is read straight into its place.
  must(stuck.put(block_, quick_.handle().at(kSlot), Tag{}));
  ASSERT_EQ(next_completion(unlucky_.completions()).code, Errc::ok);
  page_.close();
  must(stuck.put(std::span(block_).first(8192), region.handle().at(0), Tag{}));
  await("a thread waits for the page", SlowPage::is_awaited);
  must(stuck.reset(Tag{}));
  EXPECT_EQ(next_completion(unlucky_.completions()).code, Errc::cancelled);
  const bool ended_early = unlucky_.completions().wait(3s).has_value();
  page_.open();
  ASSERT_FALSE(ended_early);
  EXPECT_EQ(next_completion(unlucky_.completions()).code, Errc::ok);
}

class ASlowPageOfAnotherRegion : public ASlowPage {
 protected:
  void expect_a_prompt_revocation() {
    await("a thread waits for the page", SlowPage::is_awaited);
    auto revocation = std::async(std::launch::async, [&] { quick_.revoke(); });
    const bool returned = revocation.wait_for(5s) == std::future_status::ready;
    page_.open();
    EXPECT_TRUE(returned);
  }

  Endpoint stuck_ = unlucky_.connect(target_.address());
};

TEST_F(ASlowPageOfAnotherRegion, DoesNotHoldUpTheRevocationOfOneThatTheSameBatchWrites) {
  page_.close();
  const std::array puts{Put{std::span(block_).first(8), quick_.handle().at(kSlot)},
                        Put{std::span(block_).first(8), slow_.handle().at(0)}};
  must(stuck_.put(puts, Tag{}));
  expect_a_prompt_revocation();
}

TEST_F(ASlowPageOfAnotherRegion, NorOfOneThatItsLargePutsWrite) {
  page_.close();
  const std::array puts{Put{std::span(block_).first(4096), quick_.handle().at(kSlot)},
                        Put{std::span(block_).first(4096), slow_.handle().at(0)}};
  must(stuck_.put(puts, Tag{}));
  expect_a_prompt_revocation();
}

TEST_F(ASlowPageOfAnotherRegion, NorOfOneThatIsReadWithIt) {
  std::vector<std::byte> other(8);
  page_.close();
  must(stuck_.get(other, quick_.handle().at(kSlot)));
  must(stuck_.get(word_, slow_.handle().at(0), Tag{}));
  expect_a_prompt_revocation();
  std::ignore = next_completion(unlucky_.completions());
}

TEST_F(ASlowPageOfAnotherRegion, NorOfOneWhoseDoorbellIsDue) {
  page_.close();
  must(stuck_.add(quick_.handle().at(kCounter), 1));
  must(stuck_.put(std::span(block_).first(8), slow_.handle().at(0)));
  expect_a_prompt_revocation();
}

// The block's lanes have read their shares, and then find the session's lock taken.
TEST_F(ASlowPageOfAnotherRegion, NorOfOneThatOtherLanesAreWriting) {
  for (int round = 0; round < 5 && !HasFailure(); ++round) {
    quick_ = must(target_.register_region(memory_));
    must(stuck_.reset());
    must(stuck_.put(block_, quick_.handle().at(kSlot), Tag{}));
    ASSERT_EQ(next_completion(unlucky_.completions()).code, Errc::ok);
    page_.close();
    must(stuck_.put(std::span(block_).first(kBlockBytes / 2), quick_.handle().at(kSlot)));
    must(stuck_.put(std::span(block_).first(8), slow_.handle().at(0)));
    must(stuck_.put(std::span(block_).subspan(kBlockBytes / 2),
                    quick_.handle().at(kSlot + kBlockBytes / 2), Tag{}));
    expect_a_prompt_revocation();
    std::ignore = next_completion(unlucky_.completions());
  }
}

// Both operations wait for the handshake, and so come in one read.
TEST_F(ASlowPage, ThatTheNextPutMeetsDoesNotKeepTheWaiterOfACounterAsleep) {
  for (const bool same_region : {false, true}) {
    const auto counter = page_.with_the_page_before().first(8);
    std::ranges::fill(counter, std::byte{0});
    const Region region =
        must(target_.register_region(same_region ? page_.with_the_page_before() : counter));
    auto waiter = std::async(std::launch::async, [&] { return region.wait_until(0, 1, 60s); });
    std::this_thread::sleep_for(50ms);
    Endpoint stuck = unlucky_.connect(target_.address());
    page_.close();
    must(stuck.add(region.handle().at(0), 1));
    must(stuck.put(std::span(block_).first(8),
                   same_region ? region.handle().at(4096) : slow_.handle().at(0), Tag{}));
    await("a thread waits for the page", SlowPage::is_awaited);
    const bool woke = waiter.wait_for(5s) == std::future_status::ready;
    page_.open();
    EXPECT_TRUE(woke) << same_region;
    EXPECT_EQ(next_completion(unlucky_.completions()).code, Errc::ok);
  }
}

/// The page is the origin's own, and no other lane can ask the peer meanwhile.
class ASlowPageOnTheOnlyLane : public ASlowPage {
 protected:
  void SetUp() override {
    must(endpoint_.ping(Tag{}));
    ASSERT_EQ(next_completion(origin_.completions()).code, Errc::ok);
    page_.close();
  }
  void expect_it_to_be_waited_for() {
    await("a thread waits for the page", SlowPage::is_awaited);
    std::this_thread::sleep_for(2500ms);
    page_.open();
    EXPECT_EQ(next_completion(origin_.completions()).code, Errc::ok);
  }

  Node peer_ = must(Node::start({.lanes = {{"127.0.0.1:0"}}}));
  Region region_ = must(peer_.register_region(memory_));
  Node origin_ = must(Node::start({.lanes = {{"127.0.0.1:0"}}}));
  Endpoint endpoint_ = origin_.connect(peer_.address());
};

TEST_F(ASlowPageOnTheOnlyLane, ThatAGetFillsIsNotHeldAgainstThePeer) {
  must(endpoint_.get(page_.bytes().first(64), region_.handle().at(0), Tag{}));
  expect_it_to_be_waited_for();
}

TEST_F(ASlowPageOnTheOnlyLane, NorOneThatAPutIsReadFrom) {
  const std::array puts{Put{std::span(block_).first(kBlockBytes / 2), region_.handle().at(0)},
                        Put{page_.bytes(), region_.handle().at(kBlockBytes / 2)}};
  must(endpoint_.put(puts, Tag{}));
  expect_it_to_be_waited_for();
}

TEST_F(ASlowPageOnTheOnlyLane, DoesNotHideThatThePeerHasFallenSilentSince) {
  must(endpoint_.get(page_.bytes().first(64), region_.handle().at(0)));
  await("a thread waits for the page", SlowPage::is_awaited);
  must(peer_.inject({.action = FaultAction::drop}));
  must(endpoint_.ping(Tag{}));
  std::this_thread::sleep_for(500ms);
  page_.open();
  EXPECT_EQ(next_completion(origin_.completions()).code, Errc::peer_failed);
}

class ASlowPageOnTheOnlyThread : public ASlowPage {
 protected:
  ASlowPageOnTheOnlyThread() : ASlowPage(1) {}

  /// For longer than a peer may be silent.
  void keep_handing_off(Endpoint& endpoint) {
    const std::uint64_t before = handoffs();
    std::uint64_t sent = 0;
    for (const auto until = Clock::now() + 2500ms; Clock::now() < until; ++sent) {
      ASSERT_EQ(hand_off(endpoint), Errc::ok);
    }
    EXPECT_EQ(handoffs(), before + sent);
  }
};

TEST_F(ASlowPageOnTheOnlyThread, FailsNoOtherPeerThoughACrowdWritesToIt) {
  constexpr int kCrowd = 24;
  Endpoint established = others_.connect(target_.address());
  ASSERT_EQ(hand_off(established), Errc::ok);
  page_.close();
  std::vector<Endpoint> crowd;
  for (int count = 0; count < kCrowd; ++count) {
    crowd.push_back(unlucky_.connect(target_.address()));
    must(crowd.back().put(std::span(block_).first(8), slow_.handle().at(8 * count)));
  }
  await("a thread waits for the page", SlowPage::is_awaited);
  keep_handing_off(established);
  Endpoint fresh = others_.connect(target_.address());
  EXPECT_EQ(hand_off(fresh), Errc::ok);

  page_.open();
  for (Endpoint& each : crowd) {
    must(each.reset(Tag{}));
    EXPECT_EQ(next_completion(unlucky_.completions()).code, Errc::ok);
  }
}

using ASlowPageOnTheOnlyThreadTimed = ASlowPageOnTheOnlyThread;

TEST_F(ASlowPageOnTheOnlyThreadTimed, FailsNoOtherPeerThoughHundredsWaitForIt) {
  constexpr int kCrowd = 270;
  // Under a sanitizer threads start too slowly for all at once. That is what is left of the bug.
  const int at_once = heap_is_a_sanitizers() ? 10 : kCrowd;
  const LaneAddress lane = target_.address().lanes.front();
  std::vector<Endpoint> crowd;
  for (int count = 0; count < kCrowd; ++count) {
    must(crowd.emplace_back(unlucky_.connect({{lane, lane}})).ping(Tag{}));
    ASSERT_EQ(next_completion(unlucky_.completions()).code, Errc::ok);
  }
  Endpoint bystander = others_.connect(target_.address());
  Errc outcome = Errc::ok;
  page_.close();
  for (int count = 0; count < kCrowd && outcome == Errc::ok;) {
    must(crowd[count].put(std::span(block_).first(8), slow_.handle().at(8 * count)));
    if (++count % at_once != 0) continue;
    await("they have met the page", [&] {
      outcome = hand_off(bystander);
      return outcome != Errc::ok || SlowPage::waiting() >= count;
    });
  }
  page_.open();
  EXPECT_EQ(outcome, Errc::ok);
}

// Expected to fail. Each run that waits takes a thread. This is what the 4,097th would meet.
TEST_F(ASlowPageOnTheOnlyThread, KnownIssueFailsOtherPeersIfNoMoreThreadsCanBeStarted) {
  Endpoint stuck = unlucky_.connect(target_.address());
  Endpoint bystander = others_.connect(target_.address());
  ASSERT_EQ(hand_off(bystander), Errc::ok);
  const NoStacks shortage;
  page_.close();
  must(stuck.put(std::span(block_).first(8), slow_.handle().at(0)));
  await("a thread waits for the page", SlowPage::is_awaited);
  const Errc outcome = hand_off(bystander);
  page_.open();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, Errc::ok), "outcome");
}

// Here the node with the page is the origin. A small put is read under the endpoint's lock.
TEST_F(ASlowPageOnTheOnlyThread, ThatIsAnOriginsOwnBufferOnlyDelaysTheEndpointsThatUseIt) {
  std::vector<std::byte> theirs = pattern(3 * 4096, 2);
  const std::vector<std::byte> original = theirs;
  const Region region = must(unlucky_.register_region(theirs));
  Endpoint established = others_.connect(target_.address());
  Endpoint small = target_.connect(unlucky_.address());
  Endpoint large = target_.connect(unlucky_.address());
  Endpoint reader = target_.connect(unlucky_.address());
  Endpoint own = target_.connect(others_.address());
  const auto source = page_.bytes().first(3000);
  std::ranges::fill(source, std::byte{7});

  page_.close();
  must(small.put(source.first(8), region.handle().at(0), Tag{}));
  must(large.put(source, region.handle().at(4096), Tag{}));
  must(reader.get(page_.bytes().last(8), region.handle().at(8192), Tag{}));
  await("a thread waits for the page", SlowPage::is_awaited);
  keep_handing_off(established);
  ASSERT_FALSE(HasFailure());
  must(own.ping(Tag{1}));
  const Completion pinged = next_completion(target_.completions());
  EXPECT_TRUE(pinged.ok() && pinged.tag == 1);

  page_.open();
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(next_completion(target_.completions()).code, Errc::ok);
  }
  EXPECT_TRUE(same(std::span(theirs).first(8), source.first(8)));
  EXPECT_TRUE(same(std::span(theirs).subspan(4096, source.size()), source));
  EXPECT_TRUE(same(page_.bytes().last(8), std::span(original).subspan(8192, 8)));
}

}  // namespace
}  // namespace stile::test
