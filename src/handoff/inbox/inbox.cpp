#include "stile/inbox.hpp"

#include <fmt/core.h>

#include "handoff/inbox/block_store.hpp"
#include "handoff/inbox/sleep.hpp"

namespace stile {

Block::Block(std::shared_ptr<handoff::BlockStore> store, handoff::Arrival&& arrival)
    : store_(std::move(store)),
      label_{arrival.id, std::move(arrival.sender), arrival.offset, arrival.size_bytes} {}

Block& Block::operator=(Block&& other) noexcept {
  Block taken(std::move(other));
  std::swap(store_, taken.store_);
  std::swap(label_, taken.label_);
  return *this;
}

Block::~Block() {
  if (store_.usable()) store_->release(offset());
}

Result<std::span<std::byte>> Block::data() const {
  if (store_.inherited()) return Birth::refusal();
  if (store_.usable()) return store_->memory().subspan(offset(), size_bytes());
  return fail(
      Errc::invalid_argument,
      fmt::format("block {} has been released already, and its slot may hold another", id()));
}

Status Block::release() {
  return data().map([this](std::span<std::byte> /*still_held*/) {
    std::exchange(store_, detail::ProcessLocal<handoff::BlockStore>(nullptr))->release(offset());
  });
}

void handoff::Unused::abandon(Block& block) noexcept {
  if (!block.store_.usable()) return;
  std::exchange(block.store_, detail::ProcessLocal<BlockStore>(nullptr))->abandon(block.offset());
}

Inbox::Inbox(std::shared_ptr<handoff::BlockStore> store) : store_(std::move(store)) {}

Inbox& Inbox::operator=(Inbox&& other) noexcept {
  Inbox taken(std::move(other));
  std::swap(store_, taken.store_);
  return *this;
}

Inbox::~Inbox() {
  if (close() > 0) store_->give_up();
}

Result<Block> Inbox::receive(std::chrono::nanoseconds timeout) const {
  if (store_.inherited()) return Birth::refusal();
  auto arrival = handoff::sleep_on(
      store_->doorbell(), timeout, [this] { return store_->take(); }, store_->longest_sleep());
  if (arrival) return Block(store_.share(), std::move(*arrival));
  static const Error none(Errc::try_again, "no block came in time");
  return tl::unexpected(arrival.error().code() == Errc::try_again ? none : arrival.error());
}

Result<bool> Inbox::wait(std::chrono::nanoseconds timeout) const {
  if (store_.inherited()) return Birth::refusal();
  const Status ready = handoff::sleep_on(
      store_->doorbell(), timeout, [this] { return store_->peek(); }, store_->longest_sleep());
  if (ready || ready.error().code() == Errc::try_again) return ready.has_value();
  return tl::unexpected(ready.error());
}

Result<InboxStatus> Inbox::status() const {
  if (store_.inherited()) return Birth::refusal();
  return store_->status();
}

Doorbell& Inbox::doorbell() const {
  return store_->doorbell();
}

std::size_t Inbox::close() {
  return store_.usable() ? store_->close() : 0;
}

}  // namespace stile
