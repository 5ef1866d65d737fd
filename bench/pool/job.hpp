// A trace whose receivers hand out slots from a pool, for clusters in which a
// ring for every pair would not fit.
//
// When a train is due, its sender asks for that many slots. The receiver grants
// them a few at a time, to its askers in turn, and takes each back once it has
// checked the block in it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "bench/pattern.hpp"
#include "bench/replay/workload.hpp"
#include "stile/config.hpp"

namespace stile::bench::pool {

using replay::NodeId;
using replay::Time;

inline constexpr std::size_t kPutsPerBlock = 32;
/// The most slots that a pair may hold at once.
inline constexpr std::size_t kMaxWindow = 16;

enum class Via : std::uint8_t { stile, sockets };

struct Job {
  /// Every train has the job's `block_bytes`. The faults are of lanes only.
  replay::Workload workload{};
  NodeId nodes = 2;
  std::size_t block_bytes = 0;  ///< A whole number of words for each put.

  std::size_t slots = 0;    ///< In a receiver's pool.
  std::size_t window = 0;   ///< Of them, for one sender.
  std::size_t sources = 0;  ///< Blocks that a sender may have under way.

  /// The load is measured from a fifth of this to the end of it.
  Time duration{};
  /// For overload: handoffs that have not begun within `duration` are skipped.
  bool sheds = false;
  /// For how long to watch the nodes once all is done.
  Time rest{};

  Via via = Via::stile;
  Check check = Check::full;
  Config settings{};
  std::uint64_t data_seed = random_seed();

  [[nodiscard]] std::size_t piece_bytes() const { return block_bytes / kPutsPerBlock; }
  [[nodiscard]] Time warm_up() const { return duration / 5; }
  [[nodiscard]] std::uint64_t seed_of(NodeId src, NodeId dst, std::uint64_t block) const {
    return derive_seed(derive_seed(derive_seed(data_seed, src), dst), block);
  }
};

/// One pair's rows of the trace. Its blocks are numbered from 0, through them all.
class PairRows {
 public:
  struct Place {
    std::size_t row;
    bool is_last;
  };

  void append(std::size_t row, std::uint64_t blocks) {
    rows_.push_back({row, (rows_.empty() ? 0 : rows_.back().end) + blocks});
  }
  /// Blocks must be asked about in order.
  [[nodiscard]] Place find(std::uint64_t block) {
    while (rows_.at(next_).end <= block) ++next_;
    return {rows_[next_].row, block + 1 == rows_[next_].end};
  }

 private:
  struct Row {
    std::size_t row;
    std::uint64_t end;
  };
  std::vector<Row> rows_;
  std::size_t next_ = 0;
};

}  // namespace stile::bench::pool
