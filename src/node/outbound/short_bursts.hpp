// Fairness between trains that share a slow link of their own machine's.
//
// Linux lets each socket have two bursts in its own machine's queue. They are of 64 KiB for one
// that has ever seen that queue empty, and of two packets for one that came when it was full. So
// where trains share a slow link, all keep to about what it drains in an eighth of a millisecond.
#pragma once

#include <algorithm>

#include "lanes/record_writer.hpp"
#include "protocol/rate.hpp"

namespace stile::node {

class ShortBursts {
 public:
  /// As lanes::Link::write(), for a path of this `rate`, on a node that has so many `trains`.
  template <typename Link>
  [[nodiscard]] std::size_t write(Link& link, std::span<const Bytes> slices,
                                  lanes::Handling handling, protocol::Rate rate, unsigned trains) {
    const std::size_t bytes = rate.bytes_in(std::chrono::microseconds(125)) * trains;
    link.limit_bursts(0);
    if (trains < 2 || bytes >= 64 << 10 || total_size(slices) <= 8 << 10)
      return link.write(slices, handling);

    const auto& socket = link.stream().socket();
    const std::size_t unit_bytes = 6 * socket.segment_bytes();
    // With jumbo frames, the kernel's longest burst is hardly longer than our shortest.
    if (unit_bytes >= 48 << 10) return link.write(slices, handling);
    if (meets_own_queue_)
      link.limit_bursts(std::max<std::size_t>(bytes / unit_bytes, 1) * unit_bytes);
    const std::size_t count = link.write(slices, handling);
    meets_own_queue_ = !socket.has_all_left();
    return count;
  }

 private:
  bool meets_own_queue_ = true;  // If not, a slow lane is slow for want of cores, or further on.
};

}  // namespace stile::node
