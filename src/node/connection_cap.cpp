#include "node/connection_cap.hpp"

#include <sys/eventfd.h>

#include <algorithm>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "node/inbound/session.hpp"
#include "node/outbound/outbound.hpp"
#include "os/descriptors.hpp"

namespace stile::node {
namespace {

using namespace std::chrono_literals;
using protocol::Usage;

/// An origin that has work waiting is heard from more often than this.
constexpr Duration kIdleAfter = 5 * protocol::kSlowestTick / 2;
/// A connection in use is kept at least so long, while others wait for its descriptor.
constexpr Duration kTurn = 250ms;
/// Or only so long, while one of those has been unheard, and its deadline may be near.
constexpr Duration kShortTurn = 30ms;
/// A sweep looks at every peer, so sweeps are spaced, and each frees one in eight.
constexpr Duration kSweepInterval = 10ms;
constexpr std::size_t kOneIn = 8;
/// While endpoints keep to one lane, a sweep only looks whether that is still needed.
constexpr Duration kReviewInterval = 100ms;

// In thirty-seconds of the process's limit. What is left is the application's and the threads'.
constexpr std::size_t kBudgetParts = 24;
// How far each may go beyond the budget. Accepting goes further than dialling, or two full nodes
// would spend their last descriptors on dials that neither could accept.
constexpr std::size_t kDiallingParts = 2;
constexpr std::size_t kAcceptingParts = 3;
constexpr std::size_t kStrangersParts = 4;
constexpr std::size_t kDiallingBesideStrangersParts = 5;
/// Endpoints that hear nothing are sure of one part in so many of the budget.
constexpr std::size_t kUnheardOneIn = 4;

/// With no more strangers than this, they are not why descriptors have run out.
constexpr std::size_t kFewStrangers = 8;
/// For how long after a failure the application is taken to leave no more than it did then.
constexpr Duration kStrangersRetryAfter = 200ms;
constexpr Duration kMembersRetryAfter = 10s;

std::size_t less(std::size_t count, std::size_t taken) {
  return count - std::min(count, taken);
}

std::size_t less_a_part(std::size_t count) {
  return count - count / kOneIn;
}

}  // namespace

// What every endpoint and session has, at about one moment.
class ConnectionCap::Census {
 public:
  // No lock is held while the list grows: a failure there would be laid at that peer's door.
  Census(const Roster& roster, Instant now) : now_(now) {
    for (const auto& endpoint : roster.endpoints()) {
      try {
        const Usage usage = endpoint->visit()->usage();
        add({.usage = usage, .endpoint = endpoint});
      } catch (const HeldUp&) {
        // Nothing of it could be closed.
      }
    }
    for (const auto& session : roster.sessions()) {
      try {
        const Usage usage = Session::Access(*session)->usage();
        add({.usage = usage, .session = session});
      } catch (const HeldUp&) {
        // Nothing of it could be closed.
      }
    }
  }

  /// Returns how many it closed, which is about `wanted` if there are enough.
  std::size_t close_idle(std::size_t wanted) {
    const Instant before = now_ - kIdleAfter;
    return close(wanted, &Usage::used_at, before, [&](const auto& end) {
      // Work may have come since we looked.
      if (end->usage().used_at <= before) end->disconnect();
    });
  }
  /// To an endpoint that has work, that is a lost lane, and it dials again.
  void end_turns(std::size_t wanted) {
    const Duration turn = hurried ? kShortTurn : kTurn;
    close(wanted, &Usage::served_since, now_ - turn, [](const auto& end) { end_turn(end); });
  }

  // Of the ends that are not unheard.
  std::size_t connections = 0;
  std::size_t established = 0;
  std::size_t demand = 0;  ///< The lanes of those that have been used lately.

  std::size_t unheard = 0;  ///< The connections of the rest.
  bool hurried = false;     ///< One of them is kept waiting.

 private:
  struct End {
    Usage usage;
    std::shared_ptr<Outbound> endpoint{};  // One or the other.
    std::shared_ptr<Session> session{};
  };

  static void end_turn(const Outbound::Access& origin) { origin->yield(clock_now()); }
  static void end_turn(const Session::Access& target) { target->abandon(); }

  void add(End end) {
    const Usage& usage = end.usage;
    if (usage.unheard_from <= now_) {
      unheard += usage.connections;
      hurried |= usage.is_kept_waiting;
      return;
    }
    connections += usage.connections;
    established += usage.established;
    if (usage.connections == 0) return;
    if (usage.used_at > now_ - protocol::kStableAfter) demand += usage.lanes;
    ends_.push_back(std::move(end));
  }

