// Transfers to one process, each of which succeeds or fails by itself.
//
// They share an endpoint, where one revoked key cancels all that is outstanding. Puts and gets can
// be repeated, so each of the others is then tried again alone, where nothing else can fail it.
//
// A transfer that has failed may still have bytes on their way, which must not land on a later
// one's. Only a reset that succeeds ends that doubt. So no transfer is issued until then, and
// endpoints are never replaced.
#pragma once

#include <array>
#include <atomic>
#include <list>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "batch.hpp"
#include "late_writes.hpp"
#include "ranges.hpp"
#include "stile/node.hpp"
#include "table.hpp"

namespace stile::python {

class Link;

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
};

/// The Courier keeps threads apart. What is `noexcept` fails transfers if memory runs out.
class Link {
 public:
  using Clock = std::chrono::steady_clock;
  /// They have one address, and their completions must go to the mailbox.
  using Endpoints = std::array<Endpoint, 3>;

  /// The tag of a ping from before an endpoint was a link's. If that fails, so does what follows.
  static constexpr Tag kNoChannel{};

  Link(Endpoints endpoints, RegionKey table, std::shared_ptr<Mailbox> mailbox);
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
  /// When a write last failed, if its bytes may yet land. Only this link can end that doubt.
  [[nodiscard]] std::optional<Clock::time_point> write_in_doubt_since() const;

  /// The process has been found there, which need not be where it was.
  void found_at(const Address& address);

  /// If it throws, it has not taken the transfer.
  void submit(SharedTransfer transfer);
  /// It will be done without waiting for the peer, and nothing later is issued before a reset.
  void cancel(Transfer& transfer) noexcept;
  /// Appends those that are not done, but no question.
  void list_unfinished(std::vector<SharedTransfer>& transfers) const;

  /// Takes a completion to the link that it is for.
  static void deliver(const Completion& completion) noexcept;
  /// Every transfer is done once the completions that are then in the mailbox are delivered.
  void close() noexcept;
  /// After that, with the interpreter's lock. Nothing can end its doubts any more.
  void leave_doubts_to_process() noexcept;

 private:
  using Queue = std::list<SharedTransfer>;  // Moving from one to another takes no memory.

  /// An endpoint, whose address is the tag of all its operations.
  struct Channel {
    Link& link;
    Endpoint endpoint;
    LateWrites late_writes{link.table_};  ///< Since the last good reset.
    Queue waiting;
    Queue outstanding;
    bool doubtful = false;   ///< Something has failed or been cancelled since the last good reset.
    bool resetting = false;  ///< Nothing is issued behind the reset.
    std::optional<Clock::time_point> write_failed_at;  ///< Since the last good reset.

    [[nodiscard]] Tag tag() { return {reinterpret_cast<std::uintptr_t>(this)}; }
    [[nodiscard]] Error explain(Errc code) const;
  };

  void advance() noexcept;
  bool issue_next(Channel& channel) noexcept;
  void mend(Channel& channel) noexcept;
  [[nodiscard]] static Status reset(Channel& channel) noexcept;
  void settle_reset(Channel& channel, Errc code) noexcept;
  void settle_oldest(Channel& channel, Errc code) noexcept;
  void fail_waiting(Channel& channel, const Error& error) noexcept;

  const RegionKey table_;
  const std::shared_ptr<Mailbox> mailbox_;
  Address address_;
  Channel shared_;
  Channel alone_;   // For repeats, one at a time.
  Channel asking_;  // For questions, which must not queue behind data.
  std::atomic<bool> lost_{false};
  bool closed_ = false;
};

}  // namespace stile::python
