#include <deque>
#include <vector>

#include "boundary.hpp"
#include "objects.hpp"
#include "stile/lane_log.hpp"

using namespace stile;
using namespace stile::c;

struct stile_lane_watch {
  LaneWatch watch;
};

struct stile_lane_log {
  LaneLog log;
};

namespace {

// C's levels are one lower, so that options of all zeros are the defaults.
constexpr int kLevelShift = static_cast<int>(LogLevel::info);
static_assert(same(STILE_LOG_DEBUG + kLevelShift, LogLevel::debug) &&
              same(STILE_LOG_WARNING + kLevelShift, LogLevel::warning));

/// What the caller sees, followed by all that it points to.
class OwnedChanges : public stile_lane_changes {
 public:
  explicit OwnedChanges(const LaneWatch::Batch& batch) : stile_lane_changes{} {
    for (const LaneChange& change : batch.changes) {
      changes_.push_back({.event = static_cast<stile_lane_event>(change.event),
                          .lane = change.lane,
                          .inbound = change.inbound,
                          .peer = texts_.emplace_back(change.peer.to_string()).c_str(),
                          .generation = change.generation,
                          .reason = texts_.emplace_back(change.reason).c_str(),
                          .at_unix_ns = unix_ns(change.at)});
    }
    changes = changes_.data();
    count = changes_.size();
    missed = batch.missed;
  }

 private:
  std::vector<stile_lane_change> changes_;
  std::deque<std::string> texts_;
};

Result<LaneLogOptions> convert(const stile_lane_log_options& options) {
  if (options.level < STILE_LOG_DEBUG || options.level > STILE_LOG_WARNING) {
    return fail(Errc::invalid_argument, "there is no such log level");
  }
  LaneLogOptions converted{.level = static_cast<LogLevel>(options.level + kLevelShift)};
  if (options.sink != nullptr) {
    converted.sink = [options](LogLevel level, std::string_view line) {
      options.sink(options.context, static_cast<int>(level) - kLevelShift,
                   std::string(line).c_str());
    };
  }
  if (options.lines_per_period != 0) converted.lines_per_period = options.lines_per_period;
  if (options.period_ms != 0) converted.period = std::chrono::milliseconds(options.period_ms);
  return converted;
}

}  // namespace

void stile_lane_changes_free(stile_lane_changes* changes) {
  delete static_cast<OwnedChanges*>(changes);
}

stile_status stile_lane_watch_start(stile_node* node, bool routine, stile_lane_watch** watch) {
  return guard({node, cleared(watch)}, [&] {
    *watch = new stile_lane_watch{node->node.watch_lanes(routine)};
    return Status();
  });
}

stile_status stile_lane_watch_wait(const stile_lane_watch* watch, int64_t timeout_ns,
                                   stile_lane_changes** changes) {
  return guard({watch, cleared(changes)}, [&] {
    *changes = new OwnedChanges(watch->watch.wait(timeout(timeout_ns)));
    return Status();
  });
}

void stile_lane_watch_close(stile_lane_watch* watch) {
  if (watch != nullptr) watch->watch.close();
}

void stile_lane_watch_free(stile_lane_watch* watch) {
  delete watch;
}

stile_status stile_lane_log_start(stile_node* node, const stile_lane_log_options* options,
                                  stile_lane_log** log) {
  return guard({node, cleared(log)}, [&] {
    return convert(options != nullptr ? *options : stile_lane_log_options{})
        .and_then([&](const LaneLogOptions& valid) {
          return hand_out(LaneLog::start(node->node, valid), log);
        });
  });
}

void stile_lane_log_free(stile_lane_log* log) {
  delete log;
}
