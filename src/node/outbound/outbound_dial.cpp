// How an outbound connection is established: a descriptor, a dial, and who answers it.
#include <sys/epoll.h>

#include <bit>
#include <utility>

#include "node/movers/mover_driver.hpp"
#include "node/outbound/outbound_connection.hpp"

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

}  // namespace

// `all` if there is a link to use, though its handshake may not be over.
OutboundConnection::Step OutboundConnection::establish(std::uint32_t events, Turn& turn) {
  if (!link_) {
    Step claimed{};
    // To ask may bring it to the front of its endpoint's dials, or close it.
    do {
      woken_ = false;
      claimed = claim_descriptor();
    } while (claimed == Step::nothing && woken_);
    if (claimed == Step::nothing) return Step::nothing;
    if (claimed == Step::closed || !dial()) return Step::closed;
    set_lane(link_->stream().path().lane);
    turn.move = channel_.is_extra() ? Move::out : Move::home;
  }
  // Within one machine, connect() has as a rule done it all.
  const bool at_once =
      turn.move == Move::home && link_->stream().socket().remote_address() == dialled_;
  if (connecting_ && (events != 0 || link_->may_write() || at_once)) {
    connecting_ = false;
    if ((events & (EPOLLERR | EPOLLHUP)) == 0 && !link_->failure()) note_connected();
  }
  if (const auto answerer = link_->take_answerer()) {
    if (!meet(*answerer)) return Step::closed;
  }
  return Step::all;
}

OutboundConnection::Step OutboundConnection::claim_descriptor() {
  ConnectionCap& cap = *context_.cap;
  using Need = protocol::Dial::Need;
  const auto origin = access();
  if (channel_.is_closed()) return Step::closed;
  const Need need = channel_.dial.need();
  const bool was_queued = channel_.dial.is_queued();
  if (need == Need::optional && !was_queued && !cap.has_some_to_spare()) return Step::closed;
  const bool granted =
      origin->may_claim(channel_) && cap.claim(claim_, *this, need == Need::long_shot);
  if (granted == was_queued && !channel_.is_extra())
    origin.note_lane_error(channel_.lane, granted ? "" : kNoDescriptor, LaneReply::not_yet);
  const Instant now = clock_now();
  origin->set_pressure(cap.pressure());
  origin->handle_claim(channel_, granted, now);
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
    sought = origin.sought(channel_.lane);
    redirects_ = origin.peer_lanes().redirects();
    connecting_ = !channel_.is_extra();
    origin.pair(*own);
    const ports::Partner partner = origin.partner(channel_.lane);
    if (!partner) {
      origin.note_lane_error(channel_.lane, "this node is not on its network");
      return false;
    }
    path = {.lane = *partner, .peer = origin.peer_lanes().name()};
  }
  dialled_ = sought.dialled;
  if (path.lane < own->ports.size()) {
    const ports::Port& port = own->ports[path.lane];
    departure = ports::depart(port, own->ports, own->host, dialled_);
    spell_ = own->spell(path.lane, ports::crosses(port, own->host, dialled_));
  }
  if (is_cut_off()) return false;
  if (channel_.dial.is_spare() && !context_.spare_dials.admit(clock_now())) return false;
  // Nothing is lost if an extra stream is deaf.
  if (departure.on_trial && !channel_.is_extra()) {
    on_trial_ = has_a_sure_sibling(*own, own->ports[path.lane]) &&
                access().partners().begin_trial(raw(channel_.lane));
    if (!on_trial_) departure.device.clear();
  }
  // Nobody looks at it before the welcome, which this task reads.
  channel_.route = route_of(departure, dialled_);
  marked_ = endpoint_->priority();
  auto socket = lanes::Socket::dial(departure.from, dialled_, departure.device,
                                    /*speaks_first=*/true, context_.dscp.of(marked_));
  if (!socket) {
    if (channel_.is_extra()) return false;
    LaneReply reply = errno == EHOSTUNREACH ? LaneReply::none : LaneReply::refusal;
    if (errno == ENETUNREACH) reply = LaneReply::no_route;
    access().note_lane_error(channel_.lane, socket.error().message(), reply);
    context_.cap->socket_failed();
    return false;
  }
  // Once we give a lane up, what it has not sent is better not sent.
  socket->abort_on_close(true);
  link_.emplace(lanes::Handshake::Role::dialler, std::move(*socket), context_.editions.current(),
                context_.faults, path, sought);
  offer_rdma();
  offer_movers(dialled_);
  if (!endpoint_->is_farewell()) link_->offer_goodbye();
  link_->offer_early_proof();
  link_->gather_writes();
  link_->service();
  return true;
}

