// Going on after a peer has been away: by fi_enable, by its address vector, or by a new endpoint.
#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "libfabric/support/target.hpp"
#include "stile/node.hpp"
#include "support/forwarder.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

/// Nothing listens there. It is this process's own: another test's node that listed it too, and
/// came by a dead node's port, would be that node restarted.
std::string private_lane() {
  const unsigned pid = ::getpid();
  return "127." + std::to_string(128 + (pid >> 16U)) + "." + std::to_string((pid >> 8U) & 255U) +
         "." + std::to_string(pid & 255U) + ":1";
}

class Recovery : public testing::Test, protected Link {
 protected:
  static constexpr std::size_t kOldBytes = 32 * kKiB;
  static constexpr std::size_t kWord = kOldBytes - 8;

  // These wait for the index to be answered, if it must be.
  [[nodiscard]] ssize_t write(ConstBytes from, std::uint64_t at, void* context = nullptr) const {
    return retry([&] { return Link::write(from, at, context); });
  }
  [[nodiscard]] ssize_t add_one(std::uint64_t at, std::uint64_t flags,
                                void* context = nullptr) const {
    return retry([&] { return Link::add_one(at, flags, context); });
  }
  [[nodiscard]] ssize_t ping(fi_addr_t by) const {
    return retry([&] { return fi_read(port.ep(), nullptr, 0, nullptr, by, 0, 0, nullptr); });
  }
  [[nodiscard]] ssize_t write_by(fi_addr_t by, std::uint64_t at, std::uint64_t key,
                                 void* context = nullptr) const {
    return retry([&] { return try_write_by(by, at, key, context); });
  }
  [[nodiscard]] ssize_t store_by(fi_addr_t by, std::uint64_t key, std::uint64_t value,
                                 std::uint64_t flags = 0) const {
    const iovec local{&value, 8};
    const fi_rma_iov remote{0, 8, key};
    const fi_msg_rma message{&local, nullptr, 1, by, &remote, 1};
    return retry([&] { return fi_writemsg(port.ep(), &message, flags | FI_INJECT); });
  }

  [[nodiscard]] ssize_t try_write_by(fi_addr_t by, std::uint64_t at, std::uint64_t key,
                                     void* context = nullptr) const {
    return fi_write(port.ep(), few.data(), 8, nullptr, by, at, key, context);
  }

  [[nodiscard]] nlohmann::json status() const {
    return nlohmann::json::parse(must(target.control().status()));
  }

  [[nodiscard]] std::uint64_t received_bytes() const {
    const nlohmann::json lanes = status().at("lanes");
    std::uint64_t bytes = 0;
    for (const auto& lane : lanes) bytes += lane.at("received_bytes").get<std::uint64_t>();
    return bytes;
  }

  /// Leaves the end of a write in the target's sockets. New connections still carry a little.
  void strand_a_write() {
    ASSERT_EQ(port.outcome(write(few, 0)), 0);
    must(target.control().inject({.direction = FaultDirection::received, .after_bytes = 8 * kKiB}));
    const std::uint64_t before = received_bytes();
    ok(write(ConstBytes(data).first(kOldBytes), 0));
    await("the write is arriving", [&] { return received_bytes() >= before + 4 * kKiB; });
  }

  void reinsert() {
    ok(fi_av_remove(port.addresses.get(), &peer, 1, 0));
    peer = port.insert(target.name);
  }

  void reopen() {
    port.endpoint = port.open_endpoint();
    ok(fi_ep_bind(port.ep(), &port.addresses->fid, 0));
    ok(fi_ep_bind(port.ep(), &port.queue->fid, FI_TRANSMIT));
    ok(fi_enable(port.ep()));
  }

  [[nodiscard]] Address selection(std::initializer_list<unsigned> lanes) const {
    Address some;
    for (const unsigned lane : lanes) some.lanes.push_back(target.address().lanes[lane]);
    return some;
  }

  /// As text, which leads to whoever answers, unless it is given an incarnation.
  [[nodiscard]] fi_addr_t insert(Address address, std::uint64_t incarnation = 0) const {
    address.incarnation = incarnation;
    fi_addr_t index = FI_ADDR_NOTAVAIL;
    ok(fi_av_insertsvc(port.addresses.get(), address.to_string().c_str(), nullptr, &index, 0,
                       nullptr));
    return index;
  }

  /// As a name of the target's process, which needs no answer.
  [[nodiscard]] fi_addr_t name(const Address& lanes) const {
    return insert(lanes, target.address().incarnation);
  }

  /// Strands a write that went by two lanes alone, and takes those down. Gives that index.
  fi_addr_t fail_by_two_lanes() {
    const fi_addr_t narrow = insert(selection({0, 1}));
    const fi_addr_t whole = std::exchange(peer, narrow);
    EXPECT_EQ(port.outcome(write(few, 0)), 0);
    for (const unsigned lane : {0, 1}) {
      must(target.control().inject(
          {.lane = lane, .direction = FaultDirection::received, .after_bytes = 8 * kKiB}));
    }
    ok(write(ConstBytes(data).first(kOldBytes), 0));
    for (const unsigned lane : {0, 1}) must(target.control().inject({.lane = lane}));
    // The first may have got through.
    ok(write(few, 0));
    const int first = port.next().error;
    EXPECT_EQ(port.next().error, FI_EHOSTUNREACH) << first;
    ok(fi_enable(port.ep()));
    peer = whole;
    return narrow;
  }

  void come_back_without_the_first_lane(bool removed) {
    ASSERT_EQ(port.outcome(add_one(0, 0)), 0);
    target.kill();
    ASSERT_EQ(port.outcome(add_one(0, 0)), FI_EHOSTUNREACH);
    if (removed) ok(fi_av_remove(port.addresses.get(), &peer, 1, 0));
    target.restart(selection({1, 2, 3}));
    peer = port.insert(target.name);
    ok(fi_enable(port.ep()));
    EXPECT_EQ(port.outcome(add_one(0, 0)), 0);
    EXPECT_EQ(target.word(0), 2U);
  }

  /// Fails a write by `failing`, and with its entry unread, signals by `signalling`.
  void expect_one_peer(fi_addr_t failing, fi_addr_t signalling, std::size_t counter = 0) {
    peer = failing;
    ok(write(few, Target::kBytes));
    ASSERT_EQ(fi_cntr_wait(port.writes.get(), UINT64_MAX, kPatienceMs), -FI_EAVAIL);
    peer = signalling;
    ok(add_one(counter, FI_FENCE));
    EXPECT_EQ(port.next().error, FI_EACCES);
    EXPECT_EQ(port.next().error, FI_ECANCELED);
    EXPECT_EQ(target.word(counter), 0U);
    ok(fi_enable(port.ep()));
    EXPECT_EQ(port.outcome(add_one(counter, 0)), 0);
  }

  void use(fi_addr_t index) const { ASSERT_EQ(port.outcome(ping(index)), 0); }

  /// The two are in different regions, so their keys do not show that they are for one node.
  void post_a_block_and_its_signal(fi_addr_t writer, fi_addr_t signaller) {
    ok(write_by(writer, 8, target.second_key));
    peer = signaller;
    ok(add_one(0, FI_FENCE));
  }

  void expect_both_to_fail(int error) {
    EXPECT_EQ(port.next().error, error);
    EXPECT_EQ(port.next().error, FI_ECANCELED);
    EXPECT_EQ(target.word(0), 0U);
  }

  void expect_a_stray_block_to_stop_its_signal(int error) {
    expect_both_to_fail(error);
    EXPECT_TRUE(untouched(target.bytes(0, 16)));
    ok(fi_enable(port.ep()));
    EXPECT_EQ(port.outcome(add_one(32, FI_FENCE)), 0);
  }

  void expect_both_to_land() {
    await("the signal has landed", [&] { return read_counter(target.word(0)) == 1; });
    EXPECT_TRUE(same(target.bytes(8, 8), few));
    for (int i = 0; i < 2; ++i) EXPECT_EQ(port.next().error, 0);
  }

  /// So the program does not signal, and the refusal stops no other index.
  void expect_a_block_to_be_refused(fi_addr_t writer, int error) {
    EXPECT_EQ(write_by(writer, 8, target.second_key), -error);
    EXPECT_TRUE(port.queue_is_empty());
    EXPECT_TRUE(untouched(target.bytes(0, 16)));
  }

  /// The error of a call, whether it was refused or has an entry.
  [[nodiscard]] int failure(ssize_t posted) const {
    return posted < 0 ? static_cast<int>(-posted) : port.next().error;
  }

  /// Tries a dead node again and again. Each time, a fenced write to a sound one ends first.
  void expect_no_delay(fi_addr_t dead, std::uint64_t dead_key, fi_addr_t sound, std::uint64_t key) {
    ok(try_write_by(dead, 0, dead_key));
    ASSERT_EQ(port.outcome(store_by(sound, key, 1, FI_FENCE)), 0);
    ASSERT_EQ(port.next().error, FI_EHOSTUNREACH);
    ASSERT_EQ(port.outcome(store_by(sound, key, 2, FI_FENCE)), 0);
    ok(fi_enable(port.ep()));
    expect_no_delay_while_asking(dead, dead_key, sound, key);
  }

  void expect_no_delay_while_asking(fi_addr_t dead, std::uint64_t dead_key, fi_addr_t sound,
                                    std::uint64_t key) {
    ASSERT_EQ(try_write_by(dead, 0, dead_key), -FI_EAGAIN);
    ASSERT_EQ(port.outcome(store_by(sound, key, 3, FI_FENCE)), 0);
    ASSERT_EQ(try_write_by(dead, 0, dead_key), -FI_EAGAIN);
    ASSERT_EQ(write_by(dead, 0, dead_key), -FI_EHOSTUNREACH);
    ASSERT_EQ(port.outcome(store_by(sound, key, 4, FI_FENCE)), 0);
    ok(fi_enable(port.ep()));
  }

  void expect_that_a_new_write_stays() {
    const std::uint64_t fresh = 222;
    ASSERT_EQ(port.outcome(write(std::as_bytes(std::span(&fresh, 1)), kWord)), 0);
    port.endpoint.reset();
    must(target.control().clear_faults());
    await("the target has read every connection to its end", [&] {
      return std::ranges::all_of(status().at("origins"),
                                 [](const auto& origin) { return origin.at("connections") == 0; });
    });
    EXPECT_EQ(target.word(kWord), fresh);
  }
};

TEST_F(Recovery, AWriteThatFailedDoesNotLandOnOneMadeAfterItsPeerWasInsertedAgain) {
  strand_a_write();
  target.process().stop();
  ASSERT_EQ(port.next().error, FI_EHOSTUNREACH);
  reinsert();
  target.process().signal(SIGCONT);
  expect_that_a_new_write_stays();
}

