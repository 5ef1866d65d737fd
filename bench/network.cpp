#include "bench/network.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <numeric>
#include <sstream>
#include <stdexcept>
#include <system_error>
#include <utility>

#include "bench/resources.hpp"
#include "bench/socket.hpp"

namespace stile::bench {
namespace {

constexpr unsigned kMtu = 9000;

[[noreturn]] void throw_errno(const std::string& what, int error = errno) {
  throw std::system_error(error, std::generic_category(), what);
}

// 10.1.0.1 is node 0's first card, and 10.2.0.1 its second.
std::array<std::uint8_t, 3> last_octets(unsigned node, unsigned card) {
  return {static_cast<std::uint8_t>(card + 1), static_cast<std::uint8_t>((node + 1) >> 8),
          static_cast<std::uint8_t>(node + 1)};
}

std::string ip_of(unsigned node, unsigned card) {
  const auto [a, b, c] = last_octets(node, card);
  return fmt::format("10.{}.{}.{}", a, b, c);
}

std::string mac_of(unsigned node, unsigned card) {
  const auto [a, b, c] = last_octets(node, card);
  return fmt::format("02:00:00:{:02x}:{:02x}:{:02x}", a, b, c);
}

std::string port_of(unsigned node, unsigned card) {
  return fmt::format("port{}-{}", card, node);
}

std::string plug_line(unsigned node, unsigned card, bool connected) {
  return fmt::format("link set {} {}\n", port_of(node, card),
                     connected ? fmt::format("master switch{}", card) : "nomaster");
}

// Reads the script from memory, so that there is no file to leave behind.
int start_program(const std::string& program, const std::string& script, pid_t& pid) {
  const int input = memfd_create("script", MFD_CLOEXEC);
  if (input < 0) return errno;
  int error = ENOSPC;
  if (std::cmp_equal(pwrite(input, script.data(), script.size(), 0), script.size())) {
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, input, STDIN_FILENO);
    std::array<std::string, 3> words = {program, program == "nft" ? "-f" : "-batch", "-"};
    const std::array<char*, 4> arguments = {words[0].data(), words[1].data(), words[2].data()};
    error = posix_spawnp(&pid, program.c_str(), &actions, nullptr, arguments.data(), environ);
    posix_spawn_file_actions_destroy(&actions);
  }
  close(input);
  return error;
}

}  // namespace

Network::Namespace Network::Namespace::current() {
  const int descriptor = open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) throw_errno("cannot open a network namespace");
  return Namespace(descriptor);
}

Network::Namespace Network::Namespace::make() {
  const Namespace home = current();
  if (unshare(CLONE_NEWNET) != 0) throw_errno("shaped links need root, to make network namespaces");
  Namespace made = current();
  home.enter();
  return made;
}

Network::Namespace::Namespace(Namespace&& other) noexcept
    : descriptor_(std::exchange(other.descriptor_, -1)) {}

Network::Namespace::~Namespace() {
  if (descriptor_ >= 0) close(descriptor_);
}

void Network::Namespace::enter() const {
  if (setns(descriptor_, CLONE_NEWNET) != 0) throw_errno("cannot enter a network namespace");
}

std::string Network::Namespace::path() const {
  return fmt::format("/proc/{}/fd/{}", getpid(), descriptor_);
}

void Network::Namespace::run(const std::string& program, const std::string& script) const {
  const Namespace home = current();
  enter();
  pid_t pid = 0;
  const int error = start_program(program, script, pid);
  home.enter();
  if (error != 0) {
    throw_errno(fmt::format("shaped links need `{}`, from the package {}", program,
                            program == "nft" ? "nftables" : "iproute2"),
                error);
  }
  int status = -1;
  while (waitpid(pid, &status, 0) < 0 && errno == EINTR) {
  }
  if (status != 0) throw std::runtime_error(fmt::format("`{}` could not set up a link", program));
}

