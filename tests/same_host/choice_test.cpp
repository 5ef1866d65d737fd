// When payload between processes of one host is read from memory, and when it keeps to the lanes.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>

#include "same_host/with_movers.hpp"
#include "support/forked_child.hpp"
#include "support/handoffs.hpp"
#include "support/mapping.hpp"

namespace stile::test {
namespace {

using OnOneHost = PairTest;

TEST_F(OnOneHost, HandoffsArePulledWithNoCallToAskForThat) {
  Handoffs handoffs(endpoint, origin.completions(), target, {});
  await("many blocks have been pulled", [&] {
    handoffs.send(4);
    return target.counters().pulled_bytes > 8 * kBlockBytes;
  });
  EXPECT_EQ(handoffs.finish(), 0U);
  EXPECT_GE(counters().referenced_bytes, target.counters().pulled_bytes);
  EXPECT_EQ(counters().pulled_bytes, 0U);
}

TEST_F(OnOneHost, SoAreGets) {
  const Bytes into = buffer(kBlockBytes + 3);
  std::uint64_t seed = 0;
  await("many blocks have been pulled", [&] {
    fill_pattern(target.bytes(kSlot + 1, into.size()), ++seed);
    must(endpoint.get(into, target.at(kSlot + 1), Tag{seed}));
    EXPECT_EQ(next().code, Errc::ok);
    EXPECT_TRUE(target.holds(kSlot + 1, into));
    return counters().pulled_bytes > 8 * kBlockBytes;
  });
  EXPECT_GE(target.counters().referenced_bytes, counters().pulled_bytes);
}

TEST_F(OnOneHost, LongSpellsOfPutsAndOfGetsMayFollowEachOther) {
  const Bytes into = buffer(kBlockBytes);
  std::uint64_t seed = 0;
  for (int spell = 0; spell < 3; ++spell) {
    const std::uint64_t before = counters().referenced_bytes;
    await("every lane has lent many times", [&] {
      const std::vector<std::byte> sent = pattern(kBlockBytes, ++seed);
      EXPECT_EQ(put_and_wait(origin, endpoint, sent, target.at(kSlot)), Errc::ok);
      EXPECT_TRUE(target.holds(kSlot, sent));
      return counters().referenced_bytes > before + 24 * kBlockBytes;
    });
    for (int block = 0; block < 4; ++block) {
      fill_pattern(target.bytes(kSlot, kBlockBytes), ++seed);
      must(endpoint.get(into, target.at(kSlot), Tag{seed}));
      ASSERT_EQ(next().code, Errc::ok);
      ASSERT_TRUE(target.holds(kSlot, into));
    }
  }
}

/// It would have joined long before the last of them.
void expect_bytes(Node& origin, RemoteAddress to, const Address& peer, std::size_t size_bytes) {
  Endpoint endpoint = origin.connect(peer);
  std::vector<std::byte> back(size_bytes);
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    const std::vector<std::byte> block = pattern(size_bytes, seed);
    ASSERT_EQ(put_and_wait(origin, endpoint, block, to), Errc::ok);
    must(endpoint.get(back, to, Tag{seed}));
    ASSERT_EQ(next_completion(origin.completions()).code, Errc::ok);
    ASSERT_TRUE(same(back, block));
  }
  EXPECT_EQ(counters_of(origin).referenced_bytes, 0U);
  EXPECT_EQ(counters_of(origin).pulled_bytes, 0U);
}

TEST_F(OnOneHost, ShortPutsAndGetsKeepToTheLanes) {
  expect_bytes(origin, target.at(kSlot), target.address(), 4 * kKiB);
}

TEST(Movers, AreNotUsedIfEitherEndHasThemOff) {
  for (const bool at_origin : {true, false}) {
    std::vector<std::byte> memory(kBlockBytes);
    Node target = must(Node::start({.movers = at_origin}));
    Node origin = must(Node::start({.movers = !at_origin}));
    const Region region = must(target.register_region(memory));
    expect_bytes(origin, region.handle().at(0), target.address(), kBlockBytes);
  }
}

/// The origin is a child of the test's, which has done that before it starts its node.
void expect_bytes_after(void (*prepare)()) {
  const ClusterKey key = ClusterKey::generate();
  PeerProcess target({.key = key});
  ForkedChild child([&] {
    prepare();
    Node origin = must(Node::start({.key = key}));
    expect_bytes(origin, target.at(kSlot), target.address(), kBlockBytes);
  });
  EXPECT_TRUE(child.succeeds());
  EXPECT_EQ(target.counters().pulled_bytes, 0U);
  EXPECT_EQ(target.counters().connections_refused, 0U);
}

void filter_reads(std::uint32_t action) {
  auto steps = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_process_vm_readv, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, action),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  });
  const sock_fprog filter{static_cast<unsigned short>(steps.size()), steps.data()};
  ASSERT_EQ(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &filter), 0);
}

// As under Yama, or in a container that filters system calls.
TEST(Movers, AreNotUsedIfTheKernelRefusesOneEndItsRead) {
  expect_bytes_after([] { filter_reads(SECCOMP_RET_ERRNO | EPERM); });
}

TEST(Movers, AreNotTriedUnderAFilterThatNobodyHasVouchedFor) {
  expect_bytes_after([] {
    ::unsetenv("STILE_MOVERS");  // NOLINT(concurrency-mt-unsafe): the child has one thread.
    filter_reads(SECCOMP_RET_KILL_PROCESS);
  });
}

