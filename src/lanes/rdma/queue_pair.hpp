// A reliable connection with its completion queue and its buffers. The peer gets no key to any
// memory, so all that it can do is SEND into a buffer that has been posted.
//
// Making, connecting and destroying one may each block, so no I/O thread does those.
#pragma once

#include <memory>
#include <span>

#include "lanes/rdma/device.hpp"
#include "lanes/rdma/joiners.hpp"
#include "lanes/terms.hpp"

namespace stile::lanes::rdma {

// These are part of the wire.
inline constexpr std::size_t kMessageBytes = 16 << 10;
/// Messages with data that may be sent and not yet read.
inline constexpr unsigned kWindow = 32;
/// An empty message is sent to return credit for no fewer than so many.
inline constexpr unsigned kCreditBatch = kWindow / 4;
/// In each direction: enough for a window and for all the empty messages that can come with it.
inline constexpr unsigned kSlots = kWindow + kWindow / kCreditBatch;

class QueuePair {
 public:
  /// With every receive posted.
  [[nodiscard]] static Result<std::unique_ptr<QueuePair>> make(std::shared_ptr<Device> device,
                                                               const Attachment& at,
                                                               CompletionListener& listener);

  QueuePair(std::shared_ptr<Device> device, const Attachment& at);
  QueuePair(const QueuePair&) = delete;
  QueuePair& operator=(const QueuePair&) = delete;
  ~QueuePair();

  [[nodiscard]] static Gid gid_in(const LinkParameters& parameters);

  [[nodiscard]] const Device& device() const { return *device_; }
  [[nodiscard]] LinkParameters parameters() const;
  [[nodiscard]] Status connect(const LinkParameters& parameters);

  [[nodiscard]] MutableBytes outgoing(std::size_t slot) const { return buffer(slot); }
  [[nodiscard]] Bytes incoming(std::size_t slot) const { return buffer(kSlots + slot); }
  // Each gives an errno, or zero. A work request's id is its slot.
  [[nodiscard]] int post_send(std::size_t slot, std::size_t bytes, std::uint32_t immediate);
  [[nodiscard]] int post(ibv_send_wr& request);
  [[nodiscard]] int post_receive(std::size_t slot);
  /// The listener is told of the next arrival or error, or of `any` completion. Some cards
  /// tell of every completion, and Soft-RoCE tells of a failed send only if asked for any.
  [[nodiscard]] int request_notice(bool any);
  /// How many there were. Negative if the queue is broken.
  [[nodiscard]] int poll(std::span<ibv_wc> into) {
    return ibv_poll_cq(queue_.get(), static_cast<int>(into.size()), into.data());
  }

 private:
  [[nodiscard]] Status create(CompletionListener& listener);
  [[nodiscard]] MutableBytes buffer(std::size_t index) const {
    return buffers_->pages.bytes().subspan(index * kMessageBytes, kMessageBytes);
  }
  [[nodiscard]] ibv_sge element(Bytes bytes) const;

  const std::shared_ptr<Device> device_;
  const Attachment at_;
  const std::uint32_t first_packet_;
  bool tells_of_all_ = false;
  std::unique_ptr<LockedPages> buffers_;
  Owned<ibv_cq> queue_;
  Owned<ibv_qp> pair_;
};

}  // namespace stile::lanes::rdma
