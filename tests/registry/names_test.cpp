// Claiming names and finding them, while etcd is well.
#include "registry/names.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <future>
#include <numeric>

#include "support/forked_child.hpp"
#include "support/forwarder.hpp"
#include "support/pair.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {
namespace {

using testing::ElementsAre;
using testing::Key;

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

// Work that it had accepted may still be looking for its peer.
TEST_F(Names, ADrainingNodeStillFindsAHolder) {
  const NameClaim claim = must(registry_.claim(node_, "decode-1"));
  must(other_.drain(kPatience));
  EXPECT_EQ(must(registry_.connect(other_, "decode-1")).peer(), node_.address());
}

TEST_F(Names, ANameLeadsOnlyToTheProcessThatWroteItsEntry) {
  const NameClaim claim = must(registry_.claim(node_, "decode-1"));
  const registry::Holding holding = holding_of("decode-1");
  registry::Claim anothers = holding.claim.value();
  anothers.incarnation = other_.incarnation();
  put_by_hand(holding.record.key, anothers.to_string(), holding.record.lease);
  EXPECT_EQ(code_of(registry_.connect(other_, "decode-1")), Errc::peer_restarted);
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
  registry::Tenure tenure(etcd, {"/stile/", "prefill", 60s}, [&] { return address; });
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

TEST_F(Names, ANodeThatHasItsPredecessorsPortsTakesItsNameAfterTwoMissedRenewals) {
  std::optional predecessor = must(Node::start(config_for(private_lanes(4))));
  const Address address = predecessor->address();
  const auto start = Clock::now();
  must(tenure_with(30s).begin(*predecessor));
  predecessor.reset();
  Node successor = must(Node::start(config_for(address)));
  const NameClaim claim = must(registry_.claim(successor, "a"));
  EXPECT_GE(Clock::now() - start, 6s);
  EXPECT_LT(Clock::now() - start, 29s);
  EXPECT_EQ(reached_by_name(), successor.incarnation());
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

  void expect_time_to_return(registry::Tenure holder) {
    revoke_that_of(holder);
    must(node_.inject({.action = FaultAction::drop}));
    auto rival = std::async(std::launch::async, [&] { return registry_.claim(other_, "a"); });
    EXPECT_EQ(rival.wait_for(4s), std::future_status::timeout);
    node_.clear_faults();
    EXPECT_THAT(holder.renew(), Succeeds());
    EXPECT_THAT(rival.get(), FailsWith(Errc::access_denied, "is alive"));
  }
};

TEST_F(RevokedLease, LeavesTheNameWithAHolderThatAnswers) {
  registry::Tenure holder = tenure_with(10s);
  revoke_that_of(holder);
  EXPECT_THAT(registry_.claim(other_, "a"), FailsWith(Errc::access_denied, "is alive"));
}

TEST_F(RevokedLease, LeavesASilentHolderTwoRenewalsToReturn) {
  expect_time_to_return(tenure_with(5min));
}

TEST_F(RevokedLease, FreesTheNameAfterThose) {
  registry::Tenure holder = tenure_with(10s);
  revoke_that_of(holder);
  must(node_.inject({.action = FaultAction::drop}));
  EXPECT_THAT(registry_.claim(other_, "a"), Succeeds());
}

TEST_F(RevokedLease, KeepsNeitherItsOwnNodeWaitingNorOneThatComesAfterARelease) {
  registry::Tenure holder = tenure_with(5min);
  revoke_that_of(holder);
  const auto start = Clock::now();
  must(open_with_lease(5min).claim(node_, "a")).release();
  EXPECT_THAT(registry_.claim(other_, "a"), Succeeds());
  EXPECT_LT(Clock::now() - start, 1min);
}

TEST_F(RevokedLease, OfAnHourLeavesItsHolderTimeToReturnToo) {
  expect_time_to_return(tenure_with(1h));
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

TEST_F(Names, ASuccessorsEntryWithTheSameTextIsNeitherOverwrittenNorRevoked) {
  const Address first = must(Address::parse("10.0.0.1:7000"));
  Address address = first;
  registry::Tenure tenure(client_, {"/stile/", "a", 1h}, [&] { return address; });
  registry::Tenure successor(client_, {"/stile/", "a", 1h}, [&] { return first; });
  must(tenure.begin(node_));
  expire_for_a_day();
  must(successor.begin(other_));

  EXPECT_EQ(code_of(tenure.renew()), Errc::access_denied);
  address = must(Address::parse("10.0.0.2:7000"));
  EXPECT_EQ(code_of(tenure.renew()), Errc::access_denied);
  tenure.end();
  EXPECT_EQ(must(registry_.find("a")), first);
}

TEST_F(Names, ARenewalInTimeIsOneRequestAndWritesNothing) {
  std::atomic<int> requests = 0;
  const Forwarder member(must(SocketAddress::parse(etcd_.endpoint())), [&](const auto& passage) {
    if (passage.outward && text_of(passage).starts_with("POST")) ++requests;
  });
  registry::Tenure tenure(client_of(member), {"/stile/", "a", 1h});
  must(tenure.begin(node_));
  const registry::Revision first = holding_of("a").entry.revision;
  must(tenure.renew());
  requests = 0;
  for (int count = 0; count < 3; ++count) must(tenure.renew());
  EXPECT_EQ(requests, 3);
  EXPECT_EQ(holding_of("a").entry.revision, first);
}

TEST_F(Names, AClaimsRecordIsRenewedAndNotReplacedWhileItsNodeHoldsTheName) {
  registry::Tenure tenure(client_, {"/stile/", "a", 1h, {}, 2s});
  must(tenure.begin(node_));
  const registry::LeaseId lease = holding_of("a").record.lease;
  const registry::LeaseId unrenewed = must(by_hand_.grant(must(by_hand_.age(lease)).granted));
  await("the record to outlast a later lease of its length", [&] {
    std::this_thread::sleep_for(100ms);
    must(tenure.renew());
    const std::chrono::seconds others_left = must(by_hand_.age(unrenewed)).left;
    return must(by_hand_.age(lease)).left > others_left;
  });
  EXPECT_EQ(holding_of("a").record.lease, lease);
}

TEST_F(Names, AHolderThatRenewsLateWhileAClaimantWaitsForItsAnswerKeepsItsName) {
  registry::Tenure holder = tenure_with(10s);
  must(holder.begin(node_));
  must(node_.inject({.action = FaultAction::drop}));
  await("it to miss its renewals", [&, lease = holding_of("a").entry.lease] {
    std::this_thread::sleep_for(50ms);
    return must(by_hand_.age(lease)).left < 7s;
  });
  auto rival = std::async(std::launch::async, [&] { return registry_.claim(other_, "a"); });
  await("its lanes to be asked", [&] { return !other_.snapshot().endpoints.empty(); });
  must(holder.renew());
  while (rival.wait_for(holder.interval()) == std::future_status::timeout) must(holder.renew());
  EXPECT_THAT(rival.get(), FailsWith(Errc::access_denied, "renews its lease"));
  EXPECT_EQ(must(registry_.find("a")), node_.address());
}

TEST_F(Names, AHolderThatRenewsJustAsAClaimantWritesHearsOfItsLossAtTheNextRenewal) {
  registry::Tenure holder = tenure_with(10s);
  must(holder.begin(node_));
  must(node_.inject({.action = FaultAction::drop}));
  std::promise<Status> late_renewal;
  std::once_flag once;
  const Forwarder member(must(SocketAddress::parse(etcd_.endpoint())), [&](const auto& passage) {
    if (!text_of(passage).starts_with("POST /v3/kv/txn")) return;
    std::call_once(once, [&] { late_renewal.set_value(holder.renew()); });
  });
  registry::Tenure claimant(client_of(member), {"/stile/", "a", 1h});
  must(claimant.begin(other_));
  ASSERT_THAT(late_renewal.get_future().get(), Succeeds());
  node_.clear_faults();
  EXPECT_EQ(reached_by_name(), other_.incarnation());
  EXPECT_EQ(code_of(holder.renew()), Errc::access_denied);
}

TEST_F(Names, AHolderWhoseKeyWasDeletedKeepsItsNameByRenewingItsLease) {
  const NameClaim claim = must(open_with_lease(20s).claim(node_, "a"));
  const registry::LeaseId another = must(by_hand_.grant(1h));
  put_by_hand("/stile/a", node_.address().to_string(), another);
  by_hand_.revoke(another);
  EXPECT_EQ(code_of(registry_.claim(other_, "a")), Errc::access_denied);
  EXPECT_EQ(must(registry_.wait_for("a", kPatience)), node_.address());
}

TEST_F(Names, ANameThatItsNodeClaimsAgainLeadsToItUntilTheLastClaimIsReleased) {
  must(registry_.claim(node_, "a")).release();
  NameClaim second = must(registry_.claim(node_, "a"));
  EXPECT_THAT(registry_.connect(other_, "a"), Succeeds());
  const NameClaim third = must(registry_.claim(node_, "a"));
  second.release();
  EXPECT_THAT(registry_.connect(other_, "a", kPatience), Succeeds());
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

TEST_F(Names, LeasesOfADayDoNotPileUpWhileTheAnswersToTheirGrantsAreLost) {
  std::atomic<bool> loses_them = false;
  const Forwarder member(must(SocketAddress::parse(etcd_.endpoint())), [&](const auto& passage) {
    const bool is_of_a_day = text_of(passage).find(R"("TTL":"90000")") != std::string_view::npos;
    if (loses_them && is_of_a_day && !passage.outward)
      std::ranges::fill(passage.bytes, std::byte{'\n'});
  });
  const auto leases = [&] {
    registry::Gateway gateway(etcd_.config());
    return must(gateway.post("/v3/lease/leases", values::JsonText::object()))["leases"]
               .children.size() -
           2;  // Those of Etcd::time_in_reach().
  };
  registry::Tenure tenure(client_of(member), {"/stile/", "a", 1h});
  must(tenure.begin(node_));
  expire_for_a_day();
  loses_them = true;
  for (int round = 0; round < 5; ++round) ASSERT_EQ(code_of(tenure.renew()), Errc::system);
  EXPECT_EQ(leases(), 1U);
  tenure.end();
  EXPECT_EQ(leases(), 0U);
}

class PortsThatChangeHands : public Names {
 protected:
  /// As if it had been killed: its name stays in etcd.
  void kill_the_holder() {
    const registry::Entry record = holding_of("decode-1").record;
    claim_.release();
    holder_.reset();
    put_by_hand("/stile/decode-1", address_.to_string(), must(by_hand_.grant(1h)));
    put_by_hand(record.key, record.value);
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

  put_by_hand("/stile/decode-1", address_.to_string(), must(by_hand_.grant(10s)));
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
