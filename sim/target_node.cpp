#include "sim/target_node.hpp"

#include <algorithm>
#include <utility>

#include "sim/markers.hpp"
#include "sim/mover.hpp"

namespace stile::sim {

namespace wire = protocol::wire;
using protocol::raw;

class TargetNode::Inbound final : public Task, Witness {
 public:
  Inbound(TargetNode& node, Socket& its_socket, std::size_t origin, Ledger& ledger)
      : Task(node.world_, node.process),
        socket(its_socket),
        node_(node),
        origin_(origin),
        ledger_(ledger) {}

  /// The protocol has something for it to do.
  void call() {
    sleeps_until_ = {};
    wake();
  }
  /// Only the network would wake it now.
  [[nodiscard]] bool rests() const { return finished() || sleeps_until_ > world_.now(); }
  [[nodiscard]] Mover* mover() const { return mover_.get(); }
  [[nodiscard]] bool has_pulls_or_loans() const {
    return channel_->references && channel_->references->uses_regions();
  }

  Socket& socket;
  bool trim_wanted = false;
  bool is_recalled = false;  ///< A revocation wants its mover closed.

 private:
  static constexpr Duration kHelloTimeout = 3s;

  Routine run() override {
    socket.watch(*this);
    socket.greet();
    for (const Instant until = world_.now() + kHelloTimeout; !receive_hello();) {
      if (ran_out_ || socket.exhausted() || world_.now() >= until) {
        socket.close();
        co_return;
      }
      const Instant wake_at = hello_bytes_ < hello_.size() ? until : world_.now() + 5ms;
      co_await sleep(wake_at);
    }
    for (bool over = false; !over && !is_recalled;) {
      co_await preemption();
      bool again = false;
      const std::span<const MutableBytes> slices = begin_read();
      if (ran_out_) break;
      reading_ = !slices.empty();
      if (reading_) {
        co_await delay(ambush());
        SystemCall read(slices);
        do {
          co_await preemption();
        } while (copy_in(read));
        if (link_runs_out()) break;
        over = read.moved_bytes() == 0 && socket.exhausted();
        const Instant returned_at = node_.clock_.now();
        co_await preemption();
        end_read(read.moved_bytes(), returned_at);
        if (ran_out_) break;
        reading_ = !channel_->is_waiting();
        again = reading_ && read.complete();
      }

      while (begin_copy()) {
        for (const protocol::Copy& copy : channel_->gets->copies) {
          co_await preemption();
          std::copy(copy.from.begin(), copy.from.end(), copy.to);
          if (node_.memory.holds(copy.from)) touched(copy.get, copy.from);
        }
        co_await preemption();
        end_copy();
      }
      while (protocol::Pull* const pull = next_pull()) {
        co_await preemption();
        mover_->start(*pull);
      }
      if (ran_out_) break;

      co_await preemption();
      if (world_.scenario.rooms && world_.random.one_in(4)) {
        target().set_room({.window_bytes = draw_room(), .opening_bytes = draw_room()});
      }
      world_.describe_threads(target());
      Bytes output;
      const bool owed_report = channel_->report_due;
      if (channel_->has_something_to_say() || (mover_ && mover_->has_message()))
        attempt([&] { output = target().begin_write(*channel_, node_.clock_.now()); });
      if (owed_report && !channel_->report_due) socket.note_answer();
      pass_on_wakeups();
      if (channel_->is_closed()) break;
      SystemCall<Bytes> write({&output, 1});
      if (!output.empty()) {
        do {
          co_await preemption();
        } while (copy_out(write));
        co_await preemption();
        target().end_write(*channel_, write.moved_bytes(), node_.clock_.now());
        pass_on_wakeups();
      }
      blocked_ = !write.complete();
      over |= socket.hung_up() && (blocked_ || !reading_);
      if (again || over || is_recalled) continue;
      if (std::exchange(trim_wanted, false)) target().trim(*channel_);
      co_await sleep(prepare_to_sleep());
      sleeps_until_ = {};
    }
    co_await preemption();
    if (mover_ && mover_->is_open()) co_await delay(close_mover());
    detach();
  }

  [[nodiscard]] bool ready() const override {
    return socket.hung_up() || (reading_ && socket.unread_bytes() >= wakes_for_bytes_) ||
           (blocked_ && socket.writable());
  }

