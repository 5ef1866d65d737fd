#include "node/calls/session_calls.hpp"

#include <new>

namespace stile::node {

CallResult SessionCalls::handle(Service service, Bytes request) noexcept {
  if (service != Service::notifications) {
    return services_.handle(service, {caller_, protocol::raw(session_)}, request);
  }
  if (request.size() > kMaxNotificationBytes) return {.status = Errc::invalid_argument};
  if (!has_room_for_notifications()) return {.status = Errc::try_again};
  try {
    notify(request);
    return {};
  } catch (const std::bad_alloc&) {
    return {.status = Errc::try_again};
  }
}

void SessionCalls::notify(Bytes data) {
  if (!sender_) sender_ = std::make_shared<NotificationQueue::Sender>(caller_);
  notifications_.push(sender_, data);
  news_ = true;
}

}  // namespace stile::node
