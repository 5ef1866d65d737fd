// What a node says to datagrams at its lanes' ports.
#include <poll.h>

#include <thread>

#include "lanes/datagram.hpp"
#include "lanes/datagram_socket.hpp"
#include "lanes/socket.hpp"
#include "lanes/system_address.hpp"
#include "support/descriptors.hpp"
#include "support/forked_child.hpp"
#include "support/pair.hpp"
#include "support/peer_process.hpp"

namespace stile::test {
namespace {

using lanes::Datagram;

constexpr std::uint16_t kPort = 7000;

class ANodesPort : public testing::Test {
 protected:
  static lanes::SignedDatagram question(std::uint64_t number, const ClusterKey& signer) {
    return lanes::sign({.kind = Datagram::Kind::question, .watch = number}, signer);
  }
  void send(ConstBytes bytes, unsigned lane = 0) {
    ASSERT_TRUE(socket.send(bytes, {node.address().lanes.at(lane).socket}));
  }
  [[nodiscard]] bool has_an_answer_within(std::chrono::milliseconds wait) const {
    pollfd readable{.fd = socket.fd(), .events = POLLIN, .revents = 0};
    return ::poll(&readable, 1, static_cast<int>(wait.count())) == 1;
  }
  Datagram next_answer() { return next_answer(key); }
  Datagram next_answer(const ClusterKey& signer) {
    EXPECT_TRUE(has_an_answer_within(kPatience));
    std::array<std::byte, 1000> bytes{};
    const std::size_t count = socket.receive(bytes).value().bytes;
    EXPECT_EQ(count, lanes::kDatagramBytes);
    return lanes::verify(ConstBytes(bytes).first(count), {{signer}}).value().datagram;
  }