  Instant prepare_to_sleep() {
    // As SO_RCVLOWAT has it, a socket that is filling up is readable whatever is awaited.
    wakes_for_bytes_ =
        std::clamp<std::size_t>(channel_->awaited_bytes, 1, world_.scenario.socket_bytes / 2);
    const Instant due = channel_->awaited_bytes > 0 ? node_.clock_.now() + protocol::kHeartbeat
                                                    : channel_->parked_until;
    return sleeps_until_ = node_.clock_.when(std::min(due, channel_->pulls_due()));
  }

  std::uint32_t draw_room() {
    if (world_.random.one_in(3)) return 0;
    return static_cast<std::uint32_t>(world_.random.spread(1, 64 << 10));
  }

  bool receive_hello() {
    const std::size_t count = std::min(socket.unread_bytes(), hello_.size() - hello_bytes_);
    if (count > 0) socket.read(std::span(hello_).subspan(hello_bytes_, count));
    hello_bytes_ += count;
    if (hello_bytes_ < hello_.size()) return false;

    wire::Hello hello = wire::decode_hello(hello_).value();
    if (node_.lies) {
      hello.incarnation = protocol::Incarnation::unknown;
      hello.session = protocol::SessionId::unknown;
    }
    if (!node_.collect_debt(origin_, hello.cutoff)) return false;
    target_ = &node_.session(origin_);
    attempt([&] { channel_ = &target().handle_hello(hello); });
    if (ran_out_) {
      pass_on_wakeups();
      return false;
    }
    channel_->driver = this;
    attach_mover();
    channel_->member.machine = static_cast<std::uint16_t>(origin_ % world_.scenario.hosts);
    if (channel_->state == protocol::TargetChannel::State::refused) socket.refuse();
    trace("says hello in era {}", raw(hello.era));
    pass_on_wakeups();
    return true;
  }

  void attach_mover() {
    mover_ = Mover::for_lane(world_, socket, {node_.process, *this, ledger_, &node_.memory});
    if (!mover_) return;
    node_.with_movers_.push_back(this);
    channel_->round_trip = std::chrono::ceil<protocol::TargetChannel::Span>(
        2 * world_.scenario.latencies[socket.lane()]);
  }

  protocol::Pull* next_pull() {
    if (!mover_) return nullptr;
    while (!ran_out_ && mover_->has_ended_pulls()) {
      const Mover::Ended ended = mover_->take_ended();
      attempt([&] { target().end_pull(*channel_, *ended.pull, ended.ok, node_.clock_.now()); });
    }
    protocol::Pull* pull = nullptr;
    attempt(
        [&] { pull = target().poll_pull(*channel_, mover_->window_bytes(), node_.clock_.now()); });
    pass_on_wakeups();
    return pull;
  }

  Duration close_mover() {
    node_.shortage_.forbid_allocation([&] { target().handle_broken(*channel_); });
    pass_on_wakeups();
    socket.close();
    hung_up_ = true;
    return mover_->close();
  }

  std::span<const MutableBytes> begin_read() {
    std::span<const MutableBytes> slices;
    attempt([&] { slices = target().begin_read(*channel_, node_.clock_.now()); });
    if (!slices.empty()) ++node_.calls_under_way_;
    if (!slices.empty()) ledger_.exposed(channel_->writing);
    name_puts(slices);
    if (channel_->is_waiting()) trace("waits, for reason {}", raw(channel_->wait));
    pass_on_wakeups();
    return slices;
  }

  void name_puts(std::span<const MutableBytes> slices) {
    puts_.clear();
    const protocol::Range writing = slices.empty() ? protocol::Range() : channel_->writing;
    if (writing.empty() || !node_.memory.holds(slices.front())) return;
    std::size_t placed = channel_->received_bytes;
    for (std::size_t at = 0; at < writing.size(); ++at, placed = 0) {
      while (placed < channel_->arrivals[channel_->next + at].descriptor.length) {
        placed += slices[puts_.size()].size();
        puts_.push_back(writing.begin + at);
      }
    }
  }

  // The worst moment for a lane to stall is while it is setting a put aside, and the worst
  // for it to come back is when another has just been given a place in a region. Chance
  // alone seldom finds both.
  Duration ambush() {
    if (world_.faults_allowed && !channel_->writing.empty() &&
        world_.random.one_in(world_.scenario.slow_page_odds)) {
      const Duration span = world_.random.spread(1s, 5s);
      trace("meets a page that takes {} ms", span / 1ms);
      world_.impair(span);
      return span;
    }
    if (!world_.faults_allowed || !world_.random.one_in(world_.scenario.ambush_odds)) return 0ns;
    if (channel_->staging && world_.random.one_in(2)) socket.stall();
    if (channel_->writing.empty()) return 0ns;
    bool any = false;
    for (const auto& other : node_.connections_) {
      any |= !other->finished() && other.get() != this && other->socket.unstall();
    }
    if (any) trace("is ambushed by stalled lanes at put #{}", raw(channel_->writing.begin));
    return any ? world_.random.spread(50us, 2ms) : 0ns;
  }

