// Promise 10: bits that flip on the way, past TCP's checksum, cost a connection and nothing else.
#include <gmock/gmock.h>

#include <deque>
#include <mutex>
#include <random>

#include "lanes/handshake.hpp"
#include "support/forwarder.hpp"
#include "support/pair.hpp"
#include "support/restless_memory.hpp"

// Null unless ThreadSanitizer is linked in.
extern "C" [[gnu::weak]] void AnnotateBenignRaceSized(const char* file, int line,
                                                      const volatile void* start, std::size_t bytes,
                                                      const char* why);

namespace stile::test {
namespace {

using Passage = Forwarder::Passage;

std::uint64_t damaged(const Node& node) {
  return node.snapshot().counters.damaged_connections;
}

/// Flips one bit, on the first connection to get that far.
class Flip {
 public:
  void arm(bool outward, std::uint64_t offset, unsigned bit) {
    const std::lock_guard lock(mutex_);
    outward_ = outward;
    offset_ = offset;
    bit_ = bit;
    hit_.reset();
  }

  /// The connection that was hit, if any.
  std::optional<std::uint64_t> disarm() {
    const std::lock_guard lock(mutex_);
    offset_ = UINT64_MAX;
    return hit_;
  }

  void operator()(const Passage& passage) {
    const std::lock_guard lock(mutex_);
    if (hit_ || passage.outward != outward_ || offset_ < passage.offset ||
        offset_ - passage.offset >= passage.bytes.size()) {
      return;
    }
    passage.bytes[offset_ - passage.offset] ^= std::byte{1} << bit_;
    hit_ = passage.connection;
  }

 private:
  std::mutex mutex_;
  bool outward_ = false;
  std::uint64_t offset_ = UINT64_MAX;
  unsigned bit_ = 0;
  std::optional<std::uint64_t> hit_;
};

class Damage : public testing::Test {
 protected:
  static constexpr std::size_t kFlag = 128;
  static constexpr std::size_t kBlock = 1024;

  /// Every kind of operation and of answer, on an endpoint of its own. Says whether a bit flipped.
  bool exchange(std::size_t block_bytes) {
    const std::vector<std::byte> block = pattern(block_bytes, ++rounds);
    const ConstBytes flag = std::as_bytes(std::span(&rounds, 1));
    std::array<std::byte, 24> got{};
    const RegionHandle to = region.handle();
    Endpoint peer = origin.connect({{{relay.front()}}});
    must(peer.put(block, to.at(kBlock)));
    must(peer.put(flag, to.at(kFlag)));
    peer.fence();
    must(peer.fetch_add(to.at(kCounter), 1, Tag{}));
    must(peer.get(got, to.at(kBlock), Tag{}));

    const Completion fetch = next_completion(origin.completions());
    EXPECT_EQ(fetch.code, Errc::ok);
    EXPECT_EQ(fetch.value, rounds - 1);
    EXPECT_EQ(next_completion(origin.completions()).code, Errc::ok);
    EXPECT_TRUE(same(got, ConstBytes(block).first(got.size())));
    const auto hit = flip.disarm();
    if (hit) await("the damaged connection to end", [&] { return relay.has_ended(*hit); });

    std::ranges::copy(flag, &expected[kCounter]);
    std::ranges::copy(flag, &expected[kFlag]);
    std::ranges::copy(block, &expected[kBlock]);
    EXPECT_TRUE(must(region.wait_until(kCounter, rounds, 0s)));
    EXPECT_TRUE(same(memory, expected));
    return hit.has_value();
  }

  /// Up to the end of the stream. Says how many it flipped.
  std::uint64_t flip_in_turn(bool outward, unsigned bit, std::size_t block_bytes,
                             std::uint64_t stride) {
    for (std::uint64_t flips = 0;; ++flips) {
      SCOPED_TRACE(testing::Message() << "outward " << outward << ", byte " << flips * stride);
      flip.arm(outward, flips * stride, bit);
      if (!exchange(block_bytes) || HasFailure()) return flips;
    }
  }

