#include "sim/origin_node.hpp"

#include <algorithm>
#include <utility>

#include "sim/markers.hpp"
#include "sim/mover.hpp"

namespace stile::sim {

using protocol::raw;

/// Bytes that come within this time may all be of one retransmission.
constexpr Duration kBurst = 100ms;

template <typename Call>
bool OriginNode::attempt(Call call) {
  if (shortage_.spares(call)) return true;
  STILE_RARE("origin: memory runs out");
  world_.trace("origin {} runs out of memory", index);
  // The call may have failed the endpoint for another reason first.
  if (origin_.failure() && !ledger.stuck()) ledger.failed(*origin_.failure());
  ledger.give_up(Errc::origin_failed);
  shortage_.forbid_allocation([&] { origin_.abandon(); });
  return false;
}

class OriginNode::Timer final : public Task {
 public:
  explicit Timer(OriginNode& node) : Task(node.world_, node.process), node_(node) {}

 private:
  Routine run() override {
    for (;;) {
      co_await preemption();
      node_.follow_gets();
      node_.handle_timeout();
      co_await sleep(node_.clock_.when(node_.origin_.deadline()));
    }
  }
  [[nodiscard]] bool is_urgent() const override { return node_.part_.speaks; }

  OriginNode& node_;
};

class OriginNode::Outbound final : public Task {
 public:
  Outbound(OriginNode& node, protocol::OriginChannel& channel)
      : Task(node.world_, node.process), node_(node), origin_(node.origin_), channel_(channel) {}

  /// Something will happen on this connection without the help of the origin's timer.
  [[nodiscard]] bool in_motion() const {
    return due() != kNever || (socket_ != nullptr && socket_->in_motion()) ||
           (far_end_.task != nullptr && far_end_.task->due() != kNever);
  }

  [[nodiscard]] static protocol::TcpState tcp_state(const protocol::OriginChannel& channel) {
    const auto& self = *static_cast<const Outbound*>(channel.driver);
    const Flow* const flow = self.socket_->outflow();
    if (flow == nullptr) return {};
    const Duration age = self.node_.clock_.measure(self.world_.now() - flow->acknowledged_at());
    return {flow->round_trip(), age};
  }

  void report_delivery() const {
    if (!gone_ && channel_.is_up())
      node_.deadline_checker_.delivered(tcp_state(channel_).unacknowledged_for);
  }

  /// For how long a question has been waiting for this thread.
  [[nodiscard]] Duration holds_a_question_for() const {
    if (gone_ || !channel_.is_up()) return 0ns;
    return node_.clock_.now() - std::min({called_at_, writing_since_, node_.clock_.now()});
  }

  /// The protocol has something for it to do.
  void call() {
    called_at_ = std::min(called_at_, node_.clock_.now());
    // A dial or a question that is given up before it has left has waited for its thread too.
    if (channel_.is_closed() && !std::exchange(given_up_, true) &&
        (socket_ == nullptr || channel_.welcomed)) {
      node_.deadline_checker_.dialled(node_.clock_.now() - std::min(called_at_, writing_since_));
    }
    wake();
  }

  [[nodiscard]] static bool has_unread_bytes(const protocol::OriginChannel& channel) {
    const Socket* const socket = static_cast<const Outbound*>(channel.driver)->socket_;
    return socket != nullptr && socket->unread_bytes() > 0;
  }

  bool trim_wanted = false;

