#include "node/connection.hpp"

#include <sys/epoll.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "node/movers/mover_driver.hpp"
#include "protocol/wire.hpp"

namespace stile::node {

Connection::Connection(Context& context) : context_(context) {
  lodge_while_quiet();
}

Connection::~Connection() = default;

Task::Next Connection::run(std::uint32_t events) {
  only_trims_ = false;
  if (detached_) return linger(events);
  if (ran_out_of_memory_ || hanging_up_) return hang_up();
  if (mover_ && mover_->give_up_if_left_behind()) return hang_up();
  resume();
  if (link_ && is_cut_off()) {
    // Nothing can leave, so the kernel need not keep trying.
    link_->stream().socket().abort_on_close(true);
    return hang_up();
  }
  if (link_ && !is_cancelled()) {
    link_->service();
    link_->check_key(context_.keyring);
  }
  const Turn turn = take_turn(events);
  if (link_) link_->push();
  if (!turn.over && !link_) return {};

  if (!turn.over && !link_->failure() && !(turn.moved_bytes && may_return_to_rdma())) {
    Next next{.again = turn.again,
              .move = turn.move,
              .extra = turn.extra,
              .train = turn.train,
              .fenced = turn.fenced,
              .in_handshake = turn.in_handshake,
              .batch = turn.bytes >= kBatchBytes,
              .bulk_bytes = turn.bulk_bytes};
    if (turn.again) return next;
    const lanes::Interest interest = link_->interest(turn.interest);
    if (await(interest)) {
      const Instant now = clock_now();
      // A turn that found nothing has still made buffers to look with.
      if (turn.moved_bytes || trim_at_ == kNever) trim_at_ = trim_time(now);
      if (is_time_to_trim(trim_at_, now)) {
        trim();
        link_->trim();
        if (mover_) mover_->trim();
        trim_at_ = kNever;
        next.move = Move::home;
      }
      next.at = std::min({interest.until, turn.pulls_due, trim_at_});
      only_trims_ = next.at == trim_at_;
      return next;
    }
  }
  return hang_up();
}

// It cannot go round for ever: each of serving, detaching and lingering is tried once.
Task::Next Connection::handle_no_memory() noexcept {
  ran_out_of_memory_ = true;
  return {.again = true, .line = Line::urgent};
}

Task::Next Connection::hang_up() {
  hanging_up_ = true;
  if (!close_mover()) return {.at = clock_now() + std::chrono::milliseconds(1)};
  detached_ = true;
  try {
    detach();
  } catch (const HeldUp&) {
    detached_ = false;
    throw;
  }
  mover_.reset();
  return linger(0);
}

// The channel keeps its buffers and pins until this is true. Its work moves on meanwhile.
bool Connection::close_mover() {
  const MoverDriver::Stage stage = mover_ ? mover_->close() : MoverDriver::Stage::closed;
  if (stage == MoverDriver::Stage::closed) return true;
  if (stage == told_stage_) return false;
  unwatch();
  if (!link_->stream().must_linger()) link_->stream().socket().hang_up();
  handle_closing_mover(stage == MoverDriver::Stage::stuck);
  told_stage_ = stage;
  return false;
}

const movers::Kind* Connection::mover_kind(const SocketAddress& remote) const {
  const bool may_share_host = remote.is_loopback() || context_.ports.states()->host.has(remote);
  return context_.movers.kind_for(link_->stream().path().lane, may_share_host);
}

void Connection::offer_movers(const SocketAddress& remote) {
  if (mover_kind(remote) != nullptr) link_->offer_movers();
}

bool Connection::adopt_mover(const SocketAddress& remote, movers::Role role,
                             const movers::Binding& binding) {
  const movers::Kind* const kind = mover_kind(remote);
  if (kind != nullptr)
    mover_ = std::make_unique<MoverDriver>(context_, *this, *link_, *kind, role, binding);
  return kind != nullptr;
}

void Connection::offer_rdma() {
  const unsigned lane = link_->stream().path().lane;
  lanes::CarrierPort* const port = context_.rdma.of(lane);
  if (port == nullptr) return;
  const lanes::Identity& self = context_.editions.current().identity;
  link_->offer(*port, self.listening.at(self.place_of(lane)), [this] { wake(); });
}

// Only a handshake gives it RDMA. An origin that has work dials again at once.
bool Connection::may_return_to_rdma() {
  if (!link_->met_a_shortage()) return false;
  lanes::CarrierPort* const port = context_.rdma.of(link_->stream().path().lane);
  return port != nullptr && port->grant_another_try();
}

void Connection::report_damage(LaneChange where) const {
  where.event = LaneEvent::damaged;
  context_.news.tell(std::move(where), "a checksum did not match; the work is sent again");
  context_.roster.count(&Counters::damaged_connections);
}

std::int8_t Connection::spare_threads() const {
  const Survey survey = IoThread::survey();
  if (survey.starved) return -1;
  return static_cast<std::int8_t>(
      std::min<std::size_t>({survey.free_threads, context_.cap->room(), INT8_MAX}));
}

std::uint8_t Connection::thread_load() {
  const float load = std::min(IoThread::survey().own_load, 1.0F);
  return static_cast<std::uint8_t>(std::lround(load * protocol::wire::kFullLoad));
}

bool Connection::await(const lanes::Interest& interest) {
  const std::uint32_t events = (interest.readable ? EPOLLIN : 0U) |
                               (interest.writable ? EPOLLOUT : 0U) |
                               (interest.hangup ? EPOLLRDHUP : 0U);
  return watch(link_->stream().socket().fd(), events);
}

// An injected stall delivers its bytes even after we have given the lane up.
Task::Next Connection::linger(std::uint32_t events) {
  if (!link_) return {.finished = true};
  const lanes::FaultySocket& stream = link_->stream();
  const bool over = ran_out_of_memory_ || (events & (EPOLLHUP | EPOLLERR)) != 0;
  if (link_->admitted() && stream.must_linger() && !over) {
    stream.socket().abort_on_close(false);
    link_->service();
    const lanes::Interest interest = stream.filter({});
    // Once the other end has reset it, there is nothing left to hide or to deliver.
    if (stream.must_linger() &&
        watch(stream.socket().fd(), EPOLLHUP | (interest.writable ? EPOLLOUT : 0U)))
      return {.at = interest.until};
  }
  unwatch();
  link_.reset();
  return {.finished = true};
}

}  // namespace stile::node
