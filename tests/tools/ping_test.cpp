// `stile ping`, against a real agent and against what is not one; and what the agent logs of it.
#include <fmt/core.h>

#include <csignal>
#include <deque>

#include "lanes/handshake.hpp"
#include "lanes/socket.hpp"
#include "stile/control.hpp"
#include "support/checks.hpp"
#include "support/forwarder.hpp"
#include "support/running_agent.hpp"

namespace stile::test {
namespace {

using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

class Ping : public testing::Test {
 protected:
  [[nodiscard]] std::string lane(unsigned index) const {
    return agent.address.lanes[index].socket.to_string();
  }
  void inject(FaultAction action, std::optional<unsigned> index) {
    must(ControlClient(directory / "control").inject({.action = action, .lane = index}));
  }
  [[nodiscard]] auto works(unsigned index) const {
    return ContainsRegex(fmt::format("lane {} +{} +[a-z]+ +ok +[0-9.]+ ms", index, lane(index)));
  }
  [[nodiscard]] auto fails(unsigned index, std::string_view why) const {
    return ContainsRegex(fmt::format("lane {} +{} +[a-z]+ +failed +{}", index, lane(index), why));
  }

  ScratchDirectory directory;
  RunningAgent agent{agent_in(directory)};
};

TEST_F(Ping, FindsEveryLaneFromAnyOne) {
  const Outcome outcome = run_stile({"ping", lane(2)});
  EXPECT_THAT(outcome, ExitedCleanly());
  EXPECT_THAT(outcome.out, AllOf(works(0), works(1), works(2), works(3), HasSubstr("fallback")));
}

TEST_F(Ping, TakesAFallbackAsTheAgentPrintsIt) {
  const Outcome outcome = run_stile({"ping", "+" + lane(3)});
  EXPECT_THAT(outcome, ExitedCleanly());
  EXPECT_THAT(outcome.out, AllOf(works(0), works(1), works(2), works(3)));
}

TEST_F(Ping, TakesTheNameOfAHostInAWholeAddress) {
  const auto node = Node::start({.lanes = {{"localhost:0"}, {"127.0.0.2:0"}}}).value();
  const auto lanes = node.address().lanes;
  const Outcome outcome = run_stile({"ping", "localhost:" + std::to_string(lanes[0].socket.port) +
                                                 "," + lanes[1].socket.to_string()});
  EXPECT_THAT(outcome, ExitedCleanly());
  EXPECT_THAT(outcome.out, AllOf(HasSubstr("lane 1"), testing::Not(HasSubstr("failed"))));
}

TEST_F(Ping, TakesAnAddressThatNoNodeCanHaveForBadUsage) {
  EXPECT_THAT(run_stile({"ping", "+" + lane(2) + ",+" + lane(3)}), Complained(2, "fallback"));
  for (const char* command : {"ping", "show"}) {
    EXPECT_THAT(run_stile({command, "0.0.0.0:1"}), Complained(2, "wildcard")) << command;
  }
}

TEST_F(Ping, TriesEachLaneItselfTheFallbackToo) {
  inject(FaultAction::kill, 0);
  inject(FaultAction::drop, 3);
  const Outcome outcome = run_stile({"ping", agent.address.to_string()});
  EXPECT_THAT(outcome, ExitedCleanly());
  EXPECT_THAT(outcome.out,
              AllOf(fails(0, "Connection reset"), works(1), works(2), fails(3, "timed out")));
}

TEST_F(Ping, FailsIfNoLaneWorks) {
  agent.program.stop();
  const Outcome outcome = run_stile({"ping", agent.address.to_string()});
  EXPECT_EQ(outcome.exit_code, 1);
  EXPECT_THAT(outcome.out, AllOf(fails(0, "timed out"), fails(3, "timed out")));
  EXPECT_THAT(outcome.err, HasSubstr("no lane"));
}

TEST_F(Ping, SaysWhenNobodyListens) {
  // A host that no other test listens on, so nothing can take the port.
  const Outcome outcome = run_stile({"ping", "127.255.255.200:1"});
  EXPECT_EQ(outcome.exit_code, 1);
  EXPECT_THAT(outcome.out, HasSubstr("Connection refused"));
  EXPECT_THAT(outcome.err, HasSubstr("other lanes are unknown"));
}

TEST_F(Ping, NamesAWrongKeyAndSoDoesTheAgentsLog) {
  must(ClusterKey::generate().save(directory / "key"));
  const Outcome outcome =
      run_stile({"ping", "--key-file", directory / "key", agent.address.to_string()});
  EXPECT_EQ(outcome.exit_code, 1);
  EXPECT_THAT(outcome.out, AllOf(fails(0, "[a-z ]+ cluster key"), fails(3, "[a-z ]+ cluster key")));
  await("the agent's warning", [&] {
    return testing::Value(
        agent.program.err(),
        ContainsRegex("warning. lane 3 from 127.0.0.4:[0-9]+: refused .*cluster key"));
  });
}

TEST_F(Ping, NamesAnotherVersion) {
  const auto listener = must(lanes::Socket::listen(must(SocketAddress::parse("127.0.0.1:0"))));
  const std::jthread impostor([&](const std::stop_token& stop) {
    const lanes::Credentials later{.versions = {999, 999}};
    const lanes::Handshake handshake(lanes::Handshake::Role::acceptor, later);
    const stile::Bytes bytes = handshake.output();
    std::vector<lanes::Socket> callers;
    await("the test to end", [&] {
      if (auto caller = listener.accept()) {
        std::ignore = callers.emplace_back(std::move(*caller)).write({&bytes, 1});
      }
      return stop.stop_requested();
    });
  });
  const Outcome outcome =
      run_stile({"ping", listener.local_address().to_string() + ",+" + lane(3)});
  EXPECT_THAT(outcome.out, ContainsRegex("lane 0 [^\n]+ failed [^\n]+ version 999"));
}

TEST_F(Ping, TakesTheKeyAndHostsFromTheFileOfARunningAgent) {
  const ScratchDirectory other;
  must(ClusterKey::generate().save(other / "key"));
  const RunningAgent keyed(agent_in(other, {"--key-file", other / "key"}));
  const auto file = other.write(
      "agent.toml", fmt::format("key_file = \"key\"\n[[lane]]\nlisten = \"{}\"\n", lane(1)));
  EXPECT_THAT(run_stile({"ping", "-c", file, keyed.address.to_string()}).out,
              AllOf(HasSubstr("ok"), Not(HasSubstr("failed"))));
}

TEST_F(Ping, FailsALaneAtWhichAnotherNodeAnswers) {
  // The agent has the second port of an address whose node is gone.
  const Outcome outcome = run_stile({"ping", "127.255.255.200:1," + lane(1)});
  EXPECT_EQ(outcome.exit_code, 1);
  EXPECT_THAT(outcome.out, fails(1, "another node, " + lane(0)));

  const ScratchDirectory other;
  const RunningAgent neighbour(agent_in(other));
  Address mixed = agent.address;
  mixed.lanes[3] = neighbour.address.lanes[3];
  EXPECT_THAT(run_stile({"ping", mixed.to_string()}).out,
              AllOf(works(0), works(1), works(2), ContainsRegex("lane 3 .* failed +another node")));
}

// Without its first lane, an address names only a node that has every one of them.
TEST_F(Ping, FailsTheLanesOfAnAddressThatNamesNobody) {
  const std::string selection = lane(1) + "," + lane(2);
  EXPECT_THAT(run_stile({"ping", selection}), ExitedCleanly());
  const Outcome outcome = run_stile({"ping", selection + ",127.255.255.200:1"});
  EXPECT_EQ(outcome.exit_code, 1);
  EXPECT_THAT(outcome.out, ContainsRegex("lane 1 .* failed +another node, " + lane(0)));
}

using PingTimed = Ping;

TEST_F(PingTimed, PassesLanesThatAreMuchSlowerThanTheFirst) {
  const auto delay = [](const Forwarder::Passage& passage) {
    if (!passage.outward) std::this_thread::sleep_for(std::chrono::milliseconds(150));
  };
  std::deque<Forwarder> relays;
  Address relayed = agent.address;
  for (LaneAddress& lane : std::span(relayed.lanes).subspan(1)) {
    lane.socket = relays.emplace_back(lane.socket, delay).front();
  }
  const Outcome outcome = run_stile({"ping", "-n", "1", relayed.to_string()});
  EXPECT_THAT(outcome, ExitedCleanly());
  EXPECT_THAT(outcome.out, Not(HasSubstr("failed")));
}

TEST_F(Ping, PaysNoHeedToTheCoresInTheFile) {
  const auto file = directory.write("agent.toml", R"(
    [[lane]]
    listen = "127.0.0.1:0"
    cores = "1022"
    [[lane]]
    listen = "127.0.0.2:0"
    cores = "1023")");
  EXPECT_THAT(run_stile({"ping", "-c", file, agent.address.to_string()}), ExitedCleanly());
}

TEST_F(Ping, TakesNoneOfThePortsOfTheRanksWhoseSettingsItHas) {
  const ScratchDirectory settings;
  const std::string port = lane(0).substr(lane(0).rfind(':') + 1);
  const std::string host = lane(0).substr(0, lane(0).rfind(':'));
  // The range's only port is taken, so a ping that listened there could not start.
  const auto file = settings.write(
      "ranks.toml", "ports = '" + port + "-" + port + "'\n[[lane]]\nlisten = '" + host + ":0'");
  EXPECT_THAT(run_stile({"ping", "--config", file, lane(0)}), ExitedCleanly());
}

TEST_F(Ping, IsToldWhatIsWrongWithItsArguments) {
  EXPECT_THAT(run_stile({"ping"}), Complained(2, "peer"));
  EXPECT_THAT(run_stile({"ping", "-n", "0", lane(0)}), Complained(2, "--count"));
  EXPECT_THAT(run_stile({"ping", "127.0.0.1"}), Complained(2, "127.0.0.1"));
  EXPECT_THAT(run_stile({"ping", "127.0.0.1:0"}), Complained(2, "port"));
  EXPECT_THAT(run_stile({"ping", "127.0.0.1:65536"}), Complained(2, "port"));
  EXPECT_THAT(run_stile({"ping", ":80"}), Complained(2, "HOST:PORT"));
}

TEST(AgentLog, HasTheLevelThatItIsGiven) {
  const auto log_of_a_ping = [](const char* level) {
    const ScratchDirectory directory;
    RunningAgent agent(agent_in(directory, {"--log-level", level}));
    EXPECT_THAT(run_stile({"ping", agent.address.to_string()}), ExitedCleanly());
    agent.program.signal(SIGTERM);
    return agent.program.finish().err;
  };
  EXPECT_THAT(log_of_a_ping("debug"), ContainsRegex("lane 3 from [0-9.:]+ connected"));
  EXPECT_THAT(log_of_a_ping("info"), AllOf(HasSubstr("listening"), Not(HasSubstr("connected"))));
  EXPECT_EQ(log_of_a_ping("off"), "");
  EXPECT_THAT(run_stile({"agent", "--log-level", "loud"}), Complained(2, "bad log level"));
}

}  // namespace
}  // namespace stile::test
