#include "lanes/ports/port_name.hpp"

#include <fmt/core.h>
#include <net/if.h>

#include <algorithm>

#include "values/text.hpp"

namespace stile::ports {
namespace {

tl::unexpected<Error> bad_name(std::string_view text, std::string_view reason) {
  return fail(Errc::invalid_argument,
              fmt::format("bad address {}: {}", values::quote(text), reason));
}

bool is_interface_name(std::string_view name) {
  return !name.empty() && name.size() < IFNAMSIZ && std::ranges::all_of(name, [](char c) {
    return c > ' ' && c <= '~' && c != '/' && c != ':';
  });
}

Result<PortName> parse_listen(std::string_view text) {
  if (text.find_first_of("%/") == std::string_view::npos) {
    return SocketAddress::resolve(text).map([](const SocketAddress& address) {
      return PortName{.address = address, .tcp_port = address.port};
    });
  }
  const std::size_t colon = text.rfind(':');
  const auto tcp_port = values::parse_digits<std::uint16_t>(text.substr(colon + 1));
  if (!tcp_port) return bad_name(text, "expected a port, as in %eth1:7000 or 10.0.1.0/24:7000");
  PortName name{.tcp_port = *tcp_port};

  std::string_view host = text.substr(0, colon);
  if (const std::size_t percent = host.find('%'); percent != std::string_view::npos) {
    name.interface = host.substr(percent + 1);
    if (!is_interface_name(name.interface)) return bad_name(text, "no interface has such a name");
    host = host.substr(0, percent);
    if (host.empty()) return name;
  }
  const std::size_t slash = host.find('/');
  const auto address = SocketAddress::parse(fmt::format("{}:{}", host.substr(0, slash), *tcp_port));
  const bool lacks_brackets = host.find(':') != std::string_view::npos && !host.starts_with('[');
  if (!address || lacks_brackets) {
    return bad_name(text, "expected a subnet, as in 10.0.1.0/24 or [fd00:1::]/64");
  }
  if (slash == std::string_view::npos) {
    name.address = *address;
    return name;
  }
  const auto bits = values::parse_digits<unsigned>(host.substr(slash + 1));
  if (!bits || *bits > (address->is_ipv4() ? 32 : 128)) {
    return bad_name(text, "a prefix has 0 to 32 bits, or to 128 in IPv6");
  }
  name.subnet = {*address, *bits};
  return name;
}

}  // namespace

Result<PortName> PortName::parse(const LaneConfig& lane) {
  auto name = parse_listen(lane.listen);
  if (!name) return name;
  name->fallback = lane.fallback;
  if (!lane.advertise.empty()) {
    const auto advertise = SocketAddress::resolve(lane.advertise);
    if (!advertise) return tl::unexpected(advertise.error());
    name->advertise = *advertise;
  }
  return name;
}

}  // namespace stile::ports
