// What the Dialer keeps of each connection, and of each lane. Nothing else changes it, but for what
// a driver has to say of its own delays.
#pragma once

#include <algorithm>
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
  /// Its lane had a connection when it began.
  [[nodiscard]] bool is_replacement() const { return replacement_; }
  /// The other lanes have fallen silent, and it takes an answer by this one to move their work.
  [[nodiscard]] bool is_relief() const { return relief_; }
  /// It only takes a later deadline to the target, which hangs up on reading its hello.
  [[nodiscard]] bool is_renewal() const { return renewal_; }

  /// When it was made or, once it has, when it left.
  [[nodiscard]] Instant began_at() const { return began_at_; }
  /// When the socket was offered its hello, or never.
  [[nodiscard]] Instant greeted_at() const { return greeted_at_; }
  /// From its beginning to the welcome, or zero.
  [[nodiscard]] Duration took() const { return took_; }
  void note_write(Instant now) { greeted_at_ = std::min(greeted_at_, now); }

  // The driver's delays.
  /// It cannot dial at once, and will call Origin::handle_claim().
  void await_thread() { awaits_thread_ = true; }
  /// It waits for a descriptor.
  [[nodiscard]] bool is_queued() const { return queued_; }
  [[nodiscard]] bool has_left() const { return !awaits_thread_ && !queued_; }
  /// Its endpoint's other dials wait behind it.
  [[nodiscard]] bool is_in_line() const { return in_line_; }
  /// It is queued, and its peer has answered.
  [[nodiscard]] bool is_kept_waiting() const { return queued_ && is_earned_; }

 private:
  friend class Dialer;

  Instant began_at_{};
  Instant greeted_at_ = kNever;
  Duration took_{};
  Need need_ = Need::usual;
  bool spare_ : 1 = false;
  bool urgent_ : 1 = false;
  bool replacement_ : 1 = false;
  bool renewal_ : 1 = false;
  // The driver reads those without the lock, so these must not share their byte.
  bool : 0;
  bool relief_ : 1 = false;
  bool is_earned_ : 1 = false;  // By an answer on its lane.
  bool searches_ : 1 = false;   // If it is turned away, another follows.
  bool is_blind_ : 1 = false;   // Nothing has earned it, and it is not the first.
  bool is_last_call_ : 1 = false;
  bool is_hurried_ : 1 = false;  // While others wait for its descriptor, its turn is a short one.
  bool in_line_ : 1 = false;
  bool awaits_thread_ = false;
  bool queued_ = false;
};

/// How a lane's dials have fared.
class Redials {
 public:
  [[nodiscard]] bool have_failed() const { return failures_ > 0; }

 private:
  friend class Dialer;

  Instant retry_at_{};
  std::uint8_t failures_ = 0;  // In a row, without a stable spell.
  bool lost_connection_ = false;
};

}  // namespace stile::protocol
