// Which of the machine's ports a lane is to use, as LaneConfig::listen says it:
//
//     10.0.1.5:7000    10.0.1.0/24:7000    %eth1:7000    [fd00:1::]/64%eth1:7000
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "lanes/ports/subnet.hpp"
#include "stile/config.hpp"

namespace stile::ports {

/// It has an address or a subnet, or an interface, or one of the first two and an interface.
struct PortName {
  std::optional<SocketAddress> address{};
  std::optional<Subnet> subnet{};
  std::string interface {};
  std::uint16_t tcp_port = 0;
  std::optional<SocketAddress> advertise{};
  bool fallback = false;
  bool either_kind = false;  ///< As Port's.

  /// May wait for the resolver.
  [[nodiscard]] static Result<PortName> parse(const LaneConfig& lane);

  /// An address and nothing else.
  [[nodiscard]] bool is_literal() const { return address && interface.empty(); }
  [[nodiscard]] bool is_loopback() const { return is_literal() && address->is_loopback(); }
  [[nodiscard]] bool is_wildcard() const { return is_literal() && address->is_wildcard(); }
};

}  // namespace stile::ports
