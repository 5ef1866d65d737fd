#include "address_forms.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <sstream>

#include "stile/address.hpp"

namespace stile::tools {
namespace {

constexpr std::size_t kNowhere = std::string_view::npos;

tl::unexpected<Error> bad_address(std::string_view text, std::string_view expected) {
  return fail(Errc::invalid_argument,
              fmt::format("bad address \"{}\": expected {}", text, expected));
}

std::string_view without_plus(std::string_view lane) {
  return lane.substr(lane.starts_with('+') ? 1 : 0);
}

bool is_host_name(std::string_view host) {
  const auto is_allowed = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_';
  };
  return std::ranges::all_of(host, is_allowed) && host.find_first_not_of("0123456789.") != kNowhere;
}

/// Gives the port.
Result<std::uint16_t> check_host_and_port(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  if (colon != kNowhere && is_host_name(text.substr(0, colon))) {
    const auto stand_in = SocketAddress::parse(fmt::format("0.0.0.0{}", text.substr(colon)));
    if (stand_in) return stand_in->port;
  }
  return SocketAddress::parse(text).map([](const SocketAddress& socket) { return socket.port; });
}

/// ADDRESS or ADDRESS/BITS.
bool is_subnet(std::string_view text) {
  const std::size_t slash = text.find('/');
  const auto address = SocketAddress::parse(fmt::format("{}:0", text.substr(0, slash)));
  if (!address || slash == kNowhere) return address.has_value();
  unsigned bits = 0;
  const auto [end, error] = std::from_chars(text.begin() + slash + 1, text.end(), bits);
  return error == std::errc{} && end == text.end() && bits <= (address->is_ipv4() ? 32 : 128);
}

Status check_lane(std::string_view text) {
  if (text.find_first_of("%/") == kNowhere) return check_host_and_port(text).map([](auto) {});
  const std::size_t colon = text.rfind(':');
  const std::string_view place = text.substr(0, colon);
  const std::string_view subnet = place.substr(0, place.find('%'));
  if (colon != kNowhere && check_host_and_port(fmt::format("0.0.0.0{}", text.substr(colon))) &&
      !place.ends_with('%') && (subnet.empty() || is_subnet(subnet))) {
    return {};
  }
  return bad_address(text, "%INTERFACE:PORT or SUBNET/BITS:PORT, as in 10.0.1.0/24:7000");
}

std::vector<std::string> lanes_of(const std::string& peer) {
  std::vector<std::string> lanes;
  std::istringstream in(without_incarnation(peer) + ',');
  for (std::string lane; std::getline(in, lane, ',');) lanes.push_back(lane);
  return lanes;
}

Status check_count(const std::vector<std::string>& lanes) {
  if (lanes.size() <= kMaxLanes) return {};
  return fail(Errc::invalid_argument, fmt::format("there may be {} lanes at most", kMaxLanes));
}

Status check_fabric(const std::vector<std::string>& lanes) {
  const auto is_fallback = [](const std::string& lane) { return lane.starts_with('+'); };
  if (lanes.empty() || !std::ranges::all_of(lanes, is_fallback)) return {};
  return fail(Errc::invalid_argument, "at least one lane must not be a fallback");
}

}  // namespace

std::string without_incarnation(std::string_view address) {
  return std::string(address.substr(0, address.find('@')));
}

std::string without_keys(std::string text) {
  constexpr std::size_t kKeyDigits = 16;
  constexpr std::string_view kHex = "0123456789abcdefABCDEF";
  // Most of a cluster key's 64 is as good as all.
  constexpr std::size_t kSecretDigits = 48;
  for (std::size_t start = text.find_first_of(kHex); start != std::string::npos;) {
    const std::size_t end = std::min(text.find_first_not_of(kHex, start), text.size());
    if (end - start >= kSecretDigits) text.replace(start, end - start, end - start, '*');
    start = text.find_first_of(kHex, end);
  }
  // As in KEY:SIZE:RIGHTS. No address has so many digits before a colon.
  for (std::size_t colon = text.find(':', kKeyDigits); colon != std::string::npos;
       colon = text.find(':', colon + 1)) {
    const std::size_t end = text.find_first_not_of("0123456789", colon + 1);
    if (end == std::string::npos || end == colon + 1 || text[end] != ':') continue;
    const std::size_t start = colon - kKeyDigits;
    if (text.find_first_not_of(kHex, start) == colon)
      text.replace(start, kKeyDigits, kKeyDigits, '*');
  }
  return text;
}

Status check_peer(const std::string& peer) {
  if (!Address::parse("127.0.0.1:1" + peer.substr(without_incarnation(peer).size())))
    return bad_address(peer, "16 hexadecimal digits after the @");
  const auto lanes = lanes_of(peer);
  for (const std::string& lane : lanes) {
    const auto port = check_host_and_port(without_plus(lane));
    if (!port) return tl::unexpected(port.error());
    if (*port == 0) return bad_address(lane, "HOST:PORT, with a port above 0");
    if (const auto socket = SocketAddress::parse(without_plus(lane));
        socket && socket->is_wildcard()) {
      return bad_address(lane, "a host, since nobody can dial a wildcard");
    }
  }
  return check_count(lanes);
}

Status check_whole_or_lone(const std::string& peer) {
  const auto lanes = lanes_of(peer);
  return check_peer(peer).and_then(
      [&] { return lanes.size() == 1 ? Status{} : check_fabric(lanes); });
}

Status check_addresses(const AgentFlags& flags) {
  if (auto checked = check_count(flags.listen); !checked) return checked;
  if (auto checked = check_fabric(flags.listen); !checked) return checked;
  for (const std::string& lane : flags.listen) {
    if (auto checked = check_lane(without_plus(lane)); !checked) return checked;
  }
  std::vector<std::string> sockets;
  sockets.reserve(flags.advertise.size());
  for (const std::string& lane : flags.advertise) {
    if (!without_plus(lane).empty()) sockets.emplace_back(without_plus(lane));
  }
  if (flags.host) {
    const bool has_port = flags.host->find(':') != kNowhere && !flags.host->ends_with(']');
    sockets.push_back(*flags.host + (has_port ? "" : ":0"));
  }
  for (const auto& [key, value] : flags.agent) {
    if (key != "metrics") continue;
    const bool port_alone = value.find_first_not_of("0123456789") == kNowhere;
    sockets.push_back((port_alone ? "127.0.0.1:" : "") + value);
  }
  for (const std::string& socket : sockets) {
    if (const auto port = check_host_and_port(socket); !port) return tl::unexpected(port.error());
  }
  return {};
}

}  // namespace stile::tools
