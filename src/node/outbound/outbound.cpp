#include "node/outbound/outbound.hpp"

#include <sodium.h>

#include <algorithm>
#include <array>
#include <new>
#include <thread>

#include "node/devices/stager.hpp"
#include "node/directory.hpp"
#include "node/outbound/outbound_connection.hpp"
#include "os/uncancellable.hpp"

namespace stile::node {
namespace {

using protocol::Request;

/// On a busy node each turn is a long wait, so a flood must not need many.
constexpr int kMostPagesPerTurn = 16;
/// A failure walks all that the origin has, and growing its queue copies it. So the rest of a long
/// batch stays in its pages.
constexpr std::uint64_t kWindowsTakenIn = 2;
constexpr std::uint64_t kBatchCommands = 256;

/// Beyond so many, close() waits for the I/O threads to catch up, unless they seem to be stuck.
constexpr std::size_t kMostClosingEndpoints = 256;
constexpr std::chrono::milliseconds kLongestWaitToBeFreed{100};

protocol::EndpointId random_id() {
  const os::Uncancellable uncancellable;
  protocol::EndpointId id{};
  randombytes_buf(&id, sizeof id);
  return id;
}

}  // namespace

std::shared_ptr<Outbound> Outbound::open(std::shared_ptr<Context> context, PeerLanes peer,
                                         std::shared_ptr<Completions> completions) {
  const Status valid = peer.given().validate();
  if (valid) peer.guess(*context->ports.states());
  const std::vector<bool> fallbacks = valid ? peer.fallbacks() : std::vector{false};

  // In one block with it, the counts would take a whole cache line.
  std::shared_ptr<Outbound> outbound = std::make_unique<Outbound>(
      std::move(context), std::move(peer), fallbacks, std::move(completions));
  if (valid) {
    Scheduler& scheduler = outbound->context_->scheduler;
    scheduler.adopt_idle(
        outbound, scheduler.started_home(raw(outbound->origin_.preferred_lane()), clock_now()));
    // Last: if memory runs out, the node must not be left to close a task that it never adopted.
    try {
      outbound->context_->roster.add(outbound);
    } catch (const std::bad_alloc&) {
      outbound->close();
      throw;
    }
  } else {
    outbound->submissions_.close(valid.error());
    outbound->closed_ = true;
  }
  return outbound;
}

Outbound::Outbound(std::shared_ptr<Context> context, PeerLanes peer,
                   const std::vector<bool>& fallbacks, std::shared_ptr<Completions> completions)
    : context_(std::move(context)),
      completions_(std::move(completions)),
      submissions_(context_->queue_depth, *context_->queues),
      lanes_(std::move(peer)),
      origin_(random_id(), fallbacks, context_->tuning, context_->debts),
      health_(context_->news, lanes_, partners_, fallbacks.size()) {
  origin_.expect(lanes_.expected());
  origin_.name(lanes_.named());
  origin_.share(context_->congestion);
  origin_.dedicate_to(lanes_.sole_owner());
  turn_to_watch(*peer_);
  set_urgency({.timed = true});
}

// Other threads wake it through these.
Outbound::~Outbound() {
  turn_.reset();
  origin_.leave_watch();
}

Task::Next Outbound::run(std::uint32_t /*events*/) {
  Instant until = kNever;
  std::uint64_t taken = 0;
  for (int pages = 1;; ++pages) {
    const Access origin(*this);
    if (closed_ && origin->has_channels()) return {};
    if (closed_) {
      if (std::exchange(closing_, false)) --context_->closing_endpoints;
      return {.finished = true};
    }
    const Instant now = clock_now();
    const std::uint64_t before = taken_ever_;
    const bool more = ingest(now);
    taken += taken_ever_ - before;
    until = std::min(until, now + kLongTurn);
    // A failure's deadline is not met until the last of what it cancels has been told.
    const bool untold = more && origin->failure();
    if (more && pages < kMostPagesPerTurn && (untold || now < until)) continue;

    keep_time(now);
    set_urgency(origin.urgency(now));
    const bool batch = taken >= kBatchCommands;
    if (untold || origin->is_in_doubt(now))
      return {.batch = batch, .line = Line::urgent, .at = timer_};
    if (attending_) return {.batch = batch, .line = Line::bulk, .at = timer_};
    // Small work keeps to one lane, and on that lane's thread it needs one wakeup and not two.
    if (!origin->has_channels())
      last_woken_ = context_->scheduler.started_home(raw(origin->preferred_lane()), now);
    return {.batch = batch, .join = last_woken_, .at = timer_};
  }
}

Instant Outbound::put_off_timer(Instant at) noexcept {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  // While lanes attend to the submissions, the timer collects any that they have left.
  if (!lock || attending_ || closed_ || !origin_.idle()) return at;
  return timer_ = std::min(origin_.deadline(), trim_at_);
}

bool Outbound::trims_at(Instant at) noexcept {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  return lock && at == trim_at_;
}

void Outbound::start_work(Instant now, Instant issued_at) {
  if (!origin_.is_waiting() && !origin_.is_set_aside()) {
    // One that is connected has measured its own peer.
    origin_.set_usual_delay(origin_.has_channels() ? Duration() : context_->delays.usual(now));
    heed_port_records(now);
  }
  if (!origin_.is_waiting()) origin_.set_awaited(awaited(), {});
  // The thread's own work is all that shows that the process was not stopped meanwhile.
  const bool has_waited = issued_at < now - protocol::kFabricGrace && !origin_.is_waiting();
  origin_.handle_issued(now, has_waited ? now - IoThread::worked_since(issued_at) : kNever);
  origin_.follow_gets(priority(), now);
}

void Outbound::keep_time(Instant now) {
  if (origin_.is_in_doubt(now)) heed_peer(now);
  origin_.heed_deep_queues(OutboundConnection::tcp_state, now);
  origin_.heed_watch(now, OutboundConnection::has_unread_bytes);
  if (turn_ && turn_->follow(now)) {
    start_work(now);
    trim_at_ = std::min(trim_at_, trim_time(now));
  }
  if (now >= origin_.deadline()) {
    const Duration worked = IoThread::worked_since(origin_.deadline());
    origin_.handle_timeout(now, worked, OutboundConnection::has_unread_bytes);
    judge_pace(now);
  }
  origin_.follow_gets(priority(), now);
  if (is_time_to_trim(trim_at_, now)) {
    trim_at_ = origin_.idle() || origin_.is_set_aside() ? kNever : trim_time(now);
    origin_.trim();
    submissions_.trim();
    if (origin_.idle()) issue_times_.clear();
    if (origin_.idle()) turn_.reset();
    commands_.shrink_to_fit();
    if (flooded_ && origin_.idle()) context_->queues->handle_freed();
    flooded_ &= !origin_.idle();
  }
  timer_ = std::min(origin_.deadline(), trim_at_);
}

void Outbound::judge_pace(Instant now) {
  const Instant unmoved_since =
      origin_.is_waiting() ? origin_.unmoved_since() : awaits_admission_since();
  if (unmoved_since == kNever || origin_.failure()) return submissions_.set_pace(Pace::prompt);
  const Instant issued_at = issue_times_.oldest(origin_.retired());
  submissions_.set_pace(QueueBudget::pace_of(unmoved_since, issued_at, now));
}

void Outbound::turn_to_watch(Peer& peer) {
  const auto wake = [](void* self) {
    auto& endpoint = *static_cast<Outbound*>(self);
    endpoint.set_urgency({.timed = true, .overdue = true});
    endpoint.wake();
  };
  origin_.turn_to(peer.watch(), lanes_.number(protocol::LaneId{}), {wake, this}, clock_now());
}

// While the peer is in doubt: what the node's other endpoints know of it.
void Outbound::heed_peer(Instant now) {
  if (now - origin_.silent_since() >= protocol::kFabricGrace) borrow_lanes();
  if (now - origin_.silent_since() >= protocol::kLapse) restore_lanes();
  origin_.set_awaited(awaited(), refused_lanes());
}

// On the caller's thread, if the endpoint has nothing in hand. The lanes' threads are
// then woken side by side, and not by one that has first to wake itself. The work has
// been accepted, so running out of memory here fails the endpoint, not the call.
// False if the endpoint's task is needed after all.
bool Outbound::start_lanes() noexcept {
  if (!mutex_.try_lock()) return false;
  try {
    const Access origin(*this, std::adopt_lock);
    return !closed_ && origin->idle() && !ingest(clock_now());
  } catch (const std::bad_alloc&) {
    context_->scheduler.count_allocation_failure();
    return false;
  }
}

// True if more is waiting, which the endpoint's task will come back for.
bool Outbound::ingest(Instant now) {
  origin_.set_pressure(context_->cap->pressure());
  const bool resumed = !commands_.empty();
  // A reset cancels all that is ahead of it, and must not wait for that to be sent.
  if (is_full() && submissions_.resets() != resets_) origin_.cancel();
  held_back_ = is_full();
  if (held_back_) return false;
  SubmissionQueue::Issue page;
  bool more = !resumed && submissions_.take(commands_, &page);
  if (more) wake();
  const std::uint64_t first = taken_ever_;
  for (; taken_ < commands_.size() && take(commands_[taken_]); ++taken_)
    taken_ever_ += commands_[taken_].request.entries();
  const bool issued = taken_ > 0;
  if (taken_ == commands_.size()) {
    commands_.clear();
    taken_ = 0;
    // Word of other pages may have come and gone meanwhile.
    if (resumed) wake();
    more |= resumed;
  }
  if (issued) {
    if (!turn_ && origin_.has_work()) {
      turn_ = std::make_unique<EndpointTurn>(*this, origin_, context_->admission, lanes_,
                                             OutboundConnection::tcp_state);
    }
    if (turn_) turn_->follow(now);
    start_work(now, page.at);
    recall_lanes();
    health_.note_work(now);
    // Light use must not keep a flood's buffers for ever.
    const bool floods = taken_ever_ - origin_.retired() > QueueBudget::kShare;
    if (floods || !flooded_) trim_at_ = trim_time(now);
    flooded_ |= floods;
    if (!origin_.failure())
      issue_times_.note(first, page.was_first ? std::min(now, page.at) : now, origin_.retired());
    if (origin_.is_set_aside()) judge_pace(now);
  }
  // With a backlog, new requests would only join it. The lanes collect them as
  // they work it off, and if they are stuck, the origin's timer does.
  attending_ = origin_.has_backlog();
  if (attending_) submissions_.attend();
  return more;
}

bool Outbound::is_full() const {
  return commands_.empty() && !origin_.failure() &&
         taken_ever_ - origin_.retired() >= kWindowsTakenIn * context_->tuning.window_operations;
}

// False if it has to wait. If this throws, the command is taken again once the origin
// has failed.
bool Outbound::take(Command& command) {
  const Request& request = command.request;
  const OptionalTag tag = request.tagged ? OptionalTag(Tag{request.tag}) : std::nullopt;
  if (command.fence_first) origin_.fence();
  if (command.kind == Command::Kind::reset) {
    command.kind = Command::Kind::flush;  // All that is left of a reset that fails.
    ++resets_;
    failure_published_ = false;
    witness_.forget();
    origin_.reset(tag);
  } else if (origin_.failure()) {
    // Its completion comes after those that are waiting for a write to return.
    if (!origin_.idle()) return false;
    refuse(command);
  } else if (command.kind == Command::Kind::flush) {
    origin_.flush(tag);
  } else {
    issue(command.request);
  }
  return true;
}

// With soft refusals, or no bytes, that it is settled does not show that its key was good.
bool Outbound::has_bare_key(const Request& request) const {
  return request.at.owner == 0 && protocol::raw(request.at.key) >= RegionTable::kReservedKeys &&
         request.length > 0 && !protocol::wire::is_call(request.opcode) && !submissions_.is_soft();
}

void Outbound::issue(Request& request) {
  const bool is_bare = has_bare_key(request);
  // With its owner named, it can go by that one's other lanes, should the one given be down.
  if (is_bare && lanes_.awaits_lanes() && wanted() == protocol::Incarnation::unknown)
    request.at.owner = raw(context_->peers.owner_of(request.at.key, lanes_.name()));
  if (request.device != 0) {
    if (!stager_) stager_ = std::make_unique<Stager>(*this, origin_);
    stager_->issue(request);
  } else {
    origin_.issue(request);
  }
  if (is_bare) witness_.note_issued(request.at.key, origin_.queue().tail());
  // Work that any node could do may take every lane's answer to tell whom it is for. And callers
  // ping to connect ahead.
  const bool is_anyones = protocol::wire::is_call(request.opcode)
                              ? wanted() == protocol::Incarnation::unknown
                              : request.at.key == Directory::kKey;
  if (is_anyones) origin_.widen();
}

// What was accepted before the error stuck is not queued, so its outcome takes no memory.
void Outbound::refuse(const Command& command) {
  const Errc outcome =
      origin_.pass_over(command.kind == Command::Kind::request ? &command.request : nullptr);
  if (!command.request.tagged) return;
  publish_outcomes();
  const Completion completion{.tag = command.request.tag, .code = origin_.queue().tell(outcome)};
  completions_->push({&completion, 1});
  completed_ = true;
}

void Outbound::Access::top_up() const {
  if (outbound_.attending_) outbound_.ingest(clock_now());
}

Outbound::Access::Access(Outbound& outbound, const protocol::OriginChannel* running, bool* woken)
    : outbound_(outbound), running_(running), woken_(woken) {
  outbound_.mutex_.lock();
}

Outbound::Access::~Access() {
  Scheduler& scheduler = outbound_.context_->scheduler;
  protocol::Origin& origin = outbound_.origin_;
  if (unwinding_) origin.abandon();
  if (outbound_.stager_) outbound_.stager_->advance();
  if (outbound_.turn_ && outbound_.turn_->is_unsettled()) outbound_.turn_->settle(clock_now());
  Signals signals;
  while (protocol::OriginChannel* channel = origin.poll_wakeup()) {
    try {
      wake(*channel, signals);
    } catch (const std::bad_alloc&) {
      // That closes the channel, which comes round again and then needs nothing.
      scheduler.count_allocation_failure();
      origin.abandon();
    }
  }
  if (const bool train = origin.has_backlog();
      std::exchange(outbound_.among_trains_, train) != train) {
    outbound_.context_->trains.fetch_add(train ? 1 : -1, std::memory_order_relaxed);
  }
  if (origin.deadline() < outbound_.timer_) {
    outbound_.timer_ = origin.deadline();
    outbound_.set_timer(outbound_.timer_, &signals);
  }
  // No lane or timer is left to collect what is accepted before the error sticks.
  const bool resumable = !outbound_.commands_.empty() && origin.idle();
  if (resumable || (outbound_.attending_ && origin.failure())) outbound_.wake(&signals);
  if (outbound_.held_back_ && !outbound_.is_full()) outbound_.wake(&signals);
  if (outbound_.closing_ && !origin.has_channels()) outbound_.wake(&signals);
  outbound_.share_findings();
  outbound_.publish_outcomes();
  // The caller's doorbell is only sure to exist until close() has returned.
  const bool completed = outbound_.completed_;
  outbound_.completed_ = false;
  if (completed) outbound_.announcing_.fetch_add(1, std::memory_order_relaxed);
  outbound_.mutex_.unlock();

  signals.send();
  if (completed) {
    outbound_.completions_->announce();
    outbound_.announcing_.fetch_sub(1, std::memory_order_release);
  }
}

void Outbound::Access::wake(protocol::OriginChannel& channel, Signals& signals) const {
  if (&channel == running_) {
    *woken_ = true;
  } else if (channel.driver != nullptr) {
    auto& connection = *static_cast<OutboundConnection*>(channel.driver);
    if (channel.invited) outbound_.last_woken_ = connection.thread();
    connection.set_urgency(urgency(clock_now()));
    connection.wake(&signals);
  } else if (channel.is_closed()) {
    outbound_.origin_.handle_closed(channel, clock_now());
  } else {
    const auto connection =
        std::make_shared<OutboundConnection>(outbound_.shared_from_this(), channel);
    connection->set_urgency(urgency(clock_now()));
    const Line usual = outbound_.origin_.has_backlog() ? Line::bulk : Line::small;
    outbound_.context_->scheduler.adopt(connection, channel.dial.is_urgent() ? Line::urgent : usual,
                                        &signals);
    channel.driver = connection.get();
    channel.dial.await_thread();
  }
}

// In this order, so that whoever sees a completion also finds its error, and the
// room that it has made in the queue.
void Outbound::publish_outcomes() noexcept {
  if (origin_.failure() && !failure_published_) {
    failure_published_ = true;
    health_.note_failure(origin_.failure()->code);
    identity_.note_failure(origin_.failure()->code, situation());
    if (!closed_) submissions_.set_error(explain(*origin_.failure()), resets_);
  }
  if (const auto key = witness_.take_accepted(origin_.floor()); key && !origin_.failure())
    context_->peers.note_key(origin_.last_met(), *key);
  if (submissions_.pace() != Pace::prompt) judge_pace(clock_now());
  submissions_.set_retired(origin_.retired());
  std::vector<Completion>& completions = origin_.completions();
  if (completions.empty()) return;
  if (meter_) update_meter();
  completions_->push(completions);
  completions.clear();
  completed_ = true;
}

// False while a thread is using one of the caller's buffers, and between the parts of a backlog:
// I/O threads that are waiting for the lock serve nobody else.
bool Outbound::wind_up() {
  const Access origin(*this);
  if (!std::exchange(closed_, true)) {
    closing_ = true;
    ++context_->closing_endpoints;
    had_work_at_close_ = !submissions_.is_idle();
  }
  bool more = true;
  for (int pages = 0; more && pages < kMostPagesPerTurn; ++pages) {
    more = ingest(clock_now()) || held_back_;
    origin->close();
  }
  if (more || !origin->idle() || !commands_.empty()) return false;
  const Errc untold = origin->queue().untold();
  if (untold == Errc::device_failed) submissions_.replace_reason(Error(untold));
  if (had_work_at_close_) has_dropped_work_ = untold != Errc::ok;
  had_work_at_close_ = false;
  return announcing_.load(std::memory_order_acquire) == 0;
}

void Outbound::close() noexcept {
  const os::Uncancellable uncancellable;
  submissions_.close(Error(Errc::closed));
  for (;; std::this_thread::sleep_for(std::chrono::microseconds(10))) {
    try {
      if (wind_up()) break;
    } catch (const std::bad_alloc&) {
      // The origin has failed, and from there on only a reset can throw, once.
      context_->scheduler.count_allocation_failure();
    }
  }
  context_->roster.remove(*this);
  // Only the I/O threads can free it, and callers can open and close endpoints faster than that.
  const Instant until = clock_now() + kLongestWaitToBeFreed;
  while (context_->closing_endpoints > kMostClosingEndpoints && clock_now() < until) {
    std::this_thread::sleep_for(std::chrono::microseconds(100));
  }
}

}  // namespace stile::node