TEST_F(Recovery, AWriteThatARemovalCancelledDoesNotLandOnALaterOne) {
  strand_a_write();
  reinsert();
  ASSERT_NE(port.next().error, 0);
  ok(fi_enable(port.ep()));
  expect_that_a_new_write_stays();
}

TEST_F(Recovery, AWriteOfAClosedEndpointDoesNotLandOnOneOfItsSuccessor) {
  strand_a_write();
  reopen();
  expect_that_a_new_write_stays();
}

TEST_F(Recovery, AWriteOfAClosedDomainDoesNotLandOnOneOfTheNext) {
  {
    const Port old;
    fi_addr_t by = FI_ADDR_NOTAVAIL;
    ok(fi_av_insertsvc(old.addresses.get(), selection({0, 1}).to_string().c_str(), nullptr, &by, 0,
                       nullptr));
    const auto write_old = [&](std::size_t size) {
      return retry([&] {
        return fi_write(old.ep(), data.data(), size, nullptr, by, 0, target.key, nullptr);
      });
    };
    ASSERT_EQ(old.outcome(write_old(8)), 0);
    for (const unsigned lane : {0, 1}) {
      must(target.control().inject(
          {.lane = lane, .direction = FaultDirection::received, .after_bytes = 8 * kKiB}));
    }
    const std::uint64_t before = received_bytes();
    ok(write_old(kOldBytes));
    await("the write is arriving", [&] { return received_bytes() >= before + 4 * kKiB; });
    for (const unsigned lane : {0, 1}) must(target.control().inject({.lane = lane}));
  }
  peer = name(selection({2, 3}));
  expect_that_a_new_write_stays();
}

TEST_F(Recovery, APeerThatIsInsertedAgainFailsWhileItIsAwayAndWorksWhenItIsBack) {
  ASSERT_EQ(port.outcome(add_one(0, 0)), 0);
  target.kill();
  for (int round = 0; round < 2; ++round) {
    ASSERT_EQ(port.outcome(add_one(0, 0)), FI_EHOSTUNREACH);
    reinsert();
  }
  target.restart();
  EXPECT_EQ(port.outcome(add_one(0, 0)), FI_ECONNRESET);  // The name is its predecessor's.
  EXPECT_EQ(target.word(0), 1U);
  ok(fi_enable(port.ep()));
  EXPECT_EQ(port.outcome(add_one(0, 0)), 0);
  EXPECT_EQ(target.word(0), 2U);
}

TEST_F(Recovery, InsertingAPeerAgainDoesNotLetASignalPassAnUnreadError) {
  ok(write(few, Target::kBytes));
  ASSERT_EQ(fi_cntr_wait(port.writes.get(), 1, kPatienceMs), -FI_EAVAIL);
  reinsert();
  ok(add_one(0, FI_FENCE));
  EXPECT_EQ(port.next().error, FI_EACCES);
  EXPECT_EQ(port.next().error, FI_ECANCELED);
  EXPECT_EQ(target.word(0), 0U);
  ok(fi_enable(port.ep()));
  EXPECT_EQ(port.outcome(add_one(0, 0)), 0);
}

TEST_F(Recovery, APeerThatComesBackWithoutItsFirstLaneIsReachedInPlaceOfItsOldAddress) {
  come_back_without_the_first_lane(true);
}

TEST_F(Recovery, APeerThatComesBackWithoutItsFirstLaneIsReachedBesideItsOldAddress) {
  come_back_without_the_first_lane(false);
}

TEST_F(Recovery, ANeighbourOnOneOfAPeersOldPortsDoesNotAnswerForItsLateWrite) {
  const Target neighbour;
  const Address taken{{neighbour.address().lanes[1]}};
  Address stale = target.address();
  stale.lanes.push_back(taken.lanes.front());
  const fi_addr_t whole = std::exchange(peer, insert(stale));
  strand_a_write();
  target.process().stop();
  ASSERT_EQ(port.next().error, FI_EHOSTUNREACH);
  ok(fi_av_remove(port.addresses.get(), &peer, 1, 0));
  use(insert(taken));
  target.process().signal(SIGCONT);
  peer = whole;
  expect_that_a_new_write_stays();
}

TEST_F(Recovery, AWholeNameWorksBesideASelectionWhoseLanesAreDown) {
  fail_by_two_lanes();
  expect_that_a_new_write_stays();
}

TEST_F(Recovery, AWholeNameWorksInPlaceOfASelectionWhoseLanesAreDown) {
  fi_addr_t narrow = fail_by_two_lanes();
  ok(fi_av_remove(port.addresses.get(), &narrow, 1, 0));
  expect_that_a_new_write_stays();
}

TEST_F(Recovery, AWholeNameBringsItsLanesToWorkThatIsOutstandingByASelection) {
  const fi_addr_t whole = std::exchange(peer, insert(selection({0, 1})));
  use(peer);
  for (const unsigned lane : {0, 1}) must(target.control().inject({.lane = lane}));
  ok(add_one(0, 0));
  peer = whole;
  ok(add_one(0, FI_FENCE));
  EXPECT_EQ(port.next().error, 0);
  EXPECT_EQ(port.next().error, 0);
  EXPECT_EQ(target.word(0), 2U);
}

TEST_F(Recovery, SelectionsDoNotTakeAwayTheLanesThatWereLearntFromALoneOne) {
  peer = insert(selection({0}));
  use(peer);
  use(insert(selection({0, 1})));
  use(insert(selection({0, 1, 2})));
  for (const unsigned lane : {0, 1, 2}) must(target.control().inject({.lane = lane}));
  EXPECT_EQ(port.outcome(add_one(0, 0)), 0);
  ok(write(few, Target::kBytes));
  ASSERT_NE(port.next().error, 0);
  ok(fi_enable(port.ep()));
  EXPECT_EQ(port.outcome(add_one(0, 0)), 0);
  EXPECT_EQ(target.word(0), 2U);
}

TEST_F(Recovery, NorDoesARelayTakeAwayTheLanesThatWereLearnt) {
  const Forwarder relay(target.address().lanes[0].socket);
  peer = insert(selection({0}));
  use(peer);
  use(insert({{{relay.front()}}}));
  must(target.control().inject({.lane = 0}));
  EXPECT_EQ(port.outcome(add_one(0, 0)), 0);
}

TEST_F(Recovery, ALoneLaneBringsWhatItHasLearntToARelayThatIsBusy) {
  const Forwarder relay(target.address().lanes[0].socket);
  peer = insert({{{relay.front()}}});
  use(peer);
  must(target.control().inject({.lane = 0}));
  ok(write(few, 8));
  peer = insert(selection({1}));
  ok(write(few, 16));
  for (int i = 0; i < 2; ++i) ASSERT_EQ(port.next().error, 0);
  must(target.control().inject({.lane = 1}));
  EXPECT_EQ(port.outcome(add_one(0, 0)), 0);
}

TEST_F(Recovery, ALoneLaneThatIsDownIsHelpedByASelectionWhoseNodeHasRestarted) {
  peer = insert(selection({0, 1}));
  use(peer);
  target.restart();
  ASSERT_EQ(port.outcome(add_one(0, 0)), FI_ECONNRESET);
  must(target.control().inject({.lane = 0}));
  ok(fi_enable(port.ep()));
  use(peer);
  expect_a_block_to_be_refused(insert(selection({0})), FI_EHOSTUNREACH);  // Text may be anyone's.
  peer = name(selection({0}));
  EXPECT_EQ(port.outcome(add_one(0, 0)), 0);
  EXPECT_EQ(target.word(0), 1U);
}

TEST_F(Recovery, ASelectionBringsItsLanesToALoneOneThatIsDownThoughAnotherEndpointHasThemAll) {
  const Owned<fid_ep> other = port.open_endpoint();
  ok(fi_ep_bind(other.get(), &port.addresses->fid, 0));
  ok(fi_ep_bind(other.get(), &port.queue->fid, FI_TRANSMIT));
  ok(fi_enable(other.get()));
  ASSERT_EQ(port.outcome(fi_read(other.get(), nullptr, 0, nullptr, peer, 0, 0, nullptr)), 0);
  must(target.control().inject({.lane = 0}));
  const fi_addr_t two = name(selection({0, 1}));
  peer = name(selection({0}));
  ok(add_one(0, 0));
  peer = two;
  ok(add_one(0, FI_FENCE));
  EXPECT_EQ(port.next().error, 0);
  EXPECT_EQ(port.next().error, 0);
  EXPECT_EQ(target.word(0), 2U);
}

TEST_F(Recovery, AWholeNameIsOnePeerWithOneOfItsLanesThoughAnotherWasUsedFirst) {
  use(insert(selection({0})));
  expect_one_peer(peer, insert(selection({1})));
}

TEST_F(Recovery, AWholeNameMakesOnePeerOfTwoOfItsLanesThatWereUsedApart) {
  const fi_addr_t second = insert(selection({1}));
  use(insert(selection({0})));
  use(second);
  expect_one_peer(second, peer);
}

TEST_F(Recovery, AWholeNameJoinsTwoBusySelectionsAndIsFencedBehindBoth) {
  const fi_addr_t whole = peer;
  target.process().stop();
  for (const unsigned lane : {0, 1}) {
    peer = name(selection({lane}));
    ok(add_one(0, 0));
  }
  peer = whole;
  ok(add_one(8, FI_FENCE));
  target.process().signal(SIGCONT);
  await("it has landed", [&] { return read_counter(target.word(8)) == 1; });
  EXPECT_EQ(read_counter(target.word(0)), 2U);
}

TEST_F(Recovery, AnAddressThatJoinsTwoBusyPeersWaitsForOneOfThem) {
  Target other;
  const Forwarder first(target.address().lanes[0].socket);
  const Forwarder second(other.address().lanes[0].socket);
  const std::array indices{insert({{{first.front()}}}), insert({{{second.front()}}})};
  for (const fi_addr_t index : indices) use(index);
  for (Target* each : {&target, &other}) each->process().stop();
  for (const fi_addr_t index : indices) {
    ok(ping(index));
  }
  peer = insert({{{first.front()}, {second.front()}}});
  EXPECT_EQ(Link::write({}, 0), -FI_EAGAIN);
  for (Target* each : {&target, &other}) each->process().signal(SIGCONT);
  await("it is accepted", [&] { return Link::write({}, 0) == 0; });
}

TEST_F(Recovery, TwoSelectionsWithNoLaneInCommonAreOnePeer) {
  expect_one_peer(insert(selection({0})), insert(selection({1})));
  reopen();
  ok(fi_av_remove(port.addresses.get(), &peer, 1, 0));
  const fi_addr_t writer = insert(selection({0, 1}));
  peer = writer;
  ok(write(few, Target::kBytes));
  peer = insert(selection({2, 3}));
  ok(add_one(8, FI_FENCE));
  EXPECT_EQ(port.next().error, FI_EACCES);
  EXPECT_EQ(port.next().error, FI_ECANCELED);
  EXPECT_EQ(target.word(8), 0U);
}

