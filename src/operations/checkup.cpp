#include "stile/checkup.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <set>

#include "lanes/ports/ranks.hpp"
#include "lanes/socket.hpp"
#include "node/node_core.hpp"
#include "operations/machine.hpp"

namespace stile {
namespace operations {
namespace {

using Level = Finding::Level;
using ports::Port;
using ports::PortName;

class Examination {
 public:
  Examination(const Machine& machine, const Config& config, ClusterSize cluster)
      : machine_(machine), config_(config), cluster_(cluster) {}

  std::vector<Finding> run() {
    if (!survey()) return std::move(findings_);
    check_key();
    for (unsigned lane = 0; lane < ports_.size(); ++lane) check_lane(lane, ports_[lane]);
    check_mtu();
    check_port_range();
    check_limits();
    check_neighbours(true);
    check_neighbours(false);
    check_gpu();
    return std::move(findings_);
  }

 private:
  void add(Level level, std::string subject, std::string_view text, std::string remedy = {}) {
    findings_.push_back({level, std::move(subject), std::string(text), std::move(remedy)});
  }

  [[nodiscard]] std::optional<std::uint64_t> sysctl(const std::string& name) const {
    const auto found = machine_.sysctls.find(name);
    return found != machine_.sysctls.end() ? std::optional(found->second) : std::nullopt;
  }

  [[nodiscard]] static bool leaves_loopback(const Port& port) {
    return port.address && !port.address->is_loopback();
  }

  bool survey() {
    for (const LaneConfig& lane : config_.lanes) {
      auto name = PortName::parse(lane);
      if (!name) {
        add(Level::fault, "lanes", name.error().message(), "correct it in the configuration");
        return false;
      }
      names_.push_back(std::move(*name));
    }
    const auto look = [&] { ports_ = ports::survey(names_, machine_.host, {}, lanes::is_local); };
    look();
    if (!config_.cards.empty()) check_cards();
    if (ports::prefer_cards(ports::own_cards(config_.cards, {}), ports_, names_)) look();
    return true;
  }

  void check_cards() {
    const std::size_t groups = std::ranges::count(config_.cards, ';') + 1;
    for (std::size_t rank = 0; rank < std::min<std::size_t>(groups, cluster_.ranks); ++rank) {
      std::vector<PortName> names = names_;
      const std::vector<std::string> cards = ports::own_cards(config_.cards, rank);
      if (ports::prefer_cards(cards, ports_, names)) continue;
      return add(Level::advice, "cards",
                 fmt::format("\"{}\" has no fabric lane, so a rank that is given it prefers none",
                             fmt::join(cards, ",")),
                 "name the cards that the lanes are on");
    }
  }

  void check_key() {
    if (std::ranges::all_of(names_, &PortName::is_loopback)) {
      add(Level::advice, "lanes", "all are on loopback, which no other machine can reach",
          "set STILE_HOST and a key, or name the cards in a configuration");
    }
    if (config_.key) return add(Level::fine, "key", "there is a cluster key");
    const bool starts = config_.insecure || std::ranges::all_of(names_, &PortName::is_loopback);
    add(starts ? Level::advice : Level::fault, "key", "there is no cluster key",
        "run `stile keygen FILE`, copy that to every host, and set STILE_KEY_FILE");
  }

  void check_lane(unsigned lane, const Port& port) {
    const std::string subject = fmt::format("lane {}", lane);
    if (!port.is_up() || !port.address) {
      return add(Level::fault, subject, port.fault,
                 port.interface.empty()
                     ? "compare its `listen` with `ip -brief address`"
                     : fmt::format("ip link set {} up, and check its cable", port.interface));
    }
    if (!port.sharing.empty()) {
      return add(Level::advice, subject, port.sharing,
                 "give each lane a card and a subnet of its own, or see \"Several cards in one "
                 "subnet\" in the manual");
    }
    const auto is_its_route = [&](const ports::Route& route) {
      return route.interface == port.interface &&
             route.to.member.is_ipv4() == port.address->is_ipv4();
    };
    const auto card =
        std::ranges::find(machine_.host.interfaces, port.interface, &ports::Interface::name);
    if (card != machine_.host.interfaces.end() && card->is_card &&
        std::ranges::none_of(machine_.host.routes, is_its_route)) {
      return add(Level::advice, subject,
                 fmt::format("the main table has no route by {}, so its bytes leave by another "
                             "card unless a rule says otherwise",
                             port.interface),
                 fmt::format("ip route add NETWORK/BITS dev {}", port.interface));
    }
    add(Level::fine, subject,
        fmt::format("{}{}{}{}", ports::host_of(*port.address), port.interface.empty() ? "" : " on ",
                    port.interface, port.fallback ? ", a fallback" : ""));
  }

