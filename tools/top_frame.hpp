// One screenful of `stile top`.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "terminal.hpp"
#include "top_sample.hpp"

namespace stile::tools {

/// `grown` is as growth() gives it, over `elapsed`. With too few rows, the peers in
/// trouble and then the busiest are kept; with too few columns, lanes lose detail.
[[nodiscard]] std::vector<std::string> draw_frame(const Sample& grown,
                                                  std::chrono::duration<double> elapsed,
                                                  ScreenSize size);

}  // namespace stile::tools
