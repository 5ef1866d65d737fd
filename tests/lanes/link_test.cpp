#include "lanes/link_suite.hpp"

namespace stile::lanes {
namespace {

LinkSides on_loopback() {
  const SocketAddress address = SocketAddress::parse("127.0.0.1:0").value();
  return {{{address}, {address}}};
}

INSTANTIATE_TEST_SUITE_P(Tcp, AnyLink, testing::Values(on_loopback));

}  // namespace
}  // namespace stile::lanes
