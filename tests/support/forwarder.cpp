#include "support/forwarder.hpp"

#include <poll.h>

#include <array>
#include <vector>

#include "support/checks.hpp"

namespace stile::test {
namespace {

using Joint = std::array<lanes::Socket, 2>;

/// False once either has ended.
bool pass_on(const lanes::Socket& from, const lanes::Socket& to, const std::stop_token& stop) {
  std::array<std::byte, 16 << 10> buffer{};
  const MutableBytes into(buffer);
  lanes::Transfer moved = from.read({&into, 1});
  for (Bytes rest = into.first(moved.bytes);
       !rest.empty() && moved.error == 0 && !stop.stop_requested();
       rest = rest.subspan(moved.bytes)) {
    moved = to.write({&rest, 1});
  }
  return moved.error == 0;
}

}  // namespace

Forwarder::Forwarder(const SocketAddress& to)
    : listener_(must(lanes::Socket::listen({.ip = to.ip}))),
      thread_([this, to](const std::stop_token& stop) { run(stop, to); }) {}

void Forwarder::run(const std::stop_token& stop, const SocketAddress& to) const {
  constexpr int kLookForStopMilliseconds = 10;
  for (std::vector<Joint> joints; !stop.stop_requested();) {
    std::vector<pollfd> waits{{.fd = listener_.fd(), .events = POLLIN}};
    for (const Joint& joint : joints) {
      for (const lanes::Socket& end : joint) waits.push_back({.fd = end.fd(), .events = POLLIN});
    }
    ::poll(waits.data(), waits.size(), kLookForStopMilliseconds);
    if (auto client = listener_.accept()) {
      if (auto server = lanes::Socket::dial(std::nullopt, to)) {
        joints.push_back({std::move(*client), std::move(*server)});
      }
    }
    std::erase_if(joints, [&](const Joint& joint) {
      return !pass_on(joint[0], joint[1], stop) || !pass_on(joint[1], joint[0], stop);
    });
  }
}

}  // namespace stile::test