  void check_mtu() {
    constexpr unsigned kJumbo = 8000;
    std::map<std::string, unsigned> cards;
    for (const Port& port : ports_) {
      const auto mtu = machine_.mtu.find(port.interface);
      if (!port.fallback && leaves_loopback(port) && mtu != machine_.mtu.end()) cards.insert(*mtu);
    }
    for (const auto& [card, mtu] : cards) {
      if (mtu >= kJumbo) {
        add(Level::fine, "MTU", fmt::format("{} on {}", mtu, card));
      } else {
        add(Level::advice, "MTU",
            fmt::format("{} on {}; jumbo frames take less CPU time", mtu, card),
            fmt::format(
                "ip link set {} mtu 9000, if every host and switch on its network allows it",
                card));
      }
    }
  }

  [[nodiscard]] bool share_an_address(std::size_t one, std::size_t other) const {
    const auto& a = ports_[one].address;
    const auto& b = ports_[other].address;
    return a && b &&
           (a->ip == b->ip ||
            (a->is_ipv4() == b->is_ipv4() && (a->is_wildcard() || b->is_wildcard())));
  }

  [[nodiscard]] std::optional<SocketAddress> port_of_two_lanes() const {
    for (std::size_t lane = 0; lane < names_.size(); ++lane) {
      const std::uint16_t port = names_[lane].tcp_port;
      for (std::size_t other = 0; other < lane && port != 0; ++other) {
        if (names_[other].tcp_port != port || !share_an_address(lane, other)) continue;
        return SocketAddress{ports_[lane].address.value_or(SocketAddress{}).ip, port};
      }
    }
    return std::nullopt;
  }

  /// Of those that a node takes from the range.
  [[nodiscard]] std::size_t most_ports_on_one_address() const {
    std::map<decltype(SocketAddress::ip), std::size_t> taken;
    std::size_t most = 0;
    for (std::size_t lane = 0; lane < names_.size(); ++lane) {
      const auto& address = ports_[lane].address;
      if (address && names_[lane].tcp_port == 0) most = std::max(most, ++taken[address->ip]);
    }
    return most;
  }

  void check_port_range() {
    const auto range = ports::PortRange::parse(config_.ports);
    const std::uint64_t needed = std::uint64_t{cluster_.ranks} * names_.size();
    const std::string remedy =
        fmt::format("give each lane port 0, and set ports = \"7000-{}\"", 7000 + 2 * needed - 1);
    const auto is_fixed = [](const PortName& name) { return name.tcp_port != 0; };
    if (!range) {
      add(Level::fault, "ports", range.error().message(), remedy);
    } else if (const auto shared = port_of_two_lanes()) {
      add(Level::fault, "ports", fmt::format("two lanes are on {}", shared->to_string()), remedy);
    } else if (const std::size_t least = most_ports_on_one_address();
               range->first != 0 && range->size() < least) {
      add(Level::fault, "ports",
          fmt::format("one rank needs {}, and there are {}", least, range->size()), remedy);
    } else if (cluster_.ranks > 1 && std::ranges::any_of(names_, is_fixed)) {
      add(Level::advice, "ports",
          "a lane has a fixed port, so only one process can use this configuration", remedy);
    } else if (range->first == 0) {
      add(Level::fine, "ports", "there is no range: a lane without a port takes any that is free");
    } else if (range->size() < needed) {
      add(Level::advice, "ports",
          fmt::format("{} ranks may need {}, and there are {}", cluster_.ranks, needed,
                      range->size()),
          remedy);
    } else if (range->last >= sysctl("net.ipv4.ip_local_port_range").value_or(UINT32_MAX)) {
      add(Level::advice, "ports", "the kernel may give some of them to outgoing connections",
          fmt::format("sysctl net.ipv4.ip_local_reserved_ports={}-{}", range->first, range->last));
    } else {
      add(Level::fine, "ports",
          fmt::format("a firewall must let in TCP to {}-{}", range->first, range->last));
    }
  }

