// Work that its own node holds back, until that has room for it (admission/turn.hpp).
#include <algorithm>
#include <utility>

#include "protocol/markers.hpp"
#include "protocol/origin.hpp"

namespace stile::protocol {

// Half a block is of no use to anybody, so one that has begun to leave is let go, with its add.
void Origin::hold() {
  if (held_from_ != Sequence::none || must_dial()) return;
  held_from_ = std::max(unsent_, queue_.floor());
  if (held_from_ > queue_.floor()) {
    const Sequence end =
        std::min(queue_.cut_end(), held_from_ + tuning_.opening_bytes / tuning_.piece_bytes);
    const auto opens_a_block = [&](Sequence at) {
      return queue_[at].barrier == at && queue_[at].payload_bytes() > 0;
    };
    const auto follows_an_add = [&](Sequence at) {
      return queue_[Sequence{raw(at) - 1}].payload_bytes() == 0;
    };
    while (held_from_ < end && !opens_a_block(held_from_) && !follows_an_add(held_from_))
      ++held_from_;
  }
  if (is_set_aside()) stand_still();
}

bool Origin::release() {
  return std::exchange(held_from_, Sequence::none) != Sequence::none;
}

// All that has left is settled. Its next dial is the first of a new search.
void Origin::stand_still() {
  if (const Instant due = std::exchange(deadline_, kNever); due != kNever) {
    was_set_aside_ = true;
    watched_.stand(standing(), due);
  }
  dialer_.trim();
  streams_.set_backlog(false, {});
  if (!paths_.any_up() && !dialer_.needs_every_lane()) dialer_.narrow();
}

// The search that may have to follow is left time for every lane.
bool Origin::is_in_grace(Instant now) const {
  constexpr Duration kLongest = kPeerDeadline - kLastChance;
  if (grace_ == 0ns) return false;
  if (now - clock_.unanswered_since() >= kLongest && peers_silence(now) >= kLongest) return false;
  const auto is_asking = [](const auto& each) {
    return !each->is_closed() && (!each->is_up() || !each->is_silent());
  };
  // Each step of a failover would otherwise renew the grace of the connection that has failed.
  const OriginChannel* const oldest = oldest_asker();
  const Instant heard = oldest != nullptr && oldest->is_up() ? oldest->heard.at() : heard_at();
  const Instant since = std::max(progress_at_, heard);
  if (now - since >= grace_ || std::ranges::none_of(paths_.channels(), is_asking)) return false;
  if (now - since < kLongestDial || !watched_.has_joined()) return true;
  // A longer grace is for a jam, and there is none to wait out if some lane has no queue.
  return std::ranges::none_of(watched_.look(now).lanes, [&](const auto& lane) {
    return lane.proved_at > since && lane.answered_at - lane.proved_at < kUsualLag;
  });
}

bool OriginState::is_refused() const {
  int balance = 0;
  for (const Path& lane : paths_.lanes()) {
    if (lane.gone) continue;
    if (lane.current != nullptr && lane.current->has_connected()) return false;
    balance += lane.redials.have_failed() ? 1 : -1;
  }
  return balance > 0;
}

const OriginChannel* OriginState::oldest_asker() const {
  const auto rank = [](const OriginChannel& each) {
    return std::pair(each.is_up() ? each.owed_since() : kNever, each.dial.began_at());
  };
  const OriginChannel* oldest = nullptr;
  for (const auto& channel : paths_.channels()) {
    if (!channel->is_closed() && (oldest == nullptr || rank(*channel) < rank(*oldest)))
      oldest = channel.get();
  }
  return oldest;
}

Instant OriginState::heard_at() const {
  Instant at{};
  for (const auto& channel : paths_.channels()) {
    if (!channel->is_closed()) at = std::max(at, channel->heard.at());
  }
  return at;
}

}  // namespace stile::protocol
