// What the node says of its holds. The checker holds that against what was seen to move.
#include <algorithm>
#include <array>
#include <bitset>
#include <thread>

#include "client.hpp"

namespace history {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::nanoseconds kTick = 40ms;

/// The endpoint, who holds it, and for how many nanoseconds.
using Hold = std::array<std::uint64_t, 3>;

std::vector<Hold> held_endpoints(const stile::Snapshot& snapshot) {
  std::vector<Hold> holds;
  for (const auto& endpoint : snapshot.endpoints) {
    if (endpoint.held == stile::Held::no) continue;
    holds.push_back({endpoint.id, static_cast<std::uint64_t>(endpoint.held),
                     static_cast<std::uint64_t>(endpoint.held_for.count())});
  }
  return holds;
}

std::bitset<kMaxNodes> peers_held_back(const stile::Snapshot& snapshot, const Options& options) {
  std::bitset<kMaxNodes> peers;
  for (unsigned peer = 0; peer < options.addresses.size(); ++peer) {
    peers[peer] = std::ranges::any_of(snapshot.origins, [&](const auto& origin) {
      return origin.held && origin.peer == options.addresses[peer].lanes.front().socket;
    });
  }
  return peers;
}

}  // namespace

void run_hold_watch(const std::stop_token& stop, Client& client) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kTick)) {
    const std::int64_t since_ns = now_ns();
    const stile::Snapshot snapshot = client.node.snapshot();
    client.recorder.write(
        Record("holds")
            .with("since_ns", since_ns)
            .with("held", held_endpoints(snapshot))
            .with("holding", peers_held_back(snapshot, client.options).to_ulong()));
  }
}

// An endpoint does not say what its id is, so it is the one that was not there before.
stile::Endpoint connect_and_identify(Client& client, std::uint32_t stream,
                                     const stile::Address& peer,
                                     const stile::CompletionQueue& completions) {
  const std::lock_guard lock(client.connecting);
  const auto before = client.node.snapshot().endpoints;
  auto endpoint = client.node.connect(peer, completions);
  auto added = client.node.snapshot().endpoints;
  std::erase_if(added, [&](const auto& each) {
    return std::ranges::count(before, each.id, &stile::EndpointSnapshot::id) > 0;
  });
  if (added.size() != 1) give_up("a new endpoint is not in the next snapshot, or not alone");
  client.recorder.write(Record("endpoint").with("stream", stream).with("id", added.front().id));
  return endpoint;
}

}  // namespace history
