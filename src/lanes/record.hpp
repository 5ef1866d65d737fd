// Every byte after the handshake travels under a checksum, its *record header*, and the receiving
// end passes on none that does not match (promise 10). So nothing above a link ever sees damage.
//
// Between nodes that have a cluster key the checksum is a MAC, under a key for this direction of
// this connection. Whoever carries the bytes can then only delay them, or end the stream. If the
// two ends have agreed to encrypt, it cannot read them either.
//
// A sealed stream is a series of runs: one or more headers, then the chunks that they describe.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>

#include "lanes/aes_gcm.hpp"
#include "lanes/terms.hpp"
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

struct RecordHeader {
  static constexpr std::uint8_t kMoreFollow = 1;  ///< More headers, before the chunks begin.

  Signer::Tag tag{};  ///< Without a key: the chunk's checksum, and zeros.
  std::uint16_t chunk_bytes = 0;
  std::uint8_t flags = 0;
  std::uint8_t unused = 0;
  /// Of the fields above, or a damaged length would leave the receiver waiting for bytes that
  /// never come; and of the header's number in the stream, so that no run can go missing unnoticed.
  std::uint32_t check = 0;

  [[nodiscard]] std::uint32_t own_check(std::uint64_t number) const;
};

static_assert(sizeof(RecordHeader) == 24 && kMaxChunkBytes <= UINT16_MAX);

/// The secret of one direction of one connection. The cipher's keys are derived from it.
using RecordKey = std::array<std::uint8_t, 16>;

/// Each such stretch of a stream has a key of its own. That is 24 GiB at most, a fifteenth of what
/// TLS 1.3 allows AES-GCM under one key.
inline constexpr std::uint64_t kRecordsPerKey = 1 << 20;

/// Makes and checks the headers of one stream: with XXH3 or, once it has a key, with a Cipher.
///
/// A header's number is its nonce. So two different chunks with one number must never both leave
/// the process, even in part: whoever saw both could forge others, and compare their contents.
class Signet {
 public:
  /// Before the first header.
  void set_key(const RecordKey& key, Cipher cipher = Cipher::aes_gmac);
  [[nodiscard]] bool encrypts() const { return cipher_ == Cipher::aes_gcm; }

  /// For a chunk that is sent as it is, so not if it encrypts.
  [[nodiscard]] RecordHeader seal(Bytes chunk, std::uint64_t number, std::uint8_t flags = 0);
  /// If it encrypts. What is to be sent goes to `to`, which may be where the chunk is.
  [[nodiscard]] RecordHeader encrypt(Bytes chunk, std::byte* to, std::uint64_t number);

  /// Checks the chunk, and decrypts it in place if need be. If false, its bytes are of no use.
  [[nodiscard]] bool open(const RecordHeader& header, MutableBytes chunk, std::uint64_t number);

  void trim() {
    if (key_) key_->stretch.reset();
  }

 private:
  [[nodiscard]] Signer::Tag sign(const RecordHeader& header, Bytes chunk, std::uint64_t number);
  [[nodiscard]] Signer& key_for(std::uint64_t number);
  [[nodiscard]] AesGcm& gcm_for(std::uint64_t number);

  struct Stretch {
    std::uint64_t number = 0;
    std::unique_ptr<Signer> signer;
  };
  struct Key {
    RecordKey secret{};
    std::unique_ptr<Stretch> stretch{};  // Large, so not kept while idle.
  };

  std::unique_ptr<Key> key_;
  Cipher cipher_ = Cipher::aes_gmac;
};

}  // namespace stile::lanes