  void check_enough(const char* subject, Level if_not, std::uint64_t have, std::uint64_t needed,
                    std::string remedy) {
    const std::string text = fmt::format("room for {}; {} hosts of {} ranks may need {}", have,
                                         cluster_.hosts, cluster_.ranks, needed);
    add(have >= needed ? Level::fine : if_not, subject, text,
        have >= needed ? "" : std::move(remedy));
  }

  // A connection on each lane, each way, in the three quarters of the limit that a node uses.
  void check_limits() {
    const std::uint64_t peers = std::uint64_t{cluster_.hosts} * cluster_.ranks;
    const std::uint64_t descriptors = peers * names_.size() * 2 * 4 / 3;
    check_enough("descriptors", Level::advice, machine_.most_descriptors, descriptors,
                 fmt::format("ulimit -Hn {0}; or LimitNOFILE={0} for a service",
                             std::bit_ceil(descriptors)));
    if (const auto backlog = sysctl("net.core.somaxconn")) {
      check_enough("backlog", Level::advice, *backlog, peers,
                   fmt::format("sysctl net.core.somaxconn={}", std::bit_ceil(peers)));
    }
  }

  void check_neighbours(bool ipv4) {
    std::set<std::string> cards;
    for (const Port& port : ports_) {
      if (leaves_loopback(port) && port.address->is_ipv4() == ipv4) cards.insert(port.interface);
    }
    if (cards.empty()) return;
    const std::uint64_t needed = std::uint64_t{cluster_.hosts} * cards.size();
    std::string remedy = ports::neighbour_remedy(ipv4, needed);
    constexpr std::uint64_t kByDefault = 1024;
    const auto table = std::ranges::find(machine_.neighbours, ipv4, &ports::NeighbourTable::ipv4);
    if (table != machine_.neighbours.end()) {
      check_enough("neighbours", Level::fault, table->limit, needed, std::move(remedy));
    } else if (needed > kByDefault) {
      add(Level::advice, "neighbours",
          fmt::format("{} entries may be needed, and only the host can see the limit", needed),
          remedy + ", on the host");
    }
  }

  void check_gpu() {
    if (!machine_.has_gpu) {
      add(Level::fine, "GPU", "there is none; host memory needs none");
    } else if (machine_.driver_error) {
      add(Level::fault, "GPU", machine_.driver_error->message(),
          "install NVIDIA's driver; in a container, set "
          "NVIDIA_DRIVER_CAPABILITIES=compute,utility");
    } else {
      add(Level::fine, "GPU", "the CUDA driver has every call that Stile makes");
    }
  }

  const Machine& machine_;
  const Config& config_;
  ClusterSize cluster_;
  std::vector<PortName> names_;
  std::vector<Port> ports_;
  std::vector<Finding> findings_;
};

}  // namespace

std::vector<Finding> examine(const Machine& machine, const Config& config, ClusterSize cluster) {
  return Examination(machine, config, cluster).run();
}

}  // namespace operations

std::vector<Finding> Checkup::of(const Config& config, ClusterSize cluster) {
  Config settled = config;
  if (const auto keys = node::settle_keys(settled); !keys) {
    return {{Finding::Level::fault, "key", std::string(keys.error().message()),
             "copy the cluster's key file to this host"}};
  }
  std::vector<Finding> findings =
      operations::examine(operations::Machine::read(), settled, cluster);
  const Status starts = node::NodeCore::rehearse(config);
  if (starts) return findings;
  // A fault of the key or the lanes says it better.
  const bool is_explained = std::ranges::any_of(findings, [](const Finding& each) {
    return each.level == Finding::Level::fault &&
           (each.subject == "key" || each.subject == "lanes");
  });
  if (!is_explained) {
    findings.push_back({Finding::Level::fault, "start", std::string(starts.error().message()),
                        "no node starts until that is corrected"});
  }
  return findings;
}

}  // namespace stile
