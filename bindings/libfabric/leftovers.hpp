// Stile's endpoints that have lost their user while some of their work may yet land.
//
// A write that failed or was cancelled can lie in the target's sockets for any time. Only a reset
// of its own endpoint, once the target has answered it, rules that out. A new endpoint does not.
// So the old one is kept until then, and meanwhile the domain sends its node nothing else.
#pragma once

#include <cstdint>
#include <list>
#include <set>

#include "progress.hpp"
#include "stile/endpoint.hpp"

namespace stile::fabric {

class Peer;

/// All of it needs the domain's lock.
class Leftovers {
 public:
  explicit Leftovers(Progress& progress) : progress_(progress) {}

  /// Takes the endpoint and resets it. If this throws, it has done neither.
  void keep(Endpoint& endpoint);

  /// Changes when one is added.
  [[nodiscard]] std::uint64_t edition() const { return edition_; }
  [[nodiscard]] bool any_for(const Address& address) const;

  /// Tries those for the peer's node again. It hears of each, by advance() or give_up().
  void settle_for(Peer& peer);
  void forget(Peer& peer);

 private:
  struct Leftover final : Recipient {
    Leftover(Leftovers& all, Endpoint&& kept) : owner(all), endpoint(std::move(kept)) {}

    void reset();
    void complete(const Completion& completion) noexcept override;

    Leftovers& owner;
    Endpoint endpoint;
    std::size_t resets = 0;  ///< Outstanding. Each cancels the one before it.
    std::set<Peer*> waiting;
  };

  Progress& progress_;
  std::list<Leftover> leftovers_;
  std::uint64_t edition_ = 0;
};

}  // namespace stile::fabric
