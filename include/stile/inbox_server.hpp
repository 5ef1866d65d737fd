// An inbox for the other programs of this machine. This is what `stile agent --inbox` runs.
#pragma once

#include <cstddef>
#include <filesystem>
#include <memory>

#include "stile/error.hpp"
#include "stile/process_local.hpp"

namespace stile {

class Node;
namespace control {
class BlockLender;
}

/// Opens the node's inbox in shared memory, and from a thread of its own lends the blocks to
/// programs that Inbox::attach() to its Unix socket. It answers only this user and root, and no
/// program can make it wait. Destroying it closes the inbox, and removes its files.
class InboxServer {
 public:
  /// The slots are in a SharedRegion, whose path is the socket's and ".slots".
  [[nodiscard]] static Result<InboxServer> start(Node& node, const std::filesystem::path& socket,
                                                 std::size_t slots, std::size_t block_bytes);

  InboxServer(InboxServer&&) noexcept = default;
  InboxServer& operator=(InboxServer&&) noexcept = default;

 private:
  explicit InboxServer(std::shared_ptr<control::BlockLender> lender) : lender_(std::move(lender)) {}

  detail::ProcessLocal<control::BlockLender> lender_;
};

}  // namespace stile
