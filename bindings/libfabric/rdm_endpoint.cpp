#include "rdm_endpoint.hpp"

#include <rdma/fi_cm.h>
#include <rdma/fi_collective.h>
#include <rdma/fi_tagged.h>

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
  peers_.wind_up();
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
  if (!enabled_) return enable();
  // Enabling again is how libfabric goes on after an error, and reset() is how Stile does.
  return peers_.recover() ? FI_SUCCESS : -FI_EAVAIL;
}

int RdmEndpoint::enable() {
  if (initiates_ && !vector_) return -FI_ENOAV;
  if (initiates_ && !audience_.queue && !audience_.reads && !audience_.writes) return -FI_ENOCQ;
  enabled_ = true;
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
  const tl::expected<Peer*, int> peer =
      peers_.find(*vector_, request.peer, (request.flags & FI_FENCE) != 0);
  if (!peer) return peer;
  if (!(*peer)->has_room()) domain_->progress().collect();
  if (!(*peer)->has_room() || (audience_.queue && !audience_.queue->has_room())) {
    return tl::unexpected(-FI_EAGAIN);
  }
  return peer;
}

Operation RdmEndpoint::operation_for(const Request& request) const {
  const bool announce =
      (request.flags & kSilent) == 0 && (!selective_ || (request.flags & FI_COMPLETION) != 0);
  return {.outcome = {Outcome{request.context, request.kind, announce}},
          .fenced = (request.flags & FI_FENCE) != 0,
          .injected = (request.flags & FI_INJECT) != 0};
}

}  // namespace stile::fabric
