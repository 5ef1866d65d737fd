// A copier's thread: it makes every call to the driver, and allocates nothing once it runs.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "memory/copy_queue.hpp"
#include "memory/recordings.hpp"

namespace stile::memory {

class CopyThread {
 public:
  CopyThread(const Driver& driver, int ordinal, std::shared_ptr<CopyQueue> queue,
             const CopierOptions& options);

  void run();

 private:
  using Job = CopyQueue::Job;

  /// Enough to keep the device busy through a nap. More would only put copies beyond recall.
  static constexpr std::size_t kBatchesInFlight = 4;

  struct Batch {
    cuda::Event end = nullptr;
    std::vector<Job> jobs;
  };

  /// One for each direction, since the bus carries both at once.
  struct Stream {
    cuda::Stream handle = nullptr;
    std::array<Batch, kBatchesInFlight> batches;
    std::size_t issued = 0;
    std::size_t ended = 0;

    [[nodiscard]] std::size_t in_flight() const { return issued - ended; }
  };

  [[nodiscard]] bool open();
  void serve();
  [[nodiscard]] bool drain();
  void release();

  void hold_recordings(std::span<const Job> jobs);
  // Each says whether anything changed.
  bool end_batches(Stream& stream);
  bool review_pending();
  bool start_batch(Direction direction);

  void issue(cuda::Stream stream, Batch& batch);
  /// An error fails the device.
  bool succeeds(cuda::Code code, const char* step);

  Driver driver_;
  const int ordinal_;
  const std::shared_ptr<CopyQueue> queue_;
  const bool pins_;
  Recordings recordings_;
  int device_ = 0;
  cuda::Context context_ = nullptr;
  bool pinned_ = false;
  std::array<Stream, 2> streams_;
  std::vector<Job> pending_;  // Not yet given to the device, the oldest first.
};

}  // namespace stile::memory
