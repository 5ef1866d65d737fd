// Claiming names and finding them, while etcd is well.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <future>
#include <numeric>
#include <set>

#include "registry/etcd.hpp"
#include "registry/etcd_server.hpp"
#include "registry/tenure.hpp"
#include "support/forked_child.hpp"
#include "support/forwarder.hpp"
#include "support/pair.hpp"
#include "support/result_matchers.hpp"
#include "values/boot_time.hpp"

namespace stile::test {
namespace {

using testing::ElementsAre;
using testing::Key;

class Names : public testing::Test {
 protected:
  [[nodiscard]] Registry open_with_lease(std::chrono::seconds lease) const {
    RegistryConfig config = etcd_.config();
    config.lease = lease;
    return must(Registry::open(config));
  }

  /// As an operator would with etcdctl.
  void put_by_hand(const std::string& key, const std::string& value,
                   registry::LeaseId lease = registry::LeaseId::none) {
    const auto revision = must(by_hand_.get(key)).value_or(registry::Entry{}).revision;
    ASSERT_TRUE(must(by_hand_.put_if_unchanged({key, value, lease, revision})));
  }

  /// Replaces the time at which the holder of "a" says that it came by the name.
  void set_time_of_claim(const std::string& text) {
    const auto lease = must(by_hand_.get("/stile/a")).value().lease;
    const auto key = fmt::format("/stile/a claimed {:x}", static_cast<std::uint64_t>(lease));
    ASSERT_TRUE(must(by_hand_.get(key)).has_value());
    put_by_hand(key, text, lease);
  }

  [[nodiscard]] std::set<registry::LeaseId> leases() const {
    const values::JsonValue reply = must(
        registry::Gateway(etcd_.config()).post("/v3/lease/leases", values::JsonText::object()));
    std::set<registry::LeaseId> ids;
    for (const values::JsonValue& each : reply["leases"].children) {
      ids.insert(registry::LeaseId(std::stoll(each["ID"].string)));
    }
    return ids;
  }

  EtcdServer etcd_;
  registry::Etcd by_hand_{etcd_.config()};
  Registry registry_ = must(Registry::open(etcd_.config()));
  Node node_ = must(Node::start({}));
  Node other_ = must(Node::start({}));
};

TEST_F(Names, AForkedChildMayUseTheRegistryAndCannotReleaseItsParentsClaim) {
  std::optional claim = must(registry_.claim(node_, "decode-1"));
  const auto in_child = [&] {
    ASSERT_THAT(claim->status(), FailsWith(Errc::closed, "forked"));
    claim->release();
    claim.reset();
    const Registry inherited = std::move(registry_);
    EXPECT_EQ(must(inherited.find("decode-1")), node_.address());
  };
  EXPECT_TRUE(ForkedChild::at_rest(in_child).succeeds());
  EXPECT_THAT(claim->status(), Succeeds());
  EXPECT_EQ(must(registry_.find("decode-1")), node_.address());
}

TEST_F(Names, AClaimedNameIsFoundUntilItIsReleased) {
  EXPECT_THAT(registry_.find("decode-1"), FailsWith(Errc::not_found, "/stile/decode-1"));
  NameClaim claim = must(registry_.claim(node_, "decode-1"));
  EXPECT_THAT(claim.status(), Succeeds());
  EXPECT_EQ(must(registry_.find("decode-1")), node_.address());
  EXPECT_EQ(must(registry_.connect(other_, "decode-1")).peer(), node_.address());
  EXPECT_EQ(must(by_hand_.get("/stile/decode-1"))->value, node_.address().to_string());

  claim.release();
  EXPECT_EQ(code_of(claim.status()), Errc::closed);
  EXPECT_EQ(code_of(registry_.connect(other_, "decode-1")), Errc::not_found);
  EXPECT_THAT(registry_.claim(other_, "decode-1"), Succeeds());
  EXPECT_EQ(code_of(registry_.find("decode-1")), Errc::not_found);  // That claim was dropped.
}

TEST_F(Names, ANameLeadsOnlyToTheProcessThatWroteItsEntry) {
  const NameClaim claim = must(registry_.claim(node_, "decode-1"));
  const registry::LeaseId lease = must(by_hand_.get("/stile/decode-1"))->lease;
  put_by_hand("/stile/decode-1 process", "1234", lease);
  EXPECT_EQ(code_of(registry_.connect(other_, "decode-1")), Errc::peer_restarted);
  // An earlier release writes no such note, so one that is there is not its own.
  put_by_hand("/stile/decode-1 process", "1234", must(by_hand_.grant(1h)));
  EXPECT_THAT(registry_.connect(other_, "decode-1"), Succeeds());
}

TEST_F(Names, AListHasTheNodesUnderItsOwnPrefixAndNothingElse) {
  RegistryConfig config = etcd_.config();
  config.prefix = "/stile0";  // The first key beyond the default prefix.
  const NameClaim apart = must(must(Registry::open(config)).claim(other_, "a"));
  const NameClaim a = must(registry_.claim(node_, "a"));
  const NameClaim b = must(registry_.claim(other_, "pool/b"));
  put_by_hand("/stile/note", "not an address");

  const std::map<std::string, Address> expected = {{"a", node_.address()},
                                                   {"pool/b", other_.address()}};
  EXPECT_EQ(must(registry_.list()), expected);
  EXPECT_THAT(must(must(Registry::open(config)).list()), ElementsAre(Key("a")));
  EXPECT_THAT(registry_.find("note"), FailsWith(Errc::invalid_argument, "/stile/note"));
  EXPECT_THAT(registry_.claim(node_, "note"), FailsWith(Errc::access_denied, "no node"));
}

TEST_F(Names, AListIsWholeThoughItsNotesAreTooManyForOneAnswer) {
  const NameClaim first = must(open_with_lease(1h).claim(node_, "a"));
  const NameClaim last = must(open_with_lease(1h).claim(other_, "z"));
  using values::JsonText;
  registry::Gateway gateway(etcd_.config());
  const std::string value(1600, 'A');
  std::array<int, 128> numbers{};
  for (int batch = 0; batch < 90; ++batch) {
    std::iota(numbers.begin(), numbers.end(), batch * 128);
    const auto put = [&](int number) {
      const std::string key = fmt::format("L3N0aWxlL20g{:08}", number);  // "/stile/m ", in base64.
      return JsonText::object(
          {{"request_put", JsonText::object({{"key", key}, {"value", value}})}});
    };
    must(
        gateway.post("/v3/kv/txn", JsonText::object({{"success", JsonText::array(numbers, put)}})));
  }
  EXPECT_THAT(must(registry_.list()), ElementsAre(Key("a"), Key("z")));
  EXPECT_EQ(must(by_hand_.get_all("/stile/m")).size(), 90U * 128);
}

TEST_F(Names, AWaitEndsWhenTheNameAppearsOrTheTimeIsUp) {
  auto waited = std::async(std::launch::async, [&] {
    return registry_.wait_for("late", std::chrono::nanoseconds::max());
  });
  const auto start = Clock::now();
  EXPECT_EQ(code_of(registry_.wait_for("late", 200ms)), Errc::not_found);
  EXPECT_GE(Clock::now() - start, 200ms);
  const NameClaim claim = must(registry_.claim(node_, "late"));
  EXPECT_EQ(must(waited.get()), node_.address());
}

TEST_F(Names, TheLeaseIsRenewedAndNotReplaced) {
  const NameClaim claim = must(open_with_lease(4s).claim(node_, "kept"));
  const registry::Entry first = *must(by_hand_.get("/stile/kept"));
  put_by_hand("/stile/unkept", other_.address().to_string(), must(by_hand_.grant(5s)));
  await("a longer lease that nobody renews to expire", [&] {
    std::this_thread::sleep_for(50ms);
    return code_of(registry_.find("unkept")) == Errc::not_found;
  });
  EXPECT_EQ(must(by_hand_.get("/stile/kept")).value().lease, first.lease);
}

TEST_F(Names, ANameFollowsItsNodesAddressAtTheNextRenewalAndKeepsItsLease) {
  const auto etcd = std::make_shared<registry::Etcd>(etcd_.config());
  Address address = must(Address::parse("10.0.0.1:7000"));
  registry::Tenure tenure(
      etcd, "/stile/prefill", [&] { return address; }, 60s);
  must(tenure.begin(node_));
  const registry::LeaseId lease = must(etcd->get("/stile/prefill"))->lease;

  address = must(Address::parse("10.0.0.1:7000,10.0.1.1:7000"));
  must(tenure.renew());
  EXPECT_EQ(must(registry_.find("prefill")), address);
  EXPECT_EQ(must(etcd->get("/stile/prefill"))->lease, lease);
}

TEST_F(Names, ALiveNodeKeepsItsName) {
  const NameClaim claim = must(registry_.claim(node_, "mine"));
  const auto refused = registry_.claim(other_, "mine");
  EXPECT_THAT(refused, FailsWith(Errc::access_denied, "is alive"));
  EXPECT_THAT(refused, FailsWith(Errc::access_denied, node_.address().lanes[0].socket.to_string()));
  EXPECT_EQ(must(registry_.find("mine")), node_.address());
}

TEST_F(Names, ANodeThatTheClaimantCannotReachKeepsItsNameByRenewingIt) {
  const NameClaim claim = must(open_with_lease(30s).claim(node_, "mine"));
  must(node_.inject({.action = FaultAction::drop}));
  EXPECT_THAT(registry_.claim(other_, "mine"), FailsWith(Errc::access_denied, "renews its lease"));
  EXPECT_THAT(registry_.connect(other_, "mine"),
              FailsWith(Errc::peer_failed, "is registered, but"));
}

// The lease is an hour, so it is not by waiting for it that the name comes back.
// A leader that has hung tells a lease's age from its own memory, until it hears of the election.
TEST_F(Names, ADeposedLeaderOfEtcdIsNotBelievedThatALeaseIsUnrenewed) {
  Node holder = must(Node::start({.key = ClusterKey::generate()}));
  const NameClaim claim = must(open_with_lease(20s).claim(holder, "a"));
  std::atomic<int> stale_answers = 3;
  const auto make_stale = [&](const Forwarder::Passage& passage) {
    char* const start = reinterpret_cast<char*>(passage.bytes.data());
    const std::string_view text(start, passage.bytes.size());
    const std::size_t left = text.find(R"("TTL":"1)");
    const std::size_t term = text.find(R"("raft_term":")");
    if (left == text.npos || term == text.npos || text.find("grantedTTL") == text.npos) return;
    if (stale_answers-- <= 0) return;
    start[left + 8] = '0';
    --start[term + 13];
  };
  const Forwarder member(must(SocketAddress::parse(etcd_.endpoint())), make_stale);
  const Registry misled = must(Registry::open({.endpoints = {member.front().to_string()}}));
  EXPECT_THAT(misled.claim(other_, "a"), FailsWith(Errc::access_denied, "renews its lease"));
  EXPECT_LE(stale_answers, 0);
}

TEST_F(Names, ANodeThatHasItsPredecessorsPortTakesItsNameAtOnce) {
  Address predecessor = other_.address();
  predecessor.lanes[0] = node_.address().lanes[0];
  put_by_hand("/stile/mine", predecessor.to_string(), must(by_hand_.grant(1h)));
  const NameClaim claim = must(registry_.claim(node_, "mine"));
  EXPECT_EQ(must(registry_.find("mine")), node_.address());
}

TEST_F(Names, ADeadNodesNameIsTakenBeforeItsLeaseRunsOut) {
  const Address dead = must(Node::start(config_for(private_lanes(4)))).address();
  const auto start = Clock::now();
  put_by_hand("/stile/mine", dead.to_string(), must(by_hand_.grant(30s)));
  const NameClaim claim = must(registry_.claim(node_, "mine"));
  EXPECT_GE(Clock::now() - start, 6s) << "it had not yet missed two renewals";
  EXPECT_LT(Clock::now() - start, 29s);
  EXPECT_EQ(must(registry_.find("mine")), node_.address());
}

// As a leader of etcd does to every lease, when its disk has stalled for longer than they last.
class RevokedLease : public Names {
 protected:
  void revoke_that_of(registry::Tenure& holder) {
    must(holder.begin(node_));
    by_hand_.revoke(must(by_hand_.get("/stile/a"))->lease);
  }

