#include "rdm_endpoint.hpp"

#include <rdma/fi_cm.h>
#include <rdma/fi_collective.h>
#include <rdma/fi_tagged.h>

#include <algorithm>
#include <functional>

#include "atomics.hpp"
#include "rma.hpp"

namespace stile::fabric {
namespace {

constexpr Unsupported kNo;
fi_ops_ep no_options{sizeof no_options, kNo, kNo, kNo, kNo, kNo, kNo, kNo};
fi_ops_msg no_messages{sizeof no_messages, kNo, kNo, kNo, kNo, kNo, kNo, kNo, kNo, kNo};
fi_ops_tagged no_tags{sizeof no_tags, kNo, kNo, kNo, kNo, kNo, kNo, kNo, kNo, kNo};
fi_ops_collective no_collectives{
    sizeof no_collectives, kNo, kNo, kNo, kNo, kNo, kNo, kNo, kNo, kNo, kNo, kNo};

}  // namespace

int RdmEndpoint::open(Domain& domain, const fi_info& info, fid_ep** out, void* context) {
  if (info.ep_attr->type != FI_EP_RDM || !within(info.tx_attr->op_flags, kOperationFlags)) {
    return -FI_EOPNOTSUPP;
  }
  return create(out, context, domain, info);
}

RdmEndpoint::RdmEndpoint(Domain& domain, const fi_info& info)
    : domain_(domain),
      default_flags_(info.tx_attr->op_flags),
      initiates_((info.caps & (FI_READ | FI_WRITE)) != 0) {
  static fi_ops_cm naming{
      sizeof naming, kNo, kCall<&RdmEndpoint::get_name>, kNo, kNo, kNo, kNo, kNo, kNo, kNo};
  ops = &no_options;
  cm = &naming;
  msg = &no_messages;
  rma = &rma_table;
  tagged = &no_tags;
  atomic = &atomic_table;
  collective = &no_collectives;
}

// libfabric has what is outstanding dropped in silence.
void RdmEndpoint::wind_up() {
  const auto held = domain_->progress().lock();
  domain_->progress().collect();
  for (std::shared_ptr<Peer>& peer : by_index_) {
    if (peer) peer->silence();
  }
  for (std::shared_ptr<Peer>& peer : by_index_) retire(peer);
  if (vector_) vector_->detach(*this);
}

int RdmEndpoint::bind(fid_t other, std::uint64_t flags) {
  const auto held = domain_->progress().lock();
  if (enabled_) return -FI_EOPBADSTATE;
  switch (other->fclass) {
    case FI_CLASS_AV:
      return bind_vector(AddressVector::from(other));
    case FI_CLASS_CQ:
      return bind_queue(Cq::from(other), flags);
    case FI_CLASS_CNTR:
      return bind_counter(Counter::from(other), flags);
    default:
      return -FI_ENOSYS;
  }
}

int RdmEndpoint::bind_vector(AddressVector& vector) {
  if (&vector.domain() != &*domain_) return -FI_EDOMAIN;
  if (vector_) return -FI_EINVAL;
  vector_ = Use(vector);
  vector.attach(*this);
  return FI_SUCCESS;
}

int RdmEndpoint::bind_queue(Cq& queue, std::uint64_t flags) {
  if (&queue.domain() != &*domain_) return -FI_EDOMAIN;
  if (!within(flags, FI_TRANSMIT | FI_RECV | FI_SELECTIVE_COMPLETION)) return -FI_EOPNOTSUPP;
  const bool transmit = (flags & FI_TRANSMIT) != 0;
  const bool receive = (flags & FI_RECV) != 0;
  if ((transmit && audience_.queue) || (receive && receive_queue_)) return -FI_EINVAL;
  if (receive) receive_queue_ = Use(queue);
  if (transmit) {
    audience_.queue = Use(queue);
    selective_ = (flags & FI_SELECTIVE_COMPLETION) != 0;
  }
  return FI_SUCCESS;
}

// There are no messages to count, so FI_SEND and FI_RECV are no lie. A target is not
// told of what lands, so FI_REMOTE_READ and FI_REMOTE_WRITE would be.
int RdmEndpoint::bind_counter(Counter& counter, std::uint64_t flags) {
  if (&counter.domain() != &*domain_) return -FI_EDOMAIN;
  if (!within(flags, FI_READ | FI_WRITE | FI_SEND | FI_RECV)) return -FI_EOPNOTSUPP;
  const bool reads = (flags & FI_READ) != 0;
  const bool writes = (flags & FI_WRITE) != 0;
  if ((reads && audience_.reads) || (writes && audience_.writes)) return -FI_EINVAL;
  if (reads) audience_.reads = Use(counter);
  if (writes) audience_.writes = Use(counter);
  return FI_SUCCESS;
}

int RdmEndpoint::control(int command, void* /*argument*/) {
  if (command != FI_ENABLE) return -FI_ENOSYS;
  const auto held = domain_->progress().lock();
  return enabled_ ? recover() : enable();
}

int RdmEndpoint::enable() {
  if (initiates_ && !vector_) return -FI_ENOAV;
  if (initiates_ && !audience_.queue && !audience_.reads && !audience_.writes) return -FI_ENOCQ;
  enabled_ = true;
  return FI_SUCCESS;
}

// Enabling again is how libfabric goes on after an error, and reset() is how Stile does. An
// error sticks so that no signal can follow a loss that the application has not seen. So
// every error must have been read, and a peer whose failure is still on its way stays stuck.
int RdmEndpoint::recover() {
  const auto has_more_errors = [](const std::shared_ptr<Peer>& peer) {
    return peer && peer->failed() && peer->outstanding() > 0;
  };
  if (audience_.has_unread_error() || std::ranges::any_of(by_index_, has_more_errors)) {
    return -FI_EAVAIL;
  }
  unseen_failures_.clear();
  for (const std::shared_ptr<Peer>& peer : by_index_) {
    if (peer && peer->failed()) peer->reset();
  }
  return FI_SUCCESS;
}

int RdmEndpoint::get_name(void* into, std::size_t* room) {
  return copy_out(&domain_->name(), sizeof(Name), into, room);
}

tl::expected<Peer*, int> RdmEndpoint::admit(const Request& request) {
  if (!enabled_) return tl::unexpected(-FI_EOPBADSTATE);
  if (!initiates_ || !within(request.flags, kOperationFlags | kSilent)) {
    return tl::unexpected(-FI_EOPNOTSUPP);
  }
  if (!unseen_failures_.empty() && !audience_.has_unread_error()) unseen_failures_.clear();
  const Address* const address = vector_->find(request.peer);
  if (address == nullptr) return tl::unexpected(-FI_EINVAL);
  if (request.peer >= by_index_.size()) by_index_.resize(request.peer + 1);
  std::shared_ptr<Peer>& peer = by_index_[request.peer];
  if (!peer) peer = find_or_make(*address);
  if (!peer) return tl::unexpected(-FI_EAGAIN);

  if (!peer->has_room()) domain_->progress().collect();
  if (!peer->has_room() || (audience_.queue && !audience_.queue->has_room())) {
    return tl::unexpected(-FI_EAGAIN);
  }
  peer->go_by(*address);
  return peer.get();
}

Operation RdmEndpoint::operation_for(const Request& request) const {
  const bool announce =
      (request.flags & kSilent) == 0 && (!selective_ || (request.flags & FI_COMPLETION) != 0);
  return {.outcome = {Outcome{request.context, request.kind, announce}},
          .fenced = (request.flags & FI_FENCE) != 0,
          .injected = (request.flags & FI_INJECT) != 0};
}

/// Null if it must wait. An address may show that several peers are one node. No fence can order
/// the work of two of Stile's endpoints, so all but one must first have finished theirs.
std::shared_ptr<Peer> RdmEndpoint::find_or_make(const Address& address) {
  std::vector<std::shared_ptr<Peer>> known = find_all(address);
  if (known.empty()) known.push_back(std::make_shared<Peer>(*domain_, address, audience_));
  if (known.size() > 1) {
    domain_->progress().collect();
    std::ranges::sort(known, std::greater(), &Peer::outstanding);
    if (known[1]->outstanding() > 0) return nullptr;
  }
  for (std::size_t at = 1; at < known.size(); ++at) merge(known[at], known.front());
  add_spelling(known.front(), address);
  return known.front();
}

std::vector<std::shared_ptr<Peer>> RdmEndpoint::find_all(const Address& address) const {
  std::vector<std::shared_ptr<Peer>> found;
  for (const auto& [socket, fallback] : address.lanes) {
    for (auto [at, end] = by_lane_.equal_range({socket.ip, socket.port}); at != end; ++at) {
      std::shared_ptr<Peer> peer = at->second.lock();
      if (!peer || std::ranges::find(found, peer) != found.end()) continue;
      if (peer->spellings().match(address)) found.push_back(std::move(peer));
    }
  }
  return found;
}

void RdmEndpoint::add_spelling(const std::shared_ptr<Peer>& peer, const Address& address) {
  if (peer->spellings().has(address)) return;
  for (const auto& [socket, fallback] : address.lanes) {
    by_lane_.emplace(LaneKey{socket.ip, socket.port}, peer);
  }
  peer->add_spelling(address);
  // Removing a peer and inserting it again must not let a signal pass an error either.
  const auto is_this_node = [&](const Spellings& other) { return other.match(address); };
  if (std::ranges::any_of(unseen_failures_, is_this_node)) peer->inherit_failure();
}

/// If this throws, no index has changed hands.
void RdmEndpoint::merge(const std::shared_ptr<Peer>& other, const std::shared_ptr<Peer>& into) {
  for (const Address& address : other->spellings()) add_spelling(into, address);
  other->retire();
  if (other->failed()) into->inherit_failure();
  std::ranges::replace(by_index_, other, into);
}

void RdmEndpoint::forget(fi_addr_t index) {
  if (index >= by_index_.size()) return;
  if (!audience_.has_unread_error()) unseen_failures_.clear();
  retire(by_index_[index]);
}

/// Empties an index. If this throws, it has not.
void RdmEndpoint::retire(std::shared_ptr<Peer>& peer) {
  if (peer.use_count() != 1) return peer.reset();
  Spellings spellings = peer->spellings();
  if (unseen_failures_.size() == unseen_failures_.capacity()) {
    unseen_failures_.reserve(2 * unseen_failures_.size() + 1);
  }
  peer->retire();
  const bool unseen = peer->failed() && audience_.has_unread_error();
  peer.reset();
  for (const Address& address : spellings) {
    for (const auto& [socket, fallback] : address.lanes) {
      for (auto [at, end] = by_lane_.equal_range({socket.ip, socket.port}); at != end;) {
        at = at->second.expired() ? by_lane_.erase(at) : std::next(at);
      }
    }
  }
  if (unseen) unseen_failures_.push_back(std::move(spellings));
}

}  // namespace stile::fabric