  bool copy_in(SystemCall<MutableBytes>& read) {
    return read.advance(world_.random, socket.unread_bytes(),
                        [&](MutableBytes part, std::size_t slice) {
                          socket.read(part);
                          if (slice < puts_.size()) touched(puts_[slice], part);
                        });
  }

  void end_read(std::size_t count, Instant returned_at) {
    if (count > 0) trace("has read {}", count);
    --node_.calls_under_way_;
    ledger_.withdrawn(channel_->writing);
    attempt([&] { target().end_read(*channel_, count, returned_at); });
    world_.require(target_->counters().connections_refused == 0, Checker::spurious,
                   "the target took one of the origin's frames for malformed");
    pass_on_wakeups();
  }

  bool begin_copy() {
    if (ran_out_ || !channel_->has_gets()) return false;
    bool any = false;
    attempt([&] { any = !target().begin_copy(*channel_).empty(); });
    if (any) ++node_.calls_under_way_;
    pass_on_wakeups();
    return any;
  }

  void end_copy() {
    trace("has filled {} replies", channel_->gets->copies.size());
    --node_.calls_under_way_;
    attempt([&] { target().end_copy(*channel_); });
    pass_on_wakeups();
  }

  bool copy_out(SystemCall<Bytes>& write) {
    return write.advance(world_.random, socket.room_bytes(),
                         [&](Bytes part, std::size_t /*slice*/) { socket.write(part); });
  }

  void detach() {
    trace("is {}", channel_->is_closed() ? "closed" : "lost");
    if (channel_->reading) --node_.calls_under_way_;
    ledger_.withdrawn(channel_->writing);
    std::erase(node_.with_movers_, this);
    node_.shortage_.forbid_allocation(
        [&] { target().handle_closed(*channel_, node_.clock_.now()); });
    pass_on_wakeups();
    if (!hung_up_) socket.close();
    world_.require(node_.borrowed_bytes_ == 0 || node_.has_channels(), Checker::isolation,
                   "{} bytes are borrowed for origins that have all left", node_.borrowed_bytes_);
  }

  template <typename Call>
  void attempt(Call call) {
    if (node_.shortage_.spares(call)) return;
    STILE_RARE("target: memory runs out");
    world_.trace("target of {} runs out of memory", origin_);
    world_.impair(0ns);
    ran_out_ = true;
    node_.shortage_.forbid_allocation([&] { target().abandon(); });
  }

  bool link_runs_out() {
    if (!node_.shortage_.strikes()) return false;
    STILE_RARE("target: memory runs out in mid-read");
    world_.impair(0ns);
    return true;
  }

  protocol::Target& target() {
    witness = this;
    return *target_;
  }

  void touched(protocol::Sequence sequence, Bytes bytes) override {
    Shortage::exempt([&] { ledger_.touched(node_.memory, sequence, bytes); });
  }

  void pass_on_wakeups() {
    node_.follow_up(origin_);
    if (node_.calls_under_way_ == 0 && node_.device.is_idle() && !node_.has_pulls_or_loans())
      node_.memory.check_unpinned();

    OriginSnapshot origin;
    target_->describe(origin);
    const std::size_t most = origin.connections > 0 ? world_.scenario.tuning.window_operations : 0;
    world_.require(origin.held_operations <= most, Checker::isolation,
                   "{} operations are held for {} connections", origin.held_operations,
                   origin.connections);
  }

  template <typename... Args>
  void trace(fmt::format_string<const Args&...> format, const Args&... args) const {
    if (!world_.tracing) return;
    world_.trace("target of {}: lane {}.{} {}", origin_, raw(channel_->hello.lane),
                 raw(channel_->hello.generation), fmt::format(format, args...));
  }

