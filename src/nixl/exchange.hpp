// How metadata travels to and from an agent's listener: as calls, so the lanes' handshake
// authenticates both ends, and their bounds hold for whoever has not passed it.
#pragma once

#include <cstddef>
#include <cstdint>

#include "stile/calls.hpp"

namespace stile::nixl {

/// Only a listener's node has it.
inline constexpr Service kExchangeService{64};
/// About 170,000 registrations.
inline constexpr std::size_t kMaxExchangedBytes = 4 << 20;

/// It begins each call. The status is try_again if the listener has no room for it yet, or has
/// forgotten the earlier parts.
struct ExchangeCall {
  enum class Verb : std::uint32_t {
    /// A part of the caller's metadata follows. The last is answered as Agent::add_peer() is.
    send,
    /// The result is a part of the listener's metadata, as it was at the call for offset 0.
    /// The last part is the first that is not a full result.
    fetch,
    /// The caller's name follows. It is removed, if it is known as the process that calls.
    invalidate,
  };

  Verb verb{};
  std::uint32_t offset = 0;
  std::uint32_t total_bytes = 0;  ///< Of what is sent.
};

inline constexpr std::size_t kSentPartBytes = kMaxCallBytes - sizeof(ExchangeCall);

}  // namespace stile::nixl
