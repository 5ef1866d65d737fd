#include "network.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>

#include <fstream>
#include <sstream>

#include "support/checks.hpp"
#include "support/program.hpp"

namespace stile::test {
namespace {

constexpr unsigned kSwitches = 8;

os::File own_namespace() {
  return os::File(::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
}

/// The word at `column` of the last line that begins with `label`.
std::uint64_t figure(const char* table, const std::string& label, unsigned column) {
  std::ifstream file(fmt::format("/proc/thread-self/net/{}", table));
  std::string found;
  for (std::string line; std::getline(file, line);) {
    std::istringstream words(line);
    std::string word;
    if (!(words >> word) || word != label) continue;
    for (unsigned at = 0; at < column; ++at) words >> found;
  }
  return std::stoull(found);
}

void await_carrier(const Namespace& where, const std::string& device, bool carrier) {
  await("the carrier to change", [&] {
    return (where.ip("link show dev " + device).find("state UP") != std::string::npos) == carrier;
  });
}

}  // namespace

bool Namespace::available() {
  try {
    const Namespace trial;
    trial.ip("link add name switch type bridge");
    trial.ip("link add name cable type veth");
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

Namespace::Namespace() {
  const Visit back(own_namespace());
  if (::unshare(CLONE_NEWNET) != 0) throw std::runtime_error("cannot make a network namespace");
  file_ = own_namespace();
  ip("link set dev lo up");
  // It has taken these from the real machine, which may have any.
  for (const char* scope : {"all", "default"}) {
    for (const char* setting : {"arp_ignore", "arp_announce", "arp_filter", "rp_filter"}) {
      set(fmt::format("ipv4/conf/{}/{}", scope, setting), 0);
    }
  }
}

Namespace::Visit::Visit(const os::File& there) : home_(own_namespace()) {
  if (::setns(there.get(), CLONE_NEWNET) != 0) throw std::runtime_error("cannot enter a namespace");
}

Namespace::Visit::~Visit() {
  ::setns(home_.get(), CLONE_NEWNET);
}

std::string Namespace::run(const std::string& command) const {
  const Arguments arguments = {"-c", "PATH=$PATH:/usr/sbin:/sbin; exec " + command};
  const Outcome outcome = inside([&] { return Program("/bin/sh", arguments).finish(); });
  if (outcome.exit_code != 0) throw std::runtime_error(command + ": " + outcome.err);
  return outcome.out;
}

void Namespace::set(const std::string& setting, int value) const {
  inside([&] {
    if (!(std::ofstream("/proc/sys/net/" + setting) << value << std::flush)) {
      throw std::runtime_error("cannot set " + setting);
    }
  });
}

std::uint64_t Namespace::sent_bytes(const std::string& device) const {
  return inside([&] { return figure("dev", device + ":", 9); });
}

std::uint64_t Namespace::connections_dialled() const {
  return inside([&] { return figure("snmp", "Tcp:", 5); });
}

std::string Namespace::path() const {
  return fmt::format("/proc/{}/fd/{}", ::getpid(), file_.get());
}

Network::Network() {
  for (unsigned number = 0; number < kSwitches; ++number) {
    ip(fmt::format("link add name net{} up type bridge", number));
  }
}

void Network::plug(const Machine& machine, const std::string& card, unsigned to_switch,
                   const std::string& address) {
  // The kernel is slow to tell of the carrier if a cable's two ends have the same index.
  last_index_ += 2;
  ip(
      fmt::format("link add name {0}-{1} index {2} master net{3} type veth "
                  "peer name {1} index {4} netns {5}",
                  machine.name, card, last_index_, to_switch, last_index_ + 1, machine.path()));
  machine.ip(fmt::format("link set dev {} up", card));
  restore_cable(machine, card);
  if (address.empty()) return;
  const bool ipv6 = address.find(':') != std::string::npos;
  machine.ip(fmt::format("address add {} dev {} {}", address, card, ipv6 ? "nodad" : ""));
}

void Network::pull_cable(const Machine& machine, const std::string& card) const {
  ip(fmt::format("link set dev {}-{} down", machine.name, card));
  await_carrier(machine, card, false);
}

void Network::restore_cable(const Machine& machine, const std::string& card) const {
  ip(fmt::format("link set dev {}-{} up", machine.name, card));
  await_carrier(*this, machine.name + "-" + card, true);
  await_carrier(machine, card, true);
}

void Network::break_switch(unsigned number) const {
  ip(fmt::format("link set dev net{} down", number));
}

void Network::mend_switch(unsigned number) const {
  ip(fmt::format("link set dev net{} up", number));
}

}  // namespace stile::test
