// The bounds of docs/security.md: each test drives a real node as far as it will go, and prints how
// far that was. The attacker shares the node's process, and has its bytes ready before it measures.
#include <poll.h>
#include <sys/socket.h>

#include <deque>
#include <iostream>

#include "hostile/victim.hpp"
#include "lanes/socket.hpp"
#include "support/checks.hpp"
#include "support/descriptors.hpp"

namespace stile::test {
namespace {

using namespace protocol;
using wire::Opcode;

template <typename Number>
std::int64_t measured(std::string_view what, Number figure) {
  std::cout << "measured: " << what << ": " << figure << '\n';
  return static_cast<std::int64_t>(figure);
}

constexpr std::int64_t operator""_KiB(unsigned long long count) {
  return static_cast<std::int64_t>(count << 10U);
}
constexpr std::int64_t operator""_MiB(unsigned long long count) {
  return static_cast<std::int64_t>(count << 20U);
}

std::int64_t milliseconds_since(Clock::time_point then) {
  return (Clock::now() - then) / 1ms;
}

/// A sanitizer's shadow is resident too, so there only the heap can be judged.
std::int64_t memory_bytes() {
  return heap_is_a_sanitizers() ? heap_bytes() : resident_bytes();
}

struct AllDescriptors {
  AllDescriptors() { allow_all_descriptors(); }
};

class Bound : private AllDescriptors, public Victim {
 protected:
  static constexpr Sequence kFirst = Sequence::first;
  static constexpr std::uint64_t kWindow = wire::kWindowOperations;

  [[nodiscard]] wire::Descriptor fetch(std::uint16_t barrier_distance = 0) const {
    return {Opcode::fetch, AtomicOp::add, barrier_distance, 8, bait.handle().key};
  }

  static void append_run(ByteQueue& frames, const wire::Descriptor& operation, Sequence first,
                         std::size_t count, Sequence confirmed = kFirst) {
    for (std::size_t done = 0; done < count; done += 16) {
      const std::vector operations(std::min<std::size_t>(16, count - done), operation);
      append_bundle(frames, {first + done, confirmed}, operations, false);
    }
  }

  /// Puts that wait for operation 1.
  [[nodiscard]] ByteQueue hoard(std::uint32_t length, std::size_t bytes) const {
    ByteQueue frames;
    append_run(frames, put(length), kFirst + 1, std::min(bytes / length, kWindow - 1));
    return frames;
  }

  /// Two windows of fetches. One is out of order, which keeps those behind it from being dropped.
  [[nodiscard]] ByteQueue most_fetches() const {
    const Sequence last = kFirst + (kWindow - 1);
    ByteQueue frames;
    append_run(frames, fetch(UINT16_MAX), last, 1);
    append_run(frames, fetch(), kFirst, kWindow - 1);
    append_run(frames, fetch(), last + 1, kWindow - 1, last);
    return frames;
  }

  /// Every other operation of a window, each asking to be acknowledged.
  void append_gaps(ByteQueue& frames, const wire::Descriptor& each, Sequence floor) const {
    for (wire::Descriptor operation = each; operation.barrier_distance < UINT16_MAX - 3;) {
      operation.barrier_distance += 2;
      append_bundle(frames, {floor + operation.barrier_distance, floor}, std::array{operation});
    }
  }

  /// Returns once the victim has dealt with them. False if it hung up.
  static bool deliver(RawPeer& peer, const ByteQueue& frames) {
    ByteQueue probe;
    wire::append_frame(probe, wire::FrameType::probe, wire::Probe{kFirst});
    // In parts, or the attacker's own heap would grow.
    for (stile::Bytes rest = frames.bytes(); !rest.empty();) {
      const stile::Bytes part = rest.first(std::min<std::size_t>(rest.size(), 96_KiB));
      peer.send(part);
      rest = rest.subspan(part.size());
    }
    peer.send(probe.bytes());
    while (const auto ack = peer.receive_ack()) {
      if (ack->answers_probe != 0) return true;
    }
    return false;
  }

