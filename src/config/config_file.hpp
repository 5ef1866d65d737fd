// A settings file, for a caller that must tell what it says from the defaults.
#pragma once

#include <filesystem>

#include "stile/config.hpp"

namespace stile::config {

/// As Config::load(), but what the file does not set stays as in `defaults`.
[[nodiscard]] Result<Config> load_config(const std::filesystem::path& file, Config defaults);

}  // namespace stile::config
