#include "lanes/rdma/queue_pair.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <sodium.h>

#include <algorithm>
#include <bit>

#include "lanes/socket.hpp"

namespace stile::lanes::rdma {
namespace {

/// A lost packet is sent again after 4 µs times two to this power: a quarter of a second. Stile has
/// moved the work to another lane long before.
constexpr std::uint8_t kTimeout = 16;
constexpr std::uint8_t kRetries = 6;  // Soft-RoCE takes 7 to mean for ever.

struct Parameters {
  Gid gid{};
  std::uint32_t queue_pair = 0;
  std::uint32_t first_packet = 0;
  std::uint16_t lid = 0;
  std::uint8_t mtu = 0;
  std::uint8_t link_layer = 0;
  std::uint8_t needs_gid = 0;
  std::array<std::uint8_t, 35> unused{};
};

/// Whether packets to it and from it must have a global header. Virtual functions share a LID.
bool needs_gid(const ibv_port_attr& port) {
  return port.link_layer == IBV_LINK_LAYER_ETHERNET || (port.flags & IBV_QPF_GRH_REQUIRED) != 0;
}

}  // namespace

// A number that is used again starts elsewhere in the sequence, so old packets do not fit in.
QueuePair::QueuePair(std::shared_ptr<Device> device, const Attachment& at)
    : device_(std::move(device)), at_(at), first_packet_(randombytes_uniform(1U << 24U)) {}

QueuePair::~QueuePair() {
  if (queue_) device_->silence(*queue_);
  // Only then has the card let go of the buffers.
  if (pair_ && verbs().destroy_qp(pair_.release()) == 0) device_->give_back(std::move(buffers_));
}

Result<std::unique_ptr<QueuePair>> QueuePair::make(std::shared_ptr<Device> device,
                                                   const Attachment& at,
                                                   CompletionListener& listener) {
  auto pair = std::make_unique<QueuePair>(std::move(device), at);
  if (auto created = pair->create(listener); !created) return tl::unexpected(created.error());
  return pair;
}

Status QueuePair::create(CompletionListener& listener) {
  auto locked = device_->lock_pages(2 * kMessageBytes * kSlots);
  if (!locked) return tl::unexpected(locked.error());
  buffers_ = std::move(*locked);

  const std::string attempt = fmt::format("make a queue pair on {}", device_->name());
  queue_ = device_->make_queue(2 * kSlots, listener);
  if (!queue_) return system_failure(attempt);
  ibv_qp_init_attr wanted{
      .send_cq = queue_.get(),
      .recv_cq = queue_.get(),
      .cap = {.max_send_wr = kSlots, .max_recv_wr = kSlots, .max_send_sge = 1, .max_recv_sge = 1},
      .qp_type = IBV_QPT_RC,
      .sq_sig_all = 1};
  pair_.reset(verbs().create_qp(device_->domain(), &wanted));
  if (!pair_) return system_failure(attempt);
  ibv_qp_attr state{.qp_state = IBV_QPS_INIT, .port_num = at_.port};
  int error = verbs().modify_qp(
      pair_.get(), &state, IBV_QP_STATE | IBV_QP_PKEY_INDEX | IBV_QP_PORT | IBV_QP_ACCESS_FLAGS);
  for (unsigned slot = 0; slot < kSlots && error == 0; ++slot) error = post_receive(slot);
  errno = error;
  return error == 0 ? Status() : system_failure(attempt);
}

Gid QueuePair::gid_in(const LinkParameters& parameters) {
  return std::bit_cast<Parameters>(parameters).gid;
}

LinkParameters QueuePair::parameters() const {
  return std::bit_cast<LinkParameters>(
      Parameters{.gid = std::to_array(at_.gid.gid.raw),
                 .queue_pair = pair_->qp_num,
                 .first_packet = first_packet_,
                 .lid = at_.state.lid,
                 .mtu = static_cast<std::uint8_t>(at_.state.active_mtu),
                 .link_layer = at_.state.link_layer,
                 .needs_gid = needs_gid(at_.state)});
}

Status QueuePair::connect(const LinkParameters& parameters) {
  const auto peer = std::bit_cast<Parameters>(parameters);
  if (peer.link_layer != at_.state.link_layer)
    return fail(Errc::invalid_argument, "one end is on InfiniBand, and the other on RoCE");
  ibv_qp_attr state{.qp_state = IBV_QPS_RTR,
                    .path_mtu = static_cast<ibv_mtu>(
                        std::clamp<int>(peer.mtu, IBV_MTU_256, at_.state.active_mtu)),
                    .rq_psn = peer.first_packet,
                    .sq_psn = first_packet_,
                    .dest_qp_num = peer.queue_pair,
                    .ah_attr = {.grh = {.dgid = std::bit_cast<ibv_gid>(peer.gid),
                                        .sgid_index = static_cast<std::uint8_t>(at_.gid.gid_index),
                                        .hop_limit = 64,
                                        .traffic_class = at_.service.traffic_class},
                                .dlid = peer.lid,
                                .sl = at_.service.level,
                                .is_global = needs_gid(at_.state) || peer.needs_gid != 0,
                                .port_num = at_.port},
                    .min_rnr_timer = 12,
                    .timeout = kTimeout,
                    .retry_cnt = kRetries,
                    .rnr_retry = 0};  // Credit sees to it that a receive is always posted.
  errno = verbs().modify_qp(pair_.get(), &state,
                            IBV_QP_STATE | IBV_QP_AV | IBV_QP_PATH_MTU | IBV_QP_DEST_QPN |
                                IBV_QP_RQ_PSN | IBV_QP_MAX_DEST_RD_ATOMIC | IBV_QP_MIN_RNR_TIMER);
  if (errno == 0) {
    state.qp_state = IBV_QPS_RTS;
    errno = verbs().modify_qp(pair_.get(), &state,
                              IBV_QP_STATE | IBV_QP_TIMEOUT | IBV_QP_RETRY_CNT | IBV_QP_RNR_RETRY |
                                  IBV_QP_SQ_PSN | IBV_QP_MAX_QP_RD_ATOMIC);
  }
  if (errno == 0) return {};
  return system_failure(fmt::format("reach the peer from {}", device_->name()));
}

int QueuePair::request_notice(bool any) {
  if (!any && !tells_of_all_) {
    if (ibv_req_notify_cq(queue_.get(), /*solicited_only=*/1) == 0) return 0;
    tells_of_all_ = true;
  }
  return ibv_req_notify_cq(queue_.get(), /*solicited_only=*/0);
}

ibv_sge QueuePair::element(Bytes bytes) const {
  return {reinterpret_cast<std::uintptr_t>(bytes.data()), static_cast<std::uint32_t>(bytes.size()),
          buffers_->memory->lkey};
}

int QueuePair::post_send(std::size_t slot, std::size_t bytes, std::uint32_t immediate) {
  ibv_sge from = element(outgoing(slot).first(bytes));
  ibv_send_wr request{.wr_id = slot,
                      .sg_list = &from,
                      .num_sge = bytes > 0 ? 1 : 0,
                      .opcode = IBV_WR_SEND_WITH_IMM,
                      .send_flags = IBV_SEND_SOLICITED};
  request.imm_data = htonl(immediate);
  return post(request);
}

int QueuePair::post(ibv_send_wr& request) {
  ibv_send_wr* refused = nullptr;
  return ibv_post_send(pair_.get(), &request, &refused);
}

int QueuePair::post_receive(std::size_t slot) {
  ibv_sge into = element(incoming(slot));
  ibv_recv_wr request{.wr_id = slot, .sg_list = &into, .num_sge = 1};
  ibv_recv_wr* refused = nullptr;
  return ibv_post_recv(pair_.get(), &request, &refused);
}

}  // namespace stile::lanes::rdma
