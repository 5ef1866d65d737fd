#include "agent.hpp"

#include <fmt/core.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <ctime>
#include <future>
#include <new>
#include <system_error>

#include "agent_log.hpp"
#include "announce_file.hpp"
#include "stile/control.hpp"
#include "stile/inbox_server.hpp"
#include "stile/lane_log.hpp"
#include "stile/metrics.hpp"
#include "stile/node.hpp"
#include "stile/shared_region.hpp"

namespace stile::tools {
namespace {

/// Threads inherit the mask, so this must come before any starts.
sigset_t block_signals() {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGTERM);
  ::sigaddset(&signals, SIGINT);
  ::sigaddset(&signals, SIGHUP);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

/// The usual soft limit of 1,024 would stop at 256 peers of four lanes.
void raise_descriptor_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

bool is_told_to_stop() {
  sigset_t pending;
  ::sigpending(&pending);
  return ::sigismember(&pending, SIGTERM) == 1 || ::sigismember(&pending, SIGINT) == 1;
}

/// A dead holder's name can take long to get. Gives `cancelled` if a signal to stop comes first.
Result<std::optional<NameClaim>> claim_name(const AgentSettings& settings, Node& node) {
  if (settings.node_name.empty()) return std::nullopt;
  const auto log = [name = settings.node_name](const Status& status) {
    if (status) {
      spdlog::info("registered in etcd as {}", name);
    } else {
      spdlog::warn("cannot keep the name {}: {}", name, status.error().message());
    }
  };
  auto claim = Registry::open(settings.etcd).and_then([&](const Registry& registry) {
    std::stop_source stop;
    auto claiming = std::async(std::launch::async, [&] {
      return registry.stopped_by(stop.get_token()).claim(node, settings.node_name, log);
    });
    while (claiming.wait_for(std::chrono::milliseconds(50)) != std::future_status::ready) {
      if (is_told_to_stop()) stop.request_stop();
    }
    return claiming.get();
  });
  if (!claim) return tl::unexpected(claim.error());
  log({});
  return std::move(*claim);
}

Result<std::optional<MetricsServer>> serve_metrics(const Node& node, const std::string& listen) {
  if (listen.empty()) return std::nullopt;
  return MetricsServer::start(node, listen);
}

Result<std::optional<InboxServer>> serve_inbox(const AgentSettings& settings, Node& node) {
  if (settings.inbox.empty()) return std::nullopt;
  const InboxOptions& options = settings.inbox_options;
  const auto warn = [](std::string_view text) { spdlog::warn("{}", text); };
  return InboxServer::start(node, settings.inbox, options.slots, options.block_bytes,
                            {settings.inbox_recovery, warn}, warn);
}

std::string announcement(const Node& node, const Region& region,
                         const std::optional<MetricsServer>& metrics) {
  std::string text = fmt::format("address={}\nhandle={}\n", node.address().to_string(),
                                 region.handle().to_string());
  if (metrics) text += fmt::format("metrics=http://{}/metrics\n", metrics->address().to_string());
  return text;
}

/// Waits for a reader that has stalled, but not once a signal says to stop.
void print_ready_lines(std::string_view text) {
  constexpr int kTickMilliseconds = 50;
  for (pollfd room{.fd = STDOUT_FILENO, .events = POLLOUT}; !text.empty();) {
    if (::poll(&room, 1, kTickMilliseconds) == 0) {
      if (is_told_to_stop()) return;
    } else if (const ssize_t count = ::write(STDOUT_FILENO, text.data(), text.size()); count > 0) {
      text.remove_prefix(count);
    } else if (errno != EAGAIN) {
      spdlog::warn("cannot write to standard output: {}", std::generic_category().message(errno));
      return;
    }
  }
}

/// Scripts take this as the sign that the agent is ready.
Status announce(const AgentSettings& settings, const Node& node, AnnounceFile& file,
                const std::string& text) {
  if (auto written = file.update(text); !written) return written;
  print_ready_lines(text);

  spdlog::info("serving {} bytes of {} as \"{}\"", settings.region_bytes,
               settings.region_file.native(), settings.name);
  spdlog::info("listening on {}", node.address().to_string());
  spdlog::info("control socket {}", settings.control_socket.native());
  const Snapshot snapshot = node.snapshot();
  for (std::size_t lane = 0; lane < snapshot.ports.size(); ++lane) {
    if (const auto& rdma = snapshot.ports[lane].rdma)
      spdlog::info("lane {} has RDMA {}", lane, rdma->device);
  }
  if (!settings.inbox.empty()) spdlog::info("inbox socket {}", settings.inbox.native());
  if (settings.node.insecure && node.keys().ids.empty()) {
    spdlog::warn("no cluster key: whoever can reach these ports can use the region");
  }
  return {};
}

void log_change(KeysSnapshot& known, KeysSnapshot keys) {
  if (keys.ids != known.ids) spdlog::info("cluster keys are now {}", fmt::join(keys.ids, ", "));
  if (keys.file_error != known.file_error && !keys.file_error.empty())
    spdlog::warn("{}; the keys stay as they were", keys.file_error);
  known = std::move(keys);
}

/// Gives the signal that stops the agent. Until then it keeps the file up to date, by looking:
/// not every new address comes with a change in a lane, and a write may have to be tried again.
template <typename Text>
int serve(const sigset_t& signals, const Node& node, AnnounceFile& file, const Text& text) {
  constexpr timespec kBetweenLooks{.tv_nsec = 250'000'000};
  KeysSnapshot keys = node.keys();
  for (bool failing = false;;) {
    const int signal = ::sigtimedwait(&signals, nullptr, &kBetweenLooks);
    if (signal == SIGHUP) {
      spdlog::info("ignoring SIGHUP: settings are read only at the start");
    } else if (signal > 0) {
      return signal;
    }
    try {
      const Status written = file.update(text());
      if (!written && !failing) spdlog::warn("{}; will go on trying", written.error().message());
      failing = !written;
      log_change(keys, node.keys());
    } catch (const std::bad_alloc&) {
      continue;  // The node outlasts a shortage of memory, and the next look is soon.
    }
  }
}

/// Changes `path` if another user has taken a default one.
template <typename Make>
auto make_at(std::filesystem::path& path, const Make& make) {
  auto made = make(path);
  // A want of space has nothing to do with the name.
  if (made || made.error().message().starts_with("cannot reserve")) return made;
  const auto refuge = refuge_from(path);
  if (!refuge) return made;
  spdlog::warn("{}; using {} in its place", made.error().message(), refuge->native());
  path = *refuge;
  return make(path);
}

Status run_until(const sigset_t& signals, AgentSettings settings) {
  const AgentLog agent_log(settings.log_level);
  // Senders wait through the start and the stop, which are no proof that there is no inbox.
  std::optional<InboxServer::Hold> hold(std::in_place);
  // They are destroyed in reverse: the region is revoked before its memory is unmapped.
  auto node = Node::start_unpublished(settings.node);
  if (!node) return tl::unexpected(node.error());
  const auto log = LaneLog::start(*node, {.level = settings.log_level.value_or(LogLevel::warning)});
  if (!log) return tl::unexpected(log.error());
  const auto metrics = serve_metrics(*node, settings.metrics);
  if (!metrics) return tl::unexpected(metrics.error());
  const auto shared = make_at(settings.region_file, [&](const auto& path) {
    return SharedRegion::create(path, settings.region_bytes);
  });
  if (!shared) return tl::unexpected(shared.error());
  const auto region = node->register_region(shared->memory(), settings.rights, &shared->doorbell());
  if (!region) return tl::unexpected(region.error());
  if (auto published = node->publish(settings.name, region->handle().to_string()); !published) {
    return published;
  }
  const auto control = make_at(settings.control_socket, [&](const auto& path) {
    return ControlServer::start(*node, path, [](auto request) { spdlog::warn("{}", request); });
  });
  if (!control) return tl::unexpected(control.error());
  const auto inbox = serve_inbox(settings, *node);
  if (!inbox) return tl::unexpected(inbox.error());
  // Last, so that whoever finds the name finds the region too.
  const auto claim = claim_name(settings, *node);
  if (!claim && claim.error().code() == Errc::cancelled) {
    spdlog::info("stopping on a signal, without the name {}", settings.node_name);
    return {};
  }
  if (!claim) return tl::unexpected(claim.error());
  const auto text = [&] { return announcement(*node, *region, *metrics); };
  AnnounceFile file(settings.announce_file);
  if (auto announced = announce(settings, *node, file, text()); !announced) return announced;

  hold.reset();
  const int signal = serve(signals, *node, file, text);
  hold.emplace();
  const Counters totals = node->snapshot().counters;
  spdlog::info("stopping on SIG{}, having applied {} operations and {} bytes",
               ::sigabbrev_np(signal), totals.applied_operations, totals.applied_bytes);
  return {};
}

}  // namespace

Status run_agent(const AgentSettings& settings) {
  if (auto checked = check_registration(settings); !checked) return checked;
  const sigset_t signals = block_signals();
  std::signal(SIGPIPE, SIG_IGN);  // Whoever reads our output may leave first.
  std::signal(SIGXFSZ, SIG_IGN);  // The log may outgrow `ulimit -f`.
  raise_descriptor_limit();
  Status done = run_until(signals, settings);
  // Its files are gone, and printing the reason may block, so the signals to stop must work.
  std::signal(SIGHUP, SIG_IGN);
  if (!done) ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  return done;
}

}  // namespace stile::tools
