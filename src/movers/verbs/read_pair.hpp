// A reliable connection that only READs. It has no receive queue and no buffers, and its peer may
// not write. Making, connecting and destroying one may each block, so no I/O thread does those.
#pragma once

#include <memory>
#include <span>

#include "lanes/rdma/device.hpp"
#include "lanes/terms.hpp"

namespace stile::movers::verbs {

class ReadPair {
 public:
  /// The most reads that may be posted and not yet complete.
  static constexpr std::size_t kDepth = 256;

  /// Null if the device will not.
  [[nodiscard]] static std::unique_ptr<ReadPair> make(lanes::rdma::Device& device,
                                                      const lanes::rdma::Attachment& at,
                                                      lanes::rdma::CompletionListener& listener);
  ReadPair(lanes::rdma::Device& device, const lanes::rdma::Attachment& at);
  ReadPair(const ReadPair&) = delete;
  ReadPair& operator=(const ReadPair&) = delete;
  /// Once it returns, the card neither lands a read of ours nor answers one of the peer's. To move
  /// the pair to its error state would promise neither.
  ~ReadPair();

  [[nodiscard]] lanes::LinkParameters parameters() const;
  [[nodiscard]] bool connect(const lanes::LinkParameters& peers);

  [[nodiscard]] bool post(ibv_send_wr& first);
  /// How many there were, or negative if the queue is broken. The listener hears of the next.
  [[nodiscard]] int poll(std::span<ibv_wc> into);

 private:
  lanes::rdma::Device& device_;
  const lanes::rdma::Attachment at_;
  const std::uint32_t first_packet_;
  lanes::rdma::Owned<ibv_cq> queue_;
  lanes::rdma::Owned<ibv_qp> pair_;
};

}  // namespace stile::movers::verbs
