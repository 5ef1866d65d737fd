#include "handoff/dispatcher.hpp"

#include <fmt/core.h>
#include <pthread.h>

#include <algorithm>
#include <array>

#include "node/node_core.hpp"
#include "node/tickets/ledger.hpp"
#include "os/thread.hpp"
#include "os/uncancellable.hpp"

namespace stile::handoff {
namespace {

/// The key of the first feeders for addresses that name no process.
constexpr std::pair<std::uint64_t, bool> kTyped{0, false};

Instant clock_now() {
  return std::chrono::steady_clock::now();
}

}  // namespace

// Incarnations are random, and a process's dispatchers each have a stretch of numbers from there.
std::weak_ptr<node::LaneNews> Dispatcher::news_of(const Node& node) {
  if (node::NodeCore::birth_of(node).inherited()) return {};
  const auto& context = node::NodeCore::of(node).context;
  return std::shared_ptr<node::LaneNews>(context, &context->news);
}

node::FailedWrites* Dispatcher::failed_writes_of(const Node& node) {
  if (node::NodeCore::birth_of(node).inherited()) return nullptr;
  return &node::NodeCore::of(node).context->failed_writes;
}

std::uint64_t Dispatcher::first_writer(const Node& node) {
  static std::atomic<std::uint64_t> dispatchers{0};
  return node.incarnation() + (dispatchers++ << 32U);
}

Status Dispatcher::submit(const Address& peer, const std::shared_ptr<Job>& job,
                          const Extras& extras) {
  std::unique_lock lock(mutex_);
  if (closed_) return fail(Errc::closed, "these transfers, or their node, have been closed");
  if (!thread_.joinable()) {
    tally_->enlist(job->dispatcher);
    completions_.also_ring(doorbell_);
    try {
      thread_ = os::start_thread([this] { run(); });
    } catch (const std::system_error& error) {
      return fail(Errc::system, fmt::format("cannot start a thread: {}", error.what()));
    }
  }
  const std::uint64_t owner = job->pages.owner();
  const std::uint64_t process = owner != 0 ? owner : peer.incarnation;
  if (const auto leaving = leaving_.lock()) {
    if (Status open = leaving->admit(process, peer); !open) return open;
  }
  job->is_by_port = peer.incarnation == 0;
  Feeder& first = feeder_for(peer, {process, false});
  if (!job->is_push()) job->ledger = node::Ledger::of_this_process_if_any();
  if (extras.ticketed) {
    job->tickets = first.tickets_for(*job);
    const Job* const opening = extras.opening;
    if (opening != nullptr && opening->tickets && process != 0) {
      job->tickets->inherit(*opening->tickets);
    }
  }
  const bool goes_round = extras.urgent && first.has_transfers();
  Feeder& feeder = goes_round ? feeder_for(peer, {process, true}) : first;
  if (const std::uint64_t expected = process == 0 ? shared_.last_answerers.at(peer) : 0) {
    first.presume(expected);
    feeder.presume(expected);
    shared_.last_answerers.forget(peer, expected);  // They know from now on.
  }
  const Instant now = clock_now();
  job->state.trace.begin(tally_->history, now);
  if (extras.after != nullptr) {
    const auto receipt = events_.add(job, feeder, extras.after, extras.is_own_event, now);
    if (!receipt) return tl::unexpected(receipt.error());
    job->state.count_in(tally_->transfers);
    lock.unlock();
    doorbell_.ring();
    const os::Uncancellable uncancellable;
    receipt->await();
    return {};
  }
  job->state.count_in(tally_->transfers);
  feeder.add(job, now);
  feed_from_caller(feeder, now);
  return {};
}

void Dispatcher::cancel(Job& job) {
  const std::lock_guard lock(mutex_);
  events_.cancel(job);
  if (Feeder* const feeder = job.feeder) {
    feeder->cancel(job);
    feed_from_caller(*feeder, clock_now());
  }
}

void Dispatcher::abandon(Job& job) {
  const std::lock_guard lock(mutex_);
  events_.cancel(job);
  if (Feeder* const feeder = job.feeder) {
    feeder->abandon(job, clock_now());
    feed_from_caller(*feeder, clock_now());
  }
}

void Dispatcher::open_gate(Job& job) {
  const std::lock_guard lock(mutex_);
  if (Feeder* const feeder = job.feeder) {
    feeder->open_gate(job);
    feed_from_caller(*feeder, clock_now());
  }
}

bool Dispatcher::drive(Job& job, Duration timeout) {
  std::unique_lock lock(mutex_);
  if (has_driver_ || job.feeder == nullptr) return false;
  has_driver_ = true;
  job.also_rung = &drivers_doorbell_;
  completions_.also_ring(drivers_doorbell_);
  for (const Instant start = clock_now(); job.feeder != nullptr;) {
    const std::uint32_t seen = drivers_doorbell_.rings();
    const bool more = handle_completions_for_thread();
    const Duration left = timeout - (clock_now() - start);
    if (job.feeder == nullptr || left <= Duration()) break;
    lock.unlock();
    if (!more) drivers_doorbell_.wait(seen, left);
    lock.lock();
  }
  has_driver_ = false;
  job.also_rung = nullptr;
  completions_.also_ring(doorbell_);
  // Whatever has rung the other doorbell is in the queue by now.
  if (!closed_ && handle_completions_for_thread()) doorbell_.ring();
  return true;
}

bool Dispatcher::handle_completions_for_thread() {
  const Instant wake_at = wake_at_;
  const bool more = handle_completions();
  if (wake_at_ < wake_at) doorbell_.ring();
  return more;
}

void Dispatcher::quiesce(Duration grace) {
  std::vector<Transfer> barriers;
  {
    const std::lock_guard lock(mutex_);
    events_.cancel_all();
    barriers.reserve(feeders_.size());
    const Instant now = clock_now();
    for (auto& [key, feeder] : feeders_) {
      if (auto barrier = feeder.quiesce(grace, now)) barriers.emplace_back(std::move(barrier));
      feed_from_caller(feeder, now);
    }
  }
  for (const Transfer& barrier : barriers) std::ignore = barrier.wait();
}

void Dispatcher::make_failures_final() {
  const std::lock_guard lock(mutex_);
  shared_.failures_are_final = true;
}

void Dispatcher::give_up_on_absent_peers() {
  const std::lock_guard lock(mutex_);
  shared_.gives_up_on_absent_peers = true;
}

void Dispatcher::redirect(const Address& peer) {
  const std::lock_guard lock(mutex_);
  const auto end = feeders_.upper_bound({peer.incarnation, true});
  for (auto at = feeders_.lower_bound({peer.incarnation, false}); at != end; ++at)
    at->second.redirect(peer);
}

void Dispatcher::let_go(std::uint64_t process) {
  const std::lock_guard lock(mutex_);
  const auto end = feeders_.upper_bound({process, true});
  for (auto at = feeders_.lower_bound({process, false}); at != end; ++at) {
    at->second.lapse_if_idle();
    feed_from_caller(at->second, clock_now());
  }
}

void Dispatcher::close() {
  const os::Uncancellable uncancellable;
  const std::lock_guard closing(closing_);
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
    events_.close(clock_now());
    for (auto& [key, feeder] : feeders_) feeder.hang_up();
    for (Completion each; !feeders_.empty() && completions_.poll({&each, 1}) > 0;)
      Feeder::of(each).handle_last_completion(each);
    for (auto& [key, feeder] : feeders_) feeder.close();
    feeders_.clear();
  }
  doorbell_.ring();
  if (thread_.joinable()) thread_.join();
}

