#include "node/inbound/sweeper.hpp"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

#include "node/inbound/session.hpp"
#include "os/heap.hpp"

namespace stile::node {
namespace {

/// An origin that we hang up on has not left: it may be stopped, and would find itself a
/// stranger. It gets a little longer than TCP's keep-alive gives one that has vanished.
constexpr std::chrono::minutes kBenefitOfDoubt{10};

constexpr std::size_t kWorthTrimmingBytes = 16 << 20;

}  // namespace

Task::Next Sweeper::run(std::uint32_t /*events*/) {
  const Instant now = clock_now();
  if (surplus_.empty() && roster_.departed_bytes() > most_departed_bytes_) choose_surplus(now);
  while (!surplus_.empty()) {
    let_go(roster_.forget_if_gone(surplus_.back(), kNever));
    surplus_.pop_back();
    if (surplus_.empty()) surplus_.shrink_to_fit();
    if (surplus_.empty() || clock_now() >= now + kLongTurn) return {.again = true};
  }

  // Two sweeps close together would take any origin that waits at a fence for stuck.
  if (now < next_sweep_) return {.at = next_sweep_};
  if (unswept_.empty()) unswept_ = roster_.origins();

  while (!unswept_.empty()) {
    if (auto session = roster_.forget_if_gone(unswept_.back(), now - linger_)) {
      try {
        const Session::Access target(*session);
        if (target->evict_if_stuck()) target.note_hangup(now + kBenefitOfDoubt);
      } catch (const HeldUp&) {
        // The others need not wait for it.
      }
      let_go(std::move(session));
    }
    unswept_.pop_back();
    if (!unswept_.empty() && clock_now() >= now + kLongTurn) return {.again = true};
  }
  unswept_.shrink_to_fit();
  next_sweep_ = clock_now() + linger_ / 4;
  return {.at = next_sweep_};
}

// Whoever has left the most behind is the one to lose it: each session is charged with itself and
// all of its node's that deserve more to stay, and then likewise among its host's.
//
// An origin that has only lost its lanes is back within its deadline. So of one node's, first go
// those that left before that, the oldest first, and then the largest. Last go those whose origin
// may be idle, and not know that it has left. A quarter of the room is cleared at a time.
void Sweeper::choose_surplus(Instant now) {
  struct Departed {
    Instant left_at;
    std::size_t bytes;
    OriginId origin;
    StagingArea::Host host;
    std::size_t charge = 0;
  };
  std::vector<Departed> all;
  std::size_t bytes = 0;
  for (const auto& [origin, session] : roster_.entries()) {
    const std::size_t own_bytes = session->departed_bytes();
    if (own_bytes == 0) continue;  // Its lock may be held for long.
    const Instant left_at = session->may_be_trusted() ? now
                                                      : std::min(session->last_hangup(),
                                                                 now - 2 * protocol::kPeerDeadline);
    all.push_back({left_at, own_bytes, origin, session->source()});
    bytes += own_bytes;
  }
  const auto charge_by = [&](auto owner_of) {
    std::map<decltype(owner_of(all.front())), std::size_t> totals;
    for (Departed& each : all) each.charge = totals[owner_of(each)] += each.bytes;
    std::ranges::sort(all, {}, &Departed::charge);
  };
  std::ranges::sort(all, [](const Departed& a, const Departed& b) {
    return std::tie(b.left_at, a.bytes) < std::tie(a.left_at, b.bytes);
  });
  charge_by([](const Departed& each) { return std::pair(each.host, each.origin.node); });
  charge_by([](const Departed& each) { return each.host; });
  for (auto next = all.rbegin(); bytes > most_departed_bytes_ / 4 * 3; bytes -= next++->bytes) {
    surplus_.push_back(next->origin);
  }
}

void Sweeper::let_go(std::shared_ptr<Session> session) {
  if (session.use_count() != 1) return;
  freed_bytes_ += Session::Access(*session)->most_heap_bytes();
  session.reset();
  if (freed_bytes_ < kWorthTrimmingBytes) return;
  untrimmed_bytes_ += std::exchange(freed_bytes_, 0);
  if (os::trim_heap(untrimmed_bytes_)) untrimmed_bytes_ = 0;
}

}  // namespace stile::node
