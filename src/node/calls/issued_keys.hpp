// Every key that this node has ever drawn, as a Bloom filter. It answers Service::keys.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "stile/calls.hpp"
#include "values/bytes.hpp"

namespace stile::node {

/// Any thread may use it.
class IssuedKeys final : public CallHandler {
 public:
  IssuedKeys();

  void add(const KeyDigest& digest);
  CallResult handle(const Caller& caller, Bytes request) noexcept override;

 private:
  struct Place {
    std::size_t word = 0;
    std::uint64_t bits = 0;
  };

  [[nodiscard]] Place place_of(const KeyDigest& digest) const;

  // Places are secret, or a peer could map the filter and then test guessed keys by itself.
  std::array<unsigned char, 16> secret_{};
  std::array<std::atomic<std::uint64_t>, 16384> words_{};
};

}  // namespace stile::node
