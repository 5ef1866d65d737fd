// Finds out that a connection's origin has vanished without a hang-up, while its session holds
// something for it. Only TCP is asked, so an origin that is merely stopped keeps its connections.
#pragma once

#include <chrono>

#include "lanes/socket.hpp"
#include "values/time.hpp"

namespace stile::node {

class OriginWatch {
 public:
  /// With kSessionKept and the sweep that follows, this makes less than a minute.
  static constexpr std::chrono::seconds kLongestSilence{8};
  /// What is found in a session has all its connections watched for so long. Each has a turn, and
  /// so looks again, well before that.
  static constexpr Duration kTerm = 2 * kLongestSilence;

  [[nodiscard]] bool is_on() const { return look_at_ != kNever; }
  [[nodiscard]] Instant look_at() const { return look_at_; }

  void start(const lanes::Socket& socket, Instant now);
  void stop(const lanes::Socket& socket);
  /// False before look_at().
  [[nodiscard]] bool finds_it_gone(const lanes::Socket& socket, Instant now);

 private:
  Instant look_at_ = kNever;
  lanes::Socket::KeepAlive usual_{};
};

}  // namespace stile::node
