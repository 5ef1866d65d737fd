#include "operations/machine.hpp"

#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <algorithm>
#include <fstream>

#include "memory/driver.hpp"

namespace stile::operations {

Machine Machine::read() {
  Machine machine{.host = ports::Host::read().value_or(ports::Host())};
  const os::File socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  for (const ports::Interface& card : machine.host.interfaces) {
    ifreq request{};
    card.name.copy(request.ifr_name, IFNAMSIZ - 1);
    if (::ioctl(socket.get(), SIOCGIFMTU, &request) == 0) machine.mtu[card.name] = request.ifr_mtu;
  }
  if (rlimit limit{}; ::getrlimit(RLIMIT_NOFILE, &limit) == 0)
    machine.most_descriptors = limit.rlim_max;
  for (const char* name : {"net.core.somaxconn", "net.ipv4.ip_local_port_range"}) {
    std::string path = name;
    std::ranges::replace(path, '.', '/');
    if (std::uint64_t value = 0; std::ifstream("/proc/sys/" + path) >> value)
      machine.sysctls[name] = value;
  }
  for (const bool ipv4 : {true, false}) {
    if (const auto table = ports::NeighbourTable::read(ipv4)) machine.neighbours.push_back(*table);
  }
  machine.has_gpu = ::access("/dev/nvidiactl", F_OK) == 0;
  if (const auto driver = memory::Driver::load("libcuda.so.1"); !driver)
    machine.driver_error = driver.error();
  return machine;
}

}  // namespace stile::operations
