// The handlers that a node's peers may call.
#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "node/mutex.hpp"
#include "stile/calls.hpp"
#include "stile/doorbell.hpp"
#include "values/bytes.hpp"

namespace stile::node {

class Services {
  struct Ring {
    void operator()(Doorbell* doorbell) const noexcept;
    std::atomic<unsigned>* running;
  };

 public:
  /// An InboxServer::Hold has come or gone. The count is the process's, since a node answers from
  /// its start. A forked child begins with none.
  static void count_inbox_holds(int change) noexcept;

  /// A handler's doorbell, which rings when this lets go of it. Until then its call is running.
  using DueRing = std::unique_ptr<Doorbell, Ring>;

  /// False if that service has a handler.
  [[nodiscard]] bool add(Service service, CallHandler& handler);
  /// Waits for its calls that are being handled, and then sets `service` to one that never has a
  /// handler. It does that under the lock, so several threads may pass the same variable.
  void remove(Service& service);

  /// Its node has drained, and is about to stop. A block or a notification that it confirmed now
  /// might never be taken.
  void stop_deliveries() { takes_deliveries_ = false; }
  [[nodiscard]] bool takes_deliveries() const { return takes_deliveries_; }

  [[nodiscard]] CallResult handle(Service service, const Caller& caller, Bytes request,
                                  DueRing& ring) noexcept;

 private:
  struct Entry {
    explicit Entry(CallHandler& served_by) : handler(served_by) {}

    CallHandler& handler;
    std::atomic<unsigned> running{0};
    bool stopping = false;
  };

  Mutex mutex_;  // Not held while a handler runs.
  std::map<Service, Entry> entries_;
  std::atomic<bool> takes_deliveries_{true};
};

}  // namespace stile::node
