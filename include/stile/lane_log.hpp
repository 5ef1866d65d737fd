// One log line for each change in a node's lanes, within a rate limit. Without one of
// these, a node logs nothing.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>

#include "stile/error.hpp"
#include "stile/process_local.hpp"

namespace stile {

class Node;

namespace operations {
class LogWriter;
}

enum class LogLevel : std::uint8_t {
  debug,    ///< Lanes that connect and close as work comes and goes.
  info,     ///< Lanes that fall silent, recover or are replaced.
  warning,  ///< Lanes and ports that go down, shared cards, refused or damaged connections.
};

struct LaneLogOptions {
  LogLevel level = LogLevel::info;
  /// Called on the log's own thread, where it may take as long as it likes. If empty, lines go to
  /// the spdlog logger that is registered as "stile" at the start, or else to standard error.
  std::function<void(LogLevel level, std::string_view line)> sink{};
  /// Each lane gets this many lines for each kind of event in a period, over all its
  /// peers. When the period ends, one more line says how many were suppressed.
  unsigned lines_per_period = 5;
  std::chrono::milliseconds period = std::chrono::seconds(10);
};

/// Writes from a thread of its own, so a sink that blocks holds up nothing but the
/// log. It may outlive the node. Destroying it writes what is pending, and waits for that.
class LaneLog {
 public:
  [[nodiscard]] static Result<LaneLog> start(Node& node, LaneLogOptions options = {});

  LaneLog(LaneLog&&) noexcept;
  LaneLog& operator=(LaneLog&&) noexcept;
  ~LaneLog();

 private:
  explicit LaneLog(std::unique_ptr<operations::LogWriter> writer);
  detail::ProcessLocal<operations::LogWriter> writer_;
};

}  // namespace stile
