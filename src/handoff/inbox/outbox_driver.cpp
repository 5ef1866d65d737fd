#include "handoff/inbox/outbox_driver.hpp"

#include "handoff/inbox/sleep.hpp"
#include "node/node_core.hpp"
#include "os/uncancellable.hpp"
#include "protocol/wire.hpp"

namespace stile::handoff {

Result<std::shared_ptr<OutboxDriver>> OutboxDriver::open(Node& node, const Address& peer,
                                                         const OutboxOptions& options) {
  return OutboxThread::share().map([&](const std::shared_ptr<OutboxThread>& thread) {
    auto driver = std::make_shared<OutboxDriver>(thread, node, peer, options);
    driver->tally_->enlist(driver);
    thread->add(driver->link_->tag, driver);
    return driver;
  });
}

OutboxDriver::OutboxDriver(const std::shared_ptr<OutboxThread>& thread, Node& node,
                           const Address& peer, const OutboxOptions& options)
    : tally_(node::Tally::of(node)),
      leaving_(node::NodeCore::of(node).context->leaving),
      news_(node::NodeCore::of(node).context->news),
      named_process_(peer.incarnation),
      blocks_(tally_->blocks, options.doorbell),
      sender_(*this, blocks_, peer, options.deadline),
      link_(new Link{thread, thread->new_tag(),
                     node.connect_to_process(peer, thread->completions())}) {
  std::ignore = link_->endpoint.set_priority(options.priority);
}

Status OutboxDriver::set_priority(Priority priority) {
  const std::lock_guard lock(mutex_);
  if (!link_) return fail(Errc::closed, "the outbox has been closed");
  return link_->endpoint.set_priority(priority);
}

Status OutboxDriver::send(const std::shared_ptr<OutgoingBlock>& block) {
  const std::lock_guard lock(mutex_);
  if (!link_) return fail(Errc::closed, "the outbox has been closed");
  const Address& peer = link_->endpoint.peer();
  if (Status open = leaving_.admit(peer.incarnation, peer); !open) return open;
  blocks_.add(block);
  feed(Instant::clock::now());
  return {};
}

void OutboxDriver::cancel(OutgoingBlock& block) {
  const std::lock_guard lock(mutex_);
  if (!link_) return;
  blocks_.cancel(block);
  feed(Instant::clock::now());
}

bool OutboxDriver::drive(OutgoingBlock& block, Duration timeout) {
  const os::Uncancellable uncancellable;  // It may be the last to let go of the thread.
  std::unique_lock lock(mutex_);
  const std::shared_ptr<OutboxThread> thread = link_ ? link_->thread : nullptr;
  Doorbell* const doorbell = thread ? thread->take_over() : nullptr;
  if (doorbell == nullptr) return false;
  block.also_rung = doorbell;
  lock.unlock();
  std::ignore = sleep_on(*doorbell, timeout, [&] {
    thread->handle_completions();
    return block.done ? Status() : fail(Errc::try_again);
  });
  lock.lock();
  block.also_rung = nullptr;
  lock.unlock();
  thread->hand_back();
  return true;
}

Status OutboxDriver::flush(Duration timeout) {
  Flush flush;
  {
    const std::lock_guard lock(mutex_);
    blocks_.begin(flush);
  }
  const auto forget = [this](Flush* begun) {
    const std::lock_guard lock(mutex_);
    blocks_.forget(*begun);
  };
  const std::unique_ptr<Flush, decltype(forget)> listed(&flush, forget);
  return sleep_on(blocks_.doorbell(), timeout, [&] {
    const std::lock_guard lock(mutex_);
    return blocks_.report_to(flush);
  });
}

Status OutboxDriver::flush(UntilReleased& until, Duration timeout) {
  std::unique_lock lock(mutex_);
  ReleaseTracker& releases = blocks_.releases();
  if (!until.to) {
    until.from = releases.unreported();
    until.to = blocks_.added();
  }
  const auto waits = [&] {
    return blocks_.has_any_below(*until.to) || releases.holds_any_below(*until.to);
  };
  for (const Instant start = Instant::clock::now(); waits();) {
    const std::uint32_t seen = blocks_.doorbell().rings();
    const Instant now = Instant::clock::now();
    const Instant ask_at = releases.await(now);
    if (link_) feed(now);
    if (now - start >= timeout) break;
    lock.unlock();
    blocks_.doorbell().wait(seen, std::min(timeout - (now - start), ask_at - now));
    lock.lock();
  }
  until.unreleased = blocks_.unreleased(until.from, *until.to);
  if (waits()) return fail(Errc::try_again);
  Status outcome = releases.report(until, sender_.peer_name());
  // Its list has the failed blocks too, so no plain flush needs to give their error.
  Flush plain;
  blocks_.begin(plain);
  blocks_.forget(plain);
  plain.count = *until.to;
  std::ignore = blocks_.report_to(plain);
  return outcome;
}

std::vector<UnreleasedBlock> OutboxDriver::unreleased() {
  const std::lock_guard lock(mutex_);
  return blocks_.unreleased(blocks_.releases().unreported(), blocks_.added());
}

TransferState OutboxDriver::state() {
  const std::lock_guard lock(mutex_);
  return sender_.state();
}

std::size_t OutboxDriver::pending() {
  const std::lock_guard lock(mutex_);
  return blocks_.size();
}

bool OutboxDriver::may_have_work_for(const Address& peer) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return named_process_ == peer.incarnation || named_process_ == 0;
  return link_ && !blocks_.empty() &&
         node::may_be_for(peer, sender_.process(), link_->endpoint.peer());
}

void OutboxDriver::close() {
  const os::Uncancellable uncancellable;
  const std::lock_guard closing(closing_);
  std::unique_lock lock(mutex_);
  const std::unique_ptr<Link> link = std::move(link_);
  due_at_ = kNever;
  lock.unlock();
  if (!link) return;
  // Without the lock, since this can wait for a slow page, and the thread serves others too.
  link->endpoint.close();
  link->thread->remove(link->tag);
  const std::lock_guard again(mutex_);
  sender_.close();
  update_tally();
}

void OutboxDriver::handle_completions(std::span<const Completion> completions) noexcept {
  const std::lock_guard lock(mutex_);
  if (!link_) return;
  const Instant now = Instant::clock::now();
  for (const Completion& completion : completions) {
    // A stale key is routine: its slot was taken back, and the block is sent again.
    const auto refusal = sender_.refusal_in(completion);
    if (protocol::wire::is_rejection(refusal) && refusal != Errc::bad_key)
      news_.count_endpoint_error(refusal);
    sender_.handle_completion(completion, now);
  }
  feed(now);
}

void OutboxDriver::feed(Instant now) {
  sender_.feed(now);
  update_tally();
  due_at_ = sender_.due_at();
  if (due_at() != kNever) link_->thread->wake_by(due_at());
}

void OutboxDriver::update_tally() {
  tally_->blocks.add(tallied_.first, -tallied_.second);
  tallied_ = {sender_.state(), blocks_.size()};
  tally_->blocks.add(tallied_.first, tallied_.second);
}

Status OutboxDriver::put_then_call(std::span<const Put> puts, const Call& call) {
  Endpoint& endpoint = link_->endpoint;
  return puts.empty() ? endpoint.call(call, link_->tag)
                      : endpoint.put_then_call(puts, call, link_->tag);
}

}  // namespace stile::handoff
