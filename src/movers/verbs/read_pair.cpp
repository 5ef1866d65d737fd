#include "movers/verbs/read_pair.hpp"

#include <sodium.h>

#include "lanes/rdma/connecting.hpp"

namespace stile::movers::verbs {

namespace rdma = lanes::rdma;

// A number that is used again starts elsewhere in the sequence, so old packets do not fit in.
ReadPair::ReadPair(rdma::Device& device, const rdma::Attachment& at)
    : device_(device), at_(at), first_packet_(randombytes_uniform(1U << 24U)) {}

ReadPair::~ReadPair() {
  if (queue_) device_.silence(*queue_);
}

// Only the last of a wave is signalled. With `sq_sig_all`, mlx5 would deliver short reads by
// memcpy.
std::unique_ptr<ReadPair> ReadPair::make(rdma::Device& device, const rdma::Attachment& at,
                                         rdma::CompletionListener& listener) {
  auto made = std::make_unique<ReadPair>(device, at);
  made->queue_ = device.make_queue(kDepth, listener);
  if (!made->queue_) return nullptr;
  ibv_qp_init_attr wanted{.send_cq = made->queue_.get(),
                          .recv_cq = made->queue_.get(),
                          .cap = {.max_send_wr = kDepth, .max_send_sge = 1},
                          .qp_type = IBV_QPT_RC};
  made->pair_.reset(rdma::verbs().create_qp(device.domain(), &wanted));
  ibv_qp_attr state{
      .qp_state = IBV_QPS_INIT, .qp_access_flags = IBV_ACCESS_REMOTE_READ, .port_num = at.port};
  constexpr int kSet = IBV_QP_STATE | IBV_QP_PKEY_INDEX | IBV_QP_PORT | IBV_QP_ACCESS_FLAGS;
  if (!made->pair_ || rdma::verbs().modify_qp(made->pair_.get(), &state, kSet) != 0 ||
      ibv_req_notify_cq(made->queue_.get(), /*solicited_only=*/0) != 0) {
    return nullptr;
  }
  return made;
}

lanes::LinkParameters ReadPair::parameters() const {
  return rdma::parameters_of(*pair_, at_, first_packet_, device_.most_reads());
}

// An answer that was delayed may land until the reader's retries end, which must be well within a
// lease's term. These take 4 µs times 2^13, seven times: a quarter of a second.
bool ReadPair::connect(const lanes::LinkParameters& peers) {
  constexpr std::uint8_t kTimeout = 13;
  return rdma::share_a_link_layer(at_, peers) &&
         rdma::connect(*pair_, at_, first_packet_, peers, {kTimeout, device_.most_reads()}) == 0;
}

bool ReadPair::post(ibv_send_wr& first) {
  ibv_send_wr* refused = nullptr;
  return ibv_post_send(pair_.get(), &first, &refused) == 0;
}

int ReadPair::poll(std::span<ibv_wc> into) {
  if (ibv_req_notify_cq(queue_.get(), /*solicited_only=*/0) != 0) return -1;
  return ibv_poll_cq(queue_.get(), static_cast<int>(into.size()), into.data());
}

}  // namespace stile::movers::verbs
