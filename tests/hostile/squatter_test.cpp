// Somebody else has one of the ports at which an origin expects its peer.
#include <poll.h>
#include <sys/socket.h>

#include <cstring>
#include <map>
#include <mutex>

#include "hostile/victim.hpp"
#include "lanes/handshake.hpp"
#include "node/directory.hpp"
#include "registry/etcd_server.hpp"
#include "support/checks.hpp"
#include "support/forwarder.hpp"
#include "support/peer_process.hpp"

namespace stile::test {
namespace {

using namespace protocol;

class Squatter : public Victim {
 protected:
  void TearDown() override {
    EXPECT_FALSE(was_sent_work);
    if (!forged) Victim::TearDown();  // Forgeries count as damage.
  }

  Errc outcome() { return honest.completions().wait(kPatience).value().code; }

  Errc put_marker(Endpoint& endpoint) { return put_marker(endpoint, bait.handle().at(0)); }
  Errc put_marker(Endpoint& endpoint, RemoteAddress at) {
    must(endpoint.put(bytes_of(kMarker), at, Tag{}));
    return outcome();
  }

  bool has_landed() {
    bait.revoke();
    return std::memcmp(bait_memory.data(), &kMarker, sizeof kMarker) == 0;
  }

  /// Changes the marker in the first chunk that has it, and mends that chunk's seal.
  Forwarder::Tamper forge_marker(bool outward) {
    return [this, outward](const Forwarder::Passage& passage) {
      auto* const marker = static_cast<std::byte*>(
          ::memmem(passage.bytes.data(), passage.bytes.size(), &kMarker, sizeof kMarker));
      if (passage.outward != outward || marker == nullptr || forged.exchange(true)) return;
      *marker = {};
      lanes::RecordHeader seal;
      for (MutableBytes rest = passage.bytes; rest.data() < marker;
           rest = rest.subspan(sizeof seal + seal.chunk_bytes)) {
        std::memcpy(&seal, rest.data(), sizeof seal);
        std::uint64_t number = 0;
        while (seal.check != seal.own_check(number)) ++number;
        seal = lanes::Signet().seal(rest.subspan(sizeof seal, seal.chunk_bytes), number);
        std::memcpy(rest.data(), &seal, sizeof seal);
      }
    };
  }

  /// A member at `old_port` that says it is whoever the origin expects, and has applied everything.
  std::jthread pose() {
    return std::jthread([this](const std::stop_token& stop) {
      lanes::ClaimedNames claimed;
      claimed.add(lanes::digest_of(kKeyInEtcd));
      const lanes::Credentials member{.key = key, .claimed = &claimed};
      const Incarnation own{lanes::fingerprint(member.pair->public_key())};
      for (pollfd waiting{.fd = old_port.fd(), .events = POLLIN}; !stop.stop_requested();) {
        if (::poll(&waiting, 1, 10) <= 0) continue;
        RawPeer origin(os::File(::accept(old_port.fd(), nullptr, nullptr)));
        if (origin.shake_hands(lanes::Handshake::Role::acceptor, member)) lie_to(origin, own);
      }
    });
  }

  static constexpr std::uint64_t kMarker = 0x1122'3344'5566'7788;
  static constexpr auto kKeyInEtcd = "/stile/decode";
  std::atomic<bool> forged{false};
  std::atomic<bool> was_sent_work{false};  ///< The impostor was, and so has a key.
  const lanes::Socket old_port =
      must(lanes::Socket::listen(must(SocketAddress::parse("127.0.0.1:0"))));

