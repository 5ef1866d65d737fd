// A name never leads to a replaced node, and a living holder is never ousted.
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "os/boot_time.hpp"
#include "registry/names.hpp"
#include "registry/standing.hpp"
#include "stile/leased_names.hpp"

namespace stile::test {
namespace {

using registry::Tenure;

class Succession : public Names {
 protected:
  void empty_etcd() {
    etcd_.kill();
    etcd_.lose_data();
    etcd_.restart();
  }

  void delete_by_hand(const std::string& key) { must(by_hand_.apply({{}, {}, {}, {key}})); }

  /// Leaves what one claim does while etcd's clock is fast.
  void date_claims_ahead() {
    const std::uint64_t date_s = must(by_hand_.get_dated("/any")).date_s + 3600;
    put_by_hand(registry::generation_key("/stile/"),
                "0000" + std::to_string(date_s * registry::kGenerationsPerSecond));
  }

  void fill_etcd() { set_alarm("ACTIVATE"); }

  void set_alarm(const std::string& action) {
    // Its answer has no header, and so passes for an error.
    std::ignore = registry::Gateway(etcd_.config())
                      .post("/v3/maintenance/alarm",
                            values::JsonText::object({{"action", action}, {"alarm", "NOSPACE"}}));
  }

  [[nodiscard]] registry::Reading standing_of_the_holder() {
    return must(registry::ask_holder(other_, holding_of("a"), {})).value_or(registry::Reading{});
  }

