// Not every kernel has VRFs, so this does what `ip vrf exec` does: it binds each new socket.
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <string_view>

#include "lanes/ports/host.hpp"
#include "network.hpp"

namespace {
thread_local std::string_view vrf;
}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's names.
extern "C" int __real_socket(int family, int type, int protocol);
extern "C" int __wrap_socket(int family, int type, int protocol) {
  const int made = __real_socket(family, type, protocol);
  if (made >= 0 && !vrf.empty())
    ::setsockopt(made, SOL_SOCKET, SO_BINDTODEVICE, vrf.data(), static_cast<socklen_t>(vrf.size()));
  return made;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace stile::test {
namespace {

TEST(Vrfs, OfOneNamespaceDoNotShareTheirPorts) {
  if (!Namespace::available()) GTEST_SKIP() << "it takes a network namespace";
  const Namespace machine;
  machine.ip("link add name red type veth peer name blue");
  const auto ids_in = [&](std::string_view device) {
    return machine.inside([&] {
      vrf = device;
      const ports::HostIds ids = ports::HostIds::read("");
      vrf = {};
      return ids;
    });
  };
  EXPECT_TRUE(ids_in("red").shares_ports_with(ids_in("red")));
  EXPECT_FALSE(ids_in("red").shares_ports_with(ids_in("blue")));
  EXPECT_FALSE(ids_in("red").shares_ports_with(ids_in("")));
}

}  // namespace
}  // namespace stile::test
