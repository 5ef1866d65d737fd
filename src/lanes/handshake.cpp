#include "lanes/handshake.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include <cstddef>

namespace stile::lanes {
namespace {

// Different labels, so that neither end's proof can be played back as the other's.
constexpr char kDiallerLabel = 'D';
constexpr char kAcceptorLabel = 'A';

template <typename Message>
MutableBytes bytes_of(Message& message) {
  return std::as_writable_bytes(std::span(&message, 1));
}

bool same(const Handshake::Mac& a, const Handshake::Mac& b) {
  return crypto_verify_32(a.data(), b.data()) == 0;
}

Status check(const Handshake::Preamble& preamble) {
  if (preamble.magic != Handshake::Preamble().magic) {
    return fail(Errc::invalid_argument, "the other end is not a Stile node");
  }
  if (preamble.version != kWireVersion) {
    return fail(Errc::invalid_argument,
                fmt::format("the other end speaks protocol version {}, and this node version {}",
                            preamble.version, kWireVersion));
  }
  return {};
}

tl::unexpected<Error> wrong_key() {
  return fail(Errc::access_denied, "the two nodes do not have the same cluster key");
}

}  // namespace

Handshake::Handshake(Role role, const Credentials& credentials)
    : credentials_(credentials), step_(role == Role::dialler ? Step::challenge : Step::response) {
  if (role == Role::dialler) {
    input_ = bytes_of(challenge_);
  } else {
    randombytes_buf(challenge_.nonce.data(), challenge_.nonce.size());
    output_ = bytes_of(challenge_);
    input_ = bytes_of(response_);
  }
}

Status Handshake::received(std::size_t count) {
  input_ = input_.subspan(count);
  Status status = advance();
  if (!status) {
    step_ = Step::failed;
    input_ = {};
  }
  return status;
}

Status Handshake::advance() {
  // Preambles start out right and are overwritten by what arrives, so a stranger
  // is turned away at its first wrong byte.
  if (auto status = check(challenge_.preamble); !status) return status;
  if (auto status = check(response_.preamble); !status) return status;
  if (!input_.empty()) return {};

  if (step_ == Step::challenge) {
    response_.name = credentials_.name;
    response_.sealed = credentials_.seals ? 1 : 0;
    randombytes_buf(response_.nonce.data(), response_.nonce.size());
    response_.mac = sign(kDiallerLabel);
    output_ = bytes_of(response_);
    input_ = bytes_of(verdict_);
    step_ = Step::verdict;
  } else if (step_ == Step::response) {
    output_ = bytes_of(verdict_);
    if (!same(response_.mac, sign(kDiallerLabel))) return wrong_key();
    verdict_.mac = sign(kAcceptorLabel);
    step_ = Step::done;
  } else if (step_ == Step::verdict) {
    if (!same(verdict_.mac, sign(kAcceptorLabel))) return wrong_key();
    step_ = Step::done;
  }
  return {};
}

Handshake::Mac Handshake::sign(char label) const {
  crypto_auth_hmacsha256_state state;
  const auto add = [&](const void* bytes, std::size_t size) {
    crypto_auth_hmacsha256_update(&state, static_cast<const unsigned char*>(bytes), size);
  };
  crypto_auth_hmacsha256_init(&state, credentials_.key.bytes.data(), credentials_.key.bytes.size());
  add(&label, sizeof label);
  add(&challenge_, sizeof challenge_);
  add(&response_, offsetof(Response, mac));
  Mac mac;
  crypto_auth_hmacsha256_final(&state, mac.data());
  return mac;
}

}  // namespace stile::lanes
