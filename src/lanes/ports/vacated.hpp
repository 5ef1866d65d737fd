// The sockets that living nodes have given up, as when an address has left its card.
//
// Origins take a new process at a peer's socket for proof that the peer has died. So a node that
// gives one up leaves a mark, and whoever listens there next tells another port id. A mark is a
// name in the abstract namespace of Unix sockets: all in that network namespace see it, and it
// lasts while its process does, paused or not.
#pragma once

#include <array>
#include <vector>

#include "stile/address.hpp"
#include "values/file.hpp"

namespace stile::ports {

/// Those of one node. Each takes a descriptor, so only the last few are kept.
class VacatedSockets {
 public:
  static constexpr std::size_t kMost = kMaxLanes;

  /// Before the socket is closed. With no descriptor to be had, it leaves no mark.
  void mark(const SocketAddress& socket) noexcept;
  /// The node listens there again.
  void unmark(const SocketAddress& socket) noexcept;

  /// Those of `sockets` that any node has marked.
  [[nodiscard]] static std::vector<SocketAddress> among(std::vector<SocketAddress> sockets);

 private:
  struct Mark {
    SocketAddress socket;
    values::File name;
  };

  std::array<Mark, kMost> marks_;  // The newest first.
};

}  // namespace stile::ports
