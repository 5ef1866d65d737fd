#include "weights/engine.hpp"

#include <fmt/core.h>
#include <pthread.h>

#include <algorithm>

#include "os/thread.hpp"
#include "os/uncancellable.hpp"

namespace stile::weights {
namespace {

constexpr std::size_t kMostArrivals = 16384;

Instant clock_now() {
  return std::chrono::steady_clock::now();
}

}  // namespace

Status Engine::start() {
  Result<Serving> serving = node_.serve(kService, *this);
  if (!serving) {
    if (serving.error().code() != Errc::invalid_argument) return tl::unexpected(serving.error());
    return fail(Errc::invalid_argument, "this node has a Weights already; use that one");
  }
  serving_ = std::move(*serving);
  try {
    thread_ = os::start_thread([this] { run(); });
  } catch (const std::system_error& error) {
    return fail(Errc::system, fmt::format("cannot start a thread: {}", error.what()));
  }
  return {};
}

Result<std::shared_ptr<Record>> Engine::add(Holding::Request request) {
  const os::Uncancellable uncancellable;
  const std::lock_guard changing(changing_);
  if (!serving_) return fail(Errc::closed, "these weights, or their node, have been closed");
  const bool writes = !request.seeds.empty();
  if (writes) {
    auto commitment = commitments_->accept(node::Commitments::kAnyProcess);
    if (!commitment) return tl::unexpected(commitment.error());
    request.commitment = std::move(*commitment);
  }
  Result<Shelf> shelf = Shelf::open(node_, request.layout, writes);
  if (!shelf) return tl::unexpected(shelf.error());
  const Error reason(Errc::cancelled,
                     fmt::format("the fetch gave way to version {} of weights '{}'",
                                 request.version, request.name));
  std::unique_lock lock(mutex_);
  const Instant now = clock_now();
  auto holding = std::make_unique<Holding>(
      Holding::Shared{node_, doorbell_, callers_doorbell_, mail_, digester_, *commitments_},
      std::move(request), std::move(*shelf), now);
  const Holding::Request& ours = holding->request();
  Status quiet;
  for (auto& [name, other] : holdings_) {
    const bool clashes =
        (writes || other->is_writing()) && ours.layout.overlaps(other->request().layout);
    if (name != ours.name && !clashes) continue;
    other->close(reason, now);
    if (clashes && quiet) quiet = other->record()->closing;
  }
  forget_closed();
  doorbell_.ring();
  if (!quiet) return tl::unexpected(quiet.error());
  if (!writes) {
    // Only now has every fetch into these tensors stopped.
    lock.unlock();
    if (const Status taken = holding->take_digests(offers_digester_); !taken)
      return tl::unexpected(taken.error());
    lock.lock();
  }
  std::shared_ptr<Record> record = holding->record();
  record->engine = weak_from_this();
  holdings_.emplace(ours.name, std::move(holding));
  doorbell_.ring();
  return record;
}

void Engine::cancel(const Record& record) {
  const os::Uncancellable uncancellable;
  const std::lock_guard lock(mutex_);
  for (auto& [name, holding] : holdings_) {
    if (holding->record().get() == &record)
      holding->cancel({Errc::cancelled, "the fetch was cancelled"}, clock_now());
  }
  forget_closed();
  doorbell_.ring();
}

void Engine::close(const Record& record) {
  const os::Uncancellable uncancellable;
  const std::lock_guard lock(mutex_);
  for (auto& [name, holding] : holdings_)
    if (holding->record().get() == &record) holding->close(Error(Errc::cancelled), clock_now());
  forget_closed();
  doorbell_.ring();
}

void Engine::close() {
  const os::Uncancellable uncancellable;
  const std::lock_guard changing(changing_);
  serving_.reset();
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
    for (auto& [name, holding] : holdings_) holding->close(Error(Errc::cancelled), clock_now());
    holdings_.clear();
    mail_.close();
  }
  doorbell_.ring();
  if (thread_.joinable()) thread_.join();
  digester_.close();
  offers_digester_.close();
}

void Engine::forget_closed() {
  std::erase_if(holdings_,
                [](const auto& entry) { return entry.second->record()->is_closed.load(); });
}

CallResult Engine::handle(const Caller& caller, Bytes request) noexcept {
  try {
    Arrival arrival{caller.address, {request.begin(), request.end()}};
    const std::lock_guard lock(arrivals_mutex_);
    if (arrivals_.size() == kMostArrivals) return {.status = Errc::try_again};
    arrivals_.push_back(std::move(arrival));
    return {};
  } catch (const std::bad_alloc&) {
    return {.status = Errc::try_again};
  }
}

void Engine::run() {
  ::pthread_setname_np(::pthread_self(), "stile-weights");
  for (;;) {
    const std::uint32_t seen = doorbell_.rings();
    std::unique_lock lock(mutex_);
    if (closed_) return;
    Instant wake_at = clock_now();
    try {
      wake_at = advance(wake_at);
    } catch (const std::bad_alloc&) {
      // A fetch may have lost count of its reads. What is whole can go on being served.
      for (auto& [name, holding] : holdings_) holding->cancel(Error(Errc::origin_failed), wake_at);
      forget_closed();
      wake_at += kHeartbeat;
    }
    lock.unlock();
    doorbell_.wait(seen, wake_at - clock_now());
  }
}

Instant Engine::advance(Instant now) {
  std::vector<Arrival> arrivals;
  {
    const std::lock_guard lock(arrivals_mutex_);
    arrivals.swap(arrivals_);
  }
  for (const Arrival& arrival : arrivals) deliver(arrival, now);
  for (auto& [name, holding] : holdings_) holding->advance(now);
  forget_closed();
  mail_.advance(now);
  Instant wake_at = mail_.deadline();
  for (const auto& [name, holding] : holdings_) wake_at = std::min(wake_at, holding->deadline());
  return wake_at;
}

void Engine::deliver(const Arrival& arrival, Instant now) {
  const std::optional<Message> message = decode(arrival.bytes);
  if (!message || arrival.from.incarnation == 0 || !arrival.from.validate()) return;
  std::optional<std::uint64_t> version;
  if (const auto found = holdings_.find(message->name); found != holdings_.end()) {
    version = found->second->request().version;
    if (version == message->header.version)
      return found->second->handle(arrival.from, *message, now);
  }
  if (message->header.kind == Kind::ask) mail_.send(decline(arrival.from, *message, version), now);
}

}  // namespace stile::weights
