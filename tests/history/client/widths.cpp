// What the node says of its streams and threads, and what the kernel says of its descriptors.
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "client.hpp"

namespace history {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::nanoseconds kTick = 5ms;
constexpr unsigned kTicksPerCensus = 20;

/// For each endpoint with more than one stream on a lane: its id, its backlog, and those counts.
std::vector<std::vector<std::uint64_t>> wide_endpoints(const stile::Snapshot& snapshot) {
  std::vector<std::vector<std::uint64_t>> rows;
  for (const auto& endpoint : snapshot.endpoints) {
    if (std::ranges::all_of(endpoint.lanes, [](const auto& lane) { return lane.streams <= 1; })) {
      continue;
    }
    auto& row = rows.emplace_back();
    row = {endpoint.id, endpoint.queued_operations + endpoint.unacknowledged_operations};
    for (const auto& lane : endpoint.lanes) row.push_back(lane.streams);
  }
  return rows;
}

// Not through libc, for the reason that traffic.cpp gives.
int socket_option(int descriptor, int option) {
  int value = -1;
  socklen_t size = sizeof value;
  syscall(SYS_getsockopt, descriptor, SOL_SOCKET, option, &value, &size);
  return value;
}

Record census(const stile::Node& node) {
  const unsigned threads_before = node.snapshot().io_threads_started;
  unsigned sockets = 0;
  unsigned nameless = 0;  // Such as epoll sets. The client itself has none.
  std::error_code gone;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", gone)) {
    const int descriptor = std::stoi(entry.path().filename());
    nameless += std::filesystem::read_symlink(entry, gone).string().starts_with("anon_inode:");
    sockets += socket_option(descriptor, SO_PROTOCOL) == IPPROTO_TCP &&
               socket_option(descriptor, SO_ACCEPTCONN) == 0;
  }
  const stile::Snapshot snapshot = node.snapshot();
  std::uint64_t shown = 0;
  std::uint64_t most_inbound = 0;
  for (const auto& endpoint : snapshot.endpoints) {
    for (const auto& lane : endpoint.lanes) shown += lane.streams;
  }
  for (const auto& origin : snapshot.origins) {
    shown += origin.connections;
    most_inbound = std::max(most_inbound, origin.connections);
  }
  Record record("census");
  record.with("sockets", sockets).with("shown", shown).with("most_inbound", most_inbound);
  record.with("nameless", nameless).with("threads_before", threads_before);
  return record.with("threads", snapshot.io_threads_started);
}

}  // namespace

void run_width_watch(const std::stop_token& stop, Client& client) {
  client.recorder.write(Record("settings")
                            .with("io_threads", client.options.io_threads())
                            .with("streams", client.options.streams()));
  for (unsigned tick = 0; !stop.stop_requested(); ++tick, std::this_thread::sleep_for(kTick)) {
    if (tick % kTicksPerCensus == 0) client.recorder.write(census(client.node));
    const std::int64_t since_ns = now_ns();
    const stile::Snapshot snapshot = client.node.snapshot();
    client.recorder.write(Record("widths")
                              .with("since_ns", since_ns)
                              .with("wide", wide_endpoints(snapshot))
                              .with("opened", snapshot.counters.streams_opened)
                              .with("threads", snapshot.io_threads_started)
                              .with("most_threads", snapshot.io_threads));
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
