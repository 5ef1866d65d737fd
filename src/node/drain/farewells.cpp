#include "node/drain/farewells.hpp"

#include <algorithm>
#include <new>

#include "node/outbound/outbound.hpp"

namespace stile::node {
namespace {

using namespace std::chrono_literals;

/// A look goes through every endpoint, so it serves all who have asked meanwhile.
constexpr Duration kBetweenLooks = 10ms;
constexpr Duration kAskerKept = 10s;
constexpr Duration kFailedUntilDeparted = 1min;

/// The one that has answered, or else the one that its address names.
std::uint64_t process_of(const Outbound& endpoint, const Outbound::Access& origin) {
  const std::uint64_t met = raw(origin->last_met());
  return met != 0 ? met : endpoint.peer().incarnation;
}

/// Strikes out the peers for which an endpoint has operations.
void erase_busy(std::map<std::uint64_t, Address>& peers, const Roster& roster) {
  for (const auto& endpoint : roster.endpoints()) {
    if (endpoint->is_farewell() || !endpoint->submissions().has_work()) continue;
    const std::uint64_t process = process_of(*endpoint, endpoint->visit());
    std::erase_if(peers, [&](const auto& each) {
      return may_be_for(each.second, process, endpoint->peer());
    });
  }
}

}  // namespace

CallResult Farewells::handle(const Caller& caller, Bytes request) noexcept try {
  const std::uint64_t process = caller.address.incarnation;
  commitments_->hear_farewell(process);
  if (!request.empty()) commitments_->finished.add(process);
  const Instant now = clock_now();
  const std::lock_guard lock(mutex_);
  Asker& asker = askers_.try_emplace(process, Asker{caller.address, now}).first->second;
  asker.last_at = now;
  if (now >= look_at_) set_timer(look_at_ = now + kBetweenLooks);
  if (asker.is_clear) context_.goodbyes.settle(process);
  return {.status = std::exchange(asker.is_clear, false) ? Errc::ok : Errc::try_again};
} catch (const std::bad_alloc&) {
  return {.status = Errc::try_again};
}

Task::Next Farewells::run(std::uint32_t /*events*/) {
  const Instant now = clock_now();
  std::map<std::uint64_t, Address> due;  // By process.
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(askers_,
                  [&](const auto& each) { return now - each.second.last_at > kAskerKept; });
    for (const auto& [process, asker] : askers_) {
      if (!asker.is_clear && now - asker.first_at >= kSettling) due.emplace(process, asker.address);
    }
  }
  // These come first, since one may end by leaving its last step to a worker.
  std::erase_if(due, [&](const auto& each) { return commitments_->cover(each.first); });
  if (due.empty()) return {};
  erase_busy(due, context_.roster);
  const auto workers = tally_->workers();
  for (const auto& peer : due) {
    const auto has_work = [&](const auto& each) { return each->may_have_work_for(peer.second); };
    if (std::ranges::any_of(workers, has_work)) continue;
    const std::lock_guard lock(mutex_);
    askers_.at(peer.first).is_clear = true;
  }
  return {};
}

std::vector<std::uint64_t> Farewells::departed_endpoints(const Context& context, Instant now) {
  std::vector<std::uint64_t> ids;
  for (const auto& [endpoint, id] : context.roster.members()) {
    if (!endpoint->submissions().is_idle()) continue;
    const auto error = endpoint->submissions().error();
    const bool is_lost =
        error && (error->code() == Errc::peer_failed || error->code() == Errc::peer_restarted);
    if (!is_lost && !context.leaving.any()) continue;
    const Outbound::Access origin(*endpoint);
    if (context.leaving.has(process_of(*endpoint, origin)) ||
        (is_lost && origin->silent_since() <= now - kFailedUntilDeparted))
      ids.push_back(id);
  }
  return ids;
}

}  // namespace stile::node