TEST(Movers, AreGivenUpUnderOneThatComesLater) {
  if (::prctl(PR_GET_SECCOMP) > 0) GTEST_SKIP() << "this process has a filter already";
  const ClusterKey key = ClusterKey::generate();
  PeerProcess target({.listen = private_lanes(1), .key = key});
  ForkedChild child([&] {
    ::unsetenv("STILE_MOVERS");  // NOLINT(concurrency-mt-unsafe): the child has one thread.
    Node origin = must(Node::start({.key = key}));
    Endpoint endpoint = origin.connect(target.address());
    std::vector<std::byte> into(kPieceBytes);
    const auto pulled_after_a_get = [&] {
      must(endpoint.get(into, target.at(kSlot), Tag{1}));
      EXPECT_EQ(next_completion(origin.completions()).code, Errc::ok);
      return counters_of(origin).pulled_bytes;
    };
    await("gets are pulled", [&] { return pulled_after_a_get() > 4 * kPieceBytes; });
    filter_reads(SECCOMP_RET_KILL_PROCESS);
    for (int count = 0; count < 20; ++count) std::ignore = pulled_after_a_get();
  });
  EXPECT_TRUE(child.succeeds());
}

// Though the target, as root, could read it.
TEST(Movers, AreNotUsedWithAnotherUser) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can become another user";
  expect_bytes_after([] { ASSERT_EQ(::setuid(4242), 0); });
}

TEST(Movers, AreNotUsedFromAnotherPidNamespace) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can make one";
  expect_bytes_after([] {
    ASSERT_EQ(::unshare(CLONE_NEWPID), 0);
    const pid_t inside = ::fork();
    if (inside == 0) return;
    int status = -1;
    ::waitpid(inside, &status, 0);
    ::_exit(status == 0 ? 0 : 1);
  });
}

int count_unix_sockets() {
  int count = 0;
  for (int descriptor = 0; descriptor < 1024; ++descriptor) {
    int domain = 0;
    socklen_t size = sizeof domain;
    // Through libc, TSan would take it for a race with the node's own closing of one.
    ::syscall(SYS_getsockopt, descriptor, SOL_SOCKET, SO_DOMAIN, &domain, &size);
    count += domain == AF_UNIX ? 1 : 0;
  }
  return count;
}

// A mover holds a socket from its offer until the answer, which a paused peer never gives.
TEST_F(OnOneHost, ACrowdOfJoinsTakesFewDescriptors) {
  constexpr std::size_t kEndpoints = 40;
  const PeerProcess::Options options{.listen = private_lanes(1)};
  PeerProcess peer(options);
  const Bytes source = block(kPieceBytes, 1);
  Node node = must(Node::start({.lanes = one_lane().lanes, .io_threads = 1}));
  std::vector<Endpoint> crowd;
  while (crowd.size() < kEndpoints) {
    crowd.push_back(node.connect(peer.address()));
    ASSERT_EQ(put_and_wait(node, crowd.back(), source.first(8), peer.at(0)), Errc::ok);
  }
  peer.stop();
  const std::uint64_t sent_before = counters_of(node).payload_bytes;
  const auto sockets_before = count_unix_sockets();
  for (Endpoint& each : crowd) must(each.put(source, peer.at(kSlot)));
  await("all have left",
        [&] { return counters_of(node).payload_bytes >= sent_before + kEndpoints * kPieceBytes; });
  EXPECT_LE(count_unix_sockets() - sockets_before, 8);
}

struct OnOneLane : PairTest {
  OnOneLane() : PairTest({.lanes = 1}) { join_movers(origin, endpoint, target.at(kSlot)); }
};

// The processor reads whatever it may write, but the kernel lends another process no such page.
// Nor one that a driver has mapped.
TEST_F(OnOneLane, ASourceThatThePeerCannotReadGoesAsBytes) {
  const Mapping source(kPieceBytes / Mapping::page_bytes(), PROT_WRITE);
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    fill_pattern(source.all(), seed);
    ASSERT_EQ(put_and_wait(origin, endpoint, source.all(), target.at(kSlot)), Errc::ok);
    ASSERT_TRUE(target.holds(kSlot, source.all()));
  }
  EXPECT_GT(counters().reissued_bytes, 0U);
}

TEST_F(OnOneLane, AFaultAtTheTargetHoldsUpAPullAsItWouldBytes) {
  const Bytes source = block(kPieceBytes, 1);
  target.inject(stall_in_mid_piece(FaultDirection::received));
  must(endpoint.put(source, target.at(2 * kSlot), Tag{1}));
  await("the put is sent again", [&] { return counters().reissued_bytes > 0; });
  EXPECT_TRUE(untouched(target.bytes(2 * kSlot + kPieceBytes - kKiB, kKiB)));
  target.clear_faults();
  const Errc outcome = next().code;
  EXPECT_TRUE(outcome == Errc::peer_failed || target.holds(2 * kSlot, source)) << outcome;
}

TEST_F(OnOneLane, APausedTargetReadsNothingThatIsWrittenToASourceAfterItsCompletion) {
  const Bytes source = buffer(kPieceBytes);
  await("the put has gone as a reference", [&] {
    join_movers(origin, endpoint, target.at(kSlot));
    fill_pattern(source, 1);
    const Counters before = counters();
    target.stop();
    must(endpoint.put(source, target.at(2 * kSlot), Tag{1}));
    await("it has left, or failed",
          [&] { return counters().payload_bytes > before.payload_bytes || endpoint.error(); });
    must(endpoint.reset(Tag{2}));
    EXPECT_NE(next().code, Errc::ok);
    const bool was_lent = counters().referenced_bytes > before.referenced_bytes;
    std::ranges::fill(source, std::byte{0xff});
    target.resume();
    std::ignore = next();
    must(endpoint.reset(Tag{3}));
    EXPECT_EQ(next().code, Errc::ok);
    EXPECT_FALSE(target.holds(2 * kSlot, source.first(64)));
    return was_lent;
  });
}

}  // namespace
}  // namespace stile::test
