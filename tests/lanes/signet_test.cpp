// What someone who carries a stream, and lacks its key, can make of its seals.
#include <gtest/gtest.h>

#include "lanes/sealed_pair.hpp"

namespace stile::lanes {
namespace {

class Signed : public testing::Test {
 protected:
  static constexpr SealKey kKey = {1};

  struct Chunk {
    Seal seal;
    Buffer bytes;
  };

  static Chunk sealed(std::uint64_t number, std::optional<SealKey> key = kKey) {
    Signet signet;
    if (key) signet.set_key(*key);
    const Buffer bytes(kChunkBytes, static_cast<std::byte>(number));
    return {signet.seal(bytes, number), bytes};
  }

  /// How many are passed on, once all that takes no key has been mended.
  static std::size_t passed(std::vector<Chunk> chunks) {
    SealedPair pair;
    pair.unsealer.set_key(kKey);
    for (std::uint64_t number = 0; Chunk & chunk : chunks) {
      chunk.seal.check = chunk.seal.own_check(number++);
      pair.send_raw(std::as_bytes(std::span(&chunk.seal, 1)));
      pair.send_raw(chunk.bytes);
    }
    pair.finish();
    return pair.received.size() / kChunkBytes;
  }

 private:
  static constexpr std::size_t kChunkBytes = 1500;
};

TEST_F(Signed, ChunksPassOnlyInTheirOwnPlaces) {
  EXPECT_EQ(passed({sealed(0), sealed(1), sealed(2)}), 3U);
  EXPECT_EQ(passed({sealed(0), sealed(2)}), 1U) << "dropped";
  EXPECT_EQ(passed({sealed(0), sealed(0), sealed(1)}), 1U) << "replayed";
  EXPECT_EQ(passed({sealed(0), sealed(2), sealed(1)}), 1U) << "reordered";
}

TEST_F(Signed, NoChunkPassesThatWasSealedWithAnotherKeyOrNone) {
  EXPECT_EQ(passed({sealed(0), sealed(1, SealKey{2})}), 1U);
  EXPECT_EQ(passed({sealed(0), sealed(1, std::nullopt)}), 1U);
}

TEST_F(Signed, NeitherAChunkNorItsSealCanBeChanged) {
  Chunk changed = sealed(0);
  changed.bytes.back() ^= std::byte{1};
  EXPECT_EQ(passed({changed}), 0U);

  Chunk lent = sealed(0);
  lent.seal.flags = Seal::kLent;
  EXPECT_EQ(passed({lent}), 0U);

  Chunk longer = sealed(0);
  longer.bytes.push_back({});
  ++longer.seal.chunk_bytes;
  EXPECT_EQ(passed({longer}), 0U);
}

TEST_F(Signed, OnlyItsSenderCanExcuseAChunkAsLent) {
  const auto error_of = [](Chunk chunk) {
    SealedPair pair;
    pair.unsealer.set_key(kKey);
    chunk.bytes.back() ^= std::byte{1};
    pair.send_raw(std::as_bytes(std::span(&chunk.seal, 1)));
    pair.send_raw(chunk.bytes);
    pair.finish();
    return pair.error;
  };
  Chunk chunk = sealed(0);
  chunk.seal.flags = Seal::kLent;
  chunk.seal.check = chunk.seal.own_check(0);
  EXPECT_EQ(error_of(chunk), Unsealer::kDamaged);

  Signet sender;
  sender.set_key(kKey);
  chunk.seal = sender.seal(chunk.bytes, 0, Seal::kLent);
  EXPECT_EQ(error_of(chunk), Unsealer::kLoanSpoilt);
}

}  // namespace
}  // namespace stile::lanes
