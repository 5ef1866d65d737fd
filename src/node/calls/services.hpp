// The handlers that a node's peers may call.
#pragma once

#include <atomic>
#include <map>

#include "node/mutex.hpp"
#include "stile/calls.hpp"
#include "values/bytes.hpp"

namespace stile::node {

class Services {
 public:
  /// False if that service has a handler.
  [[nodiscard]] bool add(Service service, CallHandler& handler);
  /// Waits for its calls that are being handled.
  void remove(Service service);

  [[nodiscard]] CallResult handle(Service service, const Caller& caller, Bytes request) noexcept;

 private:
  struct Entry {
    explicit Entry(CallHandler& served_by) : handler(served_by) {}

    CallHandler& handler;
    std::atomic<unsigned> running{0};
  };

  Mutex mutex_;  // Not held while a handler runs.
  std::map<Service, Entry> entries_;
};

}  // namespace stile::node
