// What a node knows of each of its peers, once for all the endpoints that it has to that peer.
//
// Endpoints have the same Peer if they have the same lanes to try: only then does one's silence say
// anything of another's. A Peer lasts for as long as one of them does.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <mutex>

#include "node/peers/learnt_lanes.hpp"
#include "node/peers/lookout.hpp"
#include "protocol/ids.hpp"
#include "protocol/watch/succession.hpp"
#include "stile/address.hpp"
#include "stile/region.hpp"

namespace stile::node {

class Peers;

/// Any thread may use it, with an endpoint's lock held or not.
class Peer : public std::enable_shared_from_this<Peer> {
 public:
  Peer(Peers& all, Lookout* lookout, protocol::QuestionBudget& budget, const Address& lanes)
      : all_(all), lanes_{lanes.lanes}, post_(lookout, budget, lanes_) {}
  Peer(const Peer&) = delete;
  Peer& operator=(const Peer&) = delete;
  ~Peer();

  [[nodiscard]] const Address& lanes() const { return lanes_; }
  [[nodiscard]] protocol::Watch& watch() { return post_.watch; }
  [[nodiscard]] protocol::Succession& succession() { return succession_; }

 private:
  friend class Peers;

  Peers& all_;
  const Address lanes_;
  protocol::Incarnation process_{};  // Under the lock of `all_`, and so are
  std::array<RegionKey, 4> keys_{};  // the latest bare keys that it has accepted.
  Lookout::Post post_;
  protocol::Succession succession_;
};

/// It must outlive them.
class Peers {
 public:
  /// Without a lookout, nobody runs their watches.
  explicit Peers(Lookout* lookout = nullptr) : lookout_(lookout) {}

  /// The one with just these lanes, which is made if there is none.
  [[nodiscard]] std::shared_ptr<Peer> at(const Address& lanes);

  /// That process has said in a handshake that these are its lanes, and we can reach them directly.
  void note_process(Peer& peer, protocol::Incarnation process);
  /// The one of which that was last noted, or null.
  [[nodiscard]] std::shared_ptr<Peer> find(protocol::Incarnation process) const;

  /// That process has accepted a bare key. Nothing is kept if it has no Peer, or memory runs out.
  void note_key(protocol::Incarnation process, RegionKey key) noexcept;
  /// The process of which that was noted, if `lane` is one of its lanes. Otherwise unknown.
  [[nodiscard]] protocol::Incarnation owner_of(RegionKey key, const SocketAddress& lane) const;

  [[nodiscard]] std::size_t size() const;
  /// Unlike a Peer, these outlast the endpoints.
  [[nodiscard]] LearntLanes& learnt() { return learnt_; }

 private:
  friend class Peer;

  struct ByLanes {
    bool operator()(const Address* a, const Address* b) const;
  };

  void forget(Peer& peer) noexcept;
  void forget_keys(Peer& peer) noexcept;

  Lookout* const lookout_;
  protocol::QuestionBudget budget_;
  LearntLanes learnt_;
  mutable std::mutex mutex_;
  // A Peer leaves these as it is destroyed, and so may be found here with no owner left.
  std::map<const Address*, Peer*, ByLanes> by_lanes_;
  std::map<protocol::Incarnation, Peer*> by_process_;
  std::map<RegionKey, Peer*> by_key_;
};

}  // namespace stile::node