 private:
  void lie_to(RawPeer& origin, Incarnation own) {
    const auto body = origin.receive_frame(wire::FrameType::hello);
    if (!body) return;
    const auto hello = wire::exactly<wire::Hello>(*body).value();
    ByteQueue frames;
    wire::append_frame(
        frames, wire::FrameType::welcome,
        wire::Welcome{hello.incarnation == Incarnation::unknown ? own : hello.incarnation,
                      std::max(hello.session, SessionId{1})});
    origin.send(frames.bytes());
    while (const auto bundle = origin.receive_frame(wire::FrameType::bundle)) {
      was_sent_work = true;
      const auto head =
          wire::exactly<wire::Bundle>(ConstBytes(*bundle).first(sizeof(wire::Bundle)));
      frames = {};
      wire::append_frame(frames, wire::FrameType::ack,
                         wire::Ack{.floor = head.value().first + 1, .rejected = Sequence::none});
      origin.send(frames.bytes());
    }
  }
};

TEST_F(Squatter, AMemberThatRepeatsAHelloDoesNotJoinItsSession) {
  constexpr std::size_t kHelloAt =
      sizeof(lanes::Handshake::Reply) + sizeof(lanes::RecordHeader) + sizeof(wire::Header);
  std::mutex mutex;
  std::map<std::uint64_t, std::vector<std::byte>> said;  // By connection.
  const Forwarder squatter(port(), [&](const Forwarder::Passage& passage) {
    const std::lock_guard lock(mutex);
    if (passage.outward)
      std::ranges::copy(passage.bytes, std::back_inserter(said[passage.connection]));
  });
  Endpoint endpoint = honest.connect({{{squatter.front()}}});
  must(endpoint.ping(Tag{}));
  ASSERT_EQ(outcome(), Errc::ok);

  wire::Hello hello;
  for (const std::lock_guard lock(mutex); const auto& each : said) {
    const std::vector<std::byte>& bytes = each.second;
    if (bytes.size() >= kHelloAt + sizeof hello)
      std::memcpy(&hello, &bytes[kHelloAt], sizeof hello);
  }
  ASSERT_EQ(hello.start, Sequence::first);
  hello.lane = LaneId{8};
  hello.incarnation = Incarnation::unknown;
  hello.session = SessionId::unknown;
  RawPeer member(port());
  ASSERT_TRUE(member.shake_hands(key) && member.say_hello(hello));
  // It takes up the number of the origin's next operation.
  const wire::Descriptor nothing{
      .opcode = wire::Opcode::get, .barrier_distance = 1, .key = node::Directory::kKey};
  ByteQueue frames;
  append_bundle(frames, {hello.start + 1, hello.start}, std::array{nothing});
  member.send(frames.bytes());
  ASSERT_TRUE(member.receive_frame(wire::FrameType::reply));

  EXPECT_EQ(put_marker(endpoint), Errc::ok);
  EXPECT_TRUE(has_landed());
}

TEST_F(Squatter, APutThatARelayChangesIsSentAgain) {
  const Forwarder relay(port(), forge_marker(true));
  Endpoint endpoint = honest.connect({{{relay.front()}}});
  EXPECT_EQ(put_marker(endpoint), Errc::ok);
  EXPECT_TRUE(forged && has_landed());
}

TEST_F(Squatter, AnAnswerThatARelayChangesIsAskedForAgain) {
  const Forwarder relay(port(), forge_marker(false));
  Endpoint endpoint = honest.connect({{{relay.front()}}});
  ASSERT_EQ(put_marker(endpoint), Errc::ok);
  std::uint64_t value = 0;
  must(endpoint.get(std::as_writable_bytes(std::span(&value, 1)), bait.handle().at(0), Tag{}));
  EXPECT_EQ(outcome(), Errc::ok);
  EXPECT_TRUE(forged);
  EXPECT_EQ(value, kMarker);
}

TEST_F(Squatter, AMemberCannotPassForAPeerThatTheEndpointHasMet) {
  std::jthread impostor;
  Endpoint endpoint = honest.connect({{{port()}, {old_port.local_address(), true}}});
  must(endpoint.ping(Tag{}));
  ASSERT_EQ(outcome(), Errc::ok);

  must(victim.inject({.action = FaultAction::stall}));
  must(victim.inject({.action = FaultAction::kill}));
  impostor = pose();
  EXPECT_THAT(put_marker(endpoint), testing::AnyOf(Errc::peer_failed, Errc::peer_restarted));
}

TEST_F(Squatter, NorForOneThatANewEndpointHasFoundByName) {
  const EtcdServer etcd;
  const Registry registry = must(Registry::open(etcd.config()));
  Config config{.key = key};
  config.lanes = {{.listen = "127.0.0.1:0"},
                  {.listen = "127.0.0.1:0", .advertise = old_port.local_address().to_string()}};
  Node named = must(Node::start(config));
  const NameClaim claim = must(registry.claim(named, "decode"));
  std::jthread impostor;
  Endpoint endpoint = must(registry.connect(honest, "decode"));

  must(named.inject({.action = FaultAction::stall}));
  impostor = pose();
  EXPECT_THAT(put_marker(endpoint, {bait.handle().key}),
              testing::AnyOf(Errc::peer_failed, Errc::peer_restarted));
}

TEST_F(Squatter, NorToAnEndpointThatIsMadeLikeThatOne) {
  const EtcdServer etcd;
  const Registry registry = must(Registry::open(etcd.config()));
  Config config{.key = key};
  config.lanes = {{.listen = "127.0.0.1:0"},
                  {.listen = "127.0.0.1:0", .advertise = old_port.local_address().to_string()}};
  Node named = must(Node::start(config));
  const NameClaim claim = must(registry.claim(named, "decode"));
  const Endpoint first = must(registry.connect(honest, "decode"));

  must(named.inject({.action = FaultAction::stall}));
  const std::jthread impostor = pose();
  Endpoint like = honest.connect_like(first, honest.completions());
  EXPECT_THAT(put_marker(like, {bait.handle().key}),
              testing::AnyOf(Errc::peer_failed, Errc::peer_restarted));
}

TEST_F(Squatter, AMemberThatAnswersFirstIsSentNoWorkEvenByTypedTextOrAfterAReset) {
  const std::jthread impostor = pose();
  Endpoint endpoint = honest.connect({{{port()}, {old_port.local_address()}}});
  for (int round = 0; round < 2; ++round) {
    must(victim.inject({.action = FaultAction::stall, .duration = 100ms}));
    if (round > 0) must(endpoint.reset());
    ASSERT_EQ(put_marker(endpoint), Errc::ok);
  }
  EXPECT_TRUE(has_landed());
}

TEST_F(Squatter, NorOnceThePeerIsLost) {
  const std::jthread impostor = pose();
  must(victim.inject({.action = FaultAction::stall}));
  Endpoint endpoint = honest.connect({{{port()}, {old_port.local_address()}}});
  EXPECT_EQ(put_marker(endpoint), Errc::bad_key);
  EXPECT_FALSE(has_landed());
}

TEST_F(Squatter, NorIsItAskedForWhatThePeerHasPublished) {
  const std::jthread impostor = pose();
  must(victim.publish("who", "victim"));
  must(victim.inject({.action = FaultAction::stall, .duration = 100ms}));
  const Address address{{{old_port.local_address()}, {port()}}, victim.incarnation()};
  EXPECT_EQ(must(honest.lookup(address, "who")), "victim");
}

// This process is the impostor.
TEST_F(Squatter, NorDoesItComeBetweenTwoOtherProcesses) {
  PeerProcess sender({.size_bytes = kKiB, .key = key});
  PeerProcess peer({.size_bytes = kKiB, .key = key});
  peer.publish_memory();
  const std::jthread impostor = pose();
  const Address typed{{{old_port.local_address()}, peer.address().lanes[0]}};
  const auto delay_the_peer = [&] {
    peer.inject({.action = FaultAction::stall, .duration = 100ms});
  };

  delay_the_peer();
  const RegionHandle memory = sender.look_up_memory({typed.lanes, peer.address().incarnation});
  for (const std::uint64_t round : {1, 2}) {
    delay_the_peer();
    if (round > 1) sender.reset_endpoint();
    sender.word(0) = kMarker + round;
    sender.hand_off(typed, sizeof kMarker, memory.at(8), memory.at(0));
    ASSERT_EQ(sender.finish_handoff(), Errc::ok);
    EXPECT_EQ(peer.counter(0), round);
    EXPECT_EQ(peer.word(8), kMarker + round);
  }
}

}  // namespace
}  // namespace stile::test
