#include "node/agent.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <thread>

#include "node/listener.hpp"
#include "node/outbound.hpp"

namespace stile::node {
namespace {

constexpr unsigned kMaxThreads = 256;

/// Frees what the node remembers of origins that have long been gone.
class Sweeper final : public Task {
 public:
  explicit Sweeper(Roster& roster) : roster_(roster) {}

  Next run(std::uint32_t /*events*/) override {
    const Instant now = clock_now();
    roster_.forget_sessions(now - kLinger);
    return {.at = now + kLinger / 4};
  }

 private:
  /// Far longer than an origin goes on trying, unless it is stopped itself.
  static constexpr std::chrono::seconds kLinger{40};
  Roster& roster_;
};

Status validate(const Config& config) {
  if (config.lanes.empty() || config.lanes.size() > kMaxLanes) {
    return fail(Errc::invalid_argument, fmt::format("a node needs 1 to {} lanes", kMaxLanes));
  }
  // It is what a node without a key uses, so it would admit anyone.
  if (config.key && config.key->bytes == ClusterKey().bytes) {
    return fail(Errc::invalid_argument, "the cluster key is all zeros; see `stile keygen`");
  }
  if (config.io_threads > kMaxThreads) {
    return fail(Errc::invalid_argument, fmt::format("io_threads may be {} at most", kMaxThreads));
  }
  if (config.queue_depth == 0 || config.queue_depth > std::size_t{1} << 32U) {
    return fail(Errc::invalid_argument, "queue_depth must be from 1 to 2^32");
  }
  if (config.busy_poll.count() < 0) {
    return fail(Errc::invalid_argument, "busy_poll may not be negative");
  }
  return {};
}

/// Listens on one more lane, and adds it to the node's address.
Result<lanes::Socket> open_lane(const Config& config, const LaneConfig& lane, Context& context) {
  const auto listen = SocketAddress::resolve(lane.listen);
  if (!listen) return tl::unexpected(listen.error());
  if (!listen->is_loopback() && !config.key && !config.insecure) {
    return fail(Errc::invalid_argument,
                fmt::format("{} is not a loopback address, so the node needs a cluster key (see "
                            "`stile keygen`), or to be told that it is insecure",
                            lane.listen));
  }
  auto advertised = lane.advertise.empty() ? listen : SocketAddress::resolve(lane.advertise);
  if (!advertised) return tl::unexpected(advertised.error());
  if (advertised->is_wildcard()) {
    return fail(Errc::invalid_argument,
                fmt::format("peers cannot dial {}; give the lane an address to advertise",
                            advertised->to_string()));
  }

  auto socket = lanes::Socket::listen(*listen);
  if (!socket) return socket;
  // Origins hang up a fallback that they do not need, so a quiet one has probably been
  // abandoned, and the news lost.
  if (lane.fallback) socket->keep_alive_after(std::chrono::seconds(5));
  context.listening.push_back(socket->local_address());
  if (advertised->port == 0) advertised->port = context.listening.back().port;
  context.address.lanes.push_back({*advertised, lane.fallback});
  return socket;
}

/// Enough for all of one peer's fabric lanes to copy at once.
unsigned choose_threads(const Config& config) {
  if (config.io_threads != 0) return config.io_threads;
  const auto fabric = std::count_if(config.lanes.begin(), config.lanes.end(),
                                    [](const LaneConfig& lane) { return !lane.fallback; });
  return std::clamp(std::thread::hardware_concurrency(), 1U, static_cast<unsigned>(fabric));
}

}  // namespace

Result<std::unique_ptr<Agent>> Agent::start(const Config& config) {
  if (auto valid = validate(config); !valid) return tl::unexpected(valid.error());
  if (sodium_init() < 0) return fail(Errc::system, "cannot initialise libsodium");

  auto agent = std::make_unique<Agent>();
  Context& context = *agent->context;
  std::vector<lanes::Socket> sockets;
  for (const LaneConfig& lane : config.lanes) {
    auto socket = open_lane(config, lane, context);
    if (!socket) return tl::unexpected(socket.error());
    sockets.push_back(std::move(*socket));
  }
  if (auto valid = context.address.validate(); !valid) return tl::unexpected(valid.error());
  agent->directory.emplace(context.regions, context.address);

  context.credentials = {config.key.value_or(ClusterKey()), {context.address, context.listening}};
  context.zero_copy = config.zero_copy;
  context.queue_depth = config.queue_depth;
  while (context.incarnation == protocol::Incarnation::unknown) {
    randombytes_buf(&context.incarnation, sizeof context.incarnation);
  }

  Scheduler& scheduler = context.scheduler;
  const auto busy_poll =
      std::min<std::chrono::microseconds>(config.busy_poll, std::chrono::days(365));
  if (auto started = scheduler.start(choose_threads(config), busy_poll); !started) {
    return tl::unexpected(started.error());
  }
  context.cap = std::make_shared<ConnectionCap>(context.roster, scheduler, config.max_connections);
  scheduler.adopt(context.cap);
  context.staging = std::make_shared<StagingArea>(scheduler);
  scheduler.adopt(context.staging);
  for (unsigned lane = 0; lane < sockets.size(); ++lane) {
    scheduler.adopt(std::make_shared<Listener>(context, std::move(sockets[lane]), lane));
  }
  scheduler.adopt(std::make_shared<Sweeper>(context.roster));
  scheduler.notify();
  return agent;
}

Agent::~Agent() {
  // Closing an endpoint may have to wait for a thread to finish a write.
  while (const auto endpoint = context->roster.any_endpoint()) endpoint->close();
  context->scheduler.stop();
  context->roster.clear();
  context->regions->clear();
}

}  // namespace stile::node
