// How a target stops writing for an origin that has gone on without it, and cannot say so.
#include <algorithm>

#include "protocol/markers.hpp"
#include "protocol/target.hpp"

namespace stile::protocol {

// What has expired is held, just as if it were early. Its origin may only be slow, and the later
// deadline may be behind it on the same connection.
bool Target::is_due(const Arrival& write) const {
  STILE_RARE_IF(lease_.has_expired(), "target: a write has expired");
  return is_ready(write) && !lease_.has_expired();
}

const wire::Arrival* Target::next_due() const {
  return lease_.has_expired() ? nullptr : held_.next_ready(applied_.floor());
}

bool Target::has_expired_by_now() {
  lease_.read(host_.clock);
  return lease_.has_expired();
}

// The thread may have been stopped since its turn began. If this comes short, nothing more is due.
std::size_t Target::copy_in_time([[maybe_unused]] Sequence put, Bytes from, std::byte* to) {
  const std::size_t count = host_.clock.copy_before(lease_.deadline(), from, to);
  if (count > 0 || from.empty()) STILE_TOUCHED(put, to, count);
  if (count < from.size()) lease_.read(host_.clock);
  return count;
}

// Of the present era, whether or not its connection is let in.
void Target::heed_deadline(const wire::Hello& hello) {
  debts_seen_ = std::max(debts_seen_, hello.debts);
  const bool had_expired = lease_.has_expired();
  lease_.extend_to(hello.deadline);
  if (!had_expired || lease_.has_expired()) return;
  for (const auto& channel : channels_) {
    if (channel->is_open()) wake(*channel);
  }
}

// An era that has said hello since the debt is not the one that was given up. Any other may be, or
// may belong to a sibling of that endpoint, which then dials again.
bool Target::shut_out(std::uint32_t cutoff) noexcept {
  if (debts_seen_ < cutoff) {
    STILE_RARE_IF(has_channels(), "target: a debt shuts a session out");
    for (const auto& channel : channels_) {
      if (!channel->is_closed()) close(*channel);
    }
    held_.discard({Sequence{0}, Sequence::none});
    if (landings_) landings_->disown();
  }
  if (landings_ && landings_->has_disowned()) return false;
  return std::ranges::none_of(channels_, [&](const auto& channel) {
    return channel->is_closed() && channel->uses_regions();
  });
}

}  // namespace stile::protocol
