// An Unsealer, and streams that no Sealer wrote.
#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "lanes/sealed_pair.hpp"
#include "support/blocks.hpp"
#include "support/sealed_runs.hpp"

namespace stile::lanes {
namespace {

using test::kKiB;
using test::same;
using test::SealedRun;

class Unsealing : public testing::Test {
 protected:
  [[nodiscard]] Bytes part(std::size_t at, std::size_t size) const {
    return Bytes(source_).subspan(at, size);
  }

  /// Ten plain bytes, then chunks of 30 and 60.
  [[nodiscard]] SealedRun small_run() const {
    return {part(0, 10), {part(10, 30), part(40, 60)}, 5};
  }

  static Buffer stream_of(std::initializer_list<SealedRun> runs) {
    Buffer stream;
    for (const SealedRun& run : runs) run.append_to(stream);
    return stream;
  }

  static Transfer read(SealedPair& pair, MutableBytes into) {
    return pair.unsealer.read(*pair.receiving, {&into, 1});
  }

  const Buffer source_ = test::pattern(kMaxChunks * kMaxChunkBytes + 1, 1);
};

TEST_F(Unsealing, AStreamMayComeAByteAtATime) {
  SealedPair pair;
  const Buffer stream = stream_of({small_run(), {part(100, 7), {}}, {{}, {part(107, 1)}, 63}});
  Buffer into(200);
  std::size_t count = 0;
  for (const std::byte& byte : stream) {
    pair.deposit({&byte, 1});
    const Transfer got = read(pair, MutableBytes(into).subspan(count));
    ASSERT_EQ(got.error, 0);
    count += got.bytes;
    EXPECT_TRUE(pair.unsealer.take_activity());
    EXPECT_FALSE(pair.unsealer.take_activity());
    EXPECT_FALSE(pair.unsealer.has_unread_bytes());
    pair.unsealer.trim();
  }
  EXPECT_TRUE(same(Bytes(into).first(count), part(0, 108)));
}

TEST_F(Unsealing, TheLargestRunIsAccepted) {
  std::vector<Bytes> chunks(kMaxChunks);
  for (std::size_t at = 0; at < kMaxChunks; ++at) {
    chunks[at] = part(1 + at * kMaxChunkBytes, kMaxChunkBytes);
  }
  SealedPair pair;
  pair.send_raw(stream_of({{part(0, 1), chunks, kCacheLineBytes - 1}}));
  pair.finish();
  EXPECT_TRUE(same(pair.received, source_));
}

TEST_F(Unsealing, AStreamCutShortGivesNoPartOfAChunk) {
  const Buffer stream = stream_of({small_run()});
  const std::size_t preface_bytes = stream.size() - 100;
  for (std::size_t cut = 1; cut < stream.size(); ++cut) {
    SealedPair pair;
    pair.send_raw(Bytes(stream).first(cut));
    pair.finish();
    const std::size_t arrived = cut - std::min(cut, preface_bytes);
    const std::size_t expected = arrived < 40 ? std::min<std::size_t>(arrived, 10) : 40;
    EXPECT_EQ(pair.error, ECONNRESET) << cut;
    EXPECT_TRUE(same(pair.received, part(0, expected))) << cut;
  }
}

TEST_F(Unsealing, OneWrongBitAnywhereInAChunkStopsItAndAllThatFollows) {
  for (std::size_t at = 10; at < 100; ++at) {
    SealedRun damaged = small_run();
    damaged.contents[at] ^= std::byte{1} << at % 8;
    SealedPair pair;
    pair.send_raw(stream_of({damaged, small_run()}));
    pair.finish();
    EXPECT_EQ(pair.error, EBADMSG) << at;
    EXPECT_TRUE(same(pair.received, part(0, at < 40 ? 10 : 40))) << at;
  }
}

TEST_F(Unsealing, ADamagedChunkDoesNotTouchItsDestinationHoweverOftenItIsRead) {
  SealedRun damaged({}, {part(0, 4 * kKiB)});
  damaged.contents.back() ^= std::byte{1};
  SealedPair pair;
  pair.deposit(stream_of({damaged, small_run()}));
  Buffer into(8 * kKiB);
  for (int attempt = 0; attempt < 3; ++attempt) EXPECT_EQ(read(pair, into).error, EBADMSG);
  EXPECT_TRUE(test::untouched(into));
}

TEST_F(Unsealing, NothingOfAMalformedRunIsPassedOn) {
  const std::map<std::string, std::function<void(SealedRun&)>> faults = {
      {"an empty run", [](SealedRun& run) { run.header = {}; }},
      {"too many chunks", [](SealedRun& run) { run.header.chunks = kMaxChunks + 1; }},
      {"too much padding", [](SealedRun& run) { run.header.padding_bytes = kCacheLineBytes; }},
      {"an empty chunk",
       [](SealedRun& run) {
         run.seals[1] = {0, checksum({})};
       }},
      {"a long chunk", [](SealedRun& run) { run.seals[1].bytes = kMaxChunkBytes + 1; }},
      {"a length that wraps", [](SealedRun& run) { run.seals[1].bytes = UINT64_MAX; }}};
  for (const auto& [name, spoil] : faults) {
    SealedRun malformed = small_run();
    spoil(malformed);
    SealedPair pair;
    pair.send_raw(stream_of({small_run(), malformed}));
    pair.finish();
    EXPECT_EQ(pair.error, EBADMSG) << name;
    EXPECT_TRUE(same(pair.received, part(0, 100))) << name;
  }
}

TEST_F(Unsealing, BytesLeftInTheBufferAreOwnedUpToAndSurviveATrim) {
  SealedPair pair;
  pair.deposit(stream_of({small_run()}));
  Buffer into(100);
  ASSERT_EQ(read(pair, MutableBytes(into).first(50)).bytes, 50U);
  ASSERT_FALSE(pair.receiving->has_unread_bytes());
  EXPECT_TRUE(pair.unsealer.has_unread_bytes());
  pair.unsealer.trim();
  ASSERT_EQ(read(pair, MutableBytes(into).last(50)).bytes, 50U);
  EXPECT_FALSE(pair.unsealer.has_unread_bytes());
  EXPECT_TRUE(same(into, part(0, 100)));
}

// Whoever is inside a read holds regions, and revoke() waits for it.
TEST_F(Unsealing, RunsOfOneByteCannotKeepAReadGoing) {
  constexpr std::size_t kRuns = 1000;
  Buffer stream;
  for (std::size_t at = 0; at < kRuns; ++at) SealedRun({}, {part(at, 1)}, 63).append_to(stream);
  SealedPair pair(200'000);
  pair.deposit(stream);
  pair.received.resize(kRuns);
  pair.received.resize(read(pair, pair.received).bytes);
  EXPECT_TRUE(pair.receiving->has_unread_bytes());
  pair.receive(kRuns);
  EXPECT_TRUE(same(pair.received, part(0, kRuns)));
}

}  // namespace
}  // namespace stile::lanes
