// A reliable connection that only READs. It has no receive queue and no buffers, and its peer may
// not write. Making, connecting and destroying one may each block, so no I/O thread does those.
#pragma once

#include <memory>
#include <span>

#include "lanes/terms.hpp"
#include "movers/verbs/card.hpp"

namespace stile::movers::verbs {

class ReadPair {
 public:
  /// The most reads that may be posted and not yet complete.
  static constexpr std::size_t kDepth = 256;

  /// The card must outlast it.
  [[nodiscard]] static Result<std::unique_ptr<ReadPair>> make(
      const Card& card, const lanes::rdma::Attachment& at,
      lanes::rdma::CompletionListener& listener);
  /// One that is connected to itself, for flushes.
  [[nodiscard]] static Result<std::unique_ptr<ReadPair>> make_loop(
      const Card& card, const lanes::rdma::Attachment& at,
      lanes::rdma::CompletionListener& listener);
  ReadPair(const Card& card, const lanes::rdma::Attachment& at);
  ReadPair(const ReadPair&) = delete;
  ReadPair& operator=(const ReadPair&) = delete;
  ~ReadPair();

  /// Once it has given true, the card neither lands a read of ours nor answers one of the peer's.
  /// To move the pair to its error state would promise neither. It may be tried again.
  [[nodiscard]] bool destroy();

  [[nodiscard]] lanes::LinkParameters parameters() const;
  [[nodiscard]] Status connect(const lanes::LinkParameters& peers);

  [[nodiscard]] bool post(ibv_send_wr& first);
  /// How many there were, or negative if the queue is broken. The listener hears of the next.
  [[nodiscard]] int poll(std::span<ibv_wc> into);

 private:
  [[nodiscard]] Status create(ibv_pd* domain, lanes::rdma::CompletionListener& listener);

  const Card& card_;
  const lanes::rdma::Attachment at_;
  const std::uint32_t first_packet_;
  lanes::rdma::Owned<ibv_cq> queue_;  // Its own, so no completion of another's is ever found there.
  lanes::rdma::Owned<ibv_qp> pair_;
};

}  // namespace stile::movers::verbs
