#include "bench/replay/start_line.hpp"

#include <fmt/core.h>

#include <span>
#include <vector>

#include "bench/or_throw.hpp"
#include "bench/replay/mailbox.hpp"

namespace stile::bench::replay {
namespace {

constexpr std::string_view kName = "start";

void await_completions(const CompletionQueue& queue, std::size_t count, Time timeout) {
  for (; count > 0; --count) {
    const std::optional<Completion> completion = queue.wait(timeout);
    if (completion && completion->ok()) continue;
    throw std::runtime_error("a node was lost just before the start");
  }
}

}  // namespace

StartLine::StartLine(const Station& station)
    : station_(station),
      region_(or_throw(station.node.register_region(std::as_writable_bytes(std::span(&word_, 1)),
                                                    Rights::atomic))) {
  or_throw(station.node.publish(kName, region_.handle().to_string()));
}

void StartLine::await_everyone(Time timeout) {
  if (station_.life().node == 0) return call_roll(timeout);
  report_and_wait(timeout);
}

void StartLine::call_roll(Time timeout) {
  const std::size_t others = station_.plan.nodes.size() - 1;
  if (!or_throw(region_.wait_until(0, others, timeout))) {
    throw std::runtime_error(
        fmt::format("only {} of the other {} nodes have reported", read_counter(word_), others));
  }
  const CompletionQueue completions;
  std::vector<Endpoint> endpoints;
  std::vector<RemoteAddress> words;
  for (NodeId node = 1; node <= others; ++node) {
    words.push_back(word_of(node, timeout));
    endpoints.push_back(station_.node.connect(station_.placement.addresses[node], completions));
  }
  // Adding 0 connects, so that the 1 takes no longer to reach a node than it must.
  for (const std::uint64_t addend : {0, 1}) {
    for (std::size_t i = 0; i < others; ++i) or_throw(endpoints[i].add(words[i], addend, Tag{}));
    await_completions(completions, others, timeout);
  }
}

void StartLine::report_and_wait(Time timeout) {
  const RemoteAddress roll = word_of(0, timeout);
  const CompletionQueue completions;
  Endpoint endpoint = station_.node.connect(station_.placement.addresses[0], completions);
  or_throw(endpoint.add(roll, 1, Tag{}));
  await_completions(completions, 1, timeout);
  if (!or_throw(region_.wait_until(0, 1, timeout))) {
    throw std::runtime_error("node 0 has not given the signal to start; see what it says");
  }
}

// A node's card shows that it is up and runs the same job, and is published last.
RemoteAddress StartLine::word_of(NodeId node, Time timeout) const {
  or_throw(find_card(station_, node, timeout));
  const std::string text =
      or_throw(station_.node.lookup(station_.placement.addresses[node], kName));
  return or_throw(RegionHandle::parse(text)).at(0);
}

}  // namespace stile::bench::replay
