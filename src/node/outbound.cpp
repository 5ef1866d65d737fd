#include "node/outbound.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <thread>

#include "node/outbound_connection.hpp"

namespace stile::node {
namespace {

using Lending = protocol::Origin::Lending;

/// On a busy node each turn is a long wait, so a flood must not need many.
constexpr int kMostPagesPerTurn = 16;

protocol::EndpointId random_id() {
  protocol::EndpointId id{};
  randombytes_buf(&id, sizeof id);
  return id;
}

std::string_view noun(protocol::wire::Opcode opcode) {
  if (opcode == protocol::wire::Opcode::put) return "a put";
  return opcode == protocol::wire::Opcode::get ? "a get" : "an atomic";
}

}  // namespace

std::shared_ptr<Outbound> Outbound::open(std::shared_ptr<Context> context, PeerLanes peer,
                                         std::shared_ptr<Completions> completions) {
  const Status valid = peer.given().validate();
  std::vector<bool> fallbacks;
  for (const LaneAddress& lane : peer.given().lanes) fallbacks.push_back(lane.fallback);
  if (!valid) fallbacks = {false};

  auto outbound = std::make_shared<Outbound>(std::move(context), std::move(peer), fallbacks,
                                             std::move(completions));
  if (valid) {
    outbound->context_->scheduler.adopt(outbound);
    outbound->context_->scheduler.notify();
    // Last: if memory runs out, the node must not be left to close a task that it never adopted.
    outbound->context_->roster.add(outbound);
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
      submissions_(context_->queue_depth),
      peer_(std::move(peer)),
      origin_(random_id(), fallbacks, context_->tuning),
      lane_errors_(fallbacks.size()),
      health_(context_->news, peer_.given(), fallbacks.size()) {
  if (context_->zero_copy == ZeroCopy::always) origin_.set_lending(Lending::all);
}

Task::Next Outbound::run(std::uint32_t /*events*/) {
  Instant until = kNever;
  for (int pages = 1;; ++pages) {
    const Access origin(*this);
    if (closed_) return {.finished = true};
    const Instant now = clock_now();
    const bool more = ingest(now);
    until = std::min(until, now + kLongTurn);
    // A failure's deadline is not met until the last of what it cancels has been told.
    const bool overdue = more && origin->failure();
    if (more && pages < kMostPagesPerTurn && (overdue || now < until)) continue;

    keep_time(now);
    if (overdue || origin->is_in_doubt(now)) return {.line = Line::urgent, .at = timer_};
    return {.line = attending_ ? std::optional(Line::bulk) : std::nullopt, .at = timer_};
  }
}

void Outbound::keep_time(Instant now) {
  if (now >= origin_.deadline()) {
    origin_.handle_timeout(now, Scheduler::worked_since(origin_.deadline()),
                           OutboundConnection::has_unread_bytes);
  }
  if (now >= trim_at_) {
    trim_at_ = origin_.idle() ? kNever : trim_time(now);
    origin_.trim();
    submissions_.trim();
    commands_.shrink_to_fit();
  }
  timer_ = std::min(origin_.deadline(), trim_at_);
}

// On the caller's thread, if the endpoint has nothing in hand. The lanes' threads are
// then woken side by side, and not by one that has first to wake itself. Running out
// of memory in here ends the process, as it would have on that thread.
// False if the endpoint's task is needed after all.
bool Outbound::start_lanes() noexcept {
  if (!mutex_.try_lock()) return false;
  const Access origin(*this, std::adopt_lock);
  if (closed_ || !origin->idle()) return false;
  return !ingest(clock_now());
}

// True if more is waiting, which the endpoint's task will come back for.
bool Outbound::ingest(Instant now) {
  const bool more = submissions_.take(commands_);
  if (more) context_->scheduler.enqueue(*this);
  for (const auto& [request, kind, fence_first] : commands_) {
    if (fence_first) origin_.fence();
    if (kind == Command::Kind::request) {
      origin_.issue(request);
      continue;
    }
    const OptionalTag tag = request.tagged ? OptionalTag(Tag{request.tag}) : std::nullopt;
    if (kind == Command::Kind::flush) {
      origin_.flush(tag);
    } else {
      origin_.reset(tag);
      ++resets_;
      failure_published_ = false;
    }
  }
  if (!commands_.empty()) {
    origin_.handle_issued(now);
    trim_at_ = trim_time(now);
  }
  commands_.clear();
  // With a backlog, new requests would only join it. The lanes collect them as
  // they work it off, and if they are stuck, the origin's timer does.
  attending_ = origin_.has_backlog();
  if (attending_) submissions_.attend();
  if (attending_ && context_->zero_copy == ZeroCopy::automatic) {
    origin_.set_lending(context_->crowding.is_crowded(now) ? Lending::trains : Lending::none);
  }
  return more;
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
  bool queued = false;
  while (protocol::OriginChannel* channel = origin.poll_wakeup()) {
    if (channel == running_) {
      *woken_ = true;
      continue;
    }
    queued = true;
    if (channel->driver != nullptr) {
      scheduler.enqueue(*static_cast<OutboundConnection*>(channel->driver));
    } else {
      auto connection =
          std::make_shared<OutboundConnection>(outbound_.shared_from_this(), *channel);
      channel->driver = connection.get();
      const Line usual = origin.has_backlog() ? Line::bulk : Line::small;
      scheduler.adopt(std::move(connection), channel->urgent ? Line::urgent : usual);
    }
  }
  if (origin.deadline() < outbound_.timer_) {
    outbound_.timer_ = origin.deadline();
    scheduler.set_timer(outbound_, outbound_.timer_);
  }
  // No lane or timer is left to collect what is accepted before the error sticks.
  if (outbound_.attending_ && origin.failure()) {
    scheduler.enqueue(outbound_);
    queued = true;
  }
  // The caller's doorbell is only sure to exist until close() has returned.
  const bool completed = outbound_.publish_outcomes();
  if (completed) outbound_.announcing_.fetch_add(1, std::memory_order_relaxed);
  outbound_.mutex_.unlock();

  if (queued) scheduler.notify();
  if (completed) {
    outbound_.completions_->announce();
    outbound_.announcing_.fetch_sub(1, std::memory_order_release);
  }
}

void Outbound::Access::note_lane_error(protocol::LaneId lane, std::string_view message) const {
  outbound_.lane_errors_[protocol::raw(lane)] = message;
}

// In this order, so that whoever sees a completion also finds its error, and the
// room that it has made in the queue.
bool Outbound::publish_outcomes() {
  if (origin_.failure() && !std::exchange(failure_published_, true)) {
    health_.note_failure(origin_.failure()->code);
    submissions_.set_error(explain(*origin_.failure()), resets_);
  }
  submissions_.set_retired(origin_.retired());
  std::vector<Completion>& completions = origin_.completions();
  if (completions.empty()) return false;
  completions_->push(completions);
  completions.clear();
  return true;
}

Error Outbound::explain(const protocol::Origin::Failure& failure) const {
  std::string message = fmt::format("peer {}", peer().lanes.front().socket.to_string());
  if (const auto& request = failure.rejected) {
    message += fmt::format(" rejected {} of {} bytes at offset {}", noun(request->opcode),
                           request->length, request->at.offset);
  }
  message += fmt::format(": {}", stile::describe(failure.code));
  if (failure.code == Errc::peer_failed) {
    for (std::size_t lane = 0; lane < lane_errors_.size(); ++lane) {
      const std::string& error = lane_errors_[lane];
      message += fmt::format("; lane {}: {}", lane, error.empty() ? "no answer" : error);
    }
  }
  return {failure.code, std::move(message)};
}

void Outbound::close() {
  submissions_.close(Error(Errc::closed));
  for (bool idle = false; !idle;) {
    {
      const Access origin(*this);
      if (!std::exchange(closed_, true)) {
        while (ingest(clock_now())) continue;
        origin->cancel();
        context_->scheduler.enqueue(*this);
      }
      // Until then a thread is inside a write from one of the caller's buffers.
      idle = origin->idle() && announcing_.load(std::memory_order_acquire) == 0;
    }
    if (!idle) std::this_thread::sleep_for(std::chrono::microseconds(10));
  }
  context_->scheduler.notify();
  context_->roster.remove(*this);
}

Counters Outbound::counters() const {
  const std::lock_guard lock(mutex_);
  return origin_.counters();
}

EndpointSnapshot Outbound::describe() const {
  EndpointSnapshot snapshot{.peer = peer(), .error = submissions_.error()};
  const std::lock_guard lock(mutex_);
  origin_.describe(snapshot);
  snapshot.queued_operations += submissions_.size();
  for (std::size_t lane = 0; lane < snapshot.lanes.size(); ++lane) {
    snapshot.lanes[lane].last_error = lane_errors_[lane];
  }
  return snapshot;
}

}  // namespace stile::node
