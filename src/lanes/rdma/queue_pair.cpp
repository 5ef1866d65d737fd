#include "lanes/rdma/queue_pair.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <sodium.h>

#include <algorithm>
#include <bit>

#include "lanes/rdma/connecting.hpp"
#include "lanes/socket.hpp"

namespace stile::lanes::rdma {
namespace {

/// A lost packet is sent again after 4 µs times two to this power: a quarter of a second. Stile has
/// moved the work to another lane long before.
constexpr std::uint8_t kTimeout = 16;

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
  return rdma::gid_in(parameters);
}

LinkParameters QueuePair::parameters() const {
  return parameters_of(*pair_, at_, first_packet_, /*most_reads=*/0);
}

Status QueuePair::connect(const LinkParameters& parameters) {
  if (!share_a_link_layer(at_, parameters))
    return fail(Errc::invalid_argument, "one end is on InfiniBand, and the other on RoCE");
  errno = rdma::connect(*pair_, at_, first_packet_, parameters, {.timeout = kTimeout});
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
