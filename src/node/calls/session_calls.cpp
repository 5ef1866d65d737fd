#include "node/calls/session_calls.hpp"

#include <cstring>
#include <new>

#include "node/calls/version_handler.hpp"
#include "node/drain/farewells.hpp"
#include "node/drain/goodbye_handler.hpp"

namespace stile::node {

CallResult SessionCalls::handle(Service service, Bytes request,
                                protocol::LeaseEnd expiry) noexcept {
  if (service != kVersionService && service != kFarewellService && service != kGoodbyeService)
    has_brought_work_.store(true, std::memory_order_relaxed);
  try {
    if (service == Service::notifications) return {.status = try_notify(request, expiry)};
    if (service == Service::transfers) return {.status = notify_once(request, expiry)};
  } catch (const std::bad_alloc&) {
    return {.status = Errc::try_again};
  }
  return services_.handle(service, {caller_, session_, expiry.deadline}, request, ring_);
}

Errc SessionCalls::try_notify(Bytes data, protocol::LeaseEnd expiry) {
  if (data.size() > kMaxNotificationBytes) return Errc::invalid_argument;
  if (!has_room_for_notifications() || !takes_notifications()) return Errc::try_again;
  return notify(data, expiry) ? Errc::ok : Errc::try_again;
}

Errc SessionCalls::notify_once(Bytes request, protocol::LeaseEnd expiry) {
  NotificationNumber number;
  static_assert(sizeof number + kMaxNotificationBytes <= kMaxCallBytes);
  if (request.size() < sizeof number) return Errc::invalid_argument;
  std::memcpy(static_cast<void*>(&number), request.data(), sizeof number);
  return notifications_.ledger.once(caller_.incarnation, number, [&] {
    return try_notify(request.subspan(sizeof number), expiry);
  });
}

bool SessionCalls::notify(Bytes data, protocol::LeaseEnd expiry) {
  has_brought_work_.store(true, std::memory_order_relaxed);
  if (!sender_) sender_ = std::make_shared<NotificationQueue::Sender>(caller_);
  if (!notifications_.push(sender_, data, expiry)) return false;
  news_ = true;
  return true;
}

}  // namespace stile::node
