// How many requests names cost etcd. Thousands of nodes make each of them at once.
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "registry/names.hpp"
#include "support/paths.hpp"
#include "support/running_agent.hpp"

namespace stile::test {
namespace {

using namespace std::chrono_literals;
using testing::Ge;
using testing::Le;
using testing::UnorderedElementsAre;

// If etcd is slow, a claimant waits and looks again, up to so often.
constexpr int kMostDeferrals = 3;

class Requests : public Names {
 protected:
  [[nodiscard]] registry::Tenure counted_tenure() const {
    return {client_of(member_), {"/stile/", "a", 1h}};
  }

  /// By their paths, since the last call.
  [[nodiscard]] std::map<std::string, int> made() {
    const std::lock_guard lock(mutex_);
    return std::exchange(counts_, {});
  }

  std::atomic<bool> next_is_slow_ = false;

 private:
  void count(const Forwarder::Passage& passage) {
    constexpr std::string_view kStart = "POST /v3/";
    std::string_view text = text_of(passage);
    if (!text.starts_with(kStart)) return;
    if (next_is_slow_.exchange(false)) std::this_thread::sleep_for(250ms);
    text.remove_prefix(kStart.size());
    const std::lock_guard lock(mutex_);
    ++counts_[std::string(text.substr(0, text.find(' ')))];
  }

  std::mutex mutex_;
  std::map<std::string, int> counts_;
  const Forwarder member_{must(SocketAddress::parse(etcd_.endpoint())),
                          [this](const Forwarder::Passage& passage) { count(passage); }};
};

TEST_F(Requests, AVacantNameTakesSevenAndARenewalOne) {
  registry::Tenure tenure = counted_tenure();
  const auto began = std::chrono::steady_clock::now();
  must(tenure.begin(node_));
  const int deferrals = std::chrono::steady_clock::now() - began > 200ms ? kMostDeferrals : 0;
  EXPECT_THAT(made(),
              UnorderedElementsAre(testing::Pair("kv/range", Le(2 + deferrals)),
                                   testing::Pair("lease/timetolive", 2),
                                   testing::Pair("lease/grant", 2), testing::Pair("kv/txn", 1)));

  for (int renewal = 0; renewal < 4; ++renewal) must(tenure.renew());
  EXPECT_THAT(made(), UnorderedElementsAre(testing::Pair("lease/keepalive", 4),
                                           testing::Pair("kv/range", 1)));
}

TEST_F(Requests, ASuccessorSleepsUntilTheDeadHolderCanHaveMissedItsRenewals) {
  registry::Tenure dead = tenure_with(10s);
  {
    Node doomed = must(Node::start({}));
    must(dead.begin(doomed));
  }
  registry::Tenure successor = counted_tenure();
  must(successor.begin(node_));
  std::map<std::string, int> counts = made();
  EXPECT_LE(counts["lease/timetolive"], 3);
  EXPECT_EQ(counts["kv/txn"], 1);
  EXPECT_EQ(reached_by_name(), node_.incarnation());
}

TEST_F(Requests, AClaimantWhoseFirstAnswerWasSlowLooksAgainBeforeItWrites) {
  next_is_slow_ = true;
  registry::Tenure tenure = counted_tenure();
  must(tenure.begin(node_));
  EXPECT_THAT(made()["kv/range"], testing::AllOf(Ge(3), Le(2 + kMostDeferrals)));
  EXPECT_EQ(reached_by_name(), node_.incarnation());
}

TEST(NamesBenchmark, FindsEveryNameAtItsSuccessorAfterTheCrash) {
  const EtcdServer etcd;
  const ScratchDirectory directory;
  ASSERT_THAT(Program(in_build("stile-bench"),
                      {"names", "--etcd", etcd.endpoint(), "--names", "6", "--per-process", "2",
                       "--lease-s", "10", "--seconds", "0", "--json", directory / "out.json"})
                  .finish(),
              ExitedCleanly());
  const auto result = nlohmann::json::parse(directory.read("out.json"));
  EXPECT_EQ(result["back_ms"]["n"], 3);
  EXPECT_EQ(result["wrong"], 0);
}

}  // namespace
}  // namespace stile::test
