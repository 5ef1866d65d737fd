// An X25519 key pair that lasts for one run of a node. Every member has the cluster key, so this is
// what tells one member from another: it shows that two connections have the same node at their
// end.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>

namespace stile::lanes {

using PublicKey = std::array<std::uint8_t, 32>;

/// Never zero. Finding another key for it takes 2^63 tries.
[[nodiscard]] std::uint64_t fingerprint(const PublicKey& key);

class KeyPair {
 public:
  using Secret = std::array<std::uint8_t, 32>;

  KeyPair();
  KeyPair(const KeyPair&) = delete;
  KeyPair& operator=(const KeyPair&) = delete;
  ~KeyPair();

  [[nodiscard]] const PublicKey& public_key() const { return public_; }

  /// What only we and that key's owner can work out. Empty for one of the few keys that would let
  /// anybody. From any thread.
  [[nodiscard]] std::optional<Secret> agree(const PublicKey& theirs) const;

 private:
  /// Agreeing costs more than the rest of a handshake, and a peer makes many connections.
  static constexpr std::size_t kMostRemembered = 8192;

  Secret private_{};
  PublicKey public_{};
  mutable std::mutex mutex_;
  mutable std::map<PublicKey, Secret> agreed_;
};

}  // namespace stile::lanes
