#include "registry/takeover.hpp"

#include <fmt/core.h>

#include "registry/standing.hpp"
#include "values/text.hpp"

namespace stile::registry {
namespace {

using namespace std::chrono_literals;
using Clock = Deadline::Clock;

constexpr int kMaxElections = 8;
/// A new leader adds its election timeout, of up to 50 s, to each lease. That hides so many marks.
constexpr int kMostMarks = 60;
constexpr auto kPoll = 100ms;
constexpr auto kLongestPoll = 5s;
constexpr auto kLongestWaitForAVacantName = 1min;
/// Each new cluster waits so long too. It is a renewal of a lease of a minute, and a second.
constexpr auto kLongestWaitForTheForgotten = 7s;

/// Etcd tells what is left of a lease in whole seconds, so this has a second's margin.
Clock::duration time_to_miss_renewals(std::chrono::seconds lease) {
  return kRenewalsToMiss * renewal_interval(lease) + 1s;
}

bool is_unrenewed(const LeaseAge& age) {
  return age.left < 0s || age.granted - age.left > time_to_look_dead(age.granted);
}

// Until it is sure to look unrenewed, unless its holder lives. Thousands may be waiting at once, so
// they ask no sooner, but for seeing a living holder's renewals in good time.
Clock::duration time_to_ask_again(const LeaseAge& age) {
  const auto until_unrenewed = time_to_miss_renewals(age.granted) - (age.granted - age.left) + 1s;
  return std::clamp<Clock::duration>(
      std::min<Clock::duration>(until_unrenewed, renewal_interval(age.granted) * 3 / 2), kPoll,
      kLongestPoll);
}

// A leader answers from its own memory, and one that has hung may not know that it is deposed. So
// that a lease is unrenewed is believed only if a quorum shows the same term before and after.
Result<LeaseAge> age_of(Etcd& etcd, const Entry& entry, std::uint64_t term_before,
                        const Deadline& deadline) {
  for (int election = 0; election < kMaxElections; ++election) {
    auto age = etcd.age(entry.lease, deadline);
    if (!age || !is_unrenewed(*age)) return age;
    const auto term = etcd.term(entry.key, deadline);
    if (!term) return tl::unexpected(term.error());
    if (std::exchange(term_before, *term) == *term && age->term == *term) return age;
  }
  return fail(Errc::system, "cannot use etcd: its leader keeps changing");
}

// Watches the lease until it has missed two renewals, or had two. An election looks like one, and
// a member may tell of that before it tells of the new term.
Status confirm_unrenewed(Etcd& etcd, const Entry& entry, std::uint64_t term_before,
                         const Deadline& deadline) {
  auto expires_by = Clock::time_point::max();
  std::uint64_t term = 0;
  Clock::duration pause{};
  for (int renewals = 0; renewals < 2;) {
    deadline.sleep(pause);
    const auto asked = Clock::now();
    const auto age = age_of(etcd, entry, term_before, deadline);
    if (!age) return tl::unexpected(age.error());
    if (is_unrenewed(*age)) return {};
    // Between leaders a lease is said to last for ever.
    const bool is_leaderless = age->left > 2 * age->granted;
    pause = is_leaderless ? kPoll : time_to_ask_again(*age);
    if (std::exchange(term, age->term) != age->term || is_leaderless) {
      renewals = 0;
      expires_by = Clock::time_point::max();
      continue;
    }
    // With nothing left it reads as zero until etcd gets round to deleting it.
    if (age->left > 0s && asked + age->left > expires_by) {
      ++renewals;
      expires_by = Clock::time_point::max();
    }
    expires_by = std::min(expires_by, Clock::now() + age->left + 1s);
  }
  return held_by(entry.key, entry.value, "which this node has not reached, but renews its lease");
}

// An entry can go while its node is renewing it: a leader of etcd whose disk has stalled revokes
// every lease as it wakes. So a holder that has not released the name has as long to return as it
// would take to look dead. A stall of etcd, which holds that one up too, counts for little.
Status wait_for_return(Etcd& etcd, const std::string& key, const Claim& last,
                       Clock::duration waited, const Deadline& deadline) {
  const auto enough =
      std::min<Clock::duration>(time_to_miss_renewals(last.length), kLongestWaitForAVacantName);
  while (waited < enough) {
    const auto asked_at = Clock::now();
    const auto holding = Holding::read(etcd, key, deadline);
    if (!holding) return tl::unexpected(holding.error());
    // The claimant's write is on condition that neither has changed, so it will look again.
    if (!holding->is_vacant() || !holding->claim) return {};
    deadline.sleep(kPoll);
    waited += std::min<Clock::duration>(Clock::now() - asked_at, 5 * kPoll);
  }
  // A lease lives on if its key is deleted by hand.
  return confirm_unrenewed(etcd, {key, last.address, last.lease}, 0, deadline);
}

// Holders may have been kept from etcd for any time since it got its leader, as by a load balancer.
// So the count begins with the first claimant to get through. That one leaves its mark a second
// later, since etcd tells only whole seconds, and the mark must differ from the election.
Result<std::chrono::seconds> time_in_reach(Etcd& etcd, const Deadline& deadline) {
  constexpr auto kBeforeAMark = 1s;
  for (int marks = 0; marks < kMostMarks; ++marks) {
    const auto since_mark = etcd.time_in_reach(deadline);
    if (!since_mark) return tl::unexpected(since_mark.error());
    if (const auto& time = *since_mark) return *time + kBeforeAMark;
    deadline.sleep(kBeforeAMark);
    if (Status marked = etcd.mark_reached(deadline); !marked) return tl::unexpected(marked.error());
  }
  return fail(Errc::system, "cannot use etcd: its leader keeps changing");
}

// Etcd may have just been emptied or restored, and the name's holder have yet to notice.
Status wait_for_the_forgotten(Etcd& etcd, std::chrono::seconds lease, const Deadline& deadline) {
  const std::chrono::seconds enough =
      std::min<std::chrono::seconds>(time_to_look_dead(lease), kLongestWaitForTheForgotten);
  for (int election = 0; election < kMaxElections; ++election) {
    const auto in_reach = time_in_reach(etcd, deadline);
    if (!in_reach) return tl::unexpected(in_reach.error());
    if (*in_reach >= enough) return {};
    deadline.sleep(enough - *in_reach);
  }
  return fail(Errc::system, "cannot use etcd: its leader keeps changing");
}

Status refuse_if_alive(const Entry& entry, const Result<std::optional<Reading>>& answer) {
  if (answer) return held_by(entry.key, entry.value, "which is alive");
  if (answer.error().code() != Errc::invalid_argument) return {};
  return held_by(entry.key, entry.value,
                 fmt::format("which cannot be asked: {}", answer.error().message()));
}

// It takes two witnesses. A holder that is only cut off from us still renews its lease, and one
// that is only cut off from etcd still answers.
Result<LastHolder> confirm_dead(Etcd& etcd, Node& claimant, const Holding& holding,
                                const Deadline& deadline) {
  const Holding last = holding.with_last_entry();
  const Entry& entry = last.entry;
  const auto held = [&](std::string_view which) { return held_by(entry.key, entry.value, which); };
  if (!last.address()) return held("which is no node; use another prefix");
  const auto asked_at = Clock::now();
  const auto answer = ask_holder(claimant, last, deadline);
  if (Status dead = refuse_if_alive(entry, answer); !dead) return tl::unexpected(dead.error());
  const Errc code = answer.error().code();
  if (code != Errc::peer_failed && code != Errc::peer_restarted) {
    return tl::unexpected(answer.error());
  }
  const auto found = [&] {
    return answer.error().was_silence() ? LastHolder::silent : LastHolder::gone;
  };
  if (holding.is_vacant() && last.claim) {
    return wait_for_return(etcd, entry.key, *last.claim, Clock::now() - asked_at, deadline)
        .map(found);
  }
  if (entry.lease == LeaseId::none) return held("with no lease; delete the key");
  return confirm_unrenewed(etcd, entry, holding.term, deadline).map(found);
}

// The holder for which we were last refused keeps the name if it answers, whatever etcd has lost.
Status ask_the_forgotten(Etcd& etcd, Node& claimant, const Holding& holding,
                         const Deadline& deadline) {
  const std::string& key = holding.entry.key;
  const std::optional<Claim> known = Claim::parse(etcd.last_holders().of(key));
  const std::optional<Claim>& latest = holding.latest();
  if (!known || (latest && !known->is_later_than(*latest))) return {};
  const Holding as_it_was{{key, known->address, known->lease, Revision{1}}, {}, known};
  if (known->incarnation == claimant.incarnation()) return {};
  return refuse_if_alive(as_it_was.entry, ask_holder(claimant, as_it_was, deadline));
}

}  // namespace

std::chrono::seconds time_to_look_dead(std::chrono::seconds lease) {
  return std::chrono::floor<std::chrono::seconds>(time_to_miss_renewals(lease));
}

Result<LastHolder> confirm_free(Etcd& etcd, Node& claimant, const Holding& holding,
                                std::chrono::seconds lease, const Deadline& deadline) {
  if (Status free = ask_the_forgotten(etcd, claimant, holding, deadline); !free)
    return tl::unexpected(free.error());
  const Holding last = holding.with_last_entry();
  const bool has_none =
      last.is_vacant() ||
      (last.is_claimed() && last.claim &&
       (last.claim->incarnation == claimant.incarnation() || last.has_ended(*last.claim)));
  Result<LastHolder> free =
      has_none ? LastHolder::gone : confirm_dead(etcd, claimant, holding, deadline);
  // A dead holder, too, may be from a backup, and have a successor.
  if (free) free = wait_for_the_forgotten(etcd, lease, deadline).map([&] { return *free; });
  if (free) {
    etcd.last_holders().forget(holding.entry.key);
  } else if (holding.claim && free.error().code() == Errc::access_denied) {
    etcd.last_holders().keep(holding.entry.key, holding.record.value);
  }
  return free;
}

tl::unexpected<Error> held_by(const std::string& key, std::string_view address,
                              std::string_view which) {
  const std::string first_lane = values::quote(address.substr(0, address.find_first_of(",@")));
  return fail(Errc::access_denied,
              fmt::format("{} in etcd is held by {}, {}", key, first_lane, which));
}

}  // namespace stile::registry
