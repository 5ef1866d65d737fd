// What a transfer tells its peer once all of it has arrived: Mooncake's TransferNotify.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>

namespace stile::mooncake {

/// On the wire it is the length of the name, most significant byte first, and then both.
struct Notify {
  static constexpr std::size_t kLengthBytes = 4;

  /// Any bytes will do. The result refers to them.
  [[nodiscard]] static Notify unpack(std::string_view data) {
    std::size_t length = 0;
    for (const char each : data.substr(0, kLengthBytes))
      length = length << 8 | static_cast<std::uint8_t>(each);
    data.remove_prefix(std::min(kLengthBytes, data.size()));
    return {data.substr(0, length), data.substr(std::min(length, data.size()))};
  }

  [[nodiscard]] std::string pack() const {
    std::string data;
    for (std::size_t at = kLengthBytes; at-- > 0;) data += static_cast<char>(name.size() >> 8 * at);
    return data.append(name).append(message);
  }

  std::string_view name;
  std::string_view message;
};

}  // namespace stile::mooncake
