// A port that stands for another, as behind NAT. The node behind it is not told.
#pragma once

#include <thread>

#include "lanes/socket.hpp"

namespace stile::test {

/// For small exchanges: while a socket is full, its one thread passes nothing else on.
class Forwarder {
 public:
  explicit Forwarder(const SocketAddress& to);

  [[nodiscard]] SocketAddress front() const { return listener_.local_address(); }

 private:
  void run(const std::stop_token& stop, const SocketAddress& to) const;

  lanes::Socket listener_;
  std::jthread thread_;
};

}  // namespace stile::test
