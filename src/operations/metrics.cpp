#include "stile/metrics.hpp"

#include <fmt/core.h>
#include <prometheus/exposer.h>
#include <prometheus/text_serializer.h>

#include <future>
#include <new>

#include "lanes/socket.hpp"
#include "operations/metric_families.hpp"
#include "operations/sigpipe_kept.hpp"
#include "stile/node.hpp"
#include "values/signals_blocked.hpp"

namespace stile {
namespace operations {
namespace {

constexpr std::chrono::milliseconds kKnockEvery{5};
constexpr unsigned kWorkers = 4;

class Collector final : public prometheus::Collectable {
 public:
  explicit Collector(const Node& node) : node_(node) {}

  std::vector<prometheus::MetricFamily> Collect() const override {
    try {
      return metric_families(node_.snapshot());
    } catch (const std::bad_alloc&) {
      return {};  // The server is written in C, and an exception would end the process.
    }
  }

 private:
  const Node& node_;
};

/// A client that says nothing holds one of the threads, so it is not given long.
std::vector<std::string> server_options(const SocketAddress& listen) {
  return {"listening_ports",        listen.to_string(),   "num_threads",
          std::to_string(kWorkers), "request_timeout_ms", "2000"};
}

}  // namespace

class Exporter {
 public:
  Exporter(const Node& node, const SocketAddress& listen)
      : collector_(std::make_shared<Collector>(node)), address_(listen) {
    const SigpipeKept sigpipe;
    exposer_.emplace(server_options(listen), sigpipe.callbacks());
    SigpipeKept::await_threads(kWorkers + 1);  // And the one that accepts.
    exposer_->RegisterCollectable(collector_);
    address_.port = static_cast<std::uint16_t>(exposer_->GetListeningPorts().at(0));
  }
  Exporter(const Exporter&) = delete;
  Exporter& operator=(const Exporter&) = delete;

  // The server looks whether it is to stop every two seconds, and whenever someone connects.
  ~Exporter() {
    const auto stopped =
        std::async(std::launch::async | std::launch::deferred, [this] { exposer_.reset(); });
    for (Result<lanes::Socket> knock;
         stopped.wait_for(kKnockEvery) == std::future_status::timeout;) {
      knock = lanes::Socket::dial({}, address_);
    }
  }

  [[nodiscard]] const SocketAddress& address() const { return address_; }

 private:
  const std::shared_ptr<Collector> collector_;
  std::optional<prometheus::Exposer> exposer_;
  SocketAddress address_;
};

}  // namespace operations

Result<MetricsServer> MetricsServer::start(const Node& node, std::string_view listen) {
  const bool port_alone = listen.find_first_not_of("0123456789") == std::string_view::npos;
  const auto address =
      SocketAddress::resolve(fmt::format("{}{}", port_alone ? "127.0.0.1:" : "", listen));
  if (!address) return tl::unexpected(address.error());
  try {
    const values::SignalsBlocked blocked;
    return MetricsServer(std::make_unique<operations::Exporter>(node, *address));
  } catch (const std::runtime_error&) {
    // The library does not say why.
    const char* guess = address->is_ipv4() ? "is the port in use, or the address another machine's?"
                                           : "the HTTP library may have been built without IPv6";
    return fail(Errc::system,
                fmt::format("cannot serve metrics on {}: {}", address->to_string(), guess));
  }
}

std::string MetricsServer::text(const Node& node) {
  return prometheus::TextSerializer().Serialize(operations::metric_families(node.snapshot()));
}

MetricsServer::MetricsServer(std::unique_ptr<operations::Exporter> exporter)
    : exporter_(std::move(exporter)) {}
MetricsServer::MetricsServer(MetricsServer&&) noexcept = default;
MetricsServer& MetricsServer::operator=(MetricsServer&&) noexcept = default;
MetricsServer::~MetricsServer() = default;

const SocketAddress& MetricsServer::address() const {
  return exporter_->address();
}

}  // namespace stile
