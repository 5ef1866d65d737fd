#include "node/outbound_connection.hpp"

#include <sys/epoll.h>

#include <utility>

#include "lanes/streaming_copier.hpp"
#include "values/check.hpp"

namespace stile::node {
namespace {

constexpr std::string_view kNoDescriptor = "this node has no descriptor to spare; raise its limit";

// On loopback there are no links, and the address may be a relay's.
std::uint32_t route_of(const ports::Departure& departure, const SocketAddress& to) {
  if (to.is_loopback()) return 0;
  const auto from = departure.from.value_or(SocketAddress()).ip;
  const auto name = std::as_bytes(std::span(departure.device));
  const std::uint64_t sum = lanes::checksum(std::as_bytes(std::span(from))) * 3 +
                            lanes::checksum(std::as_bytes(std::span(to.ip))) +
                            lanes::checksum(name);
  return static_cast<std::uint32_t>(sum) | 1U;
}

// Linux lets each socket have two bursts in its own machine's queue. They are of 64 KiB for one
// that has ever seen that queue empty, and of two packets for one that came when it was full. So
// where trains share a slow link, all keep to about what it drains in an eighth of a millisecond.
std::size_t burst_bytes(protocol::Rate rate, unsigned trains) {
  constexpr std::size_t kUnitBytes = std::size_t{6} * 1448;  // Whole packets, at the usual MTU.
  if (trains < 2) return 0;
  const std::size_t bytes = rate.bytes_in(std::chrono::microseconds(125)) * trains;
  return bytes >= 64 << 10 ? 0 : std::max<std::size_t>(bytes / kUnitBytes, 1) * kUnitBytes;
}

}  // namespace

OutboundConnection::Step OutboundConnection::claim_descriptor() {
  ConnectionCap& cap = *context_.cap;
  using Need = protocol::OriginChannel::Need;
  Need need{};
  {
    const auto origin = access();
    if (channel_.is_closed()) return Step::closed;
    need = channel_.need;
  }
  if (need == Need::optional && !channel_.queued && !cap.has_some_to_spare()) return Step::closed;
  const bool granted = cap.claim(claim_, *this, need == Need::long_shot);
  if (granted == channel_.queued) {
    const auto origin = access();
    channel_.set_queued(!granted, clock_now());
    if (!channel_.is_extra()) origin.note_lane_error(channel_.lane, granted ? "" : kNoDescriptor);
  }
  return granted ? Step::all : Step::nothing;
}

bool OutboundConnection::dial() {
  const auto own = context_.ports.states();
  lanes::Sought sought;
  ports::Departure departure;
  lanes::Path path;
  {
    const auto origin = access();
    if (channel_.is_closed()) return false;
    sought = origin.peer().sought(channel_.lane);
    waived_ = origin.peer().waives(channel_.lane);
    redirects_ = origin.peer().redirects();
    connecting_ = !channel_.is_extra();
    origin.pair(*own);
    const ports::Partner partner = origin.partner(channel_.lane);
    if (!partner) {
      origin.note_lane_error(channel_.lane, "this node is not on its network");
      return false;
    }
    path = {.lane = *partner, .peer = origin.peer().name()};
    // Within one machine a loan saves a whole copy. Between machines it has been seen to cost more.
    if (context_.zero_copy == ZeroCopy::automatic) {
      using Lending = protocol::Origin::Lending;
      origin->set_lending(sought.dialled.is_loopback() ? Lending::trains : Lending::none);
    }
  }
  dialled_ = sought.dialled;
  if (path.lane < own->ports.size()) {
    const ports::Port& port = own->ports[path.lane];
    departure = ports::depart(port, own->host, dialled_);
    if (ports::crosses(port, own->host, dialled_)) spell_ = own->spell(path.lane);
  }
  if (is_cut_off()) return false;
  if (channel_.spare && !context_.redials.admit(clock_now())) return false;
  // Nothing is lost if an extra stream is deaf.
  if (departure.on_trial && !channel_.is_extra()) {
    on_trial_ = has_a_sure_sibling(*own, own->ports[path.lane]) &&
                access().partners().begin_trial(raw(channel_.lane));
    if (!on_trial_) departure.device.clear();
  }
  // Nobody looks at it before the welcome, which this task reads.
  channel_.route = route_of(departure, dialled_);
  auto socket = lanes::Socket::dial(departure.from, dialled_, departure.device);
  if (!socket) {
    if (channel_.is_extra()) return false;
    access().note_lane_error(channel_.lane, socket.error().message());
    context_.cap->socket_failed();
    return false;
  }
  // Once we give a lane up, what it has not sent is better not sent.
  socket->abort_on_close(true);
  link_.emplace(lanes::Handshake::Role::dialler, std::move(*socket), context_.editions.current(),
                context_.faults, path, sought);
  link_->service();
  return true;
}

// It then waits to be replaced, or for news of its port.
bool OutboundConnection::is_held_back() {
  const auto origin = access();
  if (channel_.is_closed()) return false;
  const Instant now = clock_now();
  const bool paced = channel_.is_rival || channel_.need == protocol::OriginChannel::Need::long_shot;
  const bool held = paced && !context_.silent_ports.admit(origin.peer().socket(channel_.lane), now);
  const bool released = std::exchange(channel_.held_back, held) && !held;
  if (channel_.awaits_thread || (released && channel_.returning))
    origin->handle_dialling(channel_, now);
  if (released) channel_.dialled_at = now;
  return held;
}

void OutboundConnection::note_connected() {
  const auto origin = access();
  const Instant now = clock_now();
  origin->handle_connected(channel_, now);
  if (speaks_for_its_lane(origin))
    origin.peer().note_connected(channel_.lane, origin->silent_since(), now);
  context_.silent_ports.connected(dialled_, now - channel_.dialled_at, now);
}

// A fallback is dialled only in an outage, and the kernel asks for an unknown neighbour only once a
// second. So it is made known beforehand, and again before the kernel would forget it.
void OutboundConnection::knock_at_fallbacks() {
  const auto own = context_.ports.states();
  std::vector<std::pair<ports::Departure, SocketAddress>> doors;
  {
    const auto origin = access();
    const std::vector<bool> fallbacks = origin.peer().fallbacks();
    for (std::size_t at = 0; at < fallbacks.size(); ++at) {
      const protocol::LaneId lane{static_cast<std::uint8_t>(at)};
      const SocketAddress& to = origin.peer().socket(lane);
      const ports::Partner partner = origin.partner(lane);
      if (!fallbacks[at] || to.is_loopback() || !partner) continue;
      const bool has_port = *partner < own->ports.size();
      doors.emplace_back(
          has_port ? ports::depart(own->ports[*partner], own->host, to) : ports::Departure(), to);
    }
  }
  for (const auto& [departure, to] : doors)
    lanes::Socket::knock(departure.from, to, departure.device);
}

// One ARP packet can deafen every connection that is on trial, so they must not be all there are.
bool OutboundConnection::has_a_sure_sibling(const PortStates& own, const ports::Port& port) {
  const auto in_use = access().partners().in_use();
  for (std::size_t lane = 0; lane < own.ports.size(); ++lane) {
    const ports::Port& other = own.ports[lane];
    if (!in_use[lane] || other.fallback != port.fallback) continue;
    if (!ports::depart(other, own.host, dialled_).on_trial) return true;
  }
  return false;
}

// Only now may it be known which of whose lanes this is. False if it is not the peer's.
bool OutboundConnection::meet(const lanes::Answerer& answerer) {
  context_.cap->answered(claim_);
  lanes::Path path = link_->stream().path();
  const protocol::Incarnation proved{lanes::fingerprint(answerer.key)};
  {
    const auto origin = access();
    note_heard(origin.peer_key(), false, clock_now());
    if (on_trial_) origin.partners().note_heard(raw(channel_.lane));
    if (speaks_for_its_lane(origin)) {
      const Status vetted = origin.vet(channel_.lane, answerer, waived_);
      if (vetted) {
        origin.hear(channel_.lane, answerer);
      } else {
        origin.note_lane_error(channel_.lane, vetted.error().message());
        return false;
      }
    }
    channel_.proved = proved;
    path = {origin.partner(channel_.lane).value_or(path.lane), origin.peer().name()};
  }
  link_->identify(path);
  return true;
}

// One that has been given up may tell of a process that is no more, and its lane may be gone. One
// whose lane has moved may tell of another node, and is about to be closed.
bool OutboundConnection::speaks_for_its_lane(const Outbound::Access& origin) const {
  return !channel_.is_closed() && origin.peer().socket(channel_.lane) == dialled_;
}

void OutboundConnection::note_welcome(const Outbound::Access& origin) {
  const auto answerer = std::move(answerer_);
  origin.peer().note_met(channel_.lane, *answerer);
}

// Left as it is, a connection that was made as a fallback's might be taken for a fabric
// lane's, or two lanes keep to one card. After a redirect, only a new handshake tells the lanes.
bool OutboundConnection::has_moved(const Outbound::Access& origin) const {
  return origin.peer().socket(channel_.lane) != dialled_ ||
         origin.peer().redirects() != redirects_ ||
         (spell_ && origin.partner(channel_.lane) != spell_->lane);
}

Connection::Turn OutboundConnection::take_turn(std::uint32_t events) {
  Turn turn;
  if (!link_ && !channel_.queued && is_held_back()) return turn;
  if (!link_) {
    const Step claimed = claim_descriptor();
    if (claimed == Step::nothing) return turn;
    if (claimed == Step::closed || !dial()) return {.over = true};
    set_lane(link_->stream().path().lane);
    turn.move = channel_.is_extra() ? Move::out : Move::home;
  }
  if (connecting_ && (events != 0 || link_->may_write())) {
    connecting_ = false;
    if ((events & (EPOLLERR | EPOLLHUP)) == 0 && !link_->failure()) note_connected();
  }
  if (auto answerer = link_->take_answerer()) {
    answerer_ = std::move(answerer);
    if (!meet(*answerer_)) return {.over = true};
  }
  const Instant until = clock_now() + kLongTurn;
  for (int round = 0; round < kRoundsPerTurn; ++round) {
    woken_ = false;
    const Step wrote = write(turn);
    // Most of a train's streams bring no acknowledgement, and looking takes the lock twice.
    const bool quiet = events == 0 && sound_ && link_->unread_bytes() == 0;
    const Step got = wrote == Step::closed ? wrote : quiet ? Step::nothing : read(turn);
    if (got == Step::closed || link_->failure()) return {.over = true};
    turn.moved_bytes |= wrote != Step::nothing || got != Step::nothing;
    turn.again = wrote == Step::all || got == Step::all || woken_;
    if (!turn.again || turn.bulk_bytes > 0 || clock_now() >= until) break;
  }
  if (turn.must_knock) knock_at_fallbacks();
  turn.interest = {.readable = true, .writable = blocked_ || connecting_};
  return turn;
}

OutboundConnection::Step OutboundConnection::write(Turn& turn) {
  std::span<const Bytes> slices;
  {
    const auto origin = access();
    origin.top_up();
    origin->set_spare_threads(spare_threads());
    turn.in_step = origin->is_in_step();
    turn.in_handshake = !channel_.is_up();
    if (channel_.is_closed()) return Step::closed;
    moved_ = has_moved(origin);
    if (moved_) return Step::closed;
    const Instant now = clock_now();
    channel_.own_wait = waited(now);
    if (link_->may_write() && channel_.state == protocol::OriginChannel::State::dialling)
      context_.silent_ports.heard(dialled_, now - channel_.dialled_at, now);
    if (link_->may_write()) slices = origin->begin_write(channel_, now);
    if (channel_.route != 0) {
      link_->limit_bursts(
          burst_bytes(origin->rate(channel_), context_.trains.load(std::memory_order_relaxed)));
    }
    sound_ = channel_.is_up() && !channel_.is_suspect();
  }
  blocked_ = false;
  if (slices.empty()) return Step::nothing;

  const std::size_t offered = total_size(slices);
  // A caller that changes a buffer too soon breaks its seal, and would every time.
  const lanes::Handling handling{.lendable = channel_.lending ? channel_.payloads.size() : 0,
                                 .snapshot = channel_.reissuing};
  const std::size_t count = link_->write(slices, handling);
  turn.bytes += count;
  if (offered >= kLongCopyBytes) turn.bulk_bytes += count;
  blocked_ = count < offered;
  const Instant now = clock_now();
  const auto origin = access();
  origin->end_write(channel_, count, now);
  turn.must_knock |= channel_.is_up() && channel_.route != 0 && origin.is_time_to_knock(now);
  set_standing(origin.standing(now));
  return !blocked_ && origin->has_more_to_write(channel_) ? Step::all : Step::some;
}

OutboundConnection::Step OutboundConnection::read(Turn& turn) {
  if (!link_->may_read()) return Step::nothing;
  MutableBytes into;
  bool pulling = false;
  {
    const auto origin = access();
    into = origin->begin_read(channel_);
    pulling = channel_.reply_bytes >= kLongCopyBytes;
  }
  const std::size_t count = link_->read({&into, 1});
  turn.bytes += count;
  if (pulling) turn.bulk_bytes += count;
  const Instant now = clock_now();
  const bool active = link_->take_activity() && !link_->failure();
  PeerBoard::Key peer{};
  bool is_answer = false;
  {
    const auto origin = access();
    peer = origin.peer_key();
    const bool was_up = channel_.is_up();
    const Instant silent_since = origin->silent_since();
    if (active && count == 0) origin->handle_activity(channel_, now);
    origin->end_read(channel_, count, now);
    // A welcome may say that an older connection is being read. One that completes a reset shows
    // other endpoints no more than a handshake does.
    is_answer = was_up || (channel_.is_closed() && origin->silent_since() != silent_since);
    if (answerer_ && channel_.welcomed) note_welcome(origin);
    set_standing(origin.standing(now));
    origin.note_read(channel_);
  }
  while (!channel_.copies.empty()) land_replies();
  if (active || count > 0) note_heard(peer, is_answer, now);
  if (count == 0) return Step::nothing;
  return count == into.size() ? Step::all : Step::some;
}

void OutboundConnection::note_heard(PeerBoard::Key peer, bool is_answer, Instant now) {
  const auto age = [&] { return link_->stream().socket().quiet_for(); };
  if (is_answer) return context_.peers.heard(peer, now, age);
  context_.peers.greeted(peer, now, age);
}

void OutboundConnection::land_replies() {
  {
    lanes::StreamingCopier copier;
    for (const protocol::Copy& copy : channel_.copies) copier.copy(copy.from, copy.to);
  }
  const auto origin = access();
  origin->end_copy(channel_, clock_now());
  origin.note_read(channel_);
}

void OutboundConnection::detach() {
  context_.cap->release(claim_);
  // A target lends nothing.
  if (link_ && (link_->damaged() || link_->loan_spoilt())) {
    report_damage({.lane = link_->stream().path().lane, .peer = link_->peer_name()});
  }
  const Outbound::Access origin(*endpoint_);
  if (channel_.is_extra() || channel_.is_renewal) {
    // Its end is no news of its lane.
  } else if (ran_out_of_memory()) {
    origin.note_lane_error(channel_.lane, kOutOfMemory);
  } else if (is_cut_off()) {
    origin.note_lane_error(channel_.lane, kCutOff);
  } else if (link_ && link_->failure()) {
    origin.note_lane_error(channel_.lane, link_->failure()->message());
    if (speaks_for_its_lane(origin) && !has_moved(origin)) {
      origin.peer().note_failure(channel_.lane);
      if (link_->was_refused())
        origin.peer().note_refused(channel_.lane, origin->silent_since(), clock_now());
    }
    // Even a refusal has come back by the right card.
    if (on_trial_) origin.partners().note_heard(raw(channel_.lane));
  }
  const Instant now = clock_now();
  if (!moved_) origin.note_closing(channel_, now);
  STILE_CHECK(channel_.in_use == protocol::Sequence::none || ran_out_of_memory());
  origin->handle_closed(channel_, now);
}

void OutboundConnection::trim() {
  const auto origin = access();
  protocol::Origin::trim(channel_);
}

}  // namespace stile::node
