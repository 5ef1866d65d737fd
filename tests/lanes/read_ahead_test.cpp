// A reader that waits at a fence takes its bytes out of the socket meanwhile.
#include <gtest/gtest.h>
#include <sys/socket.h>

#include "lanes/sealed_pair.hpp"
#include "support/blocks.hpp"
#include "support/checks.hpp"
#include "support/sealed_runs.hpp"

namespace stile::lanes {
namespace {

using test::same;

constexpr std::size_t kChunks = 6;
constexpr std::size_t kShareBytes = kChunks * kMaxChunkBytes;

/// A connection, and the sealed stream that is to come by it.
struct Reader : SealedPair {
  explicit Reader(std::uint64_t seed = 1) : share(test::pattern(kShareBytes, seed)) {
    test::SealedStream sealed;
    for (std::size_t at = 0; at < kShareBytes; at += kMaxChunkBytes) {
      sealed.append(test::SealedRun({Bytes(share).subspan(at, kMaxChunkBytes)}));
    }
    stream = sealed.bytes;
  }

  bool read_ahead() { return reader.read_ahead(*receiving, kShareBytes, result); }

  /// The stream arrives up to there, and is read ahead. True if the reader wants more.
  bool arrive_up_to(std::size_t end) {
    bool more = false;
    test::await("the bytes are read ahead", [&] {
      const Bytes unsent = Bytes(stream).first(end).subspan(sent_bytes);
      if (!unsent.empty()) sent_bytes += sending->write({&unsent, 1}).bytes;
      more = read_ahead();
      return reader.kept_bytes() >= std::min(end, kShareBytes) || (sent_bytes == end && !more);
    });
    return more;
  }

  /// The rest arrives, and all is read.
  void read_to_the_end() {
    const Bytes rest = Bytes(stream).subspan(sent_bytes);
    if (!rest.empty()) send_raw(rest);
    finish();
  }

