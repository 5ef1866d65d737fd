// The protocol's Turns for one direction of a node: the lock around them, and the task that
// tells trains when they may go.
//
// A guest calls in with its own lock held. So the usher calls a guest only after letting go of
// its own, and the guest then asks what holds by now.
#pragma once

#include <memory>

#include "node/mutex.hpp"
#include "node/threads/scheduler.hpp"
#include "protocol/turns.hpp"

namespace stile::node {

class Usher final : public Task {
 public:
  /// An endpoint or a session. Its base and its member are under the usher's lock.
  class Guest : private protocol::Turns::Place {
   protected:
    ~Guest() = default;

   private:
    friend class Usher;
    /// On an I/O thread, with no lock held.
    virtual void released() noexcept = 0;

    std::shared_ptr<Guest> self_;  // Set exactly while it is in the line, which points to it.
  };

  /// The scheduler is to adopt it.
  Usher(Scheduler& scheduler, const protocol::Tuning& tuning)
      : scheduler_(scheduler), turns_(tuning) {}

  /// Returns whether the train is held. Without the memory to join the line, it is not.
  [[nodiscard]] bool update(const std::shared_ptr<Guest>& guest,
                            const protocol::Train& train) noexcept;
  [[nodiscard]] bool is_held(const Guest& guest) const;
  /// As in Turns.
  void note_thread_wait(Duration wait);
  /// Lets go of the guests that are left, once the threads have stopped.
  void clear() noexcept;

  Next run(std::uint32_t events) override;

 private:
  Scheduler& scheduler_;
  mutable Mutex mutex_;
  protocol::Turns turns_;
};

}  // namespace stile::node
