// What a local program and an InboxServer say to each other, on a connection that lasts. Blocks and
// their states are in the SlotsFile, and so is the doorbell on which programs sleep.
#pragma once

#include <cstdint>
#include <filesystem>

#include "stile/inbox.hpp"

namespace stile::control {

[[nodiscard]] inline std::filesystem::path slots_file(const std::filesystem::path& socket) {
  return socket.native() + ".slots";
}

struct LoanRequest {
  static constexpr std::uint32_t kVersion = 0x53544902;

  enum class Kind : std::uint32_t {
    /// Only this is answered. A program asks no more until it has read the answer.
    status,
    /// It has taken a block from the file. This only keeps the server's counts fresh.
    taken,
    release,
    /// A release of a block that was damaged, or not used. Only for a file that has checks.
    abandon,
  };

  Kind kind = Kind::status;
  std::uint32_t version = kVersion;
  std::uint64_t offset = 0;  ///< Of the block to release.
};

struct LoanAnswer {
  InboxStatus status;
  std::uint64_t program = 0;  ///< The number with which the asker marks the blocks that it takes.
};

}  // namespace stile::control
