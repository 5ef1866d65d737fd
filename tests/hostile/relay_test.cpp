// Two members, and between them a relay without the key that listens, alters, replays and injects.
#include <cstring>
#include <map>
#include <mutex>

#include "hostile/victim.hpp"
#include "support/checks.hpp"
#include "support/forwarder.hpp"

namespace stile::test {
namespace {

using lanes::Handshake;
using lanes::RecordHeader;
using Record = std::vector<std::byte>;

constexpr std::size_t kBlockBytes = 100'000;
constexpr std::string_view kSecret = "a user's prompt ";

enum class Wary : std::uint8_t { neither, origin, target };  // Which end asks for encryption.

bool contains(Bytes all, Bytes part) {
  return ::memmem(all.data(), all.size(), part.data(), part.size()) != nullptr;
}

Record secret_block() {
  Record block(kBlockBytes);
  for (std::size_t at = 0; at < block.size(); ++at)
    block[at] = static_cast<std::byte>(kSecret[at % kSecret.size()]);
  for (std::size_t at = 0; at < block.size(); at += 1000)
    block[at] = static_cast<std::byte>(1 + at / 1000);
  return block;
}

/// A seal and its chunk. Whatever takes no key is put right before it is passed on.
struct Chunk {
  RecordHeader seal;
  Record bytes;
};

/// One direction of one connection.
struct Stream {
  Record heard;
  Record pending;
  std::vector<Chunk> chunks;
  std::uint64_t passed_on = 0;
};

class Relay : public testing::TestWithParam<Wary> {
 protected:
  /// Gives what is to be passed on in place of the stream's last chunk.
  using Meddle = std::function<std::vector<Chunk>(const Stream&, bool outward)>;

  void set_meddling(Meddle meddle) {
    const std::lock_guard lock(mutex);
    meddle_ = std::move(meddle);
  }

  Endpoint connect() { return origin.connect({{{relay_.front()}}}); }

  void expect_a_round_trip() {
    Record back(block.size());
    Endpoint endpoint = connect();
    must(endpoint.put(block, region.handle().at(0)));
    endpoint.fence();
    must(endpoint.get(back, region.handle().at(0)));
    endpoint.fence();
    must(endpoint.put(zeros, region.handle().at(0), Tag{}));
    ASSERT_EQ(origin.completions().wait(kPatience).value().code, Errc::ok);
    EXPECT_TRUE(back == block);
  }

  /// Does it to one long chunk in each direction.
  void expect_to_be_caught(const Meddle& meddle) {
    for (const bool way : {true, false}) {
      const Node& reader = way ? target : origin;
      const std::uint64_t before = damage_at(reader);
      set_meddling([=, done = false](const Stream& stream, bool outward) mutable {
        const Chunk& last = stream.chunks.back();
        if (outward != way || last.bytes.size() < 1000 || std::exchange(done, true))
          return std::vector{last};
        return meddle(stream, outward);
      });
      expect_a_round_trip();
      await("the meddling to be counted", [&] { return damage_at(reader) > before; });
    }
  }

  static std::uint64_t damage_at(const Node& node) {
    return node.snapshot().counters.damaged_connections;
  }

  const Record block = secret_block();
  const Record zeros = Record(kBlockBytes);
  Record memory = Record(kBlockBytes);
  const ClusterKey key = ClusterKey::generate();
  Node target = must(Node::start({.key = key, .encrypt = GetParam() == Wary::target}));
  Node origin = must(Node::start({.key = key, .encrypt = GetParam() == Wary::origin}));
  Region region = must(target.register_region(memory));

  std::mutex mutex;                                          ///< Held while it meddles.
  std::map<std::pair<std::uint64_t, bool>, Stream> streams;  ///< By connection, and if outward.

 private:
  void carry(const Forwarder::Passage& passage) {
    const std::lock_guard lock(mutex);
    Stream& stream = streams[{passage.connection, passage.outward}];
    std::ranges::copy(passage.bytes, std::back_inserter(stream.heard));
    const std::size_t handshake_bytes =
        passage.outward ? sizeof(Handshake::Reply)
                        : sizeof(Handshake::Challenge) + sizeof(Handshake::Verdict);
    Record& out = passage.instead.emplace();
    for (std::uint64_t at = passage.offset; const std::byte byte : passage.bytes)
      (at++ < handshake_bytes ? out : stream.pending).push_back(byte);

    for (RecordHeader seal; stream.pending.size() >= sizeof seal;) {
      std::memcpy(&seal, stream.pending.data(), sizeof seal);
      if (stream.pending.size() < sizeof seal + seal.chunk_bytes) return;
      const auto begin = stream.pending.begin() + sizeof seal;
      stream.chunks.push_back({seal, Record(begin, begin + seal.chunk_bytes)});
      stream.pending.erase(stream.pending.begin(), begin + seal.chunk_bytes);
      for (Chunk& chunk : meddle_(stream, passage.outward)) {
        chunk.seal.chunk_bytes = static_cast<std::uint16_t>(chunk.bytes.size());
        chunk.seal.check = chunk.seal.own_check(stream.passed_on++);
        std::ranges::copy(test::bytes_of(chunk.seal), std::back_inserter(out));
        std::ranges::copy(chunk.bytes, std::back_inserter(out));
      }
    }
  }

