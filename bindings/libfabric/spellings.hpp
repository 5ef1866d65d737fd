// Which addresses lead to one node, as far as can be told without asking it.
//
// Two do if one has every lane of the other, in any order. One lane in common is not enough: a
// neighbour may have come by one of a node's old ports.
#pragma once

#include <vector>

#include "stile/address.hpp"

namespace stile::fabric {

[[nodiscard]] bool has_lane(const Address& address, const SocketAddress& socket);
[[nodiscard]] bool covers(const Address& whole, const Address& part);
/// An address with the lanes of both, or `next` if they are too many.
[[nodiscard]] Address widen(const Address& present, const Address& next);

/// The addresses by which one node has been used.
class Spellings {
 public:
  [[nodiscard]] bool has(const Address& address) const;
  void add(const Address& address) { all_.push_back(address); }

  [[nodiscard]] bool match(const Address& address) const;
  [[nodiscard]] bool match(const Spellings& others) const;

  [[nodiscard]] auto begin() const { return all_.begin(); }
  [[nodiscard]] auto end() const { return all_.end(); }

 private:
  std::vector<Address> all_;
};

}  // namespace stile::fabric
