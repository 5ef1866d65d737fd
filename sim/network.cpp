#include "sim/network.hpp"

#include <cstring>
#include <utility>

#include "sim/markers.hpp"

namespace stile::sim {
namespace {

constexpr std::size_t kNarrowBytes = 200;

const char* name(Side side) {
  return side == Side::origin ? "origin" : "target";
}

}  // namespace

Network::Network(World& world) : conditions(world.scenario.lanes()), world_(world) {
  if (world.scenario.links) fabric_.emplace(world);
}

std::optional<Route> Network::route(std::size_t host, std::size_t lane, Side to) {
  if (!fabric_) return std::nullopt;
  const Instant& deaf_until = conditions[lane].deaf_until.at(static_cast<std::size_t>(to));
  return to == Side::target ? fabric_->to_target(host, lane, deaf_until)
                            : fabric_->from_target(host, lane, deaf_until);
}

Socket& Network::dial(std::size_t host, std::size_t lane, std::function<void(Socket&)> accept) {
  Connection& connection = connections_.emplace_back(world_, conditions[lane], lane);
  if (fabric_) {
    const Route there = *route(host, lane, Side::target);
    const Route back = *route(host, lane, Side::origin);
    connection.at_target.lay(there, back);
    connection.at_origin.lay(back, there);
  }
  connection.at_target.greeted = [&connection, accept = std::move(accept)] {
    accept(connection.at_target);
  };
  connection.at_origin.greet();
  return connection.at_origin;
}

void Network::sever(std::size_t lane) {
  for (Connection& connection : connections_) {
    Socket& end = connection.at_target;
    if (end.lane() == lane && !end.hung_up()) end.sever();
  }
}

Socket::Socket(World& world, const LaneCondition& condition, std::size_t lane, Side side,
               Socket& peer)
    : world_(world), condition_(condition), lane_(lane), side_(side), peer_(peer) {
  set_trap();
}

void Socket::lay(const Route& here, const Route& back) {
  flow_ = std::make_unique<Flow>(world_, here, back, static_cast<Flow::Ends&>(*this));
  flow_->allow(world_.scenario.socket_bytes);
}

void Socket::greet() {
  if (flow_) return peer_.flow_->open();
  peer_.send_here(Packet::Kind::greeting, 0);
}

std::size_t Socket::room_bytes() const {
  if (flow_) return peer_.flow_->room_bytes();
  return world_.scenario.socket_bytes - (peer_.sent_ - peer_.consumed_);
}

bool Socket::writable() const {
  return flow_ ? peer_.flow_->writable() : room_bytes() > 0;
}

void Socket::write(Bytes bytes) {
  peer_.bytes_.insert(peer_.bytes_.end(), bytes.begin(), bytes.end());
  peer_.sent_ += bytes.size();
  if (side_ == Side::target) peer_.writes_.push({world_.now(), peer_.sent_});
  if (flow_) return peer_.flow_->write(bytes.size());
  peer_.send_here(Packet::Kind::data, peer_.sent_);
}

void Socket::read(MutableBytes into) {
  std::memcpy(into.data(), bytes_.data() + bytes_.size() - (sent_ - consumed_), into.size());
  consumed_ += into.size();
  if (consumed_ == sent_) bytes_.clear();
  for (std::uint64_t passed = 0; !writes_.empty() && passed < consumed_;) {
    last_read_written_at_ = writes_.front().at;
    passed = writes_.front().end;
    if (passed <= consumed_) writes_.pop();
  }
  if (flow_) return flow_->allow(consumed_ + world_.scenario.socket_bytes);
  if (peer_.task_ != nullptr) peer_.task_->notify();
}

void Socket::close() {
  closed_ = true;
  task_ = nullptr;
  if (flow_) {
    flow_->refuse();
    return peer_.flow_->abort();
  }
  if (world_.random.one_in(3)) {
    if (peer_.arrived_ < peer_.sent_) peer_.note_lost_refusal();
    peer_.packets_.clear();
  }
  if (world_.faults_allowed && world_.random.one_in(4 * world_.scenario.trap_odds)) return;
  peer_.send_here(Packet::Kind::end, 0);
}

void Socket::sever() {
  world_.trace("fault: lane {} is reset by the {}", lane_, name(side_));
  world_.impair(0ns, 1U << lane_);
  hang_up();
  peer_.hang_up();
}

void Socket::stall() {
  if (hung_up_ || stalled_until_ > world_.now()) return;
  world_.trace("fault: lane {} stalls in mid-put, at byte {}", lane_, consumed_);
  world_.impair(0ns, 1U << lane_);
  withheld_ = std::exchange(arrived_, consumed_);
  stalled_until_ = world_.now() + world_.random.spread(1ms, 200ms);
  world_.clock.schedule(*this, stalled_until_);
}

bool Socket::unstall() {
  if (stalled_until_ <= world_.now()) return false;
  stalled_until_ = {};
  world_.clock.schedule(*this, world_.now());
  return true;
}

void Socket::send_here(Packet::Kind kind, std::uint64_t end) {
  const Duration latency = world_.scenario.latencies[lane_];
  const Instant at = world_.now() + latency + Duration(world_.random.below(latency.count() / 4));
  // The slices of one system call often leave as one packet.
  if (kind == Packet::Kind::data && !packets_.empty() && packets_.back().kind == kind &&
      packets_.back().at >= at && !world_.random.one_in(4)) {
    packets_.back().end = end;
    return;
  }
  arrive({kind, at, end});
}

void Socket::handle_delivered(std::uint64_t end) {
  arrive({end == 0 ? Packet::Kind::greeting : Packet::Kind::data, world_.now(), end});
}

void Socket::handle_room() {
  if (peer_.task_ != nullptr) peer_.task_->notify();
}

void Socket::handle_reset() {
  arrive({Packet::Kind::end, world_.now()});
}

void Socket::arrive(const Packet& packet) {
  packets_.push(packet);
  world_.clock.schedule(*this, std::max(packets_.front().at, stalled_until_));
}

void Socket::act() {
  if (world_.now() >= stalled_until_ && !hung_up_) arrived_ = std::max(arrived_, withheld_);
  while (!packets_.empty() && !closed_ && !hung_up_) {
    const Packet packet = packets_.front();
    if (world_.now() < condition_.dropping_until) stalled_until_ = peer_.stalled_until_ = kNever;
    stalled_until_ = std::max(stalled_until_, condition_.stalled_until);
    if (const Instant at = std::max(packet.at, stalled_until_); at > world_.now()) {
      world_.clock.schedule(*this, at);
      break;
    }
    if (is_lost(packet)) continue;
    if (packet.end > trap_at_) {
      arrived_ = trap_at_;
      spring_trap();
    } else {
      packets_.pop();
      deliver(packet);
    }
  }
  if (task_ != nullptr) task_->notify();
}

// It is sent again when the lane is back, but TCP has backed off by then.
bool Socket::is_lost(const Packet& packet) {
  Instant until = condition_.deaf_until.at(static_cast<std::size_t>(side_));
  if (packet.end > arrived_ + kNarrowBytes) until = std::max(until, condition_.narrow_until);
  if (until <= world_.now()) return false;
  stalled_until_ = until + Duration(world_.random.below((until - world_.now()).count()));
  return true;
}

void Socket::deliver(const Packet& packet) {
  if (packet.kind == Packet::Kind::data) {
    STILE_RARE_IF(peer_.closed_, "network: bytes arrive after their sender hung up");
    arrived_ = packet.end;
  } else if (packet.kind == Packet::Kind::end) {
    hang_up();
  } else {
    established_ = true;
    if (greeted) greeted();
  }
}

void Socket::hang_up() {
  hung_up_ = true;
  // A reset discards what has not been read.
  if (world_.scenario.is_stormy() && world_.random.one_in(2)) {
    if (unread_bytes() > 0) note_lost_refusal();
    arrived_ = consumed_;
  }
  if (task_ != nullptr) task_->notify();
}

// A lane that loses a refusal, perhaps time after time, is not sound. No other hang-up is excused.
void Socket::note_lost_refusal() {
  if (peer_.refusing_ && !closed_ && consumed_ == 0) world_.impair(0ns, 1U << lane_);
}

void Socket::set_trap() {
  trap_at_ = UINT64_MAX;
  if (!world_.random.one_in(world_.scenario.trap_odds)) return;
  const std::uint64_t far = side_ == Side::target ? world_.scenario.buffer_bytes / 2 + 1000 : 2000;
  trap_at_ = arrived_ + world_.random.spread(world_.random.one_in(3) ? 0 : far / 32, far);
}

void Socket::spring_trap() {
  set_trap();
  if (!world_.faults_allowed) return;
  // Only this connection suffers: a new one would work at once.
  world_.impair(0ns, 1U << lane_);
  const auto tell = [&](std::string_view what) {
    world_.trace("fault: lane {} {} at byte {} towards the {}", lane_, what, arrived_, name(side_));
  };
  switch (world_.random.below(8)) {
    case 0:
      tell("goes silent for good");
      stalled_until_ = kNever;
      break;
    case 1:
      tell("is reset");
      hang_up();
      peer_.hang_up();
      break;
    case 2:
      tell("is reset for its receiver alone");
      hang_up();
      peer_.stalled_until_ = kNever;
      break;
    case 3:
      tell("is reset for its sender alone");
      peer_.hang_up();
      [[fallthrough]];
    default:
      tell("stalls");
      stalled_until_ = world_.now() + world_.random.spread(50us, world_.scenario.longest_fault);
  }
}

}  // namespace stile::sim