  std::vector<std::byte> memory = std::vector<std::byte>(64 * kKiB);
  std::vector<std::byte> expected = memory;
  std::uint64_t rounds = 0;
  Flip flip;
  Node target = must(Node::start({}));
  Node origin = must(Node::start({}));
  Region region = must(target.register_region(memory));
  Forwarder relay{target.address().lanes[0].socket, std::ref(flip)};
};

class DamageToBit : public Damage, public testing::WithParamInterface<unsigned> {};

TEST_P(DamageToBit, OfAnyByteOfASmallExchangeEitherWayGoesUnnoticedByTheCaller) {
  constexpr std::size_t kSmallestBulkPut = 2 * kKiB + 1;
  const std::uint64_t outward = flip_in_turn(true, GetParam(), kSmallestBulkPut, 1);
  const std::uint64_t back = flip_in_turn(false, GetParam(), kSmallestBulkPut, 1);
  EXPECT_GT(outward, kSmallestBulkPut);
  EXPECT_GT(back, 400U);
  // A few look like a stranger's greeting, and a slow connection may be replaced before it is read.
  EXPECT_THAT(damaged(target), testing::AllOf(testing::Gt(outward * 9 / 10), testing::Le(outward)));
  EXPECT_THAT(damaged(origin), testing::AllOf(testing::Gt(back * 9 / 10), testing::Le(back)));
}

INSTANTIATE_TEST_SUITE_P(Every, DamageToBit, testing::Range(0U, 8U));

TEST_F(Damage, ToALongPutGoesUnnoticedByTheCaller) {
  constexpr std::size_t kBlockBytes = 60 * kKiB;
  constexpr std::uint64_t kStride = 127;
  EXPECT_GT(flip_in_turn(true, 3, kBlockBytes, kStride), kBlockBytes / kStride);
  const Snapshot seen = target.snapshot();
  EXPECT_GT(seen.counters.damaged_connections, kBlockBytes / kStride * 9 / 10);
  EXPECT_GT(seen.lanes[0].changes[static_cast<std::size_t>(LaneEvent::damaged)],
            kBlockBytes / kStride * 9 / 10);
}

TEST_F(Damage, IsLoggedAsAWarningByTheEndThatFindsIt) {
  std::mutex mutex;
  std::string warnings;
  const auto log_of = [&](Node& node) {
    return must(LaneLog::start(node, {.level = LogLevel::warning, .sink = [&](auto, auto line) {
                                        const std::lock_guard lock(mutex);
                                        (warnings += line) += '\n';
                                      }}));
  };
  const std::array logs{log_of(origin), log_of(target)};
  const auto expect_line = [&](std::string_view way, const SocketAddress& peer) {
    const std::string line = "lane 0 " + std::string(way) + " " + peer.to_string() + ": damaged";
    await(line, [&] {
      const std::lock_guard lock(mutex);
      return warnings.find(line) != std::string::npos;
    });
  };
  flip.arm(true, 3000, 0);
  ASSERT_TRUE(exchange(4 * kKiB));
  expect_line("from", origin.address().lanes[0].socket);
  // Before its verdict the other end has not shown the key, and damage is only counted.
  using lanes::Handshake;
  constexpr std::size_t kAdmission = sizeof(Handshake::Challenge) + sizeof(Handshake::Verdict);
  static_assert(kAdmission > 200);
  flip.arm(false, 200, 0);
  ASSERT_TRUE(exchange(4 * kKiB));
  await("it to be counted", [&] { return damaged(origin) > 0; });
  EXPECT_EQ(origin.snapshot().lanes[0].changes[static_cast<std::size_t>(LaneEvent::damaged)], 0U);
  flip.arm(false, kAdmission + 20, 0);
  ASSERT_TRUE(exchange(4 * kKiB));
  expect_line("to", relay.front());
}

// Until a sound opening has shown the key, any stranger could have sent the wrong checksum.
TEST_F(Damage, ToAHandshakeIsToldAsSuchOnceItsOpeningHasVouchedForIt) {
  using lanes::Handshake;
  const auto told = [&](LaneEvent event) {
    return target.snapshot().lanes[0].changes[static_cast<std::size_t>(event)];
  };
  const auto flip_at = [&](std::uint64_t offset) {
    const std::uint64_t before = damaged(target);
    await("the flipped bit to be found", [&] {
      flip.arm(true, offset, 0);
      EXPECT_TRUE(exchange(kKiB));
      return damaged(target) > before;
    });
  };
  constexpr std::uint64_t kShare = sizeof(Handshake::Opening);
  flip_at(kShare);
  flip_at(kShare + sizeof(Handshake::Share));
  const std::uint64_t vouched_for = damaged(target);
  EXPECT_EQ(told(LaneEvent::damaged), vouched_for);
  EXPECT_EQ(told(LaneEvent::refused), 0U);

  flip_at(offsetof(Handshake::Opening, nonce));
  EXPECT_EQ(told(LaneEvent::damaged), vouched_for);
  EXPECT_EQ(told(LaneEvent::refused), damaged(target) - vouched_for);
}

// The overlap makes a check of what has landed, as opposed to what arrived, fail at random.
TEST(NoDamage, IsSeenInPutsThatOverlapOrMemoryThatChangesUnderGets) {
  constexpr std::size_t kRounds = 100;
  const std::array blocks{pattern(kMiB, 1), pattern(kMiB, 2)};
  std::vector<std::byte> memory(kMiB + kRounds);
  std::vector<std::byte> copies(kRounds * kPieceBytes);
  if (AnnotateBenignRaceSized != nullptr) {
    AnnotateBenignRaceSized(__FILE__, __LINE__, memory.data(), memory.size(), "unfenced");
  }
  Node target = must(Node::start({}));
  Node origin = must(Node::start({}));
  const Region region = must(target.register_region(memory));
  Endpoint peer = origin.connect(target.address());
  for (std::size_t round = 0; round < kRounds; ++round) {
    must(peer.put(blocks[round % 2], region.handle().at(round)));
    must(peer.get(std::span(copies).subspan(round * kPieceBytes, kPieceBytes),
                  region.handle().at(0)));
  }
  must(peer.flush(Tag{}));
  ASSERT_EQ(next_completion(origin.completions()).code, Errc::ok);
  EXPECT_EQ(damaged(target), 0U);
  EXPECT_EQ(damaged(origin), 0U);
}

// The stalled lane's socket is full in mid-chunk when a twin gives the buffer back.
TEST(NoDamage, IsSeenWhenAStalledLaneFinishesAFrameWhoseBufferHasGoneBack) {
  Pair pair;
  pair.use_lanes();
  const Bytes block = pair.block(32 * kMiB, 1);
  for (std::uint64_t round = 1; round <= 5; ++round) {
    must(pair.origin.inject({.action = FaultAction::stall, .lane = 1, .after_bytes = 999}));
    pair.hand_off(block, kSlot, Tag{});
    ASSERT_EQ(pair.next().code, Errc::ok);
    ASSERT_TRUE(pair.target.holds(kSlot, block));
    fill_pattern(block, round + 1);
    pair.origin.clear_faults();
    pair.use_lanes();
  }
  EXPECT_EQ(pair.target.counters().damaged_connections, 0U);
}

// Each put is one piece, which can break its seal only the first time that it is sent.
TEST(ABufferThatKeepsChanging, IsReissuedFromASnapshotAndCostsOneConnectionAtMost) {
  const RestlessMemory source(kPieceBytes);
  std::vector<std::byte> memory(kPieceBytes);
  Node target = must(Node::start({}));
  Node origin = must(Node::start({}));
  const Region region = must(target.register_region(memory));
  Endpoint peer = origin.connect(target.address());
  // A put is spoilt only if the writer runs beside the sender. Every put is judged, spoilt or not.
  const auto give_up_at = Clock::now() + kPatience;
  for (std::uint64_t puts = 1; puts <= 200 || damaged(target) == 0; ++puts) {
    ASSERT_LT(Clock::now(), give_up_at) << "the writer never ran beside the sender";
    must(peer.put(source.all(), region.handle().at(0), Tag{}));
    ASSERT_EQ(next_completion(origin.completions()).code, Errc::ok);
    ASSERT_LE(damaged(target), puts);
  }
}

// The reply is one chunk, and takes three seconds. None of it is passed on until all has come.
TEST(AReplyThatTricklesIn, KeepsItsEndpointAlivePastTheDeadline) {
  constexpr std::size_t kPassageBytes = kKiB;
  std::vector<std::byte> memory = pattern(23 * kPassageBytes, 1);
  std::vector<std::byte> got(memory.size());
  Node target = must(Node::start({.lanes = {{.listen = "127.0.0.1:0"}}}));
  Node origin = must(Node::start({}));
  const Region region = must(target.register_region(memory));
  std::optional<std::uint64_t> slow;
  const Forwarder relay(
      target.address().lanes[0].socket,
      [&](const Passage& passage) {
        if (passage.outward) return;
        if (slow && relay.has_ended(*slow)) slow.reset();
        if (!slow && passage.bytes.size() == kPassageBytes) slow = passage.connection;
        if (slow == passage.connection) {
          std::this_thread::sleep_for(130ms);
        } else if (slow) {
          passage.bytes[0] ^= std::byte{1};  // So that no other connection can answer instead.
        }
      },
      kPassageBytes);
  Endpoint peer = origin.connect({{{relay.front()}}});
  const auto began = std::chrono::steady_clock::now();
  must(peer.get(got, region.handle().at(0), Tag{}));
  ASSERT_EQ(next_completion(origin.completions()).code, Errc::ok);
  EXPECT_TRUE(same(got, memory));
  EXPECT_GT(std::chrono::steady_clock::now() - began, 2s) << "it went round the relay";
}

TEST(Trains, ArriveWholeWhileEveryLaneFlipsBitsBothWays) {
  constexpr std::size_t kBlockBytes = 512 * kKiB;
  constexpr std::uint64_t kBlocks = 64;
  std::vector<std::byte> memory(kSlot + kBlocks * kBlockBytes);
  const std::vector<std::byte> source = pattern(kBlocks * kBlockBytes, 1);
  Node target = must(Node::start({}));
  Node origin = must(Node::start({}));
  const Region region = must(target.register_region(memory));

  std::deque<Forwarder> relays;
  Address front;
  for (const LaneAddress& lane : target.address().lanes) {
    auto flip = [random = std::mt19937_64(relays.size())](const Passage& passage) mutable {
      const std::uint64_t at = random() % (passage.outward ? kMiB : 4 * kKiB);
      if (at < passage.bytes.size()) passage.bytes[at] ^= std::byte{1} << random() % 8;
    };
    front.lanes.push_back({relays.emplace_back(lane.socket, flip).front(), lane.fallback});
  }
  Endpoint peer = origin.connect(front);
  for (std::size_t at = 0; at < source.size(); at += kBlockBytes) {
    must(peer.put(ConstBytes(source).subspan(at, kBlockBytes), region.handle().at(kSlot + at)));
    peer.fence();
    must(peer.fetch_add(region.handle().at(kCounter), 1, Tag{}));
  }
  for (std::uint64_t block = 0; block < kBlocks; ++block) {
    ASSERT_TRUE(must(region.wait_until(kCounter, block + 1, kPatience)));
    ASSERT_TRUE(same(ConstBytes(memory).subspan(kSlot + block * kBlockBytes, kBlockBytes),
                     ConstBytes(source).subspan(block * kBlockBytes, kBlockBytes)));
    const Completion done = next_completion(origin.completions());
    ASSERT_EQ(done.code, Errc::ok);
    ASSERT_EQ(done.value, block);
  }
  EXPECT_TRUE(untouched(ConstBytes(memory).subspan(8, kSlot - 8)));
  EXPECT_GT(damaged(target), 0U);
}

}  // namespace
}  // namespace stile::test
