// What the commands make of the lines that an agent prints.
#include <gmock/gmock.h>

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

}  // namespace
}  // namespace stile::test
