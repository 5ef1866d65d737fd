#include "sim/handlers.hpp"

#include "sim/contents.hpp"
#include "sim/shortage.hpp"

namespace stile::sim {

Handlers::Handlers(World& world, Memory& memory, Ledger& ledger)
    : world_(world), memory_(memory), ledger_(ledger) {
  perhaps_fill_up();
}

CallResult Handlers::handle(Service service, Bytes request,
                            protocol::LeaseEnd /*expiry*/) noexcept {
  CallResult result{.status = world_.random.pick({Errc::ok, Errc::ok, Errc::bad_key}),
                    .size = world_.random.pick<std::uint8_t>({0, 9, kMaxResultBytes})};
  Shortage::exempt([&] {
    std::ranges::copy(draw_contents(world_.random, result.size), result.data.begin());
    ledger_.handled(memory_, service, request, result);
  });
  return result;
}

bool Handlers::notify(Bytes data, protocol::LeaseEnd /*expiry*/) {
  last_ = std::vector(data.begin(), data.end());  // Memory may run out, as in the node.
  Shortage::exempt([&] {
    ledger_.handled(memory_, Service::notifications, data, {});
    if (has_room_for_notifications()) return perhaps_fill_up();
    excess_bytes_ += data.size();
    world_.require(excess_bytes_ <= world_.scenario.tuning.credit_bytes, Checker::isolation,
                   "a full queue has been brought {} more bytes", excess_bytes_);
  });
  return true;
}

// Now and then for longer than any deadline.
void Handlers::perhaps_fill_up() {
  if (!world_.faults_allowed || !world_.random.one_in(world_.scenario.full_queue_odds)) return;
  const Duration span = world_.random.one_in(40) ? 35s : world_.random.spread(1ms, 4s);
  world_.trace("the target has no room for notifications for {} ms", span / 1ms);
  full_until_ = world_.now() + span;
  excess_bytes_ = 0;
  ledger_.withheld(full_until_);
}

}  // namespace stile::sim
