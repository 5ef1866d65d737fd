// What a RecordWriter is given is what a RecordReader passes on, or else a part of it and an error.
#include <gtest/gtest.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "lanes/sealed_pair.hpp"
#include "support/blocks.hpp"
#include "support/restless_memory.hpp"

namespace stile::lanes {
namespace {

using test::kKiB;
using test::kMiB;
using test::pattern;
using test::same;

// Frames of up to 121 slices, as an origin's are. Some slices are neighbours in memory.
void expect_random_frames_to_arrive(SealedPair& pair, std::size_t total_bytes) {
  const Buffer source = pattern(4 * kMiB, 1);
  Buffer sent;
  while (sent.size() < total_bytes) {
    std::vector<Bytes> slices(pair.any_size(121));
    const std::size_t longest = std::min(total_bytes / slices.size(), 96 * kKiB);
    std::size_t at = 0;
    for (Bytes& slice : slices) {
      const std::size_t size = pair.random() % 2 == 0 ? longest : pair.any_size(longest);
      if (pair.random() % 2 == 0 || at + size > source.size()) at = pair.random() % (3 * kMiB);
      slice = Bytes(source).subspan(at, size);
      at += size;
      sent.insert(sent.end(), slice.begin(), slice.end());
    }
    pair.send(slices);
    // The end of a frame must not need the next one to push it through.
    if (pair.random() % 2 == 0) pair.receive(sent.size());
  }
  pair.finish();
  EXPECT_EQ(pair.error, ECONNRESET);
  EXPECT_TRUE(same(pair.received, sent));
}

TEST(RecordWriter, FramesArriveWholeHoweverTheyAreSliced) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    SealedPair pair({}, seed);
    expect_random_frames_to_arrive(pair, 4 * kMiB);
  }
}

TEST(RecordWriter, FramesArriveWholeUnderAKey) {
  for (const bool tiny : {false, true}) {
    SealedPair pair(tiny ? std::optional(9000) : std::nullopt);
    pair.writer.set_key({1});
    pair.reader.set_key({1});
    expect_random_frames_to_arrive(pair, 4 << 20);
  }
}

TEST(RecordWriter, FramesArriveWholeWhenEncrypted) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    SealedPair pair(seed % 2 == 0 ? std::optional(9000) : std::nullopt, seed);
    pair.snapshot = seed >= 2;
    pair.writer.set_key({1}, Cipher::aes_gcm);
    pair.reader.set_key({1}, Cipher::aes_gcm);
    expect_random_frames_to_arrive(pair, 2 * kMiB);
  }
}

TEST(RecordWriter, WhatIsEncryptedKeepsItsSealWhileItsSourceChanges) {
  const test::RestlessMemory source(256 * kKiB);
  SealedPair pair;
  pair.writer.set_key({1}, Cipher::aes_gcm);
  pair.reader.set_key({1}, Cipher::aes_gcm);
  for (int round = 0; round < 40; ++round) pair.send({source.all()});
  pair.finish();
  EXPECT_EQ(pair.error, ECONNRESET);
  EXPECT_EQ(pair.received.size(), 40 * source.all().size());
}

TEST(RecordWriter, FramesArriveWholeThroughTinySockets) {
  for (const int socket_bytes : {4000, 9000, 30'000}) {
    SCOPED_TRACE(socket_bytes);
    SealedPair pair(socket_bytes, socket_bytes);
    expect_random_frames_to_arrive(pair, 512 * kKiB);
  }
}

TEST(RecordWriter, FramesArriveWholeInShortBursts) {
  for (const std::optional<int> socket_bytes : {std::optional(9000), std::optional<int>()}) {
    SealedPair pair(socket_bytes);
    pair.sending->limit_bursts(1000);
    const Buffer source = pattern(512 * kKiB, 1);
    pair.send({Bytes(source).first(100), Bytes(source).subspan(100)});
    pair.receive(source.size());
    EXPECT_TRUE(same(pair.received, source));
    // On loopback a packet could hold 64 KiB.
    tcp_info info{};
    socklen_t size = sizeof info;
    ASSERT_EQ(::getsockopt(pair.sending->socket().fd(), IPPROTO_TCP, TCP_INFO, &info, &size), 0);
    EXPECT_GE(info.tcpi_data_segs_out, 512 * kKiB / 1000);
  }
}

TEST(RecordWriter, FramesArriveWholeByWayOfSnapshots) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    const bool tiny = seed % 4 == 0;
    SealedPair pair(tiny ? std::optional(9000) : std::nullopt, seed);
    pair.snapshot = true;
    expect_random_frames_to_arrive(pair, tiny ? 512 * kKiB : 4 * kMiB);
  }
}

