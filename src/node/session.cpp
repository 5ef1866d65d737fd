#include "node/session.hpp"

#include "node/inbound_connection.hpp"

namespace stile::node {

Session::Session(Context& context, protocol::SessionId id, const SocketAddress& peer)
    : scheduler_(context.scheduler),
      id_(id),
      peer_(peer),
      staging_(*context.staging, peer),
      target_({context.incarnation, *context.regions, staging_, *this}, id, context.tuning),
      health_(context.news, context.ports.states()->ports, peer) {}

Session::Access::Access(Session& session, const protocol::TargetChannel* running, bool* woken)
    : session_(session), running_(running), woken_(woken) {
  session_.mutex_.lock();
}

Session::Access::~Access() {
  if (unwinding_) session_.target_.abandon();
  bool queued = false;
  while (protocol::TargetChannel* channel = session_.target_.poll_wakeup()) {
    if (channel == running_) {
      *woken_ = true;
    } else {
      session_.scheduler_.enqueue(*static_cast<InboundConnection*>(channel->driver));
      queued = true;
    }
  }
  session_.mutex_.unlock();
  if (queued) session_.scheduler_.notify();
}

bool Session::has_unread_bytes(const protocol::TargetChannel& channel) {
  return static_cast<const InboundConnection*>(channel.driver)->has_unread_bytes();
}

Instant Session::last_hangup() const {
  const std::lock_guard lock(mutex_);
  return last_hangup_;
}

Counters Session::counters() const {
  const std::lock_guard lock(mutex_);
  return target_.counters();
}

OriginSnapshot Session::describe() const {
  OriginSnapshot snapshot{.id = raw(id_), .peer = peer_};
  const std::lock_guard lock(mutex_);
  target_.describe(snapshot);
  health_.describe(snapshot);
  return snapshot;
}

}  // namespace stile::node
