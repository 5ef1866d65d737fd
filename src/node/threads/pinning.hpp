// Which cores an I/O thread keeps to. A block takes as long as its slowest share, and Linux wakes
// threads where others are already running, even on a machine that is mostly idle
// (journal/an-idle-core-for-each-thread.md).
//
//   The thread                      keeps to
//   has a train                     an idle core that no thread of any node has, if there is one
//   is beside extra streams         else the core that it is on, if no sibling has it
//   copies a block now and then     a group of adjacent cores (journal/a-lone-block.md)
#pragma once

#include "node/threads/load.hpp"
#include "node/threads/spare_cores.hpp"
#include "os/core_claim.hpp"

namespace stile::node {

/// On its thread's stack, and for that thread alone.
class Pinning {
 public:
  /// A thread that has a core to itself gives it back after so long a pause.
  static constexpr std::chrono::milliseconds kTrainLasts{10};

  struct Work {
    bool in_bulk = false;  ///< The last connection that it ran.
    float load = 0;
    Instant wide_at{};   ///< When one of the node's extra streams last made a large copy.
    Instant train_at{};  ///< When one of its connections last had blocks queued.
  };

  /// `homes` is how many threads the lanes have to begin with.
  Pinning(unsigned homes, SpareCores& spare, CoreWait& wait)
      : homes_(homes), spare_(spare), wait_(wait) {}

  void note_copy(std::size_t bytes, Instant now);
  /// About every millisecond that it works.
  void update(const Work& work, Instant now);
  /// If so it must not sleep for longer than kTrainLasts, since others may want that core.
  [[nodiscard]] bool excludes_others() const { return claim_.is_exclusive(); }
  void note_pause() { claim_.release(); }

 private:
  [[nodiscard]] bool has_an_idle_core(const Work& work, bool contested, Instant now);
  [[nodiscard]] std::size_t cores_to_claim(const Work& work, Instant now) const;

  const unsigned homes_;
  SpareCores& spare_;
  CoreWait& wait_;
  const std::size_t cores_ = os::Cores::allowed().size();
  os::CoreClaim claim_;
  Instant busy_until_{};
  Instant apart_until_{};
  Instant may_move_at_{};
  Instant may_claim_at_{};
};

}  // namespace stile::node
