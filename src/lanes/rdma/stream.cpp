#include "lanes/rdma/stream.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "lanes/carrier.hpp"
#include "lanes/slices.hpp"

namespace stile::lanes::rdma {
namespace {

const char* meaning_of(ibv_wc_status status) {
  switch (status) {
    case IBV_WC_RETRY_EXC_ERR:
      return " (the peer's card does not answer)";
    case IBV_WC_LOC_PROT_ERR:
    case IBV_WC_LOC_ACCESS_ERR:
      return " (the card was denied access to our memory; see dmesg, and the IOMMU's settings)";
    case IBV_WC_REM_ACCESS_ERR:
    case IBV_WC_REM_INV_REQ_ERR:
    case IBV_WC_REM_OP_ERR:
      return " (the peer's card refused the request, or was denied access to its memory)";
    case IBV_WC_WR_FLUSH_ERR:
      return " (the card closed the connection: it was denied access to our memory, refused a "
             "request of the peer's, or was reset)";
    default:
      return "";
  }
}

}  // namespace

static_assert(std::has_single_bit(kWindow), "a count that wraps must keep its place in the ring");

IoResult Stream::read(std::span<const MutableBytes> into, std::size_t limit) {
  SliceCursor<MutableBytes> cursor(into);
  const std::size_t wanted = std::min(total_size(into), limit);
  std::size_t done = 0;
  std::unique_lock lock(mutex_);
  reap();
  while (done < wanted && read_ != arrived_) {
    Arrival& arrival = arrivals_[read_ % kWindow];
    const MutableBytes to = cursor.take(std::min(arrival.unread.size(), wanted - done));
    lock.unlock();
    std::memcpy(to.data(), arrival.unread.data(), to.size());
    lock.lock();
    done += to.size();
    unread_bytes_ -= to.size();
    arrival.unread = arrival.unread.subspan(to.size());
    if (!arrival.unread.empty()) continue;
    check(pair_->post_receive(arrival.slot));
    ++read_;
  }
  return_credit();
  return {done, done == 0 && failed() ? Carrier::kFailed : 0};
}

IoResult Stream::write(std::span<const Bytes> from, std::size_t limit) {
  SliceCursor<Bytes> cursor(from);
  const std::size_t offered = std::min(total_size(from), limit);
  std::size_t done = 0;
  std::unique_lock lock(mutex_);
  reap();
  while (done < offered && may_send_data()) {
    const MutableBytes message =
        pair_->outgoing(posted_ % kSlots).first(std::min(offered - done, kMessageBytes));
    lock.unlock();
    for (MutableBytes room = message; !room.empty();) {
      const Bytes slice = cursor.take(room.size());
      std::memcpy(room.data(), slice.data(), slice.size());
      room = room.subspan(slice.size());
    }
    lock.lock();
    send(message.size());
    ++sent_;
    done += message.size();
  }
  return {done, done == 0 && failed() ? Carrier::kFailed : 0};
}

void Stream::send(std::size_t bytes) {
  told_read_ = read_;
  check(pair_->post_send(posted_++ % kSlots, bytes, told_read_));
}

void Stream::return_credit() {
  if (read_ - told_read_ >= kCreditBatch && has_free_slot() && !failed()) send(0);
}

// One poll has room for all that can be outstanding.
void Stream::reap() {
  std::array<ibv_wc, std::size_t{2} * kSlots> completions;
  const int count = pair_->poll(completions);
  if (count < 0) return check(EIO);
  for (const ibv_wc& completion : std::span(completions).first(count)) {
    // Receives may be flushed ahead of the send whose failure is the cause.
    if (completion.status != IBV_WC_SUCCESS && (!failed() || status_ == IBV_WC_WR_FLUSH_ERR))
      status_ = completion.status;
    if (failed()) continue;
    if (completion.opcode == IBV_WC_SEND) {
      ++completed_;
    } else {
      handle_arrival(completion);
    }
  }
}

void Stream::handle_arrival(const ibv_wc& completion) {
  const std::uint32_t read_by_peer = ntohl(completion.imm_data);
  const bool has_data = completion.byte_len > 0;
  if (completion.opcode != IBV_WC_RECV || (completion.wc_flags & IBV_WC_WITH_IMM) == 0 ||
      completion.byte_len > kMessageBytes || sent_ - read_by_peer > sent_ - read_by_peer_ ||
      (has_data && arrived_ - read_ == kWindow)) {
    status_ = IBV_WC_BAD_RESP_ERR;
    return;
  }
  read_by_peer_ = read_by_peer;
  if (!has_data) return check(pair_->post_receive(completion.wr_id));
  arrivals_[arrived_++ % kWindow] = {completion.wr_id,
                                     pair_->incoming(completion.wr_id).first(completion.byte_len)};
  unread_bytes_ += completion.byte_len;
}

void Stream::check(int error) {
  if (error != 0 && !failed()) status_ = IBV_WC_FATAL_ERR;
}

// It asks before it looks, or a completion could fall between the two.
bool Stream::watch(bool readable, bool writable) {
  const std::lock_guard lock(mutex_);
  bool awaits_slot = false;
  do {
    awaits_slot = !has_free_slot();
    check(pair_->request_notice(awaits_slot));
    reap();
    return_credit();
  } while (!awaits_slot && !has_free_slot());
  return (readable && (unread_bytes_ > 0 || failed())) ||
         (writable && (may_send_data() || failed()));
}

std::size_t Stream::unread_bytes() {
  const std::lock_guard lock(mutex_);
  reap();
  return unread_bytes_;
}

void Stream::lose_device() {
  const std::lock_guard lock(mutex_);
  lost_device_ = !failed();
  check(ENODEV);
}

bool Stream::has_drained() {
  const std::lock_guard lock(mutex_);
  reap();
  return completed_ == posted_ || failed();
}

std::string Stream::failure() {
  const std::lock_guard lock(mutex_);
  if (lost_device_) return "RDMA: the device has been removed or reset";
  return fmt::format("RDMA: {}{}", verbs().wc_status_str(status_), meaning_of(status_));
}

}  // namespace stile::lanes::rdma
