// What is left of a write, and how much of that goes under its next ticket.
//
// At first that is all of it. A write that is overtaken goes on in slices, which shrink until one
// gets through and then grow again. So a long write ends without ever holding other writers back
// for more than one short slice.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "stile/endpoint.hpp"

namespace stile::python {

/// Each call is given the same pieces.
class Remainder {
 public:
  /// It lasts until the next call.
  [[nodiscard]] std::span<const Put> next_slice(std::span<const Put> pieces);
  /// That slice has landed. False if it was the last.
  [[nodiscard]] bool advance(std::span<Put> pieces) noexcept;
  /// That slice was refused. False if it cannot be made shorter.
  [[nodiscard]] bool shrink(std::span<const Put> pieces) noexcept;

 private:
  static constexpr std::uint64_t kShortestBytes = 16 << 10;

  std::size_t first_ = 0;          // The pieces before it have landed.
  std::uint64_t limit_bytes_ = 0;  // Zero until a refusal.
  std::vector<Put> slice_;
};

}  // namespace stile::python
