// `stile agent`, `stile show` and `stile-bench`, each in a process of its own, with etcd.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <csignal>
#include <deque>
#include <nlohmann/json.hpp>

#include "registry/etcd.hpp"
#include "registry/etcd_server.hpp"
#include "stile/shared_region.hpp"
#include "support/pair.hpp"
#include "support/paths.hpp"
#include "support/running_agent.hpp"

namespace stile::test {
namespace {

using testing::HasSubstr;

class RegisteredAgent : public testing::Test {
 protected:
  [[nodiscard]] Arguments agent(const ScratchDirectory& directory, const char* lease_s) const {
    return agent_in(directory, {"--host", host_, "--etcd", etcd_.endpoint(), "--node-name",
                                "decode", "--etcd-lease-s", lease_s});
  }

  /// One block, into the region that the peer publishes.
  [[nodiscard]] Errc hand_off(Endpoint& endpoint, const RegionHandle& region) {
    must(endpoint.put(block_, region.at(kSlot)));
    endpoint.fence();
    return add_one(node_, endpoint, region.at(kCounter));
  }

  [[nodiscard]] RegionHandle region_of(const Endpoint& endpoint) {
    return must(node_.lookup(endpoint.peer(), "region").and_then(RegionHandle::parse));
  }

  void await_vacant() const {
    await("the name to expire", [&] {
      std::this_thread::sleep_for(20ms);
      return code_of(registry_.find("decode")) == Errc::not_found;
    });
  }

  EtcdServer etcd_;
  Registry registry_ = must(Registry::open(etcd_.config()));
  ScratchDirectory directory_;
  ScratchDirectory other_directory_;
  const std::string host_ = private_lanes(1).to_string();
  const std::vector<std::byte> block_ = std::vector(256 * kKiB, std::byte{7});
  Node node_ = must(Node::start({}));
};

TEST_F(RegisteredAgent, RestartedOnNewPortsItIsFoundAgainAndHandoffsResume) {
  RunningAgent first(agent(directory_, "10"));
  Endpoint endpoint = must(registry_.connect(node_, "decode"));
  RegionHandle region = region_of(endpoint);
  ASSERT_EQ(hand_off(endpoint, region), Errc::ok);

  first.program.signal(SIGKILL);
  first.program.finish();
  // On another host, so that it cannot get one of the same ports by chance.
  Arguments elsewhere = agent(directory_, "10");
  std::ranges::replace(elsewhere, host_, private_lanes(1).to_string());
  Program second(stile_command(), elsewhere);
  endpoint = must(registry_.connect(node_, "decode", kPatience));  // Passes over the dead address.
  EXPECT_NE(endpoint.peer(), first.address);
  EXPECT_EQ(second.read_line(), "address=" + endpoint.peer().to_string());

  region = region_of(endpoint);
  ASSERT_EQ(hand_off(endpoint, region), Errc::ok);
  const SharedRegion shared = must(SharedRegion::open(directory_ / "region"));
  EXPECT_TRUE(must(shared.wait_until(kCounter, 1, 0s)));
  EXPECT_TRUE(same(shared.memory().subspan(kSlot, block_.size()), block_));

  second.signal(SIGTERM);
  EXPECT_THAT(second.finish(), ExitedCleanly());
  EXPECT_EQ(code_of(registry_.find("decode")), Errc::not_found);
}

TEST_F(RegisteredAgent, PausedBeyondItsLeaseItRegistersAgain) {
  RunningAgent paused(agent(directory_, "2"));
  paused.program.stop();
  await_vacant();
  paused.program.signal(SIGCONT);
  EXPECT_EQ(must(registry_.wait_for("decode", kPatience)), paused.address);
}

TEST_F(RegisteredAgent, ASecondOfTheSameNameDoesNotStart) {
  const RunningAgent first(agent(directory_, "10"));
  EXPECT_THAT(run_stile(agent(other_directory_, "10")), Complained(1, "which is alive"));
  EXPECT_EQ(must(registry_.find("decode")), first.address);
}

TEST_F(RegisteredAgent, ReplacedWhilePausedItSaysSoAndNeverTakesTheNameBack) {
  RunningAgent paused(agent(directory_, "2"));
  paused.program.stop();
  NameClaim claim = must(registry_.claim(node_, "decode"));
  paused.program.signal(SIGCONT);
  await("the agent to log its loss",
        [&] { return paused.program.err().find("out of touch") != std::string::npos; });
  EXPECT_EQ(must(registry_.find("decode")), node_.address());
  claim.release();
  EXPECT_EQ(code_of(registry_.wait_for("decode", 4s)), Errc::not_found);  // Twenty renewals.
}

TEST_F(RegisteredAgent, WithoutEtcdOrWithoutANameItDoesNotStart) {
  EXPECT_THAT(run_stile(agent_in(directory_, {"--etcd", etcd_.endpoint()})),
              Complained(2, "node_name"));
  EXPECT_THAT(run_stile(agent_in(directory_, {"--node-name", "a"})), Complained(2, "etcd"));
  etcd_.kill();
  EXPECT_THAT(run_stile(agent(directory_, "10")), Complained(1, "cannot use etcd"));
}

TEST_F(RegisteredAgent, ShowDoesNotTakeAnotherNodeOnItsPortsForIt) {
  RunningAgent killed(agent(directory_, "3600"));
  killed.program.signal(SIGKILL);
  killed.program.finish();
  const Node newcomer = must(Node::start(config_for(killed.address)));
  EXPECT_THAT(run_stile({"show", "--etcd", etcd_.endpoint(), "decode"}),
              Complained(1, "another node"));
}

TEST_F(RegisteredAgent, ItStopsOnASignalWhileItWaitsForADeadNodesName) {
  registry::Etcd by_hand(etcd_.config());
  const Address dead = must(Node::start(config_for(private_lanes(4)))).address();
  ASSERT_TRUE(
      must(by_hand.put_if_unchanged({"/stile/decode", dead.to_string(), must(by_hand.grant(1h))})));
  Program waiting(stile_command(), agent(directory_, "10"));
  await("its control socket", [&] { return std::filesystem::exists(directory_ / "control"); });
  waiting.signal(SIGTERM);
  await("its files to go", [&] { return !std::filesystem::exists(directory_ / "region"); });
  const Outcome outcome = waiting.finish();
  EXPECT_THAT(outcome, ExitedCleanly());
  EXPECT_EQ(outcome.out, "");
  EXPECT_EQ(must(registry_.find("decode")), dead);
}

TEST(RegisteredFromAFile, TheAgentUsesHttpsAndShowFindsItByName) {
  const EtcdServer etcd({.tls = true});
  const RegistryConfig files = etcd.config();
  const ScratchDirectory directory;
  std::filesystem::copy(files.key_file, directory / "key.pem");
  const std::string file =
      directory.write("agent.toml", fmt::format(R"([agent]
    node_name = "decode-7"
    etcd = "127.0.0.1:1,{0}"
    etcd_prefix = "/pool/"
    etcd_lease_s = 30
    etcd_ca_file = "{1}"
    etcd_cert_file = "{1}"
    etcd_key_file = "key.pem")",
                                                etcd.endpoint(), files.cert_file.native()));
  const RunningAgent agent(agent_in(directory, {"--config", file}));
  registry::Etcd by_hand(files);
  EXPECT_EQ(must(by_hand.age(must(by_hand.get("/pool/decode-7")).value().lease)).granted, 30s);

