// A node's metrics, for Prometheus. docs/operations.md lists them.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "stile/address.hpp"
#include "stile/error.hpp"

namespace stile {

class Node;

namespace operations {
class Exporter;
}

/// Serves /metrics over HTTP, from threads of its own, to anyone who can reach it. Each
/// scrape is one Node::snapshot(); in between it costs the node nothing. No label names a peer.
class MetricsServer {
 public:
  /// `listen` is "host:port", or a port alone, which is then on loopback; port 0 picks a
  /// free one. `node` must stay where it is until the server is destroyed.
  [[nodiscard]] static Result<MetricsServer> start(const Node& node, std::string_view listen);

  /// What a scrape would return now, for an application that has an HTTP server already.
  [[nodiscard]] static std::string text(const Node& node);

  MetricsServer(MetricsServer&&) noexcept;
  MetricsServer& operator=(MetricsServer&&) noexcept;
  ~MetricsServer();

  [[nodiscard]] const SocketAddress& address() const;

 private:
  explicit MetricsServer(std::unique_ptr<operations::Exporter> exporter);
  std::unique_ptr<operations::Exporter> exporter_;
};

}  // namespace stile