  registry::Tenure holder_with(std::chrono::seconds lease) {
    return {std::make_shared<registry::Etcd>(etcd_.config()), "/stile/a",
            [this] { return node_.address(); }, lease};
  }
};

TEST_F(RevokedLease, LeavesItsHolderTwoRenewalsToReturn) {
  registry::Tenure holder = holder_with(5min);
  revoke_that_of(holder);
  auto rival = std::async(std::launch::async, [&] { return registry_.claim(other_, "a"); });
  EXPECT_EQ(rival.wait_for(1s), std::future_status::timeout);
  EXPECT_THAT(holder.renew(), Succeeds());
  EXPECT_THAT(rival.get(), FailsWith(Errc::access_denied, "is alive"));
}

TEST_F(RevokedLease, FreesTheNameAfterThose) {
  registry::Tenure holder = holder_with(10s);
  revoke_that_of(holder);
  EXPECT_THAT(registry_.claim(other_, "a"), Succeeds());
}

TEST_F(RevokedLease, KeepsNobodyWaitingWhoHasItsHoldersPortsOrComesAfterARelease) {
  registry::Tenure holder = holder_with(5min);
  revoke_that_of(holder);
  const auto start = Clock::now();
  must(open_with_lease(5min).claim(node_, "a")).release();
  EXPECT_THAT(registry_.claim(other_, "a"), Succeeds());
  EXPECT_LT(Clock::now() - start, 1min);
}

// Expected to fail: a claim would have to wait for minutes after any crash.
TEST_F(RevokedLease, KnownIssueOfOverFiveMinutesFreesTheNameAtOnce) {
  registry::Tenure holder = holder_with(1h);
  revoke_that_of(holder);
  const auto rival = registry_.claim(other_, "a");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(rival.has_value()), "rival");
}

TEST_F(Names, OfManyWhoClaimAtOnceExactlyOneWins) {
  std::vector<Node> nodes;
  for (int count = 0; count < 8; ++count) nodes.push_back(must(Node::start({.io_threads = 1})));
  std::vector<std::future<Result<NameClaim>>> claims;
  for (Node& node : nodes) {
    claims.push_back(std::async(std::launch::async, [&] { return registry_.claim(node, "one"); }));
  }
  for (const auto& claim : claims) claim.wait();
  const Address winner = must(registry_.find("one"));
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    EXPECT_EQ(code_of(claims[index].get()),
              nodes[index].address() == winner ? Errc::ok : Errc::access_denied);
  }
}

TEST_F(Names, AHolderLearnsThatItsKeyWasOverwrittenAndReturnsWhenItIsVacant) {
  const NameClaim claim = must(open_with_lease(2s).claim(node_, "mine"));
  const registry::LeaseId lease = must(by_hand_.grant(1h));
  put_by_hand("/stile/mine", other_.address().to_string(), lease);
  await("the loss to be noticed", [&] { return code_of(claim.status()) == Errc::access_denied; });
  EXPECT_EQ(must(registry_.find("mine")), other_.address());

  by_hand_.revoke(lease);
  await("the name to be taken again", [&] { return claim.status().has_value(); });
  EXPECT_EQ(must(registry_.wait_for("mine", kPatience)), node_.address());
}

TEST_F(Names, AForkedChildCanNeitherClaimNorConnectWithItsParentsNode) {
  const NameClaim claim = must(open_with_lease(1h).claim(node_, "mine"));
  const registry::Entry before = *must(by_hand_.get("/stile/mine"));
  const auto in_child = [&] {
    ASSERT_THAT(registry_.claim(node_, "mine"), FailsWith(Errc::closed, "forked"));
    EXPECT_THAT(registry_.connect(other_, "mine", 1h), FailsWith(Errc::closed, "forked"));
  };
  EXPECT_TRUE(ForkedChild::at_rest(in_child).succeeds());
  EXPECT_EQ(must(by_hand_.get("/stile/mine")).value().revision, before.revision);
}

