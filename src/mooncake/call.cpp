#include "mooncake/call.hpp"

namespace stile::mooncake {

Call::Call(std::shared_ptr<Peer> peer, Transport& transport, bool is_write, std::uint32_t serial)
    : peer_(std::move(peer)),
      transport_(transport),
      serial_(serial),
      request_(std::make_shared<Request>(is_write ? Request::Kind::write : Request::Kind::read)),
      intent_{.is_write = is_write,
              .ordered_at = steady_now(),
              .began_at = unslewed_time(transport.tuning),
              .known = peer_->process()},
      commitment_(intent_.known
                      ? transport.commitments->accept(intent_.known->found.address.incarnation,
                                                      intent_.known->found.address)
                      : transport.commitments->accept(node::Commitments::kAnyProcess)) {
  if (intent_.known) intent_.known_clock = intent_.known->clock();
}

bool Call::guess() {
  std::optional<Binding> binding = intent_.known ? intent_.known->guess(intent_) : std::nullopt;
  if (binding) binding_ = std::move(*binding);
  return binding.has_value();
}

bool Call::bind_for(Duration time) {
  if (binding_) return true;
  if (!steps_) steps_.emplace(peer_->bind(intent_));
  if (!steps_->run_for(time)) return false;
  Steps<Result<Binding>> ended = std::move(*steps_);
  steps_.reset();
  binding_ = ended.take();
  return true;
}

void Call::start(Pages local) {
  Binding binding = std::move(**binding_);
  binding_.reset();
  transport_.start(*request_, std::move(binding), std::move(local), notification_);
}

}  // namespace stile::mooncake
