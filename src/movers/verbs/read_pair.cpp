#include "movers/verbs/read_pair.hpp"

#include <fmt/core.h>
#include <sodium.h>

#include <tuple>

#include "lanes/rdma/connecting.hpp"
#include "lanes/socket.hpp"

namespace stile::movers::verbs {

namespace rdma = lanes::rdma;

// A number that is used again starts elsewhere in the sequence, so old packets do not fit in.
ReadPair::ReadPair(const Card& card, const rdma::Attachment& at)
    : card_(card), at_(at), first_packet_(randombytes_uniform(1U << 24U)) {}

ReadPair::~ReadPair() {
  if (queue_) card_.device().silence(*queue_);
}

Result<std::unique_ptr<ReadPair>> ReadPair::make(const Card& card, const rdma::Attachment& at,
                                                 rdma::CompletionListener& listener) {
  auto made = std::make_unique<ReadPair>(card, at);
  if (const Status created = made->create(card.device().domain(), listener); !created)
    return tl::unexpected(created.error());
  return made;
}

Result<std::unique_ptr<ReadPair>> ReadPair::make_loop(const Card& card, const rdma::Attachment& at,
                                                      rdma::CompletionListener& listener) {
  auto made = std::make_unique<ReadPair>(card, at);
  Status ready = made->create(card.flush_domain(), listener);
  if (ready) ready = made->connect(made->parameters());
  if (!ready) return tl::unexpected(ready.error());
  return made;
}

// Only the last of a wave is signalled. With `sq_sig_all`, mlx5 would deliver short reads by
// memcpy, which faults on a GPU's address.
Status ReadPair::create(ibv_pd* domain, rdma::CompletionListener& listener) {
  const std::string attempt = fmt::format("make a queue pair on {}", card_.device().name());
  queue_ = card_.device().make_queue(kDepth, listener);
  if (!queue_) return lanes::system_failure(attempt);
  ibv_qp_init_attr wanted{.send_cq = queue_.get(),
                          .recv_cq = queue_.get(),
                          .cap = {.max_send_wr = kDepth, .max_send_sge = 1},
                          .qp_type = IBV_QPT_RC};
  pair_.reset(rdma::verbs().create_qp(domain, &wanted));
  if (!pair_) return lanes::system_failure(attempt);
  ibv_qp_attr state{
      .qp_state = IBV_QPS_INIT, .qp_access_flags = IBV_ACCESS_REMOTE_READ, .port_num = at_.port};
  constexpr int kSet = IBV_QP_STATE | IBV_QP_PKEY_INDEX | IBV_QP_PORT | IBV_QP_ACCESS_FLAGS;
  int error = rdma::verbs().modify_qp(pair_.get(), &state, kSet);
  if (error == 0) error = ibv_req_notify_cq(queue_.get(), /*solicited_only=*/0);
  errno = error;
  return error == 0 ? Status() : lanes::system_failure(attempt);
}

bool ReadPair::destroy() {
  if (pair_ && rdma::verbs().destroy_qp(pair_.get()) != 0) return false;
  std::ignore = pair_.release();
  return true;
}

lanes::LinkParameters ReadPair::parameters() const {
  return rdma::parameters_of(*pair_, at_, first_packet_, card_.most_reads());
}

// An answer that was delayed may land until the reader's retries end, which must be well within a
// lease's term. A try is to take 4 µs times 2^14, but Mellanox's firmware gives each about half a
// second. So there is one retry, and the lanes make good what is lost twice.
Status ReadPair::connect(const lanes::LinkParameters& peers) {
  if (!rdma::share_a_link_layer(at_, peers))
    return fail(Errc::invalid_argument, "one end is on InfiniBand, and the other on RoCE");
  const std::string attempt = fmt::format("reach the peer from {}", card_.device().name());
  errno = rdma::connect(*pair_, at_, first_packet_, peers,
                        {.timeout = 14, .retries = 1, .most_reads = card_.most_reads()});
  return errno == 0 ? Status() : lanes::system_failure(attempt);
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
