#include "mooncake/setup.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <set>

#include "lanes/ports/ranks.hpp"
#include "lanes/socket.hpp"
#include "mooncake/fresh_port.hpp"
#include "mooncake/names.hpp"
#include "values/text.hpp"

namespace stile::mooncake {
namespace {

using namespace std::chrono_literals;
using std::chrono::seconds;

constexpr std::size_t kMostPortsTried = 64;
/// Mooncake's: with no MC_TRANSFER_TIMEOUT, and with one that it cannot use.
constexpr seconds kTimeout = 30s;
constexpr seconds kFallbackTimeout = 5s;
constexpr seconds kShortestTimeout = 2s;
constexpr std::uint64_t kLongestTimeoutSeconds = std::uint64_t{1} << 31;

template <typename T>
bool has_failed_with(const Result<T>& result, Errc code) {
  return !result && result.error().code() == code;
}

std::string host_of(const SocketAddress& socket) {
  return split(socket.to_string()).host;
}

/// What follows the last colon, or zero.
std::uint16_t port_in(std::string_view socket) {
  return values::parse_digits<std::uint16_t>(socket.substr(socket.rfind(':') + 1)).value_or(0);
}

bool are_default(const std::vector<LaneConfig>& lanes) {
  const auto fields = [](const LaneConfig& it) {
    return std::tie(it.listen, it.advertise, it.fallback, it.cores, it.rdma);
  };
  return std::ranges::equal(lanes, Config().lanes, {}, fields, fields);
}

/// Whether the environment gave them, though they may be the defaults. No host moves those.
bool has_lanes(const Config& config) {
  if (!are_default(config.lanes)) return true;
  const Result<Config> moved = Config::from_environment("127.0.0.1:1");
  return moved && are_default(moved->lanes);
}

/// It is for the first lane of each card, unless that has a port.
Config with_port(Config config, std::uint16_t port) {
  std::set<std::string> cards;
  for (LaneConfig& lane : config.lanes) {
    const std::string card = lane.listen.substr(0, lane.listen.rfind(':'));
    const bool takes_its_own = card.find('/') != std::string::npos &&  // A subnet does.
                               card.find('%') == std::string::npos;
    const bool is_first = cards.insert(card).second || takes_its_own;
    if (is_first && lane.listen.ends_with(":0")) lane.listen = fmt::format("{}:{}", card, port);
  }
  return config;
}

/// The wildcard of a family in which the machine has a card.
std::string everywhere() {
  for (const char* const wildcard : {"0.0.0.0", "[::]"}) {
    const Result<Config> config = Config::on_host(wildcard);
    if (config && !split(config->lanes.front().advertise).means_loopback()) return wildcard;
  }
  return "0.0.0.0";
}

}  // namespace

Setup::Setup(std::string_view local_hostname, Directory::Traits directory, const Tuning& tuning,
             Hooks hooks)
    : local_hostname_(local_hostname),
      directory_(directory),
      ports_file_(tuning.ports_file),
      hooks_(std::move(hooks)) {
  // A program may start an engine under the name that an earlier one gave out.
  HostPort parts = split(untagged(local_hostname).name);
  host_ = std::move(parts.host);
  port_ = parts.port;
}

Setup::Started Setup::start_node(const std::string& cards) {
  Result<Config> config = Config::from_environment();
  if (!config) return tl::unexpected(config.error());
  if (has_lanes(*config)) {
    if (config->cards.empty()) config->cards = cards;
    return start_configured(*config);
  }
  const bool chooses = port_ == 0 && !directory_.has_server && config->ports.empty();
  const bool needs_card = host_.empty() || (host_ == "localhost" && directory_.is_remote);
  const HostPort place{needs_card ? everywhere() : host_,
                       chooses ? choose_fresh_port(ports_file_) : port_};
  Started node = start_there_or_everywhere(*config, place.host, place.port);
  if (!node) return node;
  const SocketAddress first = (*node)->address().lanes.front().socket;
  if (first.is_loopback() && !place.means_loopback()) {
    warnings_.push_back(fmt::format(
        "{} is served on loopback alone, at {}: other machines need a cluster key and a card",
        local_hostname_, first.to_string()));
  }
  return node;
}

Result<std::uint32_t> Setup::port_for_peers(Node& node) {
  const Address& address = node.address();
  if (directory_.has_server) return address.lanes.front().socket.port;
  const Result<Config> config = Config::from_environment();
  if (!config) return tl::unexpected(config.error());
  const std::uint16_t port = port_on_our_host(*config, address);
  // Ports of a range, and fixed ones, soon pass from one process to another, whose name must not
  // be the same.
  if (!config->ports.empty()) return tagged(port, node.incarnation());
  const auto gives_it = [port](const LaneConfig& lane) {
    return port_in(lane.listen) == port || port_in(lane.advertise) == port;
  };
  if (port != port_ && std::ranges::none_of(config->lanes, gives_it)) return port;
  return node.publish(kFixedPortName, std::to_string(port)).map([&] {
    return tagged(port, node.incarnation());
  });
}

seconds Setup::timeout() {
  const char* const setting = std::getenv("MC_TRANSFER_TIMEOUT");  // NOLINT(concurrency-mt-unsafe)
  if (setting == nullptr) return kTimeout;
  std::string_view text = setting;
  text.remove_prefix(std::min(text.find_first_not_of(" \t\n\v\f\r"), text.size()));
  if (text.starts_with('+')) text.remove_prefix(1);
  text = text.substr(0, text.find_first_not_of("0123456789"));
  const auto number = values::parse_digits<std::uint64_t>(text).value_or(UINT64_MAX);
  const seconds timeout(text.empty() ? 0 : std::min(number, kLongestTimeoutSeconds));
  if (timeout >= kShortestTimeout) return timeout;
  warnings_.push_back(
      fmt::format("MC_TRANSFER_TIMEOUT must be {} seconds or more, not {}; using {}",
                  kShortestTimeout.count(), values::quote(setting), kFallbackTimeout.count()));
  return kFallbackTimeout;
}

Setup::Started Setup::start_plainly(const Config& config) {
  return Node::start(config).map([](Node node) { return std::make_shared<Node>(std::move(node)); });
}

Setup::Started Setup::start(const Config& config) const {
  Started node = hooks_.start(config);
  if (!has_failed_with(node, Errc::invalid_argument)) return node;
  return fail(Errc::invalid_argument,
              fmt::format("{} (set STILE_KEY_FILE, or STILE_CONFIG)", node.error().message()));
}

// Peers join one port to whichever of its hosts they know, so each card gets that port.
Setup::Started Setup::start_configured(const Config& config) const {
  for (const std::uint16_t port : ports_to_try(config)) {
    Started node = start(with_port(config, port));
    if (!has_failed_with(node, Errc::system)) return node;
  }
  return start(config);
}

std::vector<std::uint16_t> Setup::ports_to_try(const Config& config) const {
  const auto range = ports::PortRange::parse(config.ports);
  if (!range) return {};  // The node says why.
  const bool is_any = config.ports.empty();
  std::vector<std::uint16_t> ports;
  if (port_ != 0 && (is_any || (port_ >= range->first && port_ <= range->last)))
    ports.push_back(port_);
  if (directory_.has_server) return ports;
  if (is_any) {
    if (const std::uint16_t fresh = choose_fresh_port(ports_file_)) ports.push_back(fresh);
  } else if (const auto named = address_of(host_); !named || named->is_wildcard()) {
    // These are tagged, and so need not be fresh.
    for (unsigned each = range->first; each <= range->last && ports.size() < kMostPortsTried;
         ++each) {
      const auto port = static_cast<std::uint16_t>(each);
      if (is_free(port)) ports.push_back(port);
    }
  }
  return ports;
}

// On that port if it is free, else on any.
Setup::Started Setup::start_on(const std::string& host, std::uint16_t port) const {
  const auto on = [&](std::uint16_t each) {
    return Config::from_environment(HostPort{host}.with_port(each))
        .and_then([&](const Config& config) { return start(config); });
  };
  Started node = on(port);
  return has_failed_with(node, Errc::system) ? on(0) : node;
}

Setup::Started Setup::start_there_or_everywhere(const Config& config, const std::string& host,
                                                std::uint16_t port) {
  const Result<SocketAddress> named = hooks_.resolve(HostPort{host}.with_port(0));
  Started there = named.and_then([&](const auto& /*any*/) { return start_on(host, port); });
  const bool is_not_ours = named ? has_failed_with(there, Errc::system) && !named->is_wildcard() &&
                                       !lanes::is_local(*named)
                                 : named.error().code() == Errc::invalid_argument;
  // With `insecure`, a mistyped host must not open the memory to every network.
  if (!is_not_ours || config.insecure) return there;
  Started node = start_on(everywhere(), port);
  if (node) {
    warnings_.push_back(fmt::format("{}; listening at {} instead", there.error().message(),
                                    (*node)->address().lanes.front().socket.to_string()));
  }
  return node;
}

Result<SocketAddress> Setup::address_of(std::string_view name) const {
  return hooks_.resolve(split(name).with_port(0));
}

std::uint16_t Setup::port_on_our_host(const Config& config, const Address& address) {
  const std::uint16_t first = address.lanes.front().socket.port;
  const Result<SocketAddress> named = has_lanes(config) ? address_of(host_) : fail(Errc::not_found);
  if (named && !named->is_wildcard()) {
    for (const LaneAddress& lane : address.lanes) {
      if (lane.socket.ip == named->ip) return lane.socket.port;
    }
    if (const auto own = address_of(config.lanes.front().listen); !own || !own->is_wildcard()) {
      warnings_.push_back(fmt::format(
          "no lane is at {}, so peers that call this engine by that host cannot reach it",
          host_of(*named)));
    }
    return first;
  }
  std::set<std::string> lacking;
  for (const LaneAddress& lane : address.lanes) lacking.insert(host_of(lane.socket));
  for (const LaneAddress& lane : address.lanes) {
    if (lane.socket.port == first) lacking.erase(host_of(lane.socket));
  }
  std::string hosts;
  for (const std::string& host : lacking) hosts += (hosts.empty() ? "" : " or ") + host;
  if (!hosts.empty()) {
    warnings_.push_back(fmt::format(
        "no lane at {} has port {}, so peers cannot reach this engine by that host", hosts, first));
  }
  return first;
}

}  // namespace stile::mooncake
