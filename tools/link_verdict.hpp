// What is wrong with a link, by its figures and those of its siblings.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "link_probe.hpp"

namespace stile::tools {

[[nodiscard]] std::string describe_link(const LinkFigures& link);

/// `siblings` are the lanes that should be like it, and may include it. Either way it must carry
/// `least_bytes_per_second`.
[[nodiscard]] std::vector<std::string> find_faults(const LinkFigures& link,
                                                   std::span<const LinkFigures> siblings,
                                                   double least_bytes_per_second);

}  // namespace stile::tools
