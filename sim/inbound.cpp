#include "sim/inbound.hpp"

#include <algorithm>
#include <utility>

namespace stile::sim {

namespace wire = protocol::wire;
using protocol::raw;

void TargetNode::Inbound::call() {
  sleeps_until_ = {};
  wake();
}

bool TargetNode::Inbound::has_pulls_or_loans() const {
  return channel_->references && channel_->references->uses_regions();
}

Routine TargetNode::Inbound::run() {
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

bool TargetNode::Inbound::ready() const {
  return socket.hung_up() || (reading_ && socket.unread_bytes() >= wakes_for_bytes_) ||
         (blocked_ && socket.writable());
}

Instant TargetNode::Inbound::prepare_to_sleep() {
  // As SO_RCVLOWAT has it, a socket that is filling up is readable whatever is awaited.
  wakes_for_bytes_ =
      std::clamp<std::size_t>(channel_->awaited_bytes, 1, world_.scenario.socket_bytes / 2);
  const Instant due = channel_->awaited_bytes > 0 ? node_.clock_.now() + protocol::kHeartbeat
                                                  : channel_->parked_until;
  return sleeps_until_ = node_.clock_.when(std::min(due, channel_->pulls_due()));
}

std::uint32_t TargetNode::Inbound::draw_room() {
  if (world_.random.one_in(3)) return 0;
  return static_cast<std::uint32_t>(world_.random.spread(1, 64 << 10));
}

bool TargetNode::Inbound::receive_hello() {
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
  const bool means_us = hello.incarnation == node_.incarnation_;
  target_ = &node_.session(origin_, means_us ? hello.session : protocol::SessionId::unknown);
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
  if (hello.session == reserved_ && node_.ids_.is_recalled(node_.group_of(origin_), reserved_))
    is_recalled = true;
  pass_on_wakeups();
  return true;
}

void TargetNode::Inbound::attach_mover() {
  mover_ = Mover::for_lane(world_, socket, {node_.process, *this, ledger_, &node_.memory});
  if (!mover_) return;
  node_.with_movers_.push_back(this);
  channel_->round_trip = std::chrono::ceil<protocol::TargetChannel::Span>(
      2 * world_.scenario.latencies[socket.lane()]);
}

protocol::Pull* TargetNode::Inbound::next_pull() {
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

Duration TargetNode::Inbound::close_mover() {
  node_.shortage_.forbid_allocation([&] { target().handle_broken(*channel_); });
  pass_on_wakeups();
  socket.close();
  hung_up_ = true;
  return mover_->close();
}

std::span<const MutableBytes> TargetNode::Inbound::begin_read() {
  std::span<const MutableBytes> slices;
  attempt([&] { slices = target().begin_read(*channel_, node_.clock_.now()); });
  if (!slices.empty()) ++node_.calls_under_way_;
  if (!slices.empty()) ledger_.exposed(channel_->writing);
  name_puts(slices);
  if (channel_->is_waiting()) trace("waits, for reason {}", raw(channel_->wait));
  pass_on_wakeups();
  return slices;
}

void TargetNode::Inbound::name_puts(std::span<const MutableBytes> slices) {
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
Duration TargetNode::Inbound::ambush() {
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

bool TargetNode::Inbound::copy_in(SystemCall<MutableBytes>& read) {
  return read.advance(world_.random, socket.unread_bytes(),
                      [&](MutableBytes part, std::size_t slice) {
                        socket.read(part);
                        if (slice < puts_.size()) touched(puts_[slice], part);
                      });
}

void TargetNode::Inbound::end_read(std::size_t count, Instant returned_at) {
  if (count > 0) trace("has read {}", count);
  --node_.calls_under_way_;
  ledger_.withdrawn(channel_->writing);
  attempt([&] { target().end_read(*channel_, count, returned_at); });
  world_.require(target_->counters().connections_refused == 0, Checker::spurious,
                 "the target took one of the origin's frames for malformed");
  pass_on_wakeups();
}

bool TargetNode::Inbound::begin_copy() {
  if (ran_out_ || !channel_->has_gets()) return false;
  bool any = false;
  attempt([&] { any = !target().begin_copy(*channel_).empty(); });
  if (any) ++node_.calls_under_way_;
  pass_on_wakeups();
  return any;
}

void TargetNode::Inbound::end_copy() {
  trace("has filled {} replies", channel_->gets->copies.size());
  --node_.calls_under_way_;
  attempt([&] { target().end_copy(*channel_); });
  pass_on_wakeups();
}

bool TargetNode::Inbound::copy_out(SystemCall<Bytes>& write) {
  return write.advance(world_.random, socket.room_bytes(),
                       [&](Bytes part, std::size_t /*slice*/) { socket.write(part); });
}

void TargetNode::Inbound::detach() {
  trace("is {}", channel_->is_closed() ? "closed" : "lost");
  if (channel_->reading) --node_.calls_under_way_;
  ledger_.withdrawn(channel_->writing);
  std::erase(node_.with_movers_, this);
  node_.shortage_.forbid_allocation([&] { target().handle_closed(*channel_, node_.clock_.now()); });
  pass_on_wakeups();
  if (!hung_up_) socket.close();
  world_.require(node_.borrowed_bytes_ == 0 || node_.has_channels(), Checker::isolation,
                 "{} bytes are borrowed for origins that have all left", node_.borrowed_bytes_);
}

bool TargetNode::Inbound::link_runs_out() {
  if (!node_.shortage_.strikes()) return false;
  STILE_RARE("target: memory runs out in mid-read");
  world_.impair(0ns);
  return true;
}

protocol::Target& TargetNode::Inbound::target() {
  witness = this;
  return *target_;
}

void TargetNode::Inbound::touched(protocol::Sequence sequence, Bytes bytes) {
  Shortage::exempt([&] { ledger_.touched(node_.memory, sequence, bytes); });
}

void TargetNode::Inbound::pass_on_wakeups() {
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

}  // namespace stile::sim
