// `stile top`: a running node's lanes, live.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "stile/control.hpp"
#include "stile/error.hpp"

namespace stile::tools {

struct TopOptions {
  std::chrono::microseconds interval{};
  std::optional<std::uint64_t> frames;  ///< So many, as plain text. Empty: until stopped.
};

/// Fails if there is no node at the start. One that goes away later is waited for.
[[nodiscard]] Status run_top(const ControlClient& node, const TopOptions& options);

}  // namespace stile::tools
