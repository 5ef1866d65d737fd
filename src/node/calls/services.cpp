#include "node/calls/services.hpp"

#include <unistd.h>

#include <atomic>
#include <mutex>
#include <thread>
#include <utility>

#include "node/regions/ring.hpp"
#include "os/uncancellable.hpp"

namespace stile {
namespace node {
namespace {

struct alignas(8) InboxHolds {
  pid_t process;
  int count;
};
std::atomic<InboxHolds> inbox_holds{};

bool are_inboxes_held() {
  const InboxHolds holds = inbox_holds;
  return holds.count > 0 && holds.process == ::getpid();
}

}  // namespace

void Services::count_inbox_holds(int change) noexcept {
  const pid_t self = ::getpid();
  InboxHolds old = inbox_holds;
  while (!inbox_holds.compare_exchange_weak(old,
                                            {self, (old.process == self ? old.count : 0) + change}))
    continue;
}

bool Services::add(Service service, CallHandler& handler) {
  const std::lock_guard lock(mutex_);
  const bool built_in = service == Service::notifications || service == Service::transfers;
  return !built_in && entries_.try_emplace(service, handler).second;
}

void Services::remove(Service& service) {
  const os::Uncancellable uncancellable;
  for (;; std::this_thread::sleep_for(std::chrono::microseconds(10))) {
    const std::lock_guard lock(mutex_);
    const auto found = entries_.find(service);
    if (found == entries_.end()) return;
    found->second.stopping = true;
    if (found->second.running.load(std::memory_order_acquire) > 0) continue;
    entries_.erase(found);
    service = Service::notifications;
    return;
  }
}

CallResult Services::handle(Service service, const Caller& caller, Bytes request,
                            DueRing& ring) noexcept {
  std::unique_lock lock(mutex_);
  if (service == Service::inbox && (are_inboxes_held() || !takes_deliveries()))
    return {.status = Errc::try_again};
  const auto found = entries_.find(service);
  if (found == entries_.end() || found->second.stopping) return {.status = Errc::not_found};
  Entry& entry = found->second;
  entry.running.fetch_add(1, std::memory_order_relaxed);
  lock.unlock();
  const CallResult result = entry.handler.handle(caller, request);
  Doorbell* const doorbell = entry.handler.doorbell_to_ring();
  if (doorbell != nullptr && doorbell != ring.get()) {
    ring = DueRing(doorbell, {&entry.running});
  } else {
    entry.running.fetch_sub(1, std::memory_order_release);
  }
  return result;
}

void Services::Ring::operator()(Doorbell* doorbell) const noexcept {
  ring_unless_missing(*doorbell);
  running->fetch_sub(1, std::memory_order_release);
}

}  // namespace node

Serving::Serving(std::shared_ptr<node::Services> services, Service service)
    : services_(std::move(services)), service_(service) {}

Serving& Serving::operator=(Serving&& other) noexcept {
  if (this != &other) {
    stop();
    services_ = std::move(other.services_);
    service_ = other.service_;
  }
  return *this;
}

Serving::~Serving() {
  stop();
}

void Serving::stop() {
  if (services_.usable()) services_->remove(service_);
}

}  // namespace stile
