// Hundreds of peers fence as fast as they may, at a node that also carries bulk
// traffic at half its capacity: first into that node, then out of it.
#include <unistd.h>

#include <array>
#include <csignal>
#include <future>
#include <random>
#include <thread>

#include "bench/star/inbox.hpp"
#include "bench/star/outbox.hpp"
#include "bench/star/scenarios.hpp"

namespace stile::bench::star {
namespace {

using namespace std::chrono_literals;

/// Nodes 1 to 4. The storm's peers come after them.
constexpr NodeId kBulkPeers = 4;
constexpr std::array<std::string_view, kBulkPeers> kBulkNames = {"a", "b", "c", "d"};
constexpr std::uint64_t kBulkDepthAtCapacity = 8;
constexpr auto kFenceInterval = 4us;
/// Keeps 500 processes' bookkeeping, before and after a round, off the cores during it.
constexpr auto kQuietTime = 150ms;
/// That issue the hub's small handoffs, on the way out.
constexpr NodeId kStormThreads = 4;

struct Direction {
  bool inward;
  const char* run;
  const char* control;
  const char* capacity;
};

constexpr Direction kInward{true, "run", "control", "capacity"};
constexpr Direction kOutward{false, "outward", "outward_control", "outward_capacity"};

struct Round {
  Clock::time_point start;
  Clock::time_point end;
  std::optional<double> bulk_per_s;  ///< Of one stream. Empty: as many as it can.
  bool storm = false;
  std::uint64_t seed = 0;
};

// Blocks fall due at random times, which are the same in a run and its control.
void send_bulk(Outbox& outbox, const Round& round, Tally& tally) {
  double done_in_time = 0;
  const auto midway = round.start + (round.end - round.start) / 2;
  outbox.on_done = [&](auto, auto due, auto now) {
    (round.storm ? tally.affected_ns : tally.bystander_ns).add((now - due).count());
    if (due >= midway) tally.note("second_half_us", in_us(now - due));
    done_in_time += now <= round.end ? 1 : 0;
  };
  std::mt19937_64 random(round.seed);
  std::this_thread::sleep_until(round.start);
  for (auto due = round.start;;) {
    outbox.prepare(0, 1);
    if (round.bulk_per_s) {
      const double gap_s = std::exponential_distribution(*round.bulk_per_s)(random);
      due += std::chrono::duration_cast<Duration>(std::chrono::duration<double>(gap_s));
    } else {
      while (outbox.outstanding(0) >= kBulkDepthAtCapacity)
        outbox.collect(Clock::time_point::max());
      due = Clock::now();
    }
    if (due >= round.end) break;
    do outbox.collect(due);
    while (Clock::now() < due);
    outbox.hand_off(0, due);
  }
  outbox.audit(tally);
  tally.note("bulk_handoffs", done_in_time);
}

void send_storm(Outbox& outbox, const Round& round, std::uint64_t depth, Tally& tally) {
  std::vector<double> done_in_time(outbox.streams());
  std::vector<std::uint64_t> issued(outbox.streams());
  Duration longest_wait{};
  outbox.on_done = [&](Outbox::StreamId id, auto due, auto now) {
    done_in_time[id] += now <= round.end ? 1 : 0;
    longest_wait = std::max(longest_wait, now - due);
  };
  std::this_thread::sleep_until(round.start);
  for (auto now = Clock::now(); now < round.end; now = Clock::now()) {
    const std::uint64_t due = (now - round.start) / kFenceInterval + 1;
    bool held_back = true;
    for (Outbox::StreamId id = 0; id < outbox.streams(); ++id) {
      const std::uint64_t room = std::min(outbox.room(id), depth - outbox.outstanding(id));
      const std::uint64_t count = std::min(room, due - issued[id]);
      for (std::uint64_t each = 0; each < count; ++each) outbox.hand_off(id, now);
      issued[id] += count;
      held_back = held_back && count == room;
    }
    outbox.collect(held_back ? round.end : now + kFenceInterval);
  }
  outbox.drain();
  std::this_thread::sleep_until(round.end + kQuietTime);
  outbox.audit(tally);
  for (const double handoffs : done_in_time) tally.note("peer_fences", handoffs);
  tally.note("longest_wait_us", in_us(longest_wait));
}

// Every peer then has doubts at once, and the hub wakes to their probes and dials.
void pause(pid_t hub, const Round& round, Duration length) {
  std::this_thread::sleep_until(round.start + (round.end - round.start) / 16);
  ::kill(hub, SIGSTOP);
  std::this_thread::sleep_for(length);
  ::kill(hub, SIGCONT);
}

// What one process sends and receives. Each outbox gets a thread.
class Part {
 public:
  Part(Member& member, const Size& size, const Direction& direction)
      : member_(member), size_(size), direction_(direction), depth_(size.operations / 2) {
    const NodeId id = member.id();
    const bool sends = direction.inward == (id != kHub);
    if (!sends) open_inboxes();
    hub_ = static_cast<pid_t>(member.meet(id == kHub ? getpid() : 0));
    if (sends) open_outboxes();
    for (Outbox& outbox : bulk_) outbox.warm_up();
    for (Outbox& outbox : storm_) outbox.warm_up();
  }

