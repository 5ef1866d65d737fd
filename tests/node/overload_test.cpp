// Endpoints of a node whose window of contacts is full. The test makes up the evidence.
#include <gtest/gtest.h>

#include "node/node_core.hpp"
#include "node/outbound/outbound.hpp"
#include "support/checks.hpp"
#include "support/peer_process.hpp"

namespace stile::test {
namespace {

using node::clock_now;
using node::Outbound;
using protocol::PeerKey;
using protocol::Work;

class ANodeWithAFullWindow : public testing::Test {
 protected:
  struct Claim final : protocol::Applicant {
    void handle_placed() noexcept override {}
  };

  // The late answers are dated ahead, so the limit outlasts any delay of the test's.
  void SetUp() override {
    using Of = protocol::Admission::Sample::Of;
    const Instant at = clock_now() + kPatience;
    admission().observe({Of::connect, Work::contact, {}, PeerKey{1}, 1ms}, at);
    admission().observe_dial(PeerKey{1}, 1s, 1ms, at);
    for (std::uint64_t late = 1; late <= 3; ++late)
      admission().observe(
          {Of::connect, Work::contact, {PeerKey{late}, PeerKey{late}}, PeerKey{1}, 120ms}, at);
    admission().ask(only_place, Work::contact, {}, at);
    ASSERT_EQ(only_place.state(), protocol::Applicant::State::placed);
  }
  void TearDown() override {
    for (const auto& endpoint : endpoints) endpoint->close();
    make_room();
  }

  protocol::Admission& admission() { return core->context->admission; }
  void make_room() { admission().leave(only_place, clock_now()); }
  /// By a new endpoint, which is then held.
  Outbound& add(const PeerProcess& to, std::uint64_t tag) {
    Outbound& endpoint = *endpoints.emplace_back(
        Outbound::open(core->context, node::PeerLanes(to.address()), completions));
    must(endpoint.submit(node::Command::Kind::request, true, 1, [&](std::size_t) {
      return protocol::Request{.opcode = protocol::wire::Opcode::atomic,
                               .tagged = true,
                               .tag = tag,
                               .at = to.at(0),
                               .length = 8,
                               .operand = 1};
    }));
    await("a hold", [&] { return endpoint.describe().held == Held::by_own_node; });
    return endpoint;
  }
  Completion next() {
    Completion completion;
    await("an outcome", [&] { return completions->poll({&completion, 1}) == 1; });
    return completion;
  }

  PeerProcess peer;
  const std::shared_ptr<node::NodeCore> core = must(node::NodeCore::start({}));
  const std::shared_ptr<node::Completions> completions =
      std::make_shared<node::Completions>(nullptr);
  Claim only_place;
  std::vector<std::shared_ptr<Outbound>> endpoints;
};

TEST_F(ANodeWithAFullWindow, FailsNoLivePeerHoweverLongItsWorkIsHeld) {
  const Outbound& first = add(peer, 0);
  for (int count = 1; count < 50; ++count) add(peer, 0);
  await("a long hold", [&] { return first.describe().held_for > 2500ms; });
  EXPECT_EQ(peer.counter(0), 0U);
  make_room();
  for (int count = 0; count < 50; ++count) EXPECT_EQ(next().code, Errc::ok);
  EXPECT_EQ(peer.counter(0), 50U);
}

TEST_F(ANodeWithAFullWindow, ServesALivePeerAheadOfADeadOnesQueueAndThenFailsAllOfThat) {
  constexpr int kQueued = 200;
  PeerProcess dead;
  dead.stop();
  for (int count = 0; count < kQueued; ++count) add(dead, 1);
  add(peer, 2);
  make_room();
  const Completion first = next();
  EXPECT_EQ(first.tag, 2U);
  EXPECT_EQ(first.code, Errc::ok);
  // Had each to wait for its own turn, and its own timeout, most would have dialled.
  for (int count = 0; count < kQueued; ++count) EXPECT_EQ(next().code, Errc::peer_failed);
  EXPECT_LT(std::ranges::count_if(endpoints,
                                  [](const auto& each) {
                                    return std::ranges::any_of(each->describe().lanes,
                                                               &LaneSnapshot::generation);
                                  }),
            kQueued / 2);
}

TEST_F(ANodeWithAFullWindow, CancelsHeldWorkThatIsReset) {
  Outbound& endpoint = add(peer, 1);
  must(endpoint.submit(node::Command::Kind::reset, true, 1,
                       [](std::size_t) { return protocol::Request{.tagged = true, .tag = 2}; }));
  EXPECT_EQ(next().code, Errc::cancelled);
  make_room();
  EXPECT_EQ(next().code, Errc::ok);
  EXPECT_EQ(peer.counter(0), 0U);
}

TEST_F(ANodeWithAFullWindow, ClosesAHeldEndpointAtOnce) {
  add(peer, 1).close();
  EXPECT_EQ(next().code, Errc::cancelled);
  EXPECT_FALSE(admission().is_full(Work::contact));
}

}  // namespace
}  // namespace stile::test
