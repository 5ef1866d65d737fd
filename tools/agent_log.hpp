// The agent's log. Whoever reads standard error may stall, and no thread with work to do may wait
// for that, so lines go to a queue that drops what it has no room for.
#pragma once

#include <memory>
#include <optional>
#include <thread>

#include "stile/lane_log.hpp"

namespace stile::tools {

class LogQueue;

/// While it lives, it is spdlog's default logger, and the one that a LaneLog finds.
class AgentLog {
 public:
  /// With no level, nothing is logged.
  explicit AgentLog(std::optional<LogLevel> level);
  AgentLog(const AgentLog&) = delete;
  AgentLog& operator=(const AgentLog&) = delete;
  /// Gives the last lines a moment to be written.
  ~AgentLog();

 private:
  const std::shared_ptr<LogQueue> queue_;
  std::thread writer_;
};

}  // namespace stile::tools