TEST_F(Names, AClaimEndsWithItsNode) {
  std::optional node = must(Node::start({}));
  const NameClaim claim = must(open_with_lease(1h).claim(*node, "mine"));
  node.reset();
  ASSERT_EQ(code_of(claim.status()), Errc::closed);
  await("the name to go", [&] { return code_of(registry_.find("mine")) == Errc::not_found; });
}

TEST_F(Names, AKeyThatWasPutBackWithoutItsLeaseGetsOne) {
  NameClaim claim = must(open_with_lease(2s).claim(node_, "mine"));
  put_by_hand("/stile/mine", node_.address().to_string());
  await("a lease", [&] {
    std::this_thread::sleep_for(20ms);
    const auto entry = must(by_hand_.get("/stile/mine"));
    return entry && entry->lease != registry::LeaseId::none;
  });
  claim.release();
  EXPECT_EQ(code_of(registry_.find("mine")), Errc::not_found);
}

TEST_F(Names, AnEntryWithTheSameTextAndAnothersLeaseIsNeitherOverwrittenNorRevoked) {
  const auto etcd = std::make_shared<registry::Etcd>(etcd_.config());
  Address address = must(Address::parse("10.0.0.1:7000"));
  registry::Tenure tenure(
      etcd, "/stile/a", [&] { return address; }, 1h);
  must(tenure.begin(node_));
  const registry::Entry ours = *must(etcd->get("/stile/a"));
  put_by_hand("/stile/a", ours.value, must(by_hand_.grant(1h)));
  by_hand_.revoke(ours.lease);

  EXPECT_EQ(code_of(tenure.renew()), Errc::access_denied);
  address = must(Address::parse("10.0.0.2:7000"));
  EXPECT_EQ(code_of(tenure.renew()), Errc::access_denied);
  tenure.end();
  EXPECT_EQ(must(registry_.find("a")).to_string(), ours.value);
}

TEST_F(Names, ARenewalInTimeWritesNothing) {
  registry::Tenure tenure(
      std::make_shared<registry::Etcd>(etcd_.config()), "/stile/a", [&] { return node_.address(); },
      1h);
  must(tenure.begin(node_));
  const registry::Revision first = must(by_hand_.get("/stile/a")).value().revision;
  for (int count = 0; count < 3; ++count) must(tenure.renew());
  EXPECT_EQ(must(by_hand_.get("/stile/a")).value().revision, first);
}

// A claimant writes on condition of the entry's revision, which a renewal leaves as it is.
TEST_F(Names, AHolderThatRenewsLateIsNotOustedOnAnEarlierVerdictOnceItIsSafe) {
  registry::Tenure tenure(
      std::make_shared<registry::Etcd>(etcd_.config()), "/stile/a", [&] { return node_.address(); },
      20s);
  must(tenure.begin(node_));
  await("a claimant may find it dead", [&] { return values::boot_time() > tenure.safe_until(); });
  registry::Entry judged = must(by_hand_.get("/stile/a")).value();
  const auto renewed_at = values::boot_time();
  must(tenure.renew());
  EXPECT_GT(tenure.safe_until(), renewed_at);

  judged.value = other_.address().to_string();
  judged.lease = must(by_hand_.grant(20s));
  EXPECT_FALSE(must(by_hand_.put_if_unchanged(judged)));
  EXPECT_EQ(must(registry_.find("a")), node_.address());
}

// The verdict is that of a node that has had the name, and waits two seconds for the other's lanes.
TEST_F(Names, NorIsItIfItRenewsWhileAFormerHolderWaitsForItsAnswer) {
  const auto etcd = std::make_shared<registry::Etcd>(etcd_.config());
  const Address silent = must(Node::start(config_for(private_lanes(4)))).address();
  registry::Tenure former(
      etcd, "/stile/a", [&] { return other_.address(); }, 1h);
  registry::Tenure holder(
      etcd, "/stile/a", [&] { return silent; }, 10s);
  must(former.begin(other_));
  by_hand_.revoke(must(by_hand_.get("/stile/a"))->lease);
  must(holder.begin(node_));
  const registry::LeaseId lease = must(by_hand_.get("/stile/a"))->lease;
  await("it to miss its renewals", [&] {
    std::this_thread::sleep_for(50ms);
    return must(by_hand_.age(lease)).left < 7s;
  });
  auto verdict = std::async(std::launch::async, [&] { return former.renew(); });
  await("its lanes to be asked", [&] { return !other_.snapshot().endpoints.empty(); });
  must(holder.renew());
  EXPECT_EQ(code_of(verdict.get()), Errc::access_denied);
  EXPECT_EQ(must(registry_.find("a")), silent);
}

TEST_F(Names, ANameIsSafeForTwoRenewalsAndNoLongerOnceAnotherHasItsKey) {
  const auto etcd = std::make_shared<registry::Etcd>(etcd_.config());
  registry::Tenure tenure(
      etcd, "/stile/a", [&] { return node_.address(); }, 1h);
  must(tenure.begin(node_));
  const auto before = values::boot_time();
  must(tenure.renew());
  EXPECT_GE(tenure.safe_until(), before + 12min);
  EXPECT_LE(tenure.safe_until(), values::boot_time() + 12min);

  put_by_hand("/stile/a", other_.address().to_string(), must(by_hand_.grant(1h)));
  EXPECT_EQ(code_of(tenure.renew()), Errc::access_denied);  // Though its own lease lived on.
  EXPECT_EQ(tenure.safe_until(), 0s);
}

class PortsThatChangeHands : public Names {
 protected:
  /// As if it had been killed: its name stays in etcd.
  void kill_the_holder() {
    claim_.release();
    holder_.reset();
    put_by_hand("/stile/decode-1", address_.to_string(), must(by_hand_.grant(1h)));
  }
  Errc outcome(const Status& issued) {
    must(issued);
    return next_completion(node_.completions()).code;
  }

  std::optional<Node> holder_ = must(Node::start(config_for(private_lanes(4))));
  const Address address_ = holder_->address();
  NameClaim claim_ = must(registry_.claim(*holder_, "decode-1"));
};

TEST_F(PortsThatChangeHands, AnEndpointThatIsMadeLikeANamedOneWantsTheNameToo) {
  const Endpoint named = must(registry_.connect(node_, "decode-1"));
  Endpoint early = node_.connect_like(named, node_.completions());
  EXPECT_EQ(outcome(early.ping(Tag{})), Errc::ok);
  kill_the_holder();
  const Node newcomer = must(Node::start(config_for(address_)));
  Endpoint late = node_.connect_like(named, node_.completions());
  EXPECT_EQ(outcome(late.ping(Tag{})), Errc::peer_failed);
}

TEST_F(PortsThatChangeHands, ANewcomerWithAllOfThemDoesNotAnswerToTheNameNorKeepItFromASuccessor) {
  kill_the_holder();
  Node newcomer = must(Node::start(config_for(address_)));
  const NameClaim own = must(registry_.claim(newcomer, "decode-2"));
  EXPECT_THAT(registry_.connect(node_, "decode-1"), FailsWith(Errc::peer_failed, "another node"));
  EXPECT_THAT(registry_.connect(node_, "decode-2"), Succeeds());

  put_by_hand("/stile/decode-1", address_.to_string(), must(by_hand_.grant(10s)));
  EXPECT_THAT(registry_.claim(other_, "decode-1"), Succeeds());
}

TEST_F(PortsThatChangeHands, AnEndpointThatWasConnectedByNameReachesOnlyANodeOfThatName) {
  Endpoint endpoint = must(registry_.connect(node_, "decode-1"));
  kill_the_holder();
  Node newcomer = must(Node::start(config_for(address_)));
  EXPECT_EQ(outcome(endpoint.ping(Tag{})), Errc::peer_failed);
  EXPECT_EQ(outcome(endpoint.reset(Tag{})), Errc::peer_failed);
  EXPECT_THAT(newcomer.snapshot().origins, testing::IsEmpty());

  const NameClaim claim = must(registry_.claim(newcomer, "decode-1"));
  EXPECT_EQ(outcome(endpoint.reset(Tag{})), Errc::ok);
}

