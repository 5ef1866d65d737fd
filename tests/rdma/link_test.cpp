// The suite of link tests on Soft-RoCE, and what only this kind of link can meet.
#include <gmock/gmock.h>

#include "lanes/link_suite.hpp"
#include "lanes/rdma/port.hpp"
#include "lanes/rdma/stream.hpp"
#include "support/checks.hpp"

namespace stile::lanes {
namespace {

using test::await;
using test::must;
using testing::HasSubstr;

SocketAddress address_of(int side) {
  return must(SocketAddress::parse(side == 0 ? "198.18.0.1:0" : "198.18.0.2:0"));
}

LinkSides on_the_first_rail() {
  return {{{address_of(0), must(rdma::Port::start("auto", {8}))},
           {address_of(1), must(rdma::Port::start("rxe_b0:1", {8}))}}};
}

INSTANTIATE_TEST_SUITE_P(Rdma, AnyLink, testing::Values(on_the_first_rail));

TEST(RdmaPort, MakesNoMoreQueuePairsThanItMayAndHasRoomAgainOnceOneHasGone) {
  const auto port = must(rdma::Port::start("auto", {1}));
  const auto open = [&] {
    auto carrier = port->open(address_of(0), std::nullopt, [] {});
    await("its setup", [&] { return carrier->stage() != Carrier::Stage::busy; });
    return carrier;
  };
  auto first = open();
  const auto second = open();
  EXPECT_EQ(second->stage(), Carrier::Stage::declined);
  EXPECT_THAT(second->failure(), HasSubstr("all that it may"));
  first.reset();
  EXPECT_EQ(open()->stage(), Carrier::Stage::open);
}

/// A stream, and a member at its other end that posts what it likes.
class RdmaStream : public testing::Test, private rdma::CompletionListener {
 protected:
  RdmaStream() {
    must(stream.pair().connect(member->parameters()));
    must(member->connect(stream.pair().parameters()));
  }

  void expect_to_fail(const char* why = "RDMA: bad response error") {
    await("the stream to fail", [&] {
      std::ignore = stream.unread_bytes();
      return stream.failed() && testing::Value(stream.failure(), HasSubstr(why));
    });
  }

  const std::unique_ptr<rdma::QueuePair> member = make(0);
  rdma::Stream stream{make(1)};

 private:
  void handle_completion() noexcept override {}

  std::unique_ptr<rdma::QueuePair> make(int side) {
    must(rdma::load_verbs());
    const auto device = must(rdma::Device::open({}, address_of(side)));
    return must(rdma::QueuePair::make(device, device->find({}, address_of(side)).value(), *this));
  }
};

TEST_F(RdmaStream, FailsIfItsPeerSendsBeyondItsCredit) {
  for (unsigned slot = 0; slot <= rdma::kWindow; ++slot)
    ASSERT_EQ(member->post_send(slot, 1, 0), 0);
  expect_to_fail();
  EXPECT_EQ(stream.unread_bytes(), rdma::kWindow);
}

TEST_F(RdmaStream, FailsIfItsPeerClaimsToHaveReadWhatWasNeverSent) {
  ASSERT_EQ(member->post_send(0, 0, 5), 0);
  expect_to_fail();
}

TEST_F(RdmaStream, SaysThatItsCardWasDeniedAccessToMemoryAndAsksToBeRead) {
  ibv_sge unregistered{.addr = 4096, .length = 1};
  ibv_send_wr request{.sg_list = &unregistered, .num_sge = 1, .opcode = IBV_WR_SEND};
  ASSERT_EQ(stream.pair().post(request), 0);
  expect_to_fail("denied access to our memory");
  EXPECT_TRUE(stream.watch(/*readable=*/true, /*writable=*/false));
  EXPECT_EQ(stream.unread_bytes(), 0U);
}

TEST_F(RdmaStream, CannotWriteToItsPeersMemoryAndSaysThatItWasRefused) {
  ibv_send_wr request{.opcode = IBV_WR_RDMA_WRITE};
  ASSERT_EQ(stream.pair().post(request), 0);
  expect_to_fail("the peer's card refused");
}

}  // namespace
}  // namespace stile::lanes
