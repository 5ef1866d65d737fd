#include "node/calls/session_calls.hpp"

#include <cstring>
#include <new>

namespace stile::node {

CallResult SessionCalls::handle(Service service, Bytes request) noexcept {
  try {
    if (service == Service::notifications) return {.status = try_notify(request)};
    if (service == Service::transfers) return {.status = notify_once(request)};
  } catch (const std::bad_alloc&) {
    return {.status = Errc::try_again};
  }
  return services_.handle(service, {caller_, protocol::raw(session_)}, request, ring_);
}

Errc SessionCalls::try_notify(Bytes data) {
  if (data.size() > kMaxNotificationBytes) return Errc::invalid_argument;
  if (!has_room_for_notifications()) return Errc::try_again;
  notify(data);
  return Errc::ok;
}

Errc SessionCalls::notify_once(Bytes request) {
  NotificationNumber number;
  static_assert(sizeof number + kMaxNotificationBytes <= kMaxCallBytes);
  if (request.size() < sizeof number) return Errc::invalid_argument;
  std::memcpy(static_cast<void*>(&number), request.data(), sizeof number);
  return notifications_.ledger.once(caller_.incarnation, number,
                                    [&] { return try_notify(request.subspan(sizeof number)); });
}

void SessionCalls::notify(Bytes data) {
  if (!sender_) sender_ = std::make_shared<NotificationQueue::Sender>(caller_);
  notifications_.push(sender_, data);
  news_ = true;
}

}  // namespace stile::node
