#include "mooncake/names.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "config/host_lookup.hpp"
#include "values/text.hpp"

namespace stile::mooncake {
namespace {

constexpr std::uint16_t kDefaultPort = 12001;  // Mooncake's.
constexpr std::size_t kPortDigits = 5;
constexpr std::uint32_t kTags = 20'000;
constexpr std::uint32_t kTagUnit = 100'000;
constexpr auto kNowhere = std::string_view::npos;

/// In its usual form, and in brackets.
std::optional<std::string> as_ipv6(std::string_view text) {
  if (text.starts_with('[') && text.ends_with(']')) text = text.substr(1, text.size() - 2);
  const std::string_view zone = text.substr(std::min(text.find('%'), text.size()));
  // A colon there begins a port.
  if (zone == "%" || zone.find_first_of(":%", 1) != kNowhere) return std::nullopt;
  text.remove_suffix(zone.size());
  in6_addr ip{};
  if (text.find('\0') != kNowhere || ::inet_pton(AF_INET6, std::string(text).c_str(), &ip) != 1)
    return std::nullopt;
  std::array<char, INET6_ADDRSTRLEN> usual{};
  ::inet_ntop(AF_INET6, &ip, usual.data(), usual.size());
  // Only a link-local address needs its zone, and the node says why it takes none.
  return fmt::format("[{}{}]", usual.data(), IN6_IS_ADDR_LINKLOCAL(&ip) ? zone : "");
}

}  // namespace

std::uint32_t tag_of(std::uint64_t incarnation) {
  return static_cast<std::uint32_t>(incarnation % kTags) + 1;
}

std::uint32_t tagged(std::uint32_t port, std::uint64_t incarnation) {
  return tag_of(incarnation) * kTagUnit + port % kTagUnit;
}

Untagged untagged(std::string_view name) {
  const std::size_t colon = name.rfind(':');
  const std::string_view digits = colon == kNowhere ? "" : name.substr(colon + 1);
  const auto number = values::parse_digits<std::uint64_t>(digits);
  if (!number || *number < kTagUnit || digits.size() > 2 * kPortDigits || digits[0] == '0')
    return {std::string(name)};
  return {fmt::format("{}:{}", name.substr(0, colon), *number % kTagUnit),
          static_cast<std::uint32_t>(*number / kTagUnit)};
}

std::string HostPort::with_port(std::uint16_t any) const {
  return fmt::format("{}:{}", host, any);
}

bool HostPort::means_loopback() const {
  return host == "localhost" || host.starts_with("127.") || host == "[::1]";
}

HostPort split(std::string_view name, bool needs_port) {
  const std::size_t colon = name.rfind(':');
  if (colon == kNowhere) return {std::string(name)};
  const std::string_view host = name.substr(0, colon);
  const std::string_view digits = name.substr(colon + 1);
  const auto port = values::parse_digits<std::uint16_t>(digits);
  const bool has_port = port && digits.size() <= kPortDigits;
  const std::optional<std::string> whole = as_ipv6(name);
  const std::optional<std::string> part = as_ipv6(host);
  if (whole && !(needs_port && has_port && part)) return {*whole};
  return {part.value_or(std::string(host)), has_port ? *port : std::uint16_t{0}};
}

Result<Address> locate(Node& node, std::string_view name) {
  if (name.find_first_of(",@") != kNowhere) return node.resolve(name);  // One of Stile's own.
  HostPort parts = split(name, /*needs_port=*/true);
  if (parts.host == "0.0.0.0") parts.host = "127.0.0.1";
  if (parts.host == "[::]") parts.host = "[::1]";
  const std::string text = parts.with_port(parts.port != 0 ? parts.port : kDefaultPort);
  const Result<config::HostSockets> sockets = config::look_up_host(text);
  if (!sockets) return tl::unexpected(sockets.error());
  SocketAddress socket = sockets->preferred;
  Result<Address> address = node.resolve(socket.to_string());
  // Node::resolve() would ask by both side by side, but does not tell which has answered.
  if (!address && address.error().code() == Errc::peer_failed && sockets->other_family) {
    socket = *sockets->other_family;
    Result<Address> by_other = node.resolve(socket.to_string());
    if (by_other || by_other.error().was_silence()) address = std::move(by_other);
  }
  if (!address) return address;
  // One that listens everywhere has had to guess which address to advertise. The caller knows.
  const SocketAddress first = address->lanes.front().socket;
  const auto is_alike = [&](const LaneAddress& lane) { return lane.socket.ip == first.ip; };
  if (first.port == socket.port && std::ranges::all_of(address->lanes, is_alike)) {
    for (LaneAddress& lane : address->lanes) lane.socket.ip = socket.ip;
  }
  return address;
}

}  // namespace stile::mooncake
