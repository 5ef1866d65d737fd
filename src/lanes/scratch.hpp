// Memory in which a connection seals or checks bytes, within one call.
//
// It should be in the caches of whichever thread runs the connection, so each thread has one
// buffer for all connections, and no other thread touches its bytes. It is owned by those that
// have used it since they were last idle, so an idle node has none.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "lanes/seal.hpp"

namespace stile::lanes {

class Scratch {
 public:
  /// Two batches' worth, from the start of a cache line.
  [[nodiscard]] MutableBytes of_this_thread();
  void trim() { used_ = decltype(used_)(); }

 private:
  using Buffer = std::array<std::byte, 8 * kBatchBytes + kCacheLineBytes>;

  std::vector<std::shared_ptr<Buffer>> used_;
};

}  // namespace stile::lanes
