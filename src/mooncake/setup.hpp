// From the arguments of Mooncake's initialize(), and the environment, to a node.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "mooncake/directory.hpp"
#include "stile/config.hpp"
#include "stile/node.hpp"

namespace stile::mooncake {

/// Its calls read the environment, so no thread may change that meanwhile.
class Setup {
 public:
  /// For a binding that keeps the node in an object of its own, or has a lock to let go of.
  struct Hooks {
    std::function<Result<std::shared_ptr<Node>>(const Config&)> start = &start_plainly;
    std::function<Result<SocketAddress>(std::string_view)> resolve = &SocketAddress::resolve;
  };

  Setup(std::string_view local_hostname, Directory::Traits directory, const Tuning& tuning,
        Hooks hooks);

  /// Listens on that host if it can, and otherwise, as Mooncake always does, on every address. It
  /// prefers the lanes that are on `cards`.
  [[nodiscard]] Result<std::shared_ptr<Node>> start_node(const std::string& cards);
  /// Engines join it to the host that they gave us, so it is that of a lane on that host. If it is
  /// a fixed one, the node publishes that.
  [[nodiscard]] Result<std::uint32_t> port_for_peers(Node& node);
  /// For how long a peer may be silent: MC_TRANSFER_TIMEOUT.
  [[nodiscard]] std::chrono::seconds timeout();

  /// What the calls so far have found that the user should know.
  [[nodiscard]] const std::vector<std::string>& warnings() const { return warnings_; }

 private:
  using Started = Result<std::shared_ptr<Node>>;

  [[nodiscard]] static Started start_plainly(const Config& config);
  [[nodiscard]] Started start(const Config& config) const;
  [[nodiscard]] Started start_configured(const Config& config) const;
  [[nodiscard]] std::vector<std::uint16_t> ports_to_try(const Config& config) const;
  [[nodiscard]] Started start_on(const std::string& host, std::uint16_t port) const;
  [[nodiscard]] Started start_there_or_everywhere(const Config& config, const std::string& host,
                                                  std::uint16_t port);
  [[nodiscard]] Result<SocketAddress> address_of(std::string_view name) const;
  [[nodiscard]] std::uint16_t port_on_our_host(const Config& config, const Address& address);

  std::string local_hostname_;
  std::string host_;
  std::uint16_t port_ = 0;
  Directory::Traits directory_;
  std::string ports_file_;
  Hooks hooks_;
  std::vector<std::string> warnings_;
};

}  // namespace stile::mooncake
