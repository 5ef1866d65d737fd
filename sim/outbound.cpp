#include "sim/outbound.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "sim/markers.hpp"

namespace stile::sim {

using protocol::raw;

/// Bytes that come within this time may all be of one retransmission.
constexpr Duration kBurst = 100ms;

bool OriginNode::Outbound::in_motion() const {
  return due() != kNever || (socket_ != nullptr && socket_->in_motion()) ||
         (far_end_.task != nullptr && far_end_.task->due() != kNever);
}

protocol::TcpState OriginNode::Outbound::tcp_state(const protocol::OriginChannel& channel) {
  const auto& self = *static_cast<const Outbound*>(channel.driver);
  const Flow* const flow = self.socket_->outflow();
  if (flow == nullptr) return {};
  const Duration age = self.node_.clock_.measure(self.world_.now() - flow->acknowledged_at());
  return {flow->round_trip(), age};
}

void OriginNode::Outbound::report_delivery() const {
  if (!gone_ && channel_.is_up())
    node_.deadline_checker_.delivered(tcp_state(channel_).unacknowledged_for);
}

Duration OriginNode::Outbound::holds_a_question_for() const {
  if (gone_ || !channel_.is_up()) return 0ns;
  return node_.clock_.now() - std::min({called_at_, writing_since_, node_.clock_.now()});
}

void OriginNode::Outbound::call() {
  called_at_ = std::min(called_at_, node_.clock_.now());
  // A dial or a question that is given up before it has left has waited for its thread too.
  if (channel_.is_closed() && !std::exchange(given_up_, true) &&
      (socket_ == nullptr || channel_.welcomed)) {
    node_.deadline_checker_.dialled(node_.clock_.now() - std::min(called_at_, writing_since_));
  }
  wake();
}

bool OriginNode::Outbound::has_unread_bytes(const protocol::OriginChannel& channel) {
  const Socket* const socket = static_cast<const Outbound*>(channel.driver)->socket_;
  return socket != nullptr && socket->unread_bytes() > 0;
}

Routine OriginNode::Outbound::run() {
  while (!channel_.is_closed() && !may_dial() && !is_turned_down_) co_await sleep();
  if (!channel_.is_closed() && !is_turned_down_) dial();
  while (!channel_.is_closed() && !is_turned_down_ && !socket_->exhausted()) {
    bool again = false;
    bool must_read = false;
    if (world_.scenario.has_full_handshakes() && socket_->established() && !greeted_) {
      greeted_ = true;
      if (!channel_.is_extra()) note_connected();
      const Instant spoken_at = world_.now() + 2 * world_.scenario.latencies[socket_->lane()];
      while (world_.now() < spoken_at && !channel_.is_closed() && !socket_->hung_up())
        co_await sleep(spoken_at);
      if (channel_.is_closed() || socket_->hung_up()) break;
    }
    if (socket_->established()) {
      std::span<const Bytes> slices;
      prepare_to_write();
      const Instant called_at = std::min(std::exchange(called_at_, kNever), node_.clock_.now());
      const bool composed = node_.attempt([&] { slices = begin_write(); });
      must_read = !channel_.is_up() || channel_.is_suspect();
      node_.follow_up();
      if (!composed) break;
      SystemCall write(slices);
      if (!slices.empty()) {
        writing_since_ = called_at;
        do {
          co_await preemption();
        } while (copy_out(write));
        if (link_runs_out()) break;
        const Instant returned_at = node_.clock_.now();
        co_await preemption();
        end_write(write.moved_bytes(), returned_at);
        again = write.complete() && origin_.has_more_to_write(channel_);
      }
      blocked_ = !write.complete();
      must_read |= socket_->unread_bytes() > 0;
    }
    if (must_read) {
      co_await preemption();
      MutableBytes into;
      if (!begin_read(into)) break;
      SystemCall<MutableBytes> read({&into, 1});
      do {
        co_await preemption();
      } while (copy_in(read));
      const Instant returned_at = node_.clock_.now();
      co_await preemption();
      end_read(read.moved_bytes(), returned_at);
      while (!channel_.copies.empty() && !ran_out_) {
        for (const protocol::Copy& copy : channel_.copies) {
          SystemCall<Bytes> landing({&copy.from, 1});
          while (!landing.complete()) {
            co_await preemption();
            land(landing, copy);
          }
        }
        co_await preemption();
        const Instant now = node_.clock_.now();
        take_frames(true, now, [&] { origin_.end_copy(channel_, now); });
      }
      node_.follow_gets();
      again |= read.complete();
      greeted_ = true;
    }
    while (protocol::Pull* const pull = next_pull()) {
      co_await preemption();
      mover_->start(*pull);
    }
    again |= mover_ && mover_->has_message() && !blocked_ && !channel_.output.is_corked();
    if (std::exchange(trim_wanted, false)) protocol::Origin::trim(channel_);
    if (again) {
      co_await preemption();
    } else {
      co_await sleep(node_.clock_.when(origin_.pulls_due(channel_)));
    }
  }
  co_await preemption();
  if (mover_ && mover_->joined_at() != kNever) co_await delay(close_mover());
  detach();
}

bool OriginNode::Outbound::ready() const {
  return socket_ != nullptr &&
         (socket_->hung_up() || socket_->unread_bytes() > 0 ||
          (socket_->established() && !greeted_) || (blocked_ && socket_->writable()));
}

void OriginNode::Outbound::end_pulls() {
  while (mover_ && mover_->has_ended_pulls()) {
    const Mover::Ended ended = mover_->take_ended();
    const protocol::Sequence floor = origin_.floor();
    const Instant now = node_.now();
    node_.attempt([&] { origin_.end_pull(channel_, *ended.pull, ended.ok, now); });
    if (origin_.floor() > floor) {
      node_.deadline_checker_.heard(
          {.at = now, .written_at = now, .probed_at = kNever, .progress = true});
    }
    node_.follow_up();
  }
}

protocol::Pull* OriginNode::Outbound::next_pull() {
  if (!mover_) return nullptr;
  end_pulls();
  protocol::Pull* pull = nullptr;
  node_.attempt([&] { pull = origin_.poll_pull(channel_, mover_->window_bytes(), node_.now()); });
  node_.follow_up();
  return pull;
}

void OriginNode::Outbound::prepare_to_write() {
  // The node would turn most strangers away here. No promise may depend on that.
  // A hello may leave before the handshake has proved anything.
  if (channel_.state != protocol::OriginChannel::State::dialling ||
      world_.scenario.requests % 2 == 0)
    channel_.proved = far_end_.process;
  world_.describe_threads(origin_);
  channel_.priority = node_.priority();
  if (channel_.state != protocol::OriginChannel::State::dialling) return;
  node_.deadline_checker_.greeted();
}

// Some targets are of a release that proves nothing before the hello.
std::span<const Bytes> OriginNode::Outbound::begin_write() {
  const Instant now = node_.clock_.now();
  if (channel_.state == protocol::OriginChannel::State::dialling &&
      channel_.proved != protocol::Incarnation::unknown)
    std::ignore = origin_.greet_with_work(channel_, far_end_.process, far_end_.preview, now);
  return origin_.begin_write(channel_, now);
}

bool OriginNode::Outbound::link_runs_out() {
  if (!node_.shortage_.strikes()) return false;
  STILE_RARE("origin: memory runs out in mid-write");
  world_.impair(0ns);
  return true;
}

bool OriginNode::Outbound::copy_out(SystemCall<Bytes>& write) {
  return write.advance(world_.random, socket_->room_bytes(),
                       [&](Bytes part, std::size_t /*slice*/) {
                         node_.ledger.sending(part);
                         socket_->write(part);
                       });
}

void OriginNode::Outbound::end_write(std::size_t count, Instant returned_at) {
  // It may have overtaken the first question, which still waits for another thread.
  if (channel_.is_up()) node_.deadline_checker_.asked(node_.longest_held_question());
  writing_since_ = kNever;
  if (!channel_.flights.empty()) {
    const protocol::Range last = channel_.flights.back().range;
    trace("has written {}; its last bundle is #{}..{}", count, raw(last.begin), raw(last.end) - 1);
  } else {
    trace("has written {}", count);
  }
  node_.attempt([&] { origin_.end_write(channel_, count, returned_at); });
  node_.follow_up();
}

bool OriginNode::Outbound::begin_read(MutableBytes& into) {
  end_pulls();
  if (node_.attempt([&] { into = origin_.begin_read(channel_); })) return true;
  node_.follow_up();
  return false;
}

bool OriginNode::Outbound::copy_in(SystemCall<MutableBytes>& read) {
  return read.advance(world_.random, socket_->unread_bytes(),
                      [&](MutableBytes part, std::size_t /*slice*/) { socket_->read(part); });
}

void OriginNode::Outbound::end_read(std::size_t count, Instant returned_at) {
  channel_.takes_lists = takes_lists(world_.scenario, raw(far_end_.process));
  if (count > 0) trace("has read {}", count);
  // The handshake's last message comes just before the welcome.
  if (count > 0 && !std::exchange(met_, true) && !channel_.is_closed()) node_.learn_lanes();
  if (count > 0) note_arrival(returned_at);
  take_frames(count > 0, returned_at, [&] { origin_.end_read(channel_, count, returned_at); });
  if (count > 0 && !ran_out_) node_.handle_replies(channel_, count, returned_at);
}

void OriginNode::Outbound::note_arrival(Instant at) {
  if (!channel_.is_up()) burst_at_ = earlier_burst_at_ = at;
  if (at - burst_at_ >= kBurst) earlier_burst_at_ = std::exchange(burst_at_, at);
}

void OriginNode::Outbound::land(SystemCall<Bytes>& landing, const protocol::Copy& copy) {
  node_.ledger.copying(copy.get, this);
  landing.advance(world_.random, SIZE_MAX, [&](Bytes part, std::size_t /*slice*/) {
    std::copy(part.begin(), part.end(), copy.to + (part.data() - copy.from.data()));
  });
}

template <typename Call>
void OriginNode::Outbound::take_frames(bool any, Instant at, Call call) {
  const protocol::Sequence floor = origin_.floor();
  const Instant probed_at = channel_.probe.composed_at();
  const bool was_closed = channel_.is_closed();
  const bool was_up = channel_.is_up();
  const bool was_silent = channel_.is_silent();
  const bool may_hedge_a_pull = !any && channel_.is_pulling();
  const bool was_resetting = origin_.is_resetting();
  ran_out_ = !node_.attempt(call);
  const bool was_reset = was_resetting && !origin_.is_resetting() && !origin_.failure();
  const bool progress = origin_.floor() > floor || was_reset;
  if (origin_.floor() > floor && !origin_.failure()) node_.ledger.settled(floor);
  // A welcome is no answer. A whole report in the same read is one, as of when it was written.
  const bool reported = channel_.is_up() && channel_.reports.is_used();
  if (any && (was_up || progress || reported)) {
    node_.deadline_checker_.heard(
        {.at = at,
         .written_at = node_.clock_.at(socket_->last_read_written_at()),
         .earlier_at = was_up ? earlier_burst_at_ : Instant(),
         .probed_at = channel_.probe.composed_at() == kNever ? probed_at : kNever,
         .answered_at = node_.clock_.at(socket_->answer_written_at()),
         .progress = progress});
  }
  if (was_reset && origin_.held_until() != kNever) {
    world_.require(node_.ledger.has_met_several(), Checker::spurious,
                   "a reset waits, though only one process has ever answered");
  }
  if (channel_.is_up()) node_.deadline_checker_.welcomed(socket_->lane());
  if (channel_.is_silent() && !was_silent) trace("is silenced");
  if (channel_.is_closed() && !was_closed && !origin_.failure() && !may_hedge_a_pull) {
    // An extra stream is closed as soon as it is spent or silent.
    // So is a lane that the cache has no room for, once the work is done, and a held fallback.
    const bool spare =
        origin_.is_set_aside() || (origin_.pressure().one_lane && !origin_.is_waiting());
    world_.require(!was_up || channel_.is_extra() || spare, Checker::spurious,
                   "the origin hung up on a connection for what it read there");
    node_.deadline_checker_.perhaps_answered();
  }
  node_.follow_up();
}

}  // namespace stile::sim