TEST_F(Recovery, WhatSelectionsPostBeforeTheirNodeHasAnsweredIsAppliedInTheOrderOfPosting) {
  const std::array indices{name(selection({0})), name(selection({1})), name(selection({2}))};
  must(target.control().inject({.lane = 0}));
  std::array<std::uint64_t, 30> fetched{};
  const std::uint64_t one = 1;
  target.process().stop();
  for (std::size_t n = 0; n < fetched.size(); ++n) {
    const fi_ioc operand{const_cast<std::uint64_t*>(&one), 1};
    fi_ioc result{&fetched[n], 1};
    const fi_rma_ioc remote{0, 1, target.key};
    const fi_msg_atomic adding{&operand, nullptr,   1,      indices[n % 3], &remote,
                               1,        FI_UINT64, FI_SUM, context(n),     0};
    ok(fi_fetch_atomicmsg(port.ep(), &adding, &result, nullptr, 1, FI_FENCE));
  }
  target.process().signal(SIGCONT);
  for (std::size_t n = 0; n < fetched.size(); ++n) {
    const Entry entry = port.next();
    EXPECT_EQ(entry.error, 0);
    EXPECT_EQ(entry.context, context(n));
  }
  for (std::size_t n = 0; n < fetched.size(); ++n) EXPECT_EQ(fetched[n], n);
}

TEST_F(Recovery, ASignalThatAwaitsItsNodeDoesNotPassABlockWhoseIndexIsRemovedMeanwhile) {
  fi_addr_t writer = name(selection({0}));
  target.process().stop();
  post_a_block_and_its_signal(writer, name(selection({1})));
  ok(fi_av_remove(port.addresses.get(), &writer, 1, 0));
  ok(fi_enable(port.ep()));
  target.process().signal(SIGCONT);
  expect_both_to_land();
}

TEST_F(Recovery, NorDoesOneWhoseLaneIsDownWhenAThirdIndexIsUsed) {
  const fi_addr_t whole = peer;
  fi_addr_t writer = name(selection({0}));
  must(target.control().inject({.lane = 1}));
  target.process().stop();
  post_a_block_and_its_signal(writer, name(selection({1})));
  ok(fi_av_remove(port.addresses.get(), &writer, 1, 0));
  ok(fi_enable(port.ep()));
  ok(ping(whole));
  target.process().signal(SIGCONT);
  expect_both_to_land();
}

TEST_F(Recovery, ANeighbourOfOneLaneIsNotTakenForThePeerWhoseOldAddressHasIt) {
  Target neighbour;
  const Address taken = selection({2});
  target.restart(selection({0, 1}));
  neighbour.restart(taken);
  ASSERT_EQ(port.outcome(write_by(insert(taken), 0, neighbour.key)), 0);
  EXPECT_EQ(port.outcome(add_one(0, 0)), 0);
  EXPECT_EQ(target.word(0), 1U);
}

class OneLaneNeighbour : public Recovery {
 protected:
  /// Posts to the peer by its old address while that is stopped, and then to the neighbour.
  void SetUp() override {
    const Address taken = selection({2});
    target.restart(selection({0, 1}));
    neighbour.restart(taken);
    target.process().stop();
    neighbour.process().stop();
    moved = insert(taken);
    ASSERT_EQ(Link::add_one(0, 0), -FI_EAGAIN);
    ASSERT_EQ(try_write_by(moved, 0, neighbour.key), -FI_EAGAIN);
    neighbour.process().signal(SIGCONT);
    ASSERT_EQ(port.outcome(write_by(moved, 0, neighbour.key)), 0);
  }

  Target neighbour;
  fi_addr_t moved = 0;
};

TEST_F(OneLaneNeighbour, IsNotTakenForThePeerThoughBothAreAskedAtOnceAndItAnswersFirst) {
  std::this_thread::sleep_for(100ms);
  target.process().signal(SIGCONT);
  EXPECT_EQ(port.outcome(add_one(0, 0)), 0);
  EXPECT_EQ(target.word(0), 1U);
}

TEST_F(OneLaneNeighbour, DoesNotFailWithAPeerThatNeverAnswers) {
  ASSERT_EQ(add_one(0, 0), -FI_EHOSTUNREACH);
  EXPECT_EQ(port.outcome(store_by(moved, neighbour.key, 7, FI_FENCE)), 0);
  EXPECT_EQ(neighbour.word(0), 7U);
}

TEST_F(Recovery, AnOldAddressAddsNoLanesThatWouldMakeTheNodeRefuseALoneOne) {
  Address stale = selection({0, 1});
  stale.lanes[1].socket.port = 1;
  use(peer = name(selection({2})));
  target.process().stop();
  ok(add_one(0, 0));
  peer = name(stale);
  ok(add_one(0, 0));
  target.process().signal(SIGCONT);
  for (int i = 0; i < 2; ++i) ASSERT_EQ(port.next().error, 0);
  must(target.control().inject({.action = FaultAction::kill, .duration = 0us}));
  EXPECT_EQ(port.outcome(add_one(0, 0)), 0);
}

TEST_F(Recovery, TwoNodesThatListTheSameUnreachableLaneFirstAreTwoPeers) {
  std::array<std::uint64_t, 2> words{};
  std::vector<Node> nodes;
  std::vector<Region> regions;
  std::vector<fi_addr_t> indices;
  for (std::uint64_t& word : words) {
    Config config;
    config.lanes.front().advertise = private_lane();
    Node& node = nodes.emplace_back(must(Node::start(config)));
    regions.push_back(must(node.register_region(std::as_writable_bytes(std::span(&word, 1)))));
    indices.push_back(insert({{node.address().lanes[1]}}));
  }
  for (const std::size_t at : {0, 1, 0, 1}) {
    const auto key = static_cast<std::uint64_t>(regions[at].handle().key);
    EXPECT_EQ(port.outcome(write_by(indices[at], 0, key)), 0);
  }
}

/// Three nodes that list the same unreachable lane first, each inserted by its whole name.
class PrivateFirstLane : public Recovery {
 protected:
  void SetUp() override {
    Config config;
    config.lanes.front().advertise = private_lane();
    for (std::size_t at = 0; at < nodes.size(); ++at) {
      Node& node = nodes[at].emplace(must(Node::start(config)));
      regions.push_back(
          must(node.register_region(std::as_writable_bytes(std::span(&words[at], 1)))));
      indices[at] = insert(node.address());
    }
  }

  void write_to(std::size_t at) {
    const auto key = static_cast<std::uint64_t>(regions[at].handle().key);
    ok(write_by(indices[at], 0, key));
  }

  std::array<std::uint64_t, 3> words{};
  std::array<std::optional<Node>, 3> nodes;
  std::vector<Region> regions;
  std::array<fi_addr_t, 3> indices{};
};

TEST_F(PrivateFirstLane, TheyAreThreePeersWhetherTheyAreMetInTurnOrAtOnce) {
  for (const std::size_t at : {0, 1, 2, 0, 1, 2}) {
    write_to(at);
    ASSERT_EQ(port.next().error, 0);
  }
  reopen();
  for (const std::size_t at : {0, 1, 2, 0, 1, 2}) write_to(at);
  for (int i = 0; i < 6; ++i) EXPECT_EQ(port.next().error, 0);
}

TEST_F(PrivateFirstLane, OneThatHasDiedFailsNoOther) {
  for (const std::size_t at : {0, 1, 2, 0, 1, 2}) use(indices[at]);
  nodes[0].reset();
  for (int round = 0; round < 2; ++round) {
    ASSERT_EQ(failure(write_by(indices[0], 0, static_cast<std::uint64_t>(regions[0].handle().key))),
              FI_EHOSTUNREACH);
    write_to(1);
    EXPECT_EQ(port.next().error, 0);
    ok(fi_enable(port.ep()));
  }
}

/// The same, but their other lanes are on two machines. The parameter is the order of their use.
class PrivateFirstLaneApart : public Recovery, public testing::WithParamInterface<const char*> {};

TEST_P(PrivateFirstLaneApart, ADeadNodeHoldsUpNoFenceOfTheOther) {
  std::array<std::uint64_t, 2> words{};
  std::array<std::optional<Node>, 2> nodes;
  std::vector<Region> regions;
  std::array<fi_addr_t, 2> indices{};
  std::array<std::uint64_t, 2> keys{};
  for (std::size_t at = 0; at < nodes.size(); ++at) {
    Config config;
    for (auto& lane : config.lanes) lane.listen = "127.0.0." + std::to_string(at + 1) + ":0";
    config.lanes.front().advertise = private_lane();
    Node& node = nodes[at].emplace(must(Node::start(config)));
    regions.push_back(must(node.register_region(std::as_writable_bytes(std::span(&words[at], 1)))));
    keys[at] = static_cast<std::uint64_t>(regions[at].handle().key);
    indices[at] = insert(node.address());
  }
  for (const char which : std::string_view(GetParam())) {
    const std::size_t at = which - '0';
    ASSERT_EQ(port.outcome(write_by(indices[at], 0, keys[at])), 0);
  }
  nodes[0].reset();
  expect_no_delay(indices[0], keys[0], indices[1], keys[1]);
}

INSTANTIATE_TEST_SUITE_P(, PrivateFirstLaneApart, testing::Values("1010", "01"));

TEST_F(Recovery, AWriteThatFailsByAnOldAddressWithTheSameFirstLaneStopsASignal) {
  Address stale = selection({0, 1, 2});
  stale.lanes[1].socket.port = stale.lanes[2].socket.port = 1;
  use(peer);
  must(target.control().inject({.lane = 0}));
  expect_a_block_to_be_refused(insert(stale), FI_EHOSTUNREACH);
  const fi_addr_t whole = std::exchange(peer, name(stale));
  ok(write(few, Target::kBytes));
  peer = whole;
  ok(add_one(0, FI_FENCE));
  EXPECT_NE(port.next().error, 0);
  EXPECT_EQ(port.next().error, FI_ECANCELED);
  EXPECT_EQ(target.word(0), 0U);
}

TEST_F(Recovery, ANodeThatHasDiedFailsNoOtherThatListsHalfOfItsLanes) {
  Config config;
  config.lanes.resize(2);
  config.lanes.back().advertise = private_lane();
  std::optional<Node> dead = must(Node::start(config));
  const Node living = must(Node::start(config));
  const std::array indices{insert(dead->address()), insert(living.address())};
  for (const fi_addr_t index : indices) use(index);
  dead.reset();
  for (int round = 0; round < 2; ++round) {
    ASSERT_EQ(failure(ping(indices[0])), FI_EHOSTUNREACH);
    use(indices[1]);
    ok(fi_enable(port.ep()));
  }
}

