#include "node/outbound/outbound_connection.hpp"

#include <utility>

#include "lanes/streaming_copier.hpp"
#include "node/movers/mover_driver.hpp"
#include "values/check.hpp"

namespace stile::node {
namespace {

LaneReply reply_in(const lanes::Link& failed) {
  const Errc code = failed.failure()->code();
  if (code == Errc::access_denied) return LaneReply::denial;
  if (failed.met_outdated()) return LaneReply::outdated;
  if (code != Errc::system || failed.was_refused()) return LaneReply::refusal;
  return failed.was_hung_up_on() ? LaneReply::hang_up : LaneReply::none;
}

}  // namespace

Connection::Turn OutboundConnection::take_turn(std::uint32_t events) {
  Turn turn;
  if (const Step step = establish(events, turn); step != Step::all)
    return {.over = step == Step::closed};
  const Instant until = clock_now() + kLongTurn;
  for (int round = 0; round < kRoundsPerTurn; ++round) {
    woken_ = false;
    MutableBytes for_replies;
    const Step wrote = write(turn, for_replies);
    // A read that finds nothing can condemn a lane, so it must not overlook a pull that has ended.
    if (mover_ && mover_->awaits_thread() && for_replies.empty() && !pull(turn))
      return {.over = true};
    // Most of a train's streams bring no acknowledgement, and looking takes the lock twice.
    const bool quiet = events == 0 && sound_ && link_->unread_bytes() == 0;
    const Step got = wrote == Step::closed ? wrote
                     : quiet               ? Step::nothing
                                           : read(turn, for_replies);
    if (got == Step::closed || link_->failure()) return {.over = true};
    if (mover_ && !pull(turn)) return {.over = true};
    turn.moved_bytes |= wrote != Step::nothing || got != Step::nothing;
    turn.again = wrote == Step::all || got == Step::all || woken_;
    if (!turn.again || turn.bulk_bytes > 0 || clock_now() >= until) break;
  }
  if (mover_ && turn.move == Move::stay)
    turn.move = mover_->gathering().end_turn(turn.bulk_bytes > 0, turn.extra);
  if (turn.must_knock) knock_at_fallbacks();
  turn.interest = {.readable = true, .writable = blocked_ || connecting_};
  return turn;
}

OutboundConnection::Step OutboundConnection::write(Turn& turn, MutableBytes& for_replies) {
  std::span<const Bytes> slices;
  protocol::Rate rate = protocol::kFastestLane;
  const Priority priority = endpoint_->priority();
  if (std::exchange(marked_, priority) != priority)
    link_->stream().socket().mark(context_.dscp.of(priority));
  {
    const auto origin = access();
    channel_.priority = priority;
    if (channel_.invited || !origin->has_backlog()) origin.top_up();
    origin->set_spare_threads(spare_threads());
    // More streams would only gather on the same thread.
    origin->set_thread_load(mover_ && mover_->gathering().only_lends() ? 0 : thread_load());
    turn.extra = channel_.is_extra();
    turn.train = origin->open_bytes() > 2 * context_.tuning.opening_bytes;
    turn.in_handshake = !channel_.is_up();
    if (channel_.is_closed()) return Step::closed;
    moved_ = has_moved(origin);
    if (moved_) return Step::closed;
    const Instant now = clock_now();
    if (const auto wait = waited(now); wait != channel_.own_wait) channel_.own_wait = wait;
    if (link_->take_release()) channel_.excuse_lag(now);
    if (channel_.state == protocol::OriginChannel::State::dialling) greet_with_work(origin, now);
    if (link_->may_write()) slices = origin->begin_write(channel_, now);
    if (channel_.route != 0) rate = origin->rate(channel_);
    sound_ = channel_.is_up() && !channel_.is_suspect();
    if (slices.empty()) for_replies = room_for_replies(origin);
  }
  blocked_ = false;
  if (slices.empty()) return Step::nothing;

  const std::size_t offered = total_size(slices);
  // A caller that changes a buffer too soon breaks its header, and would every time.
  const lanes::Handling handling{.snapshot = channel_.output.is_retransmission()};
  const std::size_t count = bursts_.write(*link_, slices, handling, rate,
                                          context_.trains.load(std::memory_order_relaxed));
  turn.bytes += count;
  if (offered >= kLongCopyBytes) turn.bulk_bytes += count;
  blocked_ = count < offered;
  const Instant now = clock_now();
  const auto origin = access();
  origin->end_write(channel_, count, now);
  turn.must_knock |= channel_.is_up() && channel_.route != 0 && origin.is_time_to_knock(now);
  set_urgency(origin.urgency(now));
  for_replies = room_for_replies(origin);
  return !blocked_ && origin->has_more_to_write(channel_) ? Step::all : Step::some;
}

// While many are owed, a read follows each write, and is begun in the same turn of the lock.
MutableBytes OutboundConnection::room_for_replies(const Outbound::Access& origin) {
  if (channel_.flights.reply_bytes() < kLongCopyBytes || channel_.is_suspect()) return {};
  return origin->begin_read(channel_);
}

OutboundConnection::Step OutboundConnection::read(Turn& turn, MutableBytes for_replies) {
  if (!link_->may_read()) return Step::nothing;
  MutableBytes into = for_replies;
  bool pulling = !into.empty();
  if (!pulling) {
    const auto origin = access();
    into = origin->begin_read(channel_);
    pulling = channel_.flights.reply_bytes() >= kLongCopyBytes;
  }
  const std::size_t count = link_->read({&into, 1});
  turn.bytes += count;
  if (pulling) turn.bulk_bytes += count;
  const Instant now = clock_now();
  const bool active = link_->take_activity() && !link_->failure();
  {
    const auto origin = access();
    if (!channel_.is_up()) channel_.takes_lists = (link_->features() & lanes::kPageLists) != 0;
    if (active && count == 0) origin->handle_activity(channel_, now);
    origin->end_read(channel_, count, now);
    if (has_a_link_ && count > 0) {
      const protocol::Waker waker{wake_task, static_cast<Task*>(endpoint_.get())};
      origin->handle_replies({&context_.credits, waker}, channel_, count, marked_, now);
      if (channel_.copies.empty()) origin->follow_gets(marked_, now);
    }
    set_urgency(origin.urgency(now));
    origin.note_read(channel_);
  }
  while (!channel_.copies.empty()) land_replies();
  if (count == 0) return Step::nothing;
  return count == into.size() ? Step::all : Step::some;
}

void OutboundConnection::land_replies() {
  {
    lanes::StreamingCopier copier;
    const std::span<const protocol::Copy> copies(channel_.copies);
    for (std::size_t at = 0; at < copies.size(); ++at) {
      if (const std::size_t later = at + lanes::StreamingCopier::kPlacesAhead;
          later < copies.size())
        lanes::StreamingCopier::prefetch({copies[later].to, copies[later].from.size()});
      copier.copy(copies[at].from, copies[at].to);
    }
  }
  const auto origin = access();
  const Instant now = clock_now();
  origin->end_copy(channel_, now);
  origin->follow_gets(marked_, now);
  origin.note_read(channel_);
}

void OutboundConnection::detach() {
  context_.cap->release(claim_);
  if (link_ && link_->damaged()) {
    if (link_->admitted()) {
      report_damage({.lane = link_->stream().path().lane, .peer = link_->peer_name()});
    } else {
      // Anybody who has the port can send a wrong checksum.
      context_.roster.count(&Counters::damaged_connections);
    }
  }
  const Outbound::Access origin(*endpoint_);
  if (channel_.is_extra() || channel_.dial.is_renewal()) {
    // Its end is no news of its lane.
  } else if (ran_out_of_memory()) {
    origin.note_lane_error(channel_.lane, kOutOfMemory);
  } else if (is_cut_off()) {
    origin.note_lane_error(channel_.lane, kCutOff, LaneReply::none);
  } else if (mover_ && !mover_->failure().empty()) {
    origin.note_lane_error(channel_.lane, mover_->failure(), LaneReply::hang_up);
  } else if (link_ && link_->failure()) {
    origin.note_lane_error(channel_.lane, link_->failure()->message(), reply_in(*link_));
    if (link_->was_refused() && !channel_.is_closed() && !has_moved(origin))
      origin.note_refusal(channel_.lane);
    // Even a refusal has come back by the right card.
    if (on_trial_) origin.partners().note_heard(raw(channel_.lane));
  }
  const Instant now = clock_now();
  if (mover_ && origin->is_waiting() && !origin->is_resetting() && !channel_.is_extra())
    mover_->back_off(now);
  if (!moved_) origin.note_closing(channel_, now);
  STILE_CHECK(channel_.in_use.oldest() == protocol::Sequence::none || ran_out_of_memory());
  origin->handle_closed(channel_, now);
}

void OutboundConnection::trim() {
  const auto origin = access();
  protocol::Origin::trim(channel_);
}

}  // namespace stile::node
