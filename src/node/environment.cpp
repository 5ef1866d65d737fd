// The settings that depend on where the program runs: its machine, and its environment.
#include <fmt/core.h>

#include <cstdlib>

#include "config/config_file.hpp"
#include "lanes/ports/main_address.hpp"
#include "node/keys/key_keeper.hpp"
#include "stile/config.hpp"

namespace stile {
namespace {

std::string_view variable(const char* name) {
  const char* const value = ::secure_getenv(name);
  return value != nullptr ? value : "";
}

tl::unexpected<Error> blame(const char* name, const Error& error) {
  return fail(error.code(), fmt::format("{}: {}", name, error.message()));
}

std::string with_port(std::string_view host_port) {
  if (std::string ipv6 = fmt::format("[{}]:0", host_port); SocketAddress::parse(ipv6)) return ipv6;
  const bool has_port = host_port.find(':') != std::string_view::npos && !host_port.ends_with(']');
  return fmt::format("{}{}", host_port, has_port ? "" : ":0");
}

/// With `loopback_only`, that is what a wildcard means.
Result<std::vector<LaneConfig>> lanes_on(std::string_view host_port, bool loopback_only) {
  const std::string given = with_port(host_port);
  // Once for all the lanes: a name may have several addresses, and give them in turn.
  auto socket = SocketAddress::resolve(given);
  if (!socket) return tl::unexpected(socket.error());
  std::string advertise;
  if (socket->is_wildcard() && loopback_only) {
    socket->ip = ports::main_address({}, *socket).ip;
  } else if (socket->is_wildcard()) {
    advertise =
        ports::main_address(ports::Host::read().value_or(ports::Host()), *socket).to_string();
  }
  // What the machine's own name means then depends on the key, so it is left to Node::start.
  const bool keeps_name = ports::is_loopback_only_here(given, *socket);
  std::string listen = keeps_name ? given : socket->to_string();
  std::vector<LaneConfig> lanes = Config().lanes;
  for (LaneConfig& lane : lanes) {
    lane.listen = listen;
    lane.advertise = advertise;
    listen = listen.substr(0, listen.rfind(':')) + ":0";
  }
  return lanes;
}

}  // namespace

Result<Config> Config::on_host(std::string_view host_port) {
  return lanes_on(host_port, false).map([](std::vector<LaneConfig> found) {
    return Config{.lanes = std::move(found)};
  });
}

Result<Config> Config::from_environment(std::string_view host_port) {
  const std::string_view file = variable("STILE_CONFIG");
  const Config laneless{.lanes = {}};
  Result<Config> config = file.empty() ? laneless : config::load_config(file, laneless);
  if (!config) return blame("STILE_CONFIG", config.error());
  const bool has_lanes = !config->lanes.empty();
  if (!has_lanes) config->lanes = Config().lanes;

  if (const auto keys = node::settle_keys(*config); !keys) return tl::unexpected(keys.error());

  if (config->ports.empty()) config->ports = variable("STILE_PORTS");
  if (config->cards.empty()) config->cards = variable("STILE_CARDS");

  const std::string_view host = variable("STILE_HOST");
  if (has_lanes || (host.empty() && host_port.empty())) return config;
  auto found = lanes_on(host.empty() ? host_port : host, !config->key && !config->insecure);
  if (!found)
    return host.empty() ? tl::unexpected(found.error()) : blame("STILE_HOST", found.error());
  config->lanes = std::move(*found);
  return config;
}

}  // namespace stile
