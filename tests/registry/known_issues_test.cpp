// Open bugs of names. Each test passes only if it sees its bug.
#include "registry/names.hpp"

namespace stile::test {
namespace {

using registry::Tenure;

class NamesKnownIssue : public Names {
 protected:
  void empty_etcd() {
    etcd_.kill();
    etcd_.lose_data();
    etcd_.restart();
  }

  Tenure first_ = tenure_with(1h);
  Tenure second_ = tenure_with(1h);
};

// journal/bugs/restore-leads-name-to-replaced-node.md
TEST_F(NamesKnownIssue, ARestoreLeadsTheNameToAReplacedNodeUntilItsSuccessorRenews) {
  must(first_.begin(node_));
  etcd_.back_up();
  expire_for_a_day();
  must(second_.begin(other_));
  etcd_.restore();
  must(first_.renew());
  EXPECT_EQ(reached_by_name(), node_.incarnation());
}

// journal/bugs/standby-ousts-living-holder-in-emptied-etcd.md
TEST_F(NamesKnownIssue, AStrangerTakesALivingHoldersNameInAnEmptiedEtcd) {
  must(first_.begin(node_));
  const std::uint64_t claimed_s = must(by_hand_.get_dated("/any")).date_s;
  empty_etcd();
  await("etcd's clock to tick",
        [&] { return must(by_hand_.get_dated("/any")).date_s > claimed_s; });
  const NameClaim claim = must(registry_.claim(other_, "a"));
  EXPECT_THAT(first_.renew(), FailsWith(Errc::access_denied, "this claim has ended"));
}

// journal/bugs/standby-still-ousts-living-holder.md
TEST_F(NamesKnownIssue, AStrangerTakesALivingHoldersNameWhoseKeysWereAllDeleted) {
  must(first_.begin(node_));
  const std::uint64_t claimed_s = must(by_hand_.get_dated("/any")).date_s;
  for (const registry::Entry& entry : must(by_hand_.get_all("/stile/"))) {
    must(by_hand_.apply({{}, {}, {}, {entry.key}}));
  }
  await("etcd's clock to tick",
        [&] { return must(by_hand_.get_dated("/any")).date_s > claimed_s; });
  const NameClaim claim = must(registry_.claim(other_, "a"));
  EXPECT_THAT(first_.renew(), FailsWith(Errc::access_denied, "this claim has ended"));
}

// journal/bugs/x31-stale-verdict-ousts-living-holder.md
TEST_F(NamesKnownIssue, AVerdictStandsThoughTheHolderAnswersAgain) {
  Tenure holder = tenure_with(10s);
  must(holder.begin(node_));
  must(node_.inject({.action = FaultAction::drop}));
  std::once_flag once;
  const Forwarder member(must(SocketAddress::parse(etcd_.endpoint())), [&](const auto& passage) {
    if (!text_of(passage).starts_with("POST /v3/kv/txn")) return;
    std::call_once(once, [&] { node_.clear_faults(); });
  });
  Tenure claimant(client_of(member), {"/stile/", "a", 1h});
  EXPECT_THAT(claimant.begin(other_), Succeeds());
  EXPECT_THAT(other_.published(node_.address()), Succeeds());
  EXPECT_THAT(holder.renew(), FailsWith(Errc::access_denied, "this claim has ended"));
}

// journal/bugs/stalled-etcd-disk-gives-away-living-name.md. A leader whose disk has stalled does
// so.
TEST_F(NamesKnownIssue, ALeaseThatEtcdRevokesHidesALivingHolderUntilItRenews) {
  must(first_.begin(node_));
  by_hand_.revoke(holding_of("a").entry.lease);
  EXPECT_EQ(code_of(registry_.find("a")), Errc::not_found);
  must(first_.renew());
  EXPECT_EQ(must(registry_.find("a")), node_.address());
}

}  // namespace
}  // namespace stile::test
