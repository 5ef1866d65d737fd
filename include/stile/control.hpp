// Looking into a running node, and breaking its lanes, from another local process.
// This is what `stile status` and `stile fault` talk to.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "stile/error.hpp"
#include "stile/fault.hpp"

namespace stile {

class Node;

namespace control {
class Listener;
}

/// Serves one node on a Unix socket, from a thread of its own. It answers only
/// this user and root, and no client can make it wait. Destroying it removes the socket.
class ControlServer {
 public:
  /// Told, on the server's thread, of every request that changed the node.
  using Audit = std::function<void(std::string_view request)>;

  /// `node` must stay where it is until the server is destroyed. A socket that
  /// nobody listens on is replaced; anything else at `socket` is an error.
  [[nodiscard]] static Result<ControlServer> start(Node& node, const std::filesystem::path& socket,
                                                   Audit audit = {});

  ControlServer(ControlServer&&) noexcept;
  ControlServer& operator=(ControlServer&&) noexcept;
  ~ControlServer();

 private:
  explicit ControlServer(std::unique_ptr<control::Listener> listener);
  std::unique_ptr<control::Listener> listener_;
};

/// Each call is one connection, and gives up after five seconds of silence.
class ControlClient {
 public:
  explicit ControlClient(std::filesystem::path socket) : socket_(std::move(socket)) {}

  /// The node's address and its Snapshot, as a JSON object with the same field names.
  [[nodiscard]] Result<std::string> status() const;
  [[nodiscard]] Status inject(const Fault& fault) const;
  [[nodiscard]] Status clear_faults() const;

 private:
  std::filesystem::path socket_;
};

}  // namespace stile
