#include "protocol/lease.hpp"

namespace stile::protocol {
namespace {

// Linux lets a time daemon slew a clock by 10% and 500 ppm, either way and for ever. So the
// target's may run at 0.8173 of our rate. 13/16 leaves the rest for oscillators and late signals.
Duration least_on_target(Duration ours) {
  return ours - ours / 16 * 3;
}

Duration most_on_origin(Duration targets) {
  return targets + targets / 13 * 3;
}

/// By our clock, a deadline has passed so long after the reading that it is based on.
Duration expiry_of(Duration reading_age) {
  const Duration span = reading_age + kLeaseTerm;
  return span + span / kDriftAllowance;
}

/// How far a deadline can be ahead of the target's clock.
Duration longest_lead() {
  return least_on_target(expiry_of(0ns));
}

}  // namespace

// The bounds are the same in both directions.
Duration least_on_origin(Duration targets) {
  return targets < 0ns ? most_on_origin(targets) : least_on_target(targets);
}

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
  if (read_at_ != kNever && reading < reading_ + least_on_target(now - read_at_)) return;
  reading_ = reading;
  read_at_ = now;
}

// The allowance for slew shortens the lease, so that no reset waits for it. A reading that is ten
// seconds old leaves none, which is why Tuning::session_trusted is less.
Duration LeaseGrantor::grant(Instant now) {
  if (read_at_ == kNever) return {};
  granted_ = std::max(granted_, reading_ + least_on_target(expiry_of(now - read_at_)));
  return granted_;
}

Instant LeaseGrantor::expires_at() const {
  if (read_at_ == kNever) return {};
  return read_at_ + most_on_origin(std::max(granted_ - reading_, 0ns));
}

// A target that has been stopped says it once, and then finds a fresh probe.
bool LeaseGrantor::needs_renewal(bool running_out, Instant now) {
  if (!running_out || renew_at_ == kNever) renew_at_ = running_out ? now + kLongestDoubt : kNever;
  if (now < renew_at_) return false;
  renew_at_ = now + kLeaseTerm / 2;
  return true;
}

// Only a frame that was composed after the hang-up can have a deadline so far beyond it.
void Lease::extend_to(Duration deadline) {
  deadline_ = std::max(deadline_, deadline);
  if (cut_at_ != kUncut && deadline <= hung_up_at_ + longest_lead()) return;
  cut_at_ = kUncut;
  frame_age_ = std::clamp(time_ + longest_lead() - std::max(deadline, 0ns), 0ns, longest_lead());
}

// A failover has connections close too, and its work must not wait for proof of life. So there is
// time for that proof to come, by how long frames have taken. Another hang-up revives nothing.
void Lease::handle_hang_up() {
  if (time_ < cut_at_) cut_at_ = time_ + kLongestDoubt + 2 * frame_age_;
  hung_up_at_ = time_;
}

}  // namespace stile::protocol
