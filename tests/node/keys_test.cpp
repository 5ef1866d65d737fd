// A node's cluster keys: where they come from, and changing them while it works.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <atomic>
#include <cstdlib>
#include <thread>

#include "stile/stile.hpp"
#include "support/blocks.hpp"
#include "support/checks.hpp"
#include "support/pair.hpp"
#include "support/result_matchers.hpp"
#include "support/scratch_directory.hpp"

namespace stile::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Keys : public testing::Test {
 protected:
  /// Whether the node lets in one that dials with this key.
  static bool admits(const Node& node, const ClusterKey& key) {
    const auto refusals = [&] { return node.snapshot().counters.connections_refused; };
    const std::uint64_t before = refusals();
    Node caller = must(Node::start({.key = key}));
    Endpoint endpoint = caller.connect(node.address());
    must(endpoint.ping(Tag{}));
    std::optional<Completion> done;
    await("an answer",
          [&] { return (done = caller.completions().wait(0s)) || refusals() > before; });
    return done && done->ok();
  }

  std::filesystem::path write(const std::vector<ClusterKey>& keys) {
    std::string text;
    for (const ClusterKey& key : keys) text += fmt::format("{:02x}\n", fmt::join(key.bytes, ""));
    std::filesystem::rename(directory.write("draft", text), directory / "keys");
    return directory / "keys";
  }

  const ScratchDirectory directory;
  const ClusterKey old_key = ClusterKey::generate();
  const ClusterKey new_key = ClusterKey::generate();
};

TEST_F(Keys, ANodeAdmitsEachOfItsKeysUntilThatIsWithdrawn) {
  Node node = must(Node::start({.key = old_key}));
  must(node.set_keys(std::array{old_key, new_key}));
  EXPECT_TRUE(admits(node, old_key));
  EXPECT_TRUE(admits(node, new_key));
  must(node.set_keys(std::array{new_key}));
  EXPECT_TRUE(admits(node, new_key));
  EXPECT_FALSE(admits(node, old_key));
}

TEST_F(Keys, WithdrawingOneAtEitherEndCutsOffAPeerThatIsConnected) {
  for (const bool at_target : {true, false}) {
    std::vector<std::byte> memory(8);
    Node target = must(Node::start({.key = old_key}));
    Node origin = must(Node::start({.key = old_key}));
    Region region = must(target.register_region(memory));
    Endpoint endpoint = origin.connect(target.address());
    must(endpoint.ping(Tag{}));
    ASSERT_TRUE(origin.completions().wait(kPatience).value().ok());

    must((at_target ? target : origin).set_keys(std::array{new_key}));
    await("its connections to close", [&] {
      return std::ranges::none_of(target.snapshot().origins, &OriginSnapshot::connections);
    });
    must(endpoint.add(region.handle().at(0), 1, Tag{}));
    await("a refusal", [&] { return target.snapshot().counters.connections_refused > 0; });
    region.revoke();
    EXPECT_TRUE(untouched(memory));
  }
}

TEST_F(Keys, AreRotatedUnderLoadWithNoErrorAndNothingDoneTwice) {
  constexpr std::size_t kBytes = 256 * kKiB;
  constexpr std::uint64_t kTrain = 4;
  std::vector<std::byte> memory(8 + kTrain * kBytes);
  Node target = must(Node::start({.key = old_key, .encrypt = true}));
  Node origin = must(Node::start({.key = old_key}));
  const Region region = must(target.register_region(memory));
  std::atomic<std::uint64_t> trains{0};

  const std::jthread load([&](const std::stop_token& stop) {
    std::vector<std::byte> blocks(kTrain * kBytes);
    std::vector<std::byte> back(blocks.size());
    Endpoint endpoint = origin.connect(target.address());
    for (; !stop.stop_requested(); ++trains) {
      fill_pattern(blocks, trains);
      for (std::size_t at = 0; at < blocks.size(); at += kBytes) {
        must(endpoint.put(ConstBytes(blocks).subspan(at, kBytes), region.handle().at(8 + at)));
        endpoint.fence();
        must(endpoint.add(region.handle().at(0), 1));
      }
      must(endpoint.get(back, region.handle().at(8)));
      endpoint.fence();
      must(endpoint.fetch_add(region.handle().at(0), 0, Tag{}));
      const Completion done = origin.completions().wait(kPatience).value();
      ASSERT_EQ(done.code, Errc::ok);
      ASSERT_EQ(done.value, (trains + 1) * kTrain);
      ASSERT_TRUE(same(back, blocks));
    }
  });

  ClusterKey key = old_key;
  for (int round = 0; round < 4; ++round) {
    const ClusterKey next = ClusterKey::generate();
    for (const auto& keys : {std::vector{key, next}, {next, key}, {next}}) {
      for (const int side : {round, round + 1}) {
        must((side % 2 == 0 ? target : origin).set_keys(keys));
        await("two more trains",
              [&, before = trains.load()] { return trains >= before + 2 || HasFailure(); });
      }
    }
    key = next;
  }
  EXPECT_GT(origin.snapshot().counters.lanes_replaced, 0U);
  EXPECT_EQ(origin.snapshot().counters.errors, 0U);
}

