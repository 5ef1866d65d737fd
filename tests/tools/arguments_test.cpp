// What the commands make of the lines that an agent prints.
#include <gmock/gmock.h>

#include <fstream>

#include "support/running_agent.hpp"

namespace stile::test {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST(PrintedLines, PingTakesThePrintedAddressOfANodeWithOneLane) {
  const ScratchDirectory directory;
  const RunningAgent agent(agent_in(directory, {"--listen", "127.0.0.1:0"}));
  EXPECT_THAT(run_stile({"ping", agent.address.to_string()}), ExitedCleanly());
}

TEST(Errors, DoNotPrintTheKeyOfAHandleThatWasGivenAsSomethingElse) {
  const std::string key = "9f3c2a7be01d4c55";
  const std::string handle = key + ":4096:rwa@0123456789abcdef";
  for (const Arguments& arguments :
       std::vector<Arguments>{{"ping", handle},
                              {"show", handle},
                              {"show", "handle=" + handle + "x"},
                              {"ping", "address=127.0.0.1:1", "handle=" + handle},
                              {"ping", "127.0.0.1:1", "--count", handle},
                              {"fault", "kill", "--peer", handle}}) {
    const auto outcome = run_stile(arguments);
    EXPECT_EQ(outcome.exit_code, 2);
    EXPECT_THAT(outcome.err, Not(HasSubstr(key))) << arguments.back();
  }
  for (const std::string& text : {handle, std::string(64, '-') + handle}) {
    EXPECT_THAT(std::string(SocketAddress::parse(text).error().message()), Not(HasSubstr(key)));
  }
}

TEST(Errors, DoNotPrintAClusterKeyNorMostOfOne) {
  const ScratchDirectory directory;
  for (const std::string& key : {std::string(64, 'a'), std::string(63, 'a')}) {
    std::ofstream(directory / "once.toml") << key << " = 1\n";
    std::ofstream(directory / "twice.toml") << key << " = 1\n" << key << " = 1\n";
    for (const Arguments& arguments :
         std::vector<Arguments>{{"agent", "--key", key},
                                {"doctor", "--key-file", key},
                                {"show", "127.0.0.1:1", "--key-file", key},
                                {"doctor", "--config", directory / "once.toml"}}) {
      const auto outcome = run_stile(arguments);
      EXPECT_NE(outcome.exit_code, 0);
      EXPECT_THAT(outcome.out + outcome.err, Not(HasSubstr("aaaaaaaa")));
    }
    for (const char* file : {"once.toml", "twice.toml"}) {
      EXPECT_THAT(std::string(Config::load(directory / file).error().message()),
                  Not(HasSubstr("aaaaaaaa")));
    }
    EXPECT_THAT(ClusterKey::load(directory / key / "key"),
                FailsWith(Errc::invalid_argument, "No such file"));
  }
}

}  // namespace
}  // namespace stile::test
