// The peers' adds all fetch, since a reply is how their APIs say "applied".
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace stile::bench::pair {

/// A place for each reply, so that they may come in any order and leave in that of issue.
class Outstanding {
 public:
  struct Reply {
    std::uint64_t value = 0;
    bool arrived = false;
  };

  explicit Outstanding(std::size_t depth) : replies_(depth) {}

  [[nodiscard]] Reply& reply_to(std::uint64_t operation) {
    return replies_[operation % replies_.size()];
  }
  [[nodiscard]] bool oldest_arrived() { return reply_to(oldest_).arrived; }

  [[nodiscard]] std::size_t take(std::span<std::uint64_t> values) {
    std::size_t count = 0;
    while (oldest_arrived()) {
      Reply& reply = reply_to(oldest_++);
      values[count++] = reply.value;
      reply.arrived = false;
    }
    return count;
  }

 private:
  std::vector<Reply> replies_;
  std::uint64_t oldest_ = 0;
};

}  // namespace stile::bench::pair
