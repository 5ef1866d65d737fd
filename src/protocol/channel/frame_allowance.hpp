// How many frames a target may send on one channel.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "protocol/wire.hpp"

namespace stile::protocol {

/// A target speaks only of what it is sent, though by any lane. One that could go on regardless
/// would keep the node's threads from its other peers. `questions` is the endpoint's running count.
class FrameAllowance {
 public:
  /// With the hello.
  void begin_at(std::uint32_t questions) { questions_seen_ = questions; }
  /// False if the frame was not called for.
  [[nodiscard]] bool take(std::uint32_t questions) {
    const std::uint32_t asked = questions - std::exchange(questions_seen_, questions);
    due_ = static_cast<std::uint32_t>(std::min(due_ + kPerQuestion * asked, kMost));
    if (due_ == 0) return false;
    --due_;
    return true;
  }
  void add_one() { ++due_; }

 private:
  /// An operation or a probe may be answered by a reply, results, outcomes and an acknowledgement.
  static constexpr std::uint64_t kPerQuestion = 4;
  static constexpr std::uint64_t kMost = kPerQuestion * wire::kWindowOperations;

  std::uint32_t due_ = 256;  // For what was asked before the hello.
  std::uint32_t questions_seen_ = 0;
};

/// A report is dear to judge by, and one that was not asked for can be done without.
class ReportQuota {
 public:
  /// With each read.
  void renew() { taken_ = 0; }
  /// False if the report is to be skipped.
  [[nodiscard]] bool take() {
    if (taken_ == kPerRead) return false;
    ++taken_;
    return true;
  }
  [[nodiscard]] bool is_used() const { return taken_ > 0; }

 private:
  static constexpr std::uint8_t kPerRead = 8;

  std::uint8_t taken_ = 0;
};

}  // namespace stile::protocol
