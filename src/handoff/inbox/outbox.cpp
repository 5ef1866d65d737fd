#include "stile/outbox.hpp"

#include <fmt/core.h>

#include "handoff/inbox/outbox_driver.hpp"
#include "handoff/inbox/sleep.hpp"
#include "node/agent.hpp"
#include "stile/inbox.hpp"

namespace stile {

Delivery::Delivery(std::shared_ptr<handoff::Parcel> parcel) : parcel_(std::move(parcel)) {}

bool Delivery::done() const {
  return parcel_.inherited() || parcel_->done;
}

Status Delivery::wait(std::chrono::nanoseconds timeout) const {
  if (parcel_.inherited()) return Birth::refusal();
  if (!done() && timeout.count() > 0) {
    const auto driver = parcel_->driver.lock();
    if (driver && driver->drive(*parcel_, timeout)) timeout = {};
  }
  return handoff::sleep_on(parcel_->doorbell, timeout, [this]() -> Status {
    if (!parcel_->done) return fail(Errc::try_again);
    const std::optional<Error>& error = parcel_->error;
    return error ? Status(tl::unexpected(*error)) : Status();
  });
}

void Delivery::cancel() const {
  if (done()) return;
  if (const auto driver = parcel_->driver.lock()) driver->cancel(*parcel_);
}

Result<Outbox> Outbox::open(Node& node, const Address& peer, const OutboxOptions& options) {
  if (node::Agent::birth_of(node).inherited()) return Birth::refusal();
  if (const Status valid = peer.validate(); !valid) return tl::unexpected(valid.error());
  if (options.deadline < TransferOptions::kLeastDeadline) {
    return fail(Errc::invalid_argument,
                "an outbox's deadline is two seconds or more; to give up sooner, close it");
  }
  return handoff::OutboxDriver::open(node, peer, options).map([](auto driver) {
    return Outbox(std::move(driver));
  });
}

Outbox::Outbox(std::shared_ptr<handoff::OutboxDriver> driver) : driver_(std::move(driver)) {}

Outbox& Outbox::operator=(Outbox&& other) noexcept {
  Outbox taken(std::move(other));
  std::swap(driver_, taken.driver_);
  return *this;
}

Outbox::~Outbox() {
  close();
}

Result<Delivery> Outbox::send(std::span<const std::byte> block, std::uint64_t id) {
  if (driver_.inherited()) return Birth::refusal();
  if (block.size() > InboxOptions::kMostBlockBytes) {
    return fail(Errc::invalid_argument, fmt::format("a block has up to {} bytes, not {}",
                                                    InboxOptions::kMostBlockBytes, block.size()));
  }
  if (block.data() == nullptr && !block.empty()) {
    return fail(Errc::invalid_argument, "a block is a null pointer, but its size is not 0");
  }
  auto parcel = std::make_shared<handoff::Parcel>();
  parcel->driver = driver_.share();
  parcel->bytes = block;
  parcel->id = id;
  return driver_->send(parcel).map([&] { return Delivery(std::move(parcel)); });
}

Status Outbox::flush(std::chrono::nanoseconds timeout) {
  if (driver_.inherited()) return Birth::refusal();
  return driver_->flush(timeout);
}

TransferState Outbox::state() const {
  return driver_.usable() ? driver_->state() : TransferState::done;
}

std::size_t Outbox::pending() const {
  return driver_.usable() ? driver_->pending() : 0;
}

void Outbox::close() {
  if (driver_.usable()) driver_->close();
}

}  // namespace stile
