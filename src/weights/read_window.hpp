// How much a member asks of its source at once.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>

#include "stile/region.hpp"
#include "weights/layout.hpp"
#include "weights/tuning.hpp"

namespace stile::weights {

/// A member can pass on only what has landed, so each one adds the time of a read to the line's.
/// The window holds two round trips and kQueueTime of work, in eight reads.
class ReadWindow {
 public:
  static constexpr std::uint64_t kLeastBytes = 512 << 10;
  static constexpr std::uint64_t kMostBytes = 64 << 20;
  static constexpr Duration kQueueTime = 10ms;
  static_assert(kLeastBytes / 8 >= kChunkBytes);

  explicit ReadWindow(std::uint64_t position = 0) : landed_(position), asked_(position) {}

  /// The next read, of a source that has so many bytes.
  [[nodiscard]] std::optional<ByteRange> next(std::uint64_t available, Instant now) {
    if (asked_ >= available) return std::nullopt;
    if (asked_ - landed_ >= limit_) {
      reads_.back().filled_it = true;
      return std::nullopt;
    }
    const std::uint64_t chunks = (limit_ / 8 + kChunkBytes / 2) / kChunkBytes;
    const ByteRange range{asked_, std::min(available - asked_, chunks * kChunkBytes)};
    reads_.push_back({range.size_bytes, now});
    asked_ += range.size_bytes;
    return range;
  }

  /// The oldest read has landed. Gives the length of the prefix.
  std::uint64_t handle_landed(Instant now) {
    const Read read = reads_.front();
    reads_.pop_front();
    const Duration delay = now - read.issued_at;
    least_delay_ = std::min(least_delay_, delay);
    if (delay > 2 * least_delay_ + kQueueTime) {
      limit_ = std::max(limit_ - std::min(limit_, read.size_bytes / 4), kLeastBytes);
    } else if (!reads_.empty() && reads_.back().filled_it) {
      limit_ = std::min(limit_ + read.size_bytes, kMostBytes);
    }
    return landed_ += read.size_bytes;
  }

 private:
  struct Read {
    std::uint64_t size_bytes = 0;
    Instant issued_at{};
    bool filled_it = false;
  };

  std::uint64_t landed_;
  std::uint64_t asked_;
  std::uint64_t limit_ = kLeastBytes;
  Duration least_delay_ = Duration::max();
  std::deque<Read> reads_;
};

}  // namespace stile::weights
