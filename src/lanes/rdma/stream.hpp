// A stream of bytes over a queue pair, as messages by SEND.
//
// Each message's immediate word is how many with data its sender has read in all. That is the
// other end's credit, so a peer that does not read stops only its own connection, as with TCP.
#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <string>

#include "lanes/rdma/queue_pair.hpp"
#include "lanes/socket.hpp"
#include "values/time.hpp"

namespace stile::lanes::rdma {

/// Its calls are the Carrier's.
class Stream {
 public:
  explicit Stream(std::unique_ptr<QueuePair> pair) : pair_(std::move(pair)) {}

  [[nodiscard]] QueuePair& pair() const { return *pair_; }

  [[nodiscard]] IoResult read(std::span<const MutableBytes> into, std::size_t limit);
  [[nodiscard]] IoResult write(std::span<const Bytes> from, std::size_t limit);
  [[nodiscard]] std::size_t unread_bytes();
  [[nodiscard]] std::string failure();
  [[nodiscard]] bool failed() const { return status_ != IBV_WC_SUCCESS; }
  /// From any thread. It fails.
  void lose_device();

  /// True if either is so now. Otherwise the queue pair's listener will be told when it may be.
  [[nodiscard]] bool watch(bool readable, bool writable);
  /// Whether the peer's card has all that was written, or never will.
  [[nodiscard]] bool has_drained();

 private:
  struct Arrival {
    std::size_t slot = 0;
    Bytes unread;
  };

  // With the mutex held.
  void reap();
  void handle_arrival(const ibv_wc& completion);
  void send(std::size_t bytes);
  void return_credit();
  void check(int error);
  [[nodiscard]] bool has_free_slot() const { return posted_ - completed_ < kSlots; }
  [[nodiscard]] bool may_send_data() const {
    return !failed() && has_free_slot() && sent_ - read_by_peer_ < kWindow;
  }

  const std::unique_ptr<QueuePair> pair_;
  // Only unread_bytes() contends for it. It is not held while copying, which may meet a slow page.
  std::mutex mutex_;
  std::atomic<ibv_wc_status> status_{IBV_WC_SUCCESS};  // The first failure.
  bool lost_device_ = false;

  std::uint64_t posted_ = 0;  // Sends, empty ones included.
  std::uint64_t completed_ = 0;

  // Counts of messages with data. They wrap round.
  std::uint32_t sent_ = 0;
  std::uint32_t read_by_peer_ = 0;
  std::uint32_t arrived_ = 0;
  std::uint32_t read_ = 0;
  std::uint32_t told_read_ = 0;

  std::array<Arrival, kWindow> arrivals_;  // From `read_` to `arrived_`.
  std::size_t unread_bytes_ = 0;
};

}  // namespace stile::lanes::rdma
