// Moves pages between one CUDA device and pinned buffers.
//
// Each device has a copier, and so a thread, streams and a pool, of its own: one that hangs holds
// up no other. Only that thread calls the driver. The owner submits copies, is woken, and polls for
// their ends; it also keeps the time, since the thread may be stuck in the driver.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <thread>

#include "memory/copy.hpp"
#include "memory/driver.hpp"

namespace stile::memory {

class CopyQueue;

struct CopierOptions {
  std::size_t buffers = 256;
  std::size_t buffer_bytes = 256 << 10;
  /// A device has hung if a copy that could begin has not ended in this time, or an eighth more.
  Duration timeout = std::chrono::seconds(2);
  /// Its copies have no pages, so it pins nothing, which might wait for the application's kernels.
  bool only_watches = false;
};

/// Any thread may use it, and only its destructor waits. A forked child must leave it alone.
class Copier {
 public:
  /// For the copies that have been submitted so far. It may outlive the copier.
  class Receipt {
   public:
    Receipt() = default;
    Receipt(std::shared_ptr<CopyQueue> queue, std::uint64_t count)
        : queue_(std::move(queue)), count_(count) {}

    /// Returns once their events may be recorded again, or they can no longer begin. The owner must
    /// go on polling meanwhile, which bounds this by the timeout.
    void await() const;

   private:
    std::shared_ptr<CopyQueue> queue_;
    std::uint64_t count_ = 0;
  };

  /// `wake` is called when there is something to poll, or a buffer to take after a refusal.
  /// A device that cannot be opened is reported later, like one that fails.
  [[nodiscard]] static Result<std::unique_ptr<Copier>> start(const Driver& driver, int device,
                                                             const Wake& wake,
                                                             const CopierOptions& options = {});
  Copier(const Copier&) = delete;
  Copier& operator=(const Copier&) = delete;
  /// Drops the copies that have not begun, and waits for the others for at most the timeout. To be
  /// sure that all have ended, poll for them first.
  ~Copier();
  /// What the destructor does. False if the device may still be at work.
  bool close();

  /// `try_again` while every buffer is taken. That bounds the copies too, as each holds one.
  [[nodiscard]] Result<PinnedBuffer> take_buffer();
  /// How many are free. The next one to come back wakes the owner.
  [[nodiscard]] std::size_t watch_buffers();

  /// In place of the options', for finding that the device has hung.
  void set_timeout(Duration timeout);

  /// Copies run and end in any order. If it is refused, `copy` is left as it was.
  [[nodiscard]] Status submit(Copy&& copy);
  [[nodiscard]] Receipt receipt() const;
  /// It ends as `cancelled` unless the device already has it: such a copy cannot be recalled.
  void cancel(CopyId id);

  /// Each accepted copy is returned exactly once. Call it until it has nothing: when woken, and at
  /// `next_poll()`. Of a longer gap between calls, as in a paused process, only the part that was
  /// asked for counts toward the timeout.
  [[nodiscard]] std::optional<EndedCopy> poll(Instant now);
  /// Ask again after submitting or polling.
  [[nodiscard]] Instant next_poll() const;

  [[nodiscard]] std::size_t waiting_for_events() const;

  /// `device_failed`, with the reason, once the device has failed or hung. That is for good: every
  /// copy ends with it, new ones are refused, and no buffer is ever given out again.
  [[nodiscard]] Status health() const;
  [[nodiscard]] bool has_failed() const;
  /// Whether the device, though it failed, has since finished all that it was given. Until then an
  /// old copy could land over a newer one, so no other copier should take this one's place.
  [[nodiscard]] bool has_drained() const;
  /// Its thread has ended, so destroying it does not wait.
  [[nodiscard]] bool has_left() const;

 private:
  Copier(std::shared_ptr<CopyQueue> queue, Duration timeout)
      : queue_(std::move(queue)), timeout_(timeout) {}

  const std::shared_ptr<CopyQueue> queue_;  // Shared with the thread, which may outlive us.
  const Duration timeout_;
  std::thread thread_;
};

}  // namespace stile::memory
