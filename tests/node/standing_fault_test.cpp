// An injected fault hides our hang-ups, which must not take a descriptor for each dial.
#include "support/descriptors.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

TEST(AStandingFault, KeepsNoSocketThatItsPeerHasReset) {
  Node target = must(Node::start({}));
  Node origin = must(Node::start({}));
  Endpoint endpoint = origin.connect(target.address());
  must(endpoint.ping(Tag{}));
  ASSERT_EQ(next_completion(origin.completions()).code, Errc::ok);

  must(target.inject({.action = FaultAction::drop, .peer = origin.address()}));
  // No sooner, since the ping's other lanes may connect until the fault begins.
  const auto before = open_sockets();
  must(endpoint.reset(Tag{}));
  ASSERT_EQ(next_completion(origin.completions()).code, Errc::peer_failed);
  await("the sockets of its dials are closed", [&] { return open_sockets() <= before; });
}

}  // namespace
}  // namespace stile::test
