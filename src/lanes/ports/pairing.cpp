#include "lanes/ports/pairing.hpp"

#include <algorithm>
#include <array>
#include <tuple>

namespace stile::ports {
namespace {

class Pairing {
 public:
  Pairing(std::span<const Port> ours, const Address& peer)
      : ours_(ours), theirs_(peer.lanes), ports_(theirs_.size()) {}

  std::vector<Partner> run() {
    // A port that is down is paired like any other, so that the rest keep their partners.
    pair_all([&](Index port, Index lane) { return is_near(port, lane); });
    std::array<bool, 2> subnets_decide{};  // By kind.
    for (Index lane = 0; lane < theirs_.size(); ++lane) {
      subnets_decide[kind(lane)] |= ports_[lane].has_value();
    }
    pair_all([&](Index port, Index lane) { return is_akin(port, lane) && uses_[port] == 0; });
    // Where all is routed, any port may reach any lane.
    pair_all([&](Index port, Index lane) {
      return is_akin(port, lane) && (!subnets_decide[kind(lane)] || is_unplaced(port, lane));
    });
    if (std::ranges::none_of(ours_, &Port::fallback)) {
      pair_all([&](Index port, Index lane) { return holds(port, lane); });
      for (Index lane = 0; lane < theirs_.size(); ++lane) {
        if (theirs_[lane].fallback && !ports_[lane]) ports_[lane] = ours_.size();
      }
    }
    for (Index lane = 0; lane < theirs_.size(); ++lane) {
      const Partner port = ports_[lane];
      if (port && *port < ours_.size() && !ours_[*port].is_up()) turn_to_a_spare(lane, *port);
    }
    return std::move(ports_);
  }

 private:
  using Index = unsigned;

  [[nodiscard]] std::size_t kind(Index lane) const { return theirs_[lane].fallback ? 1 : 0; }
  [[nodiscard]] bool is_akin(Index port, Index lane) const {
    return ours_[port].fallback == theirs_[lane].fallback;
  }
  [[nodiscard]] bool holds(Index port, Index lane) const {
    return ours_[port].subnet && ours_[port].subnet->holds(theirs_[lane].socket);
  }
  /// A lane that is given alone, as in "host:port", may be of either kind.
  [[nodiscard]] bool is_near(Index port, Index lane) const {
    return holds(port, lane) &&
           (is_akin(port, lane) || ours_[port].either_kind || theirs_.size() == 1);
  }
  /// It would not dial from an address of its own, so its subnet rules nothing out.
  [[nodiscard]] bool is_unplaced(Index port, Index lane) const {
    const Port& own = ours_[port];
    return own.address && (own.address->is_wildcard() || own.address->is_loopback() ||
                           theirs_[lane].socket.is_loopback());
  }

  /// Of the ports that suit: the narrowest subnet, the same kind and family, the least used.
  template <typename Suits>
  [[nodiscard]] std::optional<Index> best(Index lane, const Suits& suits) const {
    const auto rank = [&](Index port) {
      return std::tuple(holds(port, lane) ? ~ours_[port].subnet->bits : ~0U, !is_akin(port, lane),
                        !can_reach(ours_[port], theirs_[lane].socket), uses_[port]);
    };
    std::optional<Index> found;
    for (Index port = 0; port < ours_.size(); ++port) {
      if (suits(port, lane) && (!found || rank(port) < rank(*found))) found = port;
    }
    return found;
  }

  template <typename Suits>
  void pair_all(const Suits& suits) {
    for (Index lane = 0; lane < theirs_.size(); ++lane) {
      if (ports_[lane]) continue;
      ports_[lane] = best(lane, suits);
      if (ports_[lane]) ++uses_[*ports_[lane]];
    }
  }

  void turn_to_a_spare(Index lane, Index down) {
    const bool near = holds(down, lane);
    const auto spare = best(lane, [&](Index port, Index /*lane*/) {
      return is_akin(port, lane) && uses_[port] == 0 && ours_[port].is_up() &&
             holds(port, lane) == near;
    });
    if (!spare) return;
    ports_[lane] = spare;
    ++uses_[*spare];
  }

  const std::span<const Port> ours_;
  const std::span<const LaneAddress> theirs_;
  std::vector<Partner> ports_;              // By the peer's lane.
  std::array<unsigned, kMaxLanes> uses_{};  // By port: for how many lanes it has been chosen.
};

}  // namespace

std::vector<Partner> pair_lanes(std::span<const Port> ours, const Address& peer) {
  return Pairing(ours, peer).run();
}

}  // namespace stile::ports