TEST_F(PortsThatChangeHands, AQuestionToTheAddressOfANamedEndpointIsPutOnlyToANodeOfThatName) {
  Endpoint endpoint = must(registry_.connect(node_, "decode-1"));
  kill_the_holder();
  Node newcomer = must(Node::start(config_for(address_)));
  must(newcomer.publish("cache", "another's"));
  EXPECT_THAT(node_.lookup(endpoint.peer(), "cache"), FailsWith(Errc::peer_failed, "another node"));
  EXPECT_EQ(must(other_.lookup(address_, "cache")), "another's");

  const NameClaim claim = must(registry_.claim(newcomer, "decode-2"));
  Endpoint newer = must(registry_.connect(node_, "decode-2"));
  EXPECT_EQ(must(node_.lookup(newer.peer(), "cache")), "another's");
  newer.close();
  endpoint.close();
  EXPECT_EQ(must(node_.lookup(address_, "cache")), "another's");
}

TEST_F(PortsThatChangeHands, WhileEtcdIsDownAResetReachesANodeWhoseLastClaimWasOfThatName) {
  Endpoint endpoint = must(registry_.connect(node_, "decode-1"));
  kill_the_holder();
  etcd_.kill();
  Node successor = must(Node::start(config_for(address_)));
  ASSERT_THAT(registry_.claim(successor, "decode-1"), FailsWith(Errc::system, "etcd"));
  EXPECT_EQ(outcome(endpoint.reset(Tag{})), Errc::ok);

  ASSERT_THAT(registry_.claim(successor, "decode-2"), FailsWith(Errc::system, "etcd"));
  EXPECT_EQ(outcome(endpoint.reset(Tag{})), Errc::peer_failed);
}

TEST_F(PortsThatChangeHands, ANodeStopsAnsweringToANameOnceItsClaimIsRefused) {
  Endpoint endpoint = must(registry_.connect(node_, "decode-1"));
  claim_.release();
  holder_.reset();
  const NameClaim moved = must(registry_.claim(other_, "decode-1"));
  etcd_.kill();
  Node rival = must(Node::start(config_for(address_)));
  ASSERT_THAT(registry_.claim(rival, "decode-1"), FailsWith(Errc::system, "etcd"));
  etcd_.restart();
  await("the holder to be back", [&] { return registry_.find("decode-1") == other_.address(); });
  ASSERT_THAT(registry_.claim(rival, "decode-1"), FailsWith(Errc::access_denied, "is held by"));
  EXPECT_EQ(outcome(endpoint.reset(Tag{})), Errc::peer_failed);
}

TEST_F(PortsThatChangeHands, ANodeThatNeverClaimsAgainStopsAnsweringToANameOnceEtcdIsBack) {
  Endpoint endpoint = must(registry_.connect(node_, "decode-1"));
  kill_the_holder();
  etcd_.kill();
  Node rival = must(Node::start(config_for(address_)));
  ASSERT_THAT(registry_.claim(rival, "decode-1"), FailsWith(Errc::system, "etcd"));
  etcd_.restart();
  put_by_hand("/stile/decode-1", other_.address().to_string(), must(by_hand_.grant(1h)));
  await("the rival to refuse the name", [&] {
    std::this_thread::sleep_for(20ms);
    must(rival.inject({.action = FaultAction::kill}));  // Only a handshake asks for the name.
    rival.clear_faults();
    return outcome(endpoint.reset(Tag{})) == Errc::peer_failed;
  });
}

class RestoredBackup : public Names {
 protected:
  /// The backup has the entry of a predecessor, who stopped before the node began.
  void restore_over(const Address& predecessor, std::chrono::seconds lease) {
    const registry::LeaseId old = must(by_hand_.grant(lease));
    put_by_hand("/stile/mine", predecessor.to_string(), old);
    etcd_.back_up();
    by_hand_.revoke(old);
    const NameClaim claim = must(registry_.claim(node_, "mine"));
    etcd_.restore();
    restored_at_ = Clock::now();
    await("the node to have its name again", [&] {
      std::this_thread::sleep_for(20ms);
      return registry_.find("mine") == node_.address();
    });
  }

  Clock::time_point restored_at_;
};

TEST_F(RestoredBackup, ANodeTakesItsNameBackAtOnceFromAPredecessorWhosePortItHas) {
  Address predecessor = private_lanes(1);
  predecessor.lanes[0].socket.port = 1;
  predecessor.lanes.push_back(node_.address().lanes[1]);
  restore_over(predecessor, 1h);
}

TEST_F(RestoredBackup, ANodeTakesItsNameBackFromAPredecessorElsewhereBeforeItsLeaseRunsOut) {
  const Address dead = must(Node::start(config_for(private_lanes(4)))).address();
  restore_over(dead, 40s);
  EXPECT_LT(Clock::now() - restored_at_, 35s);
}

TEST_F(RestoredBackup, ANodeTakesItsNameBackAlsoIfEtcdRanEmptyInBetween) {
  const Address dead = must(Node::start(config_for(private_lanes(4)))).address();
  const registry::LeaseId old = must(by_hand_.grant(40s));
  for (int write = 0; write < 5; ++write) put_by_hand("/stile/mine", dead.to_string(), old);
  etcd_.back_up();
  etcd_.kill();
  etcd_.lose_data();
  etcd_.restart();
  const NameClaim claim = must(registry_.claim(node_, "mine"));  // With a lower revision.
  etcd_.restore();
  restored_at_ = Clock::now();
  await("the node to have its name again", [&] {
    std::this_thread::sleep_for(20ms);
    return registry_.find("mine") == node_.address();
  });
  EXPECT_LT(Clock::now() - restored_at_, 35s);
}

TEST_F(RestoredBackup, ANameDoesNotLeadToALivingNodeThatHadReleasedIt) {
  NameClaim first = must(open_with_lease(40s).claim(other_, "mine"));
  Node asker = must(Node::start({}));
  Endpoint earlier = must(registry_.connect(asker, "mine"));
  etcd_.back_up();
  first.release();
  etcd_.restore();
  EXPECT_THAT(registry_.connect(asker, "mine"), FailsWith(Errc::peer_restarted, "released"));

  // Whoever had found it is still served, on new connections too.
  must(earlier.reset(Tag{}));
  EXPECT_EQ(next_completion(asker.completions()).code, Errc::ok);
  EXPECT_THAT(registry_.claim(node_, "mine"), Succeeds());
}

TEST_F(RestoredBackup, NorToOneThatKnowsThatItHasLostIt) {
  registry::Tenure ousted(
      std::make_shared<registry::Etcd>(etcd_.config()), "/stile/a", [&] { return node_.address(); },
      1h);
  must(ousted.begin(node_));
  etcd_.back_up();
  by_hand_.revoke(must(by_hand_.get("/stile/a"))->lease);
  NameClaim successor = must(registry_.claim(other_, "a"));
  ASSERT_EQ(code_of(ousted.renew()), Errc::access_denied);
  successor.release();
  etcd_.restore();
  EXPECT_THAT(registry_.connect(other_, "a"), FailsWith(Errc::peer_restarted, "lost it"));

  await("it to take the vacant name", [&] { return ousted.renew().has_value(); });
  EXPECT_THAT(registry_.connect(other_, "a"), Succeeds());
}

TEST_F(RestoredBackup, ANodeKnowsItsOwnEntryFromManyLeasesAgo) {
  registry::Tenure tenure(
      std::make_shared<registry::Etcd>(etcd_.config()), "/stile/a", [&] { return node_.address(); },
      1h);
  for (int write = 0; write < 100; ++write) put_by_hand("/other", "");
  must(tenure.begin(node_));
  etcd_.back_up();
  etcd_.kill();
  etcd_.lose_data();
  etcd_.restart();
  for (int lease = 0; lease < 20; ++lease) {
    must(tenure.renew());
    by_hand_.revoke(must(by_hand_.get("/stile/a"))->lease);
  }
  etcd_.restore();
  EXPECT_THAT(tenure.renew(), Succeeds());
}

