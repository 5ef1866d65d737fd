#include "stile/config.hpp"

#include <sys/stat.h>

#include "support/result_matchers.hpp"
#include "support/scratch_directory.hpp"

namespace stile::test {
namespace {

using std::filesystem::perms;

TEST(Config, AnEmptyFileMeansFourLanesOnLoopback) {
  const Config config = Config::parse("").value();
  EXPECT_EQ(config.lanes.size(), 4U);
  EXPECT_FALSE(config.key);
  EXPECT_FALSE(config.insecure);
}

TEST(Config, ReadsEverySetting) {
  const auto config = Config::parse(R"(
    insecure = true
    io_threads = 3
    busy_poll_us = 50
    streams = 4
    queue_depth = 1024
    max_connections = 900
    [[lane]]
    listen = "0.0.0.0:7000"
    advertise = "10.0.0.1:7000"
    cores = "0-3"
    [[lane]]
    listen = "10.0.1.1:7000"
    fallback = true
    [agent]
    name = "the agent's business"
  )");
  ASSERT_THAT(config, Succeeds());
  EXPECT_TRUE(config->insecure);
  EXPECT_EQ(config->io_threads, 3U);
  EXPECT_EQ(config->busy_poll.count(), 50);
  EXPECT_EQ(config->streams, 4U);
  EXPECT_EQ(config->queue_depth, 1024U);
  EXPECT_EQ(config->max_connections, 900U);
  using testing::FieldsAre;
  EXPECT_THAT(config->lanes,
              testing::ElementsAre(FieldsAre("0.0.0.0:7000", "10.0.0.1:7000", false, "0-3", ""),
                                   FieldsAre("10.0.1.1:7000", "", true, "", "")));
}

TEST(Config, ZeroCopyIsOneOfThreeWords) {
  EXPECT_EQ(Config::parse("").value().zero_copy, ZeroCopy::never);
  EXPECT_EQ(Config::parse("zero_copy = 'automatic'").value().zero_copy, ZeroCopy::automatic);
  EXPECT_EQ(Config::parse("zero_copy = 'never'").value().zero_copy, ZeroCopy::never);
  EXPECT_EQ(Config::parse("zero_copy = 'always'").value().zero_copy, ZeroCopy::always);
  for (const std::string value : {"'Always'", "''", "true", "1", "['never']"}) {
    EXPECT_THAT(Config::parse("\nzero_copy = " + value),
                FailsWith(Errc::invalid_argument, "line 2: zero_copy must be \"automatic\", "))
        << value;
  }
}

TEST(Config, SaysWhatIsWrongAndOnWhichLine) {
  const std::pair<const char*, const char*> cases[] = {
      {"\n\nio_thread = 2", "line 3: unknown key \"io_thread\""},
      {"[[lane]]\nlisten = 'a:1'\nfalback = true", "line 3: unknown key \"falback\""},
      {"[[lane]]\nlisten = 'a:1'\ninsecure = true", "line 3: unknown key \"insecure\""},
      {"\n[[lane]]\nfallback = true", "line 2: a lane needs listen"},
      {"[[lane]]\nlisten = 7000", "line 2: listen must be a string"},
      {"[lane]\nlisten = 'a:1'", "[[lane]] tables"},
      {"lane = []", "[[lane]] tables"},
      {"agent = 1", "agent must be a table"},
      {"insecure = 1", "true or false"},
      {"io_threads = -1", "whole number"},
      {"io_threads = 2.0", "whole number"},
      {"io_threads = 4294967296", "whole number"},
      {"key_file = ''", "not empty"},
      {"key_file = \"a\\u0000b\"", "NUL"},
      {"\nio_threads = = 2", "line 2: "}};
  for (const auto& [text, words] : cases) {
    EXPECT_THAT(Config::parse(text), FailsWith(Errc::invalid_argument, words)) << text;
  }
}

TEST(Config, DeepNestingIsAnErrorAndNotACrash) {
  std::string dotted = "a";
  while (dotted.size() < 16'000) dotted += ".a";
  EXPECT_THAT(Config::parse(dotted + " = 1"), FailsWith(Errc::invalid_argument, "unknown key"));
  EXPECT_THAT(Config::parse("a = " + std::string(16'000, '[')),
              FailsWith(Errc::invalid_argument, "line 1"));
  EXPECT_THAT(Config::parse(dotted + dotted), FailsWith(Errc::invalid_argument, "longer"));
}

TEST(Config, FindsTheKeyBesideItsOwnFile) {
  const ScratchDirectory directory;
  const auto key = ClusterKey::generate();
  ASSERT_THAT(key.save(directory / "cluster.key"), Succeeds());
  const auto config = Config::load(directory.write("node.toml", "key_file = 'cluster.key'"));
  EXPECT_EQ(config.value().key.value().bytes, key.bytes);
}

TEST(Config, ErrorsNameTheFile) {
  const ScratchDirectory directory;
  EXPECT_THAT(Config::load(directory / "none.toml"), FailsWith(Errc::system, "none.toml: No such"));
  EXPECT_THAT(Config::load(directory.write("node.toml", "key_file = 'lost.key'")),
              testing::AllOf(FailsWith(Errc::invalid_argument, "node.toml: line 1"),
                             FailsWith(Errc::invalid_argument, "lost.key: No such")));
}

TEST(Config, APipeOrADeviceCannotHangTheReader) {
  const ScratchDirectory directory;
  ASSERT_EQ(::mkfifo((directory / "pipe").c_str(), S_IRWXU), 0);
  EXPECT_THAT(Config::load(directory / "pipe"), FailsWith(Errc::invalid_argument, "regular"));
  EXPECT_THAT(ClusterKey::load("/dev/zero"), FailsWith(Errc::invalid_argument, "regular"));
}

TEST(ClusterKey, IsNewEveryTime) {
  EXPECT_NE(ClusterKey::generate().bytes, ClusterKey::generate().bytes);
}

TEST(ClusterKey, IsSavedForItsOwnerAloneAndNeverOverwritten) {
  const ScratchDirectory directory;
  const auto file = directory / "key";
  const auto key = ClusterKey::generate();
  ASSERT_THAT(key.save(file), Succeeds());
  EXPECT_EQ(std::filesystem::status(file).permissions(), perms::owner_read | perms::owner_write);
  EXPECT_THAT(ClusterKey::generate().save(file), FailsWith(Errc::system, "exists"));
  EXPECT_EQ(ClusterKey::load(file).value().bytes, key.bytes);
}

TEST(ClusterKey, IsExactlySixtyFourHexadecimalDigits) {
  const ScratchDirectory directory;
  const std::string half(32, 'a');
  EXPECT_EQ(ClusterKey::load(directory.write("key", half + half + "\r\n")).value().bytes[31], 0xaa);
  for (const auto& text : {std::string(), half, half + half + "aa", half + std::string(32, 'g')}) {
    EXPECT_THAT(ClusterKey::load(directory.write("key", text)),
                FailsWith(Errc::invalid_argument, "64 hexadecimal digits"));
  }
}

}  // namespace
}  // namespace stile::test
