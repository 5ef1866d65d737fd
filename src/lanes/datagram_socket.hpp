// Non-blocking UDP, and nothing else.
#pragma once

#include <optional>

#include "os/file.hpp"
#include "stile/address.hpp"
#include "values/bytes.hpp"

namespace stile::lanes {

class DatagramSocket {
 public:
  /// The two ends of a datagram, as this machine sees them.
  struct Way {
    SocketAddress remote;
    std::optional<SocketAddress> local{};  ///< Only its IP address. If empty, the kernel picks.
    unsigned interface = 0;                ///< Likewise, if zero.
  };
  struct Arrival {
    std::size_t bytes = 0;  ///< It may have had more than there was room for.
    Way way;
  };

  DatagramSocket() = default;
  /// Whether or not the machine has that address yet. It is empty if the port is taken, or a
  /// sandbox bars UDP.
  [[nodiscard]] static DatagramSocket bind(const SocketAddress& address);
  /// Whether another socket has that port.
  [[nodiscard]] static bool is_taken(const SocketAddress& address);
  /// For asking addresses of that one's family. The kernel gives it a port.
  [[nodiscard]] static DatagramSocket like(const SocketAddress& address);

  explicit operator bool() const { return static_cast<bool>(descriptor_); }
  [[nodiscard]] int fd() const { return descriptor_.get(); }

  /// False if its buffer is full. Any other failure is as good as a loss on the way.
  [[nodiscard]] bool send(Bytes bytes, const Way& way) const;
  [[nodiscard]] std::optional<Arrival> receive(MutableBytes into) const;

 private:
  [[nodiscard]] bool take(const SocketAddress& address) const;

  os::File descriptor_;
};

}  // namespace stile::lanes
