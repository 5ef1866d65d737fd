// Attacks on a node's descriptors and memory. The attacker shares the victim's
// process, so the limits below count what both hold.
#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <sys/resource.h>

#include <deque>
#include <filesystem>

#include "hostile/victim.hpp"
#include "lanes/socket.hpp"
#include "support/descriptors.hpp"

namespace stile::test {
namespace {

using namespace protocol;
using wire::Opcode;

constexpr std::int64_t kMiB = 1 << 20;

/// A node reads the limit when it starts, so this is set up before the Victim is.
template <rlim_t kLimit>
class DescriptorLimit {
 protected:
  DescriptorLimit() {
    ::getrlimit(RLIMIT_NOFILE, &before_);
    granted = limit_descriptors(kLimit);
  }
  ~DescriptorLimit() { ::setrlimit(RLIMIT_NOFILE, &before_); }

  bool limit_descriptors(rlim_t count) {
    const rlimit limit{count, before_.rlim_max};
    return ::setrlimit(RLIMIT_NOFILE, &limit) == 0;
  }

  bool granted = false;

 private:
  rlimit before_{};
};

class HalfOpen : protected DescriptorLimit<12'000>, public Victim {};

TEST_F(HalfOpen, FiveThousandConnectionsHoldLittleStopNobodyAndAreLetGo) {
  constexpr std::size_t kConnections = 5000;
  if (!granted) GTEST_SKIP() << "the hard limit on descriptors is below 12,000";
  auto regular = honest.connect(victim.address());
  expect_handoffs_work(regular);
  const std::int64_t heap_before = heap_bytes();

  std::deque<RawPeer> strangers;
  for (std::size_t count = 1; count <= kConnections; ++count) {
    RawPeer& stranger = strangers.emplace_back(port(count % 4));
    if (count % 3 == 0) stranger.send(bytes_of(lanes::Handshake::Opening{}.magic));
    if (count % 1000 != 0) continue;
    EXPECT_LT(heap_bytes() - heap_before, 16 * kMiB);
    expect_handoffs_work(regular);
    expect_a_newcomer_is_served();
  }
  for (RawPeer& stranger : strangers) stranger.receive_to_end();
  strangers.clear();
  EXPECT_GE(refused(), kConnections);
  const std::ptrdiff_t threads =
      victim.snapshot().io_threads_started + honest.snapshot().io_threads_started;
  EXPECT_LT(open_descriptors() - 3 * threads, 180);
  EXPECT_EQ(changed_bytes(), 0U);
}

class FewDescriptors : protected DescriptorLimit<256>, public Victim {};

TEST_F(FewDescriptors, StrangersNeverGetMoreThanHalf) {
  constexpr std::ptrdiff_t kConnections = 600;
  // The attacker's own descriptors are not to count against the victim.
  if (!limit_descriptors(1024)) GTEST_SKIP() << "the hard limit on descriptors is below 1,024";
  const std::ptrdiff_t before = open_descriptors();
  std::deque<RawPeer> strangers;
  for (std::ptrdiff_t count = 1; count <= kConnections; ++count) {
    std::byte accepted{};
    ASSERT_TRUE(strangers.emplace_back(port(count % 4)).receive({&accepted, 1}));
    if (count % 50 != 0) continue;
    const std::ptrdiff_t taken = open_descriptors() - before - count;
    // Each further I/O thread has three. And each, one that it may be in the middle of closing.
    const Snapshot snapshot = victim.snapshot();
    EXPECT_LE(taken, 128 + 4 * std::ptrdiff_t{snapshot.io_threads_started} - 3);
    EXPECT_LE(snapshot.io_threads, 8U);
  }
  expect_a_newcomer_is_served();
}

TEST_F(FewDescriptors, AStrangerHasGoneBeforeAnotherTakesItsPlace) {
  constexpr std::ptrdiff_t kPlaces = 32;
  std::deque<RawPeer> crowd;
  while (std::ssize(crowd) < 4 * kPlaces) crowd.emplace_back(port());
  for (std::ptrdiff_t accepted = 0; RawPeer & stranger : crowd) {
    std::byte challenge{};
    ASSERT_TRUE(stranger.receive({&challenge, 1}));
    const auto staying = ++accepted - std::ranges::count_if(crowd, &RawPeer::was_hung_up_on);
    // Each thread may be in the middle of closing one.
    ASSERT_LE(staying, kPlaces + std::ptrdiff_t{victim.snapshot().io_threads_started});
  }
}

TEST_F(FewDescriptors, ACrowdPushesNobodyOutBeforeItHasHadTimeToSayHello) {
  const auto began = std::chrono::steady_clock::now();
  RawPeer first(port());
  std::deque<RawPeer> crowd;
  while (crowd.size() < 40) crowd.emplace_back(port());  // A lane has room for 32.
  first.receive_to_end();
  EXPECT_GE(std::chrono::steady_clock::now() - began, std::chrono::milliseconds(100));
}

TEST_F(FewDescriptors, RunningOutIsAnErrorThatSparesOldPeersAndPasses) {
  auto regular = honest.connect(victim.address());
  expect_handoffs_work(regular);
  expect_a_newcomer_is_served();
  ASSERT_TRUE(eventually([&] {
    return std::ranges::count(victim.snapshot().origins, 0U, &OriginSnapshot::connections) == 1;
  }));
  RawPeer waiting;

  ASSERT_TRUE(limit_descriptors(0));
  waiting.connect(port());
  const std::clock_t cpu_before = std::clock();
  auto newcomer = honest.connect(victim.address());
  const Status issued = newcomer.add(bait.handle().at(0), 1, Tag{});
  const auto outcome = honest.completions().wait(std::chrono::minutes(1));
  const std::clock_t cpu_used = std::clock() - cpu_before;
  const auto another_node = Node::start({});
  expect_handoffs_work(regular);
  ASSERT_TRUE(limit_descriptors(256));

  ASSERT_THAT(issued, Succeeds());
  EXPECT_EQ(outcome.value().code, Errc::peer_failed);
  EXPECT_THAT(std::string(newcomer.error()->message()), testing::HasSubstr("Too many open files"));
  EXPECT_THAT(another_node, FailsWith(Errc::system, "Too many open files"));
  EXPECT_LT(cpu_used, CLOCKS_PER_SEC) << "something spun for those two seconds";
  EXPECT_TRUE(waiting.shake_hands(key));
  ASSERT_THAT(newcomer.reset(), Succeeds());
  expect_handoffs_work(newcomer);
}

class Flood : protected DescriptorLimit<256>, public Victim {};

TEST_F(Flood, FromOneAddressPushesOutNobodyFromAnother) {
  const SocketAddress elsewhere = SocketAddress::resolve("127.0.0.2:0").value();
  const lanes::Socket distant = lanes::Socket::dial(elsewhere, port()).value();
  ASSERT_TRUE(eventually([&] { return distant.unread_bytes() > 0; }));
  std::deque<RawPeer> crowd;
  while (crowd.size() < 40) crowd.emplace_back(port());  // A lane has room for 32.
  crowd.front().receive_to_end();
  EXPECT_EQ(distant.discard().error, 0);
  EXPECT_EQ(distant.discard().error, 0) << "it was hung up on";
}

/// The handshake's first step, after which a distant peer is silent for a round trip.
void send_opening(RawPeer& peer, const ClusterKey& key) {
  const lanes::Credentials credentials{.key = key};
  peer.send(lanes::Handshake(lanes::Handshake::Role::dialler, credentials).output());
  std::array<std::byte, sizeof(lanes::Handshake::Opening) + sizeof(lanes::Handshake::Share)> said;
  EXPECT_TRUE(peer.receive(said));
}

TEST_F(Flood, PushesOutNoMemberAtItsOwnAddressWhoseOpeningHasCome) {
  RawPeer distant(port());
  send_opening(distant, key);
  RawPeer keyless(port());
  send_opening(keyless, ClusterKey::generate());
  std::deque<RawPeer> crowd;
  while (crowd.size() < 40) crowd.emplace_back(port());  // A lane has room for 32.
  keyless.receive_to_end();
  crowd.front().receive_to_end();
  EXPECT_FALSE(distant.was_hung_up_on());
}

class LongFlood : public Flood {
 protected:
  /// Enough have been turned away for the listener to call it a flood. A lane has room for 32.
  void SetUp() override {
    // The attacker's own descriptors are not to count against the victim.
    if (!limit_descriptors(1024)) GTEST_SKIP() << "the hard limit on descriptors is below 1,024";
    std::deque<RawPeer> crowd;
    while (crowd.size() < 200) crowd.emplace_back(port());
    crowd[150].receive_to_end();
  }
};

using LongFloodTimed = LongFlood;

TEST_F(LongFloodTimed, GivesALongRoundTripToEachOfAMembersBurst) {
  std::deque<RawPeer> burst;
  while (burst.size() < 24) send_opening(burst.emplace_back(port()), key);
  std::deque<RawPeer> crowd;
  while (crowd.size() < 16) crowd.emplace_back(port());
  // There is no place for it until some have been turned away.
  std::byte challenge{};
  ASSERT_TRUE(crowd.back().receive({&challenge, 1}));
  EXPECT_EQ(std::ranges::count_if(burst, &RawPeer::was_hung_up_on), 0);
}

// With half a second for each, the backlog would take 12 s.
TEST_F(LongFlood, ButNotToReplaysForLong) {
  const lanes::Credentials credentials{.key = key};
  const lanes::Handshake overheard(lanes::Handshake::Role::dialler, credentials);
  std::deque<RawPeer> replays;
  while (replays.size() < 600) replays.emplace_back(port()).send(overheard.output());
  const auto began = std::chrono::steady_clock::now();
  std::byte challenge{};
  EXPECT_TRUE(RawPeer(port()).receive({&challenge, 1}));
  EXPECT_LT(std::chrono::steady_clock::now() - began, std::chrono::seconds(6));
}

// Each of its addresses has few places. If they were spared for that, the backlog would move at
// half the pace that the listener reckons with.
TEST_F(LongFlood, FromManyAddressesIsNotSparedForThat) {
  const auto began = std::chrono::steady_clock::now();
  std::deque<RawPeer> crowd;
  while (crowd.size() < 400) {
    const std::string from = "127.0.1." + std::to_string(1 + crowd.size() % 200) + ":0";
    crowd.emplace_back().connect(port(), SocketAddress::resolve(from).value());
  }
  for (std::size_t at = 0; at < 64; ++at) crowd[at].receive_to_end();
  EXPECT_LT(std::chrono::steady_clock::now() - began, std::chrono::milliseconds(2900));
}

class FloodOfEightPlaces : protected DescriptorLimit<64>, public Victim {};

TEST_F(FloodOfEightPlaces, PushesOutNoMemberWhoseOpeningHasCome) {
  // The attacker's own descriptors are not to count against the victim.
  ASSERT_TRUE(limit_descriptors(256));
  RawPeer distant(port());
  send_opening(distant, key);
  std::deque<RawPeer> crowd;
  while (crowd.size() < 12) crowd.emplace_back(port());
  crowd.front().receive_to_end();
  EXPECT_FALSE(distant.was_hung_up_on());
}

/// Half of the limit is for strangers, and eight lanes share that.
class FloodOfOnePlace : protected DescriptorLimit<31>, public testing::Test {};

// Expected to fail. The only place is not given to a handshake that may stand still.
TEST_F(FloodOfOnePlace, KnownIssuePushesOutAMemberWhoseOpeningHasCome) {
  const ClusterKey key = ClusterKey::generate();
  Config config{.key = key};
  config.lanes.assign(8, config.lanes.front());
  const Node victim = Node::start(config).value();
  ASSERT_TRUE(limit_descriptors(256));
  const auto began = std::chrono::steady_clock::now();
  RawPeer distant(victim.address().lanes[0].socket);
  send_opening(distant, key);
  const RawPeer stranger(victim.address().lanes[0].socket);
  distant.receive_to_end();
  const auto kept_for = std::chrono::steady_clock::now() - began;
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(kept_for, std::chrono::seconds(3)), "kept_for");
}

class Greedy : public Victim {
 protected:
  /// A window's worth of one operation, starting at `first`.
  static ByteQueue window_of(const wire::Descriptor& operation, Sequence first, std::size_t count) {
    constexpr std::size_t kPerBundle = 16;
    const std::vector operations(kPerBundle, operation);
    ByteQueue frames;
    for (std::size_t done = 0; done + kPerBundle <= count; done += kPerBundle) {
      append_bundle(frames, {first + done, Sequence::first}, operations);
    }
    return frames;
  }

