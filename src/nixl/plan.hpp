#pragma once

#include <memory>
#include <vector>

#include "nixl/file_ranges.hpp"
#include "nixl/footprint.hpp"
#include "nixl/peer.hpp"
#include "stile/pages.hpp"

namespace stile::nixl {

enum class Operation : std::uint8_t { read, write };

/// A transfer that can be started any number of times, by one backend.
struct Plan {
  Operation operation{};
  std::shared_ptr<const Peer> peer;
  Pages local;
  Pages remote;
  std::vector<RegionKey> local_keys;  ///< Sorted.
  mutable Footprint destination;      ///< Under the sequencer's lock.
  FileRanges files{};                 ///< Of the destination.
};

}  // namespace stile::nixl
