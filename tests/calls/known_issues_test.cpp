// Passes only if it sees its bug: journal/bugs/x07-adds-and-notifications-land-after-a-reset.md.
#include <latch>

#include "nodes.hpp"
#include "support/forwarder.hpp"

namespace stile::test {
namespace {

struct StoppedHandler final : CallHandler {
  CallResult handle(const Caller& /*caller*/, ConstBytes /*request*/) noexcept override {
    has_begun = true;
    continues.wait();
    has_run = true;
    return {};
  }

  std::latch continues{1};
  std::atomic<bool> has_begun = false;
  std::atomic<bool> has_run = false;
};

Config one_lane() {
  Config config;
  config.lanes = {{.listen = "127.0.0.1:0"}};
  return config;
}

TEST(CallsKnownIssue, OneThatAReplacedProcessHadBegunTakesEffectAfterAReset) {
  StoppedHandler handler;
  Node old = must(Node::start(one_lane()));
  const Node successor = must(Node::start(one_lane()));
  const Serving serving = must(old.serve(Service::first_free, handler));
  std::set<std::uint64_t> to_the_old;
  std::atomic<bool> is_replaced = false;
  Forwarder relay(old.address().lanes.at(0).socket, [&](const auto& passage) {
    if (!is_replaced) {
      to_the_old.insert(passage.connection);
    } else if (to_the_old.contains(passage.connection)) {
      passage.instead.emplace();
    }
  });
  Node sender = must(Node::start(one_lane()));
  Endpoint endpoint = sender.connect(must(Address::parse(relay.front().to_string())));
  const auto outcome = [&] { return next_completion(sender.completions()); };
  must(endpoint.call({Service::first_free}, Tag{}));
  await("the call to begin", [&] { return handler.has_begun.load(); });

  is_replaced = true;
  relay.lead_to(successor.address().lanes.at(0).socket);
  EXPECT_NE(outcome().code, Errc::ok);
  await("the successor to answer a reset", [&] {
    must(endpoint.reset(Tag{}));
    const Completion reset = outcome();
    return reset.code == Errc::ok && reset.value == successor.incarnation();
  });
  EXPECT_FALSE(handler.has_run);
  handler.continues.count_down();
  await("the call to take effect", [&] { return handler.has_run.load(); });
}

}  // namespace
}  // namespace stile::test
