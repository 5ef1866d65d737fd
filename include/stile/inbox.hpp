// One pool of slots, into which any number of Outboxes deliver whole blocks.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>

#include "stile/address.hpp"
#include "stile/doorbell.hpp"
#include "stile/error.hpp"
#include "stile/process_local.hpp"
#include "stile/snapshot.hpp"

namespace stile {

class Node;
namespace handoff {
class BlockStore;
struct Arrival;
struct Unused;
}  // namespace handoff

struct InboxOptions {
  static constexpr std::size_t kMostSlots = 1 << 20;
  static constexpr std::size_t kMostBlockBytes = std::size_t{1} << 31U;

  std::size_t slots = 64;
  std::size_t block_bytes = 2 << 20;  ///< The most that a block may have.
  /// Where the slots lie, one after another: anything that Node::register_region() takes. It must
  /// last until the inbox is closed and its blocks are no longer used. If it is empty, the inbox
  /// maps memory of its own.
  std::span<std::byte> memory{};
  /// Rings when a block arrives and when the inbox closes. It must outlive the Inbox.
  Doorbell* doorbell = nullptr;

  [[nodiscard]] Status validate() const;
};

/// A block that has arrived, in its slot. Destroying it releases it. It may outlive its inbox.
/// While one thread releases it, no other may use it.
class Block {
 public:
  Block(std::shared_ptr<handoff::BlockStore> store, handoff::Arrival&& arrival);
  Block(Block&&) noexcept = default;
  Block& operator=(Block&& other) noexcept;
  ~Block();

  /// As it was given to Outbox::send().
  [[nodiscard]] std::uint64_t id() const { return label_.id; }
  /// Its Node::address(), with the incarnation that its handshake proved.
  [[nodiscard]] const Address& sender() const { return *label_.sender; }
  /// Where it begins in the inbox's memory.
  [[nodiscard]] std::size_t offset() const { return label_.offset; }
  [[nodiscard]] std::size_t size_bytes() const { return label_.size_bytes; }

  /// The caller's to read and write, until release(). After that it gives invalid_argument.
  [[nodiscard]] Result<std::span<std::byte>> data() const;

  /// Frees the slot for another block. A second call gives invalid_argument, and frees nothing.
  Status release();

 private:
  friend struct handoff::Unused;

  struct Label {
    std::uint64_t id = 0;
    std::shared_ptr<const Address> sender;
    std::size_t offset = 0;
    std::size_t size_bytes = 0;
  };

  detail::ProcessLocal<handoff::BlockStore> store_;  // Until it is released.
  Label label_;
};

/// **Blocks arrive whole, once, and in the order of each Outbox.** They land in their slots, and
/// are not copied again.
///
/// **A full inbox holds senders back,** and they do not fail. Slots that come free go to them in
/// turn. Those of a sender that has been silent for a second are revoked when another needs them.
///
/// A node has one inbox at a time. Any thread may use it, and each block is given out once. It may
/// outlive its node, whose end closes it. In a forked child it, and its blocks, give `closed`.
class Inbox {
 public:
  [[nodiscard]] static Result<Inbox> open(Node& node, const InboxOptions& options = {});
  /// The inbox that `stile agent`, or another InboxServer, serves at that socket. It needs no node,
  /// and each call asks that process. Closing it ends only this program's use of it.
  [[nodiscard]] static Result<Inbox> attach(const std::filesystem::path& socket);

  Inbox(Inbox&&) noexcept = default;
  Inbox& operator=(Inbox&& other) noexcept;
  ~Inbox();

  /// Takes the oldest block, and sleeps while there is none; a timeout of zero polls. It gives
  /// try_again when the time has run out, and `closed` once the inbox is and none is left.
  [[nodiscard]] Result<Block> receive(
      std::chrono::nanoseconds timeout = std::chrono::nanoseconds::max()) const;

  /// Sleeps until there is one, and leaves it. False if the time ran out first; `closed` likewise.
  [[nodiscard]] Result<bool> wait(std::chrono::nanoseconds timeout) const;

  [[nodiscard]] Result<InboxStatus> status() const;
  /// It rings when a block arrives.
  [[nodiscard]] Doorbell& doorbell() const;

  /// On return no more bytes land, and senders get not_found. Blocks that had arrived can still be
  /// received, since their senders were told so. It gives how many of those are left, or 0 if an
  /// agent keeps them. The destructor closes it too, and reports on stderr any that it drops.
  std::size_t close();

 private:
  explicit Inbox(std::shared_ptr<handoff::BlockStore> store);

  detail::ProcessLocal<handoff::BlockStore> store_;
};

}  // namespace stile
