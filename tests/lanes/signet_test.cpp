// What someone who carries a stream, and lacks its key, can make of its seals.
#include <gtest/gtest.h>

#include <bit>
#include <cstring>

#include "lanes/hmac.hpp"
#include "lanes/sealed_pair.hpp"

namespace stile::lanes {
namespace {

constexpr RecordKey kKey = {1};
constexpr std::size_t kChunkBytes = 1500;

struct Chunk {
  RecordHeader seal;
  Buffer bytes;
};

Chunk sealed_by(Signet& signet, std::uint64_t number) {
  Buffer bytes(kChunkBytes, static_cast<std::byte>(number));
  const RecordHeader seal =
      signet.encrypts() ? signet.encrypt(bytes, bytes.data(), number) : signet.seal(bytes, number);
  return {seal, bytes};
}

class Signed : public testing::TestWithParam<Cipher> {
 protected:
  static Chunk sealed(std::uint64_t number, std::optional<RecordKey> key = kKey) {
    Signet signet;
    if (key) signet.set_key(*key, GetParam());
    return sealed_by(signet, number);
  }

  /// How many are passed on, once all that takes no key has been mended.
  static std::size_t passed(std::vector<Chunk> chunks) {
    SealedPair pair;
    pair.reader.set_key(kKey, GetParam());
    for (std::uint64_t number = 0; Chunk & chunk : chunks) {
      chunk.seal.check = chunk.seal.own_check(number++);
      pair.send_raw(std::as_bytes(std::span(&chunk.seal, 1)));
      pair.send_raw(chunk.bytes);
    }
    pair.finish();
    return pair.received.size() / kChunkBytes;
  }
};

INSTANTIATE_TEST_SUITE_P(EveryCipher, Signed,
                         testing::Values(Cipher::aes_gcm, Cipher::umac, Cipher::aes_gmac));

TEST_P(Signed, ChunksPassOnlyInTheirOwnPlaces) {
  EXPECT_EQ(passed({sealed(0), sealed(1), sealed(2)}), 3U);
  EXPECT_EQ(passed({sealed(0), sealed(2)}), 1U) << "dropped";
  EXPECT_EQ(passed({sealed(0), sealed(0), sealed(1)}), 1U) << "replayed";
  EXPECT_EQ(passed({sealed(0), sealed(2), sealed(1)}), 1U) << "reordered";
}

TEST_P(Signed, NoChunkPassesThatWasSealedWithAnotherKeyOrNone) {
  EXPECT_EQ(passed({sealed(0), sealed(1, RecordKey{2})}), 1U);
  EXPECT_EQ(passed({sealed(0), sealed(1, std::nullopt)}), 1U);
}

TEST_P(Signed, NeitherAChunkNorItsSealCanBeChanged) {
  Chunk changed = sealed(0);
  changed.bytes.back() ^= std::byte{1};
  EXPECT_EQ(passed({changed}), 0U);

  Chunk flagged = sealed(0);
  flagged.seal.flags = 2;
  EXPECT_EQ(passed({flagged}), 0U);

  Chunk longer = sealed(0);
  longer.bytes.push_back({});
  ++longer.seal.chunk_bytes;
  EXPECT_EQ(passed({longer}), 0U);
}

TEST_P(Signed, EveryBitOfATagCounts) {
  Signet receiver;
  receiver.set_key(kKey, GetParam());
  for (std::size_t bit = 0; bit < 8 * sizeof(AesGcm::Tag); ++bit) {
    Chunk chunk = sealed(0);
    chunk.seal.tag[bit / 8] ^= 1U << (bit % 8);
    EXPECT_FALSE(receiver.open(chunk.seal, chunk.bytes, 0)) << bit;
  }
}

// Against the formula in docs/internals/protocol.md. A sender goes back when a full socket took
// nothing.
TEST_P(Signed, EachStretchHasItsOwnKeyInWhateverOrderTheyAreUsed) {
  Signet sender;
  sender.set_key(kKey, GetParam());
  for (const std::uint64_t number :
       {kRecordsPerKey - 1, kRecordsPerKey, kRecordsPerKey - 2, kRecordsPerKey << 33U}) {
    const std::uint64_t stretch = number >> 20U;
    const auto keys =
        std::bit_cast<std::array<AesGcm::Key, 2>>(hmac(kKey, {bytes_of('K'), bytes_of(stretch)}));
    const auto reference = AesGcm::make(keys[0], AesGcm::Library::nettle);
    const auto signer = GetParam() == Cipher::umac ? Signer::umac(keys[0]) : AesGcm::make(keys[0]);
    AesGcm::Nonce nonce{};
    std::memcpy(&nonce[4], &number, sizeof number);

    Chunk chunk = sealed_by(sender, number);
    EXPECT_EQ(chunk.seal.tag, sender.encrypts() ? reference->decrypt(nonce, chunk.bytes)
                                                : signer->sign(nonce, chunk.bytes));
    EXPECT_EQ(chunk.bytes, Buffer(kChunkBytes, static_cast<std::byte>(number)));
  }
}

}  // namespace
}  // namespace stile::lanes
