#include "stile/leased_names.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "os/boot_time.hpp"
#include "os/uncancellable.hpp"
#include "registry/confirmations.hpp"
#include "registry/keeper.hpp"
#include "registry/standing.hpp"

namespace stile {
namespace {

using namespace std::chrono_literals;
using registry::Deadline;
using registry::Holding;
using registry::Reading;
using std::chrono::milliseconds;
using std::chrono::nanoseconds;

static_assert(LeasedNames::kStandingBytes == registry::Standing::kBytes);
static_assert(LeasedNames::Answer::extent == sizeof(Reading));

/// A holder is sure again within three of its return, and may return within one of ours.
constexpr int kRenewalsToRecover = 4;
constexpr auto kPoll = 100ms;
/// A successor gives up on an etcd that is still changing its leader after so many of its waits.
constexpr int kMostWaits = 5;

/// The holder read its clock after `asked_at`, so its renewal is at most so old.
bool has_renewed_within(nanoseconds length, const Reading& reading, nanoseconds asked_at) {
  if (reading.has_ended() || reading.now <= 0ns) return false;
  const nanoseconds age_then = std::max(reading.now - reading.sure_at, 0ns);
  return age_then < length - (os::boot_time() - asked_at);
}

/// Gives the holder's clock.
Result<nanoseconds> ask_whether_renewed(Node& node, const Holding& holding, milliseconds length,
                                        const std::stop_token& stop) {
  const nanoseconds asked_at = os::boot_time();
  const auto reading = registry::ask_holder(node, holding.with_last_entry(), {stop});
  if (!reading) return tl::unexpected(reading.error());
  if (holding.is_vacant())
    return fail(Errc::try_again, "its node has yet to write its entry again");
  const Reading told = reading->value_or(Reading{});
  if (has_renewed_within(length, told, asked_at)) return told.now;
  return fail(Errc::try_again, fmt::format("its node has been out of touch with etcd for longer "
                                           "than the name lease of {} ms",
                                           length.count()));
}

}  // namespace

Result<LeasedNames> LeasedNames::claim(const Registry& registry, Node& node, std::string_view name,
                                       milliseconds length) {
  const milliseconds shortest =
      (registry::kRenewalsToMiss + 1) * registry::renewal_interval(registry.lease_);
  if (length < shortest || length > kLongest) {
    return fail(Errc::invalid_argument,
                fmt::format("a name lease must last from {} ms to {} minutes", shortest.count(),
                            kLongest.count()));
  }
  auto claim = registry.claim_with(node, name, length, {});
  if (!claim) return tl::unexpected(claim.error());
  try {
    return LeasedNames(registry, std::move(*claim), length);
  } catch (const std::system_error& error) {
    return fail(Errc::system, fmt::format("cannot start a thread: {}", error.what()));
  }
}

LeasedNames::LeasedNames(const Registry& registry, NameClaim claim, milliseconds length)
    : registry_(registry),
      claim_(std::move(claim)),
      length_(length),
      confirmations_(std::make_shared<registry::Confirmations>(
          registry.etcd_, registry.prefix_, length, registry::renewal_interval(registry.lease_))) {}

// If etcd loses our claim, an earlier holder can go on renewing, and be sure, for two intervals.
// They also cover the drift between clocks. It can go on for as long as etcd is without our claim,
// so only a look at the end shows that the wait has counted. And that speaks only for the time
// since etcd got its leader: before, it may have been restored to an earlier claim, and then to
// ours.
Status LeasedNames::outlast_predecessor(const std::stop_token& stop) const {
  const os::Uncancellable uncancellable;
  if (!claim_.keeper_.usable()) return claim_.status();
  const registry::Keeper& keeper = *claim_.keeper_;
  const auto renewals = registry::kRenewalsToMiss * registry::renewal_interval(registry_.lease_);
  const auto claimed_at = os::boot_time() - (Deadline::Clock::now() - claimed_at_);
  const nanoseconds wait = length_ + renewals;
  const nanoseconds give_up_at = os::boot_time() + kMostWaits * wait;
  nanoseconds elected_by{};
  const auto kept_since = [&] { return std::max(claimed_at, keeper.forgotten_at()); };
  const auto due_at = [&] { return std::max(kept_since(), elected_by) + wait; };
  registry::Etcd& etcd = *registry_.etcd_;
  registry::Uptime last = keeper.first_uptime();
  const auto note_uptime = [&] {
    return last.read_again(etcd, etcd.within_timeout(stop)).map([&](const auto& uptime) {
      elected_by = std::max(elected_by, uptime.restored_by(std::exchange(last, uptime)));
    });
  };
  const Deadline deadline{stop};
  for (Status kept; true; deadline.sleep(kPoll)) {
    deadline.sleep(due_at() - os::boot_time());
    if (stop.stop_requested()) return Deadline::stopped();
    Status held = claim_.status();
    if (!held && held.error().code() != Errc::system) return held;
    const nanoseconds asked_at = os::boot_time();
    if (!kept && asked_at > due_at() + length_) return kept;
    kept = keeper.confirm(etcd.within_timeout(stop)).and_then(note_uptime);
    const bool has_one_leader_seen_it = asked_at >= elected_by && last.answered_at >= due_at();
    if (kept && asked_at >= kept_since() + wait && has_one_leader_seen_it) return {};
    if (elected_by > give_up_at)
      return fail(Errc::system, "cannot use etcd: its leader keeps changing");
  }
}

Result<LeasedNames::Holder> LeasedNames::connect(Node& node, std::string_view name,
                                                 const CompletionQueue& completions,
                                                 const std::stop_token& stop) const {
  const os::Uncancellable uncancellable;
  if (!confirmations_.usable()) return Birth::refusal();
  const auto key = registry_.key_of(name);
  if (!key) return tl::unexpected(key.error());
  const auto but = [&](const Error& why) {
    return tl::unexpected(
        why.with_message(fmt::format("{} is registered, but {}", name, why.message())));
  };

  Status renewed;
  bool has_overrun = false;
  RegionKey last_asked{};
  nanoseconds give_up_at{};
  while (true) {
    const nanoseconds asked_at = os::boot_time();
    const auto holding =
        Holding::read(*registry_.etcd_, *key, registry_.etcd_->within_timeout(stop));
    // A request that overran says nothing of etcd: this process has been stopped.
    const bool overran = os::boot_time() > asked_at + registry_.etcd_->timeout() + 1s;
    if (!holding && overran && !std::exchange(has_overrun, true)) continue;
    if (!holding) return tl::unexpected(holding.error());
    if (holding->is_vacant() && !holding->claim) return holding->not_found();
    if (!holding->with_last_entry().is_claimed() || !holding->claim) {
      return but({Errc::peer_failed, "no node has claimed it"});
    }
    const registry::Claim& claim = *holding->claim;
    if (claim.transfer_lease != length_) {
      return but(
          {Errc::invalid_argument, fmt::format("its name lease is {} ms, and ours {} ms",
                                               claim.transfer_lease.count(), length_.count())});
    }
    // After a verdict on a dead holder, only a successor is worth asking.
    if (std::exchange(last_asked, claim.standing) != claim.standing) {
      give_up_at = asked_at + kRenewalsToRecover * registry::renewal_interval(claim.length);
    } else if (!renewed && (renewed.error().code() != Errc::try_again || asked_at >= give_up_at)) {
      return but(renewed.error());
    }
    const auto clock = ask_whether_renewed(node, *holding, length_, stop);
    renewed = clock.and_then([&](nanoseconds /*reading*/) {
      return registry::admit_holder(*registry_.etcd_, node, *holding, asked_at, {stop});
    });
    if (renewed) {
      confirmations_->add(name, claim, asked_at);
      confirmations_->compare_clocks(name, claim.standing, *clock, asked_at);
      return holding->connect(node, completions).map([&](Endpoint endpoint) {
        return Holder{std::move(endpoint), claim.standing};
      });
    }
    if (renewed.error().code() == Errc::try_again) Deadline{stop}.sleep(kPoll);
  }
}

bool LeasedNames::may_begin(std::string_view name, RegionKey standing, nanoseconds asked_at,
                            Answer answer) const {
  Reading reading;
  std::ranges::copy(answer, std::as_writable_bytes(std::span(&reading, 1)).begin());
  if (!confirmations_.usable() || !has_renewed_within(length_, reading, asked_at)) return false;
  confirmations_->compare_clocks(name, standing, reading.now, asked_at);
  return confirmations_->covers(name, standing);
}

void LeasedNames::release() {
  claim_.release();
  if (confirmations_.usable()) confirmations_->stop();
}

}  // namespace stile
