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
/// transfer is not done before that thread has let go of it. A long kernel is no failure, so a
/// hung device is found by another such copy, which waits for no event, once a second.
class EventWaits {
 public:
  static constexpr std::size_t kMostForADevice = 1 << 16;

  /// It rings when there is something to release.
  explicit EventWaits(Doorbell& doorbell) : doorbell_(doorbell) {}

  /// The caller awaits the result without the lock. It need not if the event is its own, and will
  /// not be recorded again.
  [[nodiscard]] Result<memory::Copier::Receipt> add(const std::shared_ptr<Job>& job, Feeder& feeder,
                                                    void* event, bool is_own, Instant now);
  /// If it is here.
  void cancel(Job& job);
  void cancel_all();

  /// Gives one whose wait is over to its feeder, which is then to be fed. Null if there is none.
  [[nodiscard]] Feeder* release_one(Instant now) noexcept;
  [[nodiscard]] Instant deadline() const;
  template <typename Visit>
  void for_each(const Visit& visit) const {
    for (const auto& [copy, waiting] : waiting_) visit(*waiting.job);
  }
  /// Ends them all.
  void close(Instant now) noexcept;

 private:
  struct Watcher {
    std::unique_ptr<memory::Copier> copier;
    std::size_t waiting = 0;
    bool is_probing = false;
    Instant probe_at{};
    Duration timeout{};  // The longest deadline since none waited.
  };
  struct Waiting {
    std::shared_ptr<Job> job;
    Feeder* feeder = nullptr;
    Watcher* watcher = nullptr;
  };

  [[nodiscard]] Result<Watcher*> watcher_for(int device, Duration deadline);
  static void probe_if_due(Watcher& watcher, Instant now) noexcept;
  static void hand_over(Waiting& waiting, Errc outcome, Instant now) noexcept;

  Doorbell& doorbell_;
  std::map<int, Watcher> watchers_;
  std::unordered_map<memory::CopyId, Waiting> waiting_;
};

}  // namespace stile::handoff
