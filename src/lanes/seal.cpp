#include "lanes/seal.hpp"

#include <nettle/umac.h>
#include <xxhash.h>

#if defined(__x86_64__)
#include <xxh_x86dispatch.h>  // Picks the widest vectors that the processor has.
#endif

namespace stile::lanes {

std::uint64_t checksum(Bytes chunk) {
  return XXH3_64bits(chunk.data(), chunk.size());
}

std::uint32_t Seal::own_check(std::uint64_t number) const {
  return static_cast<std::uint32_t>(XXH3_64bits_withSeed(this, offsetof(Seal, check), number));
}

struct Signet::Key {
  SealKey bytes{};
  std::unique_ptr<umac64_ctx> expanded{};  // 2.5 KiB, so not kept while idle.
};

void Signet::Deleter::operator()(Key* key) const {
  delete key;
}

void Signet::set_key(const SealKey& key) {
  key_.reset(new Key{key});
}

Seal Signet::seal(Bytes chunk, std::uint64_t number, std::uint8_t flags,
                  std::uint8_t padding_bytes) {
  Seal seal{0, static_cast<std::uint16_t>(chunk.size()), flags, padding_bytes};
  seal.checksum = sum(seal, chunk, number);
  seal.check = check(seal, number);
  return seal;
}

std::uint64_t Signet::sum(const Seal& seal, Bytes chunk, std::uint64_t number) {
  if (!key_) return checksum(chunk);
  // The nonce ties the tag to the chunk's place in the stream, and to the rest of its seal.
  return mac(chunk, {number, std::uint64_t{seal.flags} << 8U | seal.padding_bytes});
}

// A lent chunk that does not match is not taken for damage, so a forger must not be able to say
// that it was lent.
std::uint32_t Signet::check(const Seal& seal, std::uint64_t number) {
  if (!key_ || (seal.flags & Seal::kLent) == 0) return seal.own_check(number);
  constexpr std::uint64_t kOfNoChunk = 1 << 16;
  const Bytes fields = std::as_bytes(std::span(&seal, 1)).first(offsetof(Seal, check));
  return static_cast<std::uint32_t>(mac(fields, {number, kOfNoChunk}));
}

std::uint64_t Signet::mac(Bytes message, const std::array<std::uint64_t, 2>& nonce) {
  auto& [bytes, expanded] = *key_;
  if (!expanded) {
    expanded = std::make_unique<umac64_ctx>();
    umac64_set_key(expanded.get(), bytes.data());
  }
  umac64_set_nonce(expanded.get(), sizeof nonce, reinterpret_cast<const std::uint8_t*>(&nonce));
  umac64_update(expanded.get(), message.size(),
                reinterpret_cast<const std::uint8_t*>(message.data()));
  std::uint64_t tag = 0;
  umac64_digest(expanded.get(), sizeof tag, reinterpret_cast<std::uint8_t*>(&tag));
  return tag;
}

void Signet::trim() {
  if (key_) key_->expanded.reset();
}

}  // namespace stile::lanes