  [[nodiscard]] std::uint64_t total(std::uint64_t OriginSnapshot::*figure) const {
    std::uint64_t sum = 0;
    for (const OriginSnapshot& origin : victim.snapshot().origins) sum += origin.*figure;
    return sum;
  }

  void await_connections(std::uint64_t count) const {
    await("connections to end", [&] { return total(&OriginSnapshot::connections) == count; });
  }

  /// One that has never met the victim, from `host`.
  RawPeer& member(std::uint16_t name, const char* host = "127.0.0.1") {
    RawPeer& peer = peers.emplace_back();
    peer.connect(port(), must(SocketAddress::parse(std::string(host) + ":0")));
    EXPECT_TRUE(peer.shake_hands(key, {{{SocketAddress{.port = name}}}}) && peer.say_hello());
    return peer;
  }

  std::deque<RawPeer> peers;
};

using BoundTimed = Bound;

TEST_F(BoundTimed, NobodyHasMoreThanThreeSecondsToSayHelloHoweverItDribbles) {
  const auto began = Clock::now();
  RawPeer silent(port());
  RawPeer dribbling(port());
  RawPeer admitted(port());
  ASSERT_TRUE(admitted.shake_hands(key));
  const lanes::Credentials credentials{.key = key};
  const lanes::Handshake handshake(lanes::Handshake::Role::dialler, credentials);
  for (std::size_t sent = 0; !dribbling.was_hung_up_on(); std::this_thread::sleep_for(1ms)) {
    if (Clock::now() - began > sent * 100ms) dribbling.send(handshake.output().subspan(sent++, 1));
    ASSERT_LT(sent, handshake.output().size());
  }
  silent.receive_to_end();
  admitted.receive_to_end();
  EXPECT_THAT(measured("ms to hang up", milliseconds_since(began)),
              testing::AllOf(testing::Ge(3000), testing::Lt(3300)));
}

TEST_F(Bound, ALaneHasPlacesFor4096Strangers) {
  const Node node = must(Node::start({.lanes = {{.listen = "127.0.0.1:0"}}, .io_threads = 1}));
  peers.resize(4500);
  const std::ptrdiff_t descriptors = open_descriptors();
  const std::int64_t heap = heap_bytes();
  std::ptrdiff_t most = 0;
  for (std::size_t count = 0; RawPeer & stranger : peers) {
    stranger.connect(node.address().lanes[0].socket);
    std::byte accepted{};
    ASSERT_TRUE(stranger.receive({&accepted, 1}));
    if (++count >= 4095 && count % 64 == 63)
      most = std::max(most, open_descriptors() - descriptors);
  }
  EXPECT_LE(measured("strangers", most), 4096);
  EXPECT_LE(measured("bytes for each", (heap_bytes() - heap) / most), 3_KiB);
}

TEST_F(Bound, AFramesBodyHas65600Bytes) {
  const auto bundle_of = [&](std::size_t body_bytes) {
    std::vector<wire::Descriptor> puts;
    for (std::size_t left = body_bytes - sizeof(wire::Bundle); left > 0;) {
      left -= sizeof(wire::Descriptor);
      left -=
          puts.emplace_back(put(std::min<std::uint32_t>(static_cast<std::uint32_t>(left), 2000)))
              .length;
    }
    ByteQueue frame;
    append_bundle(frame, {kFirst, kFirst}, puts);
    return frame;
  };
  EXPECT_TRUE(deliver(member(1), bundle_of(65'600)));
  EXPECT_FALSE(deliver(member(1), bundle_of(65'601)));
}

TEST_F(Bound, AnOriginLeaves65536OperationsUnconfirmed) {
  ByteQueue window;
  append_run(window, put(0), kFirst, 65'536);
  ByteQueue one_more;
  append_run(one_more, put(0), kFirst + 65'536, 1);
  RawPeer& peer = member(1);
  EXPECT_TRUE(deliver(peer, window));
  EXPECT_FALSE(deliver(peer, one_more));
}

class BoundOnHeld : public Bound, public testing::WithParamInterface<std::uint32_t> {};

TEST_P(BoundOnHeld, AnEndpointHas48MiB) {
  const ByteQueue frames = hoard(GetParam(), 64_MiB);
  RawPeer& peer = member(1);
  const std::int64_t before = memory_bytes();
  peer.send_until_stuck(frames.bytes());
  // The rest is the threads' buffers, the connection's, and a huge page that has been begun.
  EXPECT_LE(measured("bytes", memory_bytes() - before), 48_MiB + 5_MiB);
}

INSTANTIATE_TEST_SUITE_P(Puts, BoundOnHeld, testing::Values(600, 4096, 40'000, 58'000, 65'536));

TEST_F(Bound, WhatIsHeldHas128MiBAPeerAnd192AHostAnd256ANode) {
  const ByteQueue frames = hoard(64_KiB, 48_MiB);
  const std::int64_t before = memory_bytes();
  const auto expect_at_most = [&](std::string_view whose, std::int64_t bytes) {
    EXPECT_LE(total(&OriginSnapshot::held_operations) * 64_KiB, bytes) << whose;
    EXPECT_LE(measured(whose, memory_bytes() - before), bytes + 16_MiB);
  };
  for (int count = 0; count < 3; ++count) member(1).send_until_stuck(frames.bytes());
  expect_at_most("a peer's bytes", 128_MiB);
  for (std::uint16_t name = 2; name < 5; ++name) member(name).send_until_stuck(frames.bytes());
  expect_at_most("a host's bytes", 192_MiB);
  for (std::uint16_t name = 5; const char* host : {"127.0.0.2", "127.0.0.3", "127.0.0.4"}) {
    member(name++, host).send_until_stuck(frames.bytes());
  }
  expect_at_most("all bytes", 256_MiB);
}

TEST_F(BoundTimed, PagesInWhichWholePiecesWereHeldGoBackInTwoSeconds) {
  const ByteQueue frames = hoard(64_KiB, 40_MiB);
  const std::int64_t before = memory_bytes();
  ASSERT_TRUE(deliver(member(1), frames));
  peers.clear();
  const auto left = Clock::now();
  await("the pages to go back", [&] { return memory_bytes() - before < 8_MiB; });
  EXPECT_LT(measured("ms", milliseconds_since(left)), 2300);
}

TEST_F(BoundTimed, OneThatStandsStillIsHungUpOnIn20SecondsAndOneThatLeftIsFreedInAMinute) {
  // Or the attacker's own large buffers would teach glibc to keep 64 MiB at the top of each heap.
  ::mallopt(M_TRIM_THRESHOLD, 128_KiB);
  const ByteQueue frames = hoard(16_KiB, 32_MiB);
  const std::int64_t before = memory_bytes();
  ASSERT_TRUE(deliver(member(1), frames));
  peers.clear();
  const auto began = Clock::now();

  RawPeer& stuck = member(1);
  ASSERT_TRUE(deliver(stuck, hoard(8, 8)));
  stuck.receive_to_end();
  EXPECT_THAT(measured("ms to hang up", milliseconds_since(began)),
              testing::AllOf(testing::Ge(10'000), testing::Lt(20'300)));
  measured("bytes before it is freed", memory_bytes() - before);
  await("it to be freed", [&] { return victim.snapshot().origins.size() == 1; });
  await("the heap to be trimmed", [&] { return memory_bytes() - before < 8_MiB; });
  EXPECT_THAT(measured("ms to free", milliseconds_since(began)),
              testing::AllOf(testing::Ge(40'000), testing::Lt(60'000)));
}

TEST_F(Bound, AnEndpointHas131072FetchedValuesKept) {
  ASSERT_TRUE(deliver(member(1), most_fetches()));
  EXPECT_THAT(measured("values", total(&OriginSnapshot::kept_results)),
              testing::AllOf(testing::Gt(131'000), testing::Le(131'072)));
}

TEST_F(Bound, AnEndpointHasTwoConnectionsForEachOf16LanesAnd15Streams) {
  wire::Hello hello = new_hello();
  for (int round = 0; round < 3; ++round) {
    for (std::uint8_t number = 0; number < 40; ++number) {
      hello.lane = LaneId{number < 20 ? number : std::uint8_t{0}};
      hello.stream = number <= 20 ? 0 : number - 20;
      RawPeer& peer = peers.emplace_back(port());
      ASSERT_TRUE(peer.shake_hands(key));
      std::ignore = peer.say_hello(hello);
    }
    hello.keep = std::exchange(hello.generation, successor(hello.generation));
  }
  await_connections(2 * 16 + 15);
}

TEST_F(Bound, AConnectionWhoseGetsAreNotReadHasAQuarterOfAMebibyteOfAnswers) {
  for (const std::uint32_t length : {65'536, 0}) {
    ByteQueue gets;
    std::vector together(2700, wire::Descriptor{Opcode::get, {}, 0, length, bait.handle().key});
    for (std::uint16_t at = 0; at < together.size(); ++at) together[at].barrier_distance = at;
    while (gets.size() < 24_MiB) append_bundle(gets, {kFirst, kFirst}, together);
    RawPeer& peer = member(1);
    const std::int64_t before = heap_bytes();
    peer.send_until_stuck(gets.bytes());
    EXPECT_LE(measured("bytes", heap_bytes() - before), length == 0 ? 3_MiB : 3_MiB / 2);
  }
}

TEST_F(Bound, AConnectionWhoseFetchesAreNotReadHasOneBatchMore) {
  const ByteQueue frames = most_fetches();
  wire::Hello hello = new_hello();
  RawPeer first(port());
  ASSERT_TRUE(first.shake_hands(key) && first.say_hello(hello) && deliver(first, frames));
  ByteQueue probe;
  wire::append_frame(probe, wire::FrameType::probe, wire::Probe{kFirst});
  const std::int64_t before = heap_bytes();
  for (hello.stream = 1; hello.stream <= 15; ++hello.stream) {
    RawPeer& peer = peers.emplace_back(port());
    ASSERT_TRUE(peer.shake_hands(key) && peer.say_hello(hello));
    peer.send(probe.bytes());
    await("the batch", [&] { return peer.has_unread_bytes(); });
  }
  EXPECT_LE(measured("bytes for each", (heap_bytes() - before) / 15), 4_MiB + 64_KiB);
}

TEST_F(Bound, AConnectionThatStopsInMidChunkHas50KiB) {
  constexpr std::int64_t kConnections = 100;
  for (int count = 0; count < kConnections; ++count) member(1);
  ByteQueue frames;
  append_run(frames, put(64_KiB), kFirst, 1);
  const std::int64_t before = heap_bytes();
  std::int64_t most = 0;
  for (RawPeer& peer : peers) peer.send_all_but_a_byte(frames.bytes().first(48_KiB));
  for (int look = 0; look < 100; ++look, std::this_thread::sleep_for(1ms)) {
    most = std::max(most, heap_bytes() - before);
  }
  EXPECT_LE(measured("bytes for each", most / kConnections), 50_KiB + 4_KiB);
}

TEST_F(Bound, AnEndpointThatHasGoneKeeps6MiB) {
  ByteQueue frames = most_fetches();
  append_gaps(frames, put(0), kFirst + (2 * kWindow - 1));
  const std::int64_t before = heap_bytes();
  ASSERT_TRUE(deliver(member(1), frames));
  peers.clear();
  await_connections(0);
  EXPECT_LE(measured("bytes", heap_bytes() - before), 6_MiB + 128_KiB);
}

TEST_F(Bound, AllThatHaveGoneKeep512MiB) {
  ByteQueue frames;
  append_gaps(frames, put(0), kFirst);
  const std::int64_t before = heap_bytes();
  std::int64_t most = 0;
  // A sanitizer would take minutes to get there.
  for (int count = heap_is_a_sanitizers() ? 4 : 200; count > 0; --count) {
    ASSERT_TRUE(deliver(member(1), frames));
    peers.clear();
    await_connections(0);
    most = std::max(most, heap_bytes() - before);
  }
  // Those that leave while the sweeper is on its way come on top.
  EXPECT_LE(measured("bytes", most), 512_MiB + 16_MiB);
}

TEST_F(BoundTimed, NoLockOrPinIsHeldForLongWhileAWindowIsReleased) {
  Clock::duration longest{};
  const auto time = [&](auto call) {
    const auto began = Clock::now();
    call();
    longest = std::max(longest, Clock::now() - began);
  };
  ByteQueue missing;
  append_run(missing, put(0), kFirst, 1);
  for (const std::uint32_t length : {8, 65'536}) {
    bait = must(victim.register_region(bait_memory));
    RawPeer& peer = member(1);
    ASSERT_TRUE(deliver(peer, hoard(length, 40_MiB)));
    const std::uint64_t half = total(&OriginSnapshot::held_operations) / 2;
    peer.send(missing.bytes());
    for (bool more = true; more;)
      time([&] { more = total(&OriginSnapshot::held_operations) > half; });
    time([&] { bait.revoke(); });
    await("the rest to go", [&] { return total(&OriginSnapshot::held_operations) == 0; });
  }
  EXPECT_LT(measured("µs", longest / 1us), heap_is_a_sanitizers() ? 2'000'000 : 200'000);
}

TEST_F(BoundTimed, ATargetThatSpeaksUnaskedIsHungUpOnAfter256Frames) {
  const auto listener = must(lanes::Socket::listen(must(SocketAddress::parse("127.0.0.1:0"))));
  const lanes::Credentials liar{.key = key};
  ByteQueue welcome;
  wire::append_frame(
      welcome, wire::FrameType::welcome,
      wire::Welcome{Incarnation{lanes::fingerprint(liar.pair->public_key())}, SessionId{1}});
  ByteQueue ack;
  wire::append_frame(ack, wire::FrameType::ack, wire::Ack{kFirst, Sequence::none});

  Endpoint endpoint = honest.connect({{{listener.local_address()}}});
  const auto began = Clock::now();
  must(endpoint.reset(Tag{}));
  pollfd waiting{.fd = listener.fd(), .events = POLLIN};
  std::optional<RawPeer> origin;
  while (!honest.completions().wait(origin ? 100ms : 0ms)) {
    if (::poll(&waiting, 1, 10) <= 0) continue;
    origin.emplace(os::File(::accept(listener.fd(), nullptr, nullptr)));
    if (origin->shake_hands(lanes::Handshake::Role::acceptor, liar)) origin->send(welcome.bytes());
  }
  const std::int64_t ticks = milliseconds_since(began) + 2;
  std::int64_t frames = 0;
  for (; !origin.value().was_hung_up_on() && frames < 5000; ++frames) {
    origin->send(ack.bytes());
    std::this_thread::sleep_for(2ms);
  }
  EXPECT_THAT(measured("frames", frames),
              testing::AllOf(testing::Gt(256), testing::Le(256 + 4 * ticks + 100)));
}

TEST_F(Bound, AnIdlePeerThatHasTheKeyCosts14KiB) {
  constexpr std::int64_t kPeers = 100;
  expect_a_newcomer_is_served();
  const std::int64_t before = heap_bytes();
  std::vector<Endpoint> endpoints;
  while (std::ssize(endpoints) < kPeers) {
    must(endpoints.emplace_back(honest.connect(victim.address())).ping(Tag{}));
    ASSERT_TRUE(honest.completions().wait(kPatience).value().ok());
  }
  await("the buffers to be given back", [&] { return heap_bytes() - before <= kPeers * 14_KiB; });
  measured("bytes", (heap_bytes() - before) / kPeers);
}

}  // namespace
}  // namespace stile::test
