// `stile show`, given nothing but a host and a port.
#include <nlohmann/json.hpp>

#include "support/checks.hpp"
#include "support/running_agent.hpp"

namespace stile::test {
namespace {

TEST(Show, OneLaneOfAnAgentTellsItsLanesAndItsRegion) {
  const ScratchDirectory directory;
  const std::string key = directory / "key";
  must(ClusterKey::generate().save(key));
  const RunningAgent agent(
      agent_in(directory, {"--host", "localhost", "--key-file", key, "--name", "cache",
                           "--region-size", "1MiB", "--rights", "r"}));
  ASSERT_EQ(agent.address.lanes.size(), 4U);
  const std::string lane = "localhost:" + std::to_string(agent.address.lanes[2].socket.port);

  EXPECT_EQ(run_stile({"show", lane, "--key-file", key}).out,
            "node " + agent.address.to_string() +
                "\n  region \"cache\": 1048576 bytes, rights r, " + "handle " +
                agent.handle.to_string() + "\n");
  const auto json =
      nlohmann::json::parse(run_stile({"show", lane, "--key-file", key, "--json"}).out);
  EXPECT_EQ(json["address"], agent.address.to_string());
  EXPECT_EQ(json["regions"]["cache"]["handle"], agent.handle.to_string());
  EXPECT_THAT(run_stile({"show", lane}), Complained(1, "cluster key"));
}

TEST(Show, WhatAPeerPublishesCannotControlTheTerminal) {
  Node node = must(Node::start({}));
  must(node.publish("a\nb", "\x1b[2J\xff"));
  EXPECT_THAT(run_stile({"show", node.address().lanes[0].socket.to_string()}).out,
              testing::EndsWith("\n  text \"a\\nb\": \"\\u001b[2J\\ufffd\"\n"));
}

TEST(Show, ItSaysWhatItNeeds) {
  EXPECT_THAT(run_stile({"show"}), Complained(2, "HOST:PORT"));
  EXPECT_THAT(run_stile({"show", "nowhere"}), Complained(2, "HOST:PORT"));
}

}  // namespace
}  // namespace stile::test
