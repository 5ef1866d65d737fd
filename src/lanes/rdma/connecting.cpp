#include "lanes/rdma/connecting.hpp"

#include <algorithm>
#include <bit>

namespace stile::lanes::rdma {
namespace {

struct Parameters {
  Gid gid{};
  std::uint32_t queue_pair = 0;
  std::uint32_t first_packet = 0;
  std::uint16_t lid = 0;
  std::uint8_t mtu = 0;
  std::uint8_t link_layer = 0;
  std::uint8_t needs_gid = 0;
  std::uint8_t most_reads = 0;
  std::array<std::uint8_t, 34> unused{};
};

/// Whether packets to it and from it must have a global header. Virtual functions share a LID.
bool needs_gid(const ibv_port_attr& port) {
  return port.link_layer == IBV_LINK_LAYER_ETHERNET || (port.flags & IBV_QPF_GRH_REQUIRED) != 0;
}

}  // namespace

LinkParameters parameters_of(const ibv_qp& pair, const Attachment& at, std::uint32_t first_packet,
                             std::uint8_t most_reads) {
  return std::bit_cast<LinkParameters>(
      Parameters{.gid = std::to_array(at.gid.gid.raw),
                 .queue_pair = pair.qp_num,
                 .first_packet = first_packet,
                 .lid = at.state.lid,
                 .mtu = static_cast<std::uint8_t>(at.state.active_mtu),
                 .link_layer = at.state.link_layer,
                 .needs_gid = needs_gid(at.state),
                 .most_reads = most_reads});
}

Gid gid_in(const LinkParameters& parameters) {
  return std::bit_cast<Parameters>(parameters).gid;
}

bool share_a_link_layer(const Attachment& at, const LinkParameters& peers) {
  return std::bit_cast<Parameters>(peers).link_layer == at.state.link_layer;
}

int connect(ibv_qp& pair, const Attachment& at, std::uint32_t first_packet,
            const LinkParameters& peers, Limits limits) {
  const auto peer = std::bit_cast<Parameters>(peers);
  ibv_qp_attr state{
      .qp_state = IBV_QPS_RTR,
      .path_mtu = static_cast<ibv_mtu>(std::clamp<int>(peer.mtu, IBV_MTU_256, at.state.active_mtu)),
      .rq_psn = peer.first_packet,
      .sq_psn = first_packet,
      .dest_qp_num = peer.queue_pair,
      .ah_attr = {.grh = {.dgid = std::bit_cast<ibv_gid>(peer.gid),
                          .sgid_index = static_cast<std::uint8_t>(at.gid.gid_index),
                          .hop_limit = 64,
                          .traffic_class = at.service.traffic_class},
                  .dlid = peer.lid,
                  .sl = at.service.level,
                  .is_global = needs_gid(at.state) || peer.needs_gid != 0,
                  .port_num = at.port},
      .max_rd_atomic = std::min(limits.most_reads, peer.most_reads),
      .max_dest_rd_atomic = limits.most_reads,
      .min_rnr_timer = 12,
      .timeout = limits.timeout,
      .retry_cnt = limits.retries,
      .rnr_retry = 0};  // Credit sees to it that a receive is always posted.
  int error =
      verbs().modify_qp(&pair, &state,
                        IBV_QP_STATE | IBV_QP_AV | IBV_QP_PATH_MTU | IBV_QP_DEST_QPN |
                            IBV_QP_RQ_PSN | IBV_QP_MAX_DEST_RD_ATOMIC | IBV_QP_MIN_RNR_TIMER);
  if (error == 0) {
    state.qp_state = IBV_QPS_RTS;
    error = verbs().modify_qp(&pair, &state,
                              IBV_QP_STATE | IBV_QP_TIMEOUT | IBV_QP_RETRY_CNT | IBV_QP_RNR_RETRY |
                                  IBV_QP_SQ_PSN | IBV_QP_MAX_QP_RD_ATOMIC);
  }
  return error;
}

}  // namespace stile::lanes::rdma
