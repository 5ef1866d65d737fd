// One direction of a relayed connection.
#pragma once

#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <deque>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "bench/relay/workers.hpp"
#include "bench/socket.hpp"

namespace stile::bench::relay {

/// Sends to `to` what arrives on `from`, its end or reset included, `delay` later.
/// One thread reads and another writes, so that each copy has a core of its own.
/// The destructor waits for the stream to end.
class DelayLine {
 public:
  DelayLine(const Socket& from, const Socket& to, std::chrono::nanoseconds delay, Workers& workers);
  DelayLine(const DelayLine&) = delete;
  DelayLine& operator=(const DelayLine&) = delete;
  ~DelayLine();

 private:
  using Chunk = std::unique_ptr<std::byte[]>;

  /// What one read gave.
  struct Segment {
    enum class Kind { bytes, end, reset };

    Kind kind = Kind::bytes;
    std::span<const std::byte> bytes{};
    Chunk spent{};  ///< The chunk, if these are the last bytes in it.
    std::chrono::steady_clock::time_point due{};
  };

  void read_stream();
  void write_stream();
  void deliver(const Segment& segment);

  [[nodiscard]] Chunk take_chunk();
  void give_back(Chunk chunk);
  void post(Segment segment);
  [[nodiscard]] Segment next_segment();

  const Socket& from_;
  const Socket& to_;
  const std::chrono::nanoseconds delay_;
  Chunk filling_;        // The reader's.
  bool broken_ = false;  // The writer's.

  std::mutex mutex_;
  std::condition_variable changed_;  // The line is never both empty and full: one waiter at most.
  std::deque<Segment> segments_;
  std::vector<Chunk> spare_chunks_;  // Newest last, as the likeliest to be in a cache.
  std::size_t unmade_chunks_;

  std::future<void> reader_;
  std::future<void> writer_;
};

}  // namespace stile::bench::relay