  const ClusterKey key = ClusterKey::generate();
  Node node = must(Node::start({.key = key}));
  lanes::DatagramSocket socket = lanes::DatagramSocket::like(node.address().lanes[0].socket);
};

TEST_F(ANodesPort, AnswersASignedQuestionOnEveryLaneWithItsIncarnationAndNoMoreBytes) {
  for (unsigned lane = 0; lane < node.address().lanes.size(); ++lane) {
    send(question(lane + 1, key), lane);
    const Datagram answer = next_answer();
    EXPECT_EQ(answer.kind, Datagram::Kind::answer);
    EXPECT_EQ(answer.watch, lane + 1);
    EXPECT_EQ(answer.incarnation, node.address().incarnation);
  }
}

// A port answers in order, so the last question shows that the others have been read.
TEST_F(ANodesPort, SaysNothingToAnythingElse) {
  const lanes::SignedDatagram good = question(1, key);
  std::vector<std::byte> longer(good.begin(), good.end());
  longer.push_back({});
  send({});
  send(ConstBytes(good).first(good.size() - 1));
  send(longer);
  send(question(1, ClusterKey::generate()));
  send(question(1, {}));
  send(lanes::sign({.kind = Datagram::Kind::answer, .watch = 1}, key));
  for (std::size_t at = 0; at < good.size(); ++at) {
    lanes::SignedDatagram changed = good;
    changed.at(at) ^= std::byte{4};
    send(changed);
  }
  send(question(2, key));
  EXPECT_EQ(next_answer().watch, 2U);
}

// Lanes are read in order too.
TEST_F(ANodesPort, SaysNothingOnALaneThatHasAnInjectedFault) {
  for (const FaultAction action : {FaultAction::stall, FaultAction::drop, FaultAction::kill}) {
    must(node.inject({.action = action, .lane = 0}));
    send(question(1, key), 0);
    for (const std::uint64_t number : {2, 3}) {
      send(question(number, key), 1);
      EXPECT_EQ(next_answer().watch, number);
    }
    node.clear_faults();
  }
}

TEST_F(ANodesPort, AnswersByEachKeyThatItAcceptsAndByNoneThatItHasWithdrawn) {
  const ClusterKey next = ClusterKey::generate();
  must(node.set_keys(std::array{key, next}));
  for (const ClusterKey& each : {key, next}) {
    send(question(1, each));
    EXPECT_EQ(next_answer(each).watch, 1U);
  }
  must(node.set_keys(std::array{next}));
  send(question(2, key));
  send(question(3, next));
  EXPECT_EQ(next_answer(next).watch, 3U);
}

TEST_F(ANodesPort, AnswersOnceAnotherSocketHasLetGoOfIt) {
  Address lanes = private_lanes(1);
  lanes.lanes[0].socket.port = kPort;
  lanes::DatagramSocket other = lanes::DatagramSocket::bind(lanes.lanes[0].socket);
  ASSERT_TRUE(other);
  Config config = config_for(lanes);
  config.key = key;
  node = must(Node::start(config));
  other = {};
  await("it answers", [&] {
    send(question(1, key));
    return has_an_answer_within(10ms);
  });
}

TEST_F(ANodesPort, IsChosenAmongThoseThatAreFreeForDatagramsToo) {
  SocketAddress at = private_lanes(1).lanes[0].socket;
  at.port = kPort;
  const lanes::DatagramSocket other = lanes::DatagramSocket::bind(at);
  ASSERT_TRUE(other);
  at.port = 0;
  const std::string range = std::to_string(kPort) + "-" + std::to_string(kPort + 7);
  for (int round = 0; round < 100; ++round) {
    const Node next = must(Node::start({.lanes = {{.listen = at.to_string()}}, .ports = range}));
    ASSERT_NE(next.address().lanes[0].socket.port, kPort);
  }
}

TEST_F(ANodesPort, IsNotKeptByAForkedChild) {
  const SocketAddress at = node.address().lanes[0].socket;
  const ForkedChild child = ForkedChild::idle();
  EXPECT_TRUE(lanes::DatagramSocket::is_taken(at));
  node = must(Node::start({.lanes = {{.listen = "127.0.0.2:0"}}}));
  EXPECT_FALSE(lanes::DatagramSocket::is_taken(at));
}

using APortWithoutDescriptors = ANodesPort;

TEST_F(APortWithoutDescriptors, AnswersAndSaysThatDialsAreWaiting) {
  const SocketAddress at = node.address().lanes[0].socket;
  const os::File dial(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const lanes::SystemAddress to = lanes::to_system(at);
  const DescriptorLimit fewer_than_it_polls(3);
  ASSERT_EQ(::connect(dial.get(), &to.any, to.size), 0);
  await("it tells of a lag", [&] {
    send(question(1, key));
    return next_answer().lag_ms >= 10;
  });
}

/// Its kernel takes dials, and nothing but its answers to datagrams ever comes back.
class APeerThatOnlyAnswersDatagramsTimed : public testing::Test {
 protected:
  void answer(const std::stop_token& stop) const {
    while (!stop.stop_requested()) {
      pollfd readable{.fd = ear.fd(), .events = POLLIN, .revents = 0};
      ::poll(&readable, 1, 10);
      lanes::SignedDatagram bytes;
      const auto arrival = ear.receive(bytes);
      if (!arrival) continue;
      Datagram datagram = lanes::verify(bytes, {{key}}).value().datagram;
      datagram.kind = Datagram::Kind::answer;
      datagram.incarnation = 1;
      datagram.lag_ms = lag_ms;
      EXPECT_TRUE(ear.send(lanes::sign(datagram, key), arrival->way));
    }
  }

  const ClusterKey key = ClusterKey::generate();
  const SocketAddress at{private_lanes(1).lanes[0].socket.ip, kPort};
  const lanes::Socket listener = must(lanes::Socket::listen(at));
  const lanes::DatagramSocket ear = lanes::DatagramSocket::bind(at);
  std::atomic<std::uint64_t> lag_ms = 0;
  std::jthread answerer{[this](const std::stop_token& stop) { answer(stop); }};
  Node node = must(Node::start({.key = key}));
  Endpoint endpoint = node.connect(Address{{{at}}});
};

TEST_F(APeerThatOnlyAnswersDatagramsTimed, HasNoWorkingLane) {
  const auto began = Clock::now();
  must(endpoint.ping(Tag{}));
  EXPECT_EQ(next_completion(node.completions()).code, Errc::peer_failed);
  EXPECT_GE(Clock::now() - began, 2s);
  EXPECT_LT(Clock::now() - began, 2250ms);
}

TEST_F(APeerThatOnlyAnswersDatagramsTimed, IsWaitedForIfItSaysThatItIsBehind) {
  lag_ms = 500;
  must(endpoint.ping(Tag{}));
  EXPECT_FALSE(node.completions().wait(4s));
}

}  // namespace
}  // namespace stile::test
