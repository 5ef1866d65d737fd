// A request to cancel the caller's thread stays pending, until it waits for a completion.
#include <pthread.h>

#include "stile/control.hpp"
#include "stile/registry.hpp"
#include "stile/shared_region.hpp"
#include "support/pair.hpp"
#include "support/scratch_directory.hpp"

namespace stile::test {
namespace {

/// Runs `calls` on a thread that has been asked to end. False if it did.
template <typename Calls>
bool survives(Calls calls) {
  int state = PTHREAD_CANCEL_DISABLE;
  std::thread([&] {
    ::pthread_cancel(::pthread_self());
    calls();
    ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &state);
  }).join();
  return state == PTHREAD_CANCEL_ENABLE;
}

using Cancellation = PairTest;

TEST_F(Cancellation, SparesAThreadThatIssuesAndTakesCompletions) {
  must(origin.completions().descriptor());
  EXPECT_TRUE(survives([&] {
    for (int round = 0; round < 20; ++round) {
      must(endpoint.add(target.at(kCounter), 1, Tag{}));
      // The first pause is also time for the I/O threads to fall asleep.
      std::optional<Completion> done;
      for (Doorbell never; !done; done = origin.completions().wait(0s)) never.wait(0, 1ms);
      EXPECT_EQ(done->code, Errc::ok);
    }
  }));
  EXPECT_EQ(flush(), Errc::ok);
  EXPECT_EQ(target.counter(kCounter), 20U);
}

TEST_F(Cancellation, EndsAThreadAsItBeginsToWaitAndLosesNoCompletion) {
  EXPECT_FALSE(survives([&] {
    must(endpoint.add(target.at(kCounter), 1, Tag{7}));
    (void)origin.completions().wait(kPatience);
  }));
  EXPECT_EQ(next().tag, 7U);
}

TEST_F(Cancellation, SparesAThreadThatMakesUsesAndDestroysOneOfEverything) {
  const ScratchDirectory directory;
  const ConstBytes data = block(kBlockBytes, 1);
  EXPECT_TRUE(survives([&] {
    must(ClusterKey::generate().save(directory / "key"));
    must(ClusterKey::load(directory / "key"));
    EXPECT_FALSE(Config::load(directory / "key"));
    must(SocketAddress::resolve("localhost:1"));
    const SharedRegion shared = must(SharedRegion::create(directory / "region", kBlockBytes));
    EXPECT_FALSE(must(SharedRegion::open(directory / "region")).abandoned());

    Node node = must(Node::start({}));
    const Region region = must(node.register_region(shared.memory()));
    const LaneLog log = must(LaneLog::start(node, {.sink = [](LogLevel, std::string_view) {}}));
    const ControlServer control = must(ControlServer::start(node, directory / "control"));
    const MetricsServer metrics = must(MetricsServer::start(node, "0"));
    must(ControlClient(directory / "control").status());
    (void)node.watch_lanes().wait(1ms);
    must(node.publish("name", "value"));
    must(origin.lookup(node.address(), "name"));
    node.clear_faults();

    const Registry registry = must(Registry::open({.endpoints = {"127.0.0.1:1"}}));
    EXPECT_FALSE(registry.wait_for("name", 20ms));
    EXPECT_FALSE(registry.claim(node, "name"));

    Endpoint closed_in_use = origin.connect(node.address());
    must(closed_in_use.put(data, region.handle().at(0)));
  }));
}

}  // namespace
}  // namespace stile::test
