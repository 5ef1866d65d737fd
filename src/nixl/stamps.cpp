#include "nixl/stamps.hpp"

#include <xxhash.h>

namespace stile::nixl {
namespace {

constexpr std::uint64_t kIsStamped = std::uint64_t{1} << 63U;
constexpr std::uint64_t kDeviceMask = 0xff;
constexpr std::uint64_t kHashMask = 0xfffff;
constexpr unsigned kInnerAt = 8;
constexpr unsigned kOuterAt = 28;

std::uint64_t hash_of(const Registration& registration) {
  return XXH3_64bits(&registration.key, sizeof registration.key) & kHashMask;
}

}  // namespace

std::uint64_t Stamp::tag_of(std::string_view owner) {
  return (XXH3_64bits(owner.data(), owner.size()) | kIsStamped) >> kTagAt;
}

Stamp Stamp::with(std::uint64_t owner_tag, const Registration& outer,
                  const Registration& inner) const {
  if (word_ > kDeviceMask) return *this;
  return Stamp(owner_tag << kTagAt | hash_of(outer) << kOuterAt | hash_of(inner) << kInnerAt |
               word_);
}

std::uint64_t Stamp::device() const {
  return (word_ & kIsStamped) != 0 ? word_ & kDeviceMask : word_;
}

bool Stamp::names(const Registration& registration) const {
  const std::uint64_t hash = hash_of(registration);
  return hash == (word_ >> kOuterAt & kHashMask) || hash == (word_ >> kInnerAt & kHashMask);
}

}  // namespace stile::nixl
