// Sends the messages that no transfer can carry: those that stand alone, and long ones.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "nixl/messages.hpp"
#include "nixl/peer.hpp"
#include "node/drain/commitments.hpp"
#include "stile/transfers.hpp"

namespace stile::nixl {

/// A wait asks it at this interval, with no lock held, and ends if it says true. It may be empty.
using IsInterrupted = std::function<bool()>;
inline constexpr std::chrono::milliseconds kInterruptInterval{50};

/// Transfers have no order among themselves. So each peer has one notification in flight, with as
/// many of its queued messages as fit, and a thread sends the next. Any thread may use it.
class Messenger {
 public:
  static constexpr std::size_t kMostQueuedBytes = 64 << 20;  ///< For one peer.
  /// Nobody waits for a lone message, so it outlasts a far longer silence than a transfer does.
  static constexpr std::chrono::minutes kLoneDeadline{10};

  /// The outcome of a message.
  struct Receipt {
    std::atomic<bool> cancelled{false};  ///< It is dropped, unless its last fragment has left.
    std::atomic<bool> done{false};
    Status outcome;                ///< Once it is done.
    Doorbell* doorbell = nullptr;  ///< Rung then.
  };

  /// `transfers` rings `doorbell`. Throws std::system_error if no thread can be started.
  Messenger(const Node& node, std::string sender, Transfers& transfers, Doorbell& doorbell,
            std::chrono::nanoseconds deadline,
            std::chrono::nanoseconds lone_deadline = kLoneDeadline);
  ~Messenger() { close(); }

  /// A lone message. If it fails, so do those behind it, and that is written to standard error.
  /// The next call for that peer then gives the error and sends nothing, so none arrives after a
  /// gap that the caller has not been told of. So it does if some still wait for a predecessor.
  [[nodiscard]] Status send(const std::shared_ptr<const Peer>& peer, std::string_view text);
  /// Sends it once `transfer` has succeeded, or else fails with that.
  void send_after(Transfer transfer, const std::shared_ptr<const Peer>& peer, std::string_view text,
                  std::shared_ptr<Receipt> receipt);

  /// One of the errors that send() has yet to give. It forgets them all.
  [[nodiscard]] Status take_losses();

  /// Waits until what was queued before the call has ended, or has stood still for so long.
  void wait(std::chrono::nanoseconds standstill, const IsInterrupted& is_interrupted = {});
  /// For the agent's end. Each message has the deadline, as a transfer would, counted from when it
  /// was sent or its peer last took any. Lone messages that are then left fail.
  void flush(const IsInterrupted& is_interrupted = {});
  /// Whether any message is worth waiting for. A lone one is not while it, or one ahead of it,
  /// has been logged: its peer has had the deadline already.
  [[nodiscard]] bool awaits_a_peer();
  /// Logs, once for each, the lone messages that have yet to arrive. They are still tried.
  void log_waiting();
  /// For when the transfers have been closed, which fails whatever is left.
  void close();

 private:
  using Clock = std::chrono::steady_clock;

  struct Message {
    std::shared_ptr<const Peer> peer;
    std::string text;
    std::shared_ptr<Receipt> receipt{};
    std::optional<Transfer> after{};
    node::Commitment commitment{};  ///< Until it has ended.
    std::uint64_t serial = 0;       ///< Among those to all peers.
    bool has_ended = false;         ///< Then it only waits to reach the front of its queue.
    bool is_logged = false;         ///< By log_waiting().

    [[nodiscard]] std::size_t cost_bytes() const { return sizeof(Message) + text.size(); }
    void end(const Status& outcome);
  };

  /// An empty notification, sent for transfers' messages that have joined a queue which stands
  /// still. Its deadline is theirs, and is counted as any transfer's is.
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

    bool is_given_up = false;  ///< The caller has been told that its lone messages may be lost.
    std::uint64_t receipts_end = 0;  ///< Of those that have one.

    std::optional<Transfer> in_flight{};
    bool is_lone = false;  ///< Of its messages. The two kinds differ in deadline, and never share.
    std::uint64_t sent_end = 0;    ///< Of those that have left whole.
    std::size_t sent_offset = 0;   ///< How much of the next has left.
    std::uint64_t waited_end = 0;  ///< Of those that need no probe.

    Clock::time_point moved_at{};   ///< When its peer last took any.
    Clock::time_point joined_at{};  ///< When the last was added.

    std::list<Probe> probes{};
    Clock::time_point probe_at{};

    [[nodiscard]] std::uint64_t end() const { return first + messages.size(); }
  };

  void wait(std::chrono::nanoseconds standstill, std::chrono::nanoseconds patience,
            const IsInterrupted& is_interrupted);
  [[nodiscard]] Queue& queue_for(const std::shared_ptr<const Peer>& peer);
  [[nodiscard]] Status give_up_predecessors(const Peer& peer);
  void run();
  void release_followers();
  void take_outcomes(Queue& queue);
  [[nodiscard]] Status send_next(Queue& queue);
  [[nodiscard]] Status send_probe(Queue& queue);
  [[nodiscard]] Result<Transfer> notify(Queue& queue, const MessageWriter& writer,
                                        std::chrono::nanoseconds deadline);
  /// Those of one kind, before `end`.
  static void end_messages(Queue& queue, bool lone, std::uint64_t end, const Status& outcome);
  void lose_lone_messages(Queue& queue, const Error& error);

  const std::shared_ptr<node::Commitments> commitments_;
  const std::string sender_;
  Transfers& transfers_;
  Doorbell& doorbell_;
  const std::chrono::nanoseconds deadline_;
  const std::chrono::nanoseconds lone_deadline_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::list<Message> followers_;           // Of transfers that are running.
  std::map<std::uint64_t, Queue> queues_;  // By incarnation.
  std::map<std::string, Error> losses_;    // By name, since that is all that a caller knows.
  std::string complaints_;
  std::uint64_t last_serial_ = 0;
  bool closed_ = false;
  std::once_flag joined_;
  std::thread thread_;
};

}  // namespace stile::nixl
