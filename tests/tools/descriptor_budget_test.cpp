// Who gives way when a node is short of descriptors. One end is an agent in a process of its own,
// so that each end has its own limit.
#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>

#include <algorithm>
#include <atomic>
#include <span>
#include <thread>

#include "lanes/socket.hpp"
#include "support/checks.hpp"
#include "support/descriptors.hpp"
#include "support/running_agent.hpp"

namespace stile::test {
namespace {

constexpr rlim_t kFew = 256;
constexpr rlim_t kPlenty = 4096;

Arguments agent_with(rlim_t descriptors, const ScratchDirectory& directory) {
  Arguments arguments = agent_in(directory);
  arguments.insert(
      arguments.begin(),
      {"-c", fmt::format(R"(ulimit -n {} && exec "$0" "$@")", descriptors), stile_command()});
  return arguments;
}

Node start_node() {
  return must(Node::start({}));
}

os::File open_a_file() {
  return os::File(::open("/dev/null", O_RDONLY | O_CLOEXEC));
}

/// Endpoints that are never idle: each has its next fetch-add as soon as the last is done.
class BusyPeers {
 public:
  BusyPeers(Node& node, const RunningAgent& agent) : node_(node), agent_(agent) {}

  void add_one_and_serve_it() {
    endpoints_.push_back(node_.connect(agent_.address));
    served_.push_back(0);
    issue(endpoints_.size() - 1);
    while (served_.back() == 0) issue(await_one());
  }
  void serve_each_again() {
    std::ranges::fill(served_, 0);
    while (std::ranges::min(served_) < 3) issue(await_one());
  }
  void expect_each_add_counted_once() {
    for (std::size_t left = endpoints_.size(); left > 0; --left) await_one();
    std::ranges::sort(fetched_);
    for (std::uint64_t at = 0; at < fetched_.size(); ++at) ASSERT_EQ(fetched_[at], at);
  }
  /// The fewest and the most that an endpoint has up.
  [[nodiscard]] std::ranges::minmax_result<std::ptrdiff_t> lanes_up() const {
    std::vector<std::ptrdiff_t> counts;
    for (const EndpointSnapshot& endpoint : node_.snapshot().endpoints) {
      counts.push_back(std::ranges::count(endpoint.lanes, LaneState::up, &LaneSnapshot::state));
    }
    return std::ranges::minmax(counts);
  }
  void keep_only(std::size_t count) {
    for (std::size_t left = endpoints_.size(); left > 0; --left) await_one();
    while (endpoints_.size() > count) endpoints_.pop_back();
    served_.resize(count);
    for (std::size_t at = 0; at < count; ++at) issue(at);
  }

 private:
  void issue(std::size_t at) { must(endpoints_[at].fetch_add(agent_.handle.at(0), 1, Tag{at})); }
  std::size_t await_one() {
    const Completion done = node_.completions().wait(kForever).value();
    if (!done.ok()) throw std::runtime_error(std::string(endpoints_[done.tag].error()->message()));
    fetched_.push_back(done.value);
    ++served_[done.tag];
    return done.tag;
  }

  Node& node_;
  const RunningAgent& agent_;
  std::vector<Endpoint> endpoints_;
  std::vector<unsigned> served_;
  std::vector<std::uint64_t> fetched_;
};

template <rlim_t kOurs, rlim_t kAgents>
class Limits : public testing::Test {
 protected:
  void expect_busy_peers_are_all_served(std::size_t count) {
    while (count-- > 0) peers.add_one_and_serve_it();
    peers.serve_each_again();
    peers.expect_each_add_counted_once();
  }

  void expect_lanes_to_be_given_up_and_to_come_back() {
    for (int count = 0; count < 100; ++count) peers.add_one_and_serve_it();
    await("each keeps to one lane", [&] {
      peers.serve_each_again();
      return peers.lanes_up().max == 1;
    });
    peers.keep_only(4);
    await("each has its lanes again", [&] {
      peers.serve_each_again();
      return peers.lanes_up().min >= 3;
    });
    peers.expect_each_add_counted_once();
  }

