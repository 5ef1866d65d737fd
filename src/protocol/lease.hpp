// A target may change memory for an origin only until a deadline that the origin keeps putting off.
// So once the origin stops, it knows when that process will begin no more writes, without hearing
// from it. Deadlines are in the target's own clock, one that counts time spent suspended.
#pragma once

#include <algorithm>
#include <optional>

#include "os/timely.hpp"
#include "protocol/tuning.hpp"
#include "values/bytes.hpp"

namespace stile::protocol {

/// The least that can have passed on the origin's clock while so much did on the target's, which
/// may be negative. Either may be slewed.
[[nodiscard]] Duration least_on_origin(Duration targets);

/// The origin's end, for one session.
class LeaseGrantor {
 public:
  /// Leaves room for any sum here, whatever a target says.
  [[nodiscard]] static bool is_plausible(Duration reading) {
    return reading >= 0ns && reading < Duration::max() / 4;
  }

  /// The target's clock has shown this, at some time before now.
  void handle_clock(Duration reading, Instant now);
  /// The deadline for a frame that is composed now. Zero if the target's clock is unknown. It makes
  /// no allowance for a slow path, by which a dead origin's write would land as late.
  [[nodiscard]] Duration grant(Instant now);
  /// By then the target's clock has passed every deadline that was granted.
  [[nodiscard]] Instant expires_at() const;

  /// An acknowledgement says whether the lease is running out. True if it has said so for long:
  /// later deadlines are stuck behind the work, and one had better go by a new connection.
  [[nodiscard]] bool needs_renewal(bool running_out, Instant now);

 private:
  Duration reading_{};  // The one that gives the best lower bound.
  Instant read_at_ = kNever;
  Duration granted_{};
  Instant renew_at_ = kNever;
};

/// The target's CLOCK_BOOTTIME.
class BootClock {
 public:
  [[nodiscard]] virtual Duration boot_time() = 0;

  /// As in os/timely.hpp. These defaults are for a clock that stands still during a call.
  [[nodiscard]] virtual std::size_t copy_before(Duration deadline, Bytes from, std::byte* to);
  [[nodiscard]] virtual std::optional<std::uint64_t> update_before(Duration deadline,
                                                                   MutableBytes word,
                                                                   const os::Update& change);

 protected:
  ~BootClock() = default;
};

/// The target's end, for one era of one session.
class Lease {
 public:
  /// Ahead of each turn at applying operations, and when a write finds that it is late. The answers
  /// below are as of then.
  void read(BootClock& clock) { time_ = clock.boot_time(); }
  void extend_to(Duration deadline);
  /// The origin may have died, with a write still in the network. The lease ends in a moment,
  /// unless the origin shows that it has lived since.
  void handle_hang_up();
  void end() {
    deadline_ = {};
    cut_at_ = kUncut;
  }

  [[nodiscard]] Duration time() const { return time_; }
  [[nodiscard]] Duration deadline() const { return std::min(deadline_, cut_at_); }
  [[nodiscard]] bool has_expired() const { return time_ >= deadline(); }
  [[nodiscard]] bool is_running_out() const { return time_ + kLeaseTerm / 2 >= deadline(); }

 private:
  static constexpr Duration kUncut = Duration::max();

  Duration time_{};
  Duration deadline_{};
  Duration frame_age_{};  // Of the last, with the age of the reading that its deadline came from.
  Duration hung_up_at_{};
  Duration cut_at_ = kUncut;
};

}  // namespace stile::protocol
