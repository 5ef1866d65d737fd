// Work that leaves with a first hello, ahead of the verdict and the welcome.
#include <poll.h>
#include <sys/socket.h>

#include <atomic>
#include <bit>
#include <mutex>

#include "hostile/victim.hpp"
#include "support/checks.hpp"
#include "support/forwarder.hpp"

namespace stile::test {
namespace {

using namespace protocol;
using lanes::Handshake;

class FirstContact : public Victim {
 protected:
  /// As an origin has it once it is bound by that connection's proof.
  struct Contact {
    RawPeer peer;
    wire::Hello hello = new_hello();
  };

  Contact contact() {
    Contact made{RawPeer(port())};
    Handshake handshake(Handshake::Role::dialler, member);
    handshake.offer_early_proof();
    EXPECT_TRUE(made.peer.shake_hands(handshake));
    made.hello.incarnation = Incarnation{victim.address().incarnation};
    made.hello.session = made.peer.preview().value().session;
    return made;
  }

  RawPeer connection(const wire::Hello& hello) {
    RawPeer peer(port(raw(hello.lane)));
    EXPECT_TRUE(peer.shake_hands(Handshake::Role::dialler, member) && peer.say_hello(hello));
    return peer;
  }

  void append_add(ByteQueue& frames) const {
    const wire::Descriptor add{.opcode = wire::Opcode::atomic,
                               .atomic = AtomicOp::add,
                               .length = sizeof(std::uint64_t),
                               .key = bait.handle().key};
    append_bundle(frames, {Sequence::first, Sequence::first}, std::array{add});
  }

  /// True if the add is acknowledged.
  bool greet_with_an_add(Contact& contact) const {
    ByteQueue frames;
    wire::append_frame(frames, wire::FrameType::hello, contact.hello);
    append_add(frames);
    contact.peer.send(frames.bytes());
    return contact.peer.receive_ack().has_value();
  }

  [[nodiscard]] std::uint64_t counter() {
    return std::atomic_ref(*reinterpret_cast<std::uint64_t*>(bait_memory.data())).load();
  }

  /// One lane alone would wait for the verdict, to learn the others.
  Endpoint connect(const SocketAddress& socket) { return honest.connect({{{socket}, {socket}}}); }

  Errc add_by(const SocketAddress& socket) {
    Endpoint endpoint = connect(socket);
    must(endpoint.add(bait.handle().at(0), 1, Tag{}));
    return honest.completions().wait(kPatience).value().code;
  }

