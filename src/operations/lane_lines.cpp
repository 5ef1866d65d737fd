#include "operations/lane_lines.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace stile::operations {
namespace {

LogLevel level_of(LaneEvent event) {
  if (is_routine(event)) return LogLevel::debug;
  const bool bad = event == LaneEvent::down || event == LaneEvent::refused ||
                   event == LaneEvent::damaged || event == LaneEvent::port_down ||
                   event == LaneEvent::port_shared || event == LaneEvent::slow ||
                   event == LaneEvent::neighbours_full || event == LaneEvent::rdma_failed;
  return bad ? LogLevel::warning : LogLevel::info;
}

std::string describe(const LaneChange& change) {
  if (is_about_a_port(change.event)) {
    return fmt::format("lane {}: {} ({})", change.lane, name(change.event), change.reason);
  }
  const bool known = change.peer != SocketAddress();
  std::string text =
      fmt::format("lane {} {} {}: {}", change.lane, change.inbound ? "from" : "to",
                  known ? change.peer.to_string() : "someone now gone", name(change.event));
  if (change.generation != 0) text += fmt::format(", generation {}", change.generation);
  if (!change.reason.empty()) text += fmt::format(" ({})", change.reason);
  return text;
}

}  // namespace

std::vector<Line> LaneLines::take(const LaneWatch::Batch& batch, Instant now) {
  // On a copy: if memory runs out, the batch comes again and must not be counted twice.
  LaneLines next = *this;
  std::vector<Line> lines = next.admit(batch, now);
  periods_ = std::move(next.periods_);
  return lines;
}

std::vector<Line> LaneLines::admit(const LaneWatch::Batch& batch, Instant now) {
  std::vector<Line> lines;
  end_periods(now, lines);
  for (const LaneChange& change : batch.changes) {
    const LogLevel level = level_of(change.event);
    if (level < level_) continue;
    Period& period = periods_[{change.lane, change.event}];
    if (++period.changes == 1) period.ends_at = now + period_;
    if (period.changes <= lines_per_period_) lines.push_back({level, describe(change)});
  }
  if (batch.missed > 0) {
    lines.push_back(
        {LogLevel::warning,
         fmt::format("{} lane changes were lost while the log was slow", batch.missed)});
  }
  return lines;
}

void LaneLines::end_periods(Instant now, std::vector<Line>& lines) {
  std::erase_if(periods_, [&](const auto& entry) {
    const auto& [lane, event] = entry.first;
    const Period& period = entry.second;
    if (now < period.ends_at) return false;
    if (period.changes > lines_per_period_) {
      lines.push_back(
          {level_of(event), fmt::format("lane {}: {}, {} more times (lines suppressed)", lane,
                                        name(event), period.changes - lines_per_period_)});
    }
    return true;
  });
}

Instant LaneLines::deadline() const {
  Instant first = kNever;
  for (const auto& [key, period] : periods_) first = std::min(first, period.ends_at);
  return first;
}

}  // namespace stile::operations
