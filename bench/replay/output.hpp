// A report as a table, as JSON, and as a list of trains.
#pragma once

#include <iosfwd>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <utility>
#include <vector>

#include "bench/replay/report.hpp"

namespace stile::bench::replay {

[[nodiscard]] std::string as_table(const Report& report);
[[nodiscard]] nlohmann::ordered_json as_json(const Report& report);
[[nodiscard]] std::string timeline_table(const Report& report);
/// A column for each, under its name.
[[nodiscard]] std::string side_by_side(const std::vector<std::pair<std::string, Report>>& runs);
void write_trains(std::ostream& out, const Report& report);

}  // namespace stile::bench::replay
