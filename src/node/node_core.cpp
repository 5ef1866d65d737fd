#include "node/node_core.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <system_error>
#include <vector>

#include "memory/driver.hpp"
#include "node/calls/version_handler.hpp"
#include "node/drain/drainer.hpp"
#include "node/drain/farewells.hpp"
#include "node/drain/goodbye_handler.hpp"
#include "node/outbound/outbound.hpp"
#include "os/cores.hpp"
#include "os/descriptors.hpp"
#include "os/openmp.hpp"
#include "os/restart.hpp"
#include "os/uncancellable.hpp"
#include "values/text.hpp"

namespace stile::node {
namespace {

constexpr unsigned kMaxThreads = Scheduler::kMaxThreads;

Status check_guard_on_late_writes() try {
  if (os::can_abort_sequences()) return {};
  return fail(Errc::system,
              "the kernel refuses both rseq and timer_create, so this process could finish a write "
              "long after a pause; allow either in its sandbox");
} catch (const std::system_error& error) {
  return fail(Errc::system, fmt::format("cannot start a thread: {}", error.what()));
}

Status validate(const Config& config) {
  if (config.lanes.empty() || config.lanes.size() > kMaxLanes) {
    return fail(Errc::invalid_argument, fmt::format("a node needs 1 to {} lanes", kMaxLanes));
  }
  if (std::ranges::all_of(config.lanes, &LaneConfig::fallback)) {
    return fail(Errc::invalid_argument, "at least one lane must not be a fallback");
  }
  if (config.encrypt && !config.key) {
    return fail(Errc::invalid_argument, "encrypt needs a cluster key; see `stile keygen`");
  }
  if (config.io_threads > kMaxThreads) {
    return fail(Errc::invalid_argument, fmt::format("io_threads may be {} at most", kMaxThreads));
  }
  if (config.streams > protocol::kMaxStreams) {
    return fail(Errc::invalid_argument,
                fmt::format("streams may be {} at most", protocol::kMaxStreams));
  }
  if (config.queue_depth == 0 || config.queue_depth > std::size_t{1} << 32U) {
    return fail(Errc::invalid_argument, "queue_depth must be from 1 to 2^32");
  }
  if (std::max({config.dscp.urgent, config.dscp.normal, config.dscp.bulk}) > Dscp::kMost) {
    return fail(Errc::invalid_argument, fmt::format("a DSCP may be {} at most", Dscp::kMost));
  }
  if (config.busy_poll.count() < 0) {
    return fail(Errc::invalid_argument, "busy_poll may not be negative");
  }
  return {};
}

/// Each lane's cores, as they were given, or else those near its card.
Result<std::vector<Scheduler::Lane>> cores_of_lanes(const Config& config,
                                                    std::span<const ports::Port> ports) {
  const os::Cores allowed = os::unbound_cores();
  std::vector<Scheduler::Lane> lanes;
  for (const LaneConfig& lane : config.lanes) {
    os::Cores cores;
    if (!lane.cores.empty()) {
      cores = allowed & os::Cores::parse(lane.cores).value_or(cores);
      if (cores.empty()) {
        return fail(Errc::invalid_argument,
                    fmt::format("the cores of lane {} must be a list such as \"0-7,16-23\", with "
                                "some that this process may use, and not {}",
                                lanes.size(), values::quote(lane.cores)));
      }
    } else if (!ports.empty() && !ports[lanes.size()].interface.empty()) {
      cores = allowed & os::Cores::near(ports[lanes.size()].interface);
    }
    lanes.push_back({.cores = cores.empty() ? allowed : cores, .fallback = lane.fallback});
  }
  // Threads that are never confined go on following whoever confines the process.
  if (std::ranges::all_of(lanes, [&](const auto& lane) { return lane.cores == allowed; })) {
    for (Scheduler::Lane& lane : lanes) lane.cores = {};
  }
  return lanes;
}

std::size_t count_sets(std::span<const Scheduler::Lane> lanes) {
  return std::ranges::count_if(lanes, [&](const Scheduler::Lane& lane) {
    return &*std::ranges::find(lanes, lane.cores, &Scheduler::Lane::cores) == &lane;
  });
}

/// One for each core, as long as their descriptors, three each, are under a tenth of all.
std::size_t affordable_threads() {
  return std::min({os::unbound_cores().size(), os::core_quota().value_or(kMaxThreads),
                   os::descriptor_limit() / 32});
}

/// The same, within the limit on threads.
Result<std::vector<Scheduler::Lane>> place_lanes(const Config& config,
                                                 std::span<const ports::Port> ports) {
  auto lanes = cores_of_lanes(config, ports);
  // Nearness is only a preference, and gives way to a limit on threads.
  if (lanes && config.io_threads != 0 && count_sets(*lanes) > config.io_threads) {
    lanes = cores_of_lanes(config, {});
  }
  if (!lanes || config.io_threads == 0 || config.io_threads >= count_sets(*lanes)) return lanes;
  return fail(Errc::invalid_argument,
              fmt::format("the lanes have {} different sets of cores, so io_threads must be at "
                          "least that",
                          count_sets(*lanes)));
}

Status start_threads(Context& context, const Config& config) {
  const auto lanes = place_lanes(config, context.ports.states()->ports);
  if (!lanes) return tl::unexpected(lanes.error());
  const std::size_t least = count_sets(*lanes);
  const auto chosen =
      static_cast<unsigned>(std::clamp<std::size_t>(affordable_threads(), least, kMaxThreads));
  return context.scheduler.start(
      *lanes, config.io_threads != 0 ? config.io_threads : chosen,
      std::min<std::chrono::microseconds>(config.busy_poll, std::chrono::days(365)));
}

Status watch_local_users(const Config& config, Context& context) {
  if (config.key || config.insecure || context.local_users.emplace().can_tell()) return {};
  return fail(Errc::system,
              "this system does not say which user has made a connection, so a node needs a "
              "cluster key (see `stile keygen`), or `insecure` to admit every user");
}

}  // namespace

Status NodeCore::rehearse(Config config) {
  const auto keys = settle_keys(config);
  if (!keys) return tl::unexpected(keys.error());
  if (auto valid = validate(config); !valid) return valid;
  if (auto valid = keys->empty() ? Status() : validate_keys(*keys); !valid) return valid;
  if (sodium_init() < 0) return fail(Errc::system, "cannot initialise libsodium");
  const auto context = std::make_unique<Context>();
  if (auto watched = watch_local_users(config, *context); !watched) return watched;
  const auto names = PortKeeper::names_in(config);
  if (!names) return tl::unexpected(names.error());
  const std::vector<ports::Port> ports =
      ports::survey(*names, ports::Host::read().value_or(ports::Host()), {}, lanes::is_local);
  Status started =
      context->rdma.start(config, ports, context->ports, context->news, context->movers);
  context->rdma.stop_waking();
  context->rdma.clear();
  if (!started) return started;
  return place_lanes(config, ports).map([](const auto& /*lanes*/) {});
}

Result<std::unique_ptr<NodeCore>> NodeCore::start(Config config, Directory::Start directory) {
  auto keys = settle_keys(config);
  if (!keys) return tl::unexpected(keys.error());
  if (auto valid = validate(config); !valid) return tl::unexpected(valid.error());
  if (sodium_init() < 0) return fail(Errc::system, "cannot initialise libsodium");
  if (auto guarded = check_guard_on_late_writes(); !guarded) return tl::unexpected(guarded.error());
  memory::Driver::look_for_gpus();

  auto core = std::make_unique<NodeCore>();
  Context& context = *core->context;
  if (auto started = core->keys.start(std::move(*keys), config.key_file); !started)
    return tl::unexpected(started.error());
  if (auto watched = watch_local_users(config, context); !watched)
    return tl::unexpected(watched.error());
  context.editions.common.encrypt = config.encrypt;
  if (config.key && !lanes::AesGcm::is_wide())
    context.editions.common.offer.ciphers &= ~bit_of(lanes::Cipher::aes_gmac);
  context.editions.common.claimed = &context.claimed;
  context.tuning.streams = config.streams;
  context.dscp = config.dscp;
  context.movers.start(config);
  const char* const credits = ::secure_getenv("STILE_CREDITS");
  context.gives_credits = credits == nullptr || std::string_view(credits) != "0";
  context.queue_depth = config.queue_depth;
  context.incarnation =
      protocol::Incarnation{lanes::fingerprint(context.editions.common.pair->public_key())};
  context.editions.common.identity.address.incarnation = raw(context.incarnation);
  context.regions->set_owner(raw(context.incarnation));
  std::ignore = context.services->add(Service::keys, context.regions->issued_keys());
  std::ignore = context.services->add(Service::intake, core->intake_);
  std::ignore = context.services->add(kFarewellService, *core->farewells_);
  std::ignore = context.services->add(kGoodbyeService, *core->goodbye_handler_);
  std::ignore = context.services->add(kVersionService, version_handler());
  core->directory->begin(raw(context.incarnation), directory);

  Scheduler& scheduler = context.scheduler;
  context.cap = std::make_shared<ConnectionCap>(context.roster, config.max_connections);
  scheduler.adopt(context.cap);
  context.queues = std::make_shared<QueueBudget>(QueueBudget::operations_for(config.queue_depth));
  scheduler.adopt(context.queues);
  context.staging = std::make_shared<StagingArea>();
  scheduler.adopt(context.staging);
  if (auto started = context.lookout.start(); !started) return tl::unexpected(started.error());
  auto keeper = PortKeeper::start(context, *core->directory, config);
  if (!keeper) return tl::unexpected(keeper.error());
  core->keeper_ = std::move(*keeper);
  if (auto started = context.rdma.start(config, context.ports.states()->ports, context.ports,
                                        context.news, context.movers);
      !started)
    return tl::unexpected(started.error());
  context.sweeper = std::make_shared<Sweeper>(context.roster);
  scheduler.adopt(context.sweeper);
  scheduler.adopt(core->farewells_);
  if (auto started = start_threads(context, config); !started)
    return tl::unexpected(started.error());
  return core;
}

NodeCore::NodeCore()
    : drainer_(std::make_unique<Drainer>(std::shared_ptr<Leaving>(context, &context->leaving))) {
  farewells_ = std::make_shared<Farewells>(*context, tally, drainer_->commitments);
  goodbye_handler_ = std::make_unique<GoodbyeHandler>(drainer_->commitments);
}

NodeCore::~NodeCore() {
  const os::Uncancellable uncancellable;
  context->stopping.request_stop();
  context->goodbyes.say(context);
  drainer_.reset();
  keeper_.reset();
  keys.stop();
  // Closing an endpoint may have to wait for a thread to finish a write.
  while (const auto endpoint = context->roster.any_endpoint()) endpoint->close();
  context->devices.mute();
  context->regions->recalls().stop_waking();
  context->rdma.stop_waking();
  context->scheduler.stop();
  context->lookout.stop();
  context->rdma.clear();
  context->devices.stop();
  context->notifications->close();
  context->roster.clear();
  context->regions->clear();
  etcd_watcher = {};  // Here, since joining it is a point of cancellation.
}

}  // namespace stile::node
