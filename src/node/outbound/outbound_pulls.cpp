// How an outbound connection pulls the replies that come as references.
#include "node/movers/mover_driver.hpp"
#include "node/outbound/outbound_connection.hpp"

namespace stile::node {

// False if the connection is over. Only our own calls change the channel's replies and pulls, so
// whether there are any can be seen without the lock.
bool OutboundConnection::pull(Turn& turn) {
  const auto has_waiting = [&] { return channel_.references->replies.next() != nullptr; };
  if (channel_.references && (has_waiting() || channel_.is_pulling())) {
    const auto origin = access();
    mover_->list_pulls(origin, channel_);
    turn.pulls_due = origin->pulls_due(channel_);
  }
  const std::size_t pulled_bytes = mover_->work();
  if (pulled_bytes >= kLongCopyBytes) turn.bulk_bytes += pulled_bytes;
  if (mover_->has_ended_pulls()) {
    const auto origin = access();
    mover_->end_pulls(origin, channel_);
    turn.pulls_due = origin->pulls_due(channel_);
    origin.note_read(channel_);
    turn.moved_bytes = true;
    woken_ |= has_waiting();
  }
  // A socket that is full, or a probe that goes alone, brings a turn of its own when that is over.
  woken_ |= mover_->has_message() && !blocked_ && !channel_.output.is_corked();
  return mover_->is_sound();
}

void OutboundConnection::handle_closing_mover(bool is_stuck) {
  const Outbound::Access origin(*endpoint_);
  origin->handle_broken(channel_, clock_now());
  if (is_stuck) origin->handle_stuck(channel_);
}

}  // namespace stile::node
