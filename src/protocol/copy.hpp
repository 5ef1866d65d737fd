// The bytes of a get are copied twice: from a region into a reply, and from the reply into the
// caller's buffer. The protocol makes neither copy, since it runs under a lock. It lists them for
// its driver, which makes them while other lanes go on.
#pragma once

#include <cstddef>
#include <vector>

#include "protocol/ids.hpp"
#include "protocol/layout.hpp"
#include "values/bytes.hpp"

namespace stile::protocol {

struct Copy {
  Sequence get{};
  Bytes from;
  std::byte* to = nullptr;
  bool faulted = false;  ///< For a target's driver to set, if `from` is not all there.
};

/// A get has a copy for each slice. Memory must not run out when only some are listed.
inline void make_room_for(const Layout& layout, std::vector<Copy>& copies) {
  if (layout.slice_bytes() >= layout.size()) return;
  const std::size_t most = copies.size() + layout.size() / layout.slice_bytes() + 1;
  if (most > copies.capacity()) copies.reserve(2 * most);
}

}  // namespace stile::protocol
