#include "lanes/hmac.hpp"

#include <nettle/hmac.h>
#include <sodium.h>

namespace stile::lanes {

// Nettle's, because it uses the processor's SHA instructions, and libsodium's does not.
Mac hmac(std::span<const std::uint8_t> key, std::initializer_list<Bytes> parts) {
  hmac_sha256_ctx context;
  hmac_sha256_set_key(&context, key.size(), key.data());
  for (const Bytes part : parts)
    hmac_sha256_update(&context, part.size(), reinterpret_cast<const std::uint8_t*>(part.data()));
  Mac mac;
  hmac_sha256_digest(&context, mac.size(), mac.data());
  sodium_memzero(&context, sizeof context);
  return mac;
}

}  // namespace stile::lanes