  template <typename Close>
  std::size_t close(std::size_t wanted, Instant Usage::*order, Instant before, const Close& how) {
    if (wanted == 0) return 0;
    const auto time_of = [&](const End& end) { return end.usage.*order; };
    std::ranges::sort(ends_, {}, time_of);
    const auto close_one = [&](const auto& end) {
      const std::size_t had = end->usage().connections;
      how(end);
      return less(had, end->usage().connections);
    };
    std::size_t closed = 0;
    for (const End& end : ends_) {
      if (closed >= wanted || time_of(end) > before) break;
      try {
        closed += end.endpoint ? close_one(end.endpoint->visit())
                               : close_one(Session::Access(*end.session));
      } catch (const HeldUp&) {
        // It has met a slow page since we looked. The rest of the sweep must not be lost for that.
      }
    }
    return closed;
  }

  const Instant now_;
  std::vector<End> ends_;
};

ConnectionCap::ConnectionCap(Roster& roster, std::size_t max_connections)
    : roster_(roster),
      limit_(os::descriptor_limit()),
      max_connections_(max_connections != 0 ? max_connections : limit_ * kBudgetParts / 32),
      max_strangers_(limit_ / 2) {}

// Whoever has set a higher cap has chosen to leave the application less.
std::size_t ConnectionCap::budget() const {
  const std::size_t limit = limit_.load(std::memory_order_relaxed);
  return std::clamp(max_connections_, limit * kBudgetParts / 32, limit);
}

std::size_t ConnectionCap::budget_and(std::size_t parts) const {
  return budget() + limit_.load(std::memory_order_relaxed) * parts / 32;
}

void ConnectionCap::stranger_went() {
  --strangers_;
  serve_waiting();
}

void ConnectionCap::opened() {
  const std::size_t before = open_++;
  if (before == max_connections_ || before == budget()) wake();
}

void ConnectionCap::closed() {
  --open_;
  serve_waiting();
}

bool ConnectionCap::has_some_to_spare() const {
  return waiting_ == 0 && count() < less_a_part(budget());
}

bool ConnectionCap::has_room_to_dial(bool long_shot) const {
  // Long shots stop short of the budget, so that nobody else loses a connection for them.
  if (long_shot && count() >= less_a_part(budget()) && long_shots_ >= budget() / kUnheardOneIn) {
    return false;
  }
  return count() < budget_and(kDiallingParts) &&
         count() + strangers_ < budget_and(kDiallingBesideStrangersParts);
}

bool ConnectionCap::claim(Claim& claim, Task& task, bool long_shot) {
  if (claim.state_ != Claim::State::none) return claim.state_ == Claim::State::granted;
  claim.long_shot_ = long_shot;
  if (waiting_ == 0 && has_room_to_dial(long_shot)) {
    grant(claim);
    return true;
  }
  {
    const std::lock_guard lock(mutex_);
    std::list<Claim*>& line = lines_[long_shot ? 1 : 0];
    claim.place_ = line.insert(line.end(), &claim);
    claim.task_ = &task;
    claim.state_ = Claim::State::waiting;
    if (waiting_++ == 0) wake();
  }
  serve_waiting();
  return claim.state_ == Claim::State::granted;
}

void ConnectionCap::grant(Claim& claim) {
  opened();
  if (claim.long_shot_) ++long_shots_;
  claim.state_ = Claim::State::granted;
}

void ConnectionCap::serve_waiting() {
  if (waiting_ == 0) return;
  const std::lock_guard lock(mutex_);
  for (int passed_over = 0; passed_over < 2;) {
    const bool long_shot = std::exchange(long_shot_is_next_, !long_shot_is_next_);
    std::list<Claim*>& line = lines_[long_shot ? 1 : 0];
    if (line.empty() || !has_room_to_dial(long_shot)) {
      ++passed_over;
      continue;
    }
    passed_over = 0;
    Claim& claim = *line.front();
    line.pop_front();
    --waiting_;
    grant(claim);
    claim.task_->wake();
  }
}

void ConnectionCap::answered(Claim& claim) {
  if (!std::exchange(claim.long_shot_, false)) return;
  --long_shots_;
  serve_waiting();
}

void ConnectionCap::release(Claim& claim) {
  // Whoever grants a claim that has waited uses it, and its task, until letting go of the lock.
  if (claim.task_ != nullptr) {
    const std::lock_guard lock(mutex_);
    if (claim.state_ == Claim::State::waiting) {
      lines_[claim.long_shot_ ? 1 : 0].erase(claim.place_);
      --waiting_;
      claim.state_ = Claim::State::none;
    }
  }
  if (claim.state_.exchange(Claim::State::none) != Claim::State::granted) return;
  answered(claim);
  closed();
}

bool ConnectionCap::may_accept() {
  if (count() < budget_and(kAcceptingParts)) return true;
  wake();
  return false;
}

void ConnectionCap::note_backlog(std::size_t count) {
  if (count > backlog_) backlog_ = count;
}

std::size_t ConnectionCap::places_for_strangers(Instant now) const {
  // Dials that wait come first, as far as they can go.
  const std::size_t members =
      std::max(count(), std::min(count() + waiting_, budget_and(kDiallingParts)));
  const std::size_t places = std::min(max_strangers_, less(budget_and(kStrangersParts), members));
  return now < left_for_strangers_until_.load() ? std::min(places, left_for_strangers_.load())
                                                : places;
}

void ConnectionCap::socket_failed() {
  if (starved_ || os::File(eventfd(0, EFD_CLOEXEC))) return;
  if (const std::size_t strangers = strangers_; strangers > kFewStrangers) {
    left_for_strangers_ = strangers / 2;
    left_for_strangers_until_ = clock_now() + kStrangersRetryAfter;
  } else {
    starved_ = true;
    wake();
  }
}

Task::Next ConnectionCap::run(std::uint32_t /*events*/) {
  const Instant now = clock_now();
  if (now < next_sweep_) return {.at = next_sweep_};
  bool starved = starved_.exchange(false);
  if (const std::size_t limit = os::descriptor_limit(); limit > count()) {
    limit_ = limit;
  } else {
    starved = false;  // The limit has been lowered, and nothing that we closed could be reopened.
  }
  serve_waiting();
  const bool over = starved || waiting_ > 0 || count() > std::min(max_connections_, budget());
  if (!over && !is_crowded()) return {};

  sweep(starved, now);
  next_sweep_ = clock_now() + kSweepInterval;
  return {.at = over ? next_sweep_ : now + kReviewInterval};
}

void ConnectionCap::sweep(bool starved, Instant now) {
  if (starved) {
    left_for_strangers_until_ = Instant{};  // The room that is made is for handshakes.
    left_for_members_ = count();
    left_for_members_until_ = now + kMembersRetryAfter;
  }
  const std::size_t all =
      now < left_for_members_until_ ? std::min(budget(), left_for_members_) : budget();
  Census census(roster_, now);
  const bool was_crowded = is_crowded();

  // Those that hear nothing share what the others leave, and give the rest back by themselves.
  const std::size_t spare = std::max(less(all, census.connections), all / kUnheardOneIn);
  const std::size_t given_back = less(census.unheard, spare);

  // The ends' own figures include dials that have no socket, and ours those being closed.
  const std::size_t open = less(std::min(census.connections + census.unheard, count()), given_back);
  const std::size_t cap = std::min(max_connections_, budget());
  std::size_t excess = open > cap ? open - less_a_part(cap) : 0;
  // A crowd that refills the room at once needs more of it for its handshakes.
  const bool thronged = open > budget() && now < std::exchange(over_at_, now) + kReviewInterval;
  if (thronged) excess = open - cap / 2;
  if (starved && given_back == 0) excess = std::max(excess, (open + kOneIn - 1) / kOneIn);
  const std::size_t closed = census.close_idle(excess);

  // It ends only once all could have all their lanes again, or it would soon begin anew.
  const bool stuck = starved && excess > 0 && closed == 0;
  const std::size_t for_unheard = std::min(census.unheard, all / kUnheardOneIn);
  if (stuck || thronged ||
      less(std::min(census.connections, count()), closed) + for_unheard > budget()) {
    crowded_at_ = now;
  }
  is_crowded_ = now < crowded_at_ + protocol::kStableAfter ||
                (was_crowded && census.demand + for_unheard > less_a_part(all));

  // If it is the application that has taken the descriptors, it would take ours too.
  const bool full = stuck ? open >= limit_ / 2
                          : count() >= budget_and(waiting_ > 0 ? kDiallingParts : kAcceptingParts);
  const std::size_t backlog = backlog_.exchange(0);
  if (was_crowded && full) {
    // Those whose turn ends dial again at once, and take most of the room that is made.
    // And a long line moves only as fast as there are places for its handshakes.
    const std::size_t waiting = census.hurried ? budget() : backlog;
    const std::size_t kept = budget() - std::min(waiting, budget() / 2);
    census.end_turns(less(census.established, closed + (stuck ? open - excess : kept)));
  }
}

}  // namespace stile::node
