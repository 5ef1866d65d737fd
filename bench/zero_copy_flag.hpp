// --zero-copy, which `pair` and the replays share.
#pragma once

#include <CLI/CLI.hpp>
#include <map>
#include <string>

#include "stile/config.hpp"

namespace stile::bench {

inline void add_zero_copy_flag(CLI::App& command, ZeroCopy& setting) {
  const std::map<std::string, ZeroCopy> choices = {
      {"automatic", ZeroCopy::automatic}, {"never", ZeroCopy::never}, {"always", ZeroCopy::always}};
  command
      .add_option_function<std::string>(
          "--zero-copy",
          [&setting, choices](const std::string& name) { setting = choices.at(name); },
          "When to lend pages to the kernel instead of copying them")
      ->check(CLI::IsMember(choices));
}

}  // namespace stile::bench
