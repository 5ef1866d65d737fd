#include "node/listener.hpp"

#include <sys/epoll.h>
#include <sys/resource.h>

#include <algorithm>
#include <cerrno>
#include <utility>

namespace stile::node {
namespace {

/// One turn serves every peer that is dialling, so it is a long one. A backlog that is
/// not cleared fills with the rivals that the wait provokes.
constexpr int kAcceptsPerTurn = 256;
constexpr std::chrono::milliseconds kRetryAfter{5};
constexpr std::chrono::seconds kTidyAfter{4};
/// Nobody is turned away sooner. Otherwise a crowd of real peers would push each other
/// out before any was through; as it is, the rest wait in the kernel's backlog.
constexpr std::chrono::milliseconds kFairChance{100};

/// Together, the lanes' strangers get half the descriptors at most.
std::size_t stranger_limit(std::size_t lanes) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<std::size_t>(limit.rlim_cur / 2 / lanes, 8, 4096);
}

}  // namespace

Listener::Listener(Context& context, lanes::Socket socket, unsigned lane, std::size_t lane_count)
    : context_(context),
      socket_(std::move(socket)),
      lane_(lane),
      max_strangers_(stranger_limit(lane_count)) {}

void Listener::retire() {
  retired_ = true;
  wake();
}

Task::Next Listener::run(std::uint32_t events) {
  if (retired_) {
    unwatch();
    return {.finished = true};
  }
  Next next{.again = true};
  forget_acquaintances();
  for (int count = 0; count < kAcceptsPerTurn && next.again; ++count) {
    if (strangers_.size() >= max_strangers_) {
      // The oldest go, not the newest: a real peer is through in two round trips. Several go at
      // once, since their places are free only when their own tasks have hung up.
      turn_away_oldest(max_strangers_ / 8);
      next = {.at = clock_now() + kRetryAfter};
    } else if (auto socket = socket_.accept()) {
      auto connection = std::make_shared<InboundConnection>(context_, std::move(*socket), lane_);
      if (!connection->challenge()) continue;
      strangers_.push_back(connection);
      context_.scheduler.adopt(connection, Line::urgent);
    } else if (socket.error() == EAGAIN && watch(socket_.fd(), EPOLLIN)) {
      next = {.at = strangers_.empty() ? kNever : clock_now() + kTidyAfter};
    } else if (socket.error() != ECONNABORTED) {
      // Out of descriptors or memory. The socket stays readable, so wait by the clock.
      context_.cap->socket_failed();
      turn_away_oldest(strangers_.size() / 2);
      next = {.at = clock_now() + kRetryAfter};
    }
  }
  next.line = Line::urgent;
  // Only now, so that a lane which nobody dials has no thread.
  if (events != 0 && !std::exchange(dialled_, true)) {
    set_lane(lane_);
    next.move = Move::home;
  }
  return next;
}

void Listener::forget_acquaintances() {
  while (!strangers_.empty()) {
    const auto oldest = strangers_.front().lock();
    if (oldest && oldest->is_stranger()) return;
    strangers_.pop_front();
  }
}

void Listener::turn_away_oldest(std::size_t count) {
  const Instant now = clock_now();
  for (std::size_t at = 0; at < count; ++at) {
    const auto connection = strangers_[at].lock();
    if (connection && connection->is_stranger()) {
      if (now - connection->accepted_at() < kFairChance) return;
      connection->turn_away();
      connection->wake();
    }
  }
}

}  // namespace stile::node