  Meddle meddle_ = [](const Stream& stream, bool) { return std::vector{stream.chunks.back()}; };
  const Forwarder relay_{target.address().lanes[0].socket,
                         [this](const Forwarder::Passage& passage) { carry(passage); }};
};

INSTANTIATE_TEST_SUITE_P(WhoeverEncrypts, Relay,
                         testing::Values(Wary::neither, Wary::origin, Wary::target));

TEST_P(Relay, ReadsPayloadsAndRegionKeysOnlyIfNeitherEndEncrypts) {
  expect_a_round_trip();
  const auto overheard = [&](Bytes part, bool outward) {
    const std::lock_guard lock(mutex);
    return std::ranges::any_of(streams, [&](const auto& each) {
      return each.first.second == outward && contains(each.second.heard, part);
    });
  };
  const bool plain = GetParam() == Wary::neither;
  EXPECT_EQ(overheard(test::bytes_of(region.handle().key), true), plain);
  for (const bool outward : {true, false}) {
    EXPECT_EQ(overheard(std::as_bytes(std::span(kSecret)), outward), plain);
    EXPECT_FALSE(overheard(test::bytes_of(key.bytes), outward));
  }
}

// The payloads repeat themselves, so their ciphertext would if a key and a nonce were used twice.
TEST_P(Relay, SeesNoCiphertextTwice) {
  expect_a_round_trip();
  expect_a_round_trip();
  std::set<Record> seen;
  bool repeated = false;
  for (const std::lock_guard lock(mutex); const auto& each : streams) {
    for (const Chunk& chunk : each.second.chunks) {
      for (auto at = chunk.bytes.begin(); chunk.bytes.end() - at >= 16; at += 16)
        repeated |= !seen.emplace(at, at + 16).second;
    }
  }
  EXPECT_EQ(repeated, GetParam() == Wary::neither);
}

TEST_P(Relay, CannotAlterOrShortenAChunk) {
  for (const bool shorten : {false, true}) {
    expect_to_be_caught([=](const Stream& stream, bool) {
      Chunk chunk = stream.chunks.back();
      chunk.bytes.back() ^= std::byte{1};
      if (shorten) chunk.bytes.pop_back();
      return std::vector{chunk};
    });
  }
}

TEST_P(Relay, CannotRepeatAChunkOrLeaveOneOut) {
  for (const std::size_t copies : {2, 0}) {
    expect_to_be_caught(
        [=](const Stream& stream, bool) { return std::vector(copies, stream.chunks.back()); });
  }
}

TEST_P(Relay, CannotInjectAChunkOfItsOwn) {
  expect_to_be_caught([](const Stream& stream, bool) {
    const Record own(2000, std::byte{7});
    return std::vector{Chunk{lanes::Signet().seal(own, stream.passed_on), own},
                       stream.chunks.back()};
  });
}

TEST_P(Relay, CannotReplayAWholeConnection) {
  expect_a_round_trip();
  const Counters before = target.snapshot().counters;
  Record longest;
  for (const std::lock_guard lock(mutex); const auto& each : streams) {
    if (each.first.second && each.second.heard.size() > longest.size()) longest = each.second.heard;
  }
  RawPeer replayer(target.address().lanes[0].socket);
  replayer.send(longest);
  await("a refusal", [&] {
    return target.snapshot().counters.connections_refused > before.connections_refused;
  });
  EXPECT_EQ(target.snapshot().counters.applied_operations, before.applied_operations);
}

TEST_P(Relay, GetsNoByteOfAnAlteredChunkIntoMemory) {
  set_meddling([](const Stream& stream, bool) {
    Chunk chunk = stream.chunks.back();
    if (chunk.bytes.size() >= 1000) chunk.bytes.back() ^= std::byte{1};
    return std::vector{chunk};
  });
  Endpoint endpoint = connect();
  must(endpoint.put(block, region.handle().at(0)));
  await("three attempts", [&] { return damage_at(target) >= 3; });
  region.revoke();
  EXPECT_TRUE(memory == zeros);
}

TEST(Encryption, NeedsAKey) {
  EXPECT_THAT(Node::start({.insecure = true, .encrypt = true}),
              FailsWith(Errc::invalid_argument, "encrypt needs a cluster key"));
}

TEST(Encryption, IsOnByDefaultForAFallbackThatIsReachedFromBeyondLoopback) {
  const ClusterKey key = ClusterKey::generate();
  // Nothing dials what it advertises.
  const Node target = must(Node::start(
      {.lanes = {{.listen = "127.0.0.1:0"},
                 {.listen = "127.0.0.1:0", .advertise = "192.0.2.1:0", .fallback = true}},
       .key = key}));
  for (const bool fallback : {false, true}) {
    RawPeer member(target.snapshot().ports.at(fallback ? 1 : 0).address.value());
    const lanes::Credentials only_signs{.key = key,
                                        .offer = {.ciphers = bit_of(lanes::Cipher::umac)}};
    EXPECT_EQ(member.shake_hands(Handshake::Role::dialler, only_signs), !fallback);
  }
}

}  // namespace
}  // namespace stile::test
