#include "control/operator.hpp"

#include <functional>

#include "node/calls/version_handler.hpp"
#include "node/drain/farewells.hpp"
#include "node/node_core.hpp"
#include "stile/transfers.hpp"

namespace stile::control {
namespace {

JsonText encode_transfer(const TransferStats& stats) {
  const std::chrono::nanoseconds started_at = stats.started_at.time_since_epoch();
  return JsonText::object({{"label", stats.label},
                           {"peer", stats.peer.to_string()},
                           {"is_push", stats.is_push},
                           {"size_bytes", stats.size_bytes},
                           {"outcome", stats.outcome ? JsonText(name(*stats.outcome)) : JsonText()},
                           {"started_at_ns", started_at.count()},
                           {"total_ns", stats.total().count()},
                           {"queued_ns", stats.queued.count()},
                           {"held_ns", stats.held.count()},
                           {"moving_ns", stats.moving.count()},
                           {"retrying_ns", stats.retrying.count()},
                           {"lane_bytes", JsonText::array(stats.lane_bytes, std::identity())},
                           {"resent_bytes", stats.resent_bytes}});
}

}  // namespace

void add_standing(JsonText& status, const Node& node) {
  const node::Context& context = *node::NodeCore::of(node).context;
  status.add("version", node::version());
  status.add("draining", context.leaving.is_self());
  const auto departed = node::Farewells::departed_endpoints(context, Instant::clock::now());
  status.add("departed_endpoints", JsonText::array(departed, std::identity()));
}

JsonText encode_slowest_transfers(const Node& node) {
  return JsonText::array(Transfers::slowest(node), encode_transfer);
}

}  // namespace stile::control