  const Buffer share;
  Buffer stream;
  std::size_t sent_bytes = 0;
  IoResult result;
};

class ReadingAhead : public testing::Test {
  const Scratch::Shared thread_;
};

TEST_F(ReadingAhead, TakesAShareAsItArrivesAndWantsNoMoreOnceItHasIt) {
  Reader reader;
  EXPECT_TRUE(reader.read_ahead());
  EXPECT_FALSE(reader.reader.has_unread_bytes());
  for (const std::size_t end : {std::size_t{1}, kMaxChunkBytes + 3, kShareBytes - 1}) {
    EXPECT_TRUE(reader.arrive_up_to(end));
    EXPECT_TRUE(reader.reader.has_unread_bytes());
    EXPECT_TRUE(reader.reader.take_activity());
    reader.reader.trim();
  }
  EXPECT_FALSE(reader.arrive_up_to(reader.stream.size()));
  reader.read_to_the_end();
  EXPECT_TRUE(same(reader.received, reader.share));
}

TEST_F(ReadingAhead, MayBeMixedWithReadsAnywhereInTheStream) {
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    Reader reader(seed);
    reader.random.seed(seed);
    for (Bytes rest = reader.stream; !rest.empty();) {
      const Bytes some = rest.first(reader.any_size(rest.size()));
      rest = rest.subspan(reader.sending->write({&some, 1}).bytes);
      std::ignore = reader.read_ahead();
      Buffer room(reader.any_size(kMaxChunkBytes));
      const MutableBytes into = room;
      room.resize(reader.reader.read(*reader.receiving, {&into, 1}).bytes);
      reader.received.insert(reader.received.end(), room.begin(), room.end());
    }
    reader.finish();
    ASSERT_TRUE(same(reader.received, reader.share)) << "seed " << seed;
  }
}

TEST_F(ReadingAhead, GoesOnForMoreThanTheShelfHoldsThoughThatIsNeverEmpty) {
  constexpr std::size_t kShares = 3 * Shelf::kBytes / kShareBytes;
  const Buffer train = test::pattern((kShares + 1) * kShareBytes, 1);
  SealedPair pair;
  std::vector<Bytes> unsent{train};
  for (std::size_t share = 0; share < kShares; ++share) {
    const std::size_t wanted = kShareBytes + 2 * kMaxChunkBytes + pair.any_size(kShareBytes / 2);
    test::await("a share and the start of the next are checked", [&] {
      if (!unsent.empty()) pair.offer(unsent);
      IoResult result;
      std::ignore = pair.reader.read_ahead(*pair.receiving, wanted, result);
      return pair.reader.checked_bytes() >= wanted;
    });
    Buffer memory(kShareBytes);
    const MutableBytes into = memory;
    ASSERT_EQ(pair.reader.read(*pair.receiving, {&into, 1}).bytes, kShareBytes);
    ASSERT_TRUE(same(memory, Bytes(train).subspan(share * kShareBytes, kShareBytes))) << share;
  }
}

TEST_F(ReadingAhead, TakesAboutABatchAtATime) {
  Reader reader;
  reader.deposit(Bytes(reader.stream).first(2 * kMaxChunkBytes));
  EXPECT_TRUE(
      reader.reader.read_ahead(*reader.receiving, kShareBytes, reader.result, kMaxChunkBytes));
  EXPECT_EQ(reader.reader.checked_bytes(), kMaxChunkBytes);
  EXPECT_LT(reader.result.bytes, 3 * kMaxChunkBytes / 2);
}

TEST_F(ReadingAhead, PassesOnNothingOfADamagedChunkNorOfWhatFollowsIt) {
  for (std::size_t chunk = 0; chunk < kChunks; ++chunk) {
    Reader reader;
    reader.stream[(2 * chunk + 1) * reader.stream.size() / (2 * kChunks)] ^= std::byte{1};
    reader.arrive_up_to(reader.stream.size());

    Buffer memory(kShareBytes);
    const MutableBytes into = memory;
    std::size_t count = 0;
    test::await("the damage is found", [&] {
      const MutableBytes rest = into.subspan(count);
      count += reader.reader.read(*reader.receiving, {&rest, 1}).bytes;
      return reader.reader.error() != 0 || count == kShareBytes;
    });
    EXPECT_EQ(reader.reader.error(), RecordReader::kDamaged);
    EXPECT_TRUE(same(into.first(count), Bytes(reader.share).first(chunk * kMaxChunkBytes)));
    EXPECT_TRUE(test::untouched(into.subspan(count)));
    EXPECT_FALSE(reader.read_ahead());
  }
}

TEST_F(ReadingAhead, IsForOneOfAThreadsConnectionsAtATime) {
  Reader first(1);
  Reader second(2);
  EXPECT_TRUE(second.read_ahead());  // It finds nothing, and so keeps nobody out.
  first.arrive_up_to(kShareBytes / 2);

  second.deposit(Bytes(second.stream).first(second.sent_bytes = 1000));
  EXPECT_FALSE(second.read_ahead());
  EXPECT_EQ(second.reader.kept_bytes(), 0U);

  first.read_to_the_end();
  EXPECT_TRUE(same(first.received, first.share));
  EXPECT_TRUE(second.arrive_up_to(kShareBytes / 2));
  second.read_to_the_end();
  EXPECT_TRUE(same(second.received, second.share));
}

TEST_F(ReadingAhead, AConnectionThatEndsLeavesTheShelfToTheNext) {
  Reader next;
  EXPECT_TRUE(next.read_ahead());
  Reader().arrive_up_to(1000);
  EXPECT_TRUE(next.read_ahead());
}

TEST_F(ReadingAhead, AConnectionThatMovesTakesItsBytesAlong) {
  Reader reader;
  reader.arrive_up_to(kShareBytes / 2);
  std::jthread([&] {
    const Scratch::Shared other_thread;
    reader.arrive_up_to(kShareBytes - 1);
    reader.read_to_the_end();
  }).join();
  EXPECT_TRUE(same(reader.received, reader.share));
  EXPECT_TRUE(Reader().read_ahead());
}

TEST_F(ReadingAhead, ReportsTheEndOfTheStreamAndKeepsTheWholeChunksBeforeIt) {
  Reader reader;
  reader.arrive_up_to(5 * kMaxChunkBytes / 2);
  ::shutdown(reader.sending->socket().fd(), SHUT_WR);
  test::await("the end is reported", [&] {
    std::ignore = reader.read_ahead();
    return reader.result.error != 0;
  });
  reader.receive(SIZE_MAX);
  EXPECT_EQ(reader.error, reader.result.error);
  EXPECT_TRUE(same(reader.received, Bytes(reader.share).first(2 * kMaxChunkBytes)));
}

}  // namespace
}  // namespace stile::lanes