TEST_F(Recovery, AReorderedNameDoesNotHideTheFirstLaneFromAnOldAddress) {
  use(peer);
  use(name(selection({2, 1, 0, 3})));
  Address stale = selection({0, 1, 2});
  stale.lanes[1].socket.port = 1;
  stale.lanes[2].socket.port = 1;
  const fi_addr_t whole = std::exchange(peer, name(stale));
  target.process().stop();
  ok(write(few, Target::kBytes));
  peer = whole;
  ok(add_one(0, FI_FENCE));
  target.process().signal(SIGCONT);
  EXPECT_EQ(port.next().error, FI_EACCES);
  EXPECT_EQ(port.next().error, FI_ECANCELED);
  EXPECT_EQ(target.word(0), 0U);
}

TEST_F(Recovery, AWriteByOneSelectionDoesNotLandOnALaterOneByAnother) {
  fail_by_two_lanes();
  peer = insert(selection({2, 3}));
  expect_that_a_new_write_stays();
}

TEST_F(Recovery, AFenceDoesNotWaitForAnotherPeerThatHasNeverAnsweredToItsOwnName) {
  Target silent;
  silent.process().stop();
  ok(write_by(port.insert(silent.name), 0, silent.key, context(1)));
  peer = insert(selection({1}));
  ok(add_one(0, FI_FENCE, context(2)));
  const Entry entry = port.next();
  EXPECT_EQ(entry.error, 0);
  EXPECT_EQ(entry.context, context(2));
}

TEST_F(Recovery, NorForOneThatWasGivenAsTextAndHasAnsweredOnce) {
  Target silent;
  const fi_addr_t other = insert({{silent.address().lanes[0]}});
  use(other);
  silent.process().stop();
  expect_no_delay(other, silent.key, peer, target.key);
  expect_no_delay_while_asking(other, silent.key, peer, target.key);
}

TEST_F(Recovery, NorForOneThatHasRestartedAndWasUsedByItsNewName) {
  Target dead;
  Address lanes = dead.address();
  const fi_addr_t old = insert(lanes);
  use(peer);
  use(old);
  for (std::size_t lane = 1; lane < lanes.lanes.size(); ++lane) lanes.lanes[lane].socket.port = 0;
  dead.restart(lanes);
  use(insert(dead.address()));
  dead.kill();
  for (int round = 0; round < 2; ++round)
    expect_no_delay_while_asking(old, dead.key, peer, target.key);
}

TEST_F(Recovery, NorForTextThatHasNeverBeenAnswered) {
  Target silent;
  silent.process().stop();
  for (const Address& text : {silent.address(), Address{{silent.address().lanes[0]}}}) {
    expect_no_delay_while_asking(insert(text), silent.key, peer, target.key);
  }
  EXPECT_EQ(target.word(0), 4U);
}

TEST_F(Recovery, TextThatNobodyAnswersIsRefusedUntilTheEndpointIsEnabledAgain) {
  peer = insert(target.address());
  target.process().stop();
  ASSERT_EQ(add_one(0, 0), -FI_EHOSTUNREACH);
  target.process().signal(SIGCONT);
  EXPECT_EQ(Link::add_one(0, FI_FENCE), -FI_EHOSTUNREACH);
  EXPECT_EQ(port.outcome(retry([&] {
    ok(fi_enable(port.ep()));
    return Link::add_one(0, 0);
  })),
            0);
  EXPECT_EQ(target.word(0), 1U);
}

TEST_F(Recovery, AWriteThatANodeBehindARelayRejectsStopsNoOtherNodesSignal) {
  Target other;
  const Forwarder relay(other.address().lanes[0].socket);
  const fi_addr_t relayed = insert({{{relay.front()}}});
  use(peer);
  ASSERT_EQ(port.outcome(write_by(relayed, Target::kBytes, other.key)), FI_EACCES);
  EXPECT_EQ(port.outcome(add_one(0, FI_FENCE)), 0);
}

TEST_F(Recovery, NorDoesAWrongKeyThere) {
  Target other;
  const Forwarder relay(other.address().lanes[0].socket);
  const fi_addr_t relayed = insert({{{relay.front()}}});
  use(peer);
  ASSERT_EQ(port.outcome(write_by(relayed, 0, other.key + 1)), FI_EKEYREJECTED);
  EXPECT_EQ(port.outcome(add_one(0, FI_FENCE)), 0);
  EXPECT_EQ(target.word(0), 1U);
}

TEST_F(Recovery, ASignalByANewNameDoesNotPassABlockByALaterLaneFromBeforeTheRestart) {
  const fi_addr_t lane = insert(selection({1}));
  use(lane);
  Address lanes = target.address();
  lanes.lanes[0].socket.port = 0;
  target.restart(lanes);
  post_a_block_and_its_signal(lane, port.insert(target.name));
  expect_both_to_land();
}

TEST_F(Recovery, NorOneByTheFirstLaneWhoseErrorHasBeenRead) {
  use(peer = insert(selection({0})));
  Address lanes = target.address();
  for (std::size_t lane = 1; lane < lanes.lanes.size(); ++lane) lanes.lanes[lane].socket.port = 0;
  target.restart(lanes);
  ASSERT_EQ(port.outcome(write({}, 0)), FI_ECONNRESET);
  const fi_addr_t fresh = port.insert(target.name);
  use(fresh);
  expect_a_block_to_be_refused(peer, FI_ECONNRESET);
  ok(fi_enable(port.ep()));
  post_a_block_and_its_signal(peer, fresh);
  expect_both_to_land();
}

TEST_F(Recovery, ANewcomerOnOneOfAPeersLanesDoesNotEndTheDoubtOverItsWrite) {
  const SocketAddress moving = target.address().lanes[0].socket;
  target.kill();
  Config config;
  config.lanes.front().advertise = moving.to_string();
  std::uint64_t word = 0;
  Node node = must(Node::start(config));
  const Region region = must(node.register_region(std::as_writable_bytes(std::span(&word, 1))));
  const auto store = [&](fi_addr_t by, std::uint64_t value) {
    const auto key = static_cast<std::uint64_t>(region.handle().key);
    return port.outcome(store_by(by, key, value));
  };
  const std::vector<LaneAddress>& lanes = node.address().lanes;
  fi_addr_t first = insert({{lanes[0], lanes[1]}});
  ASSERT_EQ(store(first, 1), 0);
  must(node.inject({.lane = 1, .direction = FaultDirection::received}));
  ASSERT_EQ(store(first, 2), FI_EHOSTUNREACH);
  ok(fi_av_remove(port.addresses.get(), &first, 1, 0));

  target.restart({{{moving}}});
  use(port.insert(target.name));
  ASSERT_EQ(store(insert({{lanes[2], lanes[2]}}), 3), 0);
  port.endpoint.reset();
  node.clear_faults();
  await("the node has read every connection to its end", [&] {
    return std::ranges::all_of(node.snapshot().origins,
                               [](const auto& origin) { return origin.connections == 0; });
  });
  EXPECT_EQ(read_counter(word), 3U);
}

TEST_F(Recovery, AnAddressFromBeforeARestartIsOnePeerWithTheNewOne) {
  const fi_addr_t stale = peer;
  Address lanes = target.address();
  for (std::size_t lane = 1; lane < lanes.lanes.size(); ++lane) lanes.lanes[lane].socket.port = 0;
  use(stale);
  target.kill();
  target.restart(lanes);
  const fi_addr_t fresh = port.insert(target.name);
  use(fresh);
  expect_one_peer(stale, fresh);
}

TEST_F(Recovery, ASignalByANewNameDoesNotPassAWriteThatIsOutstandingByTheOldOne) {
  Address lanes = target.address();
  for (std::size_t lane = 1; lane < lanes.lanes.size(); ++lane) lanes.lanes[lane].socket.port = 0;
  use(peer);
  target.kill();
  target.restart(lanes);
  target.process().stop();
  ok(write(few, Target::kBytes));
  peer = port.insert(target.name);
  EXPECT_EQ(Link::add_one(0, FI_FENCE), -FI_EAGAIN);
  target.process().signal(SIGCONT);
  EXPECT_EQ(add_one(0, FI_FENCE), -FI_ECONNRESET);
  EXPECT_NE(port.next().error, 0);
  EXPECT_EQ(target.word(0), 0U);
}

TEST_F(Recovery, ABlockThatFailsWithADeadProcessStopsASignalByALaneOfItsSuccessor) {
  Address lanes = target.address();
  for (std::size_t lane = 1; lane < lanes.lanes.size(); ++lane) lanes.lanes[lane].socket.port = 0;
  use(peer);
  target.kill();
  target.restart(lanes);
  target.process().stop();
  ok(write(few, 8));
  peer = port.insert(target.name);
  target.process().signal(SIGCONT);
  ok(write(few, Target::kBytes));
  await("both have failed", [&] { return fi_cntr_readerr(port.writes.get()) == 2; });
  peer = insert(selection({1}));
  EXPECT_EQ(add_one(0, FI_FENCE), -FI_ECONNRESET);
  for (int i = 0; i < 2; ++i) EXPECT_NE(port.next().error, 0);
  EXPECT_EQ(target.word(0), 0U);
}

class LostBlock : public Recovery {
 protected:
  /// The peer restarts, and a block by its old index fails. The error is left unread.
  void lose_a_block() {
    ASSERT_EQ(port.outcome(write(few, 8)), 0);
    const std::uint64_t old_key = target.key;
    target.restart(target.address());
    ok(write_by(peer, 8, old_key));
    await("it has failed", [&] { return fi_cntr_readerr(port.writes.get()) == 1; });
  }
};

TEST_F(LostBlock, StopsASignalByTextThatWasInsertedBeforeTheRestart) {
  const fi_addr_t text = insert(selection({0}));
  lose_a_block();
  peer = text;
  EXPECT_EQ(add_one(0, FI_FENCE), -FI_ECONNRESET);
  EXPECT_EQ(target.word(0), 0U);
}

TEST_F(LostBlock, StopsASignalThoughItsIndexHasBeenReplaced) {
  lose_a_block();
  ok(fi_av_remove(port.addresses.get(), &peer, 1, 0));
  peer = port.insert(target.name);
  EXPECT_EQ(add_one(0, FI_FENCE), -FI_ECONNRESET);
  EXPECT_EQ(target.word(0), 0U);
  EXPECT_EQ(port.next().error, FI_ECONNRESET);
  EXPECT_EQ(port.outcome(add_one(0, FI_FENCE)), 0);
}

TEST_F(LostBlock, StopsASignalThoughTheSuccessorIsSilent) {
  lose_a_block();
  target.process().stop();
  peer = port.insert(target.name);
  EXPECT_EQ(add_one(0, FI_FENCE), -FI_EHOSTUNREACH);
  target.process().signal(SIGCONT);
  EXPECT_EQ(target.word(0), 0U);
}

