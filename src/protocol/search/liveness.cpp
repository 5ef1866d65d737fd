#include "protocol/search/liveness.hpp"

namespace stile::protocol {
namespace {

/// A speaker that has made progress is not overdue again for kLapse.
constexpr Duration kTerm = 3 * kLapse / 2;

}  // namespace

void Liveness::note_answer(Instant arrived_at, Instant now) {
  const std::lock_guard lock(mutex_);
  answers_.note(arrived_at, now);
}

void Liveness::note_handshake(Instant arrived_at, Instant now) {
  const std::lock_guard lock(mutex_);
  if (arrived_at - handshakes_.arrived_at.load() > kLongestDial) handshakes_since_ = arrived_at;
  handshakes_.note(arrived_at, now);
}

void Liveness::found_failed(Instant since, Duration stopped) {
  const std::lock_guard lock(mutex_);
  if (since < failed_since_) return;
  failed_since_ = since;
  stopped_ = stopped;
}

std::optional<Instant> Liveness::verdict(Instant now) {
  const std::lock_guard lock(mutex_);
  if (failed_since_ == Instant{}) return std::nullopt;
  const Instant since = std::min(failed_since_ + kSpread, now - stopped_ - kPeerDeadline - kGrace);
  if (answers_.may_have_come(since, now)) return std::nullopt;
  // Handshakes may be those of a lane that has come back, unless they have long led to nothing.
  const Duration in_vain = handshakes_.arrived_at.load() - std::max(handshakes_since_, since);
  if (in_vain < kStableAfter && handshakes_.may_have_come(since, now)) return std::nullopt;
  return since;
}

bool Liveness::take_speakers_part(const void* endpoint, Instant now) {
  const std::lock_guard lock(mutex_);
  if (speaker_ != endpoint && now < speaks_until_) return false;
  speaker_ = endpoint;
  speaks_until_ = now + kTerm;
  return true;
}

}  // namespace stile::protocol
