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

#include "nixl/messages.hpp"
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
    std::atomic<bool> cancelled{false};  ///< It is dropped, unless its last fragment has left.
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

  /// An empty notification, sent for the messages that have joined a queue which stands still. Its
  /// deadline is theirs, and is counted as any transfer's is.
  struct Probe {
    Transfer transfer;
    std::uint64_t end = 0;
  };

  /// Its messages are numbered in order. Each `end` is the number after the last that it means.
  struct Queue {
    std::shared_ptr<const Peer> peer;
    std::list<Message> messages{};
    std::uint64_t first = 0;
    std::size_t cost_bytes = 0;

    std::optional<Transfer> in_flight{};
    std::uint64_t sent_end = 0;    ///< Of those that have left whole.
    std::size_t sent_offset = 0;   ///< How much of the next has left.
    std::uint64_t waited_end = 0;  ///< Of those that will have waited through any silence it meets.

    std::list<Probe> probes{};
    std::chrono::steady_clock::time_point probe_at{};

    [[nodiscard]] std::uint64_t end() const { return first + messages.size(); }
  };

  [[nodiscard]] Queue& queue_for(const std::shared_ptr<const Peer>& peer);
  void run();
  void release_followers();
  void take_outcomes(Queue& queue);
  [[nodiscard]] Status send_next(Queue& queue);
  [[nodiscard]] Status send_probe(Queue& queue);
  [[nodiscard]] Result<Transfer> notify(Queue& queue, const MessageWriter& writer);
  void end_messages(Queue& queue, std::uint64_t end, const Status& outcome);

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
