// A MAC with its key expanded, which takes 1 to 4 KiB. One thread at a time may use it.
#pragma once

#include <array>
#include <cstdint>
#include <memory>

#include "values/bytes.hpp"

namespace stile::lanes {

class Signer {
 public:
  using Key = std::array<std::uint8_t, 16>;
  using Nonce = std::array<std::uint8_t, 12>;
  using Tag = std::array<std::uint8_t, 16>;

  /// UMAC-64 (RFC 4418). The second half of its tags is zeros.
  [[nodiscard]] static std::unique_ptr<Signer> umac(const Key& key);

  Signer() = default;
  Signer(const Signer&) = delete;
  Signer& operator=(const Signer&) = delete;
  virtual ~Signer() = default;

  [[nodiscard]] virtual Tag sign(const Nonce& nonce, Bytes message) = 0;
};

}  // namespace stile::lanes