TEST_F(Names, ANameThatItsNodeClaimsAgainLeadsToItUntilTheLastClaimIsReleased) {
  must(registry_.claim(node_, "a")).release();
  NameClaim second = must(registry_.claim(node_, "a"));
  EXPECT_THAT(registry_.connect(other_, "a"), Succeeds());
  const NameClaim third = must(registry_.claim(node_, "a"));
  second.release();
  EXPECT_THAT(registry_.connect(other_, "a", kPatience), Succeeds());
}

// Each start of etcd makes the predecessor's lease look as if it had been renewed.
class RestoredPredecessor : public Names {
 protected:
  void SetUp() override {
    const Address dead = must(Node::start(config_for(private_lanes(4)))).address();
    put_by_hand("/stile/a", dead.to_string(), old_);
    etcd_.back_up();
    by_hand_.revoke(old_);
    must(tenure_.begin(node_));
    etcd_.restore();
    etcd_.back_up();
    std::ignore = tenure_.renew();
    std::this_thread::sleep_for(6100ms);  // Two renewals, and two seconds.
  }

  void expect_no_wait_once_it_has_gone() {
    std::ignore = tenure_.renew();
    by_hand_.revoke(old_);
    EXPECT_THAT(tenure_.renew(), Succeeds());
  }

  registry::LeaseId old_ = must(by_hand_.grant(20s));
  registry::Tenure tenure_{std::make_shared<registry::Etcd>(etcd_.config()), "/stile/a",
                           [this] { return node_.address(); }, 1h};
};

TEST_F(RestoredPredecessor, IsNotTakenForASuccessorAfterARestart) {
  etcd_.kill();
  etcd_.restart();
  expect_no_wait_once_it_has_gone();
}

TEST_F(RestoredPredecessor, IsNotTakenForASuccessorAfterASecondRestore) {
  must(tenure_.renew());
  etcd_.restore();
  expect_no_wait_once_it_has_gone();
}

TEST_F(RestoredPredecessor, IsNotTakenForASuccessorAfterAnOutageThatEndsInARestore) {
  etcd_.kill();
  ASSERT_EQ(code_of(tenure_.renew()), Errc::system);
  etcd_.restore();
  expect_no_wait_once_it_has_gone();
}

// A start of etcd adds its election timeout to every lease.
TEST(SlowElections, DoNotMakeARestoredPredecessorPassForASuccessor) {
  EtcdServer server({.election_ms = 5000});
  const auto etcd = std::make_shared<registry::Etcd>(server.config());
  const Address dead = must(Node::start(config_for(private_lanes(4)))).address();
  Node node = must(Node::start({}));
  const registry::LeaseId old = must(etcd->grant(20s));
  ASSERT_TRUE(must(etcd->put_if_unchanged({"/stile/a", dead.to_string(), old})));
  server.back_up();
  etcd->revoke(old);
  registry::Tenure tenure(
      etcd, "/stile/a", [&] { return node.address(); }, 1h);
  must(tenure.begin(node));
  server.restore();
  std::ignore = tenure.renew();
  std::this_thread::sleep_for(6100ms);  // Two renewals, and two seconds.
  std::ignore = tenure.renew();
  etcd->revoke(old);
  EXPECT_THAT(tenure.renew(), Succeeds());
}

TEST_F(RestoredBackup, ANodeThatHadLostItsNameLeavesItToItsSuccessor) {
  const auto etcd = std::make_shared<registry::Etcd>(etcd_.config());
  registry::Tenure ousted(
      etcd, "/stile/a", [&] { return node_.address(); }, 1h);
  registry::Tenure successor(
      etcd, "/stile/a", [&] { return other_.address(); }, 1h);
  must(ousted.begin(node_));
  etcd_.back_up();
  by_hand_.revoke(must(by_hand_.get("/stile/a"))->lease);
  must(successor.begin(other_));
  ASSERT_EQ(code_of(ousted.renew()), Errc::access_denied);

  for (const bool is_empty : {false, true}) {
    if (is_empty) {
      etcd_.kill();
      etcd_.lose_data();
      etcd_.restart();
    } else {
      etcd_.restore();
    }
    EXPECT_EQ(code_of(ousted.renew()), Errc::access_denied);
    EXPECT_THAT(successor.renew(), Succeeds());
    EXPECT_EQ(must(registry_.find("a")), other_.address());
  }
}

// The first knows of no successor, and after the restore it writes before that one does.
class SleepingPredecessor : public Names {
 protected:
  void SetUp() override {
    must(ousted_.begin(node_));
    etcd_.back_up();
    by_hand_.revoke(must(by_hand_.get("/stile/a"))->lease);
    must(successor_.begin(other_));
  }

  void empty_etcd() {
    etcd_.kill();
    etcd_.lose_data();
    etcd_.restart();
  }

  void compact() {
    for (int write = 0; write < 5; ++write) put_by_hand("/other", "");
    const auto revision = static_cast<std::int64_t>(must(by_hand_.get("/other"))->revision);
    must(registry::Gateway(etcd_.config())
             .post("/v3/kv/compaction",
                   values::JsonText::object({{"revision", std::to_string(revision)}})));
  }

  void expect_the_successor_to_keep_the_name() {
    std::ignore = ousted_.renew();
    for (int round = 0; round < 2 * registry::Tenure::kRenewalsPerLease; ++round) {
      ASSERT_THAT(successor_.renew(), Succeeds());
      ASSERT_EQ(code_of(ousted_.renew()), Errc::access_denied);
      ASSERT_EQ(must(registry_.find("a")), other_.address());
    }
  }

  std::shared_ptr<registry::Etcd> client_ = std::make_shared<registry::Etcd>(etcd_.config());
  registry::Tenure ousted_{client_, "/stile/a", [this] { return node_.address(); }, 1h};
  registry::Tenure successor_{client_, "/stile/a", [this] { return other_.address(); }, 1h};
};

TEST_F(SleepingPredecessor, GivesWayAfterARestore) {
  etcd_.restore();
  expect_the_successor_to_keep_the_name();
}

TEST_F(SleepingPredecessor, GivesWayInAnEmptiedEtcd) {
  empty_etcd();
  expect_the_successor_to_keep_the_name();
}

TEST_F(SleepingPredecessor, GivesWayThoughItsNewEntryHasTheHigherRevision) {
  empty_etcd();
  for (int write = 0; write < 20; ++write) put_by_hand("/other", "");
  expect_the_successor_to_keep_the_name();
}

TEST_F(SleepingPredecessor, GivesWayWhateverTheClocksSayIfEtcdHasLostNothing) {
  set_time_of_claim("1");
  expect_the_successor_to_keep_the_name();
}

TEST_F(SleepingPredecessor, GivesWayThoughTheBackupHasBeenCompacted) {
  empty_etcd();
  must(successor_.renew());
  etcd_.restore();
  compact();
  expect_the_successor_to_keep_the_name();
}

TEST_F(SleepingPredecessor, GivesWayThoughTheCompactedBackupLacksItsLease) {
  etcd_.restore();
  by_hand_.revoke(must(by_hand_.get("/stile/a"))->lease);
  for (int write = 0; write < 20; ++write) put_by_hand("/other", "");
  compact();
  expect_the_successor_to_keep_the_name();
}

TEST_F(SleepingPredecessor, GivesWayWhateverTheClocksSayIfEtcdHasOnlyBeenCompacted) {
  set_time_of_claim("1 1 1");
  compact();
  expect_the_successor_to_keep_the_name();
}

// The successor's trace may have run out. It lasts two seconds here, not a day.
class PredecessorOfOneThatSleptForADay : public SleepingPredecessor {
 protected:
  Address holder_after_a_compacted_backup() {
    successor_.end();
    registry::Tenure successor(
        client_, "/stile/a", [&] { return other_.address(); }, 1h, 2s);
    must(successor.begin(other_));
    etcd_.restore();
    by_hand_.revoke(must(by_hand_.get("/stile/a"))->lease);
    for (int write = 0; write < 20; ++write) put_by_hand("/other", "");
    compact();
    std::this_thread::sleep_for(2s);
    must(ousted_.renew());
    std::ignore = successor.renew();
    return must(registry_.find("a"));
  }
};

