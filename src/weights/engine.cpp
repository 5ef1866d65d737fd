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
  // All that it needs is allocated before anything is closed.
  Holdings made;
  Entry& entry = made[request.name];
  entry.holding =
      std::make_unique<Holding>(Holding::Shared{node_, doorbell_, callers_doorbell_, mail_,
                                                inquirer_, digester_, *commitments_},
                                std::move(request), std::move(*shelf), clock_now());
  Holding& holding = *entry.holding;
  std::unique_lock lock(mutex_);
  if (!writes) {
    // No fetch may write the tensors while they are hashed, which holds up no other set.
    const Status quiet = make_way(holding.request(), reason, false);
    lock.unlock();
    const Status offered = quiet.and_then([&] { return holding.offer(offers_digester_); });
    if (!offered) return tl::unexpected(offered.error());
    lock.lock();
  }
  if (const Status quiet = make_way(holding.request(), reason, true); !quiet)
    return tl::unexpected(quiet.error());
  holding.record()->engine = weak_from_this();
  entry.report = holding.report();
  const std::lock_guard arrivals_lock(arrivals_mutex_);
  holdings_.merge(made);
  return holding.record();
}

// Closes those that clash with it in memory, and fails if a hung device may yet use that.
Status Engine::make_way(const Holding::Request& ours, const Error& reason, bool by_name) {
  Status quiet;
  for (auto& [name, entry] : holdings_) {
    Holding& other = *entry.holding;
    const bool clashes =
        (!ours.seeds.empty() || other.is_writing()) && ours.layout.overlaps(other.request().layout);
    if (clashes || (by_name && name == ours.name)) other.close(reason, clock_now());
    if (clashes && quiet) quiet = other.record()->closing;
  }
  forget_closed();
  doorbell_.ring();
  return quiet;
}

void Engine::cancel(const Record& record) {
  const os::Uncancellable uncancellable;
  const std::lock_guard lock(mutex_);
  for (auto& [name, entry] : holdings_) {
    if (entry.holding->record().get() == &record)
      entry.holding->cancel({Errc::cancelled, "the fetch was cancelled"}, clock_now());
  }
  forget_closed();
  doorbell_.ring();
}

void Engine::close(const Record& record) {
  const os::Uncancellable uncancellable;
  const std::lock_guard lock(mutex_);
  for (auto& [name, entry] : holdings_) {
    if (entry.holding->record().get() == &record)
      entry.holding->close(Error(Errc::cancelled), clock_now());
  }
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
    for (auto& [name, entry] : holdings_) entry.holding->close(Error(Errc::cancelled), clock_now());
    holdings_.clear();
    mail_.close();
    inquirer_.close();
  }
  doorbell_.ring();
  if (thread_.joinable()) thread_.join();
  digester_.close();
  offers_digester_.close();
}

// A holding's end waits for I/O threads, so it comes outside the mutex that they take.
void Engine::forget_closed() {
  for (auto next = holdings_.begin(); next != holdings_.end();) {
    const auto entry = next++;
    if (!entry->second.holding->record()->is_closed) continue;
    std::unique_lock lock(arrivals_mutex_);
    const Holdings::node_type closed = holdings_.extract(entry);
    lock.unlock();
  }
}

CallResult Engine::handle(const Caller& caller, Bytes request) noexcept {
  if (!request.empty() && request.front() == kQuestion) {
    const std::string_view name(reinterpret_cast<const char*>(request.data()) + 1,
                                request.size() - 1);
    const std::lock_guard lock(arrivals_mutex_);
    const auto found = holdings_.find(name);
    return CallResult::of(found == holdings_.end() ? Report() : found->second.report);
  }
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
      for (auto& [name, entry] : holdings_)
        entry.holding->cancel(Error(Errc::origin_failed), wake_at);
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
  inquirer_.advance(now);
  for (auto& [name, entry] : holdings_) entry.holding->advance(now);
  forget_closed();
  mail_.advance(now);
  Instant wake_at = std::min(mail_.deadline(), inquirer_.deadline());
  const std::lock_guard lock(arrivals_mutex_);
  for (auto& [name, entry] : holdings_) {
    entry.report = entry.holding->report();
    wake_at = std::min(wake_at, entry.holding->deadline());
  }
  return wake_at;
}

void Engine::deliver(const Arrival& arrival, Instant now) {
  const std::optional<Message> message = decode(arrival.bytes);
  if (!message || arrival.from.incarnation == 0 || !arrival.from.validate()) return;
  const auto found = holdings_.find(message->name);
  if (found != holdings_.end() && found->second.holding->is_member_of(message->header.version))
    return found->second.holding->handle(arrival.from, *message, now);
  if (message->header.kind == Kind::ask) mail_.send(decline(arrival.from, *message), now);
}

}  // namespace stile::weights
