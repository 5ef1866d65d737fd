// How an inbound connection pulls the puts that come as references.
#include "node/inbound/inbound_connection.hpp"
#include "node/movers/mover_driver.hpp"

namespace stile::node {

protocol::Lender* InboundConnection::lender() const {
  return mover_.get();
}

bool InboundConnection::has_ended_pulls() const {
  return mover_ && mover_->awaits_thread();
}

// False if the connection is over. Only our own calls change the channel's references, so whether
// there are any can be seen without the lock.
bool InboundConnection::pull(Turn& turn) {
  const auto has_waiting = [&] { return channel_->references->waiting.next() != nullptr; };
  if (channel_->references && (has_waiting() || !channel_->references->pulls.empty())) {
    const auto target = access();
    mover_->list_pulls(target, *channel_);
    turn.pulls_due = channel_->pulls_due();
    note_channel(target);
  }
  const std::size_t pulled_bytes = mover_->work();
  if (pulled_bytes >= kLongCopyBytes) turn.bulk_bytes += pulled_bytes;
  const bool has_pulled = mover_->has_ended_pulls();
  if (has_pulled) {
    const auto target = access();
    mover_->end_pulls(target, *channel_);
    target.health().note_received(lane_, pulled_bytes, clock_now());
    turn.pulls_due = channel_->pulls_due();
    note_channel(target);
    turn.moved_bytes = true;
    woken_ |= has_waiting();
  }
  owes_ |= mover_->has_message();
  const auto next =
      channel_->references ? channel_->references->waiting.next_run() : ReadAhead::Run();
  // Its answers go first. And a core that is wanted loses nothing by waiting, and keeps its cache.
  if (mover_->would_read_ahead(next) && !has_pulled && !blocked_ && !IoThread::survey().starved) {
    woken_ |= owes_;
    if (!owes_) turn.bulk_bytes += mover_->read_ahead(next);
  }
  return mover_->is_sound();
}

void InboundConnection::handle_closing_mover(bool is_stuck) {
  const Session::Access target(*session_);
  target->handle_broken(*channel_);
  if (is_stuck) target->handle_stuck(*channel_, clock_now());
}

}  // namespace stile::node
