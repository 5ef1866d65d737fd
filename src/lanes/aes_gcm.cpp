#include "lanes/aes_gcm.hpp"

#include <nettle/gcm.h>
#include <sodium.h>

#ifdef STILE_HAS_IPSEC_MB
#include <intel-ipsec-mb.h>
#endif

#include <new>

#include "values/check.hpp"

namespace stile::lanes {
namespace {

const std::uint8_t* octets(const std::byte* bytes) {
  return reinterpret_cast<const std::uint8_t*>(bytes);
}

std::uint8_t* octets(std::byte* bytes) {
  return reinterpret_cast<std::uint8_t*>(bytes);
}

class NettleGcm final : public AesGcm {
 public:
  explicit NettleGcm(const Key& key) { gcm_aes128_set_key(&context_, key.data()); }
  ~NettleGcm() override { sodium_memzero(&context_, sizeof context_); }

  Tag sign(const Nonce& nonce, Bytes message) override {
    gcm_aes128_set_iv(&context_, nonce.size(), nonce.data());
    gcm_aes128_update(&context_, message.size(), octets(message.data()));
    return finish();
  }

  Tag encrypt(const Nonce& nonce, Bytes from, std::byte* to) override {
    gcm_aes128_set_iv(&context_, nonce.size(), nonce.data());
    gcm_aes128_encrypt(&context_, from.size(), octets(to), octets(from.data()));
    return finish();
  }

  Tag decrypt(const Nonce& nonce, MutableBytes message) override {
    gcm_aes128_set_iv(&context_, nonce.size(), nonce.data());
    gcm_aes128_decrypt(&context_, message.size(), octets(message.data()), octets(message.data()));
    return finish();
  }

 private:
  Tag finish() {
    Tag tag;
    gcm_aes128_digest(&context_, tag.size(), tag.data());
    return tag;
  }

  gcm_aes128_ctx context_{};
};

#ifdef STILE_HAS_IPSEC_MB

/// The library's functions for this processor. They are null if it has none.
struct IpsecMb {
  aes_gcm_pre_t expand = nullptr;
  aes_gcm_enc_dec_t encrypt = nullptr;
  aes_gcm_enc_dec_t decrypt = nullptr;
  bool wide = false;
};

// The functions do not use the manager that picks them, which takes 200 KB.
IpsecMb pick_functions() {
  const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), free_mb_mgr);
  if (!manager) throw std::bad_alloc();
  const auto has = [&](std::uint64_t features) {
    return (manager->features & features) == features;
  };
  if (!has(IMB_CPUFLAGS_SSE)) return {};
  init_mb_mgr_auto(manager.get(), nullptr);
  if (imb_get_errno(manager.get()) != 0) return {};
  return {manager->gcm128_pre, manager->gcm128_enc, manager->gcm128_dec,
          has(IMB_CPUFLAGS_AVX512_T2)};
}

const IpsecMb& ipsec_mb() {
  static const IpsecMb functions = pick_functions();
  return functions;
}

class IpsecMbGcm final : public AesGcm {
 public:
  explicit IpsecMbGcm(const Key& key) { library_.expand(key.data(), &key_); }
  ~IpsecMbGcm() override { sodium_memzero(&key_, sizeof key_); }

  Tag sign(const Nonce& nonce, Bytes message) override {
    Tag tag;
    gcm_context_data context;
    library_.encrypt(&key_, &context, nullptr, nullptr, 0, nonce.data(), octets(message.data()),
                     message.size(), tag.data(), tag.size());
    return tag;
  }

  Tag encrypt(const Nonce& nonce, Bytes from, std::byte* to) override {
    Tag tag;
    gcm_context_data context;
    library_.encrypt(&key_, &context, octets(to), octets(from.data()), from.size(), nonce.data(),
                     nullptr, 0, tag.data(), tag.size());
    return tag;
  }

  Tag decrypt(const Nonce& nonce, MutableBytes message) override {
    Tag tag;
    gcm_context_data context;
    library_.decrypt(&key_, &context, octets(message.data()), octets(message.data()),
                     message.size(), nonce.data(), nullptr, 0, tag.data(), tag.size());
    return tag;
  }

 private:
  const IpsecMb& library_ = ipsec_mb();
  alignas(64) gcm_key_data key_{};
};

#endif

}  // namespace

AesGcm::Library AesGcm::fastest() {
#ifdef STILE_HAS_IPSEC_MB
  if (ipsec_mb().expand != nullptr) return Library::ipsec_mb;
#endif
  return Library::nettle;
}

bool AesGcm::is_wide() {
#ifdef STILE_HAS_IPSEC_MB
  return ipsec_mb().wide;
#else
  return false;
#endif
}

std::unique_ptr<AesGcm> AesGcm::make(const Key& key, Library library) {
#ifdef STILE_HAS_IPSEC_MB
  if (library == Library::ipsec_mb) return std::make_unique<IpsecMbGcm>(key);
#endif
  STILE_CHECK(library == Library::nettle);
  return std::make_unique<NettleGcm>(key);
}

}  // namespace stile::lanes
