// Notes when each of a rank's trains had a connection, and how long admission held it before.
#pragma once

#include <map>
#include <vector>

#include "bench/fleet/rank.hpp"
#include "stile/node.hpp"

namespace stile::bench::fleet {

class WaitWatch {
 public:
  WaitWatch(const Rank& rank, Node& node);

  void note_issue(Departure& departure);
  /// Says when to call again.
  Time step();
  void note_end(Departure& departure);

 private:
  using Key = std::pair<decltype(SocketAddress::ip), std::uint16_t>;

  [[nodiscard]] Key key_of(const Departure& departure) const;
  void read_changes();
  void look_for_holds(Time now);

  const Rank& rank_;
  Node& node_;
  LaneWatch lanes_;
  std::map<Key, unsigned> lanes_up_;  // A bit for each.
  std::multimap<Key, Departure*> unconnected_;
  Time next_look_{};
};

}  // namespace stile::bench::fleet
