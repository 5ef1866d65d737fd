// Who aborts a thread's sequence (sequences.hpp) when it may have been stopped past a deadline.
#pragma once

#include <cstdint>

#include "os/sequences.hpp"
#include "values/time.hpp"

namespace stile::os {

/// For a signal handler: does to the interrupted thread what the kernel would have, given `rseq`.
void abort_sequence(void* context) noexcept;

/// False if the kernel would give a new thread neither `rseq` nor a timer. It may throw as
/// start_thread() does.
[[nodiscard]] bool can_abort_sequences();

#ifdef STILE_HAS_SEQUENCES

enum class Restarter : std::uint8_t {
  /// By `rseq`, whenever the thread leaves its core. The C library has registered it, or we have.
  kernel,
  /// The kernel refuses `rseq`, or another library has the thread's. So a timer's real-time signal
  /// comes by the deadline, and a thread that was stopped handles it before anything else.
  timer,
  /// The kernel refuses a timer too.
  none,
};

[[nodiscard]] Restarter this_threads_restarter() noexcept;

/// To be made before the clock is read.
class Armed {
 public:
  Armed(const Section& section, Duration deadline) noexcept;
  Armed(const Armed&) = delete;
  Armed& operator=(const Armed&) = delete;
  ~Armed() { *slot_ = nullptr; }

  [[nodiscard]] Slot* slot() const { return slot_; }

 private:
  Slot* slot_;
};

#endif

}  // namespace stile::os
