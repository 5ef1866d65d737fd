#include "stile/outbox.hpp"

#include <fmt/core.h>

#include "handoff/inbox/outbox_driver.hpp"
#include "handoff/inbox/sleep.hpp"
#include "node/node_core.hpp"
#include "stile/inbox.hpp"
#include "values/priority.hpp"

namespace stile {

Delivery::Delivery(std::shared_ptr<handoff::OutgoingBlock> block) : block_(std::move(block)) {}

std::uint64_t Delivery::number() const {
  return block_.inherited() ? 0 : block_->ordinal;
}

bool Delivery::done() const {
  return block_.inherited() || block_->done;
}

Status Delivery::wait(std::chrono::nanoseconds timeout) const {
  if (block_.inherited()) return Birth::refusal();
  if (!done() && timeout.count() > 0) {
    const auto driver = block_->driver.lock();
    if (driver && driver->drive(*block_, timeout)) timeout = {};
  }
  return handoff::sleep_on(block_->doorbell, timeout, [this]() -> Status {
    if (!block_->done) return fail(Errc::try_again);
    const std::optional<Error>& error = block_->error;
    return error ? Status(tl::unexpected(*error)) : Status();
  });
}

void Delivery::cancel() const {
  if (done()) return;
  if (const auto driver = block_->driver.lock()) driver->cancel(*block_);
}

Result<Outbox> Outbox::open(Node& node, const Address& peer, const OutboxOptions& options) {
  if (node::NodeCore::birth_of(node).inherited()) return Birth::refusal();
  if (const Status valid = peer.validate(); !valid) return tl::unexpected(valid.error());
  if (options.deadline < TransferOptions::kLeastDeadline) {
    return fail(Errc::invalid_argument,
                "an outbox's deadline is two seconds or more; to give up sooner, close it");
  }
  if (const Status valid = check_priority(options.priority); !valid)
    return tl::unexpected(valid.error());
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

Status Outbox::set_priority(Priority priority) {
  if (driver_.inherited()) return Birth::refusal();
  return driver_->set_priority(priority);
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
  auto outgoing = std::make_shared<handoff::OutgoingBlock>();
  outgoing->driver = driver_.share();
  outgoing->bytes = block;
  outgoing->id = id;
  return driver_->send(outgoing).map([&] { return Delivery(std::move(outgoing)); });
}

Status Outbox::flush(std::chrono::nanoseconds timeout) {
  if (driver_.inherited()) return Birth::refusal();
  return driver_->flush(timeout);
}

Status Outbox::flush(UntilReleased& until, std::chrono::nanoseconds timeout) {
  if (driver_.inherited()) return Birth::refusal();
  return driver_->flush(until, timeout);
}

std::vector<UnreleasedBlock> Outbox::unreleased() const {
  return driver_.usable() ? driver_->unreleased() : std::vector<UnreleasedBlock>();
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