  /// Sends `attack` up to `times` times and reads nothing. Gives what the heap grew by.
  std::int64_t growth_from(RawPeer& peer, const ByteQueue& attack, int times = 1) {
    const std::int64_t before = heap_bytes();
    while (times-- > 0 && peer.send_until_stuck(attack.bytes()) == attack.size()) continue;
    return heap_bytes() - before;
  }
};

TEST_F(Greedy, APeerThatNeverReadsItsRepliesHoldsLittle) {
  // 4 GiB of replies, were they all composed.
  const wire::Descriptor get{.opcode = Opcode::get, .length = 64 << 10, .key = bait.handle().key};
  const ByteQueue gets = window_of(get, Sequence::first, wire::kWindowOperations);
  RawPeer peer = insider();
  EXPECT_LT(growth_from(peer, gets, 16), 4 * kMiB);
  EXPECT_GT(victim.snapshot().counters.applied_operations, 0U);
  EXPECT_EQ(refused(), 0U);
  expect_a_newcomer_is_served();
  EXPECT_EQ(changed_bytes(), 0U);
}

TEST_F(Greedy, APeerThatNeverReadsItsAcknowledgementsHoldsLittle) {
  // Gaps make each acknowledgement as long as one can be, and going one step at a
  // time keeps the target from answering many probes at once: 20 MB in all.
  RawPeer peer = insider();
  const std::int64_t before = heap_bytes();
  for (std::uint16_t step = 1; step <= 5000; ++step) {
    const auto distance = static_cast<std::uint16_t>(2 * step);
    const wire::Descriptor add{.opcode = Opcode::atomic,
                               .barrier_distance = distance,
                               .length = 8,
                               .key = bait.handle().key};
    ByteQueue frames;
    append_bundle(frames, {Sequence::first + distance, Sequence::first}, std::array{add});
    wire::append_frame(frames, wire::FrameType::probe, wire::Probe{Sequence::first});
    peer.send(frames.bytes());
    ASSERT_TRUE(bait.wait_until(0, step, std::chrono::minutes(1)).value());
  }
  EXPECT_LT(heap_bytes() - before, 4 * kMiB);
  expect_a_newcomer_is_served();
}

TEST_F(Greedy, APeerThatNeverReadsItsFetchedValuesHoldsLittle) {
  const wire::Descriptor fetch{.opcode = Opcode::fetch, .length = 8, .key = bait.handle().key};
  ByteQueue attack = window_of(fetch, Sequence::first, wire::kWindowOperations);
  for (int count = 0; count < 200'000; ++count) {
    wire::append_frame(attack, wire::FrameType::probe, wire::Probe{Sequence::first});
  }
  RawPeer peer = insider();
  EXPECT_LT(growth_from(peer, attack, 8), 8 * kMiB);
  EXPECT_TRUE(bait.wait_until(0, wire::kWindowOperations, std::chrono::minutes(1)).value());
  EXPECT_EQ(refused(), 0U);
  expect_a_newcomer_is_served();
  EXPECT_FALSE(bait.wait_until(0, wire::kWindowOperations + 1, {}).value()) << "applied twice";
}

TEST_F(Greedy, PeersThatLeaveTheirBarriersUnmetHoldABoundedAmountAndStopNobody) {
  // Operation 1 never comes, so each of these must wait for ever: 640 MiB in all.
  const ByteQueue early = window_of(put(64 << 10), Sequence::first + 1, 1024);
  std::deque<RawPeer> hoarders;
  std::int64_t growth = 0;
  for (std::size_t count = 0; count < 10; ++count) {
    const std::int64_t one = growth_from(hoarders.emplace_back(insider(count % 4)), early);
    EXPECT_LT(one, 60 * kMiB);
    growth += one;
  }
  EXPECT_LT(growth, 280 * kMiB);
  EXPECT_EQ(refused(), 0U);
  expect_a_newcomer_is_served();
  EXPECT_EQ(changed_bytes(), 0U);
}

}  // namespace
}  // namespace stile::test
