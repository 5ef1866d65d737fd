// What happens to names and to traffic while etcd is away, and when it returns.
#include <gmock/gmock.h>

#include <atomic>
#include <future>
#include <list>

#include "lanes/socket.hpp"
#include "registry/etcd.hpp"
#include "registry/etcd_server.hpp"
#include "registry/names.hpp"
#include "support/descriptors.hpp"
#include "support/forwarder.hpp"
#include "support/handoffs.hpp"
#include "support/pair.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {
namespace {

class Outage : public testing::Test {
 protected:
  void await_status(Errc code) const {
    await("the claim's status to change", [&] { return code_of(claim_.status()) == code; });
  }

  [[nodiscard]] std::vector<Errc> changes() {
    claim_.release();  // Nothing more is told after this.
    return changes_;
  }

  EtcdServer etcd_;
  Registry registry_ = must(Registry::open(etcd_.config()));
  Node node_ = must(Node::start({}));
  std::vector<Errc> changes_;
  NameClaim claim_ = must(registry_.claim(
      node_, "prefill", [this](const Status& status) { changes_.push_back(code_of(status)); }));
};

TEST_F(Outage, HandoffsGoOnUntouchedWhileEtcdHangsAndThenIsDead) {
  const PeerProcess target;
  registry::Etcd by_hand(etcd_.config());
  ASSERT_TRUE(must(by_hand.put_if_unchanged({"/stile/decode", target.address().to_string()})));
  Endpoint endpoint = must(registry_.connect(node_, "decode"));
  Handoffs handoffs(endpoint, node_.completions(), target, {.block_bytes = 256 * kKiB});
  handoffs.send(20);

  // Both this call and the claim's thread are stuck for as long as etcd is frozen.
  etcd_.freeze();
  RegistryConfig patient = etcd_.config();
  patient.timeout = 1h;
  const Registry asker = must(Registry::open(patient));
  auto stuck = std::async(std::launch::async, [&] { return asker.find("decode"); });
  handoffs.send(100);
  EXPECT_EQ(stuck.wait_for(0s), std::future_status::timeout);

  etcd_.kill();
  EXPECT_THAT(stuck.get(), FailsWith(Errc::system, etcd_.endpoint()));
  await_status(Errc::system);
  handoffs.send(100);
  EXPECT_EQ(handoffs.finish(), 0U);
  EXPECT_EQ(target.counter(kCounter), 220U);

  // A known peer can even be connected to afresh.
  Endpoint second = node_.connect(endpoint.peer());
  must(second.add(target.at(kOtherCounter), 1, Tag{}));
  EXPECT_TRUE(next_completion(node_.completions()).ok());
}

TEST_F(Outage, ANameIsHeldAgainWhenEtcdReturnsWithItsData) {
  etcd_.kill();
  await_status(Errc::system);
  etcd_.restart();
  await_status(Errc::ok);
  EXPECT_EQ(must(registry_.find("prefill")), node_.address());
  EXPECT_THAT(changes(), testing::ElementsAre(Errc::system, Errc::ok));
  EXPECT_EQ(code_of(registry_.find("prefill")), Errc::not_found);
}

TEST_F(Outage, ANameComesBackWhenEtcdReturnsEmptyAndAWaitOutlastsTheOutage) {
  etcd_.kill();
  etcd_.lose_data();
  auto waited =
      std::async(std::launch::async, [&] { return registry_.wait_for("prefill", kPatience); });
  await_status(Errc::system);
  etcd_.restart();
  EXPECT_EQ(must(waited.get()), node_.address());
  await_status(Errc::ok);
  EXPECT_THAT(changes(), testing::ElementsAre(Errc::system, Errc::ok));
  EXPECT_EQ(code_of(registry_.find("prefill")), Errc::not_found);
}

TEST_F(Outage, AnErrorNamesEachEndpointAndWhatWasWrongWithIt) {
  etcd_.freeze();
  const std::string closed =
      must(Node::start(config_for(private_lanes(1)))).address().lanes[0].socket.to_string();
  const Registry registry =
      must(Registry::open({.endpoints = {etcd_.endpoint(), closed}, .timeout = 200ms}));
  const auto claim = registry.claim(node_, "another");
  EXPECT_THAT(claim, FailsWith(Errc::system, etcd_.endpoint() + ": "));
  EXPECT_THAT(claim, FailsWith(Errc::system, "timed out"));
  EXPECT_THAT(claim, FailsWith(Errc::system, closed + ": "));
  etcd_.kill();
}

TEST(OutageOfOneMember, TheOthersServeWhetherItHangsOrDies) {
  EtcdServer etcd({.members = 3});
  RegistryConfig config = etcd.config();
  config.timeout = 1s;
  config.lease = 30s;  // Long enough for a busy machine to hold an election.
  const Registry registry = must(Registry::open(config));
  Node node = must(Node::start({}));
  const NameClaim before = must(must(Registry::open(etcd.config())).claim(node, "before"));

  etcd.freeze(0);
  EXPECT_EQ(must(registry.wait_for("before", kPatience)), node.address());
  etcd.kill(0);
  const NameClaim after = must(must(Registry::open(etcd.config())).claim(node, "after"));
  EXPECT_EQ(must(registry.wait_for("after", kPatience)), node.address());
}

TEST(OutageOfOneMember, AnElectionDoesNotPassForADeadHoldersRenewal) {
  const EtcdServer etcd({.members = 3});
  const Registry registry = must(Registry::open(etcd.config()));
  registry::Etcd by_hand(etcd.config());
  const Address dead = must(Node::start(config_for(private_lanes(4)))).address();
  Node node = must(Node::start({}));
  const registry::LeaseId lease = must(by_hand.grant(30s));
  ASSERT_TRUE(must(by_hand.put_if_unchanged({"/stile/a", dead.to_string(), lease})));

  auto claim = std::async(std::launch::async, [&] { return registry.claim(node, "a"); });
  await("the lease to be watched", [&] {
    std::this_thread::sleep_for(20ms);
    return must(by_hand.age(lease)).left <= 25s;
  });
  etcd.change_leader();
  EXPECT_THAT(claim.get(), Succeeds());
}

TEST(OutageOfOneMemberTimed, ALeaseThatIsShorterThanTheTimeoutOutlastsAMemberThatHangs) {
  EtcdServer etcd;
  std::atomic<bool> hung = false;
  const Forwarder member(must(SocketAddress::parse(etcd.endpoint())),
                         [&](const Forwarder::Passage&) { hung.wait(true); });
  RegistryConfig config = etcd.config();
  config.endpoints = {member.front().to_string(), etcd.endpoint()};
  config.lease = 4s;
  Node node = must(Node::start({}));
  const NameClaim claim = must(must(Registry::open(config)).claim(node, "a"));
  registry::Etcd by_hand(etcd.config());
  const registry::LeaseId first = must(by_hand.get("/stile/a")).value().lease;

  hung = true;
  const registry::LeaseId longer = must(by_hand.grant(6s));
  await("a longer lease to expire", [&] {
    std::this_thread::sleep_for(50ms);
    return must(by_hand.age(longer)).left < 0s;
  });
  EXPECT_EQ(must(by_hand.get("/stile/a")).value_or(registry::Entry{}).lease, first);
  hung = false;
  hung.notify_all();
}

TEST(OutageOfOneMemberTimed, AHolderNeverLooksDeadWhileItWaitsForAMemberThatHangs) {
  EtcdServer etcd;
  std::atomic<bool> hung = false;
  const Forwarder member(must(SocketAddress::parse(etcd.endpoint())),
                         [&](const Forwarder::Passage&) { hung.wait(true); });
  RegistryConfig config = etcd.config();
  config.endpoints = {member.front().to_string(), etcd.endpoint(), etcd.endpoint()};
  config.lease = 8s;
  Node node = must(Node::start({}));
  const NameClaim claim = must(must(Registry::open(config)).claim(node, "a"));
  registry::Etcd by_hand(etcd.config());
  const registry::LeaseId lease = must(by_hand.get("/stile/a")).value().lease;

  hung = true;
  std::chrono::seconds least_left = config.lease;
  for (const auto until = Clock::now() + 3s; Clock::now() < until;) {
    std::this_thread::sleep_for(50ms);
    least_left = std::min(least_left, must(by_hand.age(lease)).left);
  }
  EXPECT_GE(least_left, 6s);  // With less, a claimant finds that it has missed two renewals.
  hung = false;
  hung.notify_all();
}

TEST(SlowEtcdTimed, ANameOutlastsMembersThatAreAllSlow) {
  EtcdServer etcd;
  std::atomic<bool> slow = false;
  const auto delay = [&](const Forwarder::Passage& passage) {
    if (slow && passage.outward) std::this_thread::sleep_for(150ms);
  };
  std::list<Forwarder> members;
  RegistryConfig config = etcd.config();
  config.endpoints.clear();
  while (members.size() < 9) {  // So that each has a tenth of a second at first.
    members.emplace_back(must(SocketAddress::parse(etcd.endpoint())), delay);
    config.endpoints.push_back(members.back().front().to_string());
  }
  config.lease = 4s;
  Node node = must(Node::start({}));
  const NameClaim claim = must(must(Registry::open(config)).claim(node, "a"));
  registry::Etcd by_hand(etcd.config());
  const registry::LeaseId first = must(by_hand.get("/stile/a")).value().lease;

  slow = true;
  const registry::LeaseId longer = must(by_hand.grant(7s));
  await("a longer lease to expire", [&] {
    std::this_thread::sleep_for(50ms);
    return must(by_hand.age(longer)).left < 0s;
  });
  EXPECT_EQ(must(by_hand.get("/stile/a")).value_or(registry::Entry{}).lease, first);
  slow = false;
}

TEST(SlowEtcdTimed, ARenewalLeavesAMemberThatAloneIsSlow) {
  EtcdServer etcd;
  std::atomic<int> slow_requests = 0;
  std::atomic<bool> slow = false;
  const Forwarder member(must(SocketAddress::parse(etcd.endpoint())),
                         [&](const Forwarder::Passage& passage) {
                           if (!slow || !passage.outward) return;
                           ++slow_requests;
                           std::this_thread::sleep_for(600ms);
                         });
  std::atomic<int> renewals = 0;
  const Forwarder quick(must(SocketAddress::parse(etcd.endpoint())), [&](const auto& passage) {
    if (text_of(passage).starts_with("POST /v3/lease/keepalive")) ++renewals;
  });
  RegistryConfig config = etcd.config();
  config.endpoints = {member.front().to_string(), quick.front().to_string(),
                      quick.front().to_string()};
  Node node = must(Node::start({}));
  const NameClaim claim = must(must(Registry::open(config)).claim(node, "a"));
  slow = true;
  await("three renewals", [&] {
    std::this_thread::sleep_for(10ms);
    return renewals >= 3;
  });
  EXPECT_LE(slow_requests, 2);
}

TEST(SlowEtcd, ALateAnswerDoesNotLeadBackToAMemberThatARenewalHasLeft) {
  EtcdServer etcd;
  std::atomic<bool> hangs = true;
  std::atomic<int> requests = 0;
  const Forwarder member(must(SocketAddress::parse(etcd.endpoint())), [&](const auto& passage) {
    const std::string_view text(reinterpret_cast<const char*>(passage.bytes.data()),
                                passage.bytes.size());
    if (passage.outward && text.starts_with("POST /v3/kv/range")) ++requests;
    while (hangs) std::this_thread::sleep_for(10ms);
  });
  registry::Etcd client(
      {.endpoints = {member.front().to_string(), etcd.endpoint()}, .timeout = kPatience});
  const registry::LeaseId lease = must(registry::Etcd(etcd.config()).grant(1h));
  auto late = std::async(std::launch::async, [&] { return client.get("/a"); });
  await("the first request", [&] { return requests == 1; });
  EXPECT_THAT(client.renew(lease, {.failover = 200ms}), Succeeds());
  hangs = false;
  must(late.get());
  must(client.get("/a"));
  EXPECT_EQ(requests, 1);
}

TEST(SlowEtcdTimed, ARenewalWorksThoughTheLastMemberIsDeadAndTheRestAreSlow) {
  EtcdServer etcd;
  std::atomic<bool> slow = false;
  const auto delay = [&](const Forwarder::Passage& passage) {
    if (slow && passage.outward) std::this_thread::sleep_for(1200ms);
  };
  const Forwarder first(must(SocketAddress::parse(etcd.endpoint())), delay);
  const Forwarder second(must(SocketAddress::parse(etcd.endpoint())), delay);
  registry::Etcd client({{first.front().to_string(), second.front().to_string(),
                          private_lanes(1).lanes[0].socket.to_string()}});
  const registry::LeaseId lease = must(client.grant(1h));
  slow = true;
  EXPECT_THAT(client.renew(lease, {.failover = 1500ms}), Succeeds());  // As with the default lease.
}

TEST(SlowEtcdTimed, AMemberThatHangsDoesNotKeepTheLastDescriptorForGood) {
  EtcdServer etcd;
  std::atomic<bool> hangs = false;
  const Forwarder first(must(SocketAddress::parse(etcd.endpoint())), [&](const auto& /*passage*/) {
    while (hangs) std::this_thread::sleep_for(10ms);
  });
  registry::Etcd client({{first.front().to_string(), etcd.endpoint()}});
  const registry::LeaseId lease = must(client.grant(1h));
  hangs = true;
  const bool has_renewed = [&] {
    const DescriptorLimit limit(256);
    std::vector<lanes::Socket> taken;
    while (auto one = lanes::Socket::listen({.ip = first.front().ip})) {
      taken.push_back(std::move(*one));
    }
    return client.renew(lease, {.failover = 3s}) || client.renew(lease, {.failover = 3s});
  }();
  hangs = false;
  EXPECT_TRUE(has_renewed);
}

TEST(SlowEtcdTimed, ALeaseOutlastsTheRequestsThatWriteItsEntryAgain) {
  EtcdServer etcd;
  std::atomic<bool> slow = false;
  const Forwarder member(must(SocketAddress::parse(etcd.endpoint())),
                         [&](const Forwarder::Passage& passage) {
                           if (slow && passage.outward) std::this_thread::sleep_for(1100ms);
                         });
  Node node = must(Node::start({}));
  const Registry registry =
      must(Registry::open({.endpoints = {member.front().to_string()}, .lease = 4s}));
  const NameClaim claim = must(registry.claim(node, "a"));
  registry::Etcd by_hand(etcd.config());
  const registry::LeaseId first = must(by_hand.get("/stile/a")).value().lease;

  slow = true;
  const registry::LeaseId longer = must(by_hand.grant(16s));
  await("a longer lease to expire", [&] {
    std::this_thread::sleep_for(50ms);
    return must(by_hand.age(longer)).left < 0s;
  });
  EXPECT_EQ(must(by_hand.get("/stile/a")).value_or(registry::Entry{}).lease, first);
  slow = false;
}

TEST(SlowEtcdTimed, ASingleTryWorksIfEveryMemberAnswersInTime) {
  const EtcdServer etcd;
  Node node = must(Node::start({}));
  const NameClaim claim = must(must(Registry::open(etcd.config())).claim(node, "a"));
  const auto delay = [](const Forwarder::Passage& passage) {
    if (passage.outward) std::this_thread::sleep_for(1200ms);
  };
  std::list<Forwarder> members;  // Each delays one request at a time.
  RegistryConfig config;
  while (members.size() < 3) {
    members.emplace_back(must(SocketAddress::parse(etcd.endpoint())), delay);
    config.endpoints.push_back(members.back().front().to_string());
  }
  const Registry slow = must(Registry::open(config));
  EXPECT_THAT(slow.connect(node, "a"), Succeeds());
}

/// Members that take connections and never answer.
class HungEtcdTimed : public testing::Test {
 protected:
  HungEtcdTimed() {
    for (int member = 0; member < 5; ++member) {
      members_.push_back(must(lanes::Socket::listen(private_lanes(1).lanes[0].socket)));
      config_.endpoints.push_back(members_.back().local_address().to_string());
    }
  }

  std::vector<lanes::Socket> members_;
  RegistryConfig config_;
  Node node_ = must(Node::start({}));
};

TEST_F(HungEtcdTimed, AWaitOverrunsItsTimeoutByTwoSecondsHoweverManyMembersThereAre) {
  const Registry registry = must(Registry::open(config_));
  const auto start = Clock::now();
  auto waited = std::async(std::launch::async, [&] { return registry.wait_for("a", 500ms); });
  EXPECT_EQ(code_of(registry.connect(node_, "a", 500ms)), Errc::system);
  EXPECT_EQ(code_of(waited.get()), Errc::system);
  EXPECT_LT(Clock::now() - start, 3500ms);
}

TEST_F(HungEtcdTimed, ASingleTryStillReachesTheMemberThatAnswers) {
  const EtcdServer etcd;
  const NameClaim claim = must(must(Registry::open(etcd.config())).claim(node_, "a"));
  config_.endpoints = {config_.endpoints.front(), etcd.endpoint()};
  EXPECT_THAT(must(Registry::open(config_)).connect(node_, "a"), Succeeds());
}

}  // namespace
}  // namespace stile::test
