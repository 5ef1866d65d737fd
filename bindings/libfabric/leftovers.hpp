// Stile's endpoints that have lost their user while some of their work may yet land.
//
// A write that failed or was cancelled can lie in the target's sockets. A reset of its own
// endpoint rules that out once it has completed, whoever answered it. A new endpoint does not. So
// the old one is kept until then, and meanwhile the domain sends its process no other work.
//
// The old lanes may be of no use by then. So the reset is tried again for each Peer that has work
// for the process, once that has answered the Peer, and by the Peer's lanes.
//
// The next domain is another node, which can shut none of this out. So a domain does not close
// before its writes have been reset or have expired.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <set>

#include "progress.hpp"
#include "stile/endpoint.hpp"

namespace stile::fabric {

class Peer;

/// All of it needs the domain's lock.
class Leftovers {
 public:
  using Clock = std::chrono::steady_clock;

  explicit Leftovers(Progress& progress) : progress_(progress) {}

  /// Takes the endpoint and resets it. If this throws, it has done neither.
  /// It had hung up on its writes by `failed_at`, or does so now.
  void keep(Endpoint& endpoint, std::uint64_t process, Clock::time_point failed_at);
  /// For an endpoint that is closed instead.
  void note_closed(Clock::time_point failed_at);
  [[nodiscard]] bool any_for(std::uint64_t process) const { return leftovers_.contains(process); }

  /// Tries those that hold the peer up, unless it awaits them already. It hears of each, by
  /// advance() or give_up().
  void settle_for(Peer& peer);
  void forget(Peer& peer);

  /// Without the lock.
  void await_expiry();

 private:
  struct Leftover final : Recipient {
    Leftover(Leftovers& all, std::uint64_t target, Endpoint&& kept)
        : owner(all), process(target), endpoint(std::move(kept)) {}

    void reset();
    void complete(const Completion& completion) noexcept override;

    Leftovers& owner;
    const std::uint64_t process;
    Endpoint endpoint;
    std::size_t resets = 0;  ///< Outstanding. Each cancels the one before it.
    std::set<Peer*> waiting;
    Clock::time_point failed_at;
  };

  [[nodiscard]] Clock::duration time_to_expiry() const;

  Progress& progress_;
  Clock::time_point closed_failed_at_ = Clock::time_point::min();
  std::multimap<std::uint64_t, Leftover> leftovers_;
};

}  // namespace stile::fabric
