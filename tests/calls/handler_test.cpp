// What a handler may do.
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

using Handlers = TwoNodes;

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
