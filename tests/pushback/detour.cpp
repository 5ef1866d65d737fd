#include "detour.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <array>
#include <deque>

#include "support/checks.hpp"

namespace stile::test {
namespace {

/// A port of that switch, whose packets are read and written here. They keep their offloads, and
/// so come 64 KiB at a time: otherwise the cable would be narrow as well as long.
os::File tap(const Network& network, unsigned on_switch) {
  const std::string name = fmt::format("detour{}", on_switch);
  os::File file(
      network.inside([] { return ::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC); }));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
  if (::ioctl(file.get(), TUNSETIFF, &request) != 0 ||
      ::ioctl(file.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4) != 0) {
    throw std::runtime_error("cannot make a TAP device");
  }
  network.ip(fmt::format("link set dev {} up master net{}", name, on_switch));
  return file;
}

void carry(const std::stop_token& stop, int from, int to, std::chrono::nanoseconds delay) {
  struct Packet {
    Clock::time_point due;
    std::vector<char> bytes;
  };
  std::deque<Packet> under_way;
  std::array<char, 1 << 17> buffer{};
  while (!stop.stop_requested()) {
    const auto sleep = under_way.empty() ? delay : under_way.front().due - Clock::now();
    const timespec timeout{.tv_nsec = std::max(sleep, 0ns).count()};
    pollfd readable{.fd = from, .events = POLLIN};
    ::ppoll(&readable, 1, &timeout, nullptr);
    if (const ssize_t count = ::read(from, buffer.data(), buffer.size()); count > 0) {
      under_way.push_back({Clock::now() + delay, {buffer.begin(), buffer.begin() + count}});
    }
    for (; !under_way.empty() && under_way.front().due <= Clock::now(); under_way.pop_front()) {
      std::ignore = ::write(to, under_way.front().bytes.data(), under_way.front().bytes.size());
    }
  }
}

}  // namespace

Detour::Detour(const Network& network, unsigned from_switch, unsigned to_switch,
               std::chrono::microseconds round_trip)
    : near_(tap(network, from_switch)),
      far_(tap(network, to_switch)),
      there_(carry, near_.get(), far_.get(), round_trip / 2),
      back_(carry, far_.get(), near_.get(), round_trip / 2) {}

}  // namespace stile::test
