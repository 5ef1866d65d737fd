// Which changes get a log line, and what it says. It is told the time.
//
// Each lane has an allowance for each kind of event. So a port that fails toward 511
// peers takes a few lines, and hides neither its own recovery nor another port's failure.
#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "stile/lane_log.hpp"
#include "stile/lane_watch.hpp"
#include "values/time.hpp"

namespace stile::operations {

struct Line {
  LogLevel level{};
  std::string text;
};

class LaneLines {
 public:
  LaneLines(LogLevel level, unsigned lines_per_period, Duration period)
      : level_(level), lines_per_period_(lines_per_period), period_(period) {}

  /// The lines for the periods that have ended by `now`, and then for `batch`.
  [[nodiscard]] std::vector<Line> take(const LaneWatch::Batch& batch, Instant now);
  /// When the next period ends, or never.
  [[nodiscard]] Instant deadline() const;

 private:
  struct Period {
    Instant ends_at{};
    std::uint64_t changes = 0;
  };

  [[nodiscard]] std::vector<Line> admit(const LaneWatch::Batch& batch, Instant now);
  void end_periods(Instant now, std::vector<Line>& lines);

  const LogLevel level_;
  const unsigned lines_per_period_;
  const Duration period_;
  std::map<std::pair<unsigned, LaneEvent>, Period> periods_;
};

}  // namespace stile::operations
