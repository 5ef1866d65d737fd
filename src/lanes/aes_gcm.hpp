// AES-128-GCM (NIST SP 800-38D), from the fastest library that the build and the processor have.
// All of them give the same bytes.
#pragma once

#include <cstdint>
#include <memory>

#include "lanes/signer.hpp"

namespace stile::lanes {

/// It signs by GMAC: the tag of a message that is all associated data.
class AesGcm : public Signer {
 public:
  enum class Library : std::uint8_t {
    nettle,    ///< Runs anywhere.
    ipsec_mb,  ///< Intel's vector code, for x86-64 with AES-NI.
  };

  /// The first call sets the library up, which takes a while.
  [[nodiscard]] static Library fastest();
  /// Whether that has 512-bit carry-less multiplication here. Without it, UMAC signs faster.
  [[nodiscard]] static bool is_wide();
  /// `library` is that one, or Nettle.
  [[nodiscard]] static std::unique_ptr<AesGcm> make(const Key& key, Library library = fastest());

  /// `to` is where `from` begins, or does not overlap it.
  [[nodiscard]] virtual Tag encrypt(const Nonce& nonce, Bytes from, std::byte* to) = 0;
  /// In place. The result is worthless unless this tag is the one that came with the message.
  [[nodiscard]] virtual Tag decrypt(const Nonce& nonce, MutableBytes message) = 0;
};

}  // namespace stile::lanes
