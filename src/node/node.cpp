#include "stile/node.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "memory/locator.hpp"
#include "memory/ordering.hpp"
#include "node/devices/copy_pump.hpp"
#include "node/drain/drainer.hpp"
#include "node/node_core.hpp"
#include "node/outbound/outbound.hpp"
#include "os/file.hpp"
#include "os/page_faults.hpp"
#include "os/uncancellable.hpp"

namespace stile {
namespace {

/// Otherwise only a peer would hear of it, at its first operation.
Status check_protection(const os::MemoryMap& map, Bytes memory, Rights rights) {
  using os::Protection;
  if (rights == Rights::none) return {};
  const Protection found = map.weakest(memory);
  if (found >= (rights == Rights::read ? Protection::read_only : Protection::writable)) return {};
  const char* const advice =
      found == Protection::read_only
          ? "writable, so peers cannot have the right to put or to apply atomics; register them "
            "with the read right alone"
          : "readable host memory; check the address and the size, and if it is a GPU pointer, "
            "that it is CUDA's and has not been freed";
  return fail(Errc::invalid_argument, fmt::format("the {} bytes at {} are not all {}",
                                                  memory.size(), fmt::ptr(memory.data()), advice));
}

/// That of the memory's device, or null for the host's.
Result<std::shared_ptr<node::CopyPump>> pump_for(node::Context& context, Bytes memory) {
  const auto device = memory::Locator().device_of(memory);
  if (!device) return tl::unexpected(device.error());
  if (!*device) return nullptr;
  memory::make_copies_synchronous(memory, **device);
  return context.devices.pump(**device, node::Devices::Side::target, context.scheduler);
}

/// So that the default rights will do for a GPU's memory.
Result<Rights> without_atomics(Rights rights) {
  Rights left = Rights::none;
  for (const Rights each : {Rights::read, Rights::write}) {
    if (allows(rights, each)) left = left | each;
  }
  if (left == rights || allows(rights, Rights::all)) return left;
  return fail(Errc::invalid_argument,
              "a region on a GPU cannot take atomics; keep counters in host memory");
}

/// One that cannot be pinned is served all the same, by the CPU. Its lanes have logged why.
Exposure expose_region(node::Context& context, MutableBytes memory, Rights rights) {
  const bool is_readable = allows(rights, Rights::read);
  if (!is_readable && !allows(rights, Rights::write)) return {};
  if (memory.size() < protocol::wire::kMaxInlineBytes) return {};
  return context.movers.expose(memory, is_readable).value_or(Exposure());
}

Result<std::unique_ptr<node::NodeCore>> start_agent(const Config& config,
                                                    node::Directory::Start start) {
  const os::Uncancellable uncancellable;
  os::plug_standard_descriptors();
  return node::NodeCore::start(config, start);
}

}  // namespace

Result<Node> Node::start(const Config& config) {
  auto core = start_agent(config, node::Directory::Start::empty);
  if (!core) return tl::unexpected(core.error());
  return Node(std::move(*core));
}

Result<Node> Node::start_unpublished(const Config& config) {
  auto core = start_agent(config, node::Directory::Start::pending);
  if (!core) return tl::unexpected(core.error());
  return Node(std::move(*core));
}

Node::Node(std::unique_ptr<node::NodeCore> core) : core_(std::move(core)) {}
Node::Node(Node&&) noexcept = default;
Node& Node::operator=(Node&&) noexcept = default;
Node::~Node() = default;

const Address& Node::address() const {
  return core_->context->address();
}

std::uint64_t Node::incarnation() const {
  return raw(core_->context->incarnation);
}

Result<Region> Node::register_region(std::span<std::byte> memory, Rights rights, Doorbell* doorbell,
                                     std::uint64_t first_offset) {
  const os::Uncancellable uncancellable;
  if (core_.inherited()) return Birth::refusal();
  if (memory.data() == nullptr || memory.empty()) {
    return fail(Errc::invalid_argument, "a region needs at least one byte of memory");
  }
  if (!allows(Rights::all | Rights::blind_atomic, rights))
    return fail(Errc::invalid_argument, "there are no such rights");
  if (first_offset > UINT64_MAX - memory.size()) {
    return fail(Errc::invalid_argument, "the region's offsets do not fit in 64 bits");
  }
  const auto pump = pump_for(*core_->context, memory);
  if (!pump) return tl::unexpected(pump.error());
  if (*pump) {
    const Result<Rights> left = without_atomics(rights);
    if (!left) return tl::unexpected(left.error());
    rights = *left;
  } else if (auto allowed = check_protection(core_->memory_map, memory, rights); !allowed) {
    return tl::unexpected(allowed.error());
  } else {
    os::catch_page_faults();
  }
  const auto& table = core_->context->regions;
  auto registration = std::make_shared<node::Registration>(
      table,
      protocol::RegionView{
          .memory = memory, .rights = rights, .first_offset = first_offset, .device = pump->get()},
      doorbell, *pump);
  registration->hold(expose_region(*core_->context, memory, rights));
  table->add(*registration);
  return Region(std::move(registration));
}

Result<Exposure> Node::expose(std::span<std::byte> memory, bool readable) {
  const os::Uncancellable uncancellable;
  if (core_.inherited()) return Birth::refusal();
  if (memory.data() == nullptr || memory.empty())
    return fail(Errc::invalid_argument, "an exposure needs at least one byte of memory");
  return core_->context->movers.expose(memory, readable);
}

Endpoint Node::connect(const Address& peer) {
  return connect(peer, core_->completions);
}

Endpoint Node::connect(const Address& peer, const CompletionQueue& completions) {
  return connect_to_claimant(peer, completions, {}, 0);
}

Endpoint Node::connect(const Address& peer, const CompletionQueue& completions, Refusals refusals) {
  Endpoint endpoint = connect(peer, completions);
  if (refusals == Refusals::soft) endpoint.outbound_->make_soft();
  return endpoint;
}

Endpoint Node::connect_to_process(const Address& peer, const CompletionQueue& completions) {
  const Birth birth = core_.inherited() ? core_.birth() : completions.queue_.birth();
  node::PeerLanes lanes(birth.inherited() ? Address() : peer, node::PeerLanes::Purpose::transfer);
  auto outbound =
      node::Outbound::open(core_->context, std::move(lanes), completions.queue_.share());
  outbound->make_soft();
  return Endpoint(std::move(outbound), birth);
}

Endpoint Node::connect_like(const Endpoint& other, const CompletionQueue& completions) {
  if (core_.inherited() || completions.queue_.inherited()) return connect({}, completions);
  node::PeerLanes lanes(other.peer(), node::PeerLanes::Purpose::work, other.outbound_->claim());
  lanes.expect(other.outbound_->expected());
  return Endpoint(
      node::Outbound::open(core_->context, std::move(lanes), completions.queue_.share()),
      completions.queue_.birth());
}

Endpoint Node::connect_to_claimant(const Address& peer, const CompletionQueue& completions,
                                   std::string_view claim, std::uint64_t incarnation) {
  // What is made from something inherited is inherited too. With no address it takes no lock.
  const Birth birth = core_.inherited() ? core_.birth() : completions.queue_.birth();
  node::PeerLanes lanes(birth.inherited() ? Address() : peer, node::PeerLanes::Purpose::work,
                        lanes::digest_of(claim));
  lanes.expect(protocol::Incarnation{incarnation});
  return Endpoint(
      node::Outbound::open(core_->context, std::move(lanes), completions.queue_.share()), birth);
}

const CompletionQueue& Node::completions() const {
  return core_->completions;
}

const Notifications& Node::notifications() const {
  return core_->notifications;
}

Result<Serving> Node::serve(Service service, CallHandler& handler) {
  if (core_.inherited()) return Birth::refusal();
  const auto& services = core_->context->services;
  if (!services->add(service, handler)) {
    return fail(Errc::invalid_argument, fmt::format("service {} has a handler on this node already",
                                                    protocol::raw(service)));
  }
  return Serving(services, service);
}

Status Node::publish(std::string_view name, std::string_view value) {
  if (core_.inherited()) return Birth::refusal();
  return core_->directory->publish(name, value);
}

Status Node::set_keys(std::span<const ClusterKey> keys) {
  const os::Uncancellable uncancellable;
  if (core_.inherited()) return Birth::refusal();
  return core_->keys.set(keys);
}

KeysSnapshot Node::keys() const {
  return core_.inherited() ? KeysSnapshot() : core_->keys.snapshot();
}

Status Node::set_lane_enabled(unsigned lane, bool enabled) {
  const os::Uncancellable uncancellable;
  if (core_.inherited()) return Birth::refusal();
  return core_->keeper().set_enabled(lane, enabled);
}

Status Node::drain(std::chrono::nanoseconds timeout) {
  const os::Uncancellable uncancellable;
  if (core_.inherited()) return Birth::refusal();
  return core_->drainer().drain(*this, timeout);
}

Status Node::inject(const Fault& fault) {
  if (core_.inherited()) return Birth::refusal();
  if (fault.peer) {
    if (auto valid = fault.peer->validate(); !valid) return valid;
  }
  const auto own = core_->context->ports.states();
  // With no fallback of our own, a peer's counts as one lane past our last.
  const bool one_more = std::ranges::none_of(own->ports, &ports::Port::fallback);
  if (fault.lane && *fault.lane >= own->ports.size() + (one_more ? 1 : 0)) {
    return fail(Errc::invalid_argument, fmt::format("this node has no lane {}", *fault.lane));
  }
  if (fault.duration && fault.duration->count() < 0) {
    return fail(Errc::invalid_argument, "a fault's duration may not be negative");
  }
  node::Context& context = *core_->context;
  context.faults.add(fault, node::clock_now());
  context.scheduler.wake_all();
  return {};
}

void Node::clear_faults() {
  if (core_.inherited()) return;
  node::Context& context = *core_->context;
  context.faults.clear();
  context.scheduler.wake_all();
}

Snapshot Node::snapshot() const {
  const node::Context& context = *core_->context;
  Snapshot snapshot;
  snapshot.started_at = context.started_at;
  snapshot.lanes.resize(context.editions.current().identity.places.size());
  if (core_.inherited()) return snapshot;
  snapshot.regions = context.regions->size();
  snapshot.notifications = context.notifications->total_size();
  snapshot.io_threads = context.scheduler.most_threads();
  snapshot.io_threads_started = context.scheduler.started_threads();
  snapshot.keys = keys();
  context.ports.describe(snapshot);
  context.roster.describe(snapshot);
  context.rdma.describe(snapshot);  // After the lanes' bytes, so that it has counted them all.
  snapshot.counters.allocation_failures = context.scheduler.allocation_failures();
  context.movers.describe(snapshot.counters);
  context.news.describe(snapshot);
  core_->tally->describe(snapshot);
  return snapshot;
}

LaneWatch Node::watch_lanes(bool routine) {
  if (core_.inherited()) return LaneWatch(node::LaneNews().subscribe(routine));  // Never any news.
  return LaneWatch(core_->context->news.subscribe(routine));
}

}  // namespace stile