TEST_F(Recovery, TheKeysOfANodesOwnRegionsAreRejected) {
  for (const std::uint64_t key : {1, 2}) {
    std::uint64_t word = 0;
    const auto read = [&] { return fi_read(port.ep(), &word, 8, nullptr, peer, 0, key, nullptr); };
    EXPECT_EQ(port.outcome(retry(read)), FI_EKEYREJECTED);
    ok(fi_enable(port.ep()));
  }
}

TEST_F(Recovery, ASignalByANewNameDoesNotPassAWriteByTheOldOne) {
  Address lanes = target.address();
  for (std::size_t lane = 1; lane < lanes.lanes.size(); ++lane) lanes.lanes[lane].socket.port = 0;
  use(peer);
  target.kill();
  target.restart(lanes);
  target.process().stop();
  const fi_addr_t fresh = port.insert(target.name);
  EXPECT_EQ(Link::write(few, Target::kBytes), -FI_EAGAIN);
  target.process().signal(SIGCONT);
  ok(write(few, Target::kBytes));
  peer = fresh;
  ok(add_one(0, FI_FENCE));
  EXPECT_NE(port.next().error, 0);
  EXPECT_EQ(port.next().error, FI_ECANCELED);
  EXPECT_EQ(target.word(0), 0U);
}

TEST_F(Recovery,
       ABlockThatFailsWithADeadProcessStopsASignalByItsIndexThoughThatLeadsToTheSuccessor) {
  Address lanes = target.address();
  for (std::size_t lane = 1; lane < lanes.lanes.size(); ++lane) lanes.lanes[lane].socket.port = 0;
  use(peer);
  target.kill();
  target.restart(lanes);
  target.process().stop();
  ok(write(few, 8));
  std::ignore = port.insert(target.name);
  target.process().signal(SIGCONT);
  EXPECT_EQ(add_one(0, FI_FENCE), -FI_ECONNRESET);
  EXPECT_NE(port.next().error, 0);
  EXPECT_TRUE(untouched(target.bytes(0, 16)));
}

TEST_F(Recovery, AnIndexThatIsInsertedWhileTheOnlyOneIsAskedAgainDoesNotPassItsWork) {
  use(peer);
  target.restart();
  ASSERT_EQ(port.outcome(ping(peer)), FI_ECONNRESET);
  ok(fi_enable(port.ep()));
  const Forwarder relay(target.address().lanes[0].socket);
  target.process().stop();
  ok(Link::write(few, Target::kBytes));
  peer = name({{{relay.front()}}});
  EXPECT_EQ(Link::add_one(0, FI_FENCE), -FI_EAGAIN);
  target.process().signal(SIGCONT);
  ok(add_one(0, FI_FENCE));
  expect_both_to_fail(FI_EACCES);
}

TEST_F(Recovery, AnUnrelatedNameIsAcceptedWhileTheOnlyIndexIsAskedAgain) {
  Target other;
  use(peer);
  target.kill();
  ASSERT_EQ(port.outcome(ping(peer)), FI_EHOSTUNREACH);
  ok(fi_enable(port.ep()));
  ok(Link::write(few, 0));
  ok(try_write_by(port.insert(other.name), 0, other.key));
  const std::multiset errors{port.next().error, port.next().error};
  EXPECT_EQ(errors, (std::multiset{0, FI_EHOSTUNREACH}));
}

TEST_F(Recovery, ASuccessorWithOneOfTheOldLanesCanBeAskedAboutKeysBeforeItsFirstWrite) {
  Address lanes = target.address();
  for (std::size_t lane = 1; lane < lanes.lanes.size(); ++lane) lanes.lanes[lane].socket.port = 0;
  use(peer);
  target.restart(lanes);
  ASSERT_EQ(port.outcome(ping(peer)), FI_ECONNRESET);
  ok(fi_enable(port.ep()));
  use(peer);
  Target silent;
  silent.process().stop();
  ok(write_by(port.insert(silent.name), 0, silent.key));
  EXPECT_EQ(port.outcome(add_one(0, FI_FENCE)), 0);
  EXPECT_EQ(target.word(0), 1U);
}

TEST_F(Recovery, ANeighbourThatHasTakenAPortIsAnotherPeerAfterAFailure) {
  Target neighbour;
  const fi_addr_t stale = peer;
  const Address taken = selection({2});
  const fi_addr_t moved = insert(taken);
  use(stale);
  use(moved);
  target.kill();
  target.restart(selection({0, 1}));
  neighbour.kill();
  neighbour.restart({{taken.lanes[0], neighbour.address().lanes[1]}});
  ASSERT_NE(port.outcome(add_one(0, 0)), 0);
  ok(fi_enable(port.ep()));
  for (int round = 0; round < 2; ++round) {
    ok(add_one(0, 0));
    ok(write_by(moved, 0, neighbour.key));
    EXPECT_EQ(port.next().error, 0);
    EXPECT_EQ(port.next().error, 0);
  }
  EXPECT_EQ(target.word(0), 2U);
}

TEST_F(Recovery, ARelayThatHasAnsweredIsOnePeerWithTheNodeBehindIt) {
  const Forwarder relay(target.address().lanes[0].socket);
  const fi_addr_t relayed = insert({{{relay.front()}}});
  expect_one_peer(relayed, peer);
  use(relayed);
  expect_one_peer(peer, relayed, 8);
}

/// Passes nothing on until it is opened.
class ClosedRelay {
 public:
  explicit ClosedRelay(const SocketAddress& to)
      : relay_(to, [this](const auto&) { is_open_.wait(false); }) {}
  ClosedRelay(const ClosedRelay&) = delete;
  ClosedRelay& operator=(const ClosedRelay&) = delete;
  ~ClosedRelay() { open(); }

  [[nodiscard]] Address address() const { return {{{relay_.front()}}}; }
  void open() {
    is_open_ = true;
    is_open_.notify_all();
  }

 private:
  std::atomic<bool> is_open_ = false;
  Forwarder relay_;
};

class SlowSpelling : public Recovery {
 protected:
  /// Long enough for a signal that is not held to land.
  static void give_it_time() { std::this_thread::sleep_for(100ms); }

  void expect_a_rejection_to_stop(int later_operations) {
    EXPECT_EQ(port.next().error, FI_EACCES);
    for (int i = 0; i < later_operations; ++i) EXPECT_EQ(port.next().error, FI_ECANCELED);
    EXPECT_EQ(target.word(0), 0U);
  }

  ClosedRelay relay{target.address().lanes[0].socket};
  const fi_addr_t whole = peer;
  const fi_addr_t relayed = name(relay.address());
};

TEST_F(SlowSpelling, ASignalDoesNotPassWhatARelayThatHasYetToAnswerHolds) {
  post_a_block_and_its_signal(relayed, whole);
  expect_both_to_land();
}

TEST_F(SlowSpelling, TextTakesNoWorkUntilItHasBeenAnswered) {
  const fi_addr_t text = insert(relay.address());
  EXPECT_EQ(try_write_by(text, 8, target.key), -FI_EAGAIN);
  use(whole);
  EXPECT_EQ(try_write_by(text, 8, target.key), -FI_EAGAIN);
  relay.open();
  post_a_block_and_its_signal(text, whole);
  expect_both_to_land();
}

TEST_F(SlowSpelling, NorDoesWhatFollowsAFenceThatTheRelayHolds) {
  use(whole);
  peer = relayed;
  ok(write(few, Target::kBytes));
  ok(add_one(0, FI_FENCE));
  peer = whole;
  ok(add_one(0, 0));
  give_it_time();
  relay.open();
  expect_a_rejection_to_stop(2);
}

TEST_F(SlowSpelling, ASignalByARelayDoesNotPassWhatTheNodesOwnNameHolds) {
  const Forwarder last(target.address().lanes[3].socket);
  const fi_addr_t quick = insert({{{last.front()}}});
  use(quick);
  target.process().stop();
  ok(write(few, Target::kBytes));
  peer = quick;
  ok(add_one(0, FI_FENCE));
  target.process().signal(SIGCONT);
  expect_a_rejection_to_stop(1);
}

TEST_F(SlowSpelling, TheyAreOrderedAfterAFailureToo) {
  relay.open();
  for (int round = 0; round < 3; ++round) {
    use(whole);
    target.process().stop();
    peer = relayed;
    ok(write(few, Target::kBytes));
    peer = whole;
    ok(add_one(0, FI_FENCE));
    target.process().signal(SIGCONT);
    expect_a_rejection_to_stop(1);
    ok(fi_enable(port.ep()));
  }
}

TEST_F(SlowSpelling, AWriteByARelayWhichNeverAnswersIsRefused) {
  expect_a_block_to_be_refused(insert(relay.address()), FI_EHOSTUNREACH);
}

/// The relay's address goes through fi_av_insert.
class UnlistedName : public SlowSpelling {
 protected:
  [[nodiscard]] Name looked_up(fi_addr_t index) const {
    Name name{};
    std::size_t bytes = name.size();
    ok(fi_av_lookup(port.addresses.get(), index, name.data(), &bytes));
    return name;
  }

  /// As if another process had been at the relay's address.
  [[nodiscard]] fi_addr_t anothers_name() const {
    return insert(other_relay.address(), target.address().incarnation ^ 1U);
  }

  ClosedRelay other_relay{target.address().lanes[0].socket};
};

TEST_F(UnlistedName, AKeyThatAnyAddressOfTheNodeHasUsedStopsASignalInAnotherRegion) {
  ASSERT_EQ(port.outcome(write_by(insert(selection({1, 2})), 24, target.second_key)), 0);
  post_a_block_and_its_signal(anothers_name(), whole);
  expect_a_stray_block_to_stop_its_signal(FI_EHOSTUNREACH);
}

TEST_F(UnlistedName, ThoughThatAddressUsesItOnlyAfterTheWrite) {
  ok(write_by(anothers_name(), 8, target.second_key));
  ok(write(few, 16));
  ok(write_by(insert(selection({1, 2})), 24, target.second_key));
  ok(add_one(0, FI_FENCE));
  std::multiset<int> errors;
  for (int i = 0; i < 4; ++i) errors.insert(port.next().error);
  EXPECT_EQ(errors, (std::multiset{0, 0, FI_ECANCELED, FI_EHOSTUNREACH}));
  EXPECT_EQ(target.word(0), 0U);
}

TEST_F(UnlistedName, TextThatWasLookedUpMustStillBeAnswered) {
  expect_a_block_to_be_refused(port.insert(looked_up(insert(relay.address()))), FI_EHOSTUNREACH);
}

