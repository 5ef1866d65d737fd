#include "lanes/terms.hpp"

#include <fmt/format.h>

#include <bit>
#include <string_view>

namespace stile::lanes {
namespace {

tl::unexpected<Error> mismatch(std::string_view what, std::uint64_t theirs, std::uint64_t ours) {
  return fail(Errc::invalid_argument,
              fmt::format("the other end offers {} {:#x}, and this node {:#x}; configure them "
                          "alike, or upgrade the older",
                          what, theirs, ours));
}

}  // namespace

Result<Terms> negotiate(const Offer& ours, const Offer& theirs) {
  if (is_outdated(theirs)) {
    return fail(Errc::invalid_argument,
                "the other end runs Stile 0.3, and this node talks only to 0.4 and later; upgrade "
                "through 0.4, which talks to both");
  }
  const std::uint64_t features = ours.features & theirs.features;
  if (((ours.required_features | theirs.required_features) & ~features) != 0)
    return mismatch("features", theirs.features, ours.features);
  const std::uint32_t ciphers = ours.ciphers & theirs.ciphers;
  if (ciphers == 0) return mismatch("ciphers", theirs.ciphers, ours.ciphers);
  const std::uint32_t link_kinds = ours.link_kinds & theirs.link_kinds;
  if (link_kinds == 0) return mismatch("kinds of link", theirs.link_kinds, ours.link_kinds);
  return Terms{.features = features,
               .cipher = static_cast<Cipher>(std::bit_width(ciphers) - 1),
               .link_kind = static_cast<LinkKind>(std::bit_width(link_kinds) - 1)};
}

}  // namespace stile::lanes
