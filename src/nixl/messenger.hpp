// Sends the messages that no transfer can carry: those that stand alone, and long ones.
#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "nixl/peer.hpp"
#include "stile/transfers.hpp"

namespace stile::nixl {

/// Transfers have no order among themselves. So each peer has one notification in flight, with as
/// many of its queued messages as fit, and a thread sends the next. Any thread may use it.
class Messenger {
 public:
  static constexpr std::size_t kMostQueuedBytes = 64 << 20;  ///< For one peer.

  /// The outcome of a message.
  struct Receipt {
    std::atomic<bool> done{false};
    Status outcome;  ///< Once it is done.
  };

  /// `transfers` rings `doorbell`. Throws std::system_error if no thread can be started.
  Messenger(std::string sender, Transfers& transfers, Doorbell& doorbell,
            std::chrono::nanoseconds deadline);
  ~Messenger() { close(); }

  /// Nobody can wait for it, so its failure is written to standard error.
  [[nodiscard]] Status send(const std::shared_ptr<const Peer>& peer, std::string_view text);
  /// Sends it once `transfer` has succeeded, or else fails with that.
  void send_after(const Transfer& transfer, const std::shared_ptr<const Peer>& peer,
                  std::string_view text, std::shared_ptr<Receipt> receipt);

  /// Waits until nothing is queued, for at most so long.
  void flush(std::chrono::nanoseconds timeout);
  /// For when the transfers have been closed, which fails whatever is left.
  void close();

 private:
  struct Message {
    std::shared_ptr<const Peer> peer;
    std::string text;
    std::shared_ptr<Receipt> receipt{};
    std::optional<Transfer> after{};

    [[nodiscard]] std::size_t cost_bytes() const { return sizeof(Message) + text.size(); }
    void end(const Status& outcome) const;
  };

  struct Queue {
    std::list<Message> messages;
    std::size_t cost_bytes = 0;
    std::optional<Transfer> in_flight;
    std::size_t ending = 0;  ///< How many messages the notification in flight completes,
    std::size_t offset = 0;  ///< how far it goes into the next,
    std::size_t waited = 0;  ///< and how many were queued when it left.
  };

  void run();
  void release_followers();
  void advance(Queue& queue);
  [[nodiscard]] Status send_next(Queue& queue);
  void end_first(Queue& queue, std::size_t count, const Status& outcome);

  const std::string sender_;
  Transfers& transfers_;
  Doorbell& doorbell_;
  const std::chrono::nanoseconds deadline_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::list<Message> followers_;           // Of transfers that are running.
  std::map<std::uint64_t, Queue> queues_;  // By incarnation.
  std::string complaints_;
  bool closed_ = false;
  std::once_flag joined_;
  std::thread thread_;
};

}  // namespace stile::nixl