std::string Network::Namespace::read(const std::string& name) const {
  const Namespace home = current();
  enter();
  const std::ifstream file("/proc/thread-self/net/" + name);
  home.enter();
  std::ostringstream text;
  text << file.rdbuf();
  return text.str();
}

Network::Network(unsigned nodes, std::vector<Link> links, Wiring wiring)
    : links_(std::move(links)), wiring_(wiring), switches_(Namespace::make()) {
  allow_all_descriptors();
  if (wiring_ == Wiring::loopback) {
    hosts_.push_back(Namespace::make());
    wire_loopback();
    return;
  }
  while (hosts_.size() < nodes) hosts_.push_back(Namespace::make());
  wire();
  for (unsigned card = 0; card < links_.size(); ++card) shape(card);
}

SocketAddress Network::address(unsigned node, unsigned card, std::uint16_t port) const {
  if (wiring_ == Wiring::loopback) {
    constexpr unsigned kPortsPerNode = 100;
    SocketAddress address = loopback(card + 1);
    address.port = static_cast<std::uint16_t>(port + node * kPortsPerNode);
    return address;
  }
  const auto [a, b, c] = last_octets(node, card);
  return {{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 10, a, b, c}, port};
}

std::vector<unsigned> Network::impaired_nodes(unsigned card) const {
  if (const std::optional<unsigned> only = links_[card].only_node) return {*only};
  std::vector<unsigned> all(hosts_.size());
  std::iota(all.begin(), all.end(), 0);
  return all;
}

void Network::at_both_ends(unsigned card,
                           const std::function<std::string(std::string_view)>& line) const {
  std::string for_ports;
  for (const unsigned node : impaired_nodes(card)) {
    hosts_[node].run("tc", line(fmt::format("eth{}", card)));
    for_ports += line(port_of(node, card));
  }
  switches_.run("tc", for_ports);
}

// Neighbours are given, not asked for: all namespaces share one ARP table, which by default
// overflows at 32 nodes.
void Network::wire() const {
  std::string at_switches;
  std::vector<std::string> at_hosts(hosts_.size(), "link set lo up\n");
  for (unsigned card = 0; card < links_.size(); ++card) {
    at_switches += fmt::format("link add switch{} up type bridge\n", card);
    for (unsigned node = 0; node < hosts_.size(); ++node) {
      at_switches += fmt::format(
          "link add {0} mtu {1} master switch{2} up type veth "
          "peer name eth{2} mtu {1} address {3} netns {4}\n",
          port_of(node, card), kMtu, card, mac_of(node, card), hosts_[node].path());
      at_hosts[node] += fmt::format("address add {0}/16 dev eth{1}\nlink set eth{1} up\n",
                                    ip_of(node, card), card);
      for (unsigned peer = 0; peer < hosts_.size(); ++peer) {
        if (peer == node) continue;
        at_hosts[node] += fmt::format("neighbour add {} lladdr {} dev eth{}\n", ip_of(peer, card),
                                      mac_of(peer, card), card);
      }
    }
  }
  switches_.run("ip", at_switches);
  for (unsigned node = 0; node < hosts_.size(); ++node) hosts_[node].run("ip", at_hosts[node]);
}

// What no filter sends to a class is not shaped.
void Network::wire_loopback() const {
  hosts_[0].run("ip", fmt::format("link set lo up mtu {}\n", kMtu));
  std::string script = "qdisc add dev lo root handle 1: htb\n";
  for (unsigned card = 0; card < links_.size(); ++card) {
    const Link& link = links_[card];
    if (link.mbit == 0) continue;
    script += fmt::format(
        "class add dev lo parent 1: classid 1:{0} htb rate {1:f}mbit burst {2} cburst {2} quantum "
        "{2}\n"
        "qdisc add dev lo parent 1:{0} bfifo limit {3:.0f}\n"
        "filter add dev lo parent 1: prio {0} u32 match ip dst 127.0.0.{0} flowid 1:{0}\n",
        card + 1, link.mbit, Link::kBurstBytes,
        Link::kBurstBytes + link.mbit * link.queue_ms * 1000 / 8);
  }
  hosts_[0].run("tc", script);
}

