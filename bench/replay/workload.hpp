// What a replay is asked to do: trains of handoffs, and faults. Both are CSV files.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <iosfwd>
#include <optional>
#include <string_view>
#include <vector>

namespace stile::bench::replay {

/// Counted from the start of the run.
using Time = std::chrono::nanoseconds;
inline constexpr Time kNever = Time::max();

using NodeId = std::uint32_t;
inline constexpr NodeId kMaxNodes = 4096;
inline constexpr unsigned kLanes = 4;  ///< The last one is the fallback.

/// One row of a trace.
struct Train {
  Time due{};
  NodeId src = 0;
  NodeId dst = 0;
  std::uint64_t blocks = 1;
  std::uint64_t block_bytes = 1;
  std::uint64_t piece_bytes = 1;

  friend bool operator==(const Train&, const Train&) = default;
};

enum class Action : std::uint8_t { stall, drop, kill, pause, crash };

struct ScheduledFault {
  Time from{};
  Time until = kNever;
  Action action = Action::stall;
  NodeId node = 0;
  std::optional<NodeId> peer{};    ///< Empty: every peer.
  std::optional<unsigned> lane{};  ///< Empty: every lane.

  /// A fault at time 0 comes a moment early, so that the first rows cannot outrun it.
  [[nodiscard]] Time strikes_at() const {
    return from == Time::zero() ? -std::chrono::milliseconds(45) : from;
  }
  /// As opposed to a whole process.
  [[nodiscard]] bool hits_lanes() const { return action < Action::pause; }
  [[nodiscard]] bool hits_pair(NodeId src, NodeId dst) const;

  friend bool operator==(const ScheduledFault&, const ScheduledFault&) = default;
};

/// Both lists are sorted by time.
struct Workload {
  std::vector<Train> trains;
  std::vector<ScheduledFault> faults;

  /// An empty `faults_file` means no faults.
  [[nodiscard]] static Workload load(const std::filesystem::path& trace_file,
                                     const std::filesystem::path& faults_file);
};

/// One more than the highest node that a train names.
[[nodiscard]] NodeId count_nodes(const std::vector<Train>& trains);

/// These throw std::runtime_error, whose message begins with "name:line: ".
[[nodiscard]] std::vector<Train> read_trace(std::istream& in, std::string_view name);
[[nodiscard]] std::vector<ScheduledFault> read_faults(std::istream& in, std::string_view name,
                                                      NodeId nodes);

void write_trace(std::ostream& out, const std::vector<Train>& trains);
void write_faults(std::ostream& out, const std::vector<ScheduledFault>& faults);

[[nodiscard]] inline std::int64_t to_us(Time time) {
  return std::chrono::duration_cast<std::chrono::microseconds>(time).count();
}

}  // namespace stile::bench::replay
