#include "node/calls/issued_keys.hpp"

#include <sodium.h>

#include <algorithm>
#include <cstring>

namespace stile::node {
namespace {

constexpr unsigned kBitsPerKey = 6;

struct Place {
  std::size_t word = 0;
  std::uint64_t bits = 0;
};

Place place_of(std::uint64_t hash) {
  std::uint64_t bits = 0;
  for (unsigned n = 0; n < kBitsPerKey; ++n, hash /= 64) bits |= 1ULL << (hash % 64);
  return {hash, bits};
}

}  // namespace

IssuedKeys::IssuedKeys() {
  randombytes_buf(secret_.data(), secret_.size());
}

std::uint64_t IssuedKeys::hash_of(const KeyDigest& digest) const {
  std::uint64_t hash = 0;
  static_assert(sizeof hash == crypto_shorthash_BYTES);
  static_assert(sizeof secret_ == crypto_shorthash_KEYBYTES);
  crypto_shorthash(reinterpret_cast<unsigned char*>(&hash), digest.bytes.data(),
                   digest.bytes.size(), secret_.data());
  return hash;
}

void IssuedKeys::add(const KeyDigest& digest, Entry& entry) noexcept {
  entry.leave();
  entry.keys_ = this;
  entry.hash_ = hash_of(digest);
  const std::lock_guard lock(mutex_);
  in_use_.insert(entry);
}

void IssuedKeys::Entry::leave() noexcept {
  if (keys_ == nullptr) return;
  const std::lock_guard lock(keys_->mutex_);
  keys_->in_use_.erase(keys_->in_use_.iterator_to(*this));
  const std::size_t number = keys_->ended_count_++;
  Filter& filter = keys_->ended_[number / kRemembered % keys_->ended_.size()];
  if (number % kRemembered == 0) filter.fill(0);
  const Place place = place_of(hash_);
  filter[place.word % filter.size()] |= place.bits;
}

bool IssuedKeys::claims(std::uint64_t hash) {
  Entry wanted;
  wanted.hash_ = hash;
  const Place place = place_of(hash);
  const std::lock_guard lock(mutex_);
  return in_use_.count(wanted) > 0 || std::ranges::any_of(ended_, [&](const Filter& filter) {
           return (filter[place.word % filter.size()] & place.bits) == place.bits;
         });
}

CallResult IssuedKeys::handle(const Caller& /*caller*/, Bytes request) noexcept {
  static_assert(kMaxCallBytes / sizeof(KeyDigest) <= 8 * kMaxResultBytes);
  if (request.size() % sizeof(KeyDigest) != 0) return {.status = Errc::invalid_argument};
  const std::size_t count = request.size() / sizeof(KeyDigest);
  CallResult result{.size = static_cast<std::uint8_t>((count + 7) / 8)};
  for (std::size_t at = 0; at < count; ++at) {
    KeyDigest digest;
    std::memcpy(digest.bytes.data(), &request[at * sizeof digest], sizeof digest);
    if (claims(hash_of(digest))) result.data[at / 8] |= std::byte{1} << (at % 8);
  }
  return result;
}

}  // namespace stile::node
