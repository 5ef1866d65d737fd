#include "protocol/lease.hpp"

namespace stile::protocol {

std::size_t BootClock::copy_before(Duration deadline, Bytes from, std::byte* to) {
  if (boot_time() >= deadline) return 0;
  std::ranges::copy(from, to);
  return from.size();
}

std::optional<std::uint64_t> BootClock::update_before(Duration deadline, MutableBytes word,
                                                      const os::Update& change) {
  if (boot_time() >= deadline) return std::nullopt;
  return os::update(word, change);
}

// A reading that was slow to come says less than an older one.
void LeaseGrantor::handle_clock(Duration reading, Instant now) {
  if (read_at_ != kNever) {
    const Duration elapsed = now - read_at_;
    if (reading < reading_ + elapsed - elapsed / kDriftAllowance) return;
  }
  reading_ = reading;
  read_at_ = now;
}

Duration LeaseGrantor::grant(Instant now) {
  if (read_at_ == kNever) return {};
  const Duration term = kLeaseTerm + (now < queueing_until_ ? queueing_ : 0ns);
  granted_ = std::max(granted_, reading_ + (now - read_at_) + term);
  return granted_;
}

Instant LeaseGrantor::expires_at() const {
  if (read_at_ == kNever) return {};
  const Duration left = std::max(granted_ - reading_, 0ns);
  return read_at_ + left + left / kDriftAllowance;
}

// A target that has been stopped says it once, and then finds a fresh probe.
bool LeaseGrantor::needs_renewal(bool running_out, Instant now) {
  if (!running_out || renew_at_ == kNever) renew_at_ = running_out ? now + kLongestDoubt : kNever;
  if (now < renew_at_) return false;
  renew_at_ = now + kLeaseTerm / 2;
  return true;
}

void LeaseGrantor::allow_for(Duration queueing, Instant now) {
  queueing_ = std::min(queueing, kProgressDeadline);
  queueing_until_ = now + kLeaseTerm + queueing_;
}

}  // namespace stile::protocol
