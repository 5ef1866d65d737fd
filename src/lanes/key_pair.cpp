#include "lanes/key_pair.hpp"

#include <sodium.h>

#include <cstring>

#include "os/uncancellable.hpp"
#include "values/check.hpp"

namespace stile::lanes {

std::uint64_t fingerprint(const PublicKey& key) {
  std::array<std::uint8_t, crypto_hash_sha256_BYTES> hash{};
  crypto_hash_sha256(hash.data(), key.data(), key.size());
  std::uint64_t head = 0;
  std::memcpy(&head, hash.data(), sizeof head);
  return head | 1U;
}

KeyPair::KeyPair() {
  const os::Uncancellable uncancellable;
  randombytes_buf(private_.data(), private_.size());
  STILE_CHECK(crypto_scalarmult_base(public_.data(), private_.data()) == 0);
}

KeyPair::~KeyPair() {
  sodium_memzero(private_.data(), private_.size());
}

std::optional<KeyPair::Secret> KeyPair::agree(const PublicKey& theirs) const {
  std::unique_lock lock(mutex_);
  if (const auto known = agreed_.find(theirs); known != agreed_.end()) return known->second;
  lock.unlock();

  Secret secret{};
  if (crypto_scalarmult(secret.data(), private_.data(), theirs.data()) != 0) return std::nullopt;

  lock.lock();
  const auto added = agreed_.emplace(theirs, secret).first;
  // Keys are random, so its neighbour is as good a choice as any.
  if (agreed_.size() > kMostRemembered) {
    agreed_.erase(std::prev(added == agreed_.begin() ? agreed_.end() : added));
  }
  return secret;
}

}  // namespace stile::lanes
