#include <sodium.h>

#include "stile/calls.hpp"

namespace stile {

KeyDigest KeyDigest::of(RegionKey key, std::uint64_t asked) noexcept {
  const std::array words{static_cast<std::uint64_t>(key), asked};
  KeyDigest digest;
  crypto_generichash(digest.bytes.data(), digest.bytes.size(),
                     reinterpret_cast<const unsigned char*>(words.data()), sizeof words, nullptr,
                     0);
  return digest;
}

}  // namespace stile
