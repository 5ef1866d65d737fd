#include "boundary.hpp"
#include "objects.hpp"

using namespace stile;
using namespace stile::c;

static_assert(same(STILE_FAULT_STALL, FaultAction::stall) &&
              same(STILE_FAULT_DROP, FaultAction::drop) &&
              same(STILE_FAULT_KILL, FaultAction::kill));
static_assert(same(STILE_FAULT_BOTH, FaultDirection::both) &&
              same(STILE_FAULT_SENT, FaultDirection::sent) &&
              same(STILE_FAULT_RECEIVED, FaultDirection::received));

Result<Fault> stile::c::from_c(const stile_fault& fault) {
  if (!is_up_to(FaultAction::kill, fault.action) ||
      !is_up_to(FaultDirection::received, fault.direction) || fault.lane < STILE_ALL_LANES) {
    return fail(Errc::invalid_argument, "a fault has no such action, direction or lane");
  }
  Fault converted{.action = static_cast<FaultAction>(fault.action),
                  .direction = static_cast<FaultDirection>(fault.direction),
                  .after_bytes = fault.after_bytes};
  if (fault.lane != STILE_ALL_LANES) converted.lane = fault.lane;
  if (fault.duration_us != STILE_FOREVER) converted.duration.emplace(fault.duration_us);
  if (fault.peer != nullptr) {
    auto peer = Address::parse(fault.peer);
    if (!peer) return tl::unexpected(peer.error());
    converted.peer = std::move(*peer);
  }
  return converted;
}

stile_status stile_node_inject(stile_node* node, const stile_fault* fault) {
  return guard({node, fault}, [&] {
    return from_c(*fault).and_then([&](const Fault& valid) { return node->node.inject(valid); });
  });
}

stile_status stile_node_clear_faults(stile_node* node) {
  return guard({node}, [&] {
    node->node.clear_faults();
    return Status();
  });
}
