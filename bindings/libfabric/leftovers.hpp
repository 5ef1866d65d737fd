// Stile's endpoints that have lost their user while some of their work may yet land.
//
// A write that failed or was cancelled can lie in the target's sockets for any time. Only a reset
// of its own endpoint, once the target has answered it, rules that out. A new endpoint does not.
// So the old one is kept until then, and meanwhile the domain sends its node nothing else.
//
// The old address may be of no use by then. So the reset is tried again for each Peer that has work
// for the node, once the node has answered that Peer, and by that Peer's address. Stile takes such
// a redirect for our word on who the peer is. So another process's answer does not end the doubt,
// unless the endpoint had just the node's lanes and Stile has judged by them that it is gone.
#pragma once

#include <cstdint>
#include <list>
#include <set>

#include "progress.hpp"
#include "spellings.hpp"
#include "stile/endpoint.hpp"

namespace stile::fabric {

class Peer;

/// All of it needs the domain's lock.
class Leftovers {
 public:
  explicit Leftovers(Progress& progress) : progress_(progress) {}

  /// Takes the peer's endpoint and resets it. If this throws, it has done neither.
  void keep(Endpoint& endpoint, const Peer& peer);

  /// Changes when one is added.
  [[nodiscard]] std::uint64_t edition() const { return edition_; }
  [[nodiscard]] bool any_for(const Peer& peer) const;

  /// Tries those that hold the peer up, unless it awaits them already. It hears of each, by
  /// advance() or give_up().
  void settle_for(Peer& peer);
  void forget(Peer& peer);
  /// Tries those of another process that had its lanes. Nobody waits for that.
  void note_successor(const NodeName& name);

 private:
  struct Leftover final : Recipient {
    Leftover(Leftovers& all, NodeName known, Endpoint&& kept)
        : owner(all), node(std::move(known)), endpoint(std::move(kept)) {}

    [[nodiscard]] bool holds_up(const Peer& peer) const;
    void reset();
    void complete(const Completion& completion) noexcept override;

    Leftovers& owner;
    const NodeName node;  ///< Its Peer's name.
    /// Stile may let another process answer a reset, though the node lives.
    bool may_be_misled = false;
    Endpoint endpoint;
    std::size_t resets = 0;  ///< Outstanding. Each cancels the one before it.
    std::set<Peer*> waiting;
  };

  Progress& progress_;
  std::list<Leftover> leftovers_;
  std::uint64_t edition_ = 0;
};

}  // namespace stile::fabric
