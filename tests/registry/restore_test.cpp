// The later claim to a name wins, whatever etcd has forgotten.
#include <algorithm>

#include "registry/names.hpp"

namespace stile::test {
namespace {

using registry::Tenure;

class Restores : public Names {
 protected:
  void empty_etcd() {
    etcd_.kill();
    etcd_.lose_data();
    etcd_.restart();
  }

  void compact() {
    for (int write = 0; write < 20; ++write) put_by_hand("/other", "");
    const auto last = must(by_hand_.get("/other")).value_or(registry::Entry{}).revision;
    const std::string revision = std::to_string(static_cast<std::int64_t>(last));
    must(registry::Gateway(etcd_.config())
             .post("/v3/kv/compaction", values::JsonText::object({{"revision", revision}})));
  }

  /// The backup has the first claim, whose node hears nothing of the second.
  void replace_the_first() {
    must(first_.begin(node_));
    etcd_.back_up();
    expire_for_a_day();
    must(second_.begin(other_));
  }

  /// Though the earlier one renews first.
  void expect_to_win(Tenure& later, Tenure& earlier) {
    const auto renew_after_an_outage = [&](Tenure& tenure) {
      std::stop_source away;
      away.request_stop();
      EXPECT_FALSE(tenure.renew({away.get_token()}));
      return tenure.renew();
    };
    std::ignore = renew_after_an_outage(earlier);
    ASSERT_THAT(renew_after_an_outage(later), Succeeds());
    for (int round = 0; round < 2 * registry::kRenewalsPerLease; ++round) {
      ASSERT_EQ(code_of(earlier.renew()), Errc::access_denied);
      ASSERT_THAT(later.renew(), Succeeds());
      ASSERT_EQ(must(registry_.find("a")), other_.address());
    }
  }

  /// A member of etcd whose clock says that it is that year.
  [[nodiscard]] Forwarder member_in(std::string_view year) const {
    return Forwarder{
        must(SocketAddress::parse(etcd_.endpoint())), [year](const auto& passage) {
          const std::size_t header = text_of(passage).find("Date: ");
          if (header == std::string_view::npos) return;
          const std::size_t at = header + std::string_view("Date: Fri, 08 Jan ").size();
          std::ranges::copy(std::as_bytes(std::span(year)), passage.bytes.subspan(at).begin());
        }};
  }

