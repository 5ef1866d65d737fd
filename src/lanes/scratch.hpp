// Memory in which a connection seals or checks bytes, within one call.
//
// It should be in the caches of whichever thread runs the connection, so each thread has one
// buffer for all connections, and no other thread touches its bytes. It is owned by those that
// have used it since they were last idle, so an idle node has none. It is not of the heap,
// which would keep it resident after that, and for that reason hold on to more besides.
#pragma once

#include <memory>
#include <tuple>
#include <vector>

#include "lanes/seal.hpp"
#include "values/pages.hpp"

namespace stile::lanes {

class Scratch {
 public:
  /// Two batches' worth, from the start of a cache line.
  [[nodiscard]] MutableBytes of_this_thread();
  /// For a thread to call as it starts. It takes no buffer.
  static void prepare_thread() { std::ignore = own(); }
  void trim() { used_ = decltype(used_)(); }

 private:
  [[nodiscard]] static std::weak_ptr<Pages>& own();

  std::vector<std::shared_ptr<Pages>> used_;
};

}  // namespace stile::lanes
