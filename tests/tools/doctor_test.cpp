#include <gmock/gmock.h>

#include <fstream>

#include "support/program.hpp"
#include "support/scratch_directory.hpp"

namespace stile::test {
namespace {

using testing::ContainsRegex;

TEST(Doctor, SucceedsWithAdviceAndFailsWithAFault) {
  const auto plain = run_stile({"doctor"});
  EXPECT_EQ(plain.exit_code, 0);
  EXPECT_THAT(plain.out,
              ContainsRegex("advice +lanes +all are on loopback.*to mend: set STILE_HOST"));
  EXPECT_THAT(plain.out, ContainsRegex("descriptors +room for [1-9]"));

  const ScratchDirectory directory;
  std::ofstream(directory / "stile.toml") << "insecure = true\n[[lane]]\nlisten = \"%absent0:0\"\n";
  const auto broken = run_stile({"doctor", "--config", directory / "stile.toml"});
  EXPECT_EQ(broken.exit_code, 1);
  EXPECT_THAT(broken.out, ContainsRegex("FAULT +lane 0 +there is no interface absent0"));
}

TEST(Doctor, SaysOnceWhatSeveralLanesHaveInCommon) {
  const ScratchDirectory directory;
  const std::string lane = "[[lane]]\nlisten = \"%absent0:0\"\n";
  std::ofstream(directory / "stile.toml") << "insecure = true\n" << lane << lane;
  const auto broken = run_stile({"doctor", "--config", directory / "stile.toml"});
  EXPECT_THAT(broken.out, ContainsRegex("FAULT +lane 0 +there is no interface absent0"));
  EXPECT_THAT(broken.out, ContainsRegex("FAULT +lane 1 +as for lane 0\n[^ ]"));
}

}  // namespace
}  // namespace stile::test
