#include "node/agent.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <thread>

#include "node/outbound.hpp"
#include "node/sweeper.hpp"

namespace stile::node {
namespace {

constexpr unsigned kMaxThreads = 256;

Status validate(const Config& config) {
  if (config.lanes.empty() || config.lanes.size() > kMaxLanes) {
    return fail(Errc::invalid_argument, fmt::format("a node needs 1 to {} lanes", kMaxLanes));
  }
  if (std::ranges::all_of(config.lanes, &LaneConfig::fallback)) {
    return fail(Errc::invalid_argument, "at least one lane must not be a fallback");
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
  context.editions.common.key = config.key.value_or(ClusterKey());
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
  for (std::shared_ptr<Usher>* usher : {&context.departures, &context.arrivals}) {
    *usher = std::make_shared<Usher>(scheduler, context.tuning);
    scheduler.adopt(*usher);
  }
  auto keeper = PortKeeper::start(context, agent->directory, config);
  if (!keeper) return tl::unexpected(keeper.error());
  agent->keeper_ = std::move(*keeper);
  scheduler.adopt(std::make_shared<Sweeper>(context.roster));
  scheduler.notify();
  return agent;
}

Agent::~Agent() {
  keeper_.reset();
  // Closing an endpoint may have to wait for a thread to finish a write.
  while (const auto endpoint = context->roster.any_endpoint()) endpoint->close();
  context->scheduler.stop();
  if (context->arrivals) context->arrivals->clear();
  context->roster.clear();
  context->regions->clear();
}

}  // namespace stile::node