TEST_F(PredecessorOfOneThatSleptForADay, GivesWayThoughTheBackupHasBeenCompacted) {
  EXPECT_EQ(holder_after_a_compacted_backup(), other_.address());
}

// Expected to fail: to the successor, this is like a later claim by a clock that is behind.
TEST_F(PredecessorOfOneThatSleptForADay, KnownIssueKeepsTheNameIfEtcdHadAlsoRunEmpty) {
  empty_etcd();
  const Address holder = holder_after_a_compacted_backup();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(holder, other_.address()), "holder");
}

TEST_F(SleepingPredecessor, KeepsANameThatItFoundVacantAfterARestoreThatLostTheSuccessorsTrace) {
  const registry::LeaseId lease = must(by_hand_.get("/stile/a"))->lease;
  for (const registry::LeaseId each : leases()) {
    if (each != lease) by_hand_.revoke(each);
  }
  etcd_.kill();
  ASSERT_EQ(code_of(successor_.renew()), Errc::system);
  etcd_.restart();
  for (int round = 0; round < 2; ++round) must(successor_.renew());

  by_hand_.revoke(lease);
  must(ousted_.renew());
  compact();
  EXPECT_EQ(code_of(successor_.renew()), Errc::access_denied);
}

TEST_F(Names, ATraceIsRenewedAndNotReplacedSoThatEveryBackupHasIt) {
  registry::Tenure tenure(
      std::make_shared<registry::Etcd>(etcd_.config()), "/stile/a", [&] { return node_.address(); },
      1h, 48s);
  must(tenure.begin(node_));
  const std::set<registry::LeaseId> before = leases();
  std::this_thread::sleep_for(2s);  // The twenty-fourth part.
  must(tenure.renew());
  EXPECT_EQ(leases(), before);
}

TEST_F(Names, AClaimIsNotedAsTheLatestForAsLongAsItsNodeHoldsTheName) {
  registry::Tenure tenure(
      std::make_shared<registry::Etcd>(etcd_.config()), "/stile/a", [&] { return node_.address(); },
      1h, 48s);
  must(tenure.begin(node_));
  const registry::LeaseId latest = must(by_hand_.get("/stile/a latest")).value().lease;
  ASSERT_EQ(must(by_hand_.age(latest)).granted, 48s);
  const registry::LeaseId unrenewed = must(by_hand_.grant(48s));
  std::this_thread::sleep_for(2s);
  must(tenure.renew());
  const std::chrono::seconds left = must(by_hand_.age(latest)).left;
  EXPECT_GT(left, must(by_hand_.age(unrenewed)).left);
}

TEST_F(Names, TracesDoNotPileUpWhileTheAnswersToTheirGrantsAreLost) {
  bool has_entry = false;
  std::string request;
  const Forwarder member(must(SocketAddress::parse(etcd_.endpoint())), [&](const auto& passage) {
    if (passage.outward) {
      request.append(reinterpret_cast<const char*>(passage.bytes.data()), passage.bytes.size());
      return;
    }
    const auto had = [&](const char* text) { return request.find(text) != std::string::npos; };
    if (has_entry && had("/v3/lease/grant")) std::ranges::fill(passage.bytes, std::byte{'\n'});
    has_entry |= had("\"3600\"");
    request.clear();
  });
  registry::Tenure tenure(
      std::make_shared<registry::Etcd>(
          RegistryConfig{.endpoints = {member.front().to_string()}, .timeout = kPatience / 4}),
      "/stile/a", [&] { return node_.address(); }, 1h);
  must(tenure.begin(node_));
  for (int round = 0; round < 5; ++round) must(tenure.renew());
  EXPECT_EQ(leases().size(), 3U);  // The entry's, the latest claim's, and the trace.
  tenure.end();
  EXPECT_EQ(leases().size(), 1U);
}

TEST_F(Names, AnOustedNodeTakesAVacantNameInTheEndThoughEtcdKeepsFailing) {
  std::atomic<bool> fails = false;
  const Forwarder member(must(SocketAddress::parse(etcd_.endpoint())), [&](const auto& passage) {
    if (fails && !passage.outward) std::ranges::fill(passage.bytes, std::byte{'\n'});
  });
  registry::Tenure ousted(
      std::make_shared<registry::Etcd>(
          RegistryConfig{.endpoints = {member.front().to_string()}, .timeout = kPatience / 4}),
      "/stile/a", [&] { return node_.address(); }, 1h);
  must(ousted.begin(node_));
  by_hand_.revoke(must(by_hand_.get("/stile/a"))->lease);
  NameClaim successor = must(registry_.claim(other_, "a"));
  ASSERT_EQ(code_of(ousted.renew()), Errc::access_denied);
  successor.release();

  int chances = 0;
  for (; chances < 100 && !ousted.renew(); ++chances) {
    fails = true;
    ASSERT_EQ(code_of(ousted.renew()), Errc::system);
    fails = false;
  }
  EXPECT_EQ(chances, 2 * registry::Tenure::kRenewalsPerLease);
}

TEST_F(SleepingPredecessor, ThatHasWokenDoesNotForgetItsSuccessorOverADeadHoldersEntry) {
  const registry::LeaseId unrenewed = must(by_hand_.grant(60s));
  const Address dead = must(Node::start(config_for(private_lanes(4)))).address();
  ASSERT_EQ(code_of(ousted_.renew()), Errc::access_denied);
  put_by_hand("/stile/a", dead.to_string(), unrenewed);  // As a backup may.
  await("its lease to miss two renewals", [&] {
    std::this_thread::sleep_for(100ms);
    return must(by_hand_.age(unrenewed)).left < 46s;
  });
  EXPECT_THAT(ousted_.renew(), FailsWith(Errc::access_denied, "is left for"));
}

TEST_F(SleepingPredecessor, ThatHasWokenDoesNotUseUpItsWaitWhileEtcdIsFull) {
  const auto alarm = [&](const std::string& action) {
    // Its answer has no header, and so passes for an error.
    std::ignore = registry::Gateway(etcd_.config())
                      .post("/v3/maintenance/alarm",
                            values::JsonText::object({{"action", action}, {"alarm", "NOSPACE"}}));
  };
  ASSERT_EQ(code_of(ousted_.renew()), Errc::access_denied);
  empty_etcd();
  alarm("ACTIVATE");
  for (int round = 0; round < 2 * registry::Tenure::kRenewalsPerLease; ++round) {
    ASSERT_FALSE(ousted_.renew());
    ASSERT_FALSE(successor_.renew());
  }
  alarm("DEACTIVATE");
  expect_the_successor_to_keep_the_name();
}

TEST_F(Names, AnOustedNodeWaitsForASuccessorThatRenewsLessOften) {
  const auto etcd = std::make_shared<registry::Etcd>(etcd_.config());
  registry::Tenure ousted(
      etcd, "/stile/a", [&] { return node_.address(); }, 1h);
  registry::Tenure successor(
      etcd, "/stile/a", [&] { return other_.address(); }, 20h);
  must(ousted.begin(node_));
  by_hand_.revoke(must(by_hand_.get("/stile/a"))->lease);
  must(successor.begin(other_));
  ASSERT_EQ(code_of(ousted.renew()), Errc::access_denied);
  by_hand_.revoke(must(by_hand_.get("/stile/a"))->lease);
  for (int round = 0; round < 20; ++round) ASSERT_EQ(code_of(ousted.renew()), Errc::access_denied);
  EXPECT_THAT(successor.renew(), Succeeds());
}

TEST_F(SleepingPredecessor, GivesWayThoughTheSuccessorsClockWasFarBehind) {
  empty_etcd();
  must(successor_.renew());
  for (const registry::Entry& note : must(by_hand_.get_all("/stile/a claimed"))) {
    set_time_of_claim("1" + note.value.substr(std::min(note.value.find(' '), note.value.size())));
  }
  expect_the_successor_to_keep_the_name();
}