  Tenure first_ = tenure_with(1h);
  Tenure second_ = tenure_with(1h);
};

TEST_F(Restores, TheLaterClaimWinsIfEtcdHasLostNothing) {
  replace_the_first();
  compact();
  expect_to_win(second_, first_);
}

TEST_F(Restores, TheLaterClaimWinsAfterEachOfSeveral) {
  replace_the_first();
  for (int restore = 0; restore < 2; ++restore) {
    etcd_.restore();
    etcd_.back_up();
    expect_to_win(second_, first_);
  }
  empty_etcd();
  expect_to_win(second_, first_);
}

TEST_F(Restores, TheLaterClaimWinsInAnEmptiedEtcdThoughTheOtherHasTheHigherRevision) {
  replace_the_first();
  empty_etcd();
  compact();
  expect_to_win(second_, first_);
}

TEST_F(Restores, TheLaterClaimWinsInACompactedBackupWhereAllLeasesHaveRunOut) {
  replace_the_first();
  etcd_.restore();
  expire_for_a_day();
  compact();
  expect_to_win(second_, first_);
}

TEST_F(Restores, TheLaterClaimWinsThoughItWasMadeInAnEmptiedEtcd) {
  compact();
  must(first_.begin(node_));
  etcd_.back_up();
  await_etcds_next_second();
  empty_etcd();
  must(second_.begin(other_));
  etcd_.restore();
  compact();
  expect_to_win(second_, first_);
}

TEST_F(Restores, TheLaterClaimWinsThoughEtcdsClockHasGoneBackAndOthersCameBetween) {
  const Forwarder ahead = member_in("2999");
  Tenure earlier(client_of(ahead), {"/stile/", "a", 1h});
  must(earlier.begin(node_));
  etcd_.back_up();
  expire_for_a_day();
  for (int claim = 0; claim < 10; ++claim) must(registry_.claim(other_, "a")).release();
  must(second_.begin(other_));
  etcd_.restore();
  expect_to_win(second_, earlier);
}

// So it is etcd's clock that orders them, and not the nodes'. It is also a limit: if that clock
// goes back and the data is lost too, nothing is left to tell which claim came later.
TEST_F(Restores, OfTwoClaimsThatKnowNothingOfEachOtherTheLaterByEtcdsClockWins) {
  const Forwarder ahead = member_in("2999");
  Tenure by_the_clock_later(client_of(ahead), {"/stile/", "a", 1h});
  must(by_the_clock_later.begin(other_));
  empty_etcd();
  must(first_.begin(node_));
  expect_to_win(by_the_clock_later, first_);
}

TEST_F(Restores, AClaimIsRefusedIfEtcdTellsNoDate) {
  const Forwarder garbled = member_in("soon");
  Tenure tenure(client_of(garbled), {"/stile/", "a", 1h});
  EXPECT_THAT(tenure.begin(node_), FailsWith(Errc::system, "no Date header"));
}

TEST_F(Restores, TheLaterClaimWinsThoughTheOtherWritesBetweenItsLookAndItsWrite) {
  std::atomic<bool> is_armed = false;
  const Forwarder member(must(SocketAddress::parse(etcd_.endpoint())), [&](const auto& passage) {
    if (!text_of(passage).starts_with("POST /v3/kv/txn") || !is_armed) return;
    EXPECT_THAT(first_.renew(), Succeeds());
    is_armed = false;
  });
  Tenure later(client_of(member), {"/stile/", "a", 1h});
  must(first_.begin(node_));
  expire_for_a_day();
  must(later.begin(other_));
  empty_etcd();
  is_armed = true;
  EXPECT_THAT(later.renew(), Succeeds());
  ASSERT_FALSE(is_armed);
  expect_to_win(later, first_);
}

TEST_F(Restores, TheLaterClaimWinsOnceAFullEtcdTakesWritesAgain) {
  const auto alarm = [&](const std::string& action) {
    // Its answer has no header, and so passes for an error.
    std::ignore = registry::Gateway(etcd_.config())
                      .post("/v3/maintenance/alarm",
                            values::JsonText::object({{"action", action}, {"alarm", "NOSPACE"}}));
  };
  replace_the_first();
  empty_etcd();
  alarm("ACTIVATE");
  for (int round = 0; round < 2 * registry::kRenewalsPerLease; ++round) {
    ASSERT_FALSE(first_.renew());
    ASSERT_FALSE(second_.renew());
  }
  alarm("DEACTIVATE");
  expect_to_win(second_, first_);
}

TEST_F(Restores, ANodeHasItsNameBackFromADeadPredecessorAtItsFirstRenewal) {
  {
    Node dead = must(Node::start(config_for(private_lanes(4))));
    must(first_.begin(dead));
  }
  etcd_.back_up();
  expire_for_a_day();
  must(second_.begin(other_));
  etcd_.restore();
  ASSERT_THAT(second_.renew(), Succeeds());
  EXPECT_EQ(must(registry_.find("a")), other_.address());
}

TEST_F(Restores, ANodeKnowsItsOwnEntryFromManyLeasesAgo) {
  for (int write = 0; write < 100; ++write) put_by_hand("/other", "");
  must(first_.begin(node_));
  etcd_.back_up();
  empty_etcd();
  for (int lease = 0; lease < 20; ++lease) {
    must(first_.renew());
    by_hand_.revoke(holding_of("a").entry.lease);
  }
  etcd_.restore();
  EXPECT_THAT(first_.renew(), Succeeds());
}

TEST_F(Restores, ANodeIsOustedByASuccessorWhoseEntryHasExpiredAndMustClaimAfresh) {
  replace_the_first();
  by_hand_.revoke(holding_of("a").entry.lease);
  EXPECT_THAT(first_.renew(), FailsWith(Errc::access_denied, "this claim has ended"));
  second_.end();
  for (int round = 0; round < 2 * registry::kRenewalsPerLease; ++round) {
    ASSERT_EQ(code_of(first_.renew()), Errc::access_denied);
  }
  EXPECT_EQ(code_of(registry_.find("a")), Errc::not_found);
  const NameClaim afresh = must(registry_.claim(node_, "a"));
  EXPECT_EQ(reached_by_name(), node_.incarnation());
}

TEST_F(Restores, ANameDoesNotLeadToALivingNodeThatHadReleasedIt) {
  NameClaim first = must(open_with_lease(40s).claim(other_, "a"));
  Node asker = must(Node::start({}));
  Endpoint earlier = must(registry_.connect(asker, "a"));
  etcd_.back_up();
  first.release();
  etcd_.restore();
  EXPECT_THAT(registry_.connect(asker, "a"), FailsWith(Errc::peer_restarted, "released"));

  // Whoever had found it is still served, on new connections too.
  must(earlier.reset(Tag{}));
  EXPECT_EQ(next_completion(asker.completions()).code, Errc::ok);
  EXPECT_THAT(registry_.claim(node_, "a"), Succeeds());
}

TEST_F(Restores, NorToOneThatHasReleasedManyMoreSince) {
  NameClaim first = must(open_with_lease(1h).claim(other_, "a"));
  etcd_.back_up();
  first.release();
  for (int more = 0; more < 20; ++more)
    must(registry_.claim(other_, std::to_string(more))).release();
  etcd_.restore();
  EXPECT_THAT(registry_.connect(node_, "a"), FailsWith(Errc::peer_restarted, "released"));
}

TEST_F(Restores, NorToOneThatKnowsThatItHasLostIt) {
  replace_the_first();
  ASSERT_EQ(code_of(first_.renew()), Errc::access_denied);
  etcd_.restore();
  EXPECT_THAT(registry_.connect(other_, "a"), FailsWith(Errc::peer_restarted, "lost it"));
}

TEST_F(Restores, NorToOneThatHasYetToHearOfThat) {
  Tenure replaced = tenure_with(20s);
  must(replaced.begin(node_));
  etcd_.back_up();
  must(node_.inject({.action = FaultAction::drop}));
  must(second_.begin(other_));
  node_.clear_faults();
  etcd_.restore();
  EXPECT_THAT(registry_.connect(other_, "a"), FailsWith(Errc::try_again, "not yet sure"));
  ASSERT_THAT(replaced.renew(), Succeeds());
  EXPECT_THAT(registry_.connect(other_, "a"), FailsWith(Errc::try_again, "not yet sure"));
  expect_to_win(second_, replaced);
}

TEST_F(Restores, ConnectWaitsTwoRenewalsForAHolderThatHasWrittenItsEntryAgain) {
  const NameClaim claim = must(registry_.claim(node_, "a"));
  const auto start = Clock::now();
  expire_for_a_day();
  EXPECT_EQ(reached_by_name(), node_.incarnation());
  EXPECT_GE(Clock::now() - start, 2s);
}

}  // namespace
}  // namespace stile::test
