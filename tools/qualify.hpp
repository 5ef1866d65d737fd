// `stile qualify`: whether a machine's cards keep what direct RDMA relies on, and at what rates.
#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "stile/config.hpp"
#include "stile/error.hpp"

namespace stile::tools {

struct QualifyFlags {
  std::string peer;  ///< Of another that serves. If empty, both ends are in this process.
  bool serve = false;
  std::optional<int> gpu;
  std::size_t block_kib = 2048;
  double seconds = 2;  ///< Of each trial, at least.
};

/// Of `config` it uses the key and the lanes, on ports of its own. It fails if any trial does.
[[nodiscard]] Status run_qualify(Config config, const QualifyFlags& flags);

}  // namespace stile::tools