  Arguments show = {"show", "--etcd", etcd.endpoint(), "--etcd-prefix", "/pool/"};
  show.insert(show.end(), {"--etcd-ca-file", files.ca_file, "--etcd-cert-file", files.cert_file,
                           "--etcd-key-file", files.key_file});
  EXPECT_EQ(run_stile(show).out, "decode-7 " + agent.address.to_string() + "\n");
  show.push_back("decode-7");
  EXPECT_THAT(run_stile(show).out, HasSubstr(agent.handle.to_string()));
  show.back() = "decode-8";
  EXPECT_THAT(run_stile(show), Complained(1, "no node is registered in etcd as /pool/decode-8"));
}

class BenchWithEtcd : public testing::Test {
 protected:
  /// Each on hosts of its own, and in each of the ways to say which.
  void start(const Arguments& command, unsigned node) {
    Arguments arguments = command;
    arguments.insert(arguments.end(),
                     {"--etcd", etcd_.endpoint(), "--node", std::to_string(node), "--lanes",
                      private_lanes(node == 0 ? 1 : 4).to_string(), "--json", result(node)});
    nodes_.emplace_back(in_build("stile-bench"), arguments);
  }

  /// Waits for the three nodes, and says how many handoffs they did.
  [[nodiscard]] int finish(Arguments merge) {
    for (; !nodes_.empty(); nodes_.pop_front())
      EXPECT_THAT(nodes_.front().finish(), ExitedCleanly());
    merge.insert(merge.end(), {result(0), result(1), result(2), "--json", directory_ / "all"});
    EXPECT_THAT(Program(in_build("stile-bench"), merge).finish(), ExitedCleanly());
    return nlohmann::json::parse(directory_.read("all"))["handoffs"]["done"];
  }

  [[nodiscard]] std::string result(unsigned node) const {
    return directory_ / std::to_string(node);
  }

  EtcdServer etcd_;
  ScratchDirectory directory_;
  std::deque<Program> nodes_;
};

TEST_F(BenchWithEtcd, AReplayNeedsNoPeersFileAndIsNotMisledByTheNamesOfAKilledRun) {
  const std::string trace = directory_.write("trace.csv",
                                             "at_us,src,dst,blocks,block_bytes,piece_bytes\n"
                                             "0,0,1,5,70000,4096\n"
                                             "0,1,2,5,70000,4096\n"
                                             "0,2,0,5,70000,4096\n");
  const Arguments replay = {"replay", trace, "--ring-mib", "1"};
  const Registry registry = must(Registry::open(etcd_.config()));
  Arguments prefixed = replay;
  prefixed.insert(prefixed.end(), {"--etcd-prefix", "/stile/"});
  start(prefixed, 2);
  must(registry.wait_for("node/2", kPatience));
  nodes_.clear();

  for (unsigned node = 0; node < 3; ++node) start(prefixed, node);
  EXPECT_EQ(finish({"merge", trace}), 15);
  EXPECT_THAT(must(registry.list()), testing::IsEmpty());
}

TEST_F(BenchWithEtcd, AScenarioRunsOverStileAndStraightAfterwardsOverPlainSockets) {
  const Arguments scenario = {"scenario",  "fleet", "--nodes",       "3",
                              "--seconds", "1",     "--block-bytes", "70000"};
  Arguments command = scenario;
  command.insert(command.end(), {"--write", directory_.path()});
  ASSERT_THAT(Program(in_build("stile-bench"), command).finish(), ExitedCleanly());

  command = scenario;
  command.insert(command.end(), {"--variant", "control"});
  EXPECT_THAT(Program(in_build("stile-bench"), command).finish().err,
              HasSubstr("needs --peers or --etcd"));
  for (const bool plain : {false, true}) {
    if (plain) command.emplace_back("--plain-sockets");
    for (unsigned node = 0; node < 3; ++node) start(command, node);
    EXPECT_EQ(finish({"merge", directory_ / "control-trace.csv"}), 3 * 80) << plain;
  }
}

}  // namespace
}  // namespace stile::test
