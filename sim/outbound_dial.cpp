// How a connection of an origin's gets its descriptor, connects and ends.
#include <algorithm>
#include <utility>

#include "sim/outbound.hpp"

namespace stile::sim {

using protocol::raw;

bool OriginNode::Outbound::may_dial() {
  if (!channel_.dial.is_queued()) {
    node_.deadline_checker_.dialled(node_.now() - std::min(called_at_, node_.now()));
    if (node_.descriptors() == nullptr) {
      node_.attempt([&] { origin_.handle_claim(channel_, true, node_.now()); });
      node_.follow_up();
      return true;
    }
    called_at_ = kNever;
  }
  Descriptors& descriptors = *node_.descriptors();
  is_turned_down_ = channel_.dial.need() == protocol::Dial::Need::optional &&
                    !channel_.dial.is_queued() && !descriptors.has_some_to_spare();
  if (is_turned_down_) return false;
  has_descriptor_ = origin_.may_claim(channel_) && descriptors.claim(*this);
  node_.heed_cache();
  node_.attempt([&] { origin_.handle_claim(channel_, has_descriptor_, node_.now()); });
  node_.follow_up();
  return has_descriptor_;
}

void OriginNode::Outbound::dial() {
  trace("dials{}", channel_.dial.is_renewal() ? ", to renew its lease" : "");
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

void OriginNode::Outbound::note_connected() {
  trace("has connected");
  node_.deadline_checker_.greeted();
  const Duration round_trip = 2 * world_.scenario.latencies[socket_->lane()];
  node_.attempt([&] { origin_.handle_connected(channel_, node_.now(), round_trip); });
  node_.follow_up();
}

Duration OriginNode::Outbound::close_mover() {
  if (channel_.is_up()) node_.deadline_checker_.dialled(holds_a_question_for());
  if (origin_.is_waiting() && !origin_.is_resetting())
    node_.join_backoffs_.at(socket_->lane()).handle_lost(mover_->joined_at(), node_.now());
  node_.attempt([&] { origin_.handle_broken(channel_, node_.now()); });
  node_.follow_up();
  socket_->close();
  hung_up_ = true;
  return mover_->close();
}

void OriginNode::Outbound::detach() {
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

}  // namespace stile::sim
