#include "node/peers/lookout.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <pthread.h>
#include <sodium.h>
#include <sys/eventfd.h>

#include <cerrno>
#include <new>
#include <system_error>
#include <vector>

#include "lanes/ports/pairing.hpp"
#include "lanes/socket.hpp"
#include "node/admission/endpoint_turn.hpp"
#include "node/context.hpp"
#include "os/thread.hpp"

namespace stile::node {
namespace {

using lanes::Datagram;
using lanes::DatagramSocket;

/// A flood on one socket leaves the others, and the timers, their turns.
constexpr int kReadsPerTurn = 256;
constexpr int kPostsPerTurn = 32;
constexpr Duration kBetweenLooks = std::chrono::milliseconds(5);
/// A port that was taken may come free, as when a dead process's child lets go of it.
constexpr Duration kReopenAfter = std::chrono::seconds(1);

/// Empty if there is not the memory.
std::vector<ports::Partner> partners_of(const Address& peer, const PortStates& own) try {
  return ports::pair_lanes(own.ports, peer, own.host.routes);
} catch (const std::bad_alloc&) {
  return {};
}

/// The way that a dial would go, if it could. Without the memory to tell, the kernel picks it.
std::optional<DatagramSocket::Way> way_to(const SocketAddress& to, const PortStates& own,
                                          unsigned own_lane) try {
  if (own_lane >= own.ports.size()) return DatagramSocket::Way{to};
  const ports::Port& port = own.ports[own_lane];
  if (!port.is_up() && ports::crosses(port, own.host, to)) return std::nullopt;
  const ports::Departure departure = ports::depart(port, own.ports, own.host, to);
  return DatagramSocket::Way{to, departure.from, departure.device.empty() ? 0 : port.index};
} catch (const std::bad_alloc&) {
  return DatagramSocket::Way{to};
}

}  // namespace

Lookout::Post::Post(Lookout* lookout, protocol::QuestionBudget& budget, const Address& peer)
    : watch(peer.lanes.size(), budget,
            peer.lanes.empty() ? protocol::PeerKey{}
                               : EndpointTurn::card_of(peer.lanes.front().socket),
            lookout != nullptr ? this : nullptr),
      lookout_(lookout),
      peer_(peer) {}

Lookout::Post::~Post() {
  // No member is left, so only the lookout's own thread may still use it.
  if (number_ == 0) return;
  const std::scoped_lock lock(lookout_->serving_mutex_, lookout_->timers_mutex_);
  if (by_time_.is_linked()) lookout_->timers_.erase(lookout_->timers_.iterator_to(*this));
  lookout_->posts_.erase(lookout_->posts_.iterator_to(*this));
}

void Lookout::Post::wake_by(Instant at) noexcept {
  Lookout& lookout = *lookout_;
  {
    const std::lock_guard lock(lookout.timers_mutex_);
    if (number_ == 0) {
      number_ = ++lookout.last_number_;
      lookout.posts_.insert(*this);
    }
    if (by_time_.is_linked()) lookout.timers_.erase(lookout.timers_.iterator_to(*this));
    due_at_ = at;
    absent_ = lookout.absent_;
    lookout.timers_.insert(*this);
    if (at >= lookout.sleeps_until_) return;
    lookout.sleeps_until_ = at;
  }
  lookout.rouse();
}

Status Lookout::start() {
  // So that no answer to an earlier process, or to another, passes for one to ours.
  randombytes_buf(&last_number_, sizeof last_number_);
  last_number_ >>= 1U;
  keys_.reserve(kMaxClusterKeys);
  // Now, so that a node's descriptors do not depend on what it has met. It has no port until used.
  askers_.front() = DatagramSocket::like(*SocketAddress::parse("0.0.0.0:0"));
  bell_ = os::File(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!bell_) return lanes::system_failure("watch peers");
  try {
    thread_ = os::start_thread([this] { run(); });
  } catch (const std::system_error& error) {
    return fail(Errc::system, fmt::format("cannot watch peers: {}", error.what()));
  }
  return {};
}

void Lookout::stop() {
  stopping_ = true;
  if (thread_.joinable()) {
    rouse();
    thread_.join();
  }
  const std::scoped_lock lock(sockets_mutex_, timers_mutex_);
  sleeps_until_ = {};
  ears_ = {};
  askers_ = {};
  bell_ = {};
}

void Lookout::rouse() const {
  if (bell_) ::eventfd_write(bell_.get(), 1);
}

// Lanes may have exchanged their addresses.
void Lookout::listen_on(std::span<const std::optional<SocketAddress>> lanes) {
  {
    const std::lock_guard lock(sockets_mutex_);
    std::array<Ear, kMaxLanes> old = std::exchange(ears_, {});
    for (std::size_t lane = 0; lane < lanes.size(); ++lane) {
      if (!lanes[lane]) continue;
      auto* const same = std::ranges::find(old, lanes[lane], &Ear::at);
      ears_[lane].at = lanes[lane];
      if (same != old.end()) ears_[lane].socket = std::move(same->socket);
    }
    open_ears(clock_now());
  }
  rouse();
}

// With the lock of the sockets.
void Lookout::open_ears(Instant now) {
  reopen_at_ = kNever;
  for (Ear& ear : ears_) {
    if (!ear.at || ear.socket) continue;
    ear.socket = DatagramSocket::bind(*ear.at);
    if (!ear.socket) reopen_at_ = now + kReopenAfter;
  }
}

void Lookout::run() {
  ::pthread_setname_np(::pthread_self(), "stile-watch");
  seen_at_ = clock_now();
  while (!stopping_) {
    const unsigned readable = wait();
    // No verdict is given while its answer waits to be read.
    for (std::size_t socket = 0; socket < kMaxLanes + kAskers; ++socket) {
      if ((readable >> socket & 1U) != 0) read(socket);
    }
    for (int count = 0; count < kPostsPerTurn && serve_next();) ++count;
  }
}

unsigned Lookout::wait() {
  std::array<pollfd, kMaxLanes + kAskers + 1> watched{};
  std::array<std::uint8_t, watched.size()> sockets{};
  std::size_t count = 0;
  const auto watch = [&](int fd, std::size_t socket) {
    if (fd < 0) return;
    sockets[count] = static_cast<std::uint8_t>(socket);
    watched[count++] = {.fd = fd, .events = POLLIN, .revents = 0};
  };
  watch(bell_.get(), kMaxLanes + kAskers);
  for (std::size_t at = 0; at < kAskers; ++at) watch(askers_[at].fd(), kMaxLanes + at);
  Instant until{};
  {
    const std::lock_guard sockets_lock(sockets_mutex_);
    if (seen_at_ >= reopen_at_) open_ears(seen_at_);
    for (std::size_t lane = 0; lane < kMaxLanes; ++lane) watch(ears_[lane].socket.fd(), lane);
    const std::lock_guard timers_lock(timers_mutex_);
    until = sleeps_until_ =
        std::min(reopen_at_, timers_.empty() ? kNever : timers_.begin()->due_at_);
  }
  const Duration left = std::max(until - clock_now(), Duration::zero());
  const timespec timeout{left / std::chrono::seconds(1), (left % std::chrono::seconds(1)).count()};
  const bool is_refused =
      ::ppoll(watched.data(), count, until == kNever ? nullptr : &timeout, nullptr) < 0 &&
      errno != EINTR;
  // The kernel is short of memory, or the limit on descriptors has fallen below their number.
  if (is_refused) std::this_thread::sleep_for(std::min(left, kBetweenLooks));
  {
    const std::lock_guard lock(timers_mutex_);
    note_time(std::exchange(sleeps_until_, {}));
  }
  unsigned readable = 0;
  for (std::size_t at = 0; at < count; ++at)
    readable |= watched[at].revents != 0 || is_refused ? 1U << sockets[at] : 0;
  if (eventfd_t rings = 0; watched[0].revents != 0) ::eventfd_read(bell_.get(), &rings);
  return readable;
}

// None of its own steps takes so long. With the lock of the timers.
void Lookout::note_time(Instant expected_at) {
  const Instant now = clock_now();
  const Duration away = now - std::clamp(expected_at, std::exchange(seen_at_, now), now);
  if (away > protocol::kSlowestTick) absent_ += away;
}

const lanes::Keyring::Entries& Lookout::keys() {
  context_.keyring.copy_to(keys_);
  if (keys_.empty()) keys_.emplace_back();
  return keys_;
}

void Lookout::read(std::size_t socket) {
  for (int count = 0; count < kReadsPerTurn; ++count) {
    lanes::SignedDatagram bytes;
    const bool is_an_ear = socket < kMaxLanes;
    const std::lock_guard lock(sockets_mutex_);
    const auto arrival =
        (is_an_ear ? ears_[socket].socket : askers_[socket - kMaxLanes]).receive(bytes);
    if (!arrival) return;
    const auto verified =
        arrival->bytes == bytes.size() ? lanes::verify(bytes, keys()) : std::nullopt;
    if (!verified) continue;
    if (verified->datagram.kind == Datagram::Kind::answer) {
      handle_answer(verified->datagram);
    } else if (is_an_ear) {
      answer(static_cast<unsigned>(socket), *verified, arrival->way);
    }
  }
}

bool Lookout::is_lost(FaultDirection way, unsigned lane, const SocketAddress& peer) const {
  return (lane < kMaxLanes && context_.ports.is_disabled(lane)) ||
         context_.faults.loses({lane, peer}, way, clock_now());
}

void Lookout::answer(unsigned lane, lanes::Verified question, DatagramSocket::Way way) {
  Datagram& datagram = question.datagram;
  if (is_lost(FaultDirection::received, lane, datagram.name) ||
      is_lost(FaultDirection::sent, lane, datagram.name))
    return;
  // Its ports are about to refuse, and a drain would take an answer for a sign of a firewall.
  if (context_.stopping.stop_requested()) return;
  const Instant now = clock_now();
  if (context_.leaving.is_self())
    context_.signs_of_life.note(datagram.incarnation, &SignsOfLife::Signs::asked_at, now);
  // As a connection would, it answers by the lane's own card if it came in by that.
  const auto own = context_.ports.states();
  if (lane >= own->ports.size() || own->ports[lane].binding != ports::Binding::always ||
      own->ports[lane].index != way.interface)
    way.interface = 0;
  datagram.kind = Datagram::Kind::answer;
  datagram.incarnation = protocol::raw(context_.incarnation);
  // Otherwise the asker would blame the path for dials that get nowhere.
  const bool dials_wait = now - dials_waited_at_.load(std::memory_order_relaxed) < protocol::kLapse;
  const Duration lag = std::max<Duration>(context_.scheduler.lag(now),
                                          dials_wait ? protocol::kFabricGrace : Duration());
  datagram.lag_ms = lag / std::chrono::milliseconds(1);
  std::ignore = ears_[lane].socket.send(lanes::sign(datagram, question.key), way);
}

void Lookout::handle_answer(const Datagram& answer) {
  const std::lock_guard serving(serving_mutex_);
  Post* post = nullptr;
  {
    const std::lock_guard lock(timers_mutex_);
    const auto found = posts_.find(answer.watch);
    if (found == posts_.end()) return;
    post = &*found;
  }
  if (is_lost(FaultDirection::received, answer.own_lane, post->peer_.lanes.front().socket)) return;
  if (context_.leaving.is_self())
    context_.signs_of_life.note(answer.incarnation, &SignsOfLife::Signs::answered_at, clock_now());
  constexpr std::uint64_t kLongestLagMs = protocol::kPeerDeadline / std::chrono::milliseconds(1);
  post->watch.handle_answer(
      {.lane = answer.lane,
       .process = protocol::Incarnation{answer.incarnation},
       .asked_at = Instant(Duration(answer.asked_at_ns)),
       .lag = std::chrono::milliseconds(std::min(answer.lag_ms, kLongestLagMs))},
      clock_now());
}

bool Lookout::serve_next() {
  const std::lock_guard serving(serving_mutex_);
  Post* post = nullptr;
  Duration worked{};
  {
    const std::lock_guard lock(timers_mutex_);
    note_time({});
    if (timers_.empty() || timers_.begin()->due_at_ > seen_at_) return false;
    post = &*timers_.begin();
    timers_.erase(timers_.begin());
    const Duration late = seen_at_ - post->due_at_;
    worked = late - std::min(late, absent_ - post->absent_);
  }
  const Instant now = clock_now();
  if (const auto lanes = post->watch.poll(now, worked); lanes.any()) ask(*post, lanes, now);
  return true;
}

void Lookout::ask(const Post& post, protocol::Watch::Lanes lanes, Instant now) {
  const auto own = context_.ports.states();
  const std::vector<ports::Partner> partners = partners_of(post.peer_, *own);
  for (std::size_t at = 0; at < post.peer_.lanes.size(); ++at) {
    const ports::Partner partner = partners.empty() ? own->ports.size() : partners[at];
    if (!lanes[at] || !partner ||
        is_lost(FaultDirection::sent, *partner, post.peer_.lanes.front().socket))
      continue;
    const auto way = way_to(post.peer_.lanes[at].socket, *own, *partner);
    if (!way) continue;
    const Datagram question{.kind = Datagram::Kind::question,
                            .lane = static_cast<std::uint8_t>(at),
                            .own_lane = static_cast<std::uint8_t>(*partner),
                            .name = context_.editions.current().identity.name(),
                            .watch = post.number_,
                            .asked_at_ns = now.time_since_epoch().count(),
                            .incarnation = protocol::raw(context_.incarnation)};
    send(lanes::sign(question, keys().front().key), *way, *partner);
  }
}

// What waits for the link address of a machine that is gone stays in its socket's buffer for
// seconds. So questions have sockets of their own, and one that is full gives way to a new one.
void Lookout::send(const lanes::SignedDatagram& question, const DatagramSocket::Way& way,
                   unsigned own_lane) {
  const std::size_t family = way.remote.is_ipv4() ? 0 : 2;
  DatagramSocket& asker = askers_[family];
  if (asker && asker.send(question, way)) return;
  if (DatagramSocket fresh = DatagramSocket::like(way.remote)) {
    askers_[family + 1] = std::exchange(asker, std::move(fresh));
    std::ignore = asker.send(question, way);
  } else if (own_lane < kMaxLanes) {
    std::ignore = ears_[own_lane].socket.send(question, way);
  }
}

}  // namespace stile::node