TEST_F(RestoredBackup, APredecessorGivesWayThoughItsClockWasFarAhead) {
  const auto etcd = std::make_shared<registry::Etcd>(etcd_.config());
  registry::Tenure ousted(
      etcd, "/stile/a", [&] { return node_.address(); }, 1h);
  registry::Tenure successor(
      etcd, "/stile/a", [&] { return other_.address(); }, 1h);
  must(ousted.begin(node_));
  set_time_of_claim("9000000000000000");
  put_by_hand("/stile/a latest", "9000000000000000");
  etcd_.back_up();
  by_hand_.revoke(must(by_hand_.get("/stile/a"))->lease);
  must(successor.begin(other_));
  etcd_.restore();
  must(ousted.renew());
  EXPECT_THAT(successor.renew(), Succeeds());
  EXPECT_EQ(code_of(ousted.renew()), Errc::access_denied);
}

TEST_F(RestoredBackup, APredecessorGivesWayThoughItChangesItsLeaseWhileTheSuccessorIsLooking) {
  registry::Tenure ousted(
      std::make_shared<registry::Etcd>(etcd_.config()), "/stile/a", [&] { return node_.address(); },
      1h);
  std::atomic<int> reads_to_go = 0;
  const Forwarder member(must(SocketAddress::parse(etcd_.endpoint())), [&](const auto& passage) {
    const std::string_view text(reinterpret_cast<const char*>(passage.bytes.data()),
                                passage.bytes.size());
    if (text.starts_with("POST /v3/kv/range") && --reads_to_go == 0) std::ignore = ousted.renew();
  });
  registry::Tenure successor(
      std::make_shared<registry::Etcd>(
          RegistryConfig{.endpoints = {member.front().to_string()}, .timeout = kPatience / 4}),
      "/stile/a", [&] { return other_.address(); }, 1h);
  for (int write = 0; write < 50; ++write) put_by_hand("/other", "");
  must(ousted.begin(node_));
  etcd_.back_up();
  etcd_.kill();
  etcd_.lose_data();
  etcd_.restart();
  must(ousted.renew());
  by_hand_.revoke(must(by_hand_.get("/stile/a"))->lease);
  must(successor.begin(other_));
  etcd_.restore();
  reads_to_go = 2;
  for (int round = 0; round < 2; ++round) std::ignore = successor.renew();
  EXPECT_LE(reads_to_go, 0);
  EXPECT_EQ(must(registry_.find("a")), other_.address());
}

TEST_F(RestoredBackup, SoItDoesIfOthersHadTheNameInBetween) {
  const auto etcd = std::make_shared<registry::Etcd>(etcd_.config());
  registry::Tenure ousted(
      etcd, "/stile/a", [&] { return node_.address(); }, 1h);
  registry::Tenure successor(
      etcd, "/stile/a", [&] { return other_.address(); }, 1h);
  must(ousted.begin(node_));
  set_time_of_claim("9000000000000000");
  put_by_hand("/stile/a latest", "9000000000000000");
  etcd_.back_up();
  by_hand_.revoke(must(by_hand_.get("/stile/a"))->lease);
  for (int claim = 0; claim < 3; ++claim) must(registry_.claim(other_, "a")).release();
  must(successor.begin(other_));
  etcd_.restore();
  must(ousted.renew());
  EXPECT_THAT(successor.renew(), Succeeds());
  // So the first would know that, too.
  EXPECT_THAT(must(by_hand_.get_all("/stile/a claimed")).at(0).value,
              testing::EndsWith(" 9000000000000000"));
}

// It notes no time. This one is silent while its successor claims the name, and then renews.
TEST_F(RestoredBackup, APredecessorOfAnEarlierReleaseGivesWayToASuccessorThatMetItsLease) {
  Address predecessor = private_lanes(1);
  predecessor.lanes[0].socket.port = 1;
  predecessor.lanes.push_back(node_.address().lanes[1]);  // So the claim need not wait.
  const registry::LeaseId old = must(by_hand_.grant(1h));
  put_by_hand("/stile/a", predecessor.to_string(), old);
  etcd_.back_up();
  registry::Tenure successor(
      std::make_shared<registry::Etcd>(etcd_.config()), "/stile/a", [&] { return node_.address(); },
      1h);
  must(successor.begin(node_));
  etcd_.restore();
  put_by_hand("/stile/a", other_.address().to_string(), old);
  EXPECT_THAT(successor.renew(), Succeeds());
}

