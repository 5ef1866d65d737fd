// A node's log, control socket and metrics, for a program that has no settings for them, such as an
// inference engine. docs/engines.md has an example.
#pragma once

#include <optional>

#include "stile/control.hpp"
#include "stile/lane_log.hpp"
#include "stile/metrics.hpp"

namespace stile {

struct Monitoring {
  /// Starts what these variables ask for. All the nodes of a host can have the same values.
  ///
  ///     STILE_LOG_LEVEL    "debug", "info", "warning" or "off", in place of `level`
  ///     STILE_CONTROL_DIR  a directory, in which each node has a socket named PID-N.sock
  ///     STILE_METRICS      "[HOST:]FIRST[-LAST]"; each node takes the lowest port that is free
  ///
  /// `node` must stay where it is until the result is destroyed.
  [[nodiscard]] static Result<Monitoring> from_environment(Node& node,
                                                           std::optional<LogLevel> level = {});

  std::optional<LaneLog> log;
  std::optional<ControlServer> control;
  std::optional<MetricsServer> metrics;
};

}  // namespace stile
