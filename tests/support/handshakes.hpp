// Forging a handshake's messages.
#pragma once

#include <cstddef>

#include "lanes/handshake.hpp"
#include "lanes/record.hpp"

namespace stile::test {

/// With the checksum that anyone can work out, key or no key.
template <typename Message>
[[nodiscard]] Message checksummed(Message message) {
  message.checksum =
      lanes::checksum(std::as_bytes(std::span(&message, 1)).first(offsetof(Message, checksum)));
  return message;
}

}  // namespace stile::test
