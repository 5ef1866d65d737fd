#include "node/calls/issued_keys.hpp"

#include <sodium.h>

#include <cstring>

namespace stile::node {
namespace {

constexpr unsigned kBitsPerKey = 6;

}  // namespace

IssuedKeys::IssuedKeys() {
  randombytes_buf(secret_.data(), secret_.size());
}

IssuedKeys::Place IssuedKeys::place_of(const KeyDigest& digest) const {
  std::uint64_t hash = 0;
  static_assert(sizeof hash == crypto_shorthash_BYTES);
  static_assert(sizeof secret_ == crypto_shorthash_KEYBYTES);
  crypto_shorthash(reinterpret_cast<unsigned char*>(&hash), digest.bytes.data(),
                   digest.bytes.size(), secret_.data());
  std::uint64_t bits = 0;
  for (unsigned n = 0; n < kBitsPerKey; ++n, hash /= 64) bits |= 1ULL << (hash % 64);
  return {hash % words_.size(), bits};
}

void IssuedKeys::add(const KeyDigest& digest) {
  const Place place = place_of(digest);
  words_[place.word] |= place.bits;
}

CallResult IssuedKeys::handle(const Caller& /*caller*/, Bytes request) noexcept {
  static_assert(kMaxCallBytes / sizeof(KeyDigest) <= 8 * kMaxResultBytes);
  if (request.size() % sizeof(KeyDigest) != 0) return {.status = Errc::invalid_argument};
  const std::size_t count = request.size() / sizeof(KeyDigest);
  CallResult result{.size = static_cast<std::uint8_t>((count + 7) / 8)};
  for (std::size_t at = 0; at < count; ++at) {
    KeyDigest digest;
    std::memcpy(digest.bytes.data(), &request[at * sizeof digest], sizeof digest);
    const Place place = place_of(digest);
    if ((words_[place.word] & place.bits) == place.bits) {
      result.data[at / 8] |= std::byte{1} << (at % 8);
    }
  }
  return result;
}

}  // namespace stile::node
