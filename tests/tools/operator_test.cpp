// `stile status` and `stile fault`, on an agent and on an application that embeds a node.
#include <csignal>
#include <nlohmann/json.hpp>

#include "stile/control.hpp"
#include "support/running_agent.hpp"

namespace stile::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class Operator : public testing::Test {
 protected:
  /// Runs a command against the "control" socket of the agent, or the "application" socket.
  Outcome on(std::string_view socket, Arguments arguments) {
    arguments.insert(arguments.end(), {"--control-socket", directory / socket});
    return run_stile(arguments);
  }

  nlohmann::json status_of(std::string_view socket) {
    return nlohmann::json::parse(on(socket, {"status", "--json"}).out);
  }

  Errc add() { return add_one(node, endpoint, agent.handle.at(0)); }

  ScratchDirectory directory;
  RunningAgent agent{agent_in(directory)};
  Node node = Node::start({}).value();
  ControlServer server = ControlServer::start(node, directory / "application").value();
  Endpoint endpoint = node.connect(agent.address);
};

TEST_F(Operator, SeesWhoWritesToAnAgent) {
  ASSERT_EQ(add(), Errc::ok);
  const auto status = status_of("control");
  const std::string origin = node.address().lanes[0].socket.to_string();
  EXPECT_EQ(status["address"], agent.address.to_string());
  EXPECT_EQ(status["regions"], 1);
  EXPECT_EQ(status["counters"].size(), kCounterFields.size());
  EXPECT_EQ(status["counters"]["applied_operations"], 1);
  EXPECT_EQ(status["origins"].at(0)["peer"], origin);
  EXPECT_THAT(on("control", {"status"}).out, HasSubstr(origin));
}

TEST_F(Operator, SeesTheThreadsThatHaveStartedAndEachLanesStreams) {
  const std::string most = std::to_string(node.snapshot().io_threads);
  EXPECT_THAT(on("application", {"status"}).out, HasSubstr("I/O threads 1 of " + most + ","));
  ASSERT_EQ(add(), Errc::ok);
  // After the headings, a lane that is up: its generation, and then one stream.
  EXPECT_THAT(on("application", {"status"}).out,
              testing::ContainsRegex("generation  streams .* up +[0-9]+        1 "));
}

TEST_F(Operator, SeesAnApplicationsLanesQueuesAndErrors) {
  ASSERT_THAT(on("control", {"fault", "drop"}), ExitedCleanly());
  for (int issued = 0; issued < 5; ++issued) {
    ASSERT_THAT(endpoint.add(agent.handle.at(0), 1), Succeeds());
  }
  ASSERT_THAT(endpoint.flush(Tag{}), Succeeds());
  auto shown = status_of("application")["endpoints"].at(0);
  // On a slow enough machine the two seconds are over by now.
  EXPECT_TRUE(
      shown["queued_operations"].get<int>() + shown["unacknowledged_operations"].get<int>() >= 5 ||
      !shown["error"].is_null())
      << shown;

  ASSERT_FALSE(node.completions().wait(kForever).value().ok());
  shown = status_of("application")["endpoints"].at(0);
  EXPECT_EQ(shown["peer"], agent.address.to_string());
  EXPECT_EQ(shown["error"]["code"], "peer_failed");
  ASSERT_EQ(shown["lanes"].size(), 4U);
  EXPECT_GE(shown["lanes"][0]["generation"], 1);
  EXPECT_EQ(shown["lanes"][3]["fallback"], true);
  EXPECT_THAT(on("application", {"status"}).out,
              testing::AllOf(HasSubstr("endpoint to " + agent.address.to_string()),
                             HasSubstr("generation"), HasSubstr("peer_failed")));
}

TEST_F(Operator, CutsAnAgentOffUntilTheFaultIsCleared) {
  ASSERT_EQ(add(), Errc::ok);
  ASSERT_THAT(on("control", {"fault", "kill", "--peer", "*", "--lane", "*"}), ExitedCleanly());
  EXPECT_EQ(add(), Errc::peer_failed);
  ASSERT_THAT(on("control", {"fault", "clear"}), ExitedCleanly());
  ASSERT_THAT(endpoint.reset(), Succeeds());
  EXPECT_EQ(add(), Errc::ok);

  agent.program.signal(SIGTERM);
  EXPECT_THAT(agent.program.finish().err,
              testing::AllOf(HasSubstr("\"kill\""), HasSubstr("clear_faults")));
}

