// Shows, before the clock starts, that every RDMA lane can carry payload from every sender.
#pragma once

#include <cstddef>
#include <vector>

#include "bench/replay/station.hpp"

namespace stile::bench::replay {

/// The run cannot show that. Other lanes do the work of one that passes only small packets, and
/// a sound lane may be given nothing because its siblings are quicker.
class RailCheck {
 public:
  /// Offers a sample for peers to read. It must come before the node's card is published.
  explicit RailCheck(const Station& station);

  /// Reads each sender's sample by each RDMA lane alone, or throws. Their cards must be out.
  void run() const;

 private:
  void check_lane(unsigned lane) const;

  const Station& station_;
  std::vector<std::byte> sample_;
  Region region_;
};

}  // namespace stile::bench::replay
