#include <algorithm>
#include <array>

#include "boundary.hpp"
#include "objects.hpp"

using namespace stile;
using namespace stile::c;

stile_status stile_queue_new(stile_doorbell* doorbell, stile_queue** queue) {
  return guard({cleared(queue)}, [&] {
    *queue = new stile_queue{CompletionQueue(from_c(doorbell))};
    return Status();
  });
}

void stile_queue_free(stile_queue* queue) {
  delete queue;
}

size_t stile_queue_poll(const stile_queue* queue, stile_completion* completions, size_t capacity) {
  return stile_queue_wait(queue, completions, capacity, 0);
}

size_t stile_queue_wait(const stile_queue* queue, stile_completion* completions, size_t capacity,
                        int64_t timeout_ns) {
  if (queue == nullptr || completions == nullptr) return 0;
  std::array<Completion, 32> staged;
  size_t count = 0;
  while (count < capacity) {
    const auto room = std::span(staged).first(std::min(staged.size(), capacity - count));
    const size_t taken = count == 0 && timeout_ns > 0 ? queue->queue.wait(room, timeout(timeout_ns))
                                                      : queue->queue.poll(room);
    for (const auto& [tag, value, code] : room.first(taken)) {
      completions[count++] = {tag, value, static_cast<stile_status>(code)};
    }
    if (taken < room.size()) break;
  }
  return count;
}

stile_status stile_queue_descriptor(const stile_queue* queue, int* descriptor) {
  return guard({queue, descriptor}, [&] {
    return queue->queue.descriptor().map([&](int found) { *descriptor = found; });
  });
}
