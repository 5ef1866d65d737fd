// Members of etcd, and connections to them, that go silent.
#include <future>
#include <list>
#include <thread>

#include "registry/names.hpp"
#include "stile/leased_names.hpp"

namespace stile::test {
namespace {

/// A member behind a service. Connections that were made while it was away stay silent for good.
class Member {
 public:
  explicit Member(const EtcdServer& etcd)
      : forwarder_(must(SocketAddress::parse(etcd.endpoint())), [this](const auto& passage) {
          made_ = std::max(made_.load(), passage.connection + 1);
          if (passage.connection < first_alive_) passage.instead.emplace();
        }) {}

  void leave() { first_alive_ = std::numeric_limits<std::uint64_t>::max(); }
  void come_back() { first_alive_ = made_.load(); }
  [[nodiscard]] std::uint64_t connections() const { return made_; }
  [[nodiscard]] std::string endpoint() const { return forwarder_.front().to_string(); }

 private:
  std::atomic<std::uint64_t> made_ = 0;
  std::atomic<std::uint64_t> first_alive_ = 0;
  Forwarder forwarder_;
};

class Silence : public Names {
 protected:
  RegistryConfig config_with(std::size_t members, std::chrono::milliseconds timeout) {
    RegistryConfig config{.timeout = timeout};
    while (members_.size() < members) {
      config.endpoints.push_back(members_.emplace_back(etcd_).endpoint());
    }
    return config;
  }

  std::list<Member> members_;
};

// No request times out, so only one that is made afresh can find it.
TEST_F(Silence, AHolderFindsTheOneMemberThatIsRestored) {
  const NameClaim claim = must(must(Registry::open(config_with(3, 1h))).claim(node_, "a"));
  for (Member& member : members_) member.leave();
  expire_for_a_day();
  await("all to be asked", [&] {
    std::this_thread::sleep_for(10ms);
    return members_.back().connections() > 0;
  });
  members_.front().come_back();
  EXPECT_EQ(must(registry_.wait_for("a", kPatience)), node_.address());
}

using SilenceTimed = Silence;

TEST_F(SilenceTimed, AMemberThatAloneHasAnsweredIsNotLeftForBeingSlow) {
  const RegistryConfig config = config_with(2, 1h);
  registry::Etcd client(config);
  for (Member& member : members_) member.leave();
  const os::Deadline hurried{.failover = 1ms, .repeat = 100ms};
  auto asked = std::async(std::launch::async, [&] { return client.get("/a", hurried); });
  await("both to be asked", [&] { return members_.back().connections() > 0; });
  members_.front().come_back();
  must(asked.get());
  const auto start = Clock::now();
  EXPECT_THAT(client.get("/a", {.until = start + 4s}), Succeeds());
  EXPECT_LT(Clock::now() - start, 2s);
}

TEST_F(SilenceTimed, AHolderStaysSureThoughOneMemberOfThreeFallsSilent) {
  registry::Tenure holder(std::make_shared<registry::Etcd>(config_with(3, 2s)),
                          {"/stile/", "a", 10s});
  must(holder.begin(node_));
  must(holder.renew());
  std::this_thread::sleep_for(holder.interval());
  members_.front().leave();
  must(holder.renew());
  EXPECT_TRUE(must(registry::ask_holder(other_, holding_of("a"), {})).value().is_sure());
}

TEST_F(SilenceTimed, OneDeadConnectionTakesTheIdleOnesWithIt) {
  registry::Etcd client(config_with(1, 2s));
  Member& member = members_.front();
  await("several connections", [&] {
    std::list<std::jthread> askers;
    while (askers.size() < 8) askers.emplace_back([&] { std::ignore = client.get("/a"); });
    return member.connections() >= 4;
  });
  member.come_back();
  EXPECT_EQ(code_of(client.get("/a")), Errc::system);
  EXPECT_THAT(client.get("/a"), Succeeds());
}

TEST_F(SilenceTimed, ALeasedClaimFailsWithinOneTimeoutHoweverManyMembersThereAre) {
  const Registry registry = must(Registry::open(config_with(5, 1s)));
  for (Member& member : members_) member.leave();
  const auto start = Clock::now();
  EXPECT_EQ(code_of(LeasedNames::claim(registry, node_, "a", 10s)), Errc::system);
  EXPECT_LT(Clock::now() - start, 3s);
}

}  // namespace
}  // namespace stile::test
