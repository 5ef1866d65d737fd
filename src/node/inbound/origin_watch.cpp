#include "node/inbound/origin_watch.hpp"

#include <algorithm>

namespace stile::node {
namespace {

constexpr lanes::Socket::KeepAlive kWatchful{.idle_s = 5, .interval_s = 1};
constexpr unsigned kMostUnanswered = 3;

}  // namespace

void OriginWatch::start(const lanes::Socket& socket, Instant now) {
  usual_ = socket.keep_alive();
  socket.set_keep_alive(kWatchful);
  look_at_ = now;
}

void OriginWatch::stop(const lanes::Socket& socket) {
  socket.set_keep_alive(usual_);
  look_at_ = kNever;
}

// The kernel sends no keepalive while it has bytes to deliver, and tries those for a quarter of an
// hour. TCP_USER_TIMEOUT would end that, but also the connection of a live origin that does not
// read.
bool OriginWatch::finds_it_gone(const lanes::Socket& socket, Instant now) {
  if (now < look_at_) return false;
  const lanes::Socket::Silence silence = socket.silence();
  const bool is_long = silence.length >= kLongestSilence;
  look_at_ = now + std::max<Duration>(kLongestSilence - silence.length, std::chrono::seconds(1));
  return is_long && silence.unanswered >= kMostUnanswered;
}

}  // namespace stile::node
