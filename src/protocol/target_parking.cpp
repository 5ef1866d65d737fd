// Channels that wait at a fence with a put still in their socket: their order, and their timeout.
#include <algorithm>

#include "protocol/markers.hpp"
#include "protocol/target.hpp"

namespace stile::protocol {
namespace {

/// Far more than a failover takes. Only an older origin may need the staging that follows.
constexpr int kParksWhileClear = 20;

// Then, whichever lane has died, probes and retransmissions have a way past the parked streams.
bool two_lanes_are_clear(const std::vector<std::unique_ptr<TargetChannel>>& channels) {
  return std::ranges::count_if(channels, [](const auto& each) {
           return each->is_open() && each->hello.stream == 0 && !each->is_waiting();
         }) >= 2;
}

}  // namespace

// Of those that have yet to be met.
Sequence Target::next_awaited_barrier() const {
  Sequence next = Sequence::none;
  for (const auto& channel : channels_) {
    const Sequence barrier = channel->awaited_barrier();
    if (barrier > applied_.floor()) next = std::min(next, barrier);
  }
  return next;
}

void Target::time_parking(TargetChannel& channel, Instant now) {
  const bool parked = channel.wait == Wait::barrier;
  channel.queued =
      parked && extra_streams() > 0 && channel.awaited_barrier() > next_awaited_barrier();
  const bool can_wait = parked && channel.hello.stream != 0 && two_lanes_are_clear(channels_);
  const Duration park_for = tuning_.park_for * (can_wait ? kParksWhileClear : 1);
  channel.parked_until = parked ? std::min(channel.parked_until, now + park_for) : kNever;
}

// To wake a thread takes about as long as to land a share. This way the two overlap.
void Target::wake_next_in_line() {
  if (std::ranges::none_of(channels_, &TargetChannel::queued)) return;
  const Sequence next = next_awaited_barrier();
  for (const auto& channel : channels_) {
    if (!channel->queued || channel->awaited_barrier() > next) continue;
    STILE_RARE("target: a channel is woken ahead of its turn");
    channel->queued = false;
    wake(*channel);
  }
}

// An early put is best left in the socket, which is as good a buffer as any. But
// what it waits for may have been retransmitted behind it. So unless another lane is
// visibly at work, the channels start setting puts aside, and read on.
void Target::reconsider_parking(TargetChannel& channel) {
  channel.parked_until = kNever;
  const bool progress = std::any_of(channels_.begin(), channels_.end(), [&](const auto& other) {
    if (other->wait != Wait::barrier) return is_busy(*other);
    return other->is_open() && is_ready(other->arrivals[other->next]);
  });
  if (progress || next_due() != nullptr || has_landings()) return;
  for (const auto& parked : channels_) {
    if (parked->wait != Wait::barrier) continue;
    parked->gave_up_on = parked->arrivals[parked->next].barrier;
    if (parked.get() != &channel) wake(*parked);
  }
}

}  // namespace stile::protocol
