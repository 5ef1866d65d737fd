#include "node/drain/leaving.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "node/drain/commitments.hpp"

namespace stile::node {

// From the front to the back, as entries move, so that none is missed.
bool Leaving::has(std::uint64_t process) const {
  const Table* const table = table_;
  if (table == nullptr || process == 0) return false;
  for (const auto& entry : (*table)[process % table->size()]) {
    if (entry == process) return true;
  }
  return false;
}

void Leaving::add(std::uint64_t process) {
  const std::lock_guard lock(adding_);
  if (has(process)) return;
  if (!owned_) owned_ = std::make_unique<Table>();
  Bucket& bucket = (*owned_)[process % owned_->size()];
  for (std::size_t at = bucket.size() - 1; at > 0; --at) bucket[at] = bucket[at - 1].load();
  bucket.front() = process;
  table_ = owned_.get();
  any_ = true;
}

Status Leaving::judge(std::uint64_t process, const Address& peer) const {
  if (AcceptedStep::is_under_way()) return {};
  if (is_self()) return fail(Errc::closed, "this node is draining, and takes no new work");
  if (!has(process) || peer.lanes.empty()) return {};
  return fail(Errc::peer_restarted,
              fmt::format("peer {} is draining or has stopped, so nothing was started; use another "
                          "peer, or get its successor's address and handles",
                          peer.lanes.front().socket.to_string()));
}

bool may_be_for(const Address& peer, std::uint64_t process, const Address& dials) {
  if (process != 0) return process == peer.incarnation;
  return std::ranges::any_of(dials.lanes, [&](const auto& lane) {
    return std::ranges::any_of(peer.lanes,
                               [&](const auto& it) { return it.socket == lane.socket; });
  });
}

}  // namespace stile::node
