// Whatever parses as a region's handle survives being printed, and so does any handle.
#include "input.hpp"
#include "stile/region.hpp"

namespace stile::fuzz {

void run(Input input) {
  if (const auto parsed = RegionHandle::parse(input.text())) {
    STILE_CHECK(RegionHandle::parse(parsed->to_string()).value() == *parsed);
    STILE_CHECK(allows(Rights::all, parsed->rights));
  }
  const RegionHandle made{input.any<RegionKey>(), input.any<std::uint64_t>(),
                          static_cast<Rights>(input.below(8))};
  STILE_CHECK(RegionHandle::parse(made.to_string()).value() == made);
}

}  // namespace stile::fuzz
