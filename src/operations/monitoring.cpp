#include "stile/monitoring.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "lanes/ports/ranks.hpp"

namespace stile {
namespace {

/// Has `use` take the variable, unless that is unset or empty. An error names it.
template <typename Use>
Status with_variable(const char* name, const Use& use) {
  const char* value = ::secure_getenv(name);
  if (value == nullptr || *value == '\0') return {};
  const Status used = use(std::string_view(value));
  if (used) return {};
  return fail(used.error().code(), fmt::format("{}: {}", name, used.error().message()));
}

Result<std::optional<LogLevel>> parse_level(std::string_view text) {
  if (text == "debug") return LogLevel::debug;
  if (text == "info") return LogLevel::info;
  if (text == "warning") return LogLevel::warning;
  if (text == "off") return std::nullopt;
  return fail(Errc::invalid_argument, "it must be debug, info, warning or off");
}

Result<ControlServer> serve_control(Node& node, const std::filesystem::path& directory) {
  static std::atomic<unsigned> sockets{0};
  return ControlServer::start(node, directory / fmt::format("{}-{}.sock", ::getpid(), sockets++));
}

Result<MetricsServer> serve_metrics(const Node& node, std::string_view listen) {
  const std::string_view host = listen.substr(0, listen.rfind(':') + 1);
  const std::string_view numbers = listen.substr(host.size());
  const bool is_one = numbers.find('-') == std::string_view::npos;
  const auto range =
      ports::PortRange::parse(is_one ? fmt::format("{0}-{0}", numbers) : std::string(numbers));
  if (!range) return fail(Errc::invalid_argument, "it must be like 9464 or 10.0.0.5:9464-9471");

  auto address = SocketAddress::resolve(fmt::format("{}0", host.empty() ? "127.0.0.1:" : host));
  if (!address) return tl::unexpected(address.error());
  for (address->port = range->first; address->port != range->last; ++address->port) {
    if (auto server = MetricsServer::start(node, address->to_string())) return server;
  }
  return MetricsServer::start(node, address->to_string()).map_error([](const Error& error) {
    return Error(error.code(), fmt::format("{}; each node of this host needs a port in that range",
                                           error.message()));
  });
}

template <typename T>
auto into(T& place) {
  return [&place](auto value) { place = std::move(value); };
}

}  // namespace

Result<Monitoring> Monitoring::from_environment(Node& node, std::optional<LogLevel> level) {
  Monitoring started;
  const auto read_level = [&](std::string_view text) { return parse_level(text).map(into(level)); };
  const auto start_control = [&](std::string_view directory) {
    return serve_control(node, directory).map(into(started.control));
  };
  const auto start_metrics = [&](std::string_view listen) {
    return serve_metrics(node, listen).map(into(started.metrics));
  };
  Status status = with_variable("STILE_LOG_LEVEL", read_level);
  if (status) status = with_variable("STILE_CONTROL_DIR", start_control);
  if (status) status = with_variable("STILE_METRICS", start_metrics);
  if (status && level) status = LaneLog::start(node, {.level = *level}).map(into(started.log));
  if (!status) return tl::unexpected(status.error());
  return started;
}

}  // namespace stile
