// A counter and its slots, as the receiver sees them. Every block goes through
// three steps: announced by the counter, checked, and checked again.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <set>

#include "bench/replay/batch.hpp"
#include "bench/replay/crew.hpp"
#include "bench/replay/station.hpp"

namespace stile::bench::replay {

/// A slot is checked again and returned when the block that needs it is nearly
/// due. Any sooner, and a write that lands between two trains would go unseen.
inline constexpr Time kReturnAhead = std::chrono::milliseconds(10);

class Ring {
 public:
  /// Which of the pair's blocks go through this ring.
  struct Blocks {
    std::uint64_t first = 0;
    std::uint64_t end = 0;
    std::uint64_t sender_seed = 0;
  };

  /// `memory` is zeroed, and lay_guards() has been over it.
  Ring(const Station& station, Crew& crew, const Pair& pair, std::byte* memory, Blocks blocks);
  static void lay_guards(const Pair& pair, std::byte* memory);
  /// Those on both sides of the slot.
  [[nodiscard]] static bool guards_hold(const Pair& pair, const std::byte* slot);

  /// Reads the counter, and writes down the time for each train that it completes.
  void notice();

  /// Has announced blocks checked, and those below `recheck_end` checked again.
  /// Never waits. True if there is more to do right away.
  [[nodiscard]] bool inspect(std::uint64_t recheck_end);

  [[nodiscard]] bool idle() const { return check_.running.empty() && recheck_.running.empty(); }
  [[nodiscard]] const Blocks& blocks() const { return blocks_; }
  [[nodiscard]] std::uint64_t announced_end() const { return announced_end_; }
  /// The slots of the blocks below this may be used again.
  [[nodiscard]] std::uint64_t rechecked_end() const { return recheck_.finished_end; }

 private:
  struct Inspection {
    explicit Inspection(const Batch& of) : batch(of) {}

    Batch batch;
    std::atomic<std::uint64_t> wrong_bits = 0;  ///< One for each block.
    Job job;
  };

  /// One of the two times that blocks are looked at.
  struct Pass {
    std::uint64_t finished_end;
    std::uint64_t started_end;
    std::deque<Inspection> running{};
  };

  [[nodiscard]] bool advance(Pass& pass, std::uint64_t end, std::uint64_t& wrong_count);
  void start(Pass& pass, std::uint64_t end);
  [[nodiscard]] bool is_intact(const Batch& batch, std::uint64_t block, std::size_t part) const;

  const Station& station_;
  Crew& crew_;
  const Pair& pair_;
  const std::byte* const memory_;
  const Blocks blocks_;

  std::uint64_t announced_end_;
  bool counter_was_wrong_ = false;
  Pass check_;
  Pass recheck_;
  std::set<std::uint64_t> wrong_blocks_;  ///< So that a torn block is not a late write too.
};

}  // namespace stile::bench::replay
