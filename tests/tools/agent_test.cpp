#include <fmt/core.h>
#include <unistd.h>

#include <csignal>

#include "stile/shared_region.hpp"
#include "support/paths.hpp"
#include "support/running_agent.hpp"
#include "tools/watcher/blocks.hpp"

namespace stile::test {
namespace {

using std::filesystem::perms;

class Agent : public testing::Test {
 protected:
  /// Starts an agent that must refuse to, and checks that it leaves nothing behind.
  Outcome refused(const Arguments& arguments) {
    const ScratchDirectory own;
    Program agent(stile_command(), agent_in(own, arguments));
    if (!agent.read_line().empty()) agent.signal(SIGKILL);
    const Outcome outcome = agent.finish();
    EXPECT_TRUE(std::filesystem::is_empty(own.path()));
    return outcome;
  }

  std::string make_key(std::string_view name) {
    EXPECT_THAT(run_stile({"keygen", directory / name}), ExitedCleanly());
    return directory / name;
  }

  ScratchDirectory directory;
};

void hand_off_blocks(const Address& agent) {
  constexpr std::uint64_t kPieceBytes = 64 << 10;
  std::vector<std::byte> blocks(kBlocks * kBlockBytes);
  for (std::uint64_t at = 0; at < blocks.size(); ++at) {
    blocks[at] = block_byte(at / kBlockBytes, at % kBlockBytes);
  }
  auto node = Node::start({}).value();
  const auto remote = RegionHandle::parse(node.lookup(agent, "region").value()).value();
  auto endpoint = node.connect(agent);
  for (std::uint64_t block = 0; block < kBlocks; ++block) {
    for (std::uint64_t at = 0; at < kBlockBytes; at += kPieceBytes) {
      const auto piece = std::span(blocks).subspan(block * kBlockBytes + at, kPieceBytes);
      ASSERT_THAT(endpoint.put(piece, remote.at(slot_offset(block) + at)), Succeeds());
    }
    endpoint.fence();
    ASSERT_THAT(endpoint.add(remote.at(kCounterOffset), 1), Succeeds());
  }
  ASSERT_THAT(endpoint.flush(Tag{}), Succeeds());
  ASSERT_EQ(node.completions().wait(kForever).value().code, Errc::ok);
}

TEST_F(Agent, HandsAClientsBlocksToLocalProgramsThatPollOrSleep) {
  const RunningAgent agent(agent_in(directory));
  Program poller(in_build("tests/tools/block_watcher"), {directory / "region", "poll"});
  Program sleeper(in_build("tests/tools/block_watcher"), {directory / "region", "sleep"});
  ASSERT_EQ(poller.read_line(), "mapped");
  ASSERT_EQ(sleeper.read_line(), "mapped");
  ASSERT_NO_FATAL_FAILURE(hand_off_blocks(agent.address));
  EXPECT_EQ(poller.finish().out, "every block is right\n");
  EXPECT_EQ(sleeper.finish().out, "every block is right\n");
}

TEST_F(Agent, ListensOnFourLoopbackLanesUnlessToldOtherwise) {
  const RunningAgent agent(agent_in(directory));
  ASSERT_EQ(agent.address.lanes.size(), 4U);
  for (const LaneAddress& lane : agent.address.lanes) EXPECT_TRUE(lane.socket.is_loopback());
}

TEST_F(Agent, AnnouncesItselfInAFileThatOnlyItsUserCanRead) {
  const RunningAgent agent(agent_in(directory, {"--announce-file", directory / "ready"}));
  EXPECT_EQ(
      directory.read("ready"),
      fmt::format("address={}\nhandle={}\n", agent.address.to_string(), agent.handle.to_string()));
  EXPECT_EQ(std::filesystem::status(directory / "ready").permissions(),
            perms::owner_read | perms::owner_write);
}

TEST_F(Agent, RemovesWhatItMadeWhenToldToStop) {
  for (const int signal : {SIGTERM, SIGINT}) {
    RunningAgent agent(agent_in(directory, {"--announce-file", directory / "ready"}));
    const auto mapped = SharedRegion::open(directory / "region").value();
    auto node = Node::start({}).value();
    auto endpoint = node.connect(agent.address);
    ASSERT_EQ(add_one(node, endpoint, agent.handle.at(0)), Errc::ok);

    agent.program.signal(signal);
    EXPECT_THAT(agent.program.finish(), ExitedCleanly());
    EXPECT_TRUE(std::filesystem::is_empty(directory.path()));
    EXPECT_TRUE(mapped.abandoned());
    EXPECT_EQ(mapped.counter(0).value(), 1U);
  }
}

TEST_F(Agent, CarriesOnAfterSighup) {
  RunningAgent agent(agent_in(directory));
  agent.program.signal(SIGHUP);
  EXPECT_THAT(run_stile({"status", "-s", directory / "control"}), ExitedCleanly());
  agent.program.signal(SIGTERM);
  EXPECT_THAT(agent.program.finish(), ExitedCleanly());
  EXPECT_TRUE(std::filesystem::is_empty(directory.path()));
}

TEST_F(Agent, LeavesItsSuccessorsAnnouncementWhenItStops) {
  const ScratchDirectory other;
  RunningAgent old(agent_in(other, {"--announce-file", directory / "ready"}));
  const RunningAgent successor(agent_in(directory, {"--announce-file", directory / "ready"}));
  old.program.signal(SIGTERM);
  EXPECT_THAT(old.program.finish(), ExitedCleanly());
  EXPECT_THAT(directory.read("ready"), testing::HasSubstr(successor.handle.to_string()));
}

TEST_F(Agent, DoesNotAnnounceItselfOverAFileOfAnotherKind) {
  const std::string key = make_key("key");
  const std::string before = directory.read("key");
  EXPECT_THAT(refused({"--announce-file", key}), Complained(1, "is not an announcement"));
  EXPECT_EQ(directory.read("key"), before);
}

TEST_F(Agent, AnnouncesItselfOverTheZerosThatALossOfPowerLeft) {
  const std::string ready = directory.write("ready", std::string(100, '\0'));
  const RunningAgent agent(agent_in(directory, {"--announce-file", ready}));
  EXPECT_THAT(directory.read("ready"), testing::HasSubstr(agent.handle.to_string()));
}

TEST_F(Agent, SetsAsideAnAnnouncementThatItCannotRead) {
  const ScratchDirectory own;
  const std::string ready = own.write("ready", "address=127.0.0.1:1\n");
  std::filesystem::permissions(ready, perms::none);
  Arguments command = agent_in(directory, {"--announce-file", ready});
  command.insert(command.begin(), stile_command());
  if (::geteuid() == 0) {
    command.insert(command.begin(), {"setpriv", "--inh-caps=-all", "--bounding-set=-all"});
  }
  RunningAgent agent(command, "/usr/bin/env");
  EXPECT_THAT(own.read("ready"), testing::HasSubstr(agent.handle.to_string()));
  agent.program.signal(SIGTERM);
  const std::string log = agent.program.finish().err;
  ASSERT_FALSE(std::filesystem::is_empty(own.path()));
  const auto aside = *std::filesystem::directory_iterator(own.path());
  EXPECT_EQ(aside.file_size(), 20U);
  EXPECT_THAT(log, testing::HasSubstr(aside.path().native()));
}

TEST_F(Agent, SaysWhyItCannotStartThoughASighupIsPending) {
  Arguments command = agent_in(directory, {"--announce-file", make_key("key")});
  command.insert(command.begin(), {"--block-signal=HUP", "bash", "-c",
                                   R"(kill -HUP $$; exec "$0" "$@")", stile_command()});
  EXPECT_THAT(Program("/usr/bin/env", command).finish(), Complained(1, "is not an announcement"));
}

TEST_F(Agent, TakesAMalformedAddressForBadUsage) {
  for (const char* flag : {"--listen", "--advertise", "--host", "--metrics"}) {
    for (const char* text : {":80", "localhost:65536", "10.0.1:80", "::1", "localhost:http"}) {
      EXPECT_THAT(refused({flag, text}), Complained(2, "bad address")) << flag << ' ' << text;
    }
  }
  for (const char* text : {"localhost", "%eth0", "%:80", "10.0.0.0/33:80", "10.0/8:80"}) {
    EXPECT_THAT(refused({"--listen", text}), Complained(2, "bad address")) << text;
  }
  EXPECT_THAT(refused({"--metrics", "65536"}), Complained(2, "bad address"));
  EXPECT_THAT(refused({"--listen", "[fd00:7::]/64%nowhere:0", "--insecure"}),
              Complained(1, "no interface"));
}

TEST_F(Agent, DoesNotTakeAnEmptyValueForLeaveToRunWithoutAKey) {
  EXPECT_THAT(refused({"--insecure="}), Complained(2, "empty"));
}

TEST_F(Agent, TakesMalformedFlagsForEtcdForBadUsage) {
  EXPECT_THAT(refused({"--etcd", "a b", "--node-name", "a"}), Complained(2, "a b"));
  EXPECT_THAT(refused({"--etcd", "localhost:1", "--node-name", "a b"}), Complained(2, "bad name"));
  EXPECT_THAT(refused({"--etcd", "localhost:1", "--node-name", "a", "--etcd-lease-s", "1"}),
              Complained(2, "lease"));
  EXPECT_THAT(run_stile({"show", "--etcd", "localhost:1", "a b"}), Complained(2, "bad name"));
}

TEST_F(Agent, TakesAHostOfEtcdThatAURLWouldCutShortForBadUsage) {
  for (const char* member : {"localhost?a:1", "localhost#a:1", "::1:1", "localhost:1:1"}) {
    EXPECT_THAT(run_stile({"show", "--etcd", member}), Complained(2, "bad etcd")) << member;
  }
  EXPECT_THAT(run_stile({"show", "--etcd", "[::1]:1"}), Complained(1, "cannot use etcd"));
}

TEST_F(Agent, TakesAMissingFlagForBadUsageUnlessAFileMightHaveSuppliedIt) {
  const std::string file = directory.write("empty.toml", "");
  for (const Arguments& half : {Arguments{"--node-name", "a"}, {"--etcd", "localhost:1"}}) {
    EXPECT_THAT(refused(half), Complained(2, "both etcd and node_name"));
    // No region could be made there, so this shows what is looked at first.
    EXPECT_THAT(run_stile({"agent", half[0], half[1], "-c", file, "--region-file", file}),
                Complained(1, "both etcd and node_name"));
  }
  EXPECT_THAT(refused({"--listen", "127.0.0.1:0", "--advertise", "127.0.0.1:0,127.0.0.2:0"}),
              Complained(2, "there are 1"));
  EXPECT_THAT(refused({"--advertise", "127.0.0.1:0", "-c", file}), Complained(1, "there are 4"));
  EXPECT_THAT(run_stile({"show", "--etcd-prefix", "/a/", "a"}), Complained(2, "--etcd"));
  EXPECT_THAT(run_stile({"show", "--etcd", "https://127.0.0.1:1", "--etcd-cert-file", "a"}),
              Complained(2, "--etcd-key-file"));
  EXPECT_THAT(run_stile({"agent", "--etcd", "https://127.0.0.1:1", "--node-name", "a",
                         "--etcd-key-file", "a"}),
              Complained(2, "--etcd-cert-file"));
}

TEST_F(Agent, TakesTooManyThreadsOrLanesForBadUsage) {
  EXPECT_THAT(refused({"--io-threads", "257"}), Complained(2, "256"));
  EXPECT_THAT(refused({"--io-threads", "0256", "--listen", "192.0.2.1:0"}),
              Complained(1, "insecure"));
  std::string lanes = "192.0.2.1:1";
  for (unsigned count = 1; count < kMaxLanes; ++count) lanes += ",192.0.2.1:1";
  EXPECT_THAT(refused({"--listen", lanes}), Complained(1, "insecure"));
  lanes += ",192.0.2.1:1";
  EXPECT_THAT(refused({"--listen", lanes}), Complained(2, "16"));
  for (const char* command : {"ping", "show"}) {
    EXPECT_THAT(run_stile({command, lanes}), Complained(2, "16")) << command;
  }
}

TEST_F(Agent, TakesFlagsForEtcdThatDoNotGoTogetherForBadUsage) {
  const std::string file = directory.write("empty.toml", "");
  for (const char* half : {"--etcd-cert-file", "--etcd-key-file"}) {
    EXPECT_THAT(refused({"--etcd", "localhost:1", "--node-name", "a", half, file}),
                Complained(2, "go together"));
    EXPECT_THAT(refused({"--etcd", "localhost:1", "--node-name", "a", half, file, "-c", file}),
                Complained(1, "go together"));
    EXPECT_THAT(run_stile({"show", "--etcd", "localhost:1", half, file}),
                Complained(2, "go together"));
  }
  EXPECT_THAT(run_stile({"show", "--etcd", "http://localhost:1", "--etcd-ca-file", file}),
              Complained(2, "https"));
  EXPECT_THAT(run_stile({"show", "--etcd", "localhost:1", "--etcd-ca-file", directory / "none"}),
              Complained(1, "No such file"));
  // No region could be made there, so an agent that lets the flag pass does not run on.
  EXPECT_THAT(run_stile({"agent", "--etcd-prefix", "/a/", "--region-file", file + "/region"}),
              Complained(2, "need --etcd"));
  EXPECT_THAT(
      run_stile({"agent", "--etcd-prefix", "/a/", "--region-file", file + "/region", "-c", file}),
      Complained(1, "need --etcd"));
}

TEST_F(Agent, StartsAgainOverWhatAKilledOneLeft) {
  RunningAgent first(agent_in(directory));
  first.program.signal(SIGKILL);
  first.program.finish();
  const RunningAgent second(agent_in(directory));
  EXPECT_NE(second.handle.key, first.handle.key);
  EXPECT_THAT(run_stile({"status", "-s", directory / "control"}), ExitedCleanly());
}

TEST_F(Agent, DoesNotTakeTheFilesOfOneThatRuns) {
  const RunningAgent first(agent_in(directory));
  EXPECT_THAT(run_stile(agent_in(directory)), Complained(1, "region is in use"));
  EXPECT_THAT(run_stile({"agent", "--region-file", directory / "other", "--control-socket",
                         directory / "control"}),
              Complained(1, "control is in use"));
  EXPECT_FALSE(std::filesystem::exists(directory / "other"));
  EXPECT_FALSE(SharedRegion::open(directory / "region").value().abandoned());
  EXPECT_THAT(run_stile({"status", "-s", directory / "control"}), ExitedCleanly());
}

TEST_F(Agent, TakesSettingsFromItsFileAndLetsFlagsOverrideThem) {
  const auto file = directory.write("agent.toml", R"(
    [[lane]]
    listen = "127.0.0.1:0"
    [[lane]]
    listen = "127.0.0.2:0"
    fallback = true
    [agent]
    region_file = "cache"
    region_size = 4096
    rights = "wa"
    name = "from the file"
    control_socket = "control"
    announce_file = "ready"
  )");
  const RunningAgent agent({"agent", "--config", file, "--region-size", "2MiB"});
  EXPECT_THAT(agent.address.to_string(),
              testing::MatchesRegex("127.0.0.1:.*,\\+127.0.0.2:[0-9]+@[0-9a-f]{16}"));
  EXPECT_EQ(agent.handle.size_bytes, 2U << 20U);
  EXPECT_EQ(agent.handle.rights, Rights::write | Rights::atomic);
  for (const auto* name : {"cache", "control", "ready"}) EXPECT_TRUE(exists(directory / name));
  EXPECT_EQ(Node::start({}).value().lookup(agent.address, "from the file").value(),
            agent.handle.to_string());
}

TEST_F(Agent, GivesPeersOnlyTheRightsThatItWasGiven) {
  const RunningAgent agent(agent_in(directory, {"--rights", "rw"}));
  auto node = Node::start({}).value();
  auto endpoint = node.connect(agent.address);
  EXPECT_EQ(add_one(node, endpoint, agent.handle.at(0)), Errc::access_denied);
}

TEST_F(Agent, SaysWhichPortIsInUse) {
  const auto holder = Node::start({}).value();
  const std::string taken = holder.address().lanes[0].socket.to_string();
  EXPECT_THAT(refused({"--listen", taken}),
              testing::AllOf(Complained(1, taken), Complained(1, "in use")));
}

TEST_F(Agent, SaysWhatIsWrongWithItsFile) {
  const std::pair<const char*, const char*> cases[] = {
      {"\nio_threads = = 2", "bad.toml: line 2"},
      {"io_thread = 2", "line 1: unknown key \"io_thread\""},
      {"[agent]\nregion = 'x'", "line 2: unknown key \"region\""},
      {"[agent]\nname = 7", "line 2: name must be a string"},
      {"[agent]\nregion_size = -1", "line 2: bad region size"},
      {"key_file = 'lost.key'", "lost.key: No such file"},
      {"[[lane]]\nlisten = '127.0.0.1'", "HOST:PORT"}};
  for (const auto& [text, words] : cases) {
    EXPECT_THAT(refused({"--config", directory.write("bad.toml", text)}), Complained(1, words));
  }
}

TEST_F(Agent, SaysWhatIsWrongWithItsFlags) {
  EXPECT_THAT(refused({"--config", directory / "none"}), Complained(1, "No such file"));
  EXPECT_THAT(refused({"--region-size", "2MB"}), Complained(2, "bad region size"));
  EXPECT_THAT(refused({"--region-size", "16777216TiB"}), Complained(2, "bad region size"));
  EXPECT_THAT(refused({"--rights", "rx"}), Complained(2, "bad rights"));
  EXPECT_THAT(refused({"--listen", "+127.0.0.1:0"}), Complained(2, "fallback"));
  EXPECT_THAT(refused({"--advertise", "127.0.0.1:0"}), Complained(2, "there are 4"));
  EXPECT_THAT(refused({"--announce-file", directory / "no/such"}), Complained(1, "cannot write"));
  EXPECT_THAT(refused({"--lisen", "127.0.0.1:0"}), Complained(2, "--lisen"));
}

TEST_F(Agent, ListensBeyondLoopbackOnlyWithAKeyOrAnExplicitFlag) {
  // An address reserved for documents is on no interface. Getting as far as the failure to bind
  // it shows that the rule was passed, and opens no port to the world.
  const std::string beyond = "192.0.2.1:0";
  EXPECT_THAT(refused({"--listen", beyond}), Complained(1, "insecure"));
  EXPECT_THAT(refused({"--listen", "0.0.0.0:0", "--advertise", "127.0.0.1:0"}),
              Complained(1, "insecure"));
  EXPECT_THAT(refused({"--listen", beyond, "--insecure"}), Complained(1, "Cannot assign"));
  EXPECT_THAT(refused({"--listen", beyond, "--key-file", make_key("key")}),
              Complained(1, "Cannot assign"));
}

TEST_F(Agent, ThatIsInsecureByItsFileIsNotIfItsFlagSaysSo) {
  const std::string file = directory.write("insecure.toml", "insecure = true\n");
  EXPECT_THAT(refused({"--listen", "192.0.2.1:0", "-c", file}), Complained(1, "Cannot assign"));
  EXPECT_THAT(refused({"--listen", "192.0.2.1:0", "-c", file, "--insecure=false"}),
              Complained(1, "insecure"));
}

TEST_F(Agent, AdmitsOnlyClientsThatHaveItsKey) {
  const RunningAgent agent(agent_in(directory, {"--key-file", make_key("right")}));
  const auto mapped = SharedRegion::open(directory / "region").value();
  for (const Config& config :
       {Config{}, Config{.key = ClusterKey::load(make_key("wrong")).value()}}) {
    auto stranger = Node::start(config).value();
    auto endpoint = stranger.connect(agent.address);
    EXPECT_EQ(add_one(stranger, endpoint, agent.handle.at(0)), Errc::peer_failed);
    EXPECT_THAT(std::string(endpoint.error().value().message()), testing::HasSubstr("key"));
    EXPECT_FALSE(stranger.lookup(agent.address, "region"));
  }
  EXPECT_EQ(mapped.counter(0).value(), 0U);

  auto member = Node::start({.key = ClusterKey::load(directory / "right").value()}).value();
  auto endpoint = member.connect(agent.address);
  EXPECT_EQ(add_one(member, endpoint, agent.handle.at(0)), Errc::ok);
  EXPECT_EQ(mapped.counter(0).value(), 1U);
}

TEST(Keygen, NeverOverwritesAKey) {
  const ScratchDirectory directory;
  ASSERT_THAT(run_stile({"keygen", directory / "key"}), ExitedCleanly());
  const std::string key = directory.read("key");
  EXPECT_THAT(key, testing::MatchesRegex("[0-9a-f]{64}\n"));
  EXPECT_THAT(run_stile({"keygen", directory / "key"}), Complained(1, "File exists"));
  EXPECT_EQ(directory.read("key"), key);
}

TEST_F(Agent, TakesTheKeyThatItIsGivenThoughItsFileNamesOneThatIsNotThere) {
  const std::string key = make_key("key");
  const auto bad = directory.write("bad.toml", "key_file = 'gone'\nio_threads = 'x'\n");
  EXPECT_THAT(refused({"--config", bad, "--key-file", key}), Complained(1, "line 2"));
  const auto file = directory.write("agent.toml", "io_threads = 1\nkey_file = 'gone'\n");
  const RunningAgent agent(agent_in(directory, {"--config", file, "--key-file", key}));
  EXPECT_THAT(run_stile({"show", "--key-file", key, agent.address.to_string()}), ExitedCleanly());
}

TEST_F(Agent, DoesNotAnnounceItselfOverItsOwnRegion) {
  EXPECT_THAT(run_stile(agent_in(directory, {"--announce-file", directory / "region"})),
              Complained(1, "is not an announcement"));
}

}  // namespace
}  // namespace stile::test
