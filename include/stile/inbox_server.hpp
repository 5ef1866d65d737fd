// An inbox for the other programs of this machine. This is what `stile agent --inbox` runs.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <string_view>

#include "stile/error.hpp"
#include "stile/process_local.hpp"

namespace stile {

class Node;
namespace control {
class BlockLender;
}

/// What to do if the last server's file is damaged, or if blocks wait in it and the machine may
/// have crashed before it was synced.
struct InboxRecovery {
  enum class Choice : std::uint8_t {
    refuse,   ///< Do not start, and leave the file.
    salvage,  ///< Keep the blocks whose checksums hold. After a crash, some may come a second time.
    discard,
  };

  Choice choice = Choice::refuse;
  /// Is told what is given up, or may have been lost, before start() returns.
  std::function<void(std::string_view)> log{};
};

/// Opens the node's inbox in shared memory, and from a thread of its own lends the blocks to
/// programs that Inbox::attach() to its Unix socket. It answers only this user and root, and no
/// program can make it wait. Destroying it closes the inbox, and removes its files. But
/// blocks that no program has received stay in the slots' file, however it ends, and the next
/// server at that socket begins with them.
class InboxServer {
 public:
  /// While one exists, outboxes wait at every node of this process, with or without an inbox: no
  /// block arrives, and none gets not_found. It covers a server's start, from before its node's.
  class Hold {
   public:
    Hold();
    Hold(const Hold&) = delete;
    Hold& operator=(const Hold&) = delete;
    ~Hold();

   private:
    Birth birth_;
  };

  /// The slots' file has the socket's path and ".slots". It fails if the blocks that wait there do
  /// not fit in the new slots, or are in doubt.
  [[nodiscard]] static Result<InboxServer> start(Node& node, const std::filesystem::path& socket,
                                                 std::size_t slots, std::size_t block_bytes);
  [[nodiscard]] static Result<InboxServer> start(Node& node, const std::filesystem::path& socket,
                                                 std::size_t slots, std::size_t block_bytes,
                                                 const InboxRecovery& recovery);
  /// `report` is told, from any thread and while the server lasts, that its file has been damaged
  /// or removed. Without it, that goes to standard error.
  [[nodiscard]] static Result<InboxServer> start(Node& node, const std::filesystem::path& socket,
                                                 std::size_t slots, std::size_t block_bytes,
                                                 const InboxRecovery& recovery,
                                                 std::function<void(std::string_view)> report);

  InboxServer(InboxServer&&) noexcept = default;
  InboxServer& operator=(InboxServer&&) noexcept = default;

 private:
  explicit InboxServer(std::shared_ptr<control::BlockLender> lender) : lender_(std::move(lender)) {}

  detail::ProcessLocal<control::BlockLender> lender_;
};

}  // namespace stile
