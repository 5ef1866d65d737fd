#include "courier.hpp"

#include <array>

#include "failure.hpp"
#include "thread.hpp"

namespace stile::python {

Courier::Courier(const Node& node, std::chrono::nanoseconds copy_life)
    : next_writer_(node.incarnation()),
      copy_life_(copy_life),
      thread_(start_thread([this] { run(); })) {}

std::shared_ptr<Link> Courier::find_link(RegionKey table) const {
  const std::lock_guard lock(mutex_);
  const auto known = links_.find(table);
  return known == links_.end() ? nullptr : known->second;
}

std::shared_ptr<Link> Courier::add_link(Link::Endpoints endpoints, RegionKey table) {
  auto link = std::make_shared<Link>(std::move(endpoints), table, next_writer_++, mailbox_);
  const std::lock_guard lock(mutex_);
  if (closed_) throw Failure(Errc::closed, "the engine has stopped");
  // Those that no name leads to any more.
  std::erase_if(links_, [](const auto& entry) {
    return entry.second.use_count() == 1 && !entry.second->expects_completions();
  });
  return links_.try_emplace(table, link).first->second;
}

void Courier::found_at(Link& link, const Address& address) {
  const std::lock_guard lock(mutex_);
  if (closed_) throw Failure(Errc::closed, "the engine has stopped");
  link.found_at(address);
}

void Courier::keep_copy(Link& link, std::shared_ptr<TableCopy> copy) {
  const std::lock_guard lock(mutex_);
  if (!link.copy || link.copy->read_at <= copy->read_at) link.copy.swap(copy);
  link.copy_was_used = true;
  if (drop_at_ != Clock::time_point::max()) return;
  drop_at_ = Clock::now() + copy_life_;
  mailbox_->doorbell.ring();
}

std::shared_ptr<TableCopy> Courier::kept_copy(Link& link) const {
  const std::lock_guard lock(mutex_);
  link.copy_was_used = true;
  return link.copy;
}

void Courier::drop_unused_copies(Clock::time_point now) noexcept {
  if (now < drop_at_) return;
  drop_at_ = Clock::time_point::max();
  for (const auto& [table, link] : links_) {
    if (!std::exchange(link->copy_was_used, false)) link->copy.reset();
    if (link->copy) drop_at_ = now + copy_life_;
  }
}

void Courier::submit(const SharedTransfer& transfer) {
  const std::lock_guard lock(mutex_);
  if (closed_) throw Failure(Errc::closed, "the engine has stopped");
  transfer->link->submit(transfer);
  transfer->submitted = true;
}

void Courier::cancel(Transfer& transfer) noexcept {
  const std::lock_guard lock(mutex_);
  if (transfer.submitted && !transfer.done) transfer.link->cancel(transfer);
}

std::vector<SharedTransfer> Courier::unfinished() const {
  const std::lock_guard lock(mutex_);
  std::vector<SharedTransfer> transfers;
  for (const auto& [table, link] : links_) link->list_unfinished(transfers);
  return transfers;
}

std::vector<std::shared_ptr<Link>> Courier::links_in_doubt() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<Link>> links;
  for (const auto& [table, link] : links_) {
    if (link->has_write_in_doubt()) links.push_back(link);
  }
  return links;
}

void Courier::close() noexcept {
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(closed_, true)) return;
    for (const auto& [table, link] : links_) link->close();
    while (deliver_some()) {
    }
    links_.clear();
  }
  mailbox_->doorbell.ring();
  thread_.join();
}

bool Courier::deliver_some() noexcept {
  std::array<Completion, 32> arrived;
  const std::size_t count = mailbox_->completions.poll(arrived);
  for (const Completion& completion : std::span(arrived).first(count)) Link::deliver(completion);
  return count == arrived.size();
}

Courier::Clock::time_point Courier::resume_links(Clock::time_point now) noexcept {
  Clock::time_point next = Clock::time_point::max();
  if (!mailbox_->has_paused_links) return next;
  for (const auto& [table, link] : links_) next = std::min(next, link->resume(now));
  mailbox_->has_paused_links = next != Clock::time_point::max();
  return next;
}

void Courier::run() {
  for (;;) {
    const std::uint32_t seen = mailbox_->doorbell.rings();
    const Clock::time_point now = Clock::now();
    Clock::time_point next;
    {
      const std::lock_guard lock(mutex_);
      if (closed_) return;
      drop_unused_copies(now);
      if (deliver_some()) continue;
      next = std::min(drop_at_, resume_links(Clock::now()));
    }
    const bool is_idle = next == Clock::time_point::max();
    mailbox_->doorbell.wait(seen, is_idle ? std::chrono::nanoseconds::max() : next - now);
  }
}

}  // namespace stile::python
