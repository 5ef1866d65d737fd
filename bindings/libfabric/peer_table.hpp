// Which Peer each index of a libfabric endpoint leads to.
//
// Two indices may lead to one node, and their text need not show it. So a Peer starts as a
// stranger, which holds its operations and asks its node for all of its lanes, and for its
// incarnation. The answer shows which other Peers are that node, and they become one, with what
// they hold in the order of posting. They then share their lanes and their error, and a fence costs
// no round trip. But no fence depends on their being joined: see Order.
//
// Ports change hands when a node restarts. So after a failure, all of this is found out again.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "peer.hpp"

namespace stile::fabric {

/// All of it needs the domain's lock. Any collect() may make two of its Peers one.
class PeerTable {
 public:
  PeerTable(Domain& domain, const Audience& audience) : domain_(domain), audience_(audience) {}
  PeerTable(const PeerTable&) = delete;
  PeerTable& operator=(const PeerTable&) = delete;

  /// Where an operation on that index goes, until the next collect(). Null if it must wait.
  [[nodiscard]] Peer* find(fi_addr_t index, const Address& address);
  /// If this throws, nothing was issued.
  void post(fi_addr_t index, const Spelling& spelling, Peer& peer, Operation&& operation);

  /// A stranger's node has answered.
  void introduce(Peer& stranger, NodeName name);
  [[nodiscard]] Order& order() { return order_; }

  /// Empties an index. If this throws, it has not.
  void forget(fi_addr_t index);
  /// Resets the peers that have failed. False if an error is unread, or on its way.
  [[nodiscard]] bool recover();
  /// Drops what is outstanding in silence.
  void wind_up();

 private:
  using Shared = std::shared_ptr<Peer>;
  using LaneKey = std::pair<decltype(SocketAddress::ip), std::uint16_t>;

  [[nodiscard]] bool may_be_behind_a_fence(const Peer& peer, const Operation& operation);
  void renew(fi_addr_t index, const Address& address);
  [[nodiscard]] Shared find_or_make(const Address& address);
  [[nodiscard]] std::vector<Shared> find_all(const Address& address) const;
  [[nodiscard]] std::vector<Shared> find_joinable(const Address& address) const;
  [[nodiscard]] std::vector<Shared> find_all(const NodeName& name) const;
  void ask_those_that_rest(const Address& address);
  void doubt_predecessors(const Peer& peer);
  void gather(const Shared& into);
  void merge(const Shared& other, const Shared& into);
  void dismiss(const Shared& peer, const Shared& heir);
  void rename(Peer& peer, NodeName name);
  void unlist(const Peer& peer);

  Domain& domain_;
  const Audience& audience_;
  Order order_;

  std::vector<Shared> by_index_;           // Nothing else keeps a share of a Peer that is in use.
  std::multimap<LaneKey, Peer*> by_lane_;  // Each lane of each name.
  std::vector<Shared> dismissed_;          // Kept until their questions have completed.
  std::vector<Shared> spares_;  // They rest with no index, for the lanes that they have learnt.
  bool has_fenced_ = false;
};

}  // namespace stile::fabric
