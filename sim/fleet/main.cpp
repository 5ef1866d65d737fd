// stile-fleet runs one scene of fleet.hpp, prints what came of it, and checks what it is asked to.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ranges>

#include "sim/fleet/fleet.hpp"

namespace {

using namespace stile;
using namespace stile::fleet;

double in_seconds(Duration time) {
  return std::chrono::duration<double>(time).count();
}

struct Figures {
  double dials = 0;      // For a contact.
  double goodput = 0;    // In the second half of the load, as a share of the link.
  double caught_up = 0;  // After the heal, when the last contact began that took over a second.
  double slowest = 0;    // That succeeded.
  double verdict =
      0;  // The longest from the later of a fault and a contact's start, to its failure.
  double failed = 0;  // Though its peer could not be reached for less than two seconds of it.
  long unended = 0;
  long wrong = 0;
};

Figures figures_of(const Scene& scene, const Outcome& outcome) {
  Figures all;
  const double healed_at = scene.fault_at + scene.cut_for;
  for (const Record& each : outcome.contacts) {
    const double began = in_seconds(each.began_at);
    const double ended = in_seconds(each.ended_at);
    const double struck = scene.passes_tcp ? std::max(began, scene.fault_at) : began;
    const bool is_for_good = each.is_for_the_stopped || !scene.passes_tcp;
    // What was on its way as the fault struck is lost too, and an answer needs time.
    const double way = (scene.queue_ms + scene.round_trip_ms) / 1000;
    const bool was_cut_off = scene.cut_for > 0 && healed_at - struck >= 2 - way;
    const bool was_unreachable = ended > struck && (is_for_good || was_cut_off);
    all.dials += each.dials / static_cast<double>(outcome.contacts.size());
    all.wrong += each.is_wrong ? 1 : 0;
    if (!each.is_for_the_stopped && ended - began > 1)
      all.caught_up = std::max(0.0, began - healed_at);
    if (each.ended_at == Duration::max()) {
      ++all.unended;
    } else if (each.has_failed) {
      if (was_unreachable) all.verdict = std::max(all.verdict, ended - struck);
      all.failed += was_unreachable ? 0 : 1;
    } else {
      all.slowest = std::max(all.slowest, ended - began);
      if (ended > scene.seconds / 2 && ended <= scene.seconds)
        all.goodput += 2 / (scene.seconds * scene.contacts_per_second);
    }
  }
  return all;
}

void print_side(const Outcome& outcome, bool is_the_peers) {
  double contacts = 0;
  double dials = 0;
  double failed = 0;
  for (const Record& each : outcome.contacts) {
    if (each.is_a_peers != is_the_peers) continue;
    ++contacts;
    dials += each.dials;
    failed += each.has_failed ? 1 : 0;
  }
  if (contacts == 0) return;
  const auto asked = static_cast<double>(outcome.asked.at(is_the_peers ? 1 : 0));
  fmt::print("  by the {}: each {:.2f} dials and {:.1f} questions sent; {:.1f}% failed\n",
             is_the_peers ? "peers" : "nodes", dials / contacts, asked / contacts,
             100 * failed / contacts);
}

Figures run_and_print(const Scene& scene) {
  const Outcome outcome = run(scene);
  const Figures got = figures_of(scene, outcome);
  const auto each = [&](std::uint64_t count) {
    return static_cast<double>(count) / static_cast<double>(outcome.contacts.size());
  };
  fmt::print(
      "{} contacts, each {:.2f} dials, {:.1f} questions, {:.1f} packets; goodput {:.2f}; caught up "
      "in {:.1f} s; slowest {:.4f} s; verdict {:.2f} s; {} failed, {} unended, {} wrong\n",
      outcome.contacts.size(), got.dials, each(outcome.questions), each(outcome.packets),
      got.goodput, got.caught_up, got.slowest, got.verdict, got.failed, got.unended, got.wrong);
  if (scene.machines > 0) {
    print_side(outcome, /*is_the_peers=*/false);
    print_side(outcome, /*is_the_peers=*/true);
  }
  return got;
}

}  // namespace

int main(int argc, char** argv) try {
  Scene scene;
  unsigned seeds = 1;
  Figures most{.dials = 1e9, .caught_up = 1e9, .slowest = 1e9, .verdict = 2.25};
  CLI::App app("Runs many nodes' first contacts with one machine, behind one link.", "stile-fleet");
  app.option_defaults()->always_capture_default()->take_last();
  app.add_option("--seed", scene.seed);
  app.add_option("--seeds", seeds, "Runs so many from there, and judges their mean")
      ->check(CLI::PositiveNumber);
  app.add_option("--nodes", scene.nodes, "That make contacts. Zero is one for each");
  app.add_option("--peers", scene.peers, "On that machine")->check(CLI::PositiveNumber);
  app.add_option("--machines", scene.machines, "Half of the load goes from the peers to so many");
  app.add_flag("!--idle-peers", scene.peers_work, "With --machines: they leave their half undone");
  app.add_option("--capacity", scene.contacts_per_second, "Of the link, in contacts a second")
      ->check(CLI::PositiveNumber);
  app.add_option("--load", scene.load, "As a share of that")->check(CLI::PositiveNumber);
  app.add_flag("!--strangers", scene.have_met, "The nodes have never met that machine");
  app.add_option("--queue-ms", scene.queue_ms);
  app.add_option("--round-trip-ms", scene.round_trip_ms);
  app.add_option("--seconds", scene.seconds, "Of load");
  app.add_option("--cut", scene.cut_for, "The link is cut for so many seconds");
  app.add_option("--fault-at", scene.fault_at, "When the cut begins, or peers stop");
  app.add_option("--stopped-peers", scene.stopped_peers);
  app.add_option("--dead-lanes", scene.dead_lanes, "A bit for each. The fallback is 8");
  app.add_flag("!--no-datagrams", scene.passes_datagrams, "A firewall bars UDP");
  app.add_flag("!--no-tcp", scene.passes_tcp, "A firewall bars TCP");
  app.add_option("--most-dials", most.dials, "Fail beyond so many for a contact");
  app.add_option("--most-failed", most.failed, "Or so many failures of living peers");
  app.add_option("--catch-up-in", most.caught_up, "Or if a backlog lasts for more seconds");
  app.add_option("--latest-verdict", most.verdict, "Or if a failure comes later");
  app.add_option("--slowest", most.slowest, "Or if a success takes more");
  app.add_option("--least-goodput", most.goodput, "Or below that share of the link");
  CLI11_PARSE(app, argc, argv);

  // Near a jam one run says little. But no run may have a verdict that is late, or anything wrong.
  Figures got;
  for (unsigned count = 0; count < seeds; ++count, ++scene.seed) {
    const Figures each = run_and_print(scene);
    got.dials += each.dials / seeds;
    got.goodput += each.goodput / seeds;
    got.caught_up += each.caught_up / seeds;
    got.failed += each.failed / seeds;
    got.slowest = std::max(got.slowest, each.slowest);
    got.verdict = std::max(got.verdict, each.verdict);
    got.unended += each.unended;
    got.wrong += each.wrong;
  }
  const bool holds = got.dials <= most.dials && got.goodput >= most.goodput &&
                     got.caught_up <= most.caught_up && got.slowest <= most.slowest &&
                     got.verdict <= most.verdict && got.failed <= most.failed && got.unended == 0 &&
                     got.wrong == 0;
  return holds ? 0 : 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "stile-fleet: %s\n", error.what());
  return 2;
}
