// Which lanes operators are told are slow. Nothing else depends on it.
#pragma once

#include "protocol/multipath/striper.hpp"

namespace stile::protocol {

class SlowLaneAlarm {
 public:
  /// A block of so many bytes is about to be shared out.
  void observe_block(PathSet& paths, const Striper& striper, std::size_t bytes, Instant now);

 private:
  Instant spell_began_{};
};

}  // namespace stile::protocol