TEST_F(UnlistedName, TheNodesOwnNameIsOnePeerWithItThoughEveryLaneHasChanged) {
  const fi_addr_t old = port.insert(looked_up(relayed));
  post_a_block_and_its_signal(old, whole);
  expect_both_to_land();
  expect_one_peer(old, whole, 16);
}

TEST_F(UnlistedName, HoweverManyOtherRegionsAreWrittenInBetween) {
  constexpr std::uint64_t kOthers = 300;
  peer = port.insert(looked_up(relayed));
  for (std::uint64_t n = 0; n <= kOthers; ++n) ok(write_by(peer, 8, target.key + 1 + n));
  peer = whole;
  ok(add_one(0, FI_FENCE));
  for (std::uint64_t n = 0; n <= kOthers; ++n) ASSERT_NE(port.next().error, 0);
  EXPECT_EQ(port.next().error, FI_ECANCELED);
  EXPECT_EQ(target.word(0), 0U);
}

/// One process has listed a floating address as its only lane, and has died. That address now leads
/// to the target, which does not list it. A block goes by it, and its signal by the target's name.
class MovedAddress : public Recovery {
 protected:
  void SetUp() override {
    first.advertised = floating.front();
    first.restart({{first.address().lanes[0]}});
    use(old = port.insert(first.name));
    use(whole);
    floating.lead_to(target.address().lanes[0].socket);
    first.kill();
  }
  void TearDown() override {
    is_stalled = false;
    is_stalled.notify_all();
  }

  void expect_the_signal_to_follow_a_block_by(fi_addr_t writer) {
    use(writer);
    is_stalled = true;
    post_a_block_and_its_signal(writer, whole);
    expect_both_to_land();
    expect_one_peer(writer, whole, 16);
    EXPECT_TRUE(untouched(first.memory));
  }

  Target first;
  std::atomic<bool> is_stalled = false;
  Forwarder floating{first.address().lanes[0].socket,
                     [this](const auto&) { is_stalled.wait(true); }};
  const fi_addr_t whole = peer;
  fi_addr_t old = 0;
};

TEST_F(MovedAddress, AsTextItIsOnePeerWithTheProcessThatHasItNow) {
  expect_the_signal_to_follow_a_block_by(insert(first.address()));
}

TEST_F(MovedAddress, SoIsTheOldNameOnceTheAddressHasBeenInsertedAgain) {
  std::ignore = insert(first.address());
  expect_the_signal_to_follow_a_block_by(old);
}

TEST_F(MovedAddress, WhileItIsStalledNeitherOfThemTakesTheBlock) {
  is_stalled = true;
  expect_a_block_to_be_refused(insert(first.address()), FI_EHOSTUNREACH);
  expect_a_block_to_be_refused(old, FI_EHOSTUNREACH);
}

TEST_F(MovedAddress, TheOldNameReachesNobodyUntilTheEndpointIsEnabledAgain) {
  post_a_block_and_its_signal(old, old);
  for (int i = 0; i < 2; ++i) EXPECT_EQ(port.next().error, FI_ECONNRESET);
  EXPECT_TRUE(untouched(target.memory));
  ok(fi_enable(port.ep()));
  expect_the_signal_to_follow_a_block_by(old);
}

TEST_F(MovedAddress, ABlockByTheOldNameStopsASignalInTheSameRegion) {
  ok(write_by(old, 8, target.key));
  ok(add_one(0, FI_FENCE));
  expect_a_stray_block_to_stop_its_signal(FI_ECONNRESET);
}

TEST_F(MovedAddress, AndIfOnlyItsLastSegmentIsInThatRegion) {
  const iovec local{const_cast<std::byte*>(data.data()), 16};
  const std::array<fi_rma_iov, 2> remote{{{8, 8, target.second_key}, {16, 8, target.key}}};
  const fi_msg_rma block{&local, nullptr, 1, old, remote.data(), 2};
  ok(fi_writemsg(port.ep(), &block, 0));
  ok(add_one(0, FI_FENCE));
  expect_a_stray_block_to_stop_its_signal(FI_ECONNRESET);
}

TEST_F(MovedAddress, AndIfTheOldNameIsRemovedBeforeTheSignal) {
  ok(write_by(old, 8, target.key));
  ASSERT_EQ(fi_cntr_wait(port.writes.get(), UINT64_MAX, kPatienceMs), -FI_EAVAIL);
  ok(fi_av_remove(port.addresses.get(), &old, 1, 0));
  ok(add_one(0, FI_FENCE));
  expect_a_stray_block_to_stop_its_signal(FI_ECONNRESET);
}

TEST_F(MovedAddress, ABlockByTheOldNameWithAKeyNeverSentToItsOwnerStopsItsSignal) {
  post_a_block_and_its_signal(old, whole);
  expect_a_stray_block_to_stop_its_signal(FI_ECONNRESET);
}

TEST_F(MovedAddress, KnownIssueABlockWithNobodysKeyStopsNoSignal) {
  ASSERT_EQ(port.outcome(write_by(old, 8, target.key ^ 1U)), FI_ECONNRESET);
  EXPECT_EQ(port.outcome(add_one(0, FI_FENCE)), 0);
}

TEST_F(MovedAddress, AndIfTheFenceGoesAstrayTooAndTheSignalHasNone) {
  ok(write_by(old, 8, target.second_key));
  ok(store_by(old, target.second_key, 1, FI_FENCE));
  ok(add_one(0, 0));
  for (int i = 0; i < 3; ++i) EXPECT_NE(port.next().error, 0);
  EXPECT_TRUE(untouched(target.memory));
}

TEST_F(MovedAddress, AndThoughNobodyAnswersAtTheAddress) {
  is_stalled = true;
  post_a_block_and_its_signal(old, whole);
  expect_a_stray_block_to_stop_its_signal(FI_EHOSTUNREACH);
}

TEST_F(MovedAddress, AndAmongMoreKeysThanOneQuestionHoldsWhichByThemselvesStopNothing) {
  constexpr std::uint64_t kOthers = 300;
  for (const std::uint64_t first_key : {target.second_key, first.second_key}) {
    reopen();
    ok(write_by(old, 8, first_key));
    for (std::uint64_t n = 0; n < kOthers; ++n) ok(write_by(old, 8, first.key + n));
    ok(add_one(0, FI_FENCE));
    std::multiset<int> errors;
    for (std::uint64_t n = 0; n < kOthers + 2; ++n) errors.insert(port.next().error);
    const unsigned signals = first_key == target.second_key ? 0 : 1;
    EXPECT_EQ(errors.count(0), signals);
    EXPECT_EQ(target.word(0), signals);
  }
}

/// A name with another first lane, as after a renumbering. Only the relay there leads to the node.
class NewName : public Recovery {
 protected:
  void SetUp() override {
    use(old);
    must(target.control().inject({.lane = 1}));
  }

  ClosedRelay relay{target.address().lanes[0].socket};
  const fi_addr_t old = peer;
  const fi_addr_t fresh = insert({{relay.address().lanes[0], target.address().lanes[1]}});
};

TEST_F(NewName, AWriteIsRefusedAtEachTryWhileItIsNotAnswered) {
  for (int round = 0; round < 2; ++round) {
    expect_a_block_to_be_refused(fresh, FI_EHOSTUNREACH);
    ok(fi_enable(port.ep()));
  }
  EXPECT_EQ(port.outcome(add_one(0, 0)), 0);
}

TEST_F(NewName, ItIsNotPassedAtItsSecondTry) {
  peer = fresh;
  ASSERT_EQ(write(few, 8), -FI_EHOSTUNREACH);
  ok(fi_enable(port.ep()));
  use(old);
  EXPECT_EQ(Link::write(few, Target::kBytes), -FI_EAGAIN);
  relay.open();
  ok(write(few, Target::kBytes));
  peer = old;
  ok(add_one(0, FI_FENCE));
  EXPECT_EQ(port.next().error, FI_EACCES);
  EXPECT_EQ(port.next().error, FI_ECANCELED);
  EXPECT_EQ(target.word(0), 0U);
}

TEST_F(Recovery, ASignalFollowsAWriteByARelayWhichOnceLedToTheNode) {
  std::optional<Forwarder> relay(std::in_place, target.address().lanes[0].socket);
  const fi_addr_t relayed = insert({{{relay->front()}}});
  const fi_addr_t whole = peer;
  use(whole);
  use(relayed);
  ASSERT_EQ(port.outcome(write(few, Target::kBytes)), FI_EACCES);
  ok(fi_enable(port.ep()));
  use(whole);
  relay.reset();
  post_a_block_and_its_signal(relayed, whole);
  expect_both_to_land();
}

TEST_F(Recovery, AWriteByARelayThatHasFailedTwiceDoesNotLandOnALaterOne) {
  const Forwarder relay(target.address().lanes[0].socket);
  const fi_addr_t whole = std::exchange(peer, insert({{{relay.front()}}}));
  ASSERT_EQ(port.outcome(write(few, 0)), 0);
  must(target.control().inject({.lane = 0, .direction = FaultDirection::received}));
  for (int round = 0; round < 2; ++round) {
    ASSERT_EQ(failure(write(ConstBytes(data).first(8), kWord)), FI_EHOSTUNREACH);
    ok(fi_enable(port.ep()));
  }
  peer = whole;
  expect_that_a_new_write_stays();
}

/// A write by a relay has failed, and lies in the target's sockets. The relay now leads to another
/// node.
class StandbyBehindARelay : public Recovery {
 protected:
  void SetUp() override {
    ASSERT_EQ(port.outcome(write(few, 0)), 0);
    must(target.control().inject({.lane = 0, .direction = FaultDirection::received}));
    ASSERT_EQ(port.outcome(write(ConstBytes(data).first(8), kWord)), FI_EHOSTUNREACH);
    relay.lead_to(standby.address().lanes[0].socket);
  }

  void expect_that_a_write_by_name_stays() {
    await("the standby has been dialled", [&] {
      return !nlohmann::json::parse(must(standby.control().status())).at("origins").empty();
    });
    std::this_thread::sleep_for(200ms);  // For its answer to the reset, which nothing shows.
    peer = whole;
    expect_that_a_new_write_stays();
  }

  Target standby;
  Forwarder relay{target.address().lanes[0].socket};
  const fi_addr_t whole = std::exchange(peer, insert({{{relay.front()}}}));
};

TEST_F(StandbyBehindARelay, ItsAnswerDoesNotEndTheDoubtAfterTheRelayWasRemoved) {
  ok(fi_av_remove(port.addresses.get(), &peer, 1, 0));
  expect_that_a_write_by_name_stays();
}

TEST_F(StandbyBehindARelay, NorAfterAnotherEndpointWasOpened) {
  reopen();
  expect_that_a_write_by_name_stays();
}

TEST_F(StandbyBehindARelay, NorAfterItHasBeenUsedInTheNodesPlace) {
  ok(fi_enable(port.ep()));
  ASSERT_EQ(port.outcome(write_by(peer, 0, standby.key)), 0);
  expect_that_a_write_by_name_stays();
}

