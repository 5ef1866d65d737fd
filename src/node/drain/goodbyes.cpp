#include "node/drain/goodbyes.hpp"

#include <algorithm>
#include <map>
#include <new>
#include <utility>

#include "node/drain/goodbye_handler.hpp"
#include "node/outbound/failure_report.hpp"
#include "node/outbound/outbound.hpp"

namespace stile::node {
namespace {

using namespace std::chrono_literals;

/// A node that outlives many drains must not gather their addresses for ever.
constexpr std::size_t kMostOwed = 256;
constexpr Duration kLongestWait = 1s;
constexpr Duration kBetweenLooks = 10ms;

}  // namespace

void Goodbyes::owe(Address peer) {
  const std::lock_guard lock(mutex_);
  if (std::ranges::count(owed_, peer.incarnation, &Address::incarnation) > 0) return;
  if (owed_.size() == kMostOwed) owed_.erase(owed_.begin());
  owed_.push_back(std::move(peer));
}

void Goodbyes::settle(std::uint64_t process) {
  const std::lock_guard lock(mutex_);
  std::erase_if(owed_, [&](const Address& peer) { return peer.incarnation == process; });
}

void Goodbyes::say(const std::shared_ptr<Context>& context) noexcept try {
  std::unique_lock lock(mutex_);
  const std::vector<Address> peers = std::exchange(owed_, {});
  lock.unlock();
  if (peers.empty()) return;

  const auto completions = std::make_shared<Completions>(nullptr);
  std::map<std::uint64_t, Endpoint> calls;
  for (const Address& peer : peers) {
    auto outbound =
        Outbound::open(context, PeerLanes(peer, PeerLanes::Purpose::notice), completions);
    outbound->make_soft();
    Endpoint endpoint(std::move(outbound));
    if (endpoint.call({.service = kGoodbyeService}, Tag{peer.incarnation}))
      calls.emplace(peer.incarnation, std::move(endpoint));
  }
  for (const Instant until = clock_now() + kLongestWait; !calls.empty() && clock_now() < until;) {
    if (Completion done; completions->wait({&done, 1}, kBetweenLooks) > 0) calls.erase(done.tag);
    std::erase_if(calls, [](const auto& call) { return FailureReport::of(call.second).is_absent; });
  }
} catch (const std::bad_alloc&) {
  // Those peers wait for other evidence.
}

}  // namespace stile::node