  TargetNode& node_;
  const std::size_t origin_;
  Ledger& ledger_;
  std::array<std::byte, wire::kHelloFrameBytes> hello_{};
  std::size_t hello_bytes_ = 0;
  protocol::Target* target_ = nullptr;
  protocol::TargetChannel* channel_ = nullptr;
  std::vector<protocol::Sequence> puts_;  // Of each slice that the read has in a region.
  std::size_t wakes_for_bytes_ = 1;
  bool reading_ = true;
  bool blocked_ = false;
  bool ran_out_ = false;
  bool hung_up_ = false;
  Instant sleeps_until_{};
  std::unique_ptr<Mover> mover_;
};

/// The thread that revokes keys. It may wait for the node's threads and movers, but for no peer.
class TargetNode::Revoker final : public Task {
 public:
  explicit Revoker(TargetNode& node) : Task(node.world_, node.process), node_(node) {}

 private:
  Routine run() override {
    for (;;) {
      const auto regions = node_.memory.being_revoked();
      co_await delay(protocol::kContestedPullTimeout);
      if (std::ranges::any_of(regions, [&](const auto* each) { return is_pinned(each); })) recall();
      while (std::ranges::any_of(regions, [&](const auto* each) { return is_pinned(each); })) {
        co_await delay(10ms);
        const bool waits =
            std::ranges::any_of(regions, [&](const auto* each) { return is_pinned(each); });
        world_.require(!waits || !node_.device.is_idle() ||
                           !std::ranges::all_of(node_.connections_, &Inbound::rests),
                       Checker::doubt_ends, "a revocation waits for the network");
      }
      co_await sleep();
    }
  }

  /// A node closes only the movers that have that region. To the protocol, any other is a failure.
  void recall() {
    for (Inbound* const each : node_.with_movers_) {
      if (!each->has_pulls_or_loans()) continue;
      each->is_recalled = true;
      each->call();
    }
  }

  [[nodiscard]] bool is_pinned(const protocol::RegionView* region) const {
    return std::ranges::count(node_.memory.being_revoked(), region) > 0;
  }