  ScratchDirectory directory;
  RunningAgent agent{agent_with(kAgents, directory), "/bin/sh"};
  DescriptorLimit limit{kOurs};
  Node node = start_node();
  BusyPeers peers{node, agent};
};

using TargetShortOfDescriptors = Limits<kPlenty, kFew>;
using OriginShortOfDescriptors = Limits<kFew, kPlenty>;

TEST_F(TargetShortOfDescriptors, HasBusyPeersKeepToOneLaneUntilThereIsRoomAgain) {
  expect_lanes_to_be_given_up_and_to_come_back();
}

TEST_F(OriginShortOfDescriptors, KeepsBusyEndpointsToOneLaneUntilThereIsRoomAgain) {
  expect_lanes_to_be_given_up_and_to_come_back();
}

TEST_F(TargetShortOfDescriptors, ServesMoreBusyPeersThanItHasDescriptors) {
  expect_busy_peers_are_all_served(kFew + 16);
}

TEST_F(OriginShortOfDescriptors, ServesMoreBusyEndpointsThanItHasDescriptors) {
  expect_busy_peers_are_all_served(kFew + 16);
}

#ifdef __has_feature
constexpr bool kHasTsan = __has_feature(thread_sanitizer) != 0;
#else
constexpr bool kHasTsan = false;
#endif

// The last in line must be served within the thirty seconds that work may wait.
using BothWithTheUsualDescriptorsRateTimed = Limits<8192, 8192>;

TEST_F(BothWithTheUsualDescriptorsRateTimed, ServeTwiceAsManyPeersThatAllBeginAtOnce) {
  constexpr std::uint64_t kPeers = 16384;
  std::vector<Endpoint> endpoints;
  while (endpoints.size() < kPeers) endpoints.push_back(node.connect(agent.address));
  std::vector<std::uint64_t> fetched;
  // journal/bugs/senders-dial-a-starved-receiver-to-death.md
  const std::uint64_t at_once = kHasTsan ? kPeers / 32 : kPeers;
  for (std::uint64_t first = 0; first < 2 * kPeers; first += at_once) {
    for (std::uint64_t at = first % kPeers; at < first % kPeers + at_once; ++at)
      must(endpoints[at].fetch_add(agent.handle.at(0), 1, Tag{at}));
    for (std::uint64_t left = at_once; left > 0; --left) {
      const Completion done = node.completions().wait(kForever).value();
      ASSERT_TRUE(done.ok()) << endpoints[done.tag].error()->message();
      fetched.push_back(done.value);
    }
  }
  std::ranges::sort(fetched);
  for (std::uint64_t at = 0; at < fetched.size(); ++at) ASSERT_EQ(fetched[at], at);
}

TEST_F(OriginShortOfDescriptors, LeavesSomeToHealthyPeersAndTheApplicationWhileOthersAreStuck) {
  // The kernel takes the connections, and nobody ever speaks.
  std::vector<lanes::Socket> ports;
  Address dark;
  for (unsigned lane = 0; lane < 4; ++lane) {
    ports.push_back(must(lanes::Socket::listen(must(SocketAddress::resolve("127.0.0.1:0")))));
    dark.lanes.push_back({ports.back().local_address(), lane == 3});
  }
  const CompletionQueue failures;
  std::vector<Endpoint> stuck;
  while (stuck.size() < kFew + 16) {
    must(stuck.emplace_back(node.connect(dark, failures)).add(agent.handle.at(0), 1, Tag{}));
  }
  for (std::size_t failed = 0; failed < stuck.size();) {
    Endpoint healthy = node.connect(agent.address);
    ASSERT_EQ(add_one(node, healthy, agent.handle.at(0)), Errc::ok) << healthy.error()->message();
    ASSERT_TRUE(open_a_file());
    for (auto done = failures.wait(10ms); done; done = failures.wait(0ms), ++failed) {
      ASSERT_EQ(done->code, Errc::peer_failed);
    }
  }
}

TEST_F(OriginShortOfDescriptors, ClosesIdleConnectionsForANewOneHoweverFewThereAre) {
  const ScratchDirectory other_directory;
  const RunningAgent other(agent_with(kPlenty, other_directory), "/bin/sh");
  Endpoint idle = node.connect(other.address);
  ASSERT_EQ(add_one(node, idle, other.handle.at(0)), Errc::ok);
  std::vector<os::File> hoard;
  // Leftover dials are hung up within a second, and would make room by themselves.
  await("the fabric is up, and nothing else", [&] {
    const auto lanes = node.snapshot().endpoints.at(0).lanes;
    EXPECT_EQ(add_one(node, idle, other.handle.at(0)), Errc::ok);
    return std::ranges::count(lanes, LaneState::up, &LaneSnapshot::state) == 3 &&
           lanes.back().state == LaneState::idle;
  });
  while (hoard.emplace_back(open_a_file())) continue;

  Endpoint newcomer = node.connect(agent.address);
  const Errc outcome = add_one(node, newcomer, agent.handle.at(0));
  hoard.clear();
  EXPECT_EQ(outcome, Errc::ok);
  EXPECT_EQ(add_one(node, idle, other.handle.at(0)), Errc::ok);
}

/// Keeps so many silent connections open to each lane, and dials again when one is closed.
class Strangers {
 public:
  Strangers(const Address& to, std::size_t per_lane) {
    for (std::size_t at = 0; at < per_lane * to.lanes.size(); ++at) {
      sockets_.push_back(dial(to.lanes[at % to.lanes.size()].socket));
      watched_.push_back({.fd = sockets_.back().fd(), .events = POLLRDHUP, .revents = 0});
    }
    thread_ = std::jthread([this, to](const std::stop_token& stop) {
      while (!stop.stop_requested()) redial(to);
    });
  }