// Expected to fail: its entry is like that of a later claim by that release.
TEST_F(SleepingPredecessor, KnownIssueOfAnEarlierReleaseKeepsTheNameIfItsEntryHadExpired) {
  etcd_.restore();
  must(ousted_.renew());
  set_time_of_claim("");
  std::ignore = successor_.renew();
  const Address holder = must(registry_.find("a"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(holder, other_.address()), "holder");
}

// Expected to fail: nothing that is left tells the successor that it came later.
TEST_F(SleepingPredecessor, KnownIssueKeepsTheNameAfterARestoreIfItsClockWasFarAhead) {
  etcd_.restore();
  must(ousted_.renew());
  set_time_of_claim("9000000000000000");
  for (int round = 0; round < 2 * registry::Tenure::kRenewalsPerLease; ++round) {
    std::ignore = successor_.renew();
    std::ignore = ousted_.renew();
  }
  const Address holder = must(registry_.find("a"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(holder, other_.address()), "holder");
}

TEST_F(SleepingPredecessor, KeepsTheNameThatItHasKnowinglyTakenBackFromASuccessorThatSlept) {
  ASSERT_EQ(code_of(ousted_.renew()), Errc::access_denied);
  empty_etcd();
  await("it to take the vacant name", [&] { return ousted_.renew().has_value(); });
  EXPECT_EQ(code_of(successor_.renew()), Errc::access_denied);
  EXPECT_EQ(must(registry_.find("a")), node_.address());
}

TEST_F(SleepingPredecessor, KeepsANameThatItFoundVacantFromASuccessorThatKnowsOfIt) {
  by_hand_.revoke(must(by_hand_.get("/stile/a"))->lease);
  must(ousted_.renew());
  ASSERT_EQ(code_of(successor_.renew()), Errc::access_denied);
  empty_etcd();
  for (int round = 0; round < 2 * registry::Tenure::kRenewalsPerLease; ++round) {
    ASSERT_EQ(code_of(successor_.renew()), Errc::access_denied);
    ASSERT_THAT(ousted_.renew(), Succeeds());
  }
}

TEST_F(RestoredBackup, ANodeThatHadLostItsNameInAnEmptiedEtcdLeavesItToItsSuccessorToo) {
  const auto etcd = std::make_shared<registry::Etcd>(etcd_.config());
  registry::Tenure ousted(
      etcd, "/stile/a", [&] { return node_.address(); }, 1h);
  registry::Tenure successor(
      etcd, "/stile/a", [&] { return other_.address(); }, 20s);
  for (int write = 0; write < 5; ++write) put_by_hand("/other", "");
  must(ousted.begin(node_));
  set_time_of_claim("");  // As by an earlier release. Otherwise the successor need not wait.
  etcd_.back_up();
  etcd_.kill();
  etcd_.lose_data();
  etcd_.restart();
  must(successor.begin(other_));
  ASSERT_EQ(code_of(ousted.renew()), Errc::access_denied);
  std::this_thread::sleep_for(6100ms);  // Two renewals, and two seconds.
  must(successor.renew());
  ASSERT_EQ(code_of(ousted.renew()), Errc::access_denied);

  etcd_.restore();
  ASSERT_EQ(code_of(successor.renew()), Errc::access_denied);  // So each has seen the other.
  do {
    ASSERT_EQ(code_of(ousted.renew()), Errc::access_denied);
  } while (!successor.renew());
}

TEST_F(RestoredBackup, ANodeThatHasOnlyGlimpsedItsSuccessorInAnEmptiedEtcdLeavesItTheName) {
  const auto etcd = std::make_shared<registry::Etcd>(etcd_.config());
  registry::Tenure ousted(
      etcd, "/stile/a", [&] { return node_.address(); }, 1h);
  registry::Tenure successor(
      etcd, "/stile/a", [&] { return other_.address(); }, 1h);
  for (int write = 0; write < 5; ++write) put_by_hand("/other", "");
  must(ousted.begin(node_));
  etcd_.back_up();
  etcd_.kill();
  etcd_.lose_data();
  etcd_.restart();
  must(successor.begin(other_));
  ASSERT_EQ(code_of(ousted.renew()), Errc::access_denied);
  etcd_.restore();
  EXPECT_EQ(code_of(ousted.renew()), Errc::access_denied);
  EXPECT_THAT(successor.renew(), Succeeds());
}

TEST_F(RestoredBackup, ASuccessorFromAnEmptiedEtcdHasItsNameBackAtOnceIfBothNoteTheirTimes) {
  const auto etcd = std::make_shared<registry::Etcd>(etcd_.config());
  registry::Tenure ousted(
      etcd, "/stile/a", [&] { return node_.address(); }, 1h);
  registry::Tenure successor(
      etcd, "/stile/a", [&] { return other_.address(); }, 20s);
  for (int write = 0; write < 5; ++write) put_by_hand("/other", "");
  must(ousted.begin(node_));
  etcd_.back_up();
  etcd_.kill();
  etcd_.lose_data();
  etcd_.restart();
  must(successor.begin(other_));
  ASSERT_EQ(code_of(ousted.renew()), Errc::access_denied);
  std::this_thread::sleep_for(6100ms);  // Two renewals, and two seconds.
  must(successor.renew());
  ASSERT_EQ(code_of(ousted.renew()), Errc::access_denied);

  etcd_.restore();
  for (int round = 0; round < 2 * registry::Tenure::kRenewalsPerLease; ++round) {
    ASSERT_THAT(successor.renew(), Succeeds());
    ASSERT_EQ(code_of(ousted.renew()), Errc::access_denied);
    ASSERT_EQ(must(registry_.find("a")), other_.address());
  }
}

TEST_F(Names, ListeningOnTheSocketThatALivingNodeAdvertisesDoesNotTakeItsName) {
  const Address lanes = private_lanes(2);
  Config config = config_for(Address{{lanes.lanes[0]}});
  config.lanes.at(0).advertise = lanes.lanes[1].socket.to_string();
  Node holder = must(Node::start(config));
  const NameClaim claim = must(registry_.claim(holder, "mine"));
  Node rival = must(Node::start(config_for(holder.address())));
  EXPECT_THAT(registry_.claim(rival, "mine"), FailsWith(Errc::access_denied, "renews its lease"));
  EXPECT_THAT(must(registry_.list()), ElementsAre(Key("mine")));
}

TEST_F(Names, ANodeThatHasSeenItsSuccessorLiveLeavesItTheNameThroughAPause) {
  const auto etcd = std::make_shared<registry::Etcd>(etcd_.config());
  registry::Tenure tenure(
      etcd, "/stile/a", [&] { return node_.address(); }, 1h);
  must(tenure.begin(node_));
  const Address silent = must(Node::start(config_for(private_lanes(4)))).address();
  const registry::LeaseId unrenewed = must(by_hand_.grant(60s));
  const registry::LeaseId lease = must(by_hand_.grant(20s));
  put_by_hand("/stile/a", silent.to_string(), lease);
  const auto renew_both = [&] {
    ASSERT_TRUE(must(by_hand_.renew(lease)));
    EXPECT_EQ(code_of(tenure.renew()), Errc::access_denied);
  };
  renew_both();
  std::this_thread::sleep_for(6100ms);  // Two renewals, and two seconds.
  renew_both();
  await("the successor to miss its renewals", [&] {
    std::this_thread::sleep_for(100ms);
    return must(by_hand_.age(lease)).left < 14s && must(by_hand_.age(unrenewed)).left < 46s;
  });
  EXPECT_EQ(code_of(tenure.renew()), Errc::access_denied);

  // Nor does it race the successor for a dead holder's entry that a backup has brought back.
  put_by_hand("/stile/a", silent.to_string(), unrenewed);
  EXPECT_EQ(code_of(tenure.renew()), Errc::access_denied);
}

TEST(RegistrySettings, ThoseThatMakeNoSenseAreRefusedBeforeAnybodyIsAsked) {
  const auto refused = [](const char* words) { return FailsWith(Errc::invalid_argument, words); };
  EXPECT_THAT(Registry::open({}), refused("at least one"));
  for (const char* endpoint : {"", "etcd", ":2379", "ftp://etcd:2379", "etcd:1/v3", "a:1,b:2"}) {
    EXPECT_THAT(Registry::open({{endpoint}}), refused("bad etcd endpoint")) << endpoint;
  }
  const std::vector<std::string> good = {"etcd:2379", "http://[fd00::1]:2379/", "https://a:1"};
  EXPECT_THAT(Registry::open({.endpoints = good, .prefix = ""}), refused("bad prefix"));
  EXPECT_THAT(Registry::open({.endpoints = good, .lease = 1s}), refused("lease"));
  EXPECT_THAT(Registry::open({.endpoints = good, .timeout = 0s}), refused("timeout"));
  EXPECT_THAT(Registry::open({.endpoints = good, .ca_file = "ca"}), refused("must be https"));
  EXPECT_THAT(Registry::open({.endpoints = {"a:1"}, .cert_file = "cert"}), refused("together"));
  EXPECT_THAT(Registry::open({.endpoints = {"a:1"}, .ca_file = "/no/such"}),
              FailsWith(Errc::system, "/no/such"));
  EXPECT_THAT(must(Registry::open({good})).wait_for("two words", 1h), refused("bad name"));
}

TEST(RegistryOverTls, EachEndNeedsTheOthersCertificate) {
  const EtcdServer etcd({.tls = true});
  Node node = must(Node::start({}));
  const Registry registry = must(Registry::open(etcd.config()));
  const NameClaim claim = must(registry.claim(node, "secure"));
  EXPECT_EQ(must(registry.find("secure")), node.address());

  RegistryConfig anonymous = etcd.config();
  anonymous.cert_file = anonymous.key_file = "";
  EXPECT_EQ(code_of(must(Registry::open(anonymous)).find("secure")), Errc::system);
  RegistryConfig distrustful = etcd.config();
  distrustful.ca_file = "";
  EXPECT_THAT(must(Registry::open(distrustful)).find("secure"),
              FailsWith(Errc::system, "certificate"));
}

TEST(RegistryOverTls, AKeyThatHasAPassphraseIsAnErrorAndNoneIsAskedFor) {
  const EtcdServer etcd({.tls = true});
  RegistryConfig config = etcd.config();
  const std::filesystem::path plain =
      std::exchange(config.key_file, config.key_file.native() + "2");
  run_tool({"openssl", "pkey", "-in", plain, "-out", config.key_file, "-aes128", "-passout",
            "pass:secret"});
  const auto in_child = [&] {
    ASSERT_GE(::setsid(), 0);  // So that it has no terminal to ask at.
    std::array<int, 2> input{};
    ASSERT_EQ(::pipe(input.data()), 0);
    ASSERT_EQ(::dup2(input[0], STDIN_FILENO), STDIN_FILENO);
    ASSERT_EQ(::write(input[1], "secret\n", 7), 7);
    ::close(input[1]);
    EXPECT_EQ(code_of(must(Registry::open(config)).list()), Errc::system);
    std::array<char, 8> unread{};
    EXPECT_EQ(::read(STDIN_FILENO, unread.data(), unread.size()), 7);
  };
  EXPECT_TRUE(ForkedChild::at_rest(in_child).succeeds());
}

TEST(RegistryOverTls, RelativePathsOutlastAChangeOfDirectory) {
  const EtcdServer etcd({.tls = true});
  RegistryConfig config = etcd.config();
  const std::filesystem::path home = std::filesystem::current_path();
  std::filesystem::current_path(config.ca_file.parent_path());
  for (auto* file : {&config.ca_file, &config.cert_file, &config.key_file})
    *file = file->filename();
  const auto registry = Registry::open(config);
  std::filesystem::current_path(home);
  EXPECT_THAT(must(registry).list(), Succeeds());
}

}  // namespace
}  // namespace stile::test
