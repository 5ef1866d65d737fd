// An address says nothing of which registration it was meant for. So the owner of a list stamps
// each descriptor as it serializes that, and a stale one is refused when it is prepared.
#pragma once

#include <cstdint>
#include <string_view>

#include "nixl/metadata.hpp"

namespace stile::nixl {

/// It travels in the descriptor's device number, which agents of every release ignore.
///
/// | Bits | |
/// |---|---|
/// | 63 | Set |
/// | 48 to 62 | A hash of the owner's name |
/// | 28 to 47, and 8 to 27 | Hashes of the keys of two registrations that cover it |
/// | 0 to 7 | The device |
class Stamp {
 public:
  Stamp() = default;
  explicit Stamp(std::uint64_t device_column) : word_(device_column) {}

  [[nodiscard]] static std::uint64_t tag_of(std::string_view owner);

  /// Unchanged if it has no room, as when it has been stamped already.
  [[nodiscard]] Stamp with(std::uint64_t owner_tag, const Registration& outer,
                           const Registration& inner) const;

  [[nodiscard]] std::uint64_t word() const { return word_; }
  [[nodiscard]] std::uint64_t device() const;
  /// An agent may also serialize a list of another's addresses, which happen to be its own too.
  [[nodiscard]] bool is_by(std::uint64_t owner_tag) const { return word_ >> kTagAt == owner_tag; }
  [[nodiscard]] bool names(const Registration& registration) const;

 private:
  static constexpr unsigned kTagAt = 48;

  std::uint64_t word_ = 0;
};

}  // namespace stile::nixl