void Network::shape(unsigned card) const {
  const Link& link = links_[card];
  if (link.mbit > 0) {
    at_both_ends(card, [&](std::string_view device) {
      return fmt::format("qdisc add dev {} root tbf rate {:f}mbit burst {} latency {:f}ms\n",
                         device, link.mbit, Link::kBurstBytes, link.queue_ms);
    });
  }
  if (link.packets_per_s > 0) {
    // Each packet is charged so much that its own size hardly counts.
    constexpr double kCharge = 200'000;
    constexpr double kBurstPackets = 40;
    const double bytes_per_s = kCharge * link.packets_per_s;
    std::string script;
    for (const unsigned node : impaired_nodes(card)) {
      script += fmt::format(
          "qdisc add dev {} root stab overhead {:.0f} tbf rate {:.0f}bps burst {:.0f} limit "
          "{:.0f}\n",
          port_of(node, card), kCharge, bytes_per_s, kCharge * kBurstPackets,
          bytes_per_s * link.queue_ms / 1000);
    }
    switches_.run("tc", script);
  }
  if (link.loss_percent == 0) return;
  limit_segments(card, 1);  // Otherwise seven packets would cross as one, and be lost together.
  for (const unsigned node : impaired_nodes(card)) {
    hosts_[node].run(
        "nft", fmt::format("table ip loss{0} {{\n chain arrivals {{\n"
                           "type filter hook input priority 0\n"
                           "iifname eth{0} numgen random mod 1000000 <= {1:.0f} drop\n}}\n}}\n",
                           card, link.loss_percent * 10'000 - 1));
  }
}

// At the switch, since a connection would remember the limit of its own card after mend().
void Network::limit_segments(unsigned card, unsigned segments) const {
  std::string script;
  for (const unsigned node : impaired_nodes(card)) {
    script += fmt::format("link set {} gso_max_segs {}\n", port_of(node, card), segments);
  }
  switches_.run("ip", script);
}

void Network::set_reachable(unsigned node, bool reachable) const {
  std::string script;
  for (unsigned card = 0; card < links_.size(); ++card) script += plug_line(node, card, reachable);
  switches_.run("ip", script);
}

void Network::plug(unsigned node, unsigned card, bool connected) const {
  switches_.run("ip", plug_line(node, card, connected));
}

Network::Meters Network::meters() const {
  Meters sum;
  for (const Namespace& host : hosts_) {
    const std::string cards = host.read("dev");
    for (unsigned card = 0; card < links_.size(); ++card) {
      const std::string name = fmt::format("eth{}:", card);
      std::istringstream line(cards.substr(cards.find(name) + name.size()));
      Meters own;
      line >> own.bytes >> own.packets;
      sum.bytes += own.bytes;
      sum.packets += own.packets;
    }
    // The second line for TCP has the values, and the fifth of them is ActiveOpens.
    const std::string counters = host.read("snmp");
    std::istringstream line(counters.substr(counters.rfind("Tcp:") + 4));
    std::array<std::int64_t, 5> values{};
    for (std::int64_t& value : values) line >> value;
    sum.dials += static_cast<std::uint64_t>(values.back());
  }
  return sum;
}

void Network::mend(unsigned card) const {
  if (wiring_ == Wiring::loopback) {
    if (links_[card].mbit == 0) return;
    return hosts_[0].run("tc", fmt::format("filter delete dev lo parent 1: prio {}\n", card + 1));
  }
  if (links_[card].mbit > 0) {
    at_both_ends(card, [](std::string_view device) {
      return fmt::format("qdisc delete dev {} root\n", device);
    });
  }
  if (links_[card].loss_percent == 0) return;
  limit_segments(card, UINT16_MAX);
  for (const unsigned node : impaired_nodes(card)) {
    hosts_[node].run("nft", fmt::format("delete table ip loss{}\n", card));
  }
}

}  // namespace stile::bench