TEST_F(Operator, StallsLanesForAsLongAsAsked) {
  ASSERT_EQ(add(), Errc::ok);
  const auto start = std::chrono::steady_clock::now();
  ASSERT_THAT(on("application", {"fault", "stall", "--for", "300ms"}), ExitedCleanly());
  EXPECT_EQ(add(), Errc::ok);
  EXPECT_GE(std::chrono::steady_clock::now() - start, 300ms);
}

TEST_F(Operator, CanAimAtOnePeer) {
  auto bystander = Node::start({}).value();
  auto other = bystander.connect(agent.address);
  ASSERT_THAT(on("control", {"fault", "drop", "--peer", node.address().to_string()}),
              ExitedCleanly());
  EXPECT_EQ(add_one(bystander, other, agent.handle.at(0)), Errc::ok);
  EXPECT_EQ(add(), Errc::peer_failed);
}

TEST_F(Operator, CanAimAtSingleLanes) {
  for (const auto* lane : {"0", "1", "2"}) {
    ASSERT_THAT(on("application", {"fault", "kill", "--lane", lane}), ExitedCleanly());
  }
  const std::vector<std::byte> bytes(1000);
  ASSERT_THAT(endpoint.put(bytes, agent.handle.at(64), Tag{}), Succeeds());
  ASSERT_EQ(node.completions().wait(kForever).value().code, Errc::ok);
  const auto lanes = status_of("application")["endpoints"].at(0)["lanes"];
  for (const int lane : {0, 1, 2}) EXPECT_NE(lanes[lane]["state"], "up");
  EXPECT_GE(lanes[3]["sent_bytes"], 1000);
}

TEST_F(Operator, CanAimAtAPeersFallbackFromANodeThatHasNone) {
  Node plain = Node::start({.lanes = {{.listen = "127.0.0.1:0"}}}).value();
  const auto control = ControlServer::start(plain, directory / "plain").value();
  EXPECT_THAT(on("plain", {"fault", "kill", "--lane", "2"}), Complained(1, "no lane 2"));
  EXPECT_THAT(on("plain", {"fault", "kill", "--lane", "1"}), ExitedCleanly());
}

TEST_F(Operator, WritesNumbersInDecimalEvenWithLeadingZeros) {
  ASSERT_THAT(on("control", {"fault", "stall", "--for", "010ms", "--after-bytes", "0100"}),
              ExitedCleanly());
  agent.program.signal(SIGTERM);
  EXPECT_THAT(agent.program.finish().err, testing::AllOf(HasSubstr(R"("duration_us":10000,)"),
                                                         HasSubstr(R"("after_bytes":100})")));
}

TEST_F(Operator, IsToldWhatIsWrongWithAFault) {
  EXPECT_THAT(on("control", {"fault", "melt"}), Complained(2, "melt"));
  EXPECT_THAT(on("control", {"fault", "stall", "--for", "50"}), Complained(2, "unit"));
  EXPECT_THAT(on("control", {"fault", "stall", "--for", "-5s"}), Complained(2, "--for"));
  EXPECT_THAT(on("control", {"fault", "stall", "--for", "9999999999s"}), Complained(1, "duration"));
  EXPECT_THAT(on("control", {"fault", "stall", "--lane", "17"}), Complained(2, "bad lane"));
  EXPECT_THAT(on("control", {"fault", "stall", "--lane", "16"}), Complained(1, "no lane 16"));
  EXPECT_THAT(on("control", {"fault", "stall", "--peer", "nobody"}), Complained(2, "bad address"));
  EXPECT_THAT(on("control", {"fault", "clear", "--lane", "1"}), Complained(2, "every fault"));
  EXPECT_THAT(on("control", {"fault", "clear", "--direction", "sent"}),
              Complained(2, "every fault"));
  EXPECT_THAT(on("control", {"fault", "clear", "--after-bytes", "1"}),
              Complained(2, "every fault"));
  EXPECT_THAT(on("nobody", {"fault", "stall"}), Complained(1, "cannot reach a node"));
  EXPECT_EQ(add(), Errc::ok);
}

TEST_F(Operator, IsToldWhatToDoNextAfterANewcomersMistakes) {
  EXPECT_THAT(run_stile({}), Complained(2, "keygen"));
  EXPECT_THAT(on("nobody", {"status"}), Complained(1, "name its socket with -s"));
  EXPECT_THAT(Address::parse("localhost:7000").error().message(), HasSubstr("resolve()"));
  EXPECT_THAT(Config::parse("[[lane]]\nlisten = 'a:1'\nports = '1-9'").error().message(),
              HasSubstr("above the first [[lane]]"));
  EXPECT_THAT(run_stile({"agent", "--host", "192.0.2.1"}), Complained(1, "STILE_KEY_FILE"));
}

}  // namespace
}  // namespace stile::test
