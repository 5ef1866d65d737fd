#include "lanes/record.hpp"

#include <sodium.h>
#include <xxhash.h>

#if defined(__x86_64__)
#include <xxh_x86dispatch.h>  // Picks the widest vectors that the processor has.
#endif

#include <bit>
#include <cstring>

#include "lanes/hmac.hpp"
#include "values/check.hpp"

namespace stile::lanes {
namespace {

constexpr char kStretchLabel = 'K';

/// It ties a tag to its place in the stream, and to the rest of its header. GCM covers the length.
Signer::Nonce nonce_of(const RecordHeader& header, std::uint64_t number) {
  Signer::Nonce nonce = {header.flags, header.unused};
  std::memcpy(&nonce[nonce.size() - sizeof number], &number, sizeof number);
  return nonce;
}

}  // namespace

std::uint64_t checksum(Bytes chunk) {
  return XXH3_64bits(chunk.data(), chunk.size());
}

std::uint32_t RecordHeader::own_check(std::uint64_t number) const {
  return static_cast<std::uint32_t>(
      XXH3_64bits_withSeed(this, offsetof(RecordHeader, check), number));
}

void Signet::set_key(const RecordKey& key, Cipher cipher) {
  key_ = std::make_unique<Key>(Key{key});
  cipher_ = cipher;
}

RecordHeader Signet::seal(Bytes chunk, std::uint64_t number, std::uint8_t flags) {
  STILE_CHECK(!encrypts());
  RecordHeader header{{}, static_cast<std::uint16_t>(chunk.size()), flags};
  header.tag = sign(header, chunk, number);
  header.check = header.own_check(number);
  return header;
}

RecordHeader Signet::encrypt(Bytes chunk, std::byte* to, std::uint64_t number) {
  RecordHeader header{.chunk_bytes = static_cast<std::uint16_t>(chunk.size())};
  header.tag = gcm_for(number).encrypt(nonce_of(header, number), chunk, to);
  header.check = header.own_check(number);
  return header;
}

bool Signet::open(const RecordHeader& header, MutableBytes chunk, std::uint64_t number) {
  const Signer::Tag tag = encrypts() ? gcm_for(number).decrypt(nonce_of(header, number), chunk)
                                     : sign(header, chunk, number);
  return crypto_verify_16(tag.data(), header.tag.data()) == 0;
}

Signer::Tag Signet::sign(const RecordHeader& header, Bytes chunk, std::uint64_t number) {
  if (!key_) return std::bit_cast<Signer::Tag>(std::array<std::uint64_t, 2>{checksum(chunk)});
  return key_for(number).sign(nonce_of(header, number), chunk);
}

AesGcm& Signet::gcm_for(std::uint64_t number) {
  STILE_CHECK(encrypts());
  return static_cast<AesGcm&>(key_for(number));
}

Signer& Signet::key_for(std::uint64_t number) {
  const std::uint64_t stretch = number / kRecordsPerKey;
  if (!key_->stretch || key_->stretch->number != stretch) {
    const Mac mac = hmac(key_->secret, {bytes_of(kStretchLabel), bytes_of(stretch)});
    const auto key = std::bit_cast<std::array<Signer::Key, 2>>(mac).front();
    key_->stretch = std::make_unique<Stretch>(
        Stretch{stretch, cipher_ == Cipher::umac ? Signer::umac(key) : AesGcm::make(key)});
  }
  return *key_->stretch->signer;
}

}  // namespace stile::lanes
