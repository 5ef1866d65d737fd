// One ordered stream of blocks, to one peer's Inbox.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "stile/address.hpp"
#include "stile/doorbell.hpp"
#include "stile/error.hpp"
#include "stile/process_local.hpp"
#include "stile/transfers.hpp"

namespace stile {

class Node;
namespace handoff {
class OutboxDriver;
struct OutgoingBlock;
}  // namespace handoff

struct OutboxOptions {
  /// For how long the peer may be silent while blocks wait: two seconds or more. Until then what it
  /// has not confirmed is sent again, and then all of them fail. A full inbox is not silent.
  std::chrono::nanoseconds deadline = TransferOptions::kLeastDeadline;
  /// Rings after each block is done. It must last until close().
  Doorbell* doorbell = nullptr;
  Priority priority = Priority::normal;
};

struct UnreleasedBlock {
  std::uint64_t number = 0;  ///< As Delivery::number().
  std::uint64_t id = 0;
};

/// One flush that waits for the receiver. After try_again, pass it again to go on with that flush.
struct UntilReleased {
  /// Its blocks that are not known to have been released, the oldest first. Of those that never
  /// will be, an outbox remembers 65,536.
  std::vector<UnreleasedBlock> unreleased;
  /// The numbers of the blocks that it speaks for. The first call sets them.
  std::uint64_t from = 0;
  std::optional<std::uint64_t> to;
};

/// What becomes of one block. Copies stand for the same one, and any thread may use them. Dropping
/// the last does not cancel it. They may outlive their Outbox.
///
/// - ok: it is in the inbox, once.
/// - invalid_argument (too long for a slot), not_found (no open inbox), or `cancelled` by cancel():
///   it never arrives.
/// - Any other error, or `cancelled` by a close: it arrives whole or not at all, at most once, and
///   never after a later block of its outbox.
class Delivery {
 public:
  explicit Delivery(std::shared_ptr<handoff::OutgoingBlock> block);

  /// How many blocks its outbox had accepted before it.
  [[nodiscard]] std::uint64_t number() const;

  /// Once it is, well or badly, its memory is the caller's again.
  [[nodiscard]] bool done() const;

  /// Sleeps until it is done, and gives its outcome. That is never try_again, which here means
  /// that the time ran out first, and the block is still on its way.
  [[nodiscard]] Status wait(
      std::chrono::nanoseconds timeout = std::chrono::nanoseconds::max()) const;

  /// If it still awaits a slot, it is done at once. Otherwise it is not sent again, but may arrive.
  void cancel() const;

 private:
  detail::ProcessLocal<handoff::OutgoingBlock> block_;
};

/// No call but a wait waits for the network, and any thread may make them. No error sticks, and
/// there is nothing to reset: a block that is sent after others have failed is tried afresh. So to
/// learn that a whole train has arrived, use flush(), and not its last block's outcome.
///
/// Blocks go only to the process that the address names. If it names none, they go to the first
/// that answers, and after peer_restarted to its successor.
///
/// It has one endpoint, and all outboxes of a process share one thread. It may outlive its node,
/// whose end cancels its blocks. In a forked child it, and its deliveries, give `closed`.
class Outbox {
 public:
  /// Returns at once. The peer needs no inbox until the first block is sent.
  [[nodiscard]] static Result<Outbox> open(Node& node, const Address& peer,
                                           const OutboxOptions& options = {});

  Outbox(Outbox&&) noexcept = default;
  Outbox& operator=(Outbox&& other) noexcept;
  ~Outbox();

  /// Queues a block of any size up to the inbox's `block_bytes`, and never says try_again. It is
  /// not copied, and must not change until it is done. `id` is for the receiver: any will do.
  [[nodiscard]] Result<Delivery> send(std::span<const std::byte> block, std::uint64_t id = 0);

  /// Sleeps until every block sent before it is done, or gives try_again. Otherwise it gives the
  /// first failure among them that no flush had given when it began, not counting
  /// Delivery::cancel().
  [[nodiscard]] Status flush(std::chrono::nanoseconds timeout = std::chrono::nanoseconds::max());

  /// Sleeps until the receiver has released every block sent before it, or gives try_again. If some
  /// never will be, or that cannot be learnt, it gives why, once the rest have been. Keep a block's
  /// bytes until then, to be able to send it again; but its receiver may have used it.
  ///
  /// It speaks for the blocks since the last such flush that ended, but for Delivery::cancel().
  [[nodiscard]] Status flush(UntilReleased& until,
                             std::chrono::nanoseconds timeout = std::chrono::nanoseconds::max());
  /// What such a flush would list now. It asks nothing, so it can lag by 64 MiB or 256 blocks.
  [[nodiscard]] std::vector<UnreleasedBlock> unreleased() const;

  /// As Endpoint::set_priority().
  [[nodiscard]] Status set_priority(Priority priority);

  /// `held` while the inbox has no slot for it, and `done` while it has no block.
  [[nodiscard]] TransferState state() const;
  /// How many blocks are not done.
  [[nodiscard]] std::size_t pending() const;

  /// Cancels what is unfinished, and hangs up. On return every block is done. It does not wait for
  /// the network. The destructor does the same.
  void close();

 private:
  explicit Outbox(std::shared_ptr<handoff::OutboxDriver> driver);

  detail::ProcessLocal<handoff::OutboxDriver> driver_;
};

}  // namespace stile
