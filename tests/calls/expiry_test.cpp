// The time that a handler is given fences what it does late.
#include <latch>

#include "nodes.hpp"
#include "os/boot_time.hpp"
#include "support/forwarder.hpp"

namespace stile::test {
namespace {

struct StoppedHandler final : CallHandler {
  CallResult handle(const Caller& caller, ConstBytes /*request*/) noexcept override {
    was_in_time = os::boot_time() < caller.expires_at;
    has_begun = true;
    continues.wait();
    is_in_time = os::boot_time() < caller.expires_at;
    has_run = true;
    return {};
  }

  std::latch continues{1};
  std::atomic<bool> has_begun = false;
  std::atomic<bool> has_run = false;
  bool was_in_time = false;
  bool is_in_time = true;
};

Node start_on_one_lane() {
  return must(Node::start({.lanes = {{.listen = "127.0.0.1:0"}}}));
}

TEST(CallExpiry, HasPassedOnceASuccessorsResetHasCompleted) {
  StoppedHandler handler;
  Node old = start_on_one_lane();
  const Node successor = start_on_one_lane();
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
  Node sender = start_on_one_lane();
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
  handler.continues.count_down();
  await("the handler to end", [&] { return handler.has_run.load(); });
  EXPECT_TRUE(handler.was_in_time);
  EXPECT_FALSE(handler.is_in_time);
}

}  // namespace
}  // namespace stile::test
