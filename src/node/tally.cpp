#include "node/tally.hpp"

#include <algorithm>

#include "node/node_core.hpp"

namespace stile::node {
namespace {

void add_totals(InboxStatus& to, const InboxStatus& more) {
  to.arrived_blocks += more.arrived_blocks;
  to.arrived_bytes += more.arrived_bytes;
  to.revoked_slots += more.revoked_slots;
}

}  // namespace

TransferCounts Tally::Work::read() const {
  const auto count = [this](TransferState state) -> std::uint64_t {
    return std::max<std::int64_t>(by_state_[static_cast<std::size_t>(state)], 0);
  };
  return {count(TransferState::moving), count(TransferState::held), count(TransferState::retrying),
          succeeded_, failed_};
}

std::shared_ptr<Tally> Tally::of(const Node& node) {
  return NodeCore::of(node).tally;
}

void Tally::watch(const void* inbox, std::function<InboxStatus()> status) {
  const std::lock_guard lock(mutex_);
  if (!status && inbox != inbox_) return;  // Its successor is open already.
  if (inbox_status_) add_totals(earlier_inboxes_, inbox_status_());
  inbox_ = inbox;
  inbox_status_ = std::move(status);
}

InboxStatus Tally::inbox() {
  const std::lock_guard lock(mutex_);
  return inbox_status_ ? inbox_status_() : InboxStatus();
}

InboxStatus Tally::inbox_with_predecessors() {
  const std::lock_guard lock(mutex_);
  InboxStatus status = inbox_status_ ? inbox_status_() : InboxStatus();
  add_totals(status, earlier_inboxes_);
  return status;
}

void Tally::watch_mailbox(std::function<std::size_t()> size) {
  const std::lock_guard lock(mutex_);
  mailbox_size_ = std::move(size);
}

std::size_t Tally::notifications_in_mailbox() {
  const std::lock_guard lock(mutex_);
  return mailbox_size_ ? mailbox_size_() : 0;
}

std::shared_ptr<void> Tally::release_book(const std::function<std::shared_ptr<void>()>& make) {
  const std::lock_guard lock(making_);
  if (!release_book_) release_book_ = make();
  return release_book_;
}

void Tally::enlist(std::weak_ptr<Worker> worker) {
  const std::lock_guard lock(workers_mutex_);
  if (workers_.size() == workers_.capacity()) {
    std::erase_if(workers_, [](const auto& each) { return each.expired(); });
    workers_.reserve(2 * workers_.size());
  }
  workers_.push_back(std::move(worker));
}

std::vector<std::shared_ptr<Worker>> Tally::workers() {
  std::vector<std::shared_ptr<Worker>> living;
  const std::lock_guard lock(workers_mutex_);
  living.reserve(workers_.size());
  for (const auto& each : workers_) {
    if (auto worker = each.lock()) living.push_back(std::move(worker));
  }
  return living;
}

void Tally::describe(Snapshot& snapshot) {
  snapshot.transfers = transfers.read();
  snapshot.outbox_blocks = blocks.read();
  snapshot.inbox = inbox();
}

}  // namespace stile::node