  void run() {
    Round round{.seed = derive_seed(size_.seed, member_.id())};
    const Tally& capacity = run_round(direction_.capacity, round);
    const double blocks = member_.meet(bulk_.empty() ? 0 : capacity.sum("bulk_handoffs"));
    round.bulk_per_s = std::max(1.0, blocks / size_.seconds / 2 / kBulkPeers);
    for (unsigned count = 0; count < size_.rounds; ++count) {
      round.seed = derive_seed(round.seed, count);
      round.storm = false;
      run_round(direction_.control, round);
      round.storm = true;
      run_round(direction_.run, round);
    }
  }

 private:
  [[nodiscard]] Shape bulk_shape(NodeId peer) const {
    return {.name = kBulkNames[peer - 1],
            .block_bytes = size_.block_bytes,
            .pieces = kPieces,
            .slots = 32};
  }
  [[nodiscard]] Shape small_shape() const {
    return {.name = "small", .block_bytes = 8, .slots = 8 * depth_, .fetch = false};
  }

  void open_inboxes() {
    const NodeId id = member_.id();
    if (id != kHub) {
      inboxes_.emplace_back(member_, id <= kBulkPeers ? bulk_shape(id) : small_shape());
      return;
    }
    for (NodeId peer = 1; peer <= kBulkPeers; ++peer)
      inboxes_.emplace_back(member_, bulk_shape(peer));
    inboxes_.emplace_back(member_, small_shape(), size_.peers);
  }

  void open_outboxes() {
    const NodeId id = member_.id();
    if (id > kBulkPeers) {
      return storm_.emplace_back(member_).open(kHub, small_shape(), id - kBulkPeers - 1);
    }
    if (id != kHub) return bulk_.emplace_back(member_).open(kHub, bulk_shape(id));
    for (NodeId peer = 1; peer <= kBulkPeers; ++peer) {
      bulk_.emplace_back(member_).open(peer, bulk_shape(peer));
    }
    for (NodeId at = 0; at < size_.peers; ++at) {
      if (at < kStormThreads) storm_.emplace_back(member_);
      storm_[at % kStormThreads].open(kBulkPeers + 1 + at, small_shape());
    }
  }

  Tally& run_round(const char* variant, Round round) {
    Tally& tally = member_.measure(variant, [&](Tally& total) {
      round.start = Clock::now() + kQuietTime;
      round.end = round.start + std::chrono::duration_cast<Duration>(size_.seconds * 1s);
      std::deque<Tally> tallies;
      std::vector<std::future<void>> threads;
      for (Outbox& outbox : bulk_) {
        ++round.seed;
        threads.push_back(std::async(std::launch::async, send_bulk, std::ref(outbox), round,
                                     std::ref(tallies.emplace_back())));
      }
      for (Outbox& outbox : storm_) {
        if (!round.storm) break;
        threads.push_back(std::async(std::launch::async, send_storm, std::ref(outbox), round,
                                     depth_, std::ref(tallies.emplace_back())));
      }
      if (round.storm && size_.pause_ms > 0 && member_.id() == 1)
        pause(hub_, round, size_.pause_ms * 1ms);
      for (auto& thread : threads) thread.get();
      for (const Tally& each : tallies) total += each;
    });
    for (Inbox& inbox : inboxes_) inbox.audit(tally);
    return tally;
  }

  Member& member_;
  const Size& size_;
  const Direction& direction_;
  const std::uint64_t depth_;  // Small handoffs that a peer has outstanding.
  pid_t hub_ = 0;
  std::deque<Inbox> inboxes_;
  std::deque<Outbox> bulk_;
  std::deque<Outbox> storm_;
};

void judge(const Size& size, const Direction& direction, Findings& findings) {
  const Tally& run = findings.tallies.at(direction.run);
  const Tally& control = findings.tallies.at(direction.control);
  const double seconds = size.rounds * size.seconds;
  const double fences = run.sum("peer_fences");
  const double control_p99_us = control.report().all_us.p99;
  const Counters& counters = run.totals.counters;
  using enum Target::Bound;
  for (Target target : std::initializer_list<Target>{
           {"capacity_per_s",
            findings.tallies.at(direction.capacity).sum("bulk_handoffs") / size.seconds},
           {"bulk_per_s", run.sum("bulk_handoffs") / seconds, at_least,
            0.95 * control.sum("bulk_handoffs") / seconds},
           {"bulk_p99_us", run.report().all_us.p99, at_most, 3 * control_p99_us},
           {"control_bulk_p99_us", control_p99_us},
           {"second_half_bulk_p99_us", run.quantiles("second_half_us").p99},
           {"fences_per_s", fences / seconds, at_least, 2e6},
           {"control_frames_per_fence",
            static_cast<double>(counters.control_frames) / static_cast<double>(counters.fences),
            at_most, 0.1},
           // In any round, against an equal share.
           {"least_share", run.least("peer_fences") / (fences / size.peers / size.rounds), at_least,
            0.5},
           {"longest_wait_us", run.quantiles("longest_wait_us").max}}) {
    target.name.insert(0, direction.inward ? "" : "outward_");
    findings.targets.push_back(target);
  }
}

}  // namespace

Findings run_storm(const Size& size) {
  Findings findings;
  for (const Direction& direction : {kInward, kOutward}) {
    findings.tallies.merge(run_star(
        1 + kBulkPeers + size.peers, size.settings,
        [&](Member& member) { Part(member, size, direction).run(); },
        [&](NodeId id) {
          // In a cluster the storm's peers would not take the hub's cores.
          if (size.own_cores) keep_to_half_of_the_cores(id > kBulkPeers);
        }));
    judge(size, direction, findings);
  }
  return findings;
}

}  // namespace stile::bench::star
