// The bytes of a get are copied twice: from a region into a reply, and from the reply into the
// caller's buffer. The protocol makes neither copy, since it runs under a lock. It lists them for
// its driver, which makes them while other lanes go on.
#pragma once

#include <cstddef>
#include <vector>

#include "protocol/ids.hpp"
#include "values/bytes.hpp"
#include "values/place.hpp"

namespace stile::protocol {

struct Copy {
  Sequence get{};
  Bytes from;
  std::byte* to = nullptr;
  bool faulted = false;  ///< For a target's driver to set, if `from` is not all there.
};

/// A get has a copy for each slice. Memory must not run out when only some are listed.
inline void make_room_for(const Place& place, std::vector<Copy>& copies) {
  if (!place.stride) return;
  const std::size_t most = copies.size() + place.size() / place.stride.slice_bytes + 1;
  if (most > copies.capacity()) copies.reserve(2 * most);
}

}  // namespace stile::protocol
