// A RecordReader, and streams that no RecordWriter wrote.
#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "lanes/sealed_pair.hpp"
#include "support/blocks.hpp"
#include "support/heap.hpp"
#include "support/sealed_runs.hpp"

namespace stile::lanes {
namespace {

using test::kKiB;
using test::same;
using test::SealedRun;

class RecordReading : public testing::Test {
 protected:
  [[nodiscard]] Bytes part(std::size_t at, std::size_t size) const {
    return Bytes(source_).subspan(at, size);
  }

  /// Chunks of 10, 30 and 60.
  [[nodiscard]] SealedRun small_run() const {
    return SealedRun({part(0, 10), part(10, 30), part(40, 60)});
  }

  static Buffer stream_of(std::initializer_list<SealedRun> runs) {
    test::SealedStream stream;
    for (const SealedRun& run : runs) stream.append(run);
    return stream.bytes;
  }

  /// What can be passed on of a small run, given so many sound bytes of its contents.
  [[nodiscard]] Bytes whole_chunks_in(std::size_t bytes) const {
    return part(0, bytes < 10 ? 0 : bytes < 40 ? 10 : 40);
  }

  static IoResult read(SealedPair& pair, MutableBytes into) {
    return pair.reader.read(*pair.receiving, {&into, 1});
  }

