#include "support/forwarder.hpp"

#include <poll.h>

#include <array>
#include <vector>

#include "support/checks.hpp"

namespace stile::test {

struct Forwarder::Joint {
  std::uint64_t number = 0;
  std::array<lanes::Socket, 2> ends;  // The dialler's first.
  std::array<std::uint64_t, 2> read_bytes{};
};

Forwarder::Forwarder(const SocketAddress& to, Tamper tamper, std::size_t passage_bytes)
    : listener_(must(lanes::Socket::listen({.ip = to.ip}))),
      tamper_(std::move(tamper)),
      passage_bytes_(passage_bytes),
      to_(to),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Forwarder::lead_to(const SocketAddress& to) {
  const std::lock_guard lock(mutex_);
  to_ = to;
}

SocketAddress Forwarder::destination() const {
  const std::lock_guard lock(mutex_);
  return to_;
}

bool Forwarder::has_ended(std::uint64_t connection) const {
  const std::lock_guard lock(mutex_);
  return ended_.contains(connection);
}

void Forwarder::run(const std::stop_token& stop) {
  constexpr int kLookForStopMilliseconds = 10;
  std::uint64_t connections = 0;
  for (std::vector<Joint> joints; !stop.stop_requested();) {
    std::vector<pollfd> waits{{.fd = listener_.fd(), .events = POLLIN}};
    for (const Joint& joint : joints) {
      for (const lanes::Socket& end : joint.ends)
        waits.push_back({.fd = end.fd(), .events = POLLIN});
    }
    ::poll(waits.data(), waits.size(), kLookForStopMilliseconds);
    if (auto client = listener_.accept()) {
      if (auto server = lanes::Socket::dial(std::nullopt, destination())) {
        // As an origin does, or thousands of ports would be left in TIME_WAIT.
        server->abort_on_close(true);
        joints.push_back({connections++, {std::move(*client), std::move(*server)}});
      }
    }
    std::erase_if(joints, [&](Joint& joint) {
      if (pass_on(joint, true, stop) && pass_on(joint, false, stop)) return false;
      const std::lock_guard lock(mutex_);
      return ended_.insert(joint.number).second;
    });
  }
}

// False once either end has ended.
bool Forwarder::pass_on(Joint& joint, bool outward, const std::stop_token& stop) const {
  const std::size_t from = outward ? 0 : 1;
  std::array<std::byte, kLongestPassageBytes> buffer;
  const MutableBytes into = MutableBytes(buffer).first(passage_bytes_);
  lanes::IoResult moved = joint.ends[from].read({&into, 1});
  std::optional<std::vector<std::byte>> instead;
  if (tamper_ && moved.bytes > 0) {
    tamper_({joint.number, outward, joint.read_bytes[from], into.first(moved.bytes), instead});
  }
  joint.read_bytes[from] += moved.bytes;
  for (Bytes rest = instead ? *instead : into.first(moved.bytes);
       !rest.empty() && moved.error == 0 && !stop.stop_requested();
       rest = rest.subspan(moved.bytes)) {
    moved = joint.ends[1 - from].write({&rest, 1});
  }
  return moved.error == 0;
}

}  // namespace stile::test
