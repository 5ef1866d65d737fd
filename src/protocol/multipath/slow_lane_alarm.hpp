// Which lanes have been slow for long enough that operators are told.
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
