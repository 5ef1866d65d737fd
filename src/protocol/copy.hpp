// The bytes of a get are copied twice: from a region into a reply, and from the reply into the
// caller's buffer. The protocol makes neither copy, since it runs under a lock. It lists them for
// its driver, which makes them while other lanes go on.
#pragma once

#include <cstddef>

#include "protocol/ids.hpp"
#include "values/bytes.hpp"

namespace stile::protocol {

struct Copy {
  Sequence get{};
  Bytes from;
  std::byte* to = nullptr;
};

}  // namespace stile::protocol
