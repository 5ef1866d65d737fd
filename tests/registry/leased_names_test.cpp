// When a transfer by a leased name may begin. The Mooncake engine's tests judge it by memory.
#include "stile/leased_names.hpp"

#include <fmt/core.h>

#include <array>
#include <atomic>
#include <bit>
#include <thread>

#include "os/boot_time.hpp"
#include "registry/confirmations.hpp"
#include "registry/names.hpp"
#include "registry/standing.hpp"

namespace stile::test {
namespace {

constexpr auto kLength = 4s;

/// One node's own way to etcd.
class Way {
 public:
  explicit Way(const EtcdServer& etcd)
      : member_(must(SocketAddress::parse(etcd.endpoint())), [this](const auto& passage) {
          if (text_of(passage).starts_with("POST")) ++requests_;
          if (is_cut_) std::ranges::fill(passage.bytes, std::byte{'\n'});
        }) {}

  void cut() { is_cut_ = true; }
  [[nodiscard]] int requests() const { return requests_; }
  [[nodiscard]] const Forwarder& member() const { return member_; }
  [[nodiscard]] LeasedNames claim(Node& node, std::string_view name) const {
    const Registry registry = must(Registry::open(config_through(member_)));
    return must(LeasedNames::claim(registry, node, name, kLength));
  }

 private:
  std::atomic<bool> is_cut_ = false;
  std::atomic<int> requests_ = 0;
  Forwarder member_;
};

class Leases : public Names {
 protected:
  /// As a transfer asks it, if the holder's clock has gone on by `unseen` more than ours.
  bool may_begin(std::chrono::nanoseconds unseen = {}) {
    std::this_thread::sleep_for(20ms);
    std::array<std::byte, LeasedNames::Answer::extent> answer{};
    const std::array gets{
        Get{std::span(answer).first(LeasedNames::kStandingBytes), {holder_.standing, 0}},
        Get{std::span(answer).subspan(LeasedNames::kStandingBytes), kNodeClock}};
    const auto asked_at = os::boot_time();
    must(holder_.endpoint.get(gets, Tag{}));
    EXPECT_EQ(next_completion(other_.completions()).code, Errc::ok);
    auto reading = std::bit_cast<registry::Reading>(answer);
    reading = {reading.sure_at + unseen, reading.sure_until + unseen, reading.now + unseen};
    answer = std::bit_cast<decltype(answer)>(reading);
    return sender_.may_begin("a", holder_.standing, asked_at, answer);
  }

  /// A slow answer ends it early, and a quicker one may then still find it running.
  void expect_the_lease_to_end_after_cutting(Way& way) {
    way.cut();
    const auto cut_at = Clock::now();
    while (Clock::now() - cut_at < kLength) std::ignore = may_begin();
    for (int round = 0; round < 10; ++round) EXPECT_FALSE(may_begin());
  }