TEST_F(Keys, ANodeFollowsItsFileAndKeepsItsKeysWhileThatIsBroken) {
  const Node node = must(Node::start({.key_file = write({old_key})}));
  write({});
  await("the error", [&] { return !node.keys().file_error.empty(); });
  EXPECT_THAT(node.keys().file_error, HasSubstr("it has none"));
  EXPECT_TRUE(admits(node, old_key));

  write({new_key, old_key});
  await("the new keys", [&] { return node.keys() == KeysSnapshot{{new_key.id(), old_key.id()}}; });
  EXPECT_TRUE(admits(node, new_key));
}

TEST_F(Keys, AKeyThatIsNotInTheFileOverridesIt) {
  write({old_key, new_key});
  Config config = must(Config::load(directory.write("node.toml", "key_file = 'keys'")));
  EXPECT_THAT(must(Node::start(config)).keys().ids, ElementsAre(old_key.id(), new_key.id()));
  config.key = ClusterKey::generate();
  EXPECT_THAT(must(Node::start(config)).keys().ids, ElementsAre(config.key->id()));
}

TEST_F(Keys, SettingsFromBeforeARotationDoNotBringTheOldKeyBack) {
  write({old_key});
  const Config config = must(Config::load(directory.write("node.toml", "key_file = 'keys'")));
  write({new_key});
  const Node node = must(Node::start(config));
  EXPECT_THAT(node.keys().ids, ElementsAre(new_key.id()));
  EXPECT_FALSE(admits(node, old_key));
}

TEST_F(Keys, AFileThatIsMissingAsTheNodeStartsIsFollowedOnceItIsBack) {
  const auto file = write({old_key});
  const Config config = must(Config::load(directory.write("node.toml", "key_file = 'keys'")));
  std::filesystem::remove(file);
  const Node node = must(Node::start(config));
  write({new_key});
  await("the new key", [&] { return node.keys() == KeysSnapshot{{new_key.id()}}; });
  EXPECT_FALSE(admits(node, old_key));
}

TEST_F(Keys, TheVariableNamesTheFileOfANodeThatHasNoOtherKey) {
  // NOLINTBEGIN(concurrency-mt-unsafe): no node is running at those times.
  ::setenv("STILE_KEY_FILE", write({old_key}).c_str(), 1);
  EXPECT_THAT(must(Node::start({.encrypt = true})).keys().ids, ElementsAre(old_key.id()));
  EXPECT_THAT(must(Node::start({.key = new_key})).keys().ids, ElementsAre(new_key.id()));
  ::setenv("STILE_KEY_FILE", (directory / "lost").c_str(), 1);
  EXPECT_THAT(Node::start({}), FailsWith(Errc::system, "STILE_KEY_FILE: cannot open"));
  ::unsetenv("STILE_KEY_FILE");
  // NOLINTEND(concurrency-mt-unsafe)
}

TEST_F(Keys, NoChangeCanLeaveANodeOpen) {
  Node node = must(Node::start({.key = old_key}));
  for (const std::size_t count : {std::size_t{0}, kMaxClusterKeys + 1})
    EXPECT_THAT(node.set_keys(std::vector(count, new_key)),
                FailsWith(Errc::invalid_argument, "1 to 8"));
  EXPECT_THAT(node.set_keys(std::array{new_key, ClusterKey()}),
              FailsWith(Errc::invalid_argument, "all zeros"));
  EXPECT_THAT(node.keys().ids, ElementsAre(old_key.id()));
  EXPECT_THAT(must(Node::start({})).set_keys(std::array{new_key}),
              FailsWith(Errc::invalid_argument, "without a key"));
}

TEST(AKeyThatIsDenied, FailsNewWorkThoughAnOlderEndpointIsStillAnswered) {
  const ClusterKey old = ClusterKey::generate();
  const Node target = must(Node::start({.key = old}));
  Node origin = must(Node::start({.key = old}));
  Endpoint sibling = origin.connect(target.address());
  must(sibling.ping(Tag{1}));
  ASSERT_EQ(next_completion(origin.completions()).code, Errc::ok);
  must(origin.set_keys(std::array{ClusterKey::generate(), old}));

  const auto start = std::chrono::steady_clock::now();
  Endpoint denied = origin.connect(target.address());
  must(denied.ping(Tag{2}));
  Completion done;
  while (done.tag != 2) {
    must(sibling.ping(Tag{1}));
    done = next_completion(origin.completions());
  }
  EXPECT_EQ(done.code, Errc::peer_failed);
  EXPECT_LT(std::chrono::steady_clock::now() - start, std::chrono::seconds(20));
}

}  // namespace
}  // namespace stile::test
