#include "bench/fleet/beacons.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

namespace stile::bench::fleet {

using namespace std::chrono_literals;

namespace {

/// After the last rank's lanes, since a node has the UDP port of each of its own.
SocketAddress beacon_of(const Job& job, HostId host) {
  SocketAddress socket = job.hosts[host];
  socket.port = static_cast<std::uint16_t>(socket.port + job.ranks * replay::kLanes + 1);
  return socket;
}

}  // namespace

Beacons::Beacons(const Job& job, const Ledger& ledger)
    : job_(job),
      ledger_(ledger),
      least_silence_(std::max<Time>(5 * job.beacon_interval / 2, 100ms)),
      socket_(Socket::datagrams(beacon_of(job, job.host))),
      heard_(job.host_count()),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Beacons::run(const std::stop_token& stop) {
  // Busy ranks should not pass for a broken network. Without the right to this, it does its best.
  setpriority(PRIO_PROCESS, gettid(), -15);
  Beacon own{ledger_.digest, job_.host, 0};
  for (Time next = ledger_.now(); !stop.stop_requested();) {
    if (ledger_.now() >= next) {
      next = ledger_.now() + job_.beacon_interval;
      ++own.number;
      name_next_successor(own);
      for (HostId step = 1; step < job_.host_count(); ++step) {
        const HostId host = (job_.host + step) % job_.host_count();
        const Heard& last = heard_[host];
        own.sent = ledger_.now();
        own.echo = last.sent > Time() ? last.sent + (own.sent - last.at) : Time();
        socket_.send_to(beacon_of(job_, host), std::as_bytes(std::span(&own, 1)));
        ++sent_;
      }
    }
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(next - ledger_.now());
    if (!socket_.await_readable(std::max(timeout, 0ms))) continue;
    Beacon beacon{};
    while (socket_.receive_datagram(std::as_writable_bytes(std::span(&beacon, 1)))) hear(beacon);
  }
}

void Beacons::name_next_successor(Beacon& own) const {
  for (NodeId step = 1; step <= job_.ranks; ++step) {
    const std::uint64_t node = job_.first_node() + (own.successor + step) % job_.ranks;
    if (!ledger_.successors[node].is_known) continue;
    own.successor = node;
    own.handle = ledger_.successors[node].handle;
    return;
  }
}

void Beacons::hear(const Beacon& beacon) {
  if (beacon.digest != ledger_.digest || beacon.host >= heard_.size()) return;
  if (beacon.successor < job_.nodes() && !ledger_.successors[beacon.successor].is_known) {
    ledger_.successors[beacon.successor].handle = beacon.handle;
    ledger_.successors[beacon.successor].is_known = true;
  }
  const Time now = std::max(ledger_.now(), Time::zero());
  const std::scoped_lock lock(mutex_);
  Heard& last = heard_[beacon.host];
  if (beacon.number <= last.number) return;
  if (now - last.at >= least_silence_) {
    ended_.push_back({static_cast<HostId>(beacon.host), to_ms(last.at), to_ms(now),
                      beacon.number - last.number - 1});
  }
  last = {beacon.number, now, now > Time() ? beacon.sent : Time()};
  if (beacon.echo > Time() && beacon.echo < ledger_.last_due)
    count_in(round_trip_us_, now - beacon.echo);
}

Latencies Beacons::round_trip_us() const {
  const std::scoped_lock lock(mutex_);
  return round_trip_us_;
}

std::vector<Silence> Beacons::silences() const {
  const std::scoped_lock lock(mutex_);
  std::vector<Silence> all = ended_;
  for (HostId host = 0; host < heard_.size(); ++host) {
    if (host == job_.host || ledger_.now() - heard_[host].at < least_silence_) continue;
    all.push_back({.host = host, .from_ms = to_ms(heard_[host].at)});
  }
  return all;
}

}  // namespace stile::bench::fleet