  Way holders_way_{etcd_};
  Way senders_way_{etcd_};
  LeasedNames held_ = holders_way_.claim(node_, "a");
  LeasedNames sender_ = senders_way_.claim(other_, "sender");
  LeasedNames::Holder holder_ = must(sender_.connect(other_, "a", other_.completions()));
};

TEST_F(Leases, AreRenewedWithNoCallOfTheSenders) {
  must(sender_.outlast_predecessor());
  await("a renewed lease", [&] { return may_begin(); });
}

TEST_F(Leases, EndWhileTheSendersClockStandsStillUntilEtcdIsAskedAgain) {
  EXPECT_FALSE(may_begin(1h));
  await("a renewed lease", [&] { return may_begin(1h); });
  senders_way_.cut();
  for (int round = 0; round < 3; ++round) EXPECT_FALSE(may_begin(2h));
}

TEST_F(Leases, EndIfTheSenderAloneIsCutOffFromEtcd) {
  expect_the_lease_to_end_after_cutting(senders_way_);
}

TEST_F(Leases, EndIfTheHolderAloneIsCutOffFromEtcd) {
  expect_the_lease_to_end_after_cutting(holders_way_);
  EXPECT_EQ(code_of(sender_.connect(other_, "a", other_.completions())), Errc::try_again);
}

TEST_F(Leases, HaveEndedOnceASuccessorHasWaitedThoughEtcdHadForgottenTheHolder) {
  holders_way_.cut();
  senders_way_.cut();
  expire_for_a_day();
  Node successor = must(Node::start({}));
  must(must(LeasedNames::claim(registry_, successor, "a", kLength)).outlast_predecessor());
  EXPECT_FALSE(may_begin());
}

TEST_F(Leases, EndAtOnceWhenTheHolderReleasesItsName) {
  senders_way_.cut();
  held_.release();
  EXPECT_FALSE(may_begin());
}

TEST_F(Leases, OfAnotherLengthAreRefusedUntilNoNodeHasTheOldOne) {
  Node third = must(Node::start({}));
  for (const auto length : {3s, 40s, 5s}) {
    EXPECT_THAT(LeasedNames::claim(registry_, third, "third", length),
                FailsWith(Errc::invalid_argument, "is 4000 ms; every node"));
  }
  EXPECT_EQ(code_of(registry_.find("third")), Errc::not_found);
  held_.release();
  sender_.release();
  EXPECT_THAT(LeasedNames::claim(registry_, third, "third", 2s),
              FailsWith(Errc::invalid_argument, "from 3000 ms to 4 minutes"));
  EXPECT_THAT(LeasedNames::claim(registry_, third, "third", 241s),
              FailsWith(Errc::invalid_argument, "to 4 minutes"));
  EXPECT_THAT(LeasedNames::claim(registry_, third, "third", 5s), Succeeds());
}

TEST_F(Leases, AreNotGivenOnAPlainClaim) {
  const NameClaim plain = must(registry_.claim(node_, "plain"));
  EXPECT_THAT(sender_.connect(other_, "plain", other_.completions()),
              FailsWith(Errc::invalid_argument, "its name lease is 0 ms"));
}

TEST_F(Names, ASuccessorWithAShorterLeaseWaitsOutItsPredecessors) {
  const auto start = Clock::now();
  must(registry::Tenure(client_, {"/stile/", "a", 10s, 12s}).begin(node_));
  by_hand_.revoke(holding_of("a").entry.lease);
  must(node_.inject({.action = FaultAction::drop}));
  must(must(LeasedNames::claim(registry_, other_, "a", 3s)).outlast_predecessor());
  EXPECT_GE(Clock::now() - start, 14s);
}

TEST_F(Names, OneRequestConfirmsAllOfASendersNames) {
  constexpr int kNames = 200;  // More than a plain transaction can read.
  std::vector<registry::Claim> claims;
  for (int at = 0; at < kNames; ++at) {
    must(registry::Tenure(client_, {"/stile/", std::to_string(at), 1h}).begin(node_));
    claims.push_back(holding_of(std::to_string(at)).claim.value_or(registry::Claim{}));
  }
  const Way way(etcd_);
  const auto start = Clock::now();
  registry::Confirmations confirmations(client_of(way.member()), "/stile/", 5s, 200ms);
  int at = 0;
  for (const registry::Claim& claim : claims) {
    confirmations.add(std::to_string(at++), claim, os::boot_time() - 5s);
  }
  await("all to be confirmed afresh", [&] {
    at = 0;
    return std::ranges::all_of(claims, [&](const registry::Claim& claim) {
      return confirmations.covers(std::to_string(at++), claim.standing);
    });
  });
  await("some more rounds", [&] { return way.requests() >= 10; });
  // Names are read in one request more, or two if a round came while they were being added.
  const int requests = way.requests();
  EXPECT_LE(requests, (Clock::now() - start) / 200ms + 3);
}

}  // namespace
}  // namespace stile::test
