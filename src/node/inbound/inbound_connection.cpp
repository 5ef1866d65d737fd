#include "node/inbound/inbound_connection.hpp"

#include <sys/epoll.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "lanes/prefetch.hpp"
#include "node/movers/mover_driver.hpp"
#include "os/boot_time.hpp"
#include "os/page_faults.hpp"
#include "protocol/dialer/target_lag.hpp"
#include "values/check.hpp"

namespace stile::node {
namespace {

using Centiseconds = std::chrono::duration<std::int64_t, std::centi>;

/// Longer than a dialler keeps trying.
constexpr std::chrono::seconds kHelloTimeout{3};
constexpr float kSharedThreadLoad = 1.5F;
/// It is read and checked in a fraction of the time that a wakeup takes.
constexpr std::size_t kShortReadBytes = 64 << 10;
/// So much output is counted among what any connection costs.
constexpr std::size_t kUnchargedBytes = 16 << 10;

// Bytes that the node is too busy to read wait in the kernel, a whole window for every sender,
// until TCP runs short of memory. So they share a budget, at three connections a sender.
// Senders of blocks have their own, or an incast with a few bytes each would leave them part of
// one.
protocol::wire::Room room_for_each(std::size_t waiting, std::size_t connected) {
  constexpr std::size_t kBudgetBytes = 256 << 20;
  const auto share_among = [](std::size_t connections) {
    return static_cast<std::uint32_t>(3 * kBudgetBytes / std::max<std::size_t>(connections, 1));
  };
  return {.window_bytes = share_among(waiting), .opening_bytes = share_among(connected)};
}

std::uint8_t first_with_address_of(unsigned lane, std::span<const ports::Port> ports) {
  for (unsigned at = 0; at < lane && lane < ports.size(); ++at) {
    const std::optional<SocketAddress>& other = ports[at].address;
    const std::optional<SocketAddress>& own = ports[lane].address;
    if (other && own && other->ip == own->ip) return static_cast<std::uint8_t>(at);
  }
  return static_cast<std::uint8_t>(lane);
}

protocol::CardLanes fabric_lanes_with(unsigned first, std::span<const ports::Port> ports) {
  unsigned lanes = 0;
  for (unsigned at = 0; at < ports.size(); ++at) {
    if (!ports[at].fallback && first_with_address_of(at, ports) == first) lanes |= 1U << at;
  }
  return static_cast<protocol::CardLanes>(lanes);
}

// It tells apart all the addresses of a /16. Two that share one only rest as if they were one.
std::uint16_t machine_of(const SocketAddress& remote) {
  unsigned digest = 0;
  for (std::size_t at = 0; at < remote.ip.size(); at += 2)
    digest = digest * 40'503 + (remote.ip[at] << 8U | remote.ip[at + 1]);
  return static_cast<std::uint16_t>(digest);
}

}  // namespace

InboundConnection::InboundConnection(Context& context, lanes::Socket socket, unsigned lane)
    : Connection(context),
      accepted_at_(clock_now()),
      lane_(static_cast<std::uint8_t>(lane)),
      remote_(socket.remote_address()),
      edition_(&context.editions.current()) {
  const auto own = context.ports.states();
  if (context.dscp.normal != 0) socket.mark(context.dscp.normal);
  link_.emplace(lanes::Handshake::Role::acceptor, std::move(socket), *edition_, context.faults,
                lanes::Path{.lane = lane}, lanes::Sought(),
                std::shared_ptr<const ports::Host>(own, &own->host));
  offer_rdma();
  offer_movers(remote_);
  if (context.leaving.is_self()) link_->offer_goodbye();
  hello_->reserved = context.roster.session_ids().reserve();
  link_->offer_early_proof(
      std::bit_cast<lanes::Preview>(protocol::wire::Preview{hello_->reserved, os::boot_time()}));
  link_->gather_writes();
  set_lane(lane);
  if (lane < own->ports.size())
    spell_ = own->spell(lane, ports::crosses(own->ports[lane], own->host, remote_));
  first_on_link_ = first_with_address_of(lane, own->ports);
  card_ = fabric_lanes_with(first_on_link_, own->ports);
}

protocol::CreditLink InboundConnection::credit_link() {
  if (!has_a_link_ || !context_.gives_credits) return {};
  return {.scheduler = &context_.credits,
          .waker = {wake_task, static_cast<Task*>(this)},
          .sends_to_many = context_.trains.load(std::memory_order_relaxed) >= 2,
          .card = card_};
}

bool InboundConnection::challenge() {
  if (context_.local_users) link_->check_user(*context_.local_users);
  link_->service();
  link_->push();
  vouched_for_ = link_->vouched_for();
  return !link_->failure() || link_->failure()->code() != Errc::system;
}

Connection::Turn InboundConnection::take_turn(std::uint32_t events) {
  if (channel_ == nullptr) {
    if (!receive_hello()) return {.over = true};
    if (channel_ == nullptr) {
      return {.interest = {.readable = true, .until = accepted_at_ + kHelloTimeout}};
    }
    wants_a_thread_ = channel_->hello.stream != 0;
  }
  const Instant began = clock_now();
  if (must_bring_news() || has_lost_origin(began)) return {.over = true};

  Turn turn{.extra = channel_->hello.stream != 0};
  Step got = Step::nothing;
  const Instant until = began + kLongTurn;
  for (int round = 0; round < kRoundsPerTurn; ++round) {
    got = read_what_is_in_hand(turn);
    if (mover_ && !pull(turn)) return {.over = true};
    // After a pause the first bytes earn a heartbeat. If the rest is here too, one packet will do.
    if (round == 0 && got == Step::all && turn.bulk_bytes == 0 &&
        began - channel_->acknowledged_at >= protocol::kHeartbeat) {
      turn.moved_bytes = true;
      continue;
    }
    if ((owes_ && !write(turn)) || link_->failure()) return {.over = true};
    turn.moved_bytes |= got == Step::some || got == Step::all;
    turn.again = got == Step::all || woken_;
    if (!turn.again || turn.bulk_bytes > 0 || clock_now() >= until) break;
  }
  // Not at its hello, or streams that bring nothing would start threads, which stay.
  if (turn.bulk_bytes > 0 && std::exchange(wants_a_thread_, false)) turn.move = Move::out;
  turn.train = turn.fenced = parked_until_ != kNever;
  // A channel that is not reading would never find the end of its stream.
  const bool reading = got != Step::unwanted;
  const bool hung_up = (events & (EPOLLHUP | EPOLLRDHUP | EPOLLERR)) != 0;
  turn.over = hung_up && !reading && !turn.again;
  const bool ahead = !turn.again && parked_bytes_ > 0 && read_ahead(turn);
  turn.interest = {.readable = reading || ahead,
                   .writable = blocked_,
                   .hangup = !reading,
                   .until = std::min(parked_until_, watch_.look_at())};
  if (turn.again) return turn;
  link_->await(awaited_bytes_);
  if (awaited_bytes_ > 0) turn.interest.until = clock_now() + protocol::kHeartbeat;
  return turn;
}

// True if it would read more.
bool InboundConnection::read_ahead(Turn& turn) {
  const auto [bytes, wants_more] = link_->read_ahead(parked_bytes_);
  if (bytes >= kLongCopyBytes) turn.bulk_bytes += bytes;
  turn.again = wants_more && bytes >= lanes::kBatchBytes;
  if (is_next_ && link_->checked_bytes() >= parked_bytes_) read_until_woken(turn);
  return wants_more;
}

// Its share is ready and its turn is next. To sleep now would put a wakeup between two blocks, so
// it has saved some work for this moment: the start of its following share. If that runs out, it
// sleeps after all (journal/awake-at-the-fence.md).
void InboundConnection::read_until_woken(Turn& turn) {
  const std::size_t most_bytes = parked_bytes_ + lanes::Shelf::kSpareBytes;
  for (turn.again = true; turn.again && !thread()->has_mail();) {
    const auto [bytes, wants_more] = link_->read_ahead(most_bytes, kShortReadBytes);
    turn.bulk_bytes += bytes;
    turn.again = wants_more && bytes >= kShortReadBytes;
    if (thread()->keeps_tasks_waiting()) return;
  }
}

// False if there will never be one.
bool InboundConnection::receive_hello() {
  if (hello_->put_off) return awaits_hangup();
  vouched_for_ = link_->vouched_for();
  const MutableBytes missing = std::span(hello_->bytes).subspan(hello_->received_bytes);
  if (!missing.empty()) hello_->received_bytes += link_->read({&missing, 1});
  if (hello_->received_bytes < hello_->bytes.size()) {
    const Error* failure = link_->failure();
    // A dialler that changes its mind, as they often do, has not been refused. Nor has one
    // whose bytes were damaged.
    if (link_->damaged() || (failure && failure->code() == Errc::system)) return false;
    if (!failure && !turned_away_ && clock_now() < accepted_at_ + kHelloTimeout) return true;
    refuse(failure ? failure->message() : "it did not finish its handshake in time");
  } else if (const auto hello = protocol::wire::decode_hello(hello_->bytes)) {
    const bool was_held_up = session_ != nullptr;
    if (!was_held_up) {
      find_session(*hello);
    } else if (clock_now() >= accepted_at_ + kHelloTimeout ||
               link_->stream().socket().has_ended()) {
      return false;  // It has been held up for longer than its dialler waited.
    }
    if (const auto busy = session_->plead_busy(*hello, was_held_up)) return put_off(*busy);
    const auto binding = link_->mover_binding();
    if (binding && !adopt_mover(remote_, movers::Role::listener, *binding)) return false;
    attach(*hello);
    const bool is_wanted = !is_recalled(*hello);
    hello_.reset();
    link_->forget_dialler_key();
    context_.cap->opened();
    return is_wanted;
  } else {
    refuse("its hello was malformed");
  }
  return false;
}

// Its origin hangs up, keeps any connection that it has, and starts its two seconds again.
bool InboundConnection::put_off(protocol::wire::Welcome welcome) {
  welcome.opening_bytes = room_for_each(0, context_.cap->count()).opening_bytes;
  protocol::ByteQueue frame;
  protocol::wire::append_frame(frame, protocol::wire::FrameType::welcome, welcome);
  const Bytes from = frame.bytes();
  hello_->put_off = true;
  return link_->write({&from, 1}) == from.size();
}

// To hang up first could destroy the welcome.
bool InboundConnection::awaits_hangup() {
  const MutableBytes into = hello_->bytes;
  return link_->read({&into, 1}) == 0 && !link_->failure() &&
         clock_now() < accepted_at_ + kHelloTimeout;
}

void InboundConnection::find_session(const protocol::wire::Hello& hello) {
  said_hello_ = true;
  end_as_stranger();
  // No successor may come to turn it out, if its origin gives it up and the news is lost.
  if (hello.stream != 0) link_->stream().socket().keep_alive_after(std::chrono::seconds(5));
  const bool means_us = hello.incarnation == context_.incarnation;
  session_ =
      context_.roster.session(context_, {hello.endpoint, link_->dialler_key()}, link_->peer_name(),
                              remote_, means_us ? hello.session : protocol::SessionId::unknown);
}

// An origin that still wants that work done sends it again.
bool InboundConnection::is_recalled(const protocol::wire::Hello& hello) const {
  const OriginId origin{hello.endpoint, link_->dialler_key()};
  return hello.session == hello_->reserved &&
         context_.roster.session_ids().is_recalled(origin.group(), hello.session);
}

void InboundConnection::attach(const protocol::wire::Hello& hello) {
  session_->collect_debt(link_->dialler_key(), hello);
  has_a_link_ = !remote_.is_loopback() && link_->stream().socket().local_address().ip != remote_.ip;
  Address caller = link_->dialler_address();
  const Session::Access target(*session_);
  target.note_caller(std::move(caller));
  channel_ = &target->handle_hello(hello);
  channel_->driver = this;
  target.note_hello(clock_now());
  channel_->member.machine = machine_of(remote_);
  target.count_if_departed();
  channel_->handshake =
      std::chrono::ceil<protocol::TargetChannel::Span>(clock_now() - accepted_at_);
  // Less would only blur the order in which peers have been idle.
  channel_->round_trip = std::chrono::floor<Centiseconds>(link_->stream().socket().round_trip());
  admitted_ = !channel_->is_closed() && channel_->state != protocol::TargetChannel::State::refused;
  if (admitted_) target.health().note_opened(lane_, hello, accepted_at_);
  target.note_told(*edition_);
}

void InboundConnection::end_as_stranger() {
  if (stranger_.exchange(false)) context_.cap->stranger_went();
}

// Only a handshake tells an origin of a lane that has come, and sound connections last for ever.
// So one of them is ended: one that has just been given work, which its origin dials again at once.
// A fallback is dialled again only while the fabric is in doubt, so ending that is not enough.
bool InboundConnection::must_bring_news() {
  const lanes::Credentials& current = context_.editions.current();
  if (edition_ == &current || channel_->hello.stream != 0 || link_->unread_bytes() == 0)
    return false;
  const lanes::Identity& self = edition_->identity;
  const bool fallback = self.address.lanes[self.place_of(lane_)].fallback;
  bringing_news_ = fallback ? !access().was_told(current) : access().note_told(current);
  edition_ = &current;
  return bringing_news_;
}

bool InboundConnection::has_lost_origin(Instant now) {
  const lanes::Socket& socket = link_->stream().socket();
  const bool watched = session_->is_watched(now);
  if (watched != watch_.is_on()) watched ? watch_.start(socket, now) : watch_.stop(socket);
  if (!watch_.finds_it_gone(socket, now)) return false;
  socket.abort_on_close(true);
  return true;
}

void InboundConnection::refuse(std::string_view reason) {
  context_.news.tell({.event = LaneEvent::refused, .lane = lane_, .inbound = true, .peer = remote_},
                     reason);
  context_.roster.count(&Counters::connections_refused);
}

// Each fenced put takes a read of its own, though one packet has brought a whole train of short
// ones. Those reads make no system call, and one acknowledgement will do for them all.
InboundConnection::Step InboundConnection::read_what_is_in_hand(Turn& turn) {
  for (;;) {
    woken_ = false;
    const Step got = read(turn);
    if (got != Step::all || !link_->keeps_unread_bytes() || turn.bulk_bytes > 0 ||
        turn.bytes >= lanes::kMaxChunkBytes || mover_)
      return got;
    turn.moved_bytes = true;
  }
}

InboundConnection::Step InboundConnection::read(Turn& turn) {
  std::span<const MutableBytes> slices;
  Duration expires{};
  bool is_payload = false;
  {
    const auto target = access();
    target->set_short_of_memory(session_->budget().is_short_for_answers());
    slices = target->begin_read(*channel_, clock_now());
    expires = target->read_expires(*channel_);
    is_payload = channel_->payload_slices > 0;
    note_channel(target);
  }
  if (slices.empty()) return Step::unwanted;
  const std::size_t wanted = total_size(slices);
  const std::size_t count = link_->read(slices, expires);
  // Not under the lock, which another lane may hold in another region's slow page.
  channel_->pins.release();
  turn.bytes += count;
  const Instant now = clock_now();
  // A block may come a piece to a bundle, as on a fallback that is new to it. Among small work on a
  // full thread, it would wait for everyone's batches after every few pieces.
  const bool is_piecemeal =
      is_payload && turn.bytes >= kLongCopyBytes && waited(now) >= protocol::kSlowestTick;
  if (wanted >= kLongCopyBytes || is_piecemeal) turn.bulk_bytes += count;

  untold_ = Untold::read;
  untold_bytes_ = static_cast<std::uint32_t>(count);
  const auto target = access();
  end_read(target, now);
  if (channel_->is_waiting()) return Step::unwanted;
  // A read that expired has left bytes in the link, of which its socket will not tell.
  if (count < wanted && expires != Duration::max() && os::boot_time() >= expires) return Step::all;
  if (count == 0) return Step::nothing;
  return count == wanted ? Step::all : Step::some;
}

void InboundConnection::resume() {
  if (untold_ == Untold::nothing) return;
  const auto target = access();
  const Untold untold = std::exchange(untold_, Untold::nothing);
  if (untold == Untold::read) end_read(target, clock_now());
  if (untold == Untold::copy) target->end_copy(*channel_);
  if (untold == Untold::write) target->end_write(*channel_, untold_bytes_, clock_now());
}

void InboundConnection::end_read(const Session::Access& target, Instant now) {
  const std::size_t count = untold_bytes_;
  untold_ = Untold::nothing;
  if (link_->take_activity()) protocol::Target::handle_activity(*channel_, now);
  target->end_read(*channel_, count, now);
  if (link_->take_fault()) target->handle_missing_memory(*channel_);
  if (target->keeps_to_one_lane()) target.health().excuse_closed_lanes();
  target.health().note_received(lane_, count, now);
  note_channel(target);
}

void InboundConnection::note_channel(const Session::Access& target) {
  owes_ = channel_->has_something_to_say();
  parked_until_ = channel_->parked_until;
  awaited_bytes_ = channel_->awaited_bytes;
  // A thread or a core that has others to serve loses nothing by waiting, and keeps its caches.
  // But where there are extra streams, the origin counts on it.
  const Survey survey = IoThread::survey();
  const bool has_time = !survey.starved && survey.own_load < kSharedThreadLoad;
  parked_bytes_ = channel_->parked_bytes();
  const bool among_streams = parked_bytes_ > 0 && target->extra_streams() > 0;
  if (!has_time && !among_streams) parked_bytes_ = 0;
  is_next_ = among_streams && has_time && !channel_->queued;
}

void InboundConnection::fill_replies(std::span<protocol::Copy> copies) {
  std::size_t served_bytes = 0;
  for (std::size_t at = 0; at < copies.size(); ++at) {
    const std::size_t ahead = at + lanes::pages_ahead(copies[at].from.size());
    const Bytes later = ahead < copies.size() ? copies[ahead].from : Bytes();
    protocol::Copy& copy = copies[at];
    copy.faulted =
        !os::try_access(copy.from, [&] { lanes::copy_cold_page(copy.from, copy.to, later); });
    if (!copy.faulted) served_bytes += copy.from.size();
  }
  context_.news.count_served(lane_, served_bytes);
  channel_->pins.release();
  untold_ = Untold::copy;
}

// False if the channel is closed.
bool InboundConnection::write(Turn& turn) {
  if (channel_->asked_bytes() >= kLongCopyBytes) turn.bulk_bytes += channel_->asked_bytes();
  Bytes from;
  std::size_t capacity = 0;
  bool welcomes = false;
  for (std::span<protocol::Copy> copies;; fill_replies(copies)) {
    const auto target = access();
    if (std::exchange(untold_, Untold::nothing) == Untold::copy) target->end_copy(*channel_);
    copies = target->begin_copy(*channel_);
    if (!copies.empty()) continue;
    target->set_room(room_for_each(IoThread::survey().waiting_alike(), context_.cap->count()));
    target->set_spare_threads(
        protocol::TargetLag::encode(spare_threads(), IoThread::survey().own_lag));
    target->set_thread_load(thread_load());
    target->set_crowded(context_.cap->is_crowded());
    welcomes = channel_->state == protocol::TargetChannel::State::greeted;
    from = target->begin_write(*channel_, clock_now());
    if (channel_->is_closed()) return false;
    capacity = channel_->output.capacity();
    break;
  }
  blocked_ = false;
  if (from.empty()) return true;
  if (std::exchange(marked_, channel_->priority) != channel_->priority)
    link_->stream().socket().mark(context_.dscp.of(marked_));
  // Work that came with the hello is about to be acknowledged, and one packet will do for both.
  const bool is_followed = welcomes && link_->keeps_unread_bytes();
  const std::size_t count = link_->write({&from, 1}, {.is_followed = is_followed});
  turn.bytes += count;
  blocked_ = count < from.size();
  // A peer that reads is served however little room there is. One that does not loses this lane.
  const bool is_charged = charge_for_output(capacity);
  if (blocked_ && !is_charged) return false;
  untold_ = Untold::write;
  untold_bytes_ = static_cast<std::uint32_t>(count);
  resume();
  if (blocked_ || capacity <= kUnchargedBytes) return true;
  if (!is_charged || session_->budget().is_short_for_answers()) trim_channel();
  return true;
}

// False if the node, or this peer, has no room for that.
bool InboundConnection::charge_for_output(std::size_t capacity) {
  const std::size_t due = capacity <= kUnchargedBytes ? 0 : capacity;
  if (due > charged_bytes_ && !session_->budget().borrow_for_answers(due - charged_bytes_))
    return false;
  if (due < charged_bytes_) session_->budget().repay_for_answers(charged_bytes_ - due);
  charged_bytes_ = static_cast<std::uint32_t>(due);
  return true;
}

void InboundConnection::trim_channel() {
  const auto target = access();
  target->trim(*channel_);
  charge_for_output(channel_->output.capacity());
}

void InboundConnection::detach() {
  end_as_stranger();
  if (link_->damaged() && !end_counted_) {
    const bool known = link_->admitted();
    if (known || link_->vouched_for()) {
      report_damage({.lane = lane_, .inbound = true, .peer = known ? link_->peer_name() : remote_});
    } else {
      // Anybody can send a wrong checksum, and must not get the hardware blamed for it.
      refuse("its handshake was damaged on its way, or made up by a stranger");
      context_.roster.count(&Counters::damaged_connections);
    }
  }
  end_counted_ = true;
  if (channel_ == nullptr) {
    if (ran_out_of_memory()) refuse(kOutOfMemory);
    return;
  }
  {
    const Session::Access target(*session_);
    const Instant now = clock_now();
    // Whatever befalls an extra stream is no news of its lane: nothing would take it back.
    if (admitted_ && channel_->hello.stream == 0) {
      if (ran_out_of_memory()) target.health().note_broken(lane_, kOutOfMemory);
      if (mover_ && !mover_->failure().empty())
        target.health().note_broken(lane_, mover_->failure());
      if (is_cut_off()) target.health().note_broken(lane_, kCutOff);
      const bool by_us = channel_->is_closed() || bringing_news_ || (mover_ && !mover_->is_sound());
      target.health().note_closed(lane_, channel_->hello, by_us, now);
    }
    STILE_CHECK(!channel_->reading || ran_out_of_memory());
    target->handle_closed(*std::exchange(channel_, nullptr), now);
    target.note_hangup(now);
    if (target->holds_much()) target.watch_origin(now);
    if (admitted_) target.note_who_hung_up(/*is_origin=*/link_->was_hung_up_on());
    target.count_if_departed();
  }
  charge_for_output(0);
  session_.reset();
  context_.sweeper->handle_departure();
  context_.cap->closed();
}

void InboundConnection::trim() {
  if (channel_ == nullptr) return;
  trim_channel();
  const bool in_mid_stream = link_->is_in_mid_stream();
  // Not access(): this turn is over, so this connection needs waking like the others.
  const Session::Access target(*session_);
  if (in_mid_stream || target->holds_much()) target.watch_origin(clock_now());
}

}  // namespace stile::node
