#include "stile/transfers.hpp"

#include <fmt/core.h>

#include "handoff/dispatcher.hpp"
#include "handoff/gated_transfers.hpp"
#include "node/node_core.hpp"
#include "stile/device.hpp"

namespace stile {
namespace {

using handoff::Direction;
using handoff::PageMap;

enum class Manner : std::uint8_t { plain, gated, after_own_event };

Result<Transfer> start(const detail::ProcessLocal<handoff::Dispatcher>& dispatcher,
                       const Address& peer, Result<PageMap> pages, const TransferOptions& options,
                       handoff::Job* opening, Manner manner = Manner::plain) {
  if (dispatcher.inherited()) return Birth::refusal();
  if (!pages) return tl::unexpected(pages.error());
  if (const Status valid = peer.validate(); !valid) return tl::unexpected(valid.error());
  if (options.deadline < TransferOptions::kLeastDeadline) {
    return fail(Errc::invalid_argument,
                "a transfer's deadline is two seconds or more; to give up sooner, cancel it");
  }
  if (options.notify && options.notify->size() > kMaxNotificationBytes) {
    return fail(Errc::invalid_argument, fmt::format("a notification has up to {} bytes, not {}",
                                                    kMaxNotificationBytes, options.notify->size()));
  }
  if (options.urgent && pages->direction() == Direction::push) {
    return fail(Errc::invalid_argument, "only a pull can be urgent");
  }
  if (const Status valid = check_priority(options.priority); !valid)
    return tl::unexpected(valid.error());
  if (const Status valid = handoff::check_label(options.label); !valid)
    return tl::unexpected(valid.error());
  const bool goes_round = options.urgent || (options.priority == Priority::urgent &&
                                             pages->direction() == Direction::pull);
  if (options.after_stream != nullptr) {
    if (const Status runs = check_outside_capture(options.after_stream); !runs)
      return tl::unexpected(runs.error());
  }
  auto job = std::make_shared<handoff::Job>();
  job->dispatcher = dispatcher.share();
  job->pages = std::move(*pages);
  job->state.trace.describe(peer, job->is_push(), job->pages.size_bytes(), options.label);
  job->deadline = options.deadline;
  job->priority = options.priority;
  job->is_gated = manner == Manner::gated;
  if (options.notify) job->notification.emplace(options.notify->begin(), options.notify->end());
  return dispatcher
      ->submit(
          peer, job,
          {goes_round, options.ticketed, opening, options.after, manner == Manner::after_own_event})
      .map([&] { return Transfer(std::move(job)); });
}

}  // namespace

Transfer::Transfer(std::shared_ptr<handoff::Job> job) : job_(std::move(job)) {}

Status Transfer::wait(std::chrono::nanoseconds timeout) const {
  if (job_.inherited()) return Birth::refusal();
  // It rings once, after it is done.
  const std::uint32_t seen = job_->doorbell.rings();
  if (!done() && timeout.count() > 0) {
    const auto dispatcher = job_->dispatcher.lock();
    if (!dispatcher || !dispatcher->drive(*job_, timeout)) job_->doorbell.wait(seen, timeout);
  }
  if (!done()) return fail(Errc::try_again);
  return job_->error ? Status(tl::unexpected(*job_->error)) : Status();
}

void Transfer::cancel() const {
  if (done()) return;
  if (const auto dispatcher = job_->dispatcher.lock()) dispatcher->cancel(*job_);
}

void Transfer::abandon() const {
  if (done()) return;
  if (const auto dispatcher = job_->dispatcher.lock()) dispatcher->abandon(*job_);
}

TransferState Transfer::state() const {
  return job_.inherited() ? TransferState::done : job_->state.load();
}

std::uint64_t Transfer::landed_bytes() const {
  return job_->landed_bytes;
}

Transfers::Transfers(Node& node, Doorbell* doorbell)
    : dispatcher_(std::make_shared<handoff::Dispatcher>(node, doorbell),
                  node::NodeCore::birth_of(node)) {}

Transfers& Transfers::operator=(Transfers&& other) noexcept {
  if (this != &other) {
    close();
    dispatcher_ = std::move(other.dispatcher_);
  }
  return *this;
}

Transfers::~Transfers() {
  close();
}

Result<Transfer> Transfers::push(const Address& peer, Pages from, Pages to,
                                 const TransferOptions& options) {
  const Transfer* const opening = options.opening;
  const bool is_ours = opening != nullptr && opening->wait({}) &&
                       opening->job_->dispatcher.lock() == dispatcher_.share();
  return start(dispatcher_, peer, PageMap::make(Direction::push, std::move(from), std::move(to)),
               options, is_ours ? &*opening->job_ : nullptr);
}

Result<Transfer> Transfers::pull(const Address& peer, Pages from, Pages to,
                                 const TransferOptions& options) {
  return start(dispatcher_, peer, PageMap::make(Direction::pull, std::move(from), std::move(to)),
               options, nullptr);
}

Result<Transfer> handoff::GatedTransfers::push(Transfers& transfers, const Address& peer,
                                               Pages from, Pages to,
                                               const TransferOptions& options) {
  return start(transfers.dispatcher_, peer,
               PageMap::make(Direction::push, std::move(from), std::move(to)), options, nullptr,
               Manner::gated);
}

Result<Transfer> handoff::GatedTransfers::pull(Transfers& transfers, const Address& peer,
                                               Pages from, Pages to,
                                               const TransferOptions& options) {
  return start(transfers.dispatcher_, peer,
               PageMap::make(Direction::pull, std::move(from), std::move(to)), options, nullptr,
               Manner::gated);
}

Result<Transfer> handoff::GatedTransfers::after_own_event(Transfers& transfers, const Address& peer,
                                                          bool pulls, Pages from, Pages to,
                                                          const TransferOptions& options) {
  const Direction direction = pulls ? Direction::pull : Direction::push;
  return start(transfers.dispatcher_, peer,
               PageMap::make(direction, std::move(from), std::move(to)), options, nullptr,
               Manner::after_own_event);
}

void handoff::GatedTransfers::open(const Transfer& transfer) {
  if (transfer.done()) return;
  if (const auto dispatcher = transfer.job_->dispatcher.lock())
    dispatcher->open_gate(*transfer.job_);
}

void Transfers::quiesce(std::chrono::nanoseconds grace) {
  if (dispatcher_.usable()) dispatcher_->quiesce(grace);
}

void Transfers::make_failures_final() {
  if (dispatcher_.usable()) dispatcher_->make_failures_final();
}

void Transfers::give_up_on_absent_peers() {
  if (dispatcher_.usable()) dispatcher_->give_up_on_absent_peers();
}

void Transfers::redirect(const Address& peer) {
  if (dispatcher_.usable() && peer.incarnation != 0) dispatcher_->redirect(peer);
}

void Transfers::let_go(std::uint64_t incarnation) {
  if (dispatcher_.usable()) dispatcher_->let_go(incarnation);
}

void Transfers::close() {
  if (dispatcher_.usable()) dispatcher_->close();
}

}  // namespace stile