// The node answers by the relay, so the old endpoint is sent there for its reset, and meets
// another.
TEST_F(Recovery, AStandbyThatTakesARelayJustAfterTheNodeHasAnsweredThereDoesNotEndTheDoubt) {
  const fi_addr_t whole = std::exchange(peer, insert(selection({1, 1})));
  ASSERT_EQ(port.outcome(write(few, 0)), 0);
  must(target.control().inject({.lane = 1, .direction = FaultDirection::received}));
  ASSERT_EQ(port.outcome(write(ConstBytes(data).first(8), kWord)), FI_EHOSTUNREACH);
  ok(fi_av_remove(port.addresses.get(), &peer, 1, 0));

  const Target standby;
  const SocketAddress next = standby.address().lanes[0].socket;
  std::atomic<Forwarder*> turned = nullptr;
  Forwarder relay(target.address().lanes[0].socket,
                  [&](const Forwarder::Passage&) { turned.load()->lead_to(next); });
  turned = &relay;
  peer = insert({{{relay.front()}}});
  EXPECT_NE(port.outcome(write(few, 0)), 0);

  ok(fi_av_remove(port.addresses.get(), &peer, 1, 0));
  ok(fi_enable(port.ep()));
  peer = whole;
  expect_that_a_new_write_stays();
}

/// A relay has led to another node, and is turned to the target.
class TurnedRelay : public Recovery {
 protected:
  void write_to_the_first(fi_addr_t by) { ASSERT_EQ(port.outcome(write_by(by, 0, key)), 0); }

  void turn_the_relay() {
    relay.lead_to(target.address().lanes[0].socket);
    region.reset();
    first.reset();
  }

  void expect_a_failed_block_to_stop_its_signal(fi_addr_t by) {
    turn_the_relay();
    const fi_addr_t whole = peer;
    post_a_block_and_its_signal(by, whole);
    EXPECT_NE(port.next().error, 0);
    EXPECT_EQ(port.next().error, FI_ECANCELED);
    EXPECT_TRUE(untouched(target.bytes(0, 16)));
    ok(fi_enable(port.ep()));
    expect_one_peer(by, whole);
  }

  static Config with_a_private_lane() {
    Config config = config_for(private_lanes(4));
    config.lanes.back().advertise = private_lane();
    return config;
  }

  std::uint64_t word = 0;
  std::optional<Node> first = must(Node::start(with_a_private_lane()));
  std::optional<Region> region =
      must(first->register_region(std::as_writable_bytes(std::span(&word, 1))));
  const std::uint64_t key = static_cast<std::uint64_t>(region->handle().key);
  Forwarder relay{first->address().lanes[0].socket};
};

TEST_F(TurnedRelay, AFailedBlockStopsASignalThoughBothNodesHadRunAtOnce) {
  const fi_addr_t relayed = insert({{{relay.front()}}});
  use(peer);
  write_to_the_first(relayed);
  expect_a_failed_block_to_stop_its_signal(relayed);
}

TEST_F(TurnedRelay, AndThoughItWasGivenBesideALaneOfTheFirstNode) {
  const fi_addr_t relayed = insert({{{relay.front()}, first->address().lanes.back()}});
  write_to_the_first(relayed);
  expect_a_failed_block_to_stop_its_signal(relayed);
}

TEST_F(TurnedRelay, ItStopsASignalByItsOwnIndexToo) {
  const fi_addr_t relayed = insert({{{relay.front()}, first->address().lanes.back()}});
  write_to_the_first(relayed);
  turn_the_relay();
  post_a_block_and_its_signal(relayed, peer);
  peer = relayed;
  ok(add_one(16, FI_FENCE));
  for (int i = 0; i < 3; ++i) EXPECT_NE(port.next().error, 0);
  EXPECT_TRUE(untouched(target.memory));
}

TEST_F(TurnedRelay, SoDoesABlockThatTheFirstNodeRejectsOverAConnectionFromBefore) {
  const fi_addr_t relayed = insert({{{relay.front()}}});
  write_to_the_first(relayed);
  relay.lead_to(target.address().lanes[0].socket);
  post_a_block_and_its_signal(relayed, peer);
  expect_a_stray_block_to_stop_its_signal(FI_EKEYREJECTED);
}

TEST_F(TurnedRelay, ABlockWithNobodysKeyStopsASignalThoughItIsSlowToMeetThatProcess) {
  std::atomic<bool> is_stalled = false;
  Forwarder slow{first->address().lanes[0].socket, [&](const auto&) { is_stalled.wait(true); }};
  const fi_addr_t relayed = insert({{{slow.front()}}});
  use(peer);
  write_to_the_first(relayed);
  slow.lead_to(target.address().lanes[0].socket);
  turn_the_relay();
  is_stalled = true;
  EXPECT_EQ(write_by(relayed, 8, target.key ^ 1U), 0);
  EXPECT_EQ(add_one(0, FI_FENCE), 0);
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  is_stalled = false;
  is_stalled.notify_all();
  expect_a_stray_block_to_stop_its_signal(FI_ECONNRESET);
}

TEST_F(TurnedRelay, AFirstWriteThatNobodyAnswersThereCancelsNoFence) {
  const fi_addr_t relayed = insert({{{relay.front()}}});
  use(relayed);
  region.reset();
  first.reset();
  ok(write_by(relayed, 0, key));
  ok(add_one(0, FI_FENCE));
  const std::multiset errors{port.next().error, port.next().error};
  EXPECT_EQ(errors, (std::multiset{0, FI_EHOSTUNREACH}));
  EXPECT_EQ(target.word(0), 1U);
}

TEST_F(TurnedRelay, WorkWithAKeyThatHasWorkedAtTheFirstNodeHoldsUpNobody) {
  const fi_addr_t relayed = insert({{{relay.front()}, first->address().lanes.back()}});
  write_to_the_first(relayed);
  region.reset();
  first.reset();
  expect_no_delay(relayed, key, peer, target.key);
}

/// A node's first lane leads to another node. It is used by its other lanes, and by a relay.
class ForeignFirstLane : public Recovery {
 protected:
  /// The first error, or zero. Which of the two nodes answers first is a matter of chance.
  int write_with_a_first_lane_of(const Address& other, unsigned rounds) {
    Config config = config_for(private_lanes(3));
    config.lanes.front().advertise = other.lanes.front().socket.to_string();
    std::uint64_t word = 0;
    Node node = must(Node::start(config));
    const Region region = must(node.register_region(std::as_writable_bytes(std::span(&word, 1))));
    const auto key = static_cast<std::uint64_t>(region.handle().key);
    const std::vector<LaneAddress> lanes = node.address().lanes;
    const Forwarder relay(lanes[2].socket);
    const std::array direct{insert({{lanes[1], lanes[0]}}), insert({{lanes[1]}})};
    const fi_addr_t relayed = insert({{{relay.front()}}});
    for (unsigned round = 0; round < rounds; ++round) {
      reopen();
      for (const fi_addr_t by : {direct[round % 2], relayed, direct[round % 2]}) {
        const int error = port.outcome(write_by(by, 0, key));
        if (error != 0) return error;
      }
    }
    return 0;
  }
};

TEST_F(ForeignFirstLane, OneThatTheOriginHasTooFailsNothing) {
  const auto name = port.name();
  std::array<char, Endpoint::kAddressBytes> text{};
  std::size_t room = text.size();
  const Address own =
      must(Address::parse(fi_av_straddr(port.addresses.get(), &name, text.data(), &room)));
  EXPECT_EQ(write_with_a_first_lane_of(own, 40), 0);
}

TEST_F(ForeignFirstLane, NorDoesOneThatLeadsToAThirdNode) {
  EXPECT_EQ(write_with_a_first_lane_of(target.address(), 1000), 0);
}

/// Nodes that list nothing but one private lane, as containers on several hosts do. Each is given
/// by that and by a relay of its own, which comes first if the parameter is true.
class PrivateLaneAndRelay : public Recovery, public testing::WithParamInterface<bool> {
 protected:
  struct Container {
    std::uint64_t word = 0;
    std::optional<Node> node;
    std::optional<Region> region;
    std::optional<Forwarder> wire;  ///< Which can hold bytes back.
    std::optional<Forwarder> relay;
    Address inner;
    fi_addr_t index = 0;
  };

  void SetUp() override {
    for (Container& each : containers) {
      each.inner = must(Node::start(config_for(private_lanes(1)))).address();
      Config config = config_for(each.inner);
      config.lanes.front().advertise = private_lane();
      each.node = must(Node::start(config));
      each.region =
          must(each.node->register_region(std::as_writable_bytes(std::span(&each.word, 1))));
      each.wire.emplace(each.inner.lanes.front().socket,
                        [this, &each](const auto&) { held.wait(&each); });
      each.relay.emplace(each.wire->front());
      Address address{{each.node->address().lanes.front(), {each.relay->front()}}};
      if (GetParam()) std::ranges::reverse(address.lanes);
      each.index = insert(address);
    }
  }

  void TearDown() override { let_go(); }

  void let_go() {
    held = nullptr;
    held.notify_all();
  }

  [[nodiscard]] ssize_t store(const Container& to, std::uint64_t value,
                              std::uint64_t flags = 0) const {
    return store_by(to.index, static_cast<std::uint64_t>(to.region->handle().key), value, flags);
  }

  std::atomic<const Container*> held = nullptr;
  std::array<Container, 6> containers;
};

TEST_P(PrivateLaneAndRelay, NoTwoAreTakenForOne) {
  for (unsigned round = 0; round < 100; ++round) {
    reopen();
    for (int turn = 0; turn < 2; ++turn) {
      for (const Container& each : containers) ok(store(each, round, FI_FENCE));
      for (std::size_t n = 0; n < containers.size(); ++n) ASSERT_EQ(port.next().error, 0) << round;
    }
  }
}

TEST_P(PrivateLaneAndRelay, AStandbysAnswerDoesNotEndTheDoubtOverAWrite) {
  Container& first = containers[0];
  const Container& standby = containers[1];
  ASSERT_EQ(port.outcome(store(first, 1)), 0);
  held = &first;
  ASSERT_EQ(port.outcome(store(first, 2)), FI_EHOSTUNREACH);
  first.relay->lead_to(standby.inner.lanes.front().socket);
  reopen();
  std::this_thread::sleep_for(1s);  // For its answer to the reset, which nothing shows.

  first.index = insert(first.inner);
  ASSERT_EQ(port.outcome(store(first, 3)), 0);
  port.endpoint.reset();
  let_go();
  await("the node has read every connection to its end", [&] {
    return std::ranges::all_of(first.node->snapshot().origins,
                               [](const auto& origin) { return origin.connections == 0; });
  });
  EXPECT_EQ(read_counter(first.word), 3U);
}

