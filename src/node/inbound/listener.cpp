#include "node/inbound/listener.hpp"

#include <sys/epoll.h>

#include <algorithm>
#include <cerrno>
#include <map>
#include <utility>

namespace stile::node {
namespace {

using namespace std::chrono_literals;

/// One turn serves every peer that is dialling, so it is a long one. A backlog that is
/// not cleared fills with the replacements that the wait provokes.
constexpr int kAcceptsPerTurn = 256;
/// But a thread that is far behind serves the connections that it has first.
constexpr int kAcceptsWhileLagging = 16;
constexpr Duration kRetryAfter = 5ms;
/// A new peer needs the rest of its two seconds.
constexpr Duration kLongestWaitForATurn = protocol::kPeerDeadline / 2;
constexpr std::size_t kMostStrangersPerLane = 4096;

/// Short of a flood, nobody is turned away sooner. Otherwise a crowd of real peers would push each
/// other out before any was through; as it is, the rest wait in the kernel's backlog.
constexpr Duration kFairChance = 100ms;
/// In a flood the backlog is kept moving, so that a real peer is at its head within this time.
constexpr Duration kLongestQueue = 400ms;
constexpr Duration kShortestChance = 1ms;
/// It is a flood once so many have been turned away, and twice as many as there are places. Each
/// that gets through makes up for a good many: to hurry a crowd of slow peers would fail them all.
constexpr std::size_t kFloodBegins = 128;
constexpr std::size_t kTurnedAwayPerHello = 32;
/// An address with no more places than this is not the flood's: an endpoint has two a lane.
constexpr std::size_t kFewPlaces = 4;
/// In a flood, and for this long after, all that have a voucher are spared for a long round trip.
constexpr Duration kFailureReport = 2s;
constexpr Duration kLongChance = 500ms;
/// A replay can use that to stop the backlog. So time for which they take all the places in vain
/// brings this much doubt. Members waste some too, since they hang up the dials that they can
/// spare.
constexpr int kDoubtPerWaste = 20;
constexpr Duration kTolerableDoubt = kDoubtPerWaste * kLongChance / 2;

std::size_t flood_level(std::size_t places) {
  return std::max(kFloodBegins, 2 * places);
}

}  // namespace

Listener::Listener(Context& context, lanes::Socket socket, unsigned lane, std::size_t lane_count)
    : context_(context), socket_(std::move(socket)), lane_(lane), lane_count_(lane_count) {
  lodge_while_quiet();
}

Listener::~Listener() {
  if (!handed_over_) socket_.stop_listening();
}

void Listener::retire() {
  retired_ = true;
  wake();
}

Task::Next Listener::run(std::uint32_t events) {
  if (retired_) {
    unwatch();
    return {.finished = true};
  }
  forget_acquaintances();
  awaits_dials_ = false;
  Next next = accept_some();
  next.line = Line::urgent;
  // Only now, so that a lane which nobody dials has no thread.
  if (events != 0 && !std::exchange(dialled_, true)) {
    set_lane(lane_);
    next.move = Move::home;
  }
  const Instant now = clock_now();
  if (!awaits_dials_) context_.lookout.note_waiting_dials(now);
  // A burst may have moved it to another thread, from which each connection has to be handed over.
  if (now - std::exchange(ran_at_, now) > kFairChance && dialled_) next.move = Move::home;
  return next;
}

Instant Listener::put_off_timer(Instant at) noexcept {
  if (!awaits_dials_ || strangers_.size() > kFewPlaces) return at;
  forget_acquaintances();
  return strangers_.empty() ? kNever : at;
}

Task::Next Listener::accept_some() {
  ConnectionCap& cap = *context_.cap;
  const Duration lag = IoThread::survey().own_lag;
  const bool lags = lag >= protocol::kLapse;
  for (int count = 0; count < kAcceptsPerTurn; ++count) {
    const Instant now = clock_now();
    if (lags && count == kAcceptsWhileLagging) return {.at = now + kRetryAfter};
    if (const std::size_t most = places(now); strangers_.size() >= most) {
      // The oldest go, not the newest: a real peer is through in two round trips. Several go at
      // once, since their places are free only when their own tasks have hung up.
      const Duration chance = fair_chance(most);
      const bool flood = chance < kFairChance;
      const bool made_room = turn_away_oldest(
          strangers_.size() - most + (flood ? most : (most + 7) / 8), chance, most);
      // With few places, a wait here would halve the pace.
      if (flood && made_room) return {.again = true};
      // Real peers leave their places in well under a millisecond, and there may be few.
      return {.at = now + (flood || futility_ == 0 ? kShortestChance : kRetryAfter)};
    }
    if (!cap.may_accept()) {
      cap.note_backlog(socket_.backlog() * lane_count_);
      return {.at = now + kRetryAfter};
    }
    if (auto socket = next_dial()) {
      // The backlog of a node that lags, or was stopped, is mostly dials that have been given up.
      if (socket->remote_address() == SocketAddress()) continue;
      // Peers that are kept waiting dial again, and hang up once they are answered. Their
      // handshakes would only make them wait longer. So a dial waits behind the work that came
      // before it.
      if (lags && socket->age() < std::min(lag, kLongestWaitForATurn)) {
        next_ = std::move(*socket);
        return {.at = now + kRetryAfter};
      }
      auto connection = std::make_shared<InboundConnection>(context_, std::move(*socket), lane_);
      if (!connection->challenge()) continue;
      strangers_.push_back({connection, now});
      cap.stranger_came();
      context_.scheduler.adopt(connection, Line::urgent);
    } else if (socket.error() == EAGAIN && watch(socket_.fd(), EPOLLIN)) {
      awaits_dials_ = true;
      // Members may need their places meanwhile.
      return {.at = strangers_.empty() ? kNever : now + kFairChance};
    } else if (socket.error() != ECONNABORTED) {
      // Out of descriptors or memory. The socket stays readable, so wait by the clock.
      cap.socket_failed();
      turn_away_oldest((strangers_.size() + 1) / 2, kFairChance, strangers_.size());
      return {.at = now + kRetryAfter};
    }
  }
  return {.again = true};
}

tl::expected<lanes::Socket, int> Listener::next_dial() {
  if (next_.fd() < 0) return socket_.accept();
  return std::exchange(next_, {});
}

std::size_t Listener::places(Instant now) const {
  const std::size_t of_lane = context_.cap->places_for_strangers(now) / lane_count_;
  return std::max<std::size_t>(std::min(of_lane, kMostStrangersPerLane) / listeners_, 1);
}

Duration Listener::fair_chance(std::size_t places) const {
  if (futility_ < flood_level(places)) return kFairChance;
  const auto queued = static_cast<Duration::rep>(std::max<std::size_t>(socket_.backlog(), 1));
  return std::clamp(kLongestQueue * static_cast<Duration::rep>(places) / queued, kShortestChance,
                    kFairChance);
}

void Listener::forget_acquaintances() {
  std::erase_if(strangers_, [&](const Stranger& each) {
    const auto connection = each.connection.lock();
    if (connection && connection->is_stranger()) return false;
    if (connection && connection->has_said_hello()) {
      futility_ -= std::min(futility_, kTurnedAwayPerHello);
    } else if (each.vouched_for) {
      const Instant now = clock_now();
      const Duration wasted = std::min(now - each.accepted_at, kLongChance);
      const Duration doubt = wasted * kDoubtPerWaste / static_cast<Duration::rep>(places(now));
      doubted_until_ = std::min(std::max(doubted_until_, now) + doubt, now + 4 * kTolerableDoubt);
    }
    return true;
  });
}

// However far away they are, a quarter of the places are safe for those whose opening shows the
// key, and half for those whose address has few. An opening can be replayed, so neither takes the
// other's, nor the only place.
bool Listener::turn_away_oldest(std::size_t count, Duration chance, std::size_t places) {
  const Instant now = clock_now();
  const auto oldest = strangers_.empty() ? nullptr : strangers_.front().connection.lock();
  if (!oldest || now - oldest->accepted_at() < chance) return false;

  std::map<decltype(SocketAddress::ip), std::size_t> places_of;
  for (const auto& each : strangers_) {
    if (const auto connection = each.connection.lock()) ++places_of[connection->remote().ip];
  }
  std::size_t safe_places = places > 2 * kFewPlaces ? places / 2 : 0;
  // If they are more than that, they are the flood, which would only get half of its places spared.
  std::size_t modest = 0;
  for (const auto& [address, its_places] : places_of) {
    if (its_places <= kFewPlaces) modest += its_places;
  }
  if (chance < kFairChance && modest > safe_places) safe_places = 0;
  std::size_t vouched_places = places > 1 ? std::max<std::size_t>(places / 4, 1) : 0;
  if (futility_ >= flood_level(places)) flooded_until_ = now + kFailureReport;
  const bool generous = now < flooded_until_ && doubted_until_ < now + kTolerableDoubt;
  bool told_any = false;
  for (Stranger& each : strangers_) {
    const auto connection = each.connection.lock();
    if (!connection || !connection->is_stranger()) continue;
    if (count == 0 || now - connection->accepted_at() < chance) break;
    each.vouched_for = connection->is_vouched_for();
    if (each.vouched_for && vouched_places > 0) {
      --vouched_places;
      continue;
    }
    if (each.vouched_for && generous && now - connection->accepted_at() < kLongChance) continue;
    if (safe_places > 0 && places_of[connection->remote().ip] <= kFewPlaces) {
      --safe_places;
      continue;
    }
    --count;
    if (!connection->turn_away()) continue;
    connection->wake();
    futility_ = std::min(futility_ + 1, 2 * flood_level(places));
    told_any = true;
  }
  return told_any;
}

}  // namespace stile::node
