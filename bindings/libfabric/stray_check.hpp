// Decides whether an operation may pass the trials that other processes had when it was posted:
// all of them if it is fenced, and otherwise those that are.
//
// It may pass one whose key has since worked there, or which its own process says it never gave
// out. So a dead process holds up nobody. For any other it awaits the verdict. But a key may be
// nobody's, so it passes no work that a relay has taken to its process, or may yet.
#pragma once

#include <array>
#include <cstdint>

#include "key_trials.hpp"
#include "stile/endpoint.hpp"

namespace stile::fabric {

class StrayCheck {
 public:
  enum class Step : std::uint8_t { pass, ask, await_verdict, cancel };

  /// It must last until the question has completed.
  struct Answer {
    CallResult result;
    std::array<std::byte, 8> clock{};
  };

  explicit StrayCheck(Trials trials) : unasked_(std::move(trials)) {}

  /// Not while a question is outstanding.
  [[nodiscard]] Step next(std::uint64_t process) noexcept;
  /// Asks the operation's process about as many keys as fit in a call.
  [[nodiscard]] Status ask(Endpoint& endpoint, std::uint64_t process, Answer& answer, Tag tag);
  void heed(const CallResult& answer) noexcept;

 private:
  [[nodiscard]] std::span<const std::shared_ptr<KeyTrial>> batch() const;

  Trials unasked_;
  Trials claimed_;   // The process may have given out their keys.
  Trials disowned_;  // Only those that went by a relay.
};

}  // namespace stile::fabric
