// A configuration is read or refused, and never opens a node up by accident.
#include "stile/config.hpp"

#include "input.hpp"

namespace stile::fuzz {

void run(Input input) {
  const auto config = Config::parse(input.text(), "/nonexistent");
  if (!config) {
    STILE_CHECK(config.error().code() == Errc::invalid_argument);
    return;
  }
  STILE_CHECK(!config->insecure || input.text().find("true") != std::string_view::npos);
  STILE_CHECK(config->busy_poll.count() >= 0 && !config->lanes.empty());
  for (const LaneConfig& lane : config->lanes) STILE_CHECK(!lane.listen.empty());
}

}  // namespace stile::fuzz
