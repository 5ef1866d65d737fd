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

TEST(Doctor, FailsWhereANodeWouldNotStart) {
  const ScratchDirectory directory;
  std::ofstream(directory / "zeros") << std::string(64, '0');
  const std::string lane = "[[lane]]\nlisten = \"127.0.0.1:0\"\n";
  const std::string fixed = "[[lane]]\nlisten = \"127.0.0.1:7000\"\n";
  const std::vector<std::pair<std::string, std::string>> files = {
      {"encrypt = true\n", "encrypt needs a cluster key"},
      {"key_file = \"zeros\"\n", "all zeros"},
      {"insecure = true\n[[lane]]\nlisten = \"0.0.0.0:0\"\n", "peers cannot dial"},
      {lane + "fallback = true\n", "must not be a fallback"},
      {"ports = \"7000-7001\"\n" + lane + lane + lane, "one rank needs 3"},
      {fixed + fixed, "two lanes are on 127.0.0.1:7000"},
      {lane + "cores = \"1023\"\n", "cores of lane 0"},
      {lane + "rdma = \"absent_99\"\n", "lane 0: "}};
  for (const auto& [text, words] : files) {
    std::ofstream(directory / "stile.toml") << text;
    const auto outcome = run_stile({"doctor", "--config", directory / "stile.toml"});
    EXPECT_EQ(outcome.exit_code, 1) << text;
    EXPECT_THAT(outcome.out, ContainsRegex("FAULT[^\n]*" + words)) << outcome.err;
  }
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
