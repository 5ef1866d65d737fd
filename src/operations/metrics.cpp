#include "stile/metrics.hpp"

#include <fmt/core.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <sstream>

#include "lanes/socket.hpp"
#include "node/node_core.hpp"
#include "operations/metric_families.hpp"
#include "os/request_server.hpp"
#include "os/uncancellable.hpp"
#include "stile/node.hpp"

namespace stile {
namespace operations {
namespace {

/// HTTP lets empty lines come before a request, and a line end without a carriage return.
std::size_t find_start(std::string_view received) {
  return received.find_first_not_of("\r\n");
}

std::size_t find_end_of_head(std::string_view received) {
  const std::size_t start = find_start(received);
  return std::min(received.find("\n\r\n", start), received.find("\n\n", start));
}

/// Anyone may connect. A request is its head alone: a body is never waited for.
constexpr os::RequestServer::Rules kRules{.find_ending = find_end_of_head,
                                          .max_request_bytes = 16 << 10,
                                          .max_clients = 24,
                                          .timeout = std::chrono::seconds(2)};

std::string head(std::string_view status, std::size_t body_bytes = 0) {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
      "Content-Length: {}\r\nAllow: GET, HEAD\r\nConnection: close\r\n\r\n",
      status, body_bytes);
}

std::vector<prometheus::MetricFamily> families_of(const Node& node) {
  Snapshot snapshot = node.snapshot();
  // Like a snapshot, they count nothing in a forked child.
  if (node::NodeCore::birth_of(node).inherited()) return metric_families(snapshot);
  const node::NodeCore& core = node::NodeCore::of(node);
  snapshot.inbox = core.tally->inbox_with_predecessors();
  std::uint64_t fallback_bytes = core.context->roster.fallback_bytes();
  for (std::size_t lane = 0; lane < snapshot.ports.size(); ++lane) {
    if (snapshot.ports[lane].fallback) fallback_bytes += core.context->news.served_bytes(lane);
  }
  return metric_families(snapshot, fallback_bytes, core.tally->history.times());
}

std::string answer(const Node& node, std::string_view request) {
  request.remove_prefix(find_start(request));
  const std::string_view line = request.substr(0, request.find_first_of("\r\n"));
  const std::size_t space = line.find(' ');
  if (space == std::string_view::npos) return head("400 Bad Request");
  const std::string_view method = line.substr(0, space);
  if (method != "GET" && method != "HEAD") return head("405 Method Not Allowed");
  std::string_view path = line.substr(space + 1);
  path = path.substr(0, path.find_first_of(" ?"));
  if (path != "/metrics" && path != "/metrics/") return head("404 Not Found");
  const std::string body = MetricsServer::text(node);
  return head("200 OK", body.size()).append(method == "GET" ? std::string_view(body) : "");
}

}  // namespace

class Exporter {
 public:
  ~Exporter() {
    server.reset();
    listening.stop_listening();
  }

  lanes::Socket listening;
  SocketAddress address;
  std::unique_ptr<os::RequestServer> server;
};

}  // namespace operations

Result<MetricsServer> MetricsServer::start(const Node& node, std::string_view listen) {
  const os::Uncancellable uncancellable;
  const bool port_alone = listen.find_first_not_of("0123456789") == std::string_view::npos;
  const auto address =
      SocketAddress::resolve(fmt::format("{}{}", port_alone ? "127.0.0.1:" : "", listen));
  if (!address) return tl::unexpected(address.error());
  auto listening = lanes::Socket::listen(*address);
  if (!listening) {
    return fail(Errc::system, fmt::format("cannot serve metrics: {}", listening.error().message()));
  }
  auto exporter = std::make_unique<operations::Exporter>();
  exporter->address = listening->local_address();
  exporter->listening = std::move(*listening);
  auto server = os::RequestServer::start(
      exporter->listening.fd(), operations::kRules,
      [&node](std::string_view request) { return operations::answer(node, request); });
  if (!server) return tl::unexpected(server.error());
  exporter->server = std::move(*server);
  return MetricsServer(std::move(exporter));
}

std::string MetricsServer::text(const Node& node) {
  std::ostringstream text;
  text.exceptions(std::ios::badbit);  // Or it would swallow std::bad_alloc, and give a part.
  const auto families = operations::families_of(node);
  prometheus::TextSerializer().Serialize(text, families);
  return text.str();
}

MetricsServer::MetricsServer(std::unique_ptr<operations::Exporter> exporter)
    : exporter_(std::move(exporter)) {}
MetricsServer::MetricsServer(MetricsServer&&) noexcept = default;
MetricsServer& MetricsServer::operator=(MetricsServer&&) noexcept = default;
MetricsServer::~MetricsServer() = default;

const SocketAddress& MetricsServer::address() const {
  return exporter_->address;
}

}  // namespace stile
