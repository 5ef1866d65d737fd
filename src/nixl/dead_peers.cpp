#include "nixl/dead_peers.hpp"

#include <fmt/core.h>

#include "nixl/messages.hpp"
#include "values/text.hpp"

namespace stile::nixl {

// A peer that has no room for the notification has answered.
bool DeadPeers::Probe::is_unanswered() const {
  const TransferState state = transfer.state();
  return state == TransferState::moving || state == TransferState::retrying;
}

DeadPeers::DeadPeers(const std::string& sender, Transfers& transfers)
    : notification_(MessageWriter(sender).bytes()), transfers_(&transfers) {}

void DeadPeers::add(const Peer& peer) {
  const std::lock_guard lock(mutex_);
  std::erase_if(probes_, [](const auto& each) { return !each.second.is_unanswered(); });
  if (!peer.removed && !probes_.contains(peer.address.incarnation)) probe(peer);
}

Status DeadPeers::check(const Peer& peer) {
  const std::lock_guard lock(mutex_);
  const auto found = probes_.find(peer.address.incarnation);
  if (found == probes_.end()) return {};
  if (!found->second.is_unanswered()) {
    probes_.erase(found);
    return {};
  }
  if (Clock::now() - found->second.sent_at > kProbeLasts / 2) probe(peer);
  return fail(Errc::peer_failed,
              fmt::format("agent {} has been silent since an earlier transfer failed, so nothing "
                          "was read; reads work again as soon as it answers",
                          values::quote(peer.name)));
}

void DeadPeers::forget(const Peer& peer) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = probes_.extract(peer.address.incarnation))
    entry.mapped().transfer.cancel();
}

void DeadPeers::drop() {
  const std::lock_guard lock(mutex_);
  for (const auto& [incarnation, each] : probes_) each.transfer.cancel();
  probes_.clear();
}

void DeadPeers::close() {
  const std::lock_guard lock(mutex_);
  transfers_ = nullptr;
  probes_.clear();
}

void DeadPeers::probe(const Peer& peer) {
  if (transfers_ == nullptr) return;
  const TransferOptions options{.notify = std::as_bytes(std::span(notification_)),
                                .deadline = kProbeLasts};
  const Result<Transfer> sent = transfers_->push(peer.address, {}, {}, options);
  if (!sent) return;
  const Probe fresh{*sent, Clock::now()};
  if (const auto [place, is_first] = probes_.try_emplace(peer.address.incarnation, fresh);
      !is_first)
    std::exchange(place->second, fresh).transfer.cancel();  // Or nothing could end it early.
}

}  // namespace stile::nixl
