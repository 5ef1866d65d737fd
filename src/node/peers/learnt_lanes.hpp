// The lanes that processes have told this node's endpoints, for the endpoints that come after
// those.
#pragma once

#include <list>
#include <map>
#include <mutex>
#include <optional>

#include "node/peers/peer_lanes.hpp"

namespace stile::node {

/// A layout is of use only for the same process, and to an endpoint that was given the same lanes:
/// any other address may be a choice of lanes, or of relays. Any thread may use it.
class LearntLanes {
 public:
  /// Beyond so many, the oldest are forgotten.
  static constexpr std::size_t kMost = 4096;

  /// Nothing is kept if memory runs out.
  void note(protocol::Incarnation process, const Address& given, const Layout& layout) noexcept;
  [[nodiscard]] std::optional<Layout> find(protocol::Incarnation process,
                                           const Address& given) const;

 private:
  struct Entry {
    std::vector<LaneAddress> given;
    Layout layout;
  };
  using Entries = std::multimap<protocol::Incarnation, Entry>;

  mutable std::mutex mutex_;
  Entries entries_;
  std::list<Entries::iterator> by_age_;
};

}  // namespace stile::node