  void await_all_turned_away_once() const {
    await("strangers are turned away", [&] { return turned_away_ >= watched_.size(); });
  }

 private:
  static lanes::Socket dial(const SocketAddress& to) {
    lanes::Socket socket = must(lanes::Socket::dial(std::nullopt, to));
    socket.abort_on_close(true);
    return socket;
  }
  void redial(const Address& to) {
    ::poll(watched_.data(), watched_.size(), 10);
    for (std::size_t at = 0; at < watched_.size(); ++at) {
      if (watched_[at].revents == 0) continue;
      sockets_[at] = dial(to.lanes[at % to.lanes.size()].socket);
      watched_[at].fd = sockets_[at].fd();
      ++turned_away_;
    }
  }

  std::vector<lanes::Socket> sockets_;
  std::vector<pollfd> watched_;
  std::atomic<std::size_t> turned_away_{0};
  std::jthread thread_;
};

TEST_F(TargetShortOfDescriptors, ClosesNoMembersConnectionForStrangers) {
  // They have more than half of the agent's descriptors, and less than its cap.
  std::vector<Endpoint> members;
  const auto connections = [&] {
    std::ptrdiff_t count = 0;
    for (const EndpointSnapshot& endpoint : node.snapshot().endpoints) {
      count += std::ranges::count(std::span(endpoint.lanes).first(3), LaneState::up,
                                  &LaneSnapshot::state);
    }
    return count;
  };
  while (members.size() < 46) {
    Endpoint& member = members.emplace_back(node.connect(agent.address));
    await("its lanes are up", [&] {
      EXPECT_EQ(add_one(node, member, agent.handle.at(0)), Errc::ok);
      return connections() == 3 * std::ssize(members);
    });
  }
  Strangers(agent.address, 64).await_all_turned_away_once();
  EXPECT_EQ(connections(), 3 * std::ssize(members));
}

using FloodTimed = Limits<kPlenty, kFew>;

TEST_F(FloodTimed, SilentStrangersWhoFillTheBacklogKeepNoMemberOut) {
  // At 32 places a lane, and 100 ms for each, the queue would be nearly three seconds long.
  const Strangers strangers(agent.address, 950);
  strangers.await_all_turned_away_once();
  for (int count = 0; count < 3; ++count) {
    Endpoint newcomer = node.connect(agent.address);
    EXPECT_EQ(add_one(node, newcomer, agent.handle.at(0)), Errc::ok);
  }
}

}  // namespace
}  // namespace stile::test
