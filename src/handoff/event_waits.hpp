// Transfers that wait for a CUDA event of the caller's. Their feeders do not have them yet, so the
// wait counts toward no deadline, and holds up no other transfer.
#pragma once

#include <map>
#include <memory>
#include <unordered_map>

#include "handoff/feeder.hpp"
#include "memory/copier.hpp"

namespace stile::handoff {

/// Under the dispatcher's lock. A copier's thread watches each event, by a copy of nothing, and a
/// transfer is not done before that thread has let go of it.
class EventWaits {
 public:
  static constexpr std::size_t kMostForADevice = 1 << 16;

  /// It rings when there is something to release.
  explicit EventWaits(Doorbell& doorbell) : doorbell_(doorbell) {}

  [[nodiscard]] Status add(const std::shared_ptr<Job>& job, Feeder& feeder, void* event);
  /// If it is here.
  void cancel(Job& job);
  void cancel_all();

  /// Gives one whose wait is over to its feeder, which is then to be fed. Null if there is none.
  [[nodiscard]] Feeder* release_one(Instant now) noexcept;
  [[nodiscard]] Instant deadline() const;
  /// Ends them all.
  void close(Instant now) noexcept;

 private:
  struct Waiting {
    std::shared_ptr<Job> job;
    Feeder* feeder = nullptr;
    memory::Copier* watcher = nullptr;
  };

  [[nodiscard]] Result<memory::Copier*> watcher_for(int device);
  static void hand_over(Waiting& waiting, Errc outcome, Instant now) noexcept;

  Doorbell& doorbell_;
  std::map<int, std::unique_ptr<memory::Copier>> watchers_;
  std::unordered_map<memory::CopyId, Waiting> waiting_;
};

}  // namespace stile::handoff
