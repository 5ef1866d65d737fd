#include <algorithm>

#include "boundary.hpp"
#include "objects.hpp"

using namespace stile;
using namespace stile::c;

static_assert(STILE_MAX_NOTIFICATION_BYTES == kMaxNotificationBytes);

struct stile_notifications {
  Notifications queue;
};

stile_status stile_notifications_open(const stile_node* node, stile_notifications** notifications) {
  return guard({node, cleared(notifications)}, [&] {
    *notifications = new stile_notifications{node->node.notifications()};
    return Status();
  });
}

void stile_notifications_free(stile_notifications* notifications) {
  delete notifications;
}

stile_status stile_notifications_receive(const stile_notifications* notifications,
                                         int64_t timeout_ns, stile_notification* notification) {
  return guard({notifications, notification}, [&] {
    const Result<Notification> taken = notifications->queue.receive(timeout(timeout_ns));
    if (!taken) {
      return taken.error().code() == Errc::try_again ? report_wait(false) : report(taken.error());
    }
    notification->sender = address_to_c(taken->sender);
    notification->size_bytes = taken->data.size();
    std::ranges::copy(taken->data, reinterpret_cast<std::byte*>(notification->data));
    return report_wait(true);
  });
}

size_t stile_notifications_size(const stile_notifications* notifications) {
  return notifications == nullptr ? 0 : notifications->queue.size();
}

stile_status stile_notifications_descriptor(const stile_notifications* notifications,
                                            int* descriptor) {
  return guard({notifications, descriptor}, [&] {
    return notifications->queue.descriptor().map([&](int found) { *descriptor = found; });
  });
}