  TargetNode& node_;
};

TargetNode::TargetNode(World& world, const Keys& keys, std::uint64_t incarnation)
    : process(world),
      device(world, process, *this),
      memory(world, keys, incarnation, device),
      world_(world),
      clock_(world),
      incarnation_(protocol::Incarnation{incarnation}),
      shortage_(world, world.scenario.target_shortage_odds),
      sessions_(world.scenario.origins) {}

TargetNode::~TargetNode() {
  device.switch_off();
  sessions_.clear();
}

Task& TargetNode::accept(Socket& socket, std::size_t origin, Ledger& ledger) {
  handlers_.try_emplace(origin, world_, memory, ledger);
  ledgers_[origin] = &ledger;
  Task& task = *connections_.emplace_back(std::make_unique<Inbound>(*this, socket, origin, ledger));
  task.wake();
  return task;
}

protocol::Target& TargetNode::session(std::size_t origin) {
  std::unique_ptr<protocol::Target>& session = sessions_[origin];
  if (!session) {
    last_session_ = protocol::successor(last_session_);
    session = std::make_unique<protocol::Target>(
        protocol::Target::Host{incarnation_, memory, *this, *this, handlers_.at(origin), *this},
        last_session_, world_.scenario.tuning);
  }
  return *session;
}

bool TargetNode::collect_debt(std::size_t origin, std::uint32_t cutoff) {
  const std::size_t hosts = world_.scenario.hosts;
  bool paid = true;
  for (std::size_t sibling = origin % hosts; cutoff > 0 && paid && sibling < sessions_.size();
       sibling += hosts) {
    paid = !sessions_[sibling] || sessions_[sibling]->shut_out(cutoff);
    follow_up(sibling);
  }
  STILE_RARE_IF(!paid, "target: a hello waits for the copy of a debt");
  return paid;
}

bool TargetNode::has_channels() const {
  return std::any_of(sessions_.begin(), sessions_.end(),
                     [](const auto& session) { return session && session->has_channels(); });
}

bool TargetNode::has_pulls_or_loans() const {
  return std::ranges::any_of(with_movers_, &Inbound::has_pulls_or_loans);
}

void TargetNode::rekey(RegionKey key) {
  memory.rekey(key);
  if (world_.scenario.mover_lanes == 0) return;
  if (!revoker_) revoker_ = std::make_unique<Revoker>(*this);
  revoker_->wake();
}

void TargetNode::crash(bool silently) {
  process.kill();
  for (const auto& connection : connections_) {
    if (!silently && !connection->finished()) connection->socket.close();
  }
}

void TargetNode::cut_off(Instant until) {
  for (const auto& connection : connections_) connection->socket.hold_until(until);
}

bool TargetNode::forget(std::size_t origin) {
  if (!sessions_[origin] || sessions_[origin]->has_channels() || sessions_[origin]->has_landings())
    return false;
  sessions_[origin].reset();
  return true;
}

void TargetNode::disconnect(std::size_t origin) {
  if (!sessions_[origin]) return;
  sessions_[origin]->disconnect();
  // Twice, as if a long time had passed.
  for (int sweep = 0; sweep < 2; ++sweep) sessions_[origin]->evict_if_stuck();
  follow_up(origin);
}

void TargetNode::landed(std::size_t origin, protocol::Landing& landing, Errc outcome) {
  protocol::Target& target = *sessions_[origin];
  const auto end = [&] { target.end_landing(landing, outcome); };
  if (outcome == Errc::try_again) {
    world_.impair(0ns);
    shortage_.forbid_allocation(end);
  } else if (!shortage_.spares(end)) {
    world_.impair(0ns);
    shortage_.forbid_allocation([&] { target.abandon(); });
  }
  follow_up(origin);
}

void TargetNode::buffer_freed() {
  for (std::size_t origin = 0; origin < sessions_.size(); ++origin) {
    if (sessions_[origin]) sessions_[origin]->handle_free_buffer();
    follow_up(origin);
  }
}

void TargetNode::follow_up(std::size_t origin) {
  if (!sessions_[origin]) return;
  while (protocol::Landing* landing = sessions_[origin]->poll_landing()) {
    device.submit(origin, *ledgers_.at(origin), *landing);
  }
  while (protocol::TargetChannel* channel = sessions_[origin]->poll_wakeup()) {
    static_cast<Inbound*>(channel->driver)->call();
  }
}

void TargetNode::trim() {
  for (const auto& connection : connections_) {
    connection->trim_wanted = true;
    connection->wake();
  }
}

void TargetNode::sever_a_connection() {
  std::vector<Socket*> open;
  for (const auto& connection : connections_) {
    if (!connection->finished()) open.push_back(&connection->socket);
  }
  if (!open.empty()) open[world_.random.below(open.size())]->sever();
}

std::uint64_t TargetNode::staged_bytes() const {
  std::uint64_t bytes = 0;
  for (const auto& each : sessions_) bytes += each ? each->counters().staged_bytes : 0;
  return bytes;
}

void TargetNode::shut_down() {
  memory.check_against_shadow();
  // An idle origin has confirmed its loans, unless that was lost.
  if (!world_.scenario.is_stormy()) memory.check_unpinned();
  device.switch_off();
  sessions_.clear();
  world_.require(borrowed_bytes_ == 0, Checker::isolation,
                 "{} bytes of the staging budget were never repaid", borrowed_bytes_);
}

bool TargetNode::borrow(std::size_t bytes) {
  if (borrowed_bytes_ + bytes > world_.scenario.budget_bytes) return false;
  borrowed_bytes_ += bytes;
  return true;
}

void TargetNode::repay(std::size_t bytes) {
  borrowed_bytes_ -= bytes;
}

std::size_t TargetNode::unread_bytes(const protocol::TargetChannel& channel) {
  return static_cast<const Inbound*>(channel.driver)->socket.unread_bytes();
}

protocol::Lender* TargetNode::lender(const protocol::TargetChannel& channel) {
  return static_cast<const Inbound*>(channel.driver)->mover();
}

bool TargetNode::has_ended_pulls(const protocol::TargetChannel& channel) {
  return static_cast<const Inbound*>(channel.driver)->mover()->has_ended_pulls();
}

protocol::CreditLink TargetNode::credit_link(const protocol::TargetChannel& channel) {
  if (!world_.scenario.credits) return {};
  const auto call = [](void* driver) {
    Shortage::exempt([&] { static_cast<Inbound*>(driver)->call(); });
  };
  return {.scheduler = &credits_, .waker = {call, channel.driver}};
}

protocol::Incast* TargetNode::incast(const protocol::TargetChannel& channel) {
  const std::size_t lane = static_cast<const Inbound*>(channel.driver)->socket.lane();
  const auto& routes = world_.scenario.routes;
  if (routes.at(lane) == 0) return &incasts_.at(lane);
  return &incasts_.at(std::ranges::find(routes, routes.at(lane)) - routes.begin());
}

}  // namespace stile::sim