TEST(RecordWriter, ShortSlicesShareChunksAndNoneIsCutInTwo) {
  constexpr std::size_t kSliceBytes = 1152;
  const Buffer source = pattern(kMiB, 1);
  for (std::size_t limit = 30'000; limit < 600'000; limit += 37'003) {
    SealedPair pair;
    pair.faults.add({.action = FaultAction::drop,
                     .lane = 0,
                     .direction = FaultDirection::sent,
                     .after_bytes = limit},
                    std::chrono::steady_clock::now());
    std::vector<Bytes> slices;
    for (std::size_t at = 0; at + kSliceBytes <= source.size(); at += kSliceBytes) {
      slices.push_back(Bytes(source).subspan(at, kSliceBytes));
    }
    pair.send(slices);
    pair.finish();
    EXPECT_EQ(pair.received.size() % kSliceBytes, 0U);
    EXPECT_GT(pair.received.size(), limit - kMaxChunkBytes - limit / 1000);
    EXPECT_TRUE(same(pair.received, Bytes(source).first(pair.received.size())));
  }
}

// A stall takes 2 MiB and then refuses more, so a first frame of the right size
// makes the second stop at any byte we like.
TEST(RecordWriter, AWriteCanStopAtEveryByteOfASealAndGoOn) {
  const Buffer source = pattern(2 * kMiB, 1);
  const Bytes table = Bytes(source).first(20);
  const Bytes payload = Bytes(source).subspan(77, 70 * kKiB);
  const Bytes block = Bytes(source).first(16 * kKiB);
  constexpr std::size_t kBlocks = 128;
  for (std::size_t room = 0; room < 200; ++room) {
    SCOPED_TRACE(room);
    SealedPair pair;
    pair.faults.add({.action = FaultAction::stall, .lane = 0}, std::chrono::steady_clock::now());
    const std::size_t ballast_bytes = source.size() - kBlocks * sizeof(RecordHeader) - room;
    for (std::size_t left = ballast_bytes; left > 0;) {
      std::vector<Bytes> slices = {block.first(std::min(left, block.size()))};
      left -= pair.offer(slices);
      ASSERT_TRUE(slices.empty());
    }
    std::vector<Bytes> slices = {table, payload};
    ASSERT_LE(pair.offer(slices), room);
    ASSERT_EQ(pair.offer(slices), 0U);

    pair.faults.clear();
    pair.send(slices);
    pair.receive(ballast_bytes + table.size() + payload.size());
    ASSERT_EQ(pair.error, 0);
    const Bytes frame = Bytes(pair.received).subspan(ballast_bytes);
    ASSERT_TRUE(same(frame.first(table.size()), table));
    ASSERT_TRUE(same(frame.subspan(table.size()), payload));
  }
}

TEST(RecordWriter, WhatHasBeenTakenMayChange) {
  SealedPair pair;
  Buffer source = pattern(40 * kKiB, 1);
  std::vector<Bytes> slices = {source};
  ASSERT_EQ(pair.offer(slices), source.size());
  test::fill_pattern(source, 2);
  pair.finish();
  EXPECT_EQ(pair.error, ECONNRESET);
  EXPECT_TRUE(same(pair.received, pattern(source.size(), 1)));
}

// As an origin does when a duplicate has completed the put, and its buffer has gone back.
TEST(RecordWriter, FillerInPlaceOfAHalfSentCopyBreaksNoSeal) {
  SealedPair pair(4000);
  Buffer source = pattern(256 * kKiB, 1);
  std::vector<Bytes> slices = {source};
  const std::size_t taken = pair.offer(slices);
  ASSERT_LT(taken, source.size());
  test::fill_pattern(source, 2);
  const Buffer filler(source.size() - taken);
  pair.send({filler});
  pair.finish();
  EXPECT_EQ(pair.error, ECONNRESET);
  ASSERT_EQ(pair.received.size(), source.size());
  const std::size_t promised = taken - taken % kMaxChunkBytes + kMaxChunkBytes;
  EXPECT_TRUE(
      same(Bytes(pair.received).first(promised), Bytes(pattern(256 * kKiB, 1)).first(promised)));
  EXPECT_TRUE(test::untouched(Bytes(pair.received).subspan(promised)));
}

TEST(RecordWriter, ASnapshotKeepsItsSealWhileItsSourceChanges) {
  const test::RestlessMemory source(256 * kKiB);
  SealedPair pair;
  pair.snapshot = true;
  for (int round = 0; round < 100; ++round) pair.send({source.all()});
  pair.finish();
  EXPECT_EQ(pair.error, ECONNRESET);
}

}  // namespace
}  // namespace stile::lanes
