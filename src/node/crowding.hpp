// Whether the machine is crowded.
//
// A copy into a socket is cheap while its pages stay in the caches. With many
// threads copying they do not, and it costs two or three times as much. Then
// lending is the better way to send, though alone it is the slower one.
#pragma once

#include <atomic>

#include "lanes/socket.hpp"
#include "values/time.hpp"

namespace stile::node {

class Crowding {
 public:
  Crowding();

  /// Both from any thread. They ask the system every few milliseconds at most.
  [[nodiscard]] bool is_crowded(Instant now) { return runnable(now) > threshold_; }
  /// So many that a thread which spins takes nothing from others.
  [[nodiscard]] bool has_idle_cores(Instant now) { return runnable(now) < cores_ / 2; }

 private:
  [[nodiscard]] double runnable(Instant now);
  [[nodiscard]] unsigned runnable_threads() const;

  values::File load_;
  const double cores_;
  const double threshold_;
  std::atomic<Instant> sampled_at_{};
  std::atomic<double> runnable_{0};  // Smoothed.
};

}  // namespace stile::node
