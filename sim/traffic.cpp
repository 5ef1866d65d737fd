#include "sim/traffic.hpp"

#include <algorithm>

#include "sim/scenario.hpp"

namespace stile::sim {
namespace {

constexpr std::uint64_t from_mbit(std::uint64_t mbit_per_second) {
  return mbit_per_second * 1'000'000 / 8 / kScale;
}

// The defaults, to scale: what is judged here is what users get.
protocol::Tuning scaled_tuning() {
  protocol::Tuning tuning;
  for (std::size_t* bytes : {&tuning.piece_bytes, &tuning.bundle_bytes, &tuning.opening_bytes,
                             &tuning.window_bytes, &tuning.round_bytes, &tuning.held_bytes,
                             &tuning.release_bytes, &tuning.unsent_reply_bytes}) {
    *bytes /= kScale;
  }
  return tuning;
}

Links& draw_links(Scenario& scenario, Random& random) {
  scenario.tuning = scaled_tuning();
  scenario.budget_bytes = (256 << 20) / kScale;
  scenario.roomy = true;
  scenario.fallbacks.assign(random.pick({2, 3, 3, 3, 4}), false);
  if (!random.one_in(4)) scenario.fallbacks.push_back(true);
  scenario.latencies.assign(scenario.lanes(), random.pick<Duration>({20us, 50us, 200us, 1ms}));
  scenario.socket_bytes = random.spread(1 << 20, 6 << 20) / kScale;
  scenario.regions = {Rights::all};
  scenario.region_bytes = 2 * kPutBytes;
  scenario.longest_transfer_bytes = kPutBytes;
  scenario.release_odds = random.pick({0, 0, 1});
  scenario.short_delay_odds = random.pick({0, 50, 200});

  Links& links = scenario.links.emplace();
  links.queue = random.pick<Duration>({5ms, 50ms});
  links.shortest_timeout = random.pick<Duration>({20ms, 200ms});
  links.send_buffer_bytes = random.spread(512 << 10, 4 << 20) / kScale;
  return links;
}

void size_buffers(Scenario& scenario) {
  std::vector<std::size_t> blocks(scenario.origins);
  for (const Train& train : scenario.trains) blocks[train.origin] += train.blocks;
  scenario.requests = std::ranges::max(blocks) * (kPutsPerBlock + 1);
  scenario.buffer_bytes = std::ranges::max(blocks) * kBlockBytes;
}

// The benchmarks' network. There is only one target, so the node that has many peers is either
// that, or a machine that all the origins share.
Links& draw_star(Scenario& scenario, Random& random, std::size_t peers, std::uint64_t mbit) {
  Links& links = draw_links(scenario, random);
  scenario.fallbacks = {false, false, false, true};
  scenario.latencies.assign(scenario.lanes(), 50us);
  scenario.origins = peers;
  scenario.hosts = random.pick<std::size_t>({1, peers});
  links.per_lane = scenario.weather == Weather::rails || scenario.weather == Weather::cut ||
                   scenario.weather == Weather::card;
  if (!links.per_lane) scenario.routes.fill(1);
  links.target_bytes_per_second = links.origin_bytes_per_second = from_mbit(mbit);
  links.queue = 20ms;
  return links;
}

}  // namespace

void plan_congestion(Scenario& scenario, Random& random) {
  Links& links = draw_links(scenario, random);
  scenario.hosts = scenario.origins = random.spread(2, 16);
  links.per_lane = random.one_in(3);
  // One card may have several addresses, and then a node cannot tell that its lanes share it.
  if (!links.per_lane && !random.one_in(4)) scenario.routes.fill(1);
  const std::size_t ports = links.per_lane ? std::ranges::count(scenario.fallbacks, false) : 1;
  const std::uint64_t capacity = from_mbit(random.pick({300, 300, 1000}));
  links.target_bytes_per_second = links.origin_bytes_per_second = capacity / ports;
  // Then they compete for their own node's link.
  if (random.one_in(4)) {
    scenario.hosts = random.pick({1, 1, 2});
    links.target_bytes_per_second *= random.pick({1, 4});
  }
  links.loss_odds = random.pick({0, 0, 0, 2000});
  links.neighbours = random.pick({0, 0, 1, 3});

  const std::uint64_t load_percent = random.pick({60, 85, 105, 200});
  const Duration per_block(kBlockBytes * (1s / 1ns) / capacity * 100 / load_percent);
  const bool long_tailed = random.one_in(2);
  const std::size_t total = random.spread(16, 128);
  for (std::size_t blocks = 0; blocks < total; blocks += scenario.trains.back().blocks) {
    scenario.trains.push_back(
        {.origin = random.below(scenario.origins),
         .due = Duration(random.below(total * per_block.count())),
         .blocks = long_tailed ? random.spread(1, 63) : random.between(4, 12)});
  }
  std::ranges::stable_sort(scenario.trains, {}, &Train::due);
  size_buffers(scenario);
}

void plan_unruly_senders(Scenario& scenario, Random& random) {
  plan_congestion(scenario, random);
  if (!random.one_in(4)) scenario.faults = {Fault::desertion};
  scenario.strikes = random.spread(1, 30);
  scenario.strike_odds = static_cast<unsigned>(random.spread(800, 30'000));
  scenario.origins = std::min<std::size_t>(scenario.origins, 6);
  for (Train& train : scenario.trains) train.origin %= scenario.origins;
  for (std::size_t greedy = random.between(3, 8); greedy > 0; --greedy) {
    scenario.trains.insert(scenario.trains.begin(), {.origin = scenario.origins++, .blocks = 32});
  }
  if (scenario.hosts > 2) scenario.hosts = scenario.origins;
  size_buffers(scenario);
}

void plan_convoy(Scenario& scenario, Random& random) {
  Links& links = draw_links(scenario, random);
  scenario.origins = 16;
  scenario.hosts = random.pick<std::size_t>({1, scenario.origins});
  scenario.routes.fill(1);
  links.target_bytes_per_second = links.origin_bytes_per_second = from_mbit(300);
  const Duration lead(3 * kBlockBytes * (1s / 1ns) / links.target_bytes_per_second);
  for (std::size_t origin = 0; origin < scenario.origins; ++origin) {
    scenario.trains.push_back({.origin = origin, .due = lead * origin, .blocks = 16});
  }
  size_buffers(scenario);
}

void plan_siege(Scenario& scenario, Random& random) {
  draw_star(scenario, random, 64, 300);
  for (std::size_t origin = 0; origin < scenario.origins; ++origin) {
    scenario.trains.push_back({.origin = origin, .due = Duration(30ms) * origin, .blocks = 2});
  }
  scenario.hosts = scenario.origins;
  size_buffers(scenario);
}

void plan_crawl(Scenario& scenario, Random& random) {
  Links& links = draw_links(scenario, random);
  scenario.hosts = scenario.origins = random.pick({1, 1, 2});
  scenario.routes.fill(1);
  links.target_bytes_per_second = scenario.weather == Weather::creep
                                      ? from_mbit(random.pick({1, 2, 4}) * scenario.origins) / 2
                                      : from_mbit(random.pick({3, 4, 6}) * scenario.origins);
  links.origin_bytes_per_second = links.target_bytes_per_second * random.pick({1, 100});
  links.queue = random.pick<Duration>({100ms, 400ms});
  links.shortest_timeout = 200ms;
  for (std::size_t origin = 0; origin < scenario.origins; ++origin)
    scenario.trains.push_back({.origin = origin, .blocks = 1});
  size_buffers(scenario);
}

Duration wait_in_a_full_queue(const Scenario& scenario) {
  if (scenario.weather != Weather::crawl && scenario.weather != Weather::creep) return 0ns;
  const Links& links = *scenario.links;
  return links.queue + protocol::Rate(links.target_bytes_per_second).time_for(kBurstBytes);
}

// One timeout is about three times that wait, and the copy then has it too.
Duration time_to_retransmit(const Scenario& scenario) {
  return 4 * wait_in_a_full_queue(scenario);
}

void plan_uneven_lanes(Scenario& scenario, Random& random) {
  Links& links = draw_links(scenario, random);
  scenario.hosts = scenario.origins = 1;
  links.per_lane = true;
  std::uint64_t mbit = random.pick({300, 1000});

  const std::size_t fabric_lanes = std::ranges::count(scenario.fallbacks, false);
  Handicap& handicap = links.handicap.emplace();
  handicap.lane = random.below(fabric_lanes);
  if (random.one_in(2)) handicap.after = random.spread(10ms, 300ms);
  if (random.one_in(2)) {
    handicap.slowdown = static_cast<unsigned>(random.spread(2, mbit));
  } else if (random.one_in(2)) {
    handicap.loss_odds = static_cast<unsigned>(random.spread(10, 100));
  } else if (random.one_in(2)) {
    handicap.extra_round_trip = 20ms;
  } else {
    // It trickles for longest on slow links, and if a packet takes nearly as long as a timeout.
    mbit = 200;
    handicap.slowdown =
        static_cast<unsigned>(random.between(48, 128) / std::max<std::size_t>(fabric_lanes - 1, 1));
    handicap.bloated = true;
  }
  links.target_bytes_per_second = links.origin_bytes_per_second = from_mbit(mbit);
  const std::size_t blocks =
      kUnevenTrainTime.count() * (fabric_lanes - 1) * from_mbit(mbit) / 1000 / kBlockBytes;
  scenario.trains = {{.blocks = blocks}};
  size_buffers(scenario);
}

void plan_lane_faults(Scenario& scenario, Random& random) {
  // 78 blocks a second, which is 44% of what the links carry.
  constexpr std::size_t kTrains = 156;
  constexpr Duration kSpan = 8s;
  constexpr auto kKinds = std::to_array<LaneFault>({{LaneFault::Action::stall, 50ms},
                                                    {LaneFault::Action::drop, 500ms},
                                                    {LaneFault::Action::kill, 100ms}});
  // A train of the benchmark's is exposed to those of two nodes.
  constexpr std::size_t kFaults = 2 * kKinds.size();

  Links& links = draw_star(scenario, random, 7, scenario.weather == Weather::rails ? 1000 : 3000);
  links.neighbours = random.pick({0, 3});
  while (scenario.trains.size() < kTrains) {
    scenario.trains.push_back({.origin = random.below(scenario.origins),
                               .due = Duration(random.below(kSpan.count())),
                               .blocks = 4});
  }
  std::ranges::stable_sort(scenario.trains, {}, &Train::due);
  size_buffers(scenario);

  // Each begins as a train does, so that it is sure to meet one. They are kept apart, since the
  // few seeds in which two lanes were out at once would decide the p99.
  constexpr std::size_t kTrainsPerFault = kTrains / kFaults;
  for (std::size_t at = 0; at < kFaults; ++at) {
    LaneFault& fault = scenario.lane_faults.emplace_back(kKinds.at(at % kKinds.size()));
    fault.lane = random.below(scenario.lanes() - 1);
    fault.due = scenario.trains[at * kTrainsPerFault + random.below(kTrainsPerFault / 3)].due;
    fault.due += Duration(random.below(1ms / 1ns));
  }
}

void plan_cut(Scenario& scenario, Random& random) {
  Links& links = draw_star(scenario, random, 1, 50'000);
  scenario.tuning.streams = 4;
  scenario.release_odds = scenario.short_delay_odds = 0;
  scenario.trains = {{.blocks = 500}};
  size_buffers(scenario);
  links.handicap = {.lane = random.below(3), .after = random.spread(25ms, 35ms), .dead = true};
}

void plan_bad_card(Scenario& scenario, Random& random) {
  constexpr Duration kSpan = 4s;
  constexpr Duration kApart = 10ms;
  Links& links = draw_star(scenario, random, 4, 2000);
  links.queue = 5ms;
  links.shortest_timeout = 20ms;
  scenario.hosts = 1;
  for (Duration due{}; due < kSpan; due += kApart)
    scenario.trains.push_back({.origin = due / kApart % scenario.origins, .due = due, .blocks = 1});
  size_buffers(scenario);

  Handicap& handicap = links.handicap.emplace();
  handicap = {.lane = random.below(3), .after = random.spread(100ms, 200ms)};
  if (random.one_in(3)) {
    handicap.slowdown = 10;
  } else if (random.one_in(2)) {
    handicap.loss_odds = 50;
  } else {
    for (Duration due = handicap.after; due < kSpan; due += 300ms)
      scenario.lane_faults.push_back({LaneFault::Action::drop, 100ms, handicap.lane, due});
  }
}

void plan_pulls(Scenario& scenario, Random& random) {
  Links& links = draw_star(scenario, random, 11, 200);
  links.neighbours = scenario.origins;
  scenario.region_bytes = kPulledBlocks * kBlockBytes;
  for (std::size_t round = 0; round < kPullRounds; ++round) {
    const Duration due = kPullInterval * round;
    for (std::size_t origin = 0; origin < scenario.origins; ++origin) {
      scenario.trains.push_back(
          {.origin = origin, .due = due, .blocks = kPulledBlocks, .pulled = true});
    }
  }
  size_buffers(scenario);
}

}  // namespace stile::sim
