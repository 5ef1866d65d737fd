// A node that has been replaced does not pass for the holder again.
#include "registry/names.hpp"
#include "registry/standing.hpp"
#include "stile/leased_names.hpp"

namespace stile::test {
namespace {

using registry::Etcd;
using registry::Tenure;
using testing::ElementsAre;
using testing::IsEmpty;
using Clock = std::chrono::steady_clock;

class AfterADayOutOfTouch : public Names {
 protected:
  // To this one, the time between any two looks is a day.
  Tenure first_{client_, {.prefix = "/stile/", .name = "a", .lease = 1h, .longest_absence = 0s}};
};

TEST_F(AfterADayOutOfTouch, AReplacedNodeDoesNotGetItsNameBack) {
  Tenure second = tenure_with(1h);
  must(first_.begin(node_));
  expire_for_a_day();
  must(second.begin(other_));
  expire_for_a_day();
  EXPECT_THAT(first_.renew(), FailsWith(Errc::access_denied, "this claim has ended"));
  EXPECT_EQ(code_of(registry_.find("a")), Errc::not_found);
}

TEST_F(AfterADayOutOfTouch, AHolderKeepsItsNameIfEtcdStillHasItsRecord) {
  must(first_.begin(node_));
  by_hand_.revoke(holding_of("a").entry.lease);
  EXPECT_THAT(first_.renew(), Succeeds());
  EXPECT_EQ(must(registry_.find("a")), node_.address());
}

class TheListOfPredecessors : public testing::Test {
 protected:
  static constexpr std::uint64_t kDay = registry::kRecordLife / 1s;

  /// The next holder reads the list, and replaces that claim.
  void replace(std::uint64_t generation, std::uint64_t now_s, bool was_silent) {
    list_ = registry::Predecessors::parse(list_.to_string(), now_s);
    list_.add({.generation = generation, .standing = RegionKey{generation}}, now_s, was_silent);
  }

  [[nodiscard]] std::vector<std::uint64_t> generations() const {
    std::vector<std::uint64_t> all;
    for (const registry::Claim& claim : list_.claims()) all.push_back(claim.generation);
    return all;
  }

  registry::Predecessors list_ = registry::Predecessors::parse("\nno sense\n1", 0);
};

TEST_F(TheListOfPredecessors, KeepsASilentOneForADayHoweverManyEndMeanwhile) {
  replace(1, 10, true);
  for (std::uint64_t next = 2; next <= 100; ++next) replace(next, kDay + 9, false);
  EXPECT_THAT(generations(), ElementsAre(1, 100));
  replace(101, kDay + 10, false);
  EXPECT_THAT(generations(), ElementsAre(101));
}

TEST_F(TheListOfPredecessors, HasTheLatestFewOnceEach) {
  for (const std::uint64_t next : {1, 2, 3, 4, 5, 5}) replace(next, 10, true);
  EXPECT_THAT(generations(), ElementsAre(2, 3, 4, 5));
}

using TheWaitForAPredecessor = Names;

// With checkpoints, a lease that is older than the claim can come through a restore with its age.
TEST_F(TheWaitForAPredecessor, BeginsAfreshAfterARestoreThatNoOlderLeaseShows) {
  const LeasedNames names = must(LeasedNames::claim(registry_, node_, "a", 3s));
  std::this_thread::sleep_for(2s);
  etcd_.back_up();
  const auto restored_at = Clock::now();
  etcd_.restore();
  by_hand_.revoke(Etcd::kUptimeLease);
  must(by_hand_.grant(Etcd::kUptimeLength - 2h, {}, Etcd::kUptimeLease));
  EXPECT_THAT(names.outlast_predecessor(), Succeeds());
  EXPECT_GE(Clock::now() - restored_at, 5s);
}

/// It has replaced `node_`, which was out of reach then.
class ASuccessorWithoutEtcd : public Names {
 protected:
  ASuccessorWithoutEtcd() {
    must(first_.begin(node_));
    etcd_.back_up();
    must(node_.inject({.action = FaultAction::drop}));
    claim_ = must(must(Registry::open(config_through(way_))).claim(other_, "a"));
  }

  void cut_it_off() {
    is_cut_off_ = true;
    etcd_.kill();
  }

  /// Of a node that has just renewed.
  [[nodiscard]] bool predecessor_is_sure() {
    must(first_.renew());
    return must(registry::ask_holder(asker_, holding_of("a"), {})).value().is_sure();
  }

  std::atomic<bool> is_cut_off_ = false;
  Forwarder way_{must(SocketAddress::parse(etcd_.endpoint())), [this](const auto& passage) {
                   if (is_cut_off_) passage.instead.emplace();
                 }};
  Node asker_ = must(Node::start({}));
  Tenure first_ = tenure_with(10s);
  std::optional<NameClaim> claim_;
};

TEST_F(ASuccessorWithoutEtcd, KeepsItsPredecessorUnsureAfterARestoreForAsLongAsItLives) {
  node_.clear_faults();
  cut_it_off();
  std::this_thread::sleep_for(2s);  // Two renewals, so that no holder is sure.
  etcd_.restore();
  for (const auto until = Clock::now() + 5s; Clock::now() < until;) {
    ASSERT_FALSE(predecessor_is_sure());
    std::this_thread::sleep_for(200ms);
  }
  // It gives up before the lease, which nobody renews meanwhile, has run out.
  const Registry hasty = must(Registry::open({.endpoints = {etcd_.endpoint()}}));
  EXPECT_EQ(code_of(hasty.connect(asker_, "a", 0s)), Errc::try_again);
  EXPECT_THAT(registry_.claim(asker_, "a"), FailsWith(Errc::access_denied, "is alive"));

  { const Node stopped = std::move(other_); }
  await("the predecessor to be sure", [&] {
    std::this_thread::sleep_for(200ms);
    return predecessor_is_sure();
  });
}

TEST_F(ASuccessorWithoutEtcd, KeepsANodeUnsureThatAnEarlierHolderReplaced) {
  claim_.reset();
  Node third = must(Node::start({}));
  const NameClaim claim = must(must(Registry::open(config_through(way_))).claim(third, "a"));
  node_.clear_faults();
  cut_it_off();
  std::this_thread::sleep_for(2s);
  etcd_.restore();
  for (const auto until = Clock::now() + 4s; Clock::now() < until;) {
    ASSERT_FALSE(predecessor_is_sure());
    std::this_thread::sleep_for(200ms);
  }
  is_cut_off_ = false;  // Or its release would wait for etcd.
}

TEST_F(ASuccessorWithoutEtcd, ReportsNothingOfAPredecessorThatStaysSilent) {
  const auto failures = [&] { return other_.snapshot().endpoint_errors; };
  const auto before = failures();
  const LaneWatch watch = other_.watch_lanes();
  cut_it_off();
  EXPECT_THAT(watch.wait(5s).changes, IsEmpty());
  EXPECT_THAT(other_.snapshot().endpoints, IsEmpty());
  EXPECT_EQ(failures(), before);
}

}  // namespace
}  // namespace stile::test
