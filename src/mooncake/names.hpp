// Hosts and ports, in every way that Mooncake lets them be written.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "stile/node.hpp"

namespace stile::mooncake {

/// An engine publishes this if its port was given to it, so that it succeeds whoever had that port.
inline constexpr std::string_view kFixedPortName = "mooncake.fixed_port";

/// It tells a process from nearly all others that have had its port.
[[nodiscard]] std::uint32_t tag_of(std::uint64_t incarnation);
/// The tag goes before the five digits of the port, and the whole fits a signed 32-bit integer.
[[nodiscard]] std::uint32_t tagged(std::uint32_t port, std::uint64_t incarnation);

struct Untagged {
  std::string name;  ///< With its real port.
  std::optional<std::uint32_t> tag{};
};
[[nodiscard]] Untagged untagged(std::string_view name);

struct HostPort {
  std::string host;        ///< With brackets, if it is an IPv6 address.
  std::uint16_t port = 0;  ///< Zero unless it has a valid one.

  [[nodiscard]] std::string with_port(std::uint16_t any) const;
  /// By its text, and not by what that resolves to.
  [[nodiscard]] bool means_loopback() const;

  friend bool operator==(const HostPort&, const HostPort&) = default;
};
/// "fd00::2:7000" is one address, unless the name `needs_port`.
[[nodiscard]] HostPort split(std::string_view name, bool needs_port = false);

/// The lanes of whichever node has that host and port. It waits for the network.
[[nodiscard]] Result<Address> locate(Node& node, std::string_view name);

}  // namespace stile::mooncake