Feeder& Dispatcher::feeder_for(const Address& peer, Feeders::key_type key) {
  const std::uint64_t process = key.first;
  for (auto [at, end] = feeders_.equal_range(key); at != end; ++at) {
    if (at->second.peer() == peer) return at->second;
  }
  Address pinned = peer;
  pinned.incarnation = process;
  return feeders_
      .emplace(
          std::piecewise_construct, std::forward_as_tuple(key),
          std::forward_as_tuple(node_.connect_to_process(pinned, completions_), process, shared_))
      ->second;
}

void Dispatcher::feed_from_caller(Feeder& feeder, Instant now) {
  feeder.feed(now);
  if (feeder.deadline() >= wake_at_) return;
  wake_at_ = feeder.deadline();
  doorbell_.ring();
}

void Dispatcher::run() {
  ::pthread_setname_np(::pthread_self(), "stile-transfers");
  for (;;) {
    const std::uint32_t seen = doorbell_.rings();
    std::unique_lock lock(mutex_);
    if (closed_) return;
    const bool more = handle_completions();
    while (Feeder* const feeder = events_.release_one(clock_now()))
      feed_from_caller(*feeder, clock_now());
    Feeders lapsed = handle_timeouts();
    const Instant wake_at = std::min(wake_at_, events_.deadline());
    lock.unlock();
    lapsed.clear();  // Closing an endpoint can wait for the node's threads.
    if (!more) doorbell_.wait(seen, wake_at - clock_now());
  }
}

/// True if there may be more.
bool Dispatcher::handle_completions() {
  std::array<Completion, 64> completions;
  const std::size_t count = completions_.poll(completions);
  const Instant now = clock_now();
  for (std::size_t at = 0; at < count; ++at) {
    Feeder& feeder = Feeder::of(completions[at]);
    feeder.handle_completion(completions[at], now);
    if (at + 1 < count && completions[at + 1].tag == completions[at].tag) continue;
    feeder.feed(now);
    wake_at_ = std::min(wake_at_, feeder.deadline());
  }
  return count == completions.size();
}

/// Gives the feeders that are no longer needed.
Dispatcher::Feeders Dispatcher::handle_timeouts() {
  Feeders lapsed;
  const Instant now = clock_now();
  if (now < wake_at_) return lapsed;
  wake_at_ = kNever;
  for (auto next = feeders_.begin(); next != feeders_.end();) {
    const auto place = next++;
    Feeder& feeder = place->second;
    if (feeder.has_lapsed(now)) {
      if (place->first != kTyped ||
          shared_.last_answerers.note_if_unknown(feeder.peer(), feeder.presumed())) {
        lapsed.insert(feeders_.extract(place));
        continue;
      }
      feeder.put_off_lapse(now);
    }
    // Whether it is due or not, so that the ticks of many silent peers fall together.
    feeder.handle_timeout(now);
    feeder.feed(now);
    wake_at_ = std::min(wake_at_, feeder.deadline());
  }
  return lapsed;
}

}  // namespace stile::handoff
