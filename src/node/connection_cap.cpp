#include "node/connection_cap.hpp"

#include <sys/eventfd.h>
#include <sys/resource.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "node/outbound.hpp"
#include "node/session.hpp"

namespace stile::node {
namespace {

/// An origin that has work waiting is heard from more often than this.
constexpr Duration kIdleAfter = 5 * protocol::kSlowestTick / 2;
/// A sweep looks at every peer, so sweeps are spaced, and each frees one in eight.
constexpr std::chrono::milliseconds kSweepInterval{10};
constexpr std::size_t kOneIn = 8;

/// The rest is for the application, and for connections that have yet to say hello.
std::size_t three_quarters_of_the_descriptors() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur / 4 * 3;
}

struct Candidate {
  protocol::Usage usage;
  std::shared_ptr<Outbound> endpoint{};  // One or the other.
  std::shared_ptr<Session> session{};
};

/// Returns how many connections it closed. Work may have come since the sweep looked.
template <typename Access>
std::size_t disconnect(const Access& end, Instant unused_since) {
  const protocol::Usage before = end->usage();
  if (before.used_at > unused_since) return 0;
  end->disconnect();
  return before.connections - end->usage().connections;
}

}  // namespace

ConnectionCap::ConnectionCap(Roster& roster, std::size_t max_connections)
    : roster_(roster),
      max_connections_(max_connections != 0 ? max_connections
                                            : three_quarters_of_the_descriptors()) {}

void ConnectionCap::opened() {
  if (open_.fetch_add(1, std::memory_order_relaxed) == max_connections_) wake();
}

void ConnectionCap::socket_failed() {
  if (starved_ || values::File(eventfd(0, EFD_CLOEXEC))) return;
  starved_ = true;
  wake();
}

Task::Next ConnectionCap::run(std::uint32_t /*events*/) {
  const Instant now = clock_now();
  if (now < next_sweep_) return {.at = next_sweep_};
  const std::size_t open = open_.load(std::memory_order_relaxed);
  if (!starved_.exchange(false) && open <= max_connections_) return {};

  const std::size_t room = std::min(open, max_connections_);
  close_idle(room - room / kOneIn, now - kIdleAfter);
  next_sweep_ = clock_now() + kSweepInterval;
  return {.at = next_sweep_};
}

void ConnectionCap::close_idle(std::size_t keep, Instant unused_since) {
  std::size_t open = 0;
  std::vector<Candidate> idle;
  const auto consider = [&](Candidate candidate) {
    const auto [connections, used_at] = candidate.usage;
    open += connections;
    if (connections > 0 && used_at <= unused_since) idle.push_back(std::move(candidate));
  };
  // No lock is held while the list grows: a failure there would be laid at that peer's door.
  for (const auto& endpoint : roster_.endpoints()) {
    const protocol::Usage usage = Outbound::Access(*endpoint)->usage();
    consider({.usage = usage, .endpoint = endpoint});
  }
  for (const auto& session : roster_.sessions()) {
    const protocol::Usage usage = Session::Access(*session)->usage();
    consider({.usage = usage, .session = session});
  }
  // The peers' own figures include dials that have no socket, and ours those being closed.
  open = std::min(open, open_.load(std::memory_order_relaxed));

  std::sort(idle.begin(), idle.end(), [](const Candidate& a, const Candidate& b) {
    return a.usage.used_at < b.usage.used_at;
  });
  std::size_t closed = 0;
  for (auto next = idle.begin(); next != idle.end() && open > keep + closed; ++next) {
    closed += next->endpoint ? disconnect(Outbound::Access(*next->endpoint), unused_since)
                             : disconnect(Session::Access(*next->session), unused_since);
  }
}

}  // namespace stile::node
