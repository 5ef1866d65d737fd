// Opening files, with an error that says which and why.
#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <filesystem>
#include <fstream>
#include <system_error>

namespace stile::bench::replay {

[[nodiscard]] inline std::ifstream open_input(const std::filesystem::path& file) {
  std::ifstream in(file);
  if (in) return in;
  throw std::system_error(errno, std::generic_category(),
                          fmt::format("cannot read {}", file.string()));
}

/// Writing to it throws if it fails. Flush it to hear of the last write too.
[[nodiscard]] inline std::ofstream open_output(const std::filesystem::path& file) {
  std::ofstream out(file);
  if (!out) {
    throw std::system_error(errno, std::generic_category(),
                            fmt::format("cannot write {}", file.string()));
  }
  out.exceptions(std::ios::badbit);
  return out;
}

}  // namespace stile::bench::replay