bool OutboundConnection::is_cancelled() {
  if (!connecting_) return false;
  const auto origin = access();
  return channel_.is_closed();
}

void OutboundConnection::note_connected() {
  const auto origin = access();
  const Instant now = clock_now();
  const Duration took = now - channel_.dial.began_at();
  const lanes::Socket& socket = link_->stream().socket();
  // Our own thread's delay would pass for a queue on the way.
  const Duration round_trip = took < protocol::kUsualLag ? took : socket.least_round_trip();
  if (leaves_the_machine()) origin.note_connected(dialled_, took, round_trip, now);
  // The kernel may have no measure of a dial that it had to repeat, or count the wait for that.
  constexpr Duration kTcpRedials = std::chrono::seconds(1);
  origin->handle_connected(channel_, now, round_trip < kTcpRedials ? round_trip : Duration());
}

bool OutboundConnection::leaves_the_machine() {
  return !dialled_.is_loopback() && link_->stream().socket().local_address().ip != dialled_.ip;
}

// A fallback is dialled only in an outage, and the kernel asks for an unknown neighbour only once a
// second. So it is made known beforehand, and again before the kernel would forget it.
void OutboundConnection::knock_at_fallbacks() {
  const auto own = context_.ports.states();
  std::vector<std::pair<ports::Departure, SocketAddress>> doors;
  {
    const auto origin = access();
    const std::vector<bool> fallbacks = origin.peer_lanes().fallbacks();
    for (std::size_t at = 0; at < fallbacks.size(); ++at) {
      const protocol::LaneId lane{static_cast<std::uint8_t>(at)};
      const SocketAddress& to = origin.peer_lanes().socket(lane);
      const ports::Partner partner = origin.partner(lane);
      if (!fallbacks[at] || to.is_loopback() || !partner) continue;
      const bool has_port = *partner < own->ports.size();
      auto departure = has_port ? ports::depart(own->ports[*partner], own->ports, own->host, to)
                                : ports::Departure();
      // Where both lanes are on one pair of cards, this connection has just done it.
      if (route_of(departure, to) != channel_.route) doors.emplace_back(std::move(departure), to);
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
    if (!ports::depart(other, own.ports, own.host, dialled_).on_trial) return true;
  }
  return false;
}

// A mover is adopted only with the verdict, and the work may be its to carry.
void OutboundConnection::greet_with_work(const Outbound::Access& origin, Instant now) {
  const auto proved = link_->proved();
  if (!proved || (link_->features() & lanes::kMovers) != 0) return;
  origin.greet_with_work(channel_, protocol::Incarnation{proved->incarnation},
                         std::bit_cast<protocol::wire::Preview>(proved->preview), now);
}

// Only now may it be known which of whose lanes this is. False if it is not the peer's.
bool OutboundConnection::meet(const lanes::Answerer& answerer) {
  context_.cap->answered(claim_);
  const auto& binding = answerer.mover_binding;
  if (binding && !adopt_mover(dialled_, movers::Role::dialler, *binding)) return false;
  lanes::Path path = link_->stream().path();
  {
    const auto origin = access();
    if (on_trial_) origin.partners().note_heard(raw(channel_.lane));
    // One that has been given up may tell of a process that is no more, and its lane may be gone.
    if (channel_.is_closed()) return false;
    moved_ = has_moved(origin);
    if (moved_ || !origin.meet(channel_, answerer)) return false;
    if ((link_->features() & lanes::kGoodbye) != 0) {
      Address peer = origin.peer_lanes().within_reach(answerer.address);
      peer.incarnation = answerer.address.incarnation;
      context_.goodbyes.owe(std::move(peer));
    }
    if (const Instant greeted_at = channel_.dial.greeted_at();
        greeted_at != kNever && !origin->is_connected())
      context_.delays.observe(clock_now() - greeted_at, clock_now());
    channel_.lender = mover_.get();
    channel_.proved = protocol::Incarnation{answerer.address.incarnation};
    path = {origin.partner(channel_.lane).value_or(path.lane), origin.peer_lanes().name()};
  }
  link_->identify(path);
  has_a_link_ = context_.gives_credits && leaves_the_machine();
  return true;
}

// Left as it is, a connection that was made as a fallback's might be taken for a fabric
// lane's, or two lanes keep to one card. After a redirect, only a new handshake tells the lanes.
bool OutboundConnection::has_moved(const Outbound::Access& origin) const {
  return origin.peer_lanes().socket(channel_.lane) != dialled_ ||
         origin.peer_lanes().redirects() != redirects_ ||
         (spell_ && spell_->crosses && origin.partner(channel_.lane) != spell_->lane);
}

}  // namespace stile::node
