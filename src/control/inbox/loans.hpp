// What a local program and an InboxServer say to each other, on a connection that lasts. The bytes
// of blocks stay in shared memory, and so does the doorbell on which programs sleep.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>

#include "stile/endpoint.hpp"
#include "stile/inbox.hpp"

namespace stile::control {

[[nodiscard]] inline std::filesystem::path slots_file(const std::filesystem::path& socket) {
  return socket.native() + ".slots";
}

struct LoanRequest {
  static constexpr std::uint32_t kVersion = 0x53544901;

  enum class Kind : std::uint32_t {
    // These two are answered. A program asks no more until it has read the answer.
    status,
    /// The same block is offered until it is accepted or declined. So a program that gives up on
    /// an answer, or dies before it reads one, loses nothing.
    offer,
    accept,
    decline,
    release,
  };

  Kind kind = Kind::status;
  std::uint32_t version = kVersion;
  std::uint64_t offset = 0;  ///< Of the block to release.
};

struct LoanAnswer {
  InboxStatus status;
  std::uint64_t id = 0;
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;
  std::array<char, Endpoint::kAddressBytes> sender{};  ///< Empty unless a block is offered.
};

}  // namespace stile::control