INSTANTIATE_TEST_SUITE_P(, PrivateLaneAndRelay, testing::Bool());

/// A write by a relay has failed, and the relay still has it.
class WriteInARelay : public Recovery {
 protected:
  void SetUp() override {
    ASSERT_EQ(store(relayed, 1), 0);
    holds = true;
    ASSERT_EQ(store(relayed, 2), FI_EHOSTUNREACH);
  }
  void TearDown() override { let_go(); }

  [[nodiscard]] int store(fi_addr_t by, std::uint64_t value) const {
    const auto key = static_cast<std::uint64_t>(region.handle().key);
    return port.outcome(store_by(by, key, value));
  }

  void let_go() {
    holds = false;
    holds.notify_all();
  }

  void expect_that_a_write_by_its_name_stays() {
    ASSERT_EQ(store(insert(node.address()), 3), 0);
    port.endpoint.reset();
    let_go();
    await("the node has read every connection to its end", [&] {
      return std::ranges::all_of(node.snapshot().origins,
                                 [](const auto& origin) { return origin.connections == 0; });
    });
    EXPECT_EQ(read_counter(word), 3U);
  }

  std::uint64_t word = 0;
  Node node = must(Node::start({}));
  const Region region = must(node.register_region(std::as_writable_bytes(std::span(&word, 1))));
  std::atomic<bool> holds = false;
  const Forwarder relay{node.address().lanes[0].socket, [this](const auto&) { holds.wait(true); }};
  fi_addr_t relayed = insert({{{relay.front()}}});
};

TEST_F(WriteInARelay, TheWriteDoesNotLandOnOneMadeAfterTheEndpointWasEnabledAgain) {
  ok(fi_enable(port.ep()));
  expect_that_a_write_by_its_name_stays();
}

TEST_F(WriteInARelay, NorAfterTheRelayWasRemoved) {
  ok(fi_av_remove(port.addresses.get(), &relayed, 1, 0));
  expect_that_a_write_by_its_name_stays();
}

TEST_F(WriteInARelay, NorAfterAnotherEndpointWasOpened) {
  reopen();
  expect_that_a_write_by_its_name_stays();
}

// Its first lane is a relay's, so this is like the name of a node whose first card is renumbered.
TEST_F(Recovery, AnAddressWithAnotherFirstLaneIsOnePeerFromItsFirstOperationOn) {
  const Forwarder relay(target.address().lanes[0].socket);
  Address other = target.address();
  other.lanes[0].socket = relay.front();
  use(peer);
  const fi_addr_t old = std::exchange(peer, insert(other));
  ok(write(few, Target::kBytes));
  peer = old;
  ok(add_one(0, FI_FENCE));
  EXPECT_EQ(port.next().error, FI_EACCES);
  EXPECT_EQ(port.next().error, FI_ECANCELED);
  EXPECT_EQ(target.word(0), 0U);
}

TEST_F(Recovery, AndAlsoIfBothAreUsedAtOnceAndItIsAnsweredLater) {
  const Forwarder relay(target.address().lanes[0].socket,
                        [](const auto&) { std::this_thread::sleep_for(20ms); });
  const SocketAddress second = target.address().lanes[1].socket;
  const fi_addr_t direct = name(selection({2}));
  peer = name({{{relay.front()}, {second}}});
  must(target.control().inject({.lane = 1}));
  target.process().stop();
  ok(write(few, Target::kBytes));
  peer = direct;
  ok(add_one(0, FI_FENCE));
  target.process().signal(SIGCONT);
  EXPECT_EQ(port.next().error, FI_EACCES);
  EXPECT_EQ(port.next().error, FI_ECANCELED);
  EXPECT_EQ(target.word(0), 0U);
}

TEST_F(Recovery, ALoneLaneThatHasDiedKeepsTheOthersAcrossFailuresThoughAnotherWasUsedFirst) {
  use(insert(selection({0})));
  use(peer = insert(selection({1})));
  must(target.control().inject({.action = FaultAction::kill, .lane = 1}));
  ASSERT_EQ(port.outcome(write(few, Target::kBytes)), FI_EACCES);
  ok(fi_enable(port.ep()));
  EXPECT_EQ(port.outcome(add_one(0, 0)), 0);
  target.process().stop();
  for (int round = 0; round < 2; ++round) {
    ASSERT_EQ(failure(write(few, 8)), FI_EHOSTUNREACH);
    ok(fi_enable(port.ep()));
  }
  target.process().signal(SIGCONT);
  EXPECT_EQ(port.outcome(add_one(0, 0)), 0);
}

using RecoveryTimed = Recovery;

TEST_F(RecoveryTimed, RemovingARestartedPeerDoesNotWaitForItsWritesToExpire) {
  use(peer);
  target.process().stop();
  ok(write(few, 0));
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  target.restart();
  ASSERT_EQ(port.next().error, FI_ECONNRESET);
  ok(fi_enable(port.ep()));
  ok(write(few, 0));
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  const auto began = std::chrono::steady_clock::now();
  ok(fi_av_remove(port.addresses.get(), &peer, 1, 0));
  EXPECT_LT(std::chrono::steady_clock::now() - began, std::chrono::milliseconds(500));
  EXPECT_NE(port.next().error, 0);
}

TEST_F(RecoveryTimed, EachEndpointWaitsItsOwnTwoSecondsForAPeerThatWasInsertedAgain) {
  using Clock = std::chrono::steady_clock;
  using namespace std::chrono_literals;
  std::array<Owned<fid_ep>, 3> endpoints;
  for (Owned<fid_ep>& ep : endpoints) {
    ep = port.open_endpoint();
    ok(fi_ep_bind(ep.get(), &port.addresses->fid, 0));
    ok(fi_ep_bind(ep.get(), &port.queue->fid, FI_TRANSMIT));
    ok(fi_enable(ep.get()));
  }
  const auto post = [&](std::size_t by) {
    ok(fi_write(endpoints[by].get(), few.data(), 8, nullptr, peer, 0, target.key, context(by)));
  };
  target.kill();
  // Two endpoints leave work in doubt.
  post(0);
  post(1);
  for (int i = 0; i < 2; ++i) ASSERT_EQ(port.next().error, FI_EHOSTUNREACH);
  reinsert();

  std::array<Clock::time_point, 3> posted;
  const auto next_takes_two_seconds = [&](std::size_t by) {
    const Entry entry = port.next();
    EXPECT_EQ(entry.error, FI_EHOSTUNREACH);
    EXPECT_EQ(entry.context, context(by));
    EXPECT_GT(Clock::now() - posted[by], 1900ms);
    EXPECT_LT(Clock::now() - posted[by], 3s);
  };
  for (std::size_t by = 0; by < posted.size(); ++by) {
    std::this_thread::sleep_for(by == 0 ? 0ms : 700ms);
    posted[by] = Clock::now();
    post(by);
  }
  for (std::size_t by = 0; by < posted.size(); ++by) next_takes_two_seconds(by);
}

/// The peer is known by its name. A write by another address is out, and will never be answered.
class HeldWriteTimed : public Recovery {
 protected:
  void expect_a_held_write_to_fail_in_time(const std::function<void()>& meanwhile) {
    ok(write(few, 8));
    meanwhile();
    // The two seconds begin now: the write waits, and the peer is dead.
    const auto began = std::chrono::steady_clock::now();
    for (int i = 0; i < 2; ++i) EXPECT_EQ(port.next().error, FI_EHOSTUNREACH);
    EXPECT_LE(std::chrono::steady_clock::now() - began, 2250ms);
  }

  void SetUp() override { ASSERT_EQ(port.outcome(write(few, 8)), 0); }

  ClosedRelay relay{target.address().lanes[0].socket};
};

TEST_F(HeldWriteTimed, OneThatWaitsForAnotherAddressOfADeadPeerDoesNotWaitTwice) {
  target.kill();
  ok(write_by(name(relay.address()), 0, target.key));
  expect_a_held_write_to_fail_in_time([] {});
}

TEST_F(HeldWriteTimed, NorIfThePeerDiesWhileItWaits) {
  target.process().stop();
  ok(write_by(name(relay.address()), 0, target.key));
  expect_a_held_write_to_fail_in_time([&] {
    std::this_thread::sleep_for(300ms);
    target.kill();
  });
}

TEST_F(Recovery, EnablingWhileThePeerIsStillAwayLeavesNoErrorBehind) {
  target.process().stop();
  ASSERT_EQ(port.outcome(write(few, 8)), FI_EHOSTUNREACH);
  ok(fi_enable(port.ep()));
  // Other origins measure out the time in which an attempt to reach it would have failed.
  for (int round = 0; round < 2; ++round) {
    const Port other;
    ASSERT_EQ(other.outcome(fi_write(other.ep(), few.data(), 8, nullptr, other.insert(target.name),
                                     8, target.key, nullptr)),
              FI_EHOSTUNREACH);
  }
  target.process().signal(SIGCONT);
  ok(fi_enable(port.ep()));
  EXPECT_EQ(port.outcome(add_one(0, 0)), 0);
}

TEST_F(Recovery, ThreadsChainOnWhatTheyFetchWhileOthersCloseTheirEndpointsInMidWork) {
  const auto work = [&](std::size_t slot) {
    std::uint64_t fetched = 0;
    const std::uint64_t one = 1;
    const iovec local{&fetched, 8};
    const fi_rma_iov remote{slot + 8, 8, target.key};
    const fi_msg_rma writing{&local, nullptr, 1, peer, &remote, 1};
    for (int round = 0; round < 20; ++round) {
      const Owned<fid_cntr> done = port.open_counter();
      const Owned<fid_ep> ep = port.open_endpoint();
      ok(fi_ep_bind(ep.get(), &port.addresses->fid, 0));
      ok(fi_ep_bind(ep.get(), &done->fid, FI_READ | FI_WRITE));
      ok(fi_enable(ep.get()));
      const auto chain = [&] {
        ok(fi_fetch_atomic(ep.get(), &one, 1, nullptr, &fetched, nullptr, peer, slot, target.key,
                           FI_UINT64, FI_SUM, nullptr));
        ok(fi_writemsg(ep.get(), &writing, FI_FENCE));
      };
      chain();
      ok(fi_cntr_wait(done.get(), 2, kPatienceMs));
      EXPECT_EQ(read_counter(target.word(slot)), fetched + 1);
      EXPECT_EQ(read_counter(target.word(slot + 8)), fetched);
      chain();  // Left outstanding.
    }
  };
  std::vector<std::future<void>> threads;
  for (std::size_t slot = 0; slot < 64; slot += 16) {
    threads.push_back(std::async(std::launch::async, work, slot));
  }
  for (auto& thread : threads) thread.get();
}

}  // namespace
}  // namespace stile::test
