#include "sim/scenario.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>

#include "protocol/credit.hpp"
#include "protocol/wire.hpp"

namespace stile::sim {
namespace {

constexpr std::size_t kInline = protocol::wire::kMaxInlineBytes;
constexpr std::size_t kTableEntryBytes = 40;  // Roughly.

void draw_workload(Scenario& scenario, Random& random) {
  scenario.requests = random.spread(4, 100);
  scenario.longest_burst = random.spread(1, 64);
  scenario.longest_transfer_bytes = random.pick<std::size_t>({64, 3000, 6000, 6000, 12000});
  if (random.one_in(40)) {
    scenario.requests = random.spread(2, 16);
    scenario.longest_transfer_bytes = 200 << 10;
  } else if (random.one_in(50)) {
    // Once in a while, enough to fill the widest window that the wire allows.
    scenario.requests = random.one_in(50) ? 80'000 : 1000;
    scenario.longest_burst = 2 * scenario.requests;
    scenario.longest_transfer_bytes = 16;
  }
  scenario.buffer_bytes = scenario.requests * scenario.longest_transfer_bytes;
  scenario.longest_think = random.pick<Duration>({20us, 1ms, 30ms});
  scenario.handoff_odds = random.pick({0, 1, 2, 8});
  scenario.get_odds = random.pick({0, 2, 6, 20});
  scenario.atomic_odds = random.pick({0, 1, 2, 2, 6});
  scenario.fence_odds = random.pick({0, 1, 3, 3, 12});
  scenario.release_odds = random.pick({0, 1, 3});
  scenario.tag_odds = random.pick({1, 3, 20});
  scenario.mistake_odds = random.pick({0, 0, 0, 15, 100});
}

void draw_topology(Scenario& scenario, Random& random) {
  scenario.origins = random.pick({1, 1, 1, 1, 2, 3});
  scenario.hosts = random.between(1, scenario.origins);
  const std::size_t lanes = random.pick({1, 2, 2, 2, 3, 3, 4, 4, 5, 6});
  const Duration slowest = random.pick<Duration>({20us, 200us, 200us, 1ms, 15ms});
  for (std::size_t lane = 0; lane < lanes; ++lane) {
    scenario.fallbacks.push_back(lane > 0 && random.one_in(lane + 1 == lanes ? 2 : 10));
    scenario.latencies.push_back(random.spread(slowest / 8, slowest));
  }
  if (random.one_in(6)) scenario.given_lane = random.below(lanes);
  // Not so small that a run is spent on nothing but refilling it.
  const std::size_t smallest = std::max<std::size_t>(24, scenario.buffer_bytes / 100);
  scenario.socket_bytes = random.spread(smallest, 1 << 20);

  scenario.regions.assign(random.pick({1, 1, 2, 6}), Rights::all);
  if (scenario.regions.size() > 1 && scenario.mistake_odds != 0) {
    scenario.regions.back() = static_cast<Rights>(random.below(7));
  }
  scenario.region_bytes = (2 * scenario.longest_transfer_bytes + 64) / 8 * 8;
}

void draw_tuning(Scenario& scenario, Random& random) {
  protocol::Tuning& tuning = scenario.tuning;
  const auto shrink = [&](std::size_t& value, unsigned odds, std::size_t low, std::size_t high) {
    if (random.one_in(odds)) value = random.spread(low, high);
  };
  shrink(tuning.piece_bytes, 2, kInline + 1, 4 * kInline);
  shrink(tuning.piece_bytes, 8, std::min(kInline, scenario.longest_transfer_bytes / 8), kInline);
  if (!random.one_in(5)) tuning.bundle_bytes = random.spread(1, 16 << 10);
  shrink(tuning.window_bytes, 3, 1, 64 << 10);
  shrink(tuning.opening_bytes, 2, 1, 32 << 10);
  shrink(tuning.window_operations, 4, 1, 64);
  shrink(tuning.cut_ahead_pieces, 3, 1, 32);
  if (scenario.requests > 1000) tuning = {};

  shrink(tuning.release_bytes, 2, 1, 16 << 10);
  scenario.budget_bytes = 256 << 20;
  scenario.roomy = random.one_in(2);
  if (!scenario.roomy) {
    shrink(tuning.held_bytes, 2, 0, 32 << 10);
    shrink(scenario.budget_bytes, 2, 1 << 10, 64 << 10);
    shrink(tuning.unsent_reply_bytes, 2, 1, 8 << 10);
  }
  scenario.rooms = scenario.requests <= 1000 && random.one_in(4);
  tuning.send_ahead = !random.one_in(3);
  if (random.one_in(2)) tuning.park_for = random.spread(10us, 10ms);
  if (random.one_in(2)) {
    tuning.probe_after = random.spread(200us, 10ms);
    tuning.retransmit_after = random.spread(100us, 100ms);
  }
}

// The lane policy matters most to a backlog of bulk puts, so the tuning has to make one of little
// work. False if it is left as it was.
bool draw_backlog(Scenario& scenario, Random& random) {
  if (scenario.longest_transfer_bytes <= kInline || !random.one_in(3)) return false;
  protocol::Tuning& tuning = scenario.tuning;
  tuning.piece_bytes =
      random.spread(kInline + 1, std::max(scenario.longest_transfer_bytes / 2, 2 * kInline));
  tuning.piece_bytes = std::min(tuning.piece_bytes, protocol::wire::kMaxPieceBytes);
  tuning.bundle_bytes = random.spread(1, 2 * tuning.piece_bytes);
  tuning.opening_bytes = random.spread(1, 2 * tuning.piece_bytes);
  if (random.one_in(2)) {
    for (std::uint32_t& route : scenario.routes) route = random.pick({0, 1, 1, 1, 2});
  }
  return true;
}

// Likewise, only a long backlog gets extra streams.
void draw_streams(Scenario& scenario, bool has_backlog, Random& random) {
  if (scenario.longest_transfer_bytes <= kInline || !random.one_in(3)) return;
  protocol::Tuning& tuning = scenario.tuning;
  if (!has_backlog) {
    tuning.piece_bytes = std::min(tuning.piece_bytes, random.spread(kInline + 1, 2 * kInline));
    tuning.bundle_bytes = random.spread(1, 2 * tuning.piece_bytes);
    tuning.opening_bytes = random.spread(1, 2 * tuning.piece_bytes);
    tuning.window_bytes = std::min(tuning.window_bytes, random.spread(1, 32 << 10));
    scenario.longest_burst = std::max<std::size_t>(scenario.longest_burst, 32);
  }
  tuning.round_bytes = random.spread(1, 4 << 10);
  scenario.spare_threads = static_cast<std::int8_t>(random.spread(1, 20));
  scenario.crowding_odds = random.pick({0, 10, 100});
}

void draw_faults(Scenario& scenario, Random& random) {
  scenario.short_delay_odds = random.pick({0, 2, 8, 8, 50});
  if (scenario.weather == Weather::calm) return;

  scenario.long_delay_odds = random.pick({0, 20, 100, 500});
  scenario.longest_delay = random.pick<Duration>({3ms, 30ms, 30ms, 400ms});
  scenario.longest_fault = random.pick<Duration>({3ms, 30ms, 30ms, 400ms, 400ms, 4s});
  scenario.strikes = random.spread(1, 30);
  scenario.strike_odds = static_cast<unsigned>(random.spread(8, 300));
  if (scenario.weather == Weather::slow) {
    scenario.faults = {Fault::pause};
    return;
  }
  scenario.trap_odds = random.pick({0, 1, 2, 2, 4, 10});
  scenario.ambush_odds = random.pick({0, 1, 3, 8});
  if (random.one_in(10)) scenario.origin_shortage_odds = random.pick({15, 50, 200});
  if (random.one_in(10)) scenario.target_shortage_odds = random.pick({8, 25, 100});
  for (auto fault = 0; fault <= static_cast<int>(Fault::trim); ++fault) {
    if (random.one_in(4)) scenario.faults.push_back(static_cast<Fault>(fault));
  }
}

// A wait of seconds shows only if nothing else happens meanwhile. Sockets are small, so
// that the lanes which go silent are often full.
void plan_blackout(Scenario& scenario, Random& random) {
  scenario.faults = {Fault::blackout};
  if (random.one_in(2)) scenario.faults.push_back(Fault::pause);
  scenario.strikes = random.spread(1, 6);
  scenario.longest_fault = 1500ms;
  scenario.long_delay_odds = scenario.trap_odds = scenario.ambush_odds = 0;
  scenario.socket_bytes =
      std::min(scenario.socket_bytes, scenario.buffer_bytes / 100 + random.spread(24, 8 << 10));
}

// No thread is slow, so whatever such a target says after a silence, it says unasked.
void plan_deafness(Scenario& scenario, Random& random) {
  scenario.faults = {Fault::deafness, Fault::sever};
  scenario.longest_fault = 4500ms;
  scenario.strikes = random.spread(2, 12);
  scenario.strike_odds = static_cast<unsigned>(random.spread(8, 1000));
}

// Endpoints share machines, and some copies take longer than a write does to expire.
void plan_takeovers(Scenario& scenario, Random& random) {
  scenario.origins = random.between(1, 3);
  scenario.hosts = random.one_in(4) ? scenario.origins : 1;
  scenario.faults = {Fault::takeover, Fault::takeover, Fault::reset};
  for (const Fault fault : {Fault::liar, Fault::pause, Fault::outage, Fault::forget}) {
    if (random.one_in(3)) scenario.faults.push_back(fault);
  }
  scenario.strikes = random.spread(2, 30);
  scenario.longest_fault = random.pick<Duration>({30ms, 2500ms, 6s, 6s});
  scenario.longest_think = random.pick<Duration>({1ms, 30ms, 1s});
  scenario.slow_page_odds = random.pick({0, 5, 20});
}

void draw_cache(Scenario& scenario, Random& random) {
  scenario.one_lane = !random.one_in(4);
  scenario.own_descriptors = random.pick<std::uint8_t>({0, 1, 1, 2, 5});
}

// Nothing else goes wrong, so that the time which a lane needs can be judged closely.
void plan_eclipse(Scenario& scenario, Random& random) {
  const std::size_t lanes = random.pick<std::size_t>({1, 2, 4, 4, 9, kMaxLanes});
  const Duration fabric = random.pick<Duration>({50us, 1ms, 15ms, 45ms, 125ms});
  scenario.fallbacks.assign(lanes, false);
  scenario.latencies.assign(lanes, fabric);
  if (lanes > 1 && !random.one_in(4)) {
    scenario.fallbacks.back() = true;
    scenario.latencies.back() = random.spread(fabric, 125ms);
  }
  if (random.one_in(3)) draw_cache(scenario, random);
  scenario.given_lane.reset();
  scenario.requests = std::min<std::size_t>(scenario.requests, 40);
  scenario.socket_bytes = 1 << 20;
  scenario.tuning = {};
  scenario.budget_bytes = 256 << 20;
  scenario.rooms = false;
  scenario.faults = {Fault::eclipse};
  scenario.strikes = random.spread(1, 3);
  scenario.strike_odds = static_cast<unsigned>(random.spread(8, 300));
}

// Their work lasts, so that some are being answered while others wait.
void plan_throng(Scenario& scenario, Random& random) {
  plan_eclipse(scenario, random);
  scenario.fallbacks = {false, false, false, true};
  scenario.latencies.assign(4, random.pick<Duration>({50us, 1ms, 15ms, 50ms, 125ms, 280ms}));
  scenario.origins = random.spread(32, 96);
  scenario.hosts = 1;
  scenario.one_lane = false;
  scenario.own_descriptors = 0;
  scenario.descriptors = 32 + scenario.origins * random.pick({1, 2, 4, 256}) / 4;
  if (scenario.weather == Weather::crush) scenario.step_cost = random.pick<Duration>({20us, 200us});
  scenario.longest_transfer_bytes = std::min<std::size_t>(scenario.longest_transfer_bytes, 6000);
  scenario.buffer_bytes = scenario.requests * scenario.longest_transfer_bytes;
  scenario.longest_burst = random.spread(1, 8);
  scenario.longest_think = random.pick<Duration>({30ms, 1s});
  scenario.mistake_odds = 0;
  scenario.faults = {
      random.pick({Fault::eclipse, Fault::blackout, Fault::narrowing, Fault::deafness})};
  scenario.longest_fault = 4500ms;
  scenario.strikes = random.below(3);
  scenario.strike_odds = static_cast<unsigned>(random.spread(8, 10'000));
}

// A run over links has a hundred times the steps, and faults are counted in those.
void draw_faults_for_links(Scenario& scenario, Random& random) {
  draw_faults(scenario, random);
  for (unsigned* odds : {&scenario.strike_odds, &scenario.long_delay_odds, &scenario.ambush_odds,
                         &scenario.origin_shortage_odds, &scenario.target_shortage_odds}) {
    *odds *= 100;
  }
}

Scenario draw_with_calls(Random& random) {
  const Weather other =
      random.pick({Weather::calm, Weather::slow, Weather::takeover, Weather::rationed});
  const Weather weather = random.one_in(2) ? Weather::stormy : other;
  Scenario scenario = Scenario::draw(weather, random);
  scenario.call_odds = random.pick({1, 2, 4});
  scenario.full_queue_odds = random.pick({0, 3, 20});
  scenario.soft = random.one_in(2);
  if (scenario.soft) scenario.mistake_odds = random.pick({0, 4, 15});
  if (scenario.soft && weather == Weather::stormy) scenario.faults.push_back(Fault::revoke);
  const std::size_t longest = std::min(scenario.longest_transfer_bytes, kMaxCallBytes);
  scenario.tuning.credit_bytes =
      static_cast<std::uint32_t>(random.spread(protocol::notification_cost(longest), 64 << 10));
  // The calls that end a run, and a last burst that overshoots, have results too.
  scenario.buffer_bytes += (scenario.requests + 64) * sizeof(CallResult);
  return scenario;
}

Scenario draw_with_device(Random& random) {
  const Weather other = random.pick({Weather::calm, Weather::slow, Weather::takeover});
  Scenario scenario = Scenario::draw(random.pick({Weather::stormy, Weather::calls, other}), random);
  const unsigned all = (1U << scenario.regions.size()) - 1;
  scenario.device_regions = static_cast<unsigned>(random.between(1, all));
  scenario.device_buffers = random.spread(1, 32);
  const std::size_t piece = std::min(scenario.tuning.piece_bytes, scenario.region_bytes);
  scenario.device_buffer_bytes = random.spread(piece, 4 * piece);
  return scenario;
}

Scenario draw_with_slices(Random& random) {
  const Weather other = random.pick({Weather::calm, Weather::slow, Weather::takeover});
  Scenario scenario = Scenario::draw(
      random.pick({Weather::stormy, Weather::calls, Weather::devices, other}), random);
  scenario.stride_odds = random.pick({1, 2, 8});
  const std::size_t size_bytes = random.spread(1, 1 + scenario.region_bytes / 16);
  scenario.ungranted = {random.between(0, scenario.region_bytes - size_bytes), size_bytes};
  return scenario;
}

// Only long puts and gets go by reference.
Scenario draw_with_movers(Random& random) {
  const Weather other =
      random.pick({Weather::calm, Weather::slow, Weather::takeover, Weather::takeover});
  const Weather weather = random.pick({Weather::stormy, Weather::stormy, Weather::calls,
                                       Weather::devices, Weather::slices, other, other});
  Scenario scenario = Scenario::draw(weather, random);
  while (std::min(scenario.longest_transfer_bytes, scenario.tuning.piece_bytes) <= kInline)
    scenario = Scenario::draw(weather, random);
  const unsigned all = (1U << scenario.lanes()) - 1;
  scenario.mover_lanes = random.one_in(2) ? all : static_cast<unsigned>(random.between(1, all));
  scenario.unexposed_odds = random.pick({0, 0, 3, 10});
  scenario.mover_retries = random.pick<Duration>({0ms, 0ms, 300ms});
  if (!scenario.is_stormy()) return scenario;
  scenario.mover_fault_odds = random.pick({0, 2, 5, 20});
  // In a takeover, a process that comes back would not know the new keys.
  if (random.one_in(3) && scenario.weather != Weather::takeover)
    scenario.faults.push_back(Fault::revoke);
  return scenario;
}

Scenario draw_with_credits(Random& random) {
  const Weather other = random.pick({Weather::calls, Weather::devices, Weather::slices,
                                     Weather::movers, Weather::takeover, Weather::rationed});
  const Weather weather = random.pick({Weather::stormy, Weather::stormy, Weather::calm,
                                       Weather::slow, Weather::deaf, other, other});
  Scenario scenario = Scenario::draw(weather, random);
  while (std::min(scenario.longest_transfer_bytes, scenario.tuning.piece_bytes) <= kInline)
    scenario = Scenario::draw(weather, random);
  scenario.credits = {.piece_bytes = std::min(scenario.tuning.piece_bytes, 2 * kInline),
                      .trickle_time = -1s,
                      .least_contenders = 0,
                      .sample_time = random.spread(1us, 1ms),
                      .sample_pieces = 0,
                      .long_train_bytes = random.spread(1, 64 << 10)};
  return scenario;
}

Scenario draw_with_lists(Random& random) {
  const Weather other = random.pick({Weather::calm, Weather::calls, Weather::credits});
  Scenario scenario =
      Scenario::draw(random.pick({Weather::stormy, Weather::takeover, Weather::devices,
                                  Weather::slices, Weather::movers, Weather::movers, other}),
                     random);
  scenario.list_odds = random.pick({1, 2, 8});
  scenario.list_takers = random.one_in(4) ? static_cast<unsigned>(random.below(256)) : 255;
  return scenario;
}

std::string describe(const Links& links, const std::vector<Train>& trains) {
  const auto mbit = [](std::uint64_t bytes) { return bytes * kScale * 8 / 1'000'000; };
  std::string text = fmt::format(
      "\na link for each {}: as if of {} Mbit/s at the target and {} at origins; queues of {} ms\n"
      "loss of one in {}, timeouts from {} ms, send buffers of {}, {} neighbours, {} trains",
      links.per_lane ? "lane" : "machine", mbit(links.target_bytes_per_second),
      mbit(links.origin_bytes_per_second), links.queue / 1ms, links.loss_odds,
      links.shortest_timeout / 1ms, links.send_buffer_bytes, links.neighbours, trains.size());
  if (const auto& handicap = links.handicap) {
    text += fmt::format("\nafter {} ms, lane {} is ", handicap->after / 1ms, handicap->lane);
    text += handicap->dead ? "dead"
                           : fmt::format("{} times as slow, loses one in {}, and is {} ms longer",
                                         handicap->slowdown, handicap->loss_odds,
                                         handicap->extra_round_trip / 1ms);
    if (handicap->bloated) text += "; its queue holds as many bytes as before";
  }
  return text;
}

}  // namespace

// Runs over links are few, because each takes as long as a hundred of the others.
Weather Scenario::draw_weather(Random& random) {
  if (random.one_in(200)) {
    return random.pick({Weather::congested, Weather::congested, Weather::unruly, Weather::uneven,
                        Weather::gridlock, Weather::gridlock});
  }
  return random.one_in(4) ? random.pick({Weather::calm, Weather::slow}) : Weather::stormy;
}

Scenario Scenario::draw(Weather weather, Random& random) {
  if (weather == Weather::calls) return draw_with_calls(random);
  if (weather == Weather::devices) return draw_with_device(random);
  if (weather == Weather::slices) return draw_with_slices(random);
  if (weather == Weather::movers) return draw_with_movers(random);
  if (weather == Weather::credits) return draw_with_credits(random);
  if (weather == Weather::lists) return draw_with_lists(random);
  Scenario scenario;
  scenario.weather = weather;
  if (weather == Weather::congested || weather == Weather::gridlock)
    plan_congestion(scenario, random);
  if (weather == Weather::uneven) plan_uneven_lanes(scenario, random);
  if (weather == Weather::convoy) plan_convoy(scenario, random);
  if (weather == Weather::unruly || weather == Weather::lockstep)
    plan_unruly_senders(scenario, random);
  if (weather == Weather::siege || weather == Weather::assault) plan_siege(scenario, random);
  if (weather == Weather::gridlock || weather == Weather::assault)
    draw_faults_for_links(scenario, random);
  if (weather == Weather::port || weather == Weather::rails) plan_lane_faults(scenario, random);
  if (weather == Weather::cut) plan_cut(scenario, random);
  if (weather == Weather::card) plan_bad_card(scenario, random);
  if (weather == Weather::pull) plan_pulls(scenario, random);
  if (weather == Weather::crawl || weather == Weather::creep) plan_crawl(scenario, random);
  if (scenario.links) {
    scenario.spare_threads = 16;
    return scenario;
  }

  draw_workload(scenario, random);
  draw_topology(scenario, random);
  draw_tuning(scenario, random);
  const bool has_backlog = draw_backlog(scenario, random);
  draw_streams(scenario, has_backlog, random);
  if (weather == Weather::deaf) {
    plan_deafness(scenario, random);
  } else if (weather == Weather::eclipse) {
    plan_eclipse(scenario, random);
  } else if (scenario.is_a_throng()) {
    plan_throng(scenario, random);
  } else {
    draw_faults(scenario, random);
  }
  if (weather == Weather::takeover) plan_takeovers(scenario, random);
  if (weather == Weather::rationed) draw_cache(scenario, random);
  if ((weather == Weather::stormy || weather == Weather::rationed) && random.one_in(8))
    plan_blackout(scenario, random);
  // No run idles for as long as a session is really trusted. This draws nothing, so that the other
  // seeds are as they were.
  if (scenario.weather == Weather::stormy && scenario.requests % 8 == 0) {
    scenario.tuning.session_trusted = scenario.tuning.probe_after;
  }
  return scenario;
}

Scenario Scenario::port_failure(std::size_t nodes, Random& random) {
  return {.weather = Weather::stormy,
          .budget_bytes = 256 << 20,
          .roomy = true,
          .origins = nodes - 1,
          .hosts = nodes - 1,
          .fallbacks = {false, false, false, true},
          .latencies = {50us, 50us, 50us, 200us},
          .socket_bytes = 1 << 20,
          .regions = {Rights::all},
          .region_bytes = 16 << 10,
          .requests = 40,
          .longest_burst = 8,
          .longest_transfer_bytes = 3000,
          .buffer_bytes = 40 * 3000,
          .longest_think = 2ms,
          .handoff_odds = 2,
          .get_odds = 6,
          .atomic_odds = 2,
          .fence_odds = 3,
          .release_odds = 3,
          .tag_odds = 3,
          .short_delay_odds = 8,
          .port_fails_after = random.spread(500us, 1500us)};
}

Duration Scenario::round_trips(std::size_t count) const {
  return 3 * std::ranges::max(latencies) * static_cast<int>(count);
}

Duration Scenario::time_to_send_a_table() const {
  return round_trips(std::min(requests * kTableEntryBytes, protocol::wire::kMaxBodyBytes) /
                     socket_bytes);
}

std::string Scenario::to_string() const {
  return fmt::format(
             "{}; {} origins on {} machines, {} requests each; fallbacks [{}], latencies [{}], "
             "sockets of {}\n"
             "pieces of {}, cut {} ahead, bundles of {}, window of {} bytes and {} operations\n"
             "held {}, budget {}, unsent replies {}; probe after {}, retransmit after {}\n"
             "send ahead: {}, parking for {}, rooms: {}, opening {}\n"
             "given {}; {} spare threads, rounds of {}; one lane: {}, {} descriptors{}",
             kWeatherNames.at(protocol::raw(weather)), origins, hosts, requests,
             fmt::join(std::vector<int>(fallbacks.begin(), fallbacks.end()), " "),
             fmt::join(latencies, " "), socket_bytes, tuning.piece_bytes, tuning.cut_ahead_pieces,
             tuning.bundle_bytes, tuning.window_bytes, tuning.window_operations, tuning.held_bytes,
             budget_bytes, tuning.unsent_reply_bytes, tuning.probe_after, tuning.retransmit_after,
             tuning.send_ahead, tuning.park_for, rooms, tuning.opening_bytes,
             given_lane ? fmt::format("lane {}", *given_lane) : "every lane", spare_threads,
             tuning.round_bytes, one_lane, own_descriptors, links ? describe(*links, trains) : "") +
         (is_a_throng() ? fmt::format("\n{} descriptors, steps of {}", descriptors, step_cost)
                        : "") +
         (mover_lanes != 0 ? fmt::format("\nmovers on lanes {:06b}", mover_lanes) : "");
}

}  // namespace stile::sim