  const lanes::Credentials member{.key = key};
};

TEST_F(FirstContact, LandsItsWorkBeforeTheVerdictAndOnceIfThatIsLost) {
  std::atomic<bool> had_landed{false};
  const Forwarder relay(port(), [&](const Forwarder::Passage& passage) {
    const bool is_withheld = !passage.outward && passage.connection == 0 &&
                             passage.offset >= sizeof(Handshake::Challenge);
    if (!is_withheld) return;
    passage.instead.emplace();
    had_landed = had_landed || must(bait.wait_until(0, 1, std::chrono::seconds(1)));
  });
  EXPECT_EQ(add_by(relay.front()), Errc::ok);
  EXPECT_TRUE(had_landed);
  EXPECT_EQ(counter(), 1U);
}

TEST_F(FirstContact, DoesNothingWhenItIsReplayed) {
  std::mutex mutex;
  std::vector<std::byte> overheard;
  const Forwarder relay(port(), [&](const Forwarder::Passage& passage) {
    const std::lock_guard lock(mutex);
    if (passage.outward && passage.connection == 0)
      std::ranges::copy(passage.bytes, std::back_inserter(overheard));
  });
  ASSERT_EQ(add_by(relay.front()), Errc::ok);
  const std::lock_guard lock(mutex);
  RawPeer replayer(port());
  replayer.send(overheard);
  replayer.receive_to_end();
  await("a refusal", [&] { return refused() == 1; });
  EXPECT_EQ(counter(), 1U);
  EXPECT_EQ(victim.snapshot().origins.size(), 1U);
}

class AlteredFirstContact : public FirstContact {
 protected:
  void TearDown() override {}  // It counts as damage.
};

TEST_F(AlteredFirstContact, IsNotAppliedAndIsSentAgain) {
  constexpr std::size_t kOperandAt = sizeof(Handshake::Reply) + sizeof(lanes::RecordHeader) +
                                     wire::kHelloFrameBytes + sizeof(wire::Header) +
                                     sizeof(wire::Bundle) + sizeof(wire::Descriptor);
  const Forwarder relay(port(), [](const Forwarder::Passage& passage) {
    if (passage.outward && passage.offset <= kOperandAt && passage.connection == 0 &&
        kOperandAt < passage.offset + passage.bytes.size())
      passage.bytes[kOperandAt - passage.offset] ^= std::byte{2};
  });
  EXPECT_EQ(add_by(relay.front()), Errc::ok);
  EXPECT_EQ(counter(), 1U);
}

TEST_F(FirstContact, TellsAMemberOnThePeersPortNothingButItsResponse) {
  const auto squatted = must(lanes::Socket::listen(must(SocketAddress::parse("127.0.0.1:0"))));
  Endpoint endpoint = connect(squatted.local_address());
  must(endpoint.add(bait.handle().at(0), 1, Tag{}));
  pollfd waiting{.fd = squatted.fd(), .events = POLLIN, .revents = 0};
  ASSERT_EQ(::poll(&waiting, 1, 60'000), 1);
  RawPeer origin(os::File(::accept(squatted.fd(), nullptr, nullptr)));
  Handshake handshake(Handshake::Role::acceptor, member);
  handshake.offer_early_proof(std::bit_cast<lanes::Preview>(wire::Preview{SessionId{1}}));
  ASSERT_TRUE(origin.shake_hands(handshake));
  ASSERT_NE(handshake.terms().features & lanes::kEarlyProof, 0U);
  EXPECT_FALSE(origin.receive_frame(wire::FrameType::bundle));
}

TEST_F(FirstContact, ThatAnotherLaneHasOvertakenAppliesNothingAgain) {
  Contact late = contact();
  wire::Hello hello = late.hello;
  hello.lane = LaneId{1};
  RawPeer other = connection(hello);
  ByteQueue frames;
  append_add(frames);
  other.send(frames.bytes());
  ASSERT_TRUE(other.receive_ack());
  EXPECT_TRUE(greet_with_an_add(late));
  EXPECT_EQ(counter(), 1U);
}

TEST_F(FirstContact, ThatAResetHasOvertakenAppliesNothing) {
  Contact late = contact();
  const RawPeer reset = connection({.endpoint = late.hello.endpoint,
                                    .start = Sequence{2},
                                    .era = Era{2},
                                    .generation = Generation{2}});
  EXPECT_FALSE(greet_with_an_add(late));
  EXPECT_EQ(counter(), 0U);
}

TEST_F(FirstContact, ThatItsNodesDebtHasOvertakenAppliesNothing) {
  Contact late = contact();
  wire::Hello sibling = new_hello();
  sibling.debts = sibling.cutoff = 1;
  const RawPeer paid = connection(sibling);
  EXPECT_FALSE(greet_with_an_add(late));
  EXPECT_EQ(counter(), 0U);
}

// Handlers and snapshots tell origins apart by that.
TEST_F(FirstContact, ThatNamesAnothersSessionGetsAnIdOfItsOwn) {
  Contact first = contact();
  Contact second = contact();
  second.hello.session = first.hello.session;
  ASSERT_TRUE(greet_with_an_add(first) && greet_with_an_add(second));
  const auto origins = victim.snapshot().origins;
  EXPECT_NE(origins.at(0).id, origins.at(1).id);
}

}  // namespace
}  // namespace stile::test