 private:
  Routine run() override {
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
        const bool composed =
            node_.attempt([&] { slices = origin_.begin_write(channel_, node_.clock_.now()); });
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

  [[nodiscard]] bool ready() const override {
    return socket_ != nullptr &&
           (socket_->hung_up() || socket_->unread_bytes() > 0 ||
            (socket_->established() && !greeted_) || (blocked_ && socket_->writable()));
  }

  [[nodiscard]] bool is_urgent() const override { return node_.part_.speaks; }

  bool may_dial() {
    if (!channel_.dial.is_queued()) {
      node_.deadline_checker_.dialled(node_.now() - std::min(called_at_, node_.now()));
      if (node_.descriptors() == nullptr) {
        origin_.handle_dialling(channel_, node_.now());
        return true;
      }
      called_at_ = kNever;
      bool goes = true;
      if (node_.in_throng_) {
        goes = node_.seeker().admit(channel_, node_.now());
      } else {
        origin_.handle_dialling(channel_, node_.now());
      }
      node_.follow_up();
      if (!goes || channel_.is_closed()) return false;
    }
    Descriptors& descriptors = *node_.descriptors();
    is_turned_down_ = channel_.dial.need() == protocol::Dial::Need::optional &&
                      !channel_.dial.is_queued() && !descriptors.has_some_to_spare();
    if (is_turned_down_) return false;
    has_descriptor_ = origin_.may_claim(channel_) && descriptors.claim(*this);
    node_.heed_cache();
    node_.attempt([&] { node_.seeker().handle_claim(channel_, has_descriptor_, node_.now()); });
    node_.follow_up();
    return has_descriptor_;
  }

  void dial() {
    trace("dials{}", channel_.dial.is_renewal() ? ", to renew its lease" : "");
    if (channel_.dial.is_renewal()) node_.deadline_checker_.renewed();
    channel_.route = world_.scenario.routes.at(node_.network_lane(raw(channel_.lane)));
    socket_ = &node_.network_.dial(node_.machine_.index, node_.network_lane(raw(channel_.lane)),
                                   [this](Socket& end) { far_end_ = node_.accept_(end, node_); });
    socket_->watch(*this);
    mover_ = Mover::for_lane(world_, *socket_,
                             {.process = node_.process,
                              .driver = *this,
                              .ledger = node_.ledger,
                              .backoff = &node_.join_backoffs_.at(socket_->lane()),
                              .clock = &node_.clock_});
    channel_.lender = mover_.get();
  }

  void end_pulls() {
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

  protocol::Pull* next_pull() {
    if (!mover_) return nullptr;
    end_pulls();
    protocol::Pull* pull = nullptr;
    node_.attempt([&] { pull = origin_.poll_pull(channel_, mover_->window_bytes(), node_.now()); });
    node_.follow_up();
    return pull;
  }

  Duration close_mover() {
    if (channel_.is_up()) node_.deadline_checker_.dialled(holds_a_question_for());
    if (origin_.is_waiting() && !origin_.is_resetting())
      node_.join_backoffs_.at(socket_->lane()).handle_lost(mover_->joined_at(), node_.now());
    node_.attempt([&] { origin_.handle_broken(channel_, node_.now()); });
    node_.follow_up();
    socket_->close();
    hung_up_ = true;
    return mover_->close();
  }

  void prepare_to_write() {
    // The node would turn most strangers away here. No promise may depend on that.
    // A hello may leave before the handshake has proved anything.
    if (channel_.state != protocol::OriginChannel::State::dialling ||
        world_.scenario.requests % 2 == 0)
      channel_.proved = far_end_.process;
    world_.describe_threads(origin_);
    channel_.priority = node_.priority();
    if (channel_.state != protocol::OriginChannel::State::dialling) return;
    node_.deadline_checker_.greeted();
    if (node_.in_throng_) node_.seeker().handle_opening(channel_, node_.now());
  }

  void note_connected() {
    trace("has connected");
    node_.deadline_checker_.greeted();
    const Duration round_trip = 2 * world_.scenario.latencies[socket_->lane()];
    node_.machine_.queue.observe({.lane = static_cast<unsigned>(socket_->lane())}, round_trip,
                                 node_.now(),
                                 origin_.may_only_be_longer(channel_.lane, round_trip));
    node_.heed_queue();
    if (node_.in_throng_) {
      node_.seeker().handle_connected(channel_, port(socket_->lane()), round_trip, node_.now());
    } else {
      node_.attempt([&] { origin_.handle_connected(channel_, node_.now()); });
    }
    node_.follow_up();
  }

  bool link_runs_out() {
    if (!node_.shortage_.strikes()) return false;
    STILE_RARE("origin: memory runs out in mid-write");
    world_.impair(0ns);
    return true;
  }

  bool copy_out(SystemCall<Bytes>& write) {
    return write.advance(world_.random, socket_->room_bytes(),
                         [&](Bytes part, std::size_t /*slice*/) {
                           node_.ledger.sending(part);
                           socket_->write(part);
                         });
  }

  void end_write(std::size_t count, Instant returned_at) {
    // It may have overtaken the first question, which still waits for another thread.
    if (channel_.is_up()) node_.deadline_checker_.asked(node_.longest_held_question());
    writing_since_ = kNever;
    if (!channel_.flights.empty()) {
      const protocol::Range last = channel_.flights.back().range;
      trace("has written {}; its last bundle is #{}..{}", count, raw(last.begin),
            raw(last.end) - 1);
    } else {
      trace("has written {}", count);
    }
    node_.attempt([&] { origin_.end_write(channel_, count, returned_at); });
    node_.follow_up();
  }

  bool begin_read(MutableBytes& into) {
    end_pulls();
    if (node_.attempt([&] { into = origin_.begin_read(channel_); })) return true;
    node_.follow_up();
    return false;
  }

  bool copy_in(SystemCall<MutableBytes>& read) {
    return read.advance(world_.random, socket_->unread_bytes(),
                        [&](MutableBytes part, std::size_t /*slice*/) { socket_->read(part); });
  }

  void end_read(std::size_t count, Instant returned_at) {
    channel_.takes_lists = takes_lists(world_.scenario, raw(far_end_.process));
    if (count > 0) trace("has read {}", count);
    // The handshake's last message comes just before the welcome.
    if (count > 0 && !std::exchange(met_, true) && !channel_.is_closed()) node_.learn_lanes();
    if (count > 0) note_arrival(returned_at);
    take_frames(count > 0, returned_at, [&] { origin_.end_read(channel_, count, returned_at); });
    if (count > 0 && !ran_out_) node_.handle_replies(channel_, count, returned_at);
  }

  void note_arrival(Instant at) {
    if (!channel_.is_up()) burst_at_ = earlier_burst_at_ = at;
    if (at - burst_at_ >= kBurst) earlier_burst_at_ = std::exchange(burst_at_, at);
  }

  void land(SystemCall<Bytes>& landing, const protocol::Copy& copy) {
    node_.ledger.copying(copy.get, this);
    landing.advance(world_.random, SIZE_MAX, [&](Bytes part, std::size_t /*slice*/) {
      std::copy(part.begin(), part.end(), copy.to + (part.data() - copy.from.data()));
    });
  }

  template <typename Call>
  void take_frames(bool any, Instant at, Call call) {
    const protocol::Sequence floor = origin_.floor();
    const Instant probed_at = channel_.probe.composed_at();
    const Instant silent_since = origin_.silent_since();
    const bool was_closed = channel_.is_closed();
    const bool was_up = channel_.is_up();
    const bool was_silent = channel_.is_silent();
    const bool may_hedge_a_pull = !any && channel_.is_pulling();
    const bool was_resetting = origin_.is_resetting();
    ran_out_ = !node_.attempt(call);
    const bool was_reset = was_resetting && !origin_.is_resetting() && !origin_.failure();
    const bool progress = origin_.floor() > floor || was_reset;
    if (origin_.floor() > floor && !origin_.failure()) node_.ledger.settled(floor);
    if (any && node_.in_throng_) {
      node_.seeker().handle_heard(channel_, was_up, silent_since, at, [] { return 0ns; });
      node_.seeker().share_proof(port(socket_->lane()));
    }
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
          origin_.is_set_aside() ||
          ((world_.scenario.one_lane || node_.descriptors() != nullptr) && !origin_.is_waiting());
      world_.require(!was_up || channel_.is_extra() || spare, Checker::spurious,
                     "the origin hung up on a connection for what it read there");
      node_.deadline_checker_.perhaps_answered();
    }
    node_.follow_up();
  }

  void detach() {
    trace("is {}", channel_.is_closed() ? "closed" : "lost");
    // A question that is lost with its connection before it has left has waited too.
    if (channel_.is_up()) node_.deadline_checker_.dialled(holds_a_question_for());
    gone_ = true;
    const auto close = [&] { origin_.handle_closed(channel_, node_.clock_.now()); };
    if (origin_.failure()) {
      node_.shortage_.forbid_allocation(close);
    } else {
      node_.attempt(close);
    }
    --node_.open_connections_;
    if (Descriptors* const all = node_.descriptors()) all->release(*this, has_descriptor_);
    node_.heed_cache();
    node_.follow_up();
    if (socket_ != nullptr && !hung_up_) socket_->close();
  }

  template <typename... Args>
  void trace(fmt::format_string<const Args&...> format, const Args&... args) const {
    if (!world_.tracing) return;
    world_.trace("origin {}: lane {}.{}{} {}", node_.index, node_.network_lane(raw(channel_.lane)),
                 raw(channel_.generation), channel_.is_extra() ? "+" : "",
                 fmt::format(format, args...));
  }

  OriginNode& node_;
  protocol::Origin& origin_;
  protocol::OriginChannel& channel_;
  Socket* socket_ = nullptr;
  Answerer far_end_;
  Instant called_at_ = kNever;
  Instant writing_since_ = kNever;  // When the write that is under way was called for.
  Instant burst_at_{};
  Instant earlier_burst_at_{};
  bool has_descriptor_ = false;
  bool is_turned_down_ = false;
  bool given_up_ = false;
  bool gone_ = false;  // And its channel with it.
  bool greeted_ = false;
  bool met_ = false;
  bool blocked_ = false;
  bool ran_out_ = false;
  bool hung_up_ = false;
  std::unique_ptr<Mover> mover_;
};

OriginNode::OriginNode(World& world, Machine& machine, Network& network, const Keys& keys,
                       std::size_t its_index, Accept accept)
    : index(its_index),
      process(world, world.scenario.step_cost > 0ns ? &machine.core : nullptr),
      ledger(world, keys, machine, index),
      world_(world),
      machine_(machine),
      clock_(machine.clock),
      network_(network),
      accept_(std::move(accept)),
      origin_(protocol::EndpointId{world.random.bits()},
              world.scenario.given_lane ? std::vector{false} : world.scenario.fallbacks,
              world.scenario.tuning, machine.debts),
      shortage_(world, world.scenario.origin_shortage_odds),
      deadline_checker_(world, clock_, in_throng_ ? &machine.heard : nullptr),
      timer_(std::make_unique<Timer>(*this)) {
  std::ignore = world.random.below(3);  // The seeds that tests name were found with this draw.
  origin_.set_pressure({.one_lane = world.scenario.one_lane});
  if (world.scenario.soft) origin_.make_soft();
  if (Descriptors* const all = descriptors()) all->enrol(*this);
}

OriginNode::~OriginNode() = default;

// What throws is issued again, and then fails, as it does in the node.
void OriginNode::issue(const protocol::Request& request) {
  const protocol::Request issued = ledger.issue(request, origin_.keeps_whole(request));
  if (!attempt([&] { origin_.issue(issued); })) origin_.issue(issued);
}

void OriginNode::flush(bool tagged) {
  const OptionalTag tag = ledger.flush(tagged);
  if (!attempt([&] { origin_.flush(tag); })) origin_.flush(tag);
}

void OriginNode::fence() {
  ledger.fence();
  attempt([&] { origin_.fence(); });
}

void OriginNode::reset(bool tagged) {
  const OptionalTag tag = ledger.reset(tagged);
  deadline_checker_.starts_afresh();
  if (!attempt([&] { origin_.reset(tag); })) origin_.flush(tag);
}

void OriginNode::cancel() {
  ledger.cancel();
  shortage_.forbid_allocation([&] { origin_.cancel(); });
}

void OriginNode::submit() {
  tempt_holder();
  if (!origin_.is_waiting()) {
    deadline_checker_.work_began_to_wait();
    progress_at_ = world_.now();
    if (in_throng_) seeker().begin_to_wait(now());
  }
  heed_cache();
  if (world_.scenario.requests % 3 == 0) origin_.widen();  // As after a ping.
  heed_queue();
  attempt([&] {
    for (std::uint8_t lane = 0; !origin_.is_waiting() && lane < world_.scenario.lanes(); ++lane)
      origin_.heed_record(protocol::LaneId{lane}, machine_.port_records.read({lane}, now()), now());
    origin_.handle_issued(clock_.now());
  });
  follow_up();
  follow_gets();
}

void OriginNode::disconnect() {
  if (origin_.idle()) deadline_checker_.starts_afresh();
  origin_.disconnect();
  follow_up();
}

void OriginNode::trim() {
  origin_.trim();
  follow_up();
  for (const auto& connection : connections_) {
    connection->trim_wanted = true;
    connection->wake();
  }
}

void OriginNode::pause(Instant until) {
  if (until != kNever) deadline_checker_.paused(until - world_.now());
  process.pause(until);
}

void OriginNode::stall(Instant until) {
  stalled_until_ = until;
  pause(until);
}

void OriginNode::thaw() {
  stalled_until_ = world_.now();
  process.resume();
}

// As in the node, the lane that was given trades places with the target's first.
std::size_t OriginNode::network_lane(std::size_t lane) const {
  const std::size_t given = world_.scenario.given_lane.value_or(0);
  if (lane == 0) return given;
  return lane == given ? 0 : lane;
}

// In a storm the target's last lanes come and go, as between one of its runs and the next.
void OriginNode::learn_lanes() {
  const Scenario& scenario = world_.scenario;
  if (!scenario.given_lane) return;
  std::size_t count = scenario.lanes();
  if (world_.faults_allowed && scenario.weather == Weather::stormy && world_.random.one_in(4)) {
    count -= world_.random.below(count - *scenario.given_lane);
  }
  world_.trace("origin {}: learns of {} lanes", index, count);
  std::vector<bool> fallbacks(count);
  for (std::size_t at = 0; at < count; ++at) fallbacks[at] = scenario.fallbacks[network_lane(at)];
  deadline_checker_.told_of(count);
  origin_.reserve_lanes(count);
  attempt([&] { origin_.handle_lanes(fallbacks, clock_.now()); });
}

void OriginNode::heed_queue() {
  for (std::size_t lane = 0; lane < world_.scenario.lanes(); ++lane) {
    origin_.set_queue(
        protocol::LaneId{static_cast<std::uint8_t>(lane)},
        machine_.queue.read({.lane = static_cast<unsigned>(network_lane(lane))}, clock_.now()));
  }
}

Priority OriginNode::priority() const {
  if (!world_.scenario.credits) return Priority::normal;
  return std::array{Priority::normal, Priority::bulk, Priority::normal,
                    Priority::urgent}[index % 4];
}

void OriginNode::handle_replies(const protocol::OriginChannel& channel, std::size_t count,
                                Instant at) {
  if (!world_.scenario.credits) return;
  const auto call = [](void* timer) {
    Shortage::exempt([&] { static_cast<Timer*>(timer)->wake(); });
  };
  const protocol::CreditLink link{&machine_.credits, {call, timer_.get()}};
  attempt([&] { origin_.handle_replies(link, channel, count, priority(), at); });
  follow_up();
}

void OriginNode::follow_gets() {
  if (!world_.scenario.credits) return;
  attempt([&] { origin_.follow_gets(priority(), now()); });
  follow_up();
}

void OriginNode::handle_timeout() {
  heed_cache();
  heed_queue();
  const Instant due = origin_.deadline();
  if (clock_.now() < due) return;
  world_.trace("origin {}: timer", index);
  if (due == origin_.held_until()) {
    attempt([&] { origin_.handle_timeout(due); });
    return follow_up();
  }
  const bool awaits_others = world_.scenario.origins > 1 && origin_.awaits_bulk_credit();
  world_.require(world_.scenario.weather != Weather::calm || in_motion() || awaits_others,
                 Checker::thrift, "work waits, and nothing but the timer would move it");
  const Instant moved_at =
      std::max({progress_at_, ledger.moved_at(), ledger.withheld_until(), stalled_until_});
  deadline_checker_.waiting_for_the_link(moved_at);
  // To wait in line for a link is no fault of a lane's, for as long as a fair turn may take.
  if (world_.scenario.links && origin_.awaits_bulk_credit()) {
    awaited_credit_at_ = std::min(world_.now(), deadline_checker_.turn_due_by(moved_at));
  }
  deadline_checker_.standing_still(std::max(moved_at, awaited_credit_at_));
  // Only there is a link's queue made to be so deep that TCP's word counts.
  if (world_.scenario.weather == Weather::creep) {
    for (const auto& each : connections_) each->report_delivery();
  }
  origin_.heed_deep_queues(Outbound::tcp_state, now());
  if (in_throng_) {
    heed_siblings(now() - due);
    origin_.handle_timeout(now(), now() - due, Outbound::has_unread_bytes);
  } else {
    attempt([&] { origin_.handle_timeout(now()); });
  }
  confer();
  if (!origin_.failure()) deadline_checker_.still_waiting(clock_.now() - due);
  follow_up();
}

bool OriginNode::has_unread_bytes(const protocol::OriginChannel& channel) {
  return Outbound::has_unread_bytes(channel);
}

Duration OriginNode::longest_held_question() const {
  Duration longest{};
  if (deadline_checker_.has_asked()) return longest;
  for (const auto& each : connections_) longest = std::max(longest, each->holds_a_question_for());
  return longest;
}

bool OriginNode::in_motion() const {
  if (world_.device_work > 0) return true;
  return std::any_of(connections_.rbegin(), connections_.rend(),
                     [](const auto& connection) { return connection->in_motion(); });
}

void OriginNode::follow_up() {
  world_.require(origin_.counters().connections_refused == 0, Checker::spurious,
                 "the origin took one of the target's frames for malformed");
  while (protocol::OriginChannel* channel = origin_.poll_wakeup()) {
    if (channel->driver == nullptr) {
      channel->driver =
          connections_.emplace_back(std::make_unique<Outbound>(*this, *channel)).get();
      channel->dial.await_thread();
      ++open_connections_;
    }
    static_cast<Outbound*>(channel->driver)->call();
  }
  while (const auto found = origin_.poll_finding())
    machine_.port_records.note({protocol::raw(found->first)}, found->second, now());
  follow_hold();
  if (origin_.held_until() != kNever) deadline_checker_.reset_is_held(origin_.held_until());
  timer_->wake_by(clock_.when(origin_.deadline()));
  const std::uint64_t calls = ledger.entries() - origin_.retired();
  world_.require(origin_.failure() ||
                     origin_.unsent_pieces() <= calls + world_.scenario.tuning.cut_ahead_pieces,
                 Checker::isolation, "{} calls are kept as {} unsent pieces", calls,
                 origin_.unsent_pieces());

  if (const auto& failure = origin_.failure(); failure && !ledger.stuck()) {
    ledger.failed(*failure);
    if (failure->code == Errc::peer_failed) deadline_checker_.peer_failed(progress_at_);
  }
  if (origin_.retired() == retired_ && origin_.completions().empty()) return;
  retired_ = origin_.retired();
  ledger.completed(retired_, origin_.completions());
  origin_.completions().clear();
  if (ledger.drained()) application->notify();
}

}  // namespace stile::sim
