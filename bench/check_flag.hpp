// `--check`, for the commands that check every byte unless told otherwise.
#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "bench/pattern.hpp"

namespace stile::bench {

inline void add_check_flag(CLI::App& command, Check& check) {
  command
      .add_option_function<std::string>(
          "--check",
          [&check](const std::string& name) {
            check = name == "full" ? Check::full : Check::stamps;
          },
          "Every byte (the default), or the first and last word of each piece")
      ->check(CLI::IsMember({"full", "stamps"}));
}

}  // namespace stile::bench
