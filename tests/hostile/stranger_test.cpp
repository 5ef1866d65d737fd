// Those who can reach a node's ports, and have read its traffic, but lack its key.
#include <poll.h>
#include <sys/socket.h>

#include "hostile/victim.hpp"
#include "lanes/socket.hpp"
#include "support/handshakes.hpp"

namespace stile::test {
namespace {

using namespace protocol;
using lanes::Handshake;
using testing::HasSubstr;

Handshake::Share any_share() {
  return checksummed(Handshake::Share{.key = lanes::KeyPair().public_key()});
}

class Stranger : public Victim {
 protected:
  /// What would change the bait, if it got through.
  [[nodiscard]] ByteQueue hello_and_put() const {
    ByteQueue frames;
    wire::append_frame(frames, wire::FrameType::hello, new_hello());
    append_bundle(frames, {Sequence::first, Sequence::first}, std::array{put()});
    return frames;
  }

  void expect_no_access(std::uint64_t refusals) {
    EXPECT_EQ(refused(), refusals);
    EXPECT_THAT(victim.snapshot().origins, testing::IsEmpty());
    EXPECT_EQ(changed_bytes(), 0U);
    expect_a_newcomer_is_served();
  }

  /// Has the honest node put a block to a listener that answers every connection with
  /// `greeting`. Gives the endpoint's error, and the most that one connection was told.
  std::pair<Error, std::size_t> dial_impostor(Bytes greeting) {
    const auto listener =
        lanes::Socket::listen(SocketAddress::parse("127.0.0.1:0").value()).value();
    auto endpoint = honest.connect({{{listener.local_address()}}});
    EXPECT_THAT(endpoint.put(block, inbox.handle().at(0), Tag{}), Succeeds());
    std::size_t most_bytes = 0;
    for (pollfd waiting{.fd = listener.fd(), .events = POLLIN}; !endpoint.error();) {
      if (::poll(&waiting, 1, 10) <= 0) continue;
      RawPeer dialler(os::File(::accept(listener.fd(), nullptr, nullptr)));
      dialler.send(greeting);
      most_bytes = std::max(most_bytes, dialler.receive_to_end().size());
    }
    return {*endpoint.error(), most_bytes};
  }
};

// The control: these are the very bytes that the other tests fail to get applied.
TEST_F(Stranger, WouldGetInWithTheKey) {
  RawPeer peer(port());
  ASSERT_TRUE(peer.shake_hands(key));
  peer.send_sealed(hello_and_put().bytes());
  ASSERT_TRUE(peer.receive_ack());
  EXPECT_EQ(changed_bytes(), 8U);
}

TEST_F(Stranger, GetsNowhereWithAnotherKeyOrNone) {
  ClusterKey almost = key;
  almost.bytes.back() ^= 1U;
  for (const ClusterKey& guess : {ClusterKey{}, ClusterKey::generate(), almost}) {
    RawPeer peer(port());
    EXPECT_FALSE(peer.shake_hands(guess));
    peer.send_sealed(hello_and_put().bytes());
    EXPECT_THAT(peer.receive_to_end(), testing::IsEmpty());
  }
  expect_no_access(3);
}

TEST_F(Stranger, CannotSkipTheHandshake) {
  RawPeer peer(port());
  peer.send_sealed(hello_and_put().bytes());
  EXPECT_LE(peer.receive_to_end().size(), sizeof(Handshake::Opening));
  expect_no_access(1);
}

TEST_F(Stranger, CannotReplayAMembersHandshake) {
  RawPeer member(port());
  ASSERT_TRUE(member.shake_hands(key));
  RawPeer eavesdropper(port());
  eavesdropper.send(member.recording());
  eavesdropper.send_sealed(hello_and_put().bytes());
  eavesdropper.finish_sending();
  eavesdropper.receive_to_end();
  expect_no_access(1);
}

TEST_F(Stranger, OfAnotherVersionIsToldOursAndTurnedAway) {
  LaneWatch watch = victim.watch_lanes();
  RawPeer peer(port());
  Handshake::Opening theirs{.magic = {}, .versions = {0, 0}};
  ASSERT_TRUE(peer.receive(std::as_writable_bytes(std::span(&theirs, 1))));
  EXPECT_EQ(theirs.versions.lowest, lanes::Versions().lowest);
  EXPECT_EQ(theirs.versions.highest, lanes::Versions().highest);
  peer.send(bytes_of(checksummed(Handshake::Opening{.versions = {998, 999}})));
  peer.send(bytes_of(Handshake::Response{}));
  peer.send_sealed(hello_and_put().bytes());
  EXPECT_THAT(peer.receive_to_end(), testing::IsEmpty());
  EXPECT_THAT(watch.wait(std::chrono::minutes(1)).changes.at(0).reason,
              HasSubstr("versions 998 to 999, and this node version 9"));
  expect_no_access(1);
}

TEST_F(Stranger, IsHungUpOnIfItStopsHalfWay) {
  RawPeer silent(port());
  RawPeer halting(port());
  halting.send(bytes_of(checksummed(Handshake::Opening{})));
  halting.send(bytes_of(any_share()));
  halting.send(bytes_of(Handshake::Response{}).first(sizeof(Handshake::Response) - 1));
  EXPECT_EQ(silent.receive_to_end().size(), sizeof(Handshake::Opening));
  EXPECT_EQ(halting.receive_to_end().size(), sizeof(Handshake::Opening) + sizeof(Handshake::Share));
  expect_no_access(2);
}

TEST_F(Stranger, PosingAsATargetIsSentNoOperation) {
  ByteQueue greeting;
  greeting.append(bytes_of(checksummed(Handshake::Opening{})));
  greeting.append(bytes_of(any_share()));
  greeting.append(
      bytes_of(checksummed(Handshake::Verdict{.recognition = lanes::Recognition::advertised})));
  wire::append_frame(greeting, wire::FrameType::welcome,
                     wire::Welcome{Incarnation{1}, SessionId{1}});
  const auto [error, most_bytes] = dial_impostor(greeting.bytes());
  EXPECT_EQ(error.code(), Errc::peer_failed);
  EXPECT_THAT(std::string(error.message()), HasSubstr("cluster key"));
  EXPECT_LE(most_bytes,
            sizeof(Handshake::Reply) + sizeof(lanes::RecordHeader) + wire::kHelloFrameBytes);
}

TEST_F(Stranger, OfAnotherVersionIsNamedInTheDiallersError) {
  const auto [error, most_bytes] =
      dial_impostor(bytes_of(checksummed(Handshake::Opening{.versions = {999, 999}})));
  EXPECT_THAT(std::string(error.message()), HasSubstr("version 999, and this node version 9"));
  EXPECT_EQ(most_bytes, sizeof(Handshake::Opening) + sizeof(Handshake::Share));
}

TEST_F(Stranger, APeerOfTheLastReleaseIsRefusedAndBothVersionsAreNamed) {
  const auto [error, most_bytes] =
      dial_impostor(bytes_of(checksummed(Handshake::Opening{.versions = {4, 8}})));
  EXPECT_THAT(std::string(error.message()), HasSubstr("versions 4 to 8, and this node version 9"));
  EXPECT_EQ(most_bytes, sizeof(Handshake::Opening) + sizeof(Handshake::Share));
}

// All that an acceptor of version 1 says is this and a nonce: less than an opening.
constexpr std::array<char, 24> kOfVersion1 = {'S', 'T', 'I', 'L', 'E', '\n', 1, 0};

TEST_F(Stranger, OfVersion1IsNamedInTheDiallersError) {
  const auto [error, most_bytes] = dial_impostor(bytes_of(kOfVersion1));
  EXPECT_THAT(std::string(error.message()), HasSubstr("version 1, and this node version 9"));
  EXPECT_LE(most_bytes, sizeof(Handshake::Opening) + sizeof(Handshake::Share));
}

TEST_F(Stranger, OfVersion1FindsANewerVersionWhereItLooksForOne) {
  RawPeer peer(port());
  std::array<char, 8> preamble{};
  ASSERT_TRUE(peer.receive(std::as_writable_bytes(std::span(preamble))));
  EXPECT_THAT(preamble, testing::ElementsAre('S', 'T', 'I', 'L', 'E', '\n', 2, 0));
}

// A node without a key uses zeros, so every stranger has this one.
TEST(KeyOfZeros, IsRefused) {
  EXPECT_THAT(Node::start({.key = ClusterKey{}}), FailsWith(Errc::invalid_argument, "zeros"));
}

}  // namespace
}  // namespace stile::test
