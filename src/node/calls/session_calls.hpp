// One session's way to the node's handlers and notifications. It adds who is calling.
#pragma once

#include <atomic>
#include <memory>
#include <utility>

#include "node/calls/notification_queue.hpp"
#include "node/calls/services.hpp"
#include "protocol/calls.hpp"
#include "protocol/ids.hpp"

namespace stile::node {

/// Under the session's lock.
class SessionCalls final : public protocol::Calls {
 public:
  SessionCalls(Services& services, NotificationQueue& notifications, std::uint64_t session)
      : services_(services), notifications_(notifications), session_(session) {}

  /// With each handshake, since a node may gain lanes.
  void set_caller(Address address) {
    if (address == caller_) return;
    caller_ = std::move(address);
    sender_.reset();
  }
  [[nodiscard]] std::uint64_t session() const { return session_; }
  [[nodiscard]] const Address& caller() const { return caller_; }
  /// Whether it has made any call but those that only ask after the node.
  [[nodiscard]] bool has_brought_work() const { return has_brought_work_; }
  /// Whether there are notifications to announce, once the lock is free.
  [[nodiscard]] bool take_news() { return std::exchange(news_, false); }
  /// Likewise.
  [[nodiscard]] Services::DueRing take_ring() { return std::move(ring_); }

  CallResult handle(Service service, Bytes request, protocol::LeaseEnd expiry) noexcept override;
  [[nodiscard]] bool takes_notifications() const noexcept override {
    return services_.takes_deliveries();
  }
  [[nodiscard]] bool has_room_for_notifications() const noexcept override {
    return notifications_.has_room_for(sender_.get());
  }
  bool notify(Bytes data, protocol::LeaseEnd expiry) override;

 private:
  [[nodiscard]] Errc try_notify(Bytes data, protocol::LeaseEnd expiry);
  [[nodiscard]] Errc notify_once(Bytes request, protocol::LeaseEnd expiry);

  Services& services_;
  NotificationQueue& notifications_;
  const std::uint64_t session_;
  Address caller_;
  std::shared_ptr<NotificationQueue::Sender> sender_;  // From its first notification on.
  Services::DueRing ring_;
  bool news_ = false;
  std::atomic<bool> has_brought_work_{false};
};

}  // namespace stile::node