  // A node need not wait to replace a claim of its own, so most tests give it both.
  Tenure first_ = tenure_with(1h);
  Tenure second_ = tenure_with(1h);
};

class AFailedClaim : public Succession {
 protected:
  /// It is stopped at the first message with that text, which is lost.
  void fail_at(std::string_view text, bool can_read_afterwards = true) {
    must(first_.begin(node_));
    const std::stop_source stop;
    const Forwarder member(must(SocketAddress::parse(etcd_.endpoint())), [&](auto& passage) {
      if (text_of(passage).find(text) != std::string_view::npos &&
          std::stop_source(stop).request_stop()) {
        passage.instead.emplace();
      } else if (stop.stop_requested() && !can_read_afterwards &&
                 text_of(passage).starts_with("POST /v3/kv/range")) {
        passage.instead.emplace(passage.bytes.begin() + 1, passage.bytes.end());
      }
    });
    Tenure failing(client_of(member), {"/stile/", "a", 1h});
    ASSERT_FALSE(failing.begin(node_, {stop.get_token()}));
    ASSERT_TRUE(stop.stop_requested());
  }
};

TEST_F(AFailedClaim, ThatWasWrittenEndsAnEarlierOneAndBarsNoNewOne) {
  fail_at("response_put");
  EXPECT_THAT(first_.renew(), FailsWith(Errc::access_denied, "this claim has ended"));
  const NameClaim afresh = must(registry_.claim(other_, "a"));
  EXPECT_EQ(reached_by_name(), other_.incarnation());
}

TEST_F(AFailedClaim, EndsItEvenIfItCannotTellThatItWasWritten) {
  fail_at("response_put", false);
  EXPECT_TRUE(holding_of("a").claim);
  EXPECT_THAT(first_.renew(), FailsWith(Errc::access_denied, "this claim has ended"));
}

TEST_F(AFailedClaim, ThatWasNotWrittenEndsNothing) {
  fail_at("request_put");
  must(first_.renew());
  EXPECT_FALSE(holding_of("a").released);
}

TEST_F(Succession, AReleasedClaimEndsAnEarlierOneAndBarsNoNewOne) {
  must(first_.begin(node_));
  must(second_.begin(node_));
  second_.end();
  EXPECT_THAT(first_.renew(), FailsWith(Errc::access_denied, "this claim has ended"));
  EXPECT_EQ(code_of(registry_.find("a")), Errc::not_found);
  const NameClaim afresh = must(registry_.claim(other_, "a"));
  EXPECT_EQ(reached_by_name(), other_.incarnation());
}

TEST_F(Succession, SoItDoesIfEtcdHadForgottenTheEarlierOne) {
  must(first_.begin(node_));
  expire_for_a_day();
  must(second_.begin(other_));
  second_.end();
  EXPECT_THAT(first_.renew(), FailsWith(Errc::access_denied, "this claim has ended"));
}

TEST_F(Succession, AndIfItIsReleasedJustAfterARestore) {
  must(first_.begin(node_));
  etcd_.back_up();
  must(second_.begin(node_));
  etcd_.restore();
  second_.end();
  EXPECT_THAT(registry_.connect(other_, "a"), FailsWith(Errc::peer_restarted, "lost it"));
  EXPECT_THAT(first_.renew(), FailsWith(Errc::access_denied, "this claim has ended"));
}

TEST_F(Succession, AndIfItComesAndGoesBetweenTheEarlierOnesLookAndItsWrite) {
  std::atomic<bool> is_armed = false;
  const Forwarder member(must(SocketAddress::parse(etcd_.endpoint())), [&](const auto& passage) {
    if (!text_of(passage).starts_with("POST /v3/kv/txn") || !is_armed.exchange(false)) return;
    must(registry_.claim(other_, "a")).release();
  });
  Tenure sleeper(client_of(member), {"/stile/", "a", 1h});
  must(sleeper.begin(node_));
  expire_for_a_day();
  is_armed = true;
  EXPECT_THAT(sleeper.renew(), FailsWith(Errc::access_denied, "this claim has ended"));
}

TEST_F(Succession, ReleasesOfOneNameLeaveOneLease) {
  for (int round = 0; round < 5; ++round) must(registry_.claim(node_, "a")).release();
  registry::Gateway gateway(etcd_.config());
  // The others are those of Etcd::time_in_reach().
  EXPECT_EQ(
      must(gateway.post("/v3/lease/leases", values::JsonText::object()))["leases"].children.size(),
      3U);
}

TEST_F(Succession, AVerdictLapsesOnceTheHolderHasRenewed) {
  Tenure holder = tenure_with(10s);
  must(holder.begin(node_));
  must(node_.inject({.action = FaultAction::drop}));
  std::once_flag once;
  const Forwarder member(must(SocketAddress::parse(etcd_.endpoint())), [&](const auto& passage) {
    if (!text_of(passage).starts_with("POST /v3/kv/txn")) return;
    std::call_once(once, [&] {
      node_.clear_faults();
      EXPECT_THAT(holder.renew(), Succeeds());
    });
  });
  Tenure claimant(client_of(member), {"/stile/", "a", 1h});
  EXPECT_THAT(claimant.begin(other_), FailsWith(Errc::access_denied, "is alive"));
  EXPECT_THAT(holder.renew(), Succeeds());
}

TEST_F(Succession, AHolderThatHasLookedDeadIsSureAgainThoughItsWritesGetNoAnswer) {
  std::atomic<bool> loses_writes = false;
  const Forwarder member(must(SocketAddress::parse(etcd_.endpoint())), [&](const auto& passage) {
    if (loses_writes && text_of(passage).starts_with("POST /v3/kv/txn")) passage.instead.emplace();
  });
  Tenure holder(client_of(member), {"/stile/", "a", 10s});
  must(holder.begin(node_));
  const registry::Holding before = holding_of("a");
  loses_writes = true;
  // It must miss its renewals, and its entry must not expire.
  for (int second = 0; second < 3; ++second) {
    std::this_thread::sleep_for(1s);
    must(by_hand_.renew(before.entry.lease));
  }
  await("the holder to be sure", [&] {
    must(holder.renew());
    return standing_of_the_holder().is_sure();
  });
  loses_writes = false;
  await("its write", [&] {
    must(holder.renew());
    return holding_of("a").record.revision > before.record.revision;
  });
}

TEST_F(Succession, ASuccessorRenewsAsOftenAsAnyNodeThatWasReplacedThatDay) {
  must(tenure_with(10s).begin(node_));
  must(first_.begin(node_));
  EXPECT_EQ(first_.pace(), 1s);
  must(second_.begin(node_));
  EXPECT_EQ(second_.pace(), 1s);
  second_.end();
  Tenure third = tenure_with(1h);
  must(third.begin(other_));
  EXPECT_EQ(third.pace(), 1s);
}

TEST_F(Succession, ButNotAsOftenAsOneThatReleasedTheNameOrWasReplacedEarlier) {
  must(registry_.claim(node_, "a")).release();
  const std::uint64_t now_s = must(by_hand_.get_dated("/any")).date_s;
  put_by_hand(registry::replaced_key("/stile/a"), registry::Replaced{10s, now_s - 1}.to_string());
  must(first_.begin(other_));
  EXPECT_EQ(first_.pace(), first_.interval());
}

TEST_F(Succession, ASuccessorWithALongLeaseIsSoonBackAfterARestore) {
  Tenure replaced = tenure_with(10s);
  must(replaced.begin(node_));
  etcd_.back_up();
  const NameClaim successor = must(open_with_lease(24h).claim(node_, "a"));
  etcd_.restore();
  await("the successor's claim", [&] {
    std::this_thread::sleep_for(20ms);
    return holding_of("a").claim.value_or(registry::Claim{}).length == 24h;
  });
}

TEST_F(Succession, AStandbyAsksTheHolderThatEtcdHasForgotten) {
  must(first_.begin(node_));
  ASSERT_THAT(registry_.claim(other_, "a"), FailsWith(Errc::access_denied, "is alive"));
  empty_etcd();
  EXPECT_THAT(registry_.claim(other_, "a"), FailsWith(Errc::access_denied, "is alive"));
  first_.end();
  EXPECT_THAT(registry_.claim(other_, "a"), Succeeds());
}

TEST(NewEtcd, KeepsAClaimantWaitingForHoldersThatItHasLost) {
  EtcdServer etcd({.seems_old = false});
  Node node = must(Node::start({}));
  const auto expect_to_wait = [&](const auto& restart, std::string_view name) {
    const auto start = Clock::now();
    restart();
    EXPECT_THAT(must(Registry::open(etcd.config())).claim(node, name), Succeeds());
    EXPECT_GE(Clock::now() - start, 3s);
  };
  expect_to_wait([] {}, "in-an-empty-one");
  etcd.back_up();
  expect_to_wait([&] { etcd.restore(); }, "in-a-restored-one");
}

TEST(NewEtcd, KeepsAClaimantWaitingThoughTheBackupsHolderIsDead) {
  EtcdServer etcd({.seems_old = false});
  const Registry registry = must(Registry::open(etcd.config()));
  const Config ports = config_for(private_lanes(1));
  {
    Node predecessor = must(Node::start(ports));
    const NameClaim claim = must(registry.claim(predecessor, "a"));
    etcd.back_up();
  }
  const Node successor = must(Node::start(ports));
  etcd.restore();
  std::this_thread::sleep_for(6s);
  Node standby = must(Node::start({}));
  const auto start = Clock::now();
  EXPECT_THAT(must(Registry::open(etcd.config())).claim(standby, "a"), Succeeds());
  EXPECT_GE(Clock::now() - start, 3s);
}

TEST(NewEtcd, KeepsItsFirstClaimantWaitingHoweverLateThatGetsThrough) {
  EtcdServer etcd({.seems_old = false});
  Node node = must(Node::start({}));
  const Registry registry = must(Registry::open(etcd.config()));
  must(registry.claim(node, "before")).release();
  etcd.back_up();
  etcd.restore();
  std::this_thread::sleep_for(6s);
  const auto start = Clock::now();
  EXPECT_THAT(registry.claim(node, "a"), Succeeds());
  EXPECT_GE(Clock::now() - start, 3s);
  // So the next need not wait.
  EXPECT_GE(must(registry::Etcd(etcd.config()).time_in_reach()).value_or(0s), 2s);
}

TEST_F(Succession, AHolderWhoseRecordWasDeletedKeepsItsEntry) {
  must(first_.begin(node_));
  const registry::LeaseId lease = holding_of("a").entry.lease;
  delete_by_hand("/stile/a claim");
  EXPECT_THAT(first_.renew(), Succeeds());
  EXPECT_TRUE(holding_of("a").is_claimed());
  EXPECT_EQ(holding_of("a").entry.lease, lease);
}

TEST_F(Succession, AHolderWhoseNewAddressAFullEtcdRefusesStaysSure) {
  Address address = node_.address();
  Tenure holder(client_, {"/stile/", "a", 1h}, [&] { return address; });
  must(holder.begin(node_));
  const auto before = standing_of_the_holder().sure_until;
  fill_etcd();
  address.lanes.pop_back();
  EXPECT_EQ(code_of(holder.renew()), Errc::system);
  EXPECT_GT(standing_of_the_holder().sure_until, before);
}

TEST_F(Succession, ASuccessorThatCannotWriteInAFullEtcdStillKeepsPeersFromItsPredecessor) {
  must(first_.begin(node_));
  etcd_.back_up();
  expire_for_a_day();
  must(second_.begin(other_));
  etcd_.restore();
  fill_etcd();
  EXPECT_EQ(code_of(second_.renew()), Errc::system);
  EXPECT_EQ(code_of(first_.renew()), Errc::system);
  EXPECT_EQ(code_of(registry_.connect(other_, "a")), Errc::not_found);
  set_alarm("DEACTIVATE");
  must(first_.renew());
  EXPECT_FALSE(standing_of_the_holder().is_sure());
  must(second_.renew());
  EXPECT_EQ(must(registry_.find("a")), other_.address());
}

TEST_F(Succession, TheWaitForAForgottenHolderCountsOnlyOnceAFullEtcdTakesItsWrite) {
  must(first_.begin(node_));
  empty_etcd();
  fill_etcd();
  EXPECT_EQ(code_of(first_.renew()), Errc::system);
  EXPECT_EQ(code_of(registry_.claim(other_, "a")), Errc::system);
  const auto start = Clock::now();
  set_alarm("DEACTIVATE");
  EXPECT_THAT(registry_.claim(other_, "a"), Succeeds());
  EXPECT_GE(Clock::now() - start, 3s);
}

TEST_F(Succession, SoDoesTheShortestWaitThoughNoHolderHasSaidThatEtcdIsFull) {
  Tenure standby(client_, {"/stile/", "a", 4s});
  fill_etcd();
  EXPECT_EQ(code_of(registry_.claim(node_, "a")), Errc::system);
  EXPECT_EQ(code_of(by_hand_.time_in_reach()), Errc::system) << "its first second must not begin";
  const auto start = Clock::now();
  set_alarm("DEACTIVATE");
  EXPECT_THAT(standby.begin(other_), Succeeds());
  EXPECT_GE(Clock::now() - start, 1s);
}

TEST_F(Succession, ARegistryThatHasReachedASuccessorNeverGoesBackToItsPredecessor) {
  must(first_.begin(node_));
  etcd_.back_up();
  expire_for_a_day();
  await_etcds_next_second();
  must(second_.begin(other_));
  ASSERT_EQ(reached_by_name(), other_.incarnation());
  etcd_.restore();
  must(first_.renew());
  EXPECT_THAT(registry_.connect(other_, "a"), FailsWith(Errc::try_again, "has been replaced"));

  await_etcds_next_second();
  const NameClaim afresh = must(registry_.claim(node_, "a"));
  EXPECT_EQ(reached_by_name(), node_.incarnation());
}

TEST_F(Succession, NorDoesOneThatLeasesNames) {
  const LeasedNames sender = must(LeasedNames::claim(registry_, other_, "sender", 4min));
  const auto connect = [&] { return sender.connect(other_, "a", other_.completions()); };
  Tenure replaced(client_, {"/stile/", "a", 10s, 4min});
  must(replaced.begin(node_));
  const registry::Holding backup = holding_of("a");
  await_etcds_next_second();
  Tenure successor(client_, {"/stile/", "a", 1h, 4min});
  must(successor.begin(node_));
  ASSERT_THAT(connect(), Succeeds());
  put_by_hand(backup.record.key, backup.record.value);
  EXPECT_THAT(connect(), FailsWith(Errc::try_again, "has been replaced"));
}

TEST_F(Succession, NorDoesOneWhoseEtcdOnceHadAFastClock) {
  date_claims_ahead();
  must(first_.begin(node_));
  etcd_.back_up();
  expire_for_a_day();
  must(second_.begin(other_));
  ASSERT_EQ(reached_by_name(), other_.incarnation());
  etcd_.restore();
  must(first_.renew());
  EXPECT_THAT(registry_.connect(other_, "a"), FailsWith(Errc::try_again, "has been replaced"));
}

TEST_F(Succession, ANewClaimIsReachedThoughItIsDatedBeforeTheLast) {
  date_claims_ahead();
  must(first_.begin(node_));
  ASSERT_EQ(reached_by_name(), node_.incarnation());
  first_.end();
  empty_etcd();
  must(second_.begin(other_));
  EXPECT_THAT(registry_.connect(node_, "a", 20s), Succeeds());
}

// It may have been replaced, and its holder has not answered.
TEST(ReachedClaims, RefuseAnEarlierClaimWhoseAgeIsUnknown) {
  registry::ReachedClaims reached;
  must(reached.admit("a", {.generation = 2}, 1h));
  EXPECT_EQ(code_of(reached.admit("a", {.generation = 1}, 2h)), Errc::try_again);
}

TEST(ReachedClaims, AndLastHoldersAreKeptInAForkedChild) {
  registry::ReachedClaims reached;
  registry::LastHolders holders;
  must(reached.admit("a", {.generation = 2 * registry::kGenerationsPerSecond}, 1h));
  holders.keep("a", "a record");
  const pid_t child = ::fork();
  ASSERT_GE(child, 0);
  if (child == 0) {
    const int lost = (reached.admit("a", {}, 2h) ? 1 : 0) + (holders.of("a").empty() ? 2 : 0);
    ::syscall(SYS_exit_group, lost);  // In _exit(), TSan would report the parent's threads.
  }
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

TEST(ReachedClaims, AreKeptForEachNameForADay) {
  registry::ReachedClaims reached;
  const registry::Claim earlier{.generation = registry::kGenerationsPerSecond};
  const registry::Claim later{.generation = 2 * registry::kGenerationsPerSecond};
  must(reached.admit("a", {.generation = later.generation + 1}, 1h));
  EXPECT_EQ(code_of(reached.admit("a", later, 2h, 1h)), Errc::try_again);
  EXPECT_THAT(reached.admit("a", later, 2h, 1h + 1ms), Succeeds()) << "it has been made since";
  EXPECT_THAT(reached.admit("b", earlier, 2h), Succeeds());
  EXPECT_EQ(code_of(reached.admit("a", earlier, 26h - 1s)), Errc::try_again);
  EXPECT_THAT(reached.admit("a", earlier, 26h), Succeeds());
}

TEST_F(Succession, AnOutageShorterThanANameLeaseDoesNotLetThatRunOut) {
  Tenure holder(client_, {"/stile/", "a", 2s, 1h});
  must(holder.begin(node_));
  std::this_thread::sleep_for(2 * holder.interval());
  auto asked_at = os::boot_time();
  must(holder.renew());
  EXPECT_FALSE(standing_of_the_holder().is_sure());
  EXPECT_GE(standing_of_the_holder().sure_at, asked_at);
}

TEST_F(Succession, ButOneAfterWhichTheClaimIsMissingDoes) {
  Tenure holder(client_, {"/stile/", "a", 1h, 1h});
  must(holder.begin(node_));
  const auto before = standing_of_the_holder().sure_at;
  empty_etcd();
  must(holder.renew());
  must(holder.renew());
  EXPECT_EQ(standing_of_the_holder().sure_at, before);
}

TEST_F(Succession, TheWaitForAPredecessorBeginsAfreshIfEtcdLosesTheClaim) {
  const LeasedNames names = must(LeasedNames::claim(registry_, node_, "a", 3s));
  std::this_thread::sleep_for(2s);
  const auto lost_at = Clock::now();
  expire_for_a_day();
  EXPECT_THAT(names.outlast_predecessor(), Succeeds());
  EXPECT_GE(Clock::now() - lost_at, 5s);
}

TEST_F(Succession, AndFailsIfEtcdDoesNotReturn) {
  const LeasedNames names = must(LeasedNames::claim(open_with_lease(2s), node_, "a", 1s));
  etcd_.kill();
  EXPECT_EQ(code_of(names.outlast_predecessor()), Errc::system);
}

// The claim is there before and after, but etcd may have had its predecessor's in between.
TEST(NewEtcd, MakesTheWaitForAPredecessorBeginAfresh) {
  EtcdServer etcd({.seems_old = false});
  Node node = must(Node::start({}));
  const LeasedNames names =
      must(LeasedNames::claim(must(Registry::open(etcd.config())), node, "a", 3s));
  std::this_thread::sleep_for(2s);
  etcd.back_up();
  const auto restored_at = Clock::now();
  etcd.restore();
  EXPECT_THAT(names.outlast_predecessor(), Succeeds());
  EXPECT_GE(Clock::now() - restored_at, 5s);
}

// This etcd seems old after a restore, as one with lease checkpoints does.
TEST_F(Succession, ARestoreThatKeepsLeasesAgesRestartsTheWaitToo) {
  const LeasedNames names = must(LeasedNames::claim(registry_, node_, "a", 8s));
  std::this_thread::sleep_for(10s);
  etcd_.back_up();
  etcd_.restore();
  const auto restored_at = Clock::now();
  EXPECT_THAT(names.outlast_predecessor(), Succeeds());
  EXPECT_GE(Clock::now() - restored_at, 10s);
}

TEST(Uptime, TellsOfARestoreOnlyIfTheAgeHasFallenBehind) {
  using registry::Uptime;
  const Uptime first{5000s, 5000s, 1000s};
  EXPECT_EQ((Uptime{5012s, 5012s, 1011s}.restored_by(first)), 4001s) << "rounded down";
  EXPECT_EQ((Uptime{5012s, 5015s, 1012s}.restored_by(first)), 4003s) << "a slow answer";
  EXPECT_EQ((Uptime{5012s, 5012s, 4s}.restored_by(first)), 5008s) << "counted from zero";
  EXPECT_EQ((Uptime{5012s, 5012s, 1010s}.restored_by(first)), 5012s) << "from a checkpoint";
}

}  // namespace
}  // namespace stile::test