  const Buffer source_ = test::pattern(kMaxChunksPerRun * kMaxChunkBytes + 1, 1);
};

TEST_F(RecordReading, AStreamMayComeAByteAtATime) {
  SealedPair pair;
  const Buffer stream =
      stream_of({small_run(), SealedRun({part(100, 7)}), SealedRun({part(107, 1)})});
  Buffer into(200);
  std::size_t count = 0;
  for (const std::byte& byte : stream) {
    pair.deposit({&byte, 1});
    const IoResult got = read(pair, MutableBytes(into).subspan(count));
    ASSERT_EQ(got.error, 0);
    count += got.bytes;
    EXPECT_TRUE(pair.reader.take_activity());
    EXPECT_FALSE(pair.reader.take_activity());
    EXPECT_FALSE(pair.reader.has_unread_bytes());
    pair.reader.trim();
  }
  EXPECT_TRUE(same(Bytes(into).first(count), part(0, 108)));
}

TEST_F(RecordReading, TheLargestRunIsAccepted) {
  std::vector<Bytes> chunks(kMaxChunksPerRun);
  for (std::size_t at = 0; at < chunks.size(); ++at) {
    chunks[at] = part(1 + at * kMaxChunkBytes, kMaxChunkBytes);
  }
  SealedPair pair;
  pair.send_raw(stream_of({SealedRun({part(0, 1)}), SealedRun(chunks)}));
  pair.finish();
  EXPECT_TRUE(same(pair.received, source_));
}

TEST_F(RecordReading, AStreamCutShortGivesNoPartOfAChunk) {
  const Buffer stream = stream_of({small_run()});
  const std::size_t seal_bytes = stream.size() - 100;
  for (std::size_t cut = 1; cut < stream.size(); ++cut) {
    SealedPair pair;
    pair.send_raw(Bytes(stream).first(cut));
    pair.finish();
    EXPECT_EQ(pair.error, ECONNRESET) << cut;
    EXPECT_TRUE(same(pair.received, whole_chunks_in(cut - std::min(cut, seal_bytes)))) << cut;
  }
}

// Nothing follows, and the stream does not end: a wrong length must not be waited out.
TEST_F(RecordReading, OneWrongBitAnywhereInARunIsFoundAtOnce) {
  const Buffer sound = stream_of({small_run()});
  const std::size_t seal_bytes = sound.size() - 100;
  for (std::size_t bit = 0; bit < 8 * sound.size(); ++bit) {
    const std::size_t at = bit / 8;
    Buffer stream = sound;
    stream[at] ^= std::byte{1} << bit % 8;
    SealedPair pair;
    pair.deposit(stream);
    Buffer into(200);
    const IoResult got = read(pair, into);
    ASSERT_EQ(got.error, RecordReader::kDamaged) << bit;
    ASSERT_TRUE(same(Bytes(into).first(got.bytes), whole_chunks_in(at - std::min(at, seal_bytes))));
    ASSERT_TRUE(test::untouched(Bytes(into).subspan(got.bytes)));
  }
}

TEST_F(RecordReading, ARunThatIsLostOrRepeatedWholeIsDamage) {
  const Buffer three = stream_of({small_run(), small_run(), small_run()});
  const Bytes first = Bytes(three).first(three.size() / 3);
  for (const Bytes next : {first, Bytes(three).last(first.size())}) {
    SealedPair pair;
    pair.send_raw(first);
    pair.send_raw(next);
    pair.finish();
    EXPECT_EQ(pair.error, RecordReader::kDamaged);
    EXPECT_TRUE(same(pair.received, part(0, 100)));
  }
}

TEST_F(RecordReading, ADamagedChunkDoesNotTouchItsDestinationHoweverOftenItIsRead) {
  SealedRun damaged({part(0, 4 * kKiB)});
  damaged.contents.back() ^= std::byte{1};
  SealedPair pair;
  pair.deposit(stream_of({damaged, small_run()}));
  Buffer into(8 * kKiB);
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_EQ(read(pair, into).error, RecordReader::kDamaged);
  }
  EXPECT_TRUE(test::untouched(into));
}

TEST_F(RecordReading, NothingOfAMalformedRunIsPassedOn) {
  const std::map<std::string, std::function<void(SealedRun&)>> faults = {
      {"too many chunks",
       [](SealedRun& run) {
         run.seals.insert(run.seals.begin(), kMaxChunksPerRun - 2, RecordHeader(run.seals[0]));
       }},
      {"an empty chunk",
       [](SealedRun& run) { run.seals[1] = Signet().seal({}, 0, RecordHeader::kMoreFollow); }},
      {"a long chunk", [](SealedRun& run) { run.seals[1].chunk_bytes = kMaxChunkBytes + 1; }}};
  for (const auto& [name, spoil] : faults) {
    SealedRun malformed = small_run();
    spoil(malformed);
    SealedPair pair;
    pair.send_raw(stream_of({small_run(), malformed}));
    pair.finish();
    EXPECT_EQ(pair.error, RecordReader::kDamaged) << name;
    EXPECT_TRUE(same(pair.received, part(0, 100))) << name;
  }
}

// So a target reads a frame's table, before it leaves the payloads for after a fence.
TEST_F(RecordReading, ASmallReadLeavesAllButAChunkInTheSocketAndAnIdleOneKeepsNothing) {
  const SealedRun run({part(0, kMaxChunkBytes)});
  const Buffer stream = stream_of({small_run(), run, run, run});
  SealedPair pair(200'000);
  pair.deposit(stream);
  Buffer into(100 + 3 * kMaxChunkBytes);
  Scratch anothers;
  static_cast<void>(anothers.of_this_thread());
  const std::int64_t heap_before = test::heap_bytes();
  ASSERT_EQ(read(pair, MutableBytes(into).first(500)).bytes, 500U);
  EXPECT_LE(test::heap_bytes() - heap_before, static_cast<std::int64_t>(kMaxChunkBytes + kKiB));
  ASSERT_EQ(read(pair, MutableBytes(into).subspan(500)).bytes, into.size() - 500);
  pair.reader.trim();
  EXPECT_LE(test::heap_bytes() - heap_before, static_cast<std::int64_t>(kKiB));
}

TEST_F(RecordReading, BytesLeftInTheBufferAreOwnedUpToAndSurviveATrim) {
  SealedPair pair;
  pair.deposit(stream_of({small_run()}));
  Buffer into(100);
  ASSERT_EQ(read(pair, MutableBytes(into).first(50)).bytes, 50U);
  ASSERT_EQ(pair.receiving->unread_bytes(), 0U);
  EXPECT_TRUE(pair.reader.has_unread_bytes());
  pair.reader.trim();
  ASSERT_EQ(read(pair, MutableBytes(into).last(50)).bytes, 50U);
  EXPECT_FALSE(pair.reader.has_unread_bytes());
  EXPECT_TRUE(same(into, part(0, 100)));
}

// Whoever is inside a read holds regions, and revoke() waits for it.
TEST_F(RecordReading, RunsOfOneByteCannotKeepAReadGoing) {
  constexpr std::size_t kRuns = 14'080;
  test::SealedStream stream;
  for (std::size_t at = 0; at < kRuns; ++at) stream.append(SealedRun({part(at, 1)}));
  SealedPair pair;
  pair.receiving->socket().widen_receive_buffer();
  pair.deposit(stream.bytes);
  pair.received.resize(kRuns);
  pair.received.resize(read(pair, pair.received).bytes);
  EXPECT_GT(pair.receiving->unread_bytes(), 0U);
  pair.receive(kRuns);
  EXPECT_TRUE(same(pair.received, part(0, kRuns)));
}

}  // namespace
}  // namespace stile::lanes
