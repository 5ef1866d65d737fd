// An outcome, for people and for scripts.
#pragma once

#include <string>
#include <string_view>

#include "bench/pair/run.hpp"
#include "bench/pair/workload.hpp"

namespace stile::bench::pair {

[[nodiscard]] std::string as_table(std::string_view via, const Workload& workload,
                                   const Outcome& outcome);
[[nodiscard]] std::string as_json(std::string_view via, const Workload& workload,
                                  const Outcome& outcome);

}  // namespace stile::bench::pair
