#include <nettle/umac.h>
#include <sodium.h>

#include "lanes/signer.hpp"

namespace stile::lanes {
namespace {

class Umac final : public Signer {
 public:
  explicit Umac(const Key& key) { umac64_set_key(&context_, key.data()); }
  ~Umac() override { sodium_memzero(&context_, sizeof context_); }

  Tag sign(const Nonce& nonce, Bytes message) override {
    umac64_set_nonce(&context_, nonce.size(), nonce.data());
    umac64_update(&context_, message.size(), reinterpret_cast<const std::uint8_t*>(message.data()));
    Tag tag{};
    umac64_digest(&context_, UMAC64_DIGEST_SIZE, tag.data());
    return tag;
  }

 private:
  umac64_ctx context_{};
};

}  // namespace

std::unique_ptr<Signer> Signer::umac(const Key& key) {
  return std::make_unique<Umac>(key);
}

}  // namespace stile::lanes
