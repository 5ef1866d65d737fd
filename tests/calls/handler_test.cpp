// What a handler may do.
#include <future>

#include "nodes.hpp"

namespace stile::test {
namespace {

struct Revoker final : CallHandler {
  explicit Revoker(Region& given) : region(given) {}
  CallResult handle(const Caller& /*caller*/, ConstBytes /*request*/) noexcept override {
    return {.status = region.revoke() ? Errc::ok : Errc::device_failed};
  }

  Region& region;
};

struct Blocker final : CallHandler {
  CallResult handle(const Caller& /*caller*/, ConstBytes /*request*/) noexcept override {
    is_running = true;
    may_return.wait(false);
    return {};
  }

  std::atomic<bool> is_running{false};
  std::atomic<bool> may_return{false};
};

using Handlers = TwoNodes;

TEST_F(Handlers, AreWaitedForByEveryThreadThatStopsThem) {
  Blocker handler;
  Serving serving = must(receiver->serve(Service::tickets, handler));
  must(endpoint.call({Service::tickets}, Tag{}));
  await("the handler runs", [&] { return handler.is_running.load(); });
  const auto stop = [&] { return std::async(std::launch::async, [&] { serving.stop(); }); };
  const std::array stops{stop(), stop()};
  for (const auto& each : stops) EXPECT_EQ(each.wait_for(50ms), std::future_status::timeout);
  handler.may_return = true;
  handler.may_return.notify_all();
  for (const auto& each : stops) each.wait();
  EXPECT_EQ(next().code, Errc::ok);

  const Serving successor = must(receiver->serve(Service::tickets, handler));
  serving.stop();
  must(endpoint.call({Service::tickets}, Tag{}));
  EXPECT_EQ(next().value, 0);
}

TEST_F(Handlers, MayRevokeTheRegionOfAnAddJustAhead) {
  Revoker handler(region);
  const Serving serving = must(receiver->serve(Service::tickets, handler));
  must(endpoint.add(at(0), 1));
  must(endpoint.call({Service::tickets}, Tag{}));
  EXPECT_EQ(next().code, Errc::ok);
  EXPECT_TRUE(region.is_revoked());
}

}  // namespace
}  // namespace stile::test
