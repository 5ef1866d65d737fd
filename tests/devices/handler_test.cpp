// A call's handler, beside puts that are on their way to a device.
#include "scene.hpp"

namespace stile::test {
namespace {

struct Revoker final : CallHandler {
  CallResult handle(const Caller& /*caller*/, ConstBytes /*request*/) noexcept override {
    return {.status = code_of(grant.load()->revoke())};
  }

  std::atomic<Grant*> grant{nullptr};
};

using HandlerBesideADevice = Scene;

TEST_F(HandlerBesideADevice, MayRevokeAGrantInWhichItsCallersPutIsLanding) {
  const Region& region = expose(allocate(kBlockBytes));
  const Bytes from = block(kBlockBytes, 1, Where::host);
  const ByteRange all{0, kBlockBytes};
  Revoker handler;
  const Serving serving = must(target.serve(Service::tickets, handler));
  Endpoint soft = origin.connect(target.address(), origin.completions(), Refusals::soft);
  for (std::size_t round = 0; round < 30; ++round) {
    Grant grant = must(region.grant({&all, 1}));
    handler.grant = &grant;
    must(soft.put(from.first(round % 2 == 0 ? 64 : kBlockBytes), grant.handle().at(0), Tag{}));
    must(soft.call({.service = Service::tickets, .in_order = false}, Tag{}));
    EXPECT_THAT(next(), testing::AnyOf(Errc::ok, Errc::bad_key, Errc::cancelled));
    ASSERT_EQ(next(), Errc::ok);
    ASSERT_TRUE(grant.try_revoke());
  }
}

}  // namespace
}  // namespace stile::test
