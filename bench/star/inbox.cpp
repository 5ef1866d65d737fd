#include "bench/star/inbox.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "bench/or_throw.hpp"

namespace stile::bench::star {

Inbox::Inbox(Member& member, const Shape& shape, std::size_t rings)
    : node_(member.node()),
      memory_(rings * shape.ring_bytes()),
      region_(or_throw(member.node().register_region(memory_.bytes(), Rights::all, &doorbell_))),
      checked_(rings) {
  const RegionHandle handle = region_.handle();
  for (std::size_t ring = 0; ring < rings; ++ring) {
    rings_.push_back({shape, memory_.data() + ring * shape.ring_bytes(),
                      derive_seed(static_cast<std::uint64_t>(handle.key), ring)});
  }
  or_throw(member.node().publish(shape.name, handle.to_string()));
  checker_ = std::thread([this] {
    for (std::uint32_t seen = doorbell_.rings(); !stopping_; seen = doorbell_.rings()) {
      check_announced_blocks();
      doorbell_.wait(seen, std::chrono::hours(1));
    }
  });
}

Inbox::~Inbox() {
  stopping_ = true;
  doorbell_.ring();
  checker_.join();
}

void Inbox::check_announced_blocks() {
  const std::lock_guard lock(mutex_);
  for (std::size_t at = 0; at < rings_.size(); ++at) {
    const Ring& ring = rings_[at];
    std::uint64_t& checked = checked_[at];
    const std::uint64_t announced = read_counter(*reinterpret_cast<std::uint64_t*>(ring.memory));
    if (announced == checked) continue;
    if (announced - checked > ring.shape.slots) {
      ++wrong_.counters;
      checked = announced;
    }
    for (; checked < announced; ++checked) {
      if (!ring.holds(checked, Stage::sent)) ++wrong_.blocks;
      // Otherwise a second copy of a put would leave no trace.
      ring.write(checked, Stage::used);
    }
    std::atomic_ref(*reinterpret_cast<std::uint64_t*>(ring.memory + Shape::kCheckedOffset))
        .store(checked, std::memory_order_release);
  }
}

void Inbox::audit(Tally& tally) {
  check_announced_blocks();
  const std::lock_guard lock(mutex_);
  for (std::size_t at = 0; at < rings_.size(); ++at) {
    const std::uint64_t end = checked_[at];
    for (std::uint64_t block = end - std::min(end, rings_[at].shape.slots); block < end; ++block) {
      if (!rings_[at].holds(block, Stage::used)) ++wrong_.late_writes;
    }
  }
  tally.totals.wrong += std::exchange(wrong_, {});
  // The next round's puts follow these reads by way of other processes, where
  // ThreadSanitizer cannot see it. This passes through the locks that they will take.
  std::ignore = node_.snapshot();
}

}  // namespace stile::bench::star
