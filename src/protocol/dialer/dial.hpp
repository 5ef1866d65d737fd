// What the Dialer keeps of each connection, and of each lane. Nothing else changes it, but for what
// a driver has to say of its own delays.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "protocol/tuning.hpp"

namespace stile::protocol {

/// Why a connection was dialled, and how its handshake has gone.
class Dial {
 public:
  /// What it is worth to a node that is short of descriptors.
  enum class Need : std::uint8_t {
    usual,
    long_shot,  ///< The peer has been asked before, and has not answered.
    optional,   ///< Another lane has the work.
  };

  Dial() = default;
  explicit Dial(Instant now) : began_at_(now) {}

  [[nodiscard]] Need need() const { return need_; }
  /// Its lane has failed and another works, so it can wait.
  [[nodiscard]] bool is_spare() const { return spare_; }
  /// No lane has been heard from lately, so the deadline may hang on it.
  [[nodiscard]] bool is_urgent() const { return urgent_; }
  /// Earlier ones on its lane were not answered.
  [[nodiscard]] bool is_retry() const { return retry_; }
  /// Its lane had a connection when it began.
  [[nodiscard]] bool is_replacement() const { return replacement_; }
  /// The only other lane has fallen silent, and it takes an answer by this one to move its work.
  [[nodiscard]] bool is_relief() const { return relief_; }
  /// It only takes a later deadline to the target, which hangs up on reading its hello.
  [[nodiscard]] bool is_renewal() const { return renewal_; }
  /// Its lane has shown the first sign of life in a silence.
  [[nodiscard]] bool is_returning() const { return returning_; }
  /// It has connected, and the target is getting to earlier dials.
  [[nodiscard]] bool is_in_backlog() const { return in_backlog_; }

  [[nodiscard]] Instant began_at() const { return began_at_; }
  /// When the socket was offered its hello, or never.
  [[nodiscard]] Instant greeted_at() const { return greeted_at_; }
  /// From its beginning to the welcome, or zero.
  [[nodiscard]] Duration took() const { return took_; }
  void note_write(Instant now) { greeted_at_ = std::min(greeted_at_, now); }

  // The driver's delays.
  /// It cannot dial at once, and will call Origin::handle_dialling().
  void await_thread() { awaits_thread_ = true; }
  [[nodiscard]] bool awaits_thread() const { return awaits_thread_; }
  /// It has not left, since enough others are trying that port.
  [[nodiscard]] bool is_held_back() const { return held_back_; }
  /// It waits for a descriptor.
  [[nodiscard]] bool is_queued() const { return queued_; }
  /// Its endpoint's other dials wait behind it.
  [[nodiscard]] bool is_in_line() const { return in_line_; }
  /// It is queued, and its port has come back.
  [[nodiscard]] bool is_kept_waiting() const { return queued_ && turn_ == Turn::promising; }

 private:
  friend class Dialer;

  /// How long TCP is given to connect, while others wait for its descriptor.
  enum class Turn : std::uint8_t {
    usual,       // Its lane's round trip.
    lengthened,  // Enough for a lane that is longer than was thought.
    promising,   // The same, since its port has just answered another dial.
  };

  Instant began_at_{};
  Instant greeted_at_ = kNever;
  Duration took_{};
  // How long the next step of its handshake may take, going by the last.
  std::chrono::duration<std::uint16_t, std::milli> step_timeout_{};
  Need need_ = Need::usual;
  Turn turn_ = Turn::usual;
  bool spare_ : 1 = false;
  bool urgent_ : 1 = false;
  bool replacement_ : 1 = false;
  bool renewal_ : 1 = false;
  // The driver reads those without the lock, so these must not share their byte.
  bool : 0;
  bool relief_ : 1 = false;
  bool leads_ : 1 = false;  // No other lane is dialled while its handshake advances.
  bool returning_ : 1 = false;
  bool in_backlog_ : 1 = false;
  bool retry_ : 1 = false;
  bool in_line_ : 1 = false;
  bool is_last_try_ : 1 = false;  // The deadline waits for it.
  bool awaits_thread_ = false;
  bool held_back_ = false;
  bool queued_ = false;
};

/// How a lane's dials have fared.
class Redials {
 public:
  [[nodiscard]] bool have_failed() const { return failures_ > 0; }

 private:
  friend class Dialer;

  void note_time_to_connect(Duration took) {
    const auto seen = std::chrono::ceil<decltype(connects_in_)>(std::min(took, kStableAfter));
    if (connects_in_ == 0ns || seen < connects_in_) connects_in_ = seen;
  }

  Instant retry_at_{};
  // The least that TCP has been seen to take, or zero.
  std::chrono::duration<std::uint16_t, std::ratio<1, 10'000>> connects_in_{};
  std::uint8_t failures_ = 0;  // In a row, without a stable spell.
  bool lost_connection_ = false;
  bool gave_back_ = false;  // Its last dial was unanswered at the end of its turn.
  bool beckons_ = false;    // Its port has come back, and no dial of ours is on its way there.
};

}  // namespace stile::protocol
