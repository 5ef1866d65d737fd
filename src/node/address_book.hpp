// The address that a peer last told at each socket that this node has dialled. With it, an
// endpoint that is given that one socket does not depend on it.
//
// A peer is believed only about the socket at which it answered. Otherwise it could list
// another's, and be given that node's work.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <tuple>

#include "stile/address.hpp"

namespace stile::node {

/// Any thread may use it, with any lock held.
class AddressBook {
 public:
  /// It has at least the last so many sockets, and at most twice as many.
  static constexpr std::size_t kSockets = 16 << 10;

  /// Without memory it does nothing.
  void note(const SocketAddress& dialled, const Address& told) noexcept;
  [[nodiscard]] std::optional<Address> find(const SocketAddress& socket) const;

 private:
  struct Order {
    bool operator()(const SocketAddress& a, const SocketAddress& b) const {
      return std::tie(a.port, a.ip) < std::tie(b.port, b.ip);
    }
  };
  using Page = std::map<SocketAddress, Address, Order>;

  mutable std::mutex mutex_;
  Page newer_;
  Page older_;
};

}  // namespace stile::node
