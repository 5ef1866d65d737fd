// Every byte after the handshake travels under a checksum, its *seal*, and the receiving end
// passes on none that does not match (promise 10). So nothing above a link ever sees damage.
//
// Between nodes that have a cluster key the checksum is a MAC, under a key for this direction of
// this connection. Whoever carries the bytes can then only delay them, or end the stream.
//
// The same check makes it safe to lend the caller's pages to the kernel. They cannot be
// recalled, so after an error the caller may change them while a target that was only
// paused can still wake and read them.
//
// A sealed stream is a series of runs: one or more Seals, then the chunks that they describe.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>

#include "values/bytes.hpp"

namespace stile::lanes {

/// Stays in a core's first cache between the check and the copy.
inline constexpr std::size_t kMaxChunkBytes = 24 << 10;
inline constexpr std::size_t kMaxChunksPerRun = 32;
/// What one system call moves. It stays in a core's second cache, and less would cost more calls.
inline constexpr std::size_t kBatchBytes = 256 << 10;
inline constexpr std::size_t kCacheLineBytes = 64;

/// XXH3. It guards against accidents, not against enemies.
[[nodiscard]] std::uint64_t checksum(Bytes chunk);

struct Seal {
  static constexpr std::uint8_t kMoreFollow = 1;  ///< Seals, before the chunks begin.
  static constexpr std::uint8_t kLent = 2;

  std::uint64_t checksum = 0;
  std::uint16_t chunk_bytes = 0;
  std::uint8_t flags = 0;
  /// Zeros behind the seal, to put a lent chunk where it is in its cache line at the
  /// sender. Some processors copy at half the speed otherwise.
  std::uint8_t padding_bytes = 0;
  /// Of the fields above, or a damaged length would leave the receiver waiting for bytes that
  /// never come; and of the seal's number in the stream, so that no run can go missing unnoticed.
  std::uint32_t check = 0;

  [[nodiscard]] std::uint32_t own_check(std::uint64_t number) const;
};

static_assert(sizeof(Seal) == 16 && kMaxChunkBytes <= UINT16_MAX);

using SealKey = std::array<std::uint8_t, 16>;

/// Makes and checks the seals of one stream: with XXH3 or, once it has a key, UMAC-64 (RFC 4418).
class Signet {
 public:
  /// Before the first seal.
  void set_key(const SealKey& key);

  /// Two different seals with one number must never both leave, or the key is weakened.
  [[nodiscard]] Seal seal(Bytes chunk, std::uint64_t number, std::uint8_t flags = 0,
                          std::uint8_t padding_bytes = 0);
  [[nodiscard]] bool is_intact(const Seal& seal, std::uint64_t number) {
    return check(seal, number) == seal.check;
  }
  [[nodiscard]] bool matches(const Seal& seal, Bytes chunk, std::uint64_t number) {
    return sum(seal, chunk, number) == seal.checksum;
  }

  void trim();

 private:
  struct Key;
  struct Deleter {
    void operator()(Key* key) const;
  };

  [[nodiscard]] std::uint64_t sum(const Seal& seal, Bytes chunk, std::uint64_t number);
  [[nodiscard]] std::uint32_t check(const Seal& seal, std::uint64_t number);
  [[nodiscard]] std::uint64_t mac(Bytes message, const std::array<std::uint64_t, 2>& nonce);

  std::unique_ptr<Key, Deleter> key_;
};

}  // namespace stile::lanes
