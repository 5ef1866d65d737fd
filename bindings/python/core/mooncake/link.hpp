// Transfers to one process, each of which succeeds or fails by itself.
//
// They share an endpoint, where one revoked key cancels all that is outstanding. Puts and gets can
// be repeated, so each of the others is then tried again alone, where nothing else can fail it.
//
// A transfer that has failed may still have bytes on their way, which must not land on a later
// one's. Within a link, a reset sees to that: no transfer is issued until one has succeeded. Among
// links, engines and processes, the tickets of stile/tickets.hpp do.
#pragma once

#include <array>
#include <atomic>
#include <list>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "batch.hpp"
#include "ranges.hpp"
#include "remainder.hpp"
#include "stile/node.hpp"
#include "stile/tickets.hpp"
#include "table.hpp"

namespace stile::python {

class Link;

/// How a write comes by its ticket: from the question before it, or else by a call of its own.
struct Opening {
  bool wanted = false;
  bool under_way = false;  ///< The transfer's next completion is the call's.
  bool followed = false;   ///< The question's gets are behind it, with a completion of their own.
  Errc outcome = Errc::ok;
  CallResult answer;
  std::optional<Ticket> ticket;
  unsigned refusals = 0;  ///< In a row, of a slice that could be no shorter.
};

/// Tied to the process and to its keys before its first byte is sent, and never to others.
struct Transfer {
  enum class Kind : std::uint8_t { write, read, question };

  /// False if the time ran out first.
  bool wait(std::chrono::nanoseconds timeout);

  std::shared_ptr<Link> link;
  Kind kind = Kind::write;
  Batch batch;                      ///< It holds no Python object.
  std::set<std::uint64_t> holders;  ///< Where those of our buffers start that it uses.
  std::vector<std::byte> answer;    ///< A question reads the peer's table into this.
  Opening opening;
  Remainder remainder;
  bool submitted = false;
  bool unwanted = false;
  std::optional<Error> error;  ///< Anybody may look at this and the answer once it is done.
  std::atomic<bool> done{false};
  Doorbell doorbell;
};

using SharedTransfer = std::shared_ptr<Transfer>;

/// Where the completions of all of an engine's links arrive.
struct Mailbox {
  Doorbell doorbell;
  CompletionQueue completions{&doorbell};
  bool has_paused_links = false;
};

/// The Courier keeps threads apart. What is `noexcept` fails transfers if memory runs out.
class Link {
 public:
  using Clock = std::chrono::steady_clock;
  /// They have one address, and their completions must go to the mailbox.
  using Endpoints = std::array<Endpoint, 3>;

  Link(Endpoints endpoints, RegionKey table, std::uint64_t writer,
       std::shared_ptr<Mailbox> mailbox);
  Link(const Link&) = delete;
  Link& operator=(const Link&) = delete;

  /// All that the process has been seen to register. Only the interpreter's lock guards it.
  Ranges ever_registered;
  /// The newest of its table, until that has gone unused for a while.
  std::shared_ptr<TableCopy> copy;
  bool copy_was_used = false;

  /// Its key is random, so it also tells a process from its successor.
  [[nodiscard]] RegionKey table() const { return table_; }
  /// The process has fallen silent or gone, and has answered no question since. For any thread.
  [[nodiscard]] bool is_lost() const { return lost_; }
  [[nodiscard]] bool expects_completions() const;
  /// One has failed, and may yet land where no later one has.
  [[nodiscard]] bool has_write_in_doubt() const {
    return shared_.write_failed || alone_.write_failed;
  }

  /// The process has been found there, which need not be where it was.
  void found_at(const Address& address);

  /// If it throws, it has not taken the transfer.
  void submit(SharedTransfer transfer);
  /// It will be done without waiting for the peer, and nothing later is issued before a reset.
  void cancel(Transfer& transfer) noexcept;
  /// Appends those that are not done, but no question.
  void list_unfinished(std::vector<SharedTransfer>& transfers) const;

  /// Goes on after a pause that has ended. Gives the end of one that has not, or the end of time.
  Clock::time_point resume(Clock::time_point now) noexcept;

  /// Takes a completion to the link that it is for.
  static void deliver(const Completion& completion) noexcept;
  /// Every transfer is done once the completions that are then in the mailbox are delivered.
  void close() noexcept;

 private:
  using Queue = std::list<SharedTransfer>;  // Moving from one to another takes no memory.

  /// An endpoint, whose address is the tag of all its operations.
  struct Channel {
    Link& link;
    Endpoint endpoint;
    Queue waiting;
    Queue outstanding;
    bool doubtful = false;   ///< Something has failed or been cancelled since the last good reset.
    bool resetting = false;  ///< Nothing is issued behind the reset.
    bool write_failed = false;  ///< Since the last good reset.

    [[nodiscard]] Tag tag() { return {reinterpret_cast<std::uintptr_t>(this)}; }
    [[nodiscard]] Error explain(Errc code) const;
  };

  void advance() noexcept;
  bool issue_next(Channel& channel) noexcept;
  [[nodiscard]] Status issue(Channel& channel, Transfer& transfer) const noexcept;
  void mend(Channel& channel) noexcept;
  [[nodiscard]] static Status reset(Channel& channel) noexcept;
  void settle_reset(Channel& channel, Errc code) noexcept;
  void settle_opening(Channel& channel, Errc code) noexcept;
  void settle_oldest(Channel& channel, Errc code) noexcept;
  void repeat_oldest_after(Channel& channel, Clock::duration pause) noexcept;
  void fail_waiting(Channel& channel, const Error& error) noexcept;

  const RegionKey table_;
  const std::uint64_t writer_;
  const std::shared_ptr<Mailbox> mailbox_;
  Address address_;
  Channel shared_;
  Channel alone_;   // For repeats, one at a time.
  Channel asking_;  // For questions, which must not queue behind data.
  std::optional<Clock::time_point> paused_until_;  // Of `alone_`.
  std::atomic<bool> lost_{false};
  bool closed_ = false;
};

}  // namespace stile::python
