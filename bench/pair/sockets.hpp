// What the two drivers for plain sockets share.
#pragma once

#include <cstring>
#include <span>
#include <vector>

#include "bench/pair/driver.hpp"

namespace stile::bench::pair {

/// The receiver's half of a connection. Lane i listens where Stile's does, on 127.0.0.(i + 1).
[[nodiscard]] inline Socket answer(const Side& side, unsigned lane) {
  const Socket listener = Socket::listen(loopback(lane + 1));
  side.other.send_value(listener.local_address());
  Socket socket = listener.accept();
  if (side.workload.busy_poll) socket.spin();
  return socket;
}

/// The sender's half, through the relay if there is one.
[[nodiscard]] inline Socket dial(const Side& side) {
  auto address = side.other.receive_value<SocketAddress>();
  if (side.relay != nullptr) {
    address = relay::front_of(address);
    side.relay->serve(address);
  }
  Socket socket = Socket::connect(address);
  if (side.workload.busy_poll) socket.spin();
  return socket;
}

/// Cuts a stream into records of one size, as many to a read as have arrived.
template <typename Record>
class Inbox {
 public:
  Inbox(const Socket& socket, const Workload& workload)
      : socket_(socket), spin_(workload.busy_poll), records_(workload.depth) {}

  /// Valid until the next call. With `wait`, it is empty only after kTimeout.
  [[nodiscard]] std::span<const Record> take(bool wait) {
    const auto buffer = std::as_writable_bytes(std::span(records_));
    const std::size_t partial_bytes = held_bytes_ % sizeof(Record);
    std::memmove(buffer.data(), buffer.data() + held_bytes_ - partial_bytes, partial_bytes);
    held_bytes_ = partial_bytes;

    const auto read = [&] {
      held_bytes_ += socket_.receive_waiting(buffer.subspan(held_bytes_));
      return held_bytes_ >= sizeof(Record);
    };
    if (wait && spin_) {
      spin_until(read);
    } else if (!wait || socket_.await_readable(kTimeout)) {
      read();
    }
    return std::span(records_).first(held_bytes_ / sizeof(Record));
  }

 private:
  const Socket& socket_;
  bool spin_;
  std::vector<Record> records_;
  std::size_t held_bytes_ = 0;
};

}  // namespace stile::bench::pair
