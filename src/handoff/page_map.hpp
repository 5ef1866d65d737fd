// Which local byte of a transfer goes with which remote one.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "stile/endpoint.hpp"
#include "stile/pages.hpp"

namespace stile::handoff {

enum class Direction : std::uint8_t { push, pull };

/// Work is weighed in bytes, but a small operation takes as long as so many.
inline constexpr std::uint64_t kLeastWeight = 1 << 10;

/// A stretch of a transfer's bytes, which goes to the endpoint as one batch.
struct Batch {
  std::uint64_t bytes = 0;
  std::uint64_t weight = 0;

  void add(std::uint64_t operation_bytes) {
    bytes += operation_bytes;
    weight += std::max(operation_bytes, kLeastWeight);
  }
};

class PageMap {
 public:
  PageMap() = default;
  [[nodiscard]] static Result<PageMap> make(Direction direction, Pages from, Pages to);

  [[nodiscard]] Direction direction() const { return direction_; }
  [[nodiscard]] std::uint64_t size_bytes() const { return local_.size_bytes(); }
  /// Then it is best expanded into StridedCopy.
  [[nodiscard]] bool is_sliced() const { return is_sliced_; }
  /// The process that has the remote pages, or 0 if their handles do not say.
  [[nodiscard]] std::uint64_t owner() const { return remote_.owner_; }
  /// The first GPU that has any of the local pages.
  [[nodiscard]] std::optional<int> device() const { return device_; }

  /// Replaces `out` with the puts or gets from byte `position` on, for `owner` alone, until they
  /// have that weight. Only here are indices multiplied out.
  template <typename Operation>
  [[nodiscard]] Batch expand(std::uint64_t position, std::uint64_t weight, std::uint64_t owner,
                             std::vector<Operation>& out) const;

 private:
  class Cursor;

  [[nodiscard]] Status find_device();

  Direction direction_ = Direction::push;
  std::optional<int> device_;
  bool is_sliced_ = false;
  Pages local_;
  Pages remote_;
};

}  // namespace stile::handoff
