// How the nodes of a trace that spans machines start together.
#pragma once

#include <cstdint>

#include "bench/replay/station.hpp"

namespace stile::bench::replay {

/// Every node adds to a word of node 0's, which then adds to a word of theirs.
/// So their clocks start half a round trip apart, whatever the machines' own say.
class StartLine {
 public:
  explicit StartLine(const Station& station);

  /// Returns once every node has called it. Throws when `timeout` runs out.
  void await_everyone(Time timeout);

 private:
  void call_roll(Time timeout);
  void report_and_wait(Time timeout);
  [[nodiscard]] RemoteAddress word_of(NodeId node, Time timeout) const;

  const Station& station_;
  std::uint64_t word_ = 0;
  Region region_;
};

}  // namespace stile::bench::replay
