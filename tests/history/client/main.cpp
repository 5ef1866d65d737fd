// One node of a history run: an origin and a target for every other node.
//
// It works until the first SIGTERM, then finishes what it has issued, and goes
// on serving its peers until the second.
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <thread>

#include "client.hpp"

namespace history {
namespace {

stile::Node start_node(const Options& options) {
  stile::Config config;
  config.lanes.clear();
  const char* const rdma = options.direct ? "auto,direct" : "auto";
  for (const auto& lane : options.addresses.at(options.node).lanes) {
    config.lanes.push_back({.listen = lane.socket.to_string(),
                            .fallback = lane.fallback,
                            .rdma = options.rdma && !lane.fallback ? rdma : ""});
  }
  config.key.emplace().bytes.fill(static_cast<std::uint8_t>(options.seed));
  config.io_threads = options.io_threads();
  config.streams = options.streams();
  config.queue_depth = options.queue_depth();
  auto node = stile::Node::start(config);
  if (!node) give_up(node.error().message());
  introduce(*node, options.neighbour ? kNeighbour : options.node);
  return std::move(*node);
}

/// A bit for each lane on which any of them is said to be so.
template <typename Peers>
unsigned lanes_that(bool (*are_so)(stile::LaneState), const Peers& peers) {
  unsigned lanes = 0;
  for (const auto& peer : peers) {
    for (unsigned lane = 0; lane < peer.lanes.size(); ++lane) {
      if (are_so(peer.lanes[lane].state)) lanes |= 1U << lane;
    }
  }
  return lanes;
}

void add_bytes_received(Record& record, const stile::Snapshot& snapshot) {
  std::uint64_t by_rdma = 0;
  std::uint64_t copied = 0;
  std::uint64_t fabric = 0;
  std::uint64_t fallback = 0;
  for (std::size_t lane = 0; lane < snapshot.ports.size(); ++lane) {
    const auto& rdma = snapshot.ports[lane].rdma;
    (rdma ? fabric : fallback) += snapshot.lanes[lane].received_bytes;
    by_rdma += rdma ? rdma->received_bytes : 0;
    copied += rdma ? rdma->copied_bytes : 0;
  }
  record.with("bytes_by_rdma", by_rdma)
      .with("bytes_copied_from_rdma", copied)
      .with("bytes_on_the_fabric", fabric)
      .with("bytes_on_the_fallback", fallback);
}

Record counters_of(const stile::Node& node) {
  const std::int64_t since_ns = now_ns();
  const stile::Snapshot snapshot = node.snapshot();
  Record record("counters");
  for (const auto& [name, member] : stile::kCounterFields) {
    record.with(name, snapshot.counters.*member);
  }
  record.with("since_ns", since_ns);
  if (snapshot.ports.front().rdma) add_bytes_received(record, snapshot);
  const auto slow = [](stile::LaneState state) { return state == stile::LaneState::slow; };
  record.with("lanes_slow", lanes_that(slow, snapshot.endpoints));
  return record.with("lanes_up", lanes_that(stile::works, snapshot.endpoints) |
                                     lanes_that(stile::works, snapshot.origins));
}

void await_signal(const sigset_t& signals, Client& client) {
  const timespec tick{.tv_nsec = 100'000'000};
  do {
    client.recorder.write(counters_of(client.node));
  } while (sigtimedwait(&signals, nullptr, &tick) < 0);
}

void say(const char* word) {
  std::puts(word);
  std::fflush(stdout);
}

void stop_all(std::vector<std::jthread>& threads) {
  for (auto& thread : threads) thread.request_stop();
  threads.clear();
}

void run(const Options& options) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  if (options.neighbour) {
    const stile::Node node = start_node(options);
    say("listening");
    while (sigwaitinfo(&signals, nullptr) < 0) continue;
    return;
  }

  Recorder recorder(options.directory / fmt::format("life-{}.jsonl", options.life));
  stile::Node node = start_node(options);
  recorder.write(Record("listening"));
  Client client{options, recorder, node};

  // They only record excuses, and would take all of a guest's time.
  std::vector<std::jthread> watches;
  for (const auto watch : {run_watchdog, run_traffic_watch}) {
    if (!options.rdma) watches.emplace_back(watch, std::ref(client));
  }
  std::vector<std::jthread> servers;
  std::vector<std::jthread> origins;
  if (!options.direct) servers.emplace_back(run_arena, std::ref(client));
  servers.emplace_back(run_stirrer, std::ref(client));
  if (options.congested) {
    servers.emplace_back(run_convoys, std::ref(client));
  } else if (options.wide) {
    servers.emplace_back(run_width_watch, std::ref(client));
  } else if (options.crowd > 0) {
    if (options.node != kSaturatedNode) servers.emplace_back(run_crowd_target, std::ref(client));
  } else if (!options.direct) {
    origins.emplace_back(run_inquirer, std::ref(client));
    if (options.node == 0) origins.emplace_back(run_hoarder, std::ref(client));
  }
  for (unsigned peer = 0; peer < options.addresses.size(); ++peer) {
    if (peer == options.node) continue;
    if (options.works_on(peer, options.node))
      servers.emplace_back(run_target, std::ref(client), peer);
    if (options.crowd > 0 && options.node == kSaturatedNode) {
      origins.emplace_back(run_crowd, std::ref(client), peer);
    }
    for (const Kind kind : options.kinds()) {
      if (kind == Kind::contention || options.works_on(options.node, peer))
        origins.emplace_back(run_origin, std::ref(client), peer, kind);
    }
  }

  await_signal(signals, client);
  stop_all(origins);
  say("drained");
  await_signal(signals, client);
  stop_all(servers);
}

}  // namespace
}  // namespace history

int main(int argc, char** argv) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);  // However the driver ends, the load does too.

  history::Options options;
  std::vector<std::string> addresses;
  CLI::App app("One node of a history run. run.py starts it.");
  app.add_option("--node", options.node)->required();
  app.add_option("--life", options.life)->required()->check(CLI::Range(1, 1023));
  app.add_option("--seed", options.seed)->required();
  app.add_option("--directory", options.directory)->required();
  app.add_option("--crowd", options.crowd);
  app.add_option("--slowdown", options.slowdown);
  app.add_flag("--omit-fences", options.omit_fences);
  app.add_flag("--congested", options.congested);
  app.add_flag("--wide", options.wide);
  app.add_flag("--rdma", options.rdma);
  app.add_flag("--direct", options.direct);
  app.add_flag("--neighbour", options.neighbour);
  app.add_option("addresses", addresses)->required()->expected(2, history::kMaxNodes);
  CLI11_PARSE(app, argc, argv);

  for (const auto& text : addresses) {
    auto address = stile::Address::parse(text);
    if (!address) history::give_up(address.error().message());
    options.addresses.push_back(*address);
  }
  history::run(options);
}
