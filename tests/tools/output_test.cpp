// Commands whose standard output or error does not take what they write.
#include <fmt/core.h>

#include <csignal>

#include "stile/control.hpp"
#include "support/checks.hpp"
#include "support/full_pipe.hpp"
#include "support/running_agent.hpp"

namespace stile::test {
namespace {

using testing::HasSubstr;

/// For /bin/sh, which becomes the command.
Arguments redirected(const std::string& how, Arguments arguments) {
  arguments.insert(arguments.begin(), {"-c", R"(exec "$0" "$@" )" + how, stile_command()});
  return arguments;
}

class AStalledLog : public testing::Test {
 protected:
  ScratchDirectory directory;
  std::string pipe_path = directory / "log";
  FullPipe pipe{pipe_path};
  ControlClient client{directory / "control"};
};

TEST_F(AStalledLog, HoldsUpNeitherTheAgentsControlSocketNorItsStop) {
  RunningAgent agent(redirected("2>" + pipe_path, agent_in(directory)), "/bin/sh");
  ASSERT_THAT(client.inject({.action = FaultAction::kill}), Succeeds());
  ASSERT_THAT(client.clear_faults(), Succeeds());
  agent.program.signal(SIGTERM);
  await("it to remove its region", [&] { return !std::filesystem::exists(directory / "region"); });
  EXPECT_THAT(agent.program.finish(), ExitedCleanly());
}

TEST_F(AStalledLog, SaysHowManyLinesItLostOnceItIsRead) {
  const RunningAgent agent(redirected("2>" + pipe_path, agent_in(directory)), "/bin/sh");
  for (int line = 0; line < 1100; ++line) ASSERT_THAT(client.clear_faults(), Succeeds());
  std::string log;
  await("the count", [&] { return (log += pipe.drain()).find("lines were lost") != log.npos; });
  EXPECT_THAT(log, HasSubstr("listening on"));
}

TEST_F(AStalledLog, ThatHasTheReadyLinesTooDoesNotKeepTheAgentFromStopping) {
  const auto ready = directory / "ready";
  Program agent("/bin/sh", redirected(fmt::format(">{} 2>&1", pipe_path),
                                      agent_in(directory, {"--announce-file", ready})));
  await("it to be ready", [&] { return std::filesystem::exists(ready); });
  agent.signal(SIGTERM);
  await("it to remove its files", [&] { return !std::filesystem::exists(ready); });
  EXPECT_THAT(agent.finish(), ExitedCleanly());
}

TEST(AFullDisk, FailsEveryCommandThatPrints) {
  const ScratchDirectory directory;
  const RunningAgent agent(agent_in(directory));
  const std::string peer = agent.address.to_string();
  for (const Arguments& command : {Arguments{"show", peer},
                                   {"show", "--json", peer},
                                   {"ping", peer},
                                   {"status", "-s", directory / "control"},
                                   {"--version"}}) {
    EXPECT_THAT(Program("/bin/sh", redirected(">/dev/full", command)).finish(),
                Complained(1, "cannot write"))
        << command.front();
  }
}

TEST(AFullDisk, ThatLosesTheAgentsReadyLinesIsInItsLog) {
  const ScratchDirectory directory;
  const Program agent("/bin/sh", redirected(">/dev/full", agent_in(directory)));
  await("its log", [&] { return agent.err().find("control socket") != std::string::npos; });
  EXPECT_THAT(agent.err(), HasSubstr("cannot write to standard output"));
}

}  // namespace
}  // namespace stile::test
