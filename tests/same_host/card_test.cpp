// The driver, with a mover that reads by itself, stalls, and is slow to close or never does.
#include "same_host/card.hpp"

#include <future>

#include "node/node_core.hpp"
#include "same_host/with_movers.hpp"

namespace stile::test {
namespace {

using Stage = Card::Stage;

Node start_with(Card& card) {
  Node node = must(Node::start(one_lane()));
  node::NodeCore::of(node).context->movers.add(card.kind());
  return node;
}

struct WithCards : testing::Test {
  WithCards() { join_movers(origin, endpoint, at(kPieceBytes)); }
  ~WithCards() override {
    origins_card.close_to(Stage::closed);
    targets_card.close_to(Stage::closed);
  }

  [[nodiscard]] RemoteAddress at(std::uint64_t offset) const { return region.handle().at(offset); }
  [[nodiscard]] Errc next() const { return next_completion(origin.completions()).code; }
  [[nodiscard]] Errc reset() {
    must(endpoint.reset(Tag{9}));
    return next();
  }
  /// One that meets a new connection goes as bytes, and is issued again.
  template <typename Issue>
  void hold(Card& card, const Issue& issue) {
    card.hold(true);
    for (std::uint64_t seed = 3; !card.has_held_a_read(); ++seed) {
      fill_pattern(buffer, seed);
      const std::uint64_t operations = counters_of(origin).operations;
      must(issue());
      await("it is held, or completes",
            [&] { return card.has_held_a_read() || counters_of(origin).operations > operations; });
      if (!card.has_held_a_read()) std::ignore = next();
    }
  }
  void hold_a_put() {
    hold(targets_card, [&] { return endpoint.put(buffer, at(0), Tag{1}); });
  }
  void hold_a_get(RemoteAddress from) {
    hold(origins_card, [&] { return endpoint.get(buffer, from, Tag{1}); });
  }
  [[nodiscard]] bool agree() const { return same(ConstBytes(memory).first(kPieceBytes), buffer); }

  Card origins_card;
  Card targets_card;
  std::vector<std::byte> memory = pattern(2 * kPieceBytes, 1);
  std::vector<std::byte> buffer = pattern(kPieceBytes, 2);
  Node target = start_with(targets_card);
  Node origin = start_with(origins_card);
  Region region = must(target.register_region(memory));
  Endpoint endpoint = origin.connect(target.address());
};

TEST_F(WithCards, APutCompletesWhenItsReadDoes) {
  hold_a_put();
  targets_card.hold(false);
  EXPECT_EQ(next(), Errc::ok);
  EXPECT_TRUE(agree());
}

TEST_F(WithCards, APutWhoseReadNeverEndsIsSentAsBytes) {
  hold_a_put();
  EXPECT_EQ(next(), Errc::ok);
  EXPECT_TRUE(agree());
}

TEST_F(WithCards, SoIsAGet) {
  hold_a_get(at(0));
  EXPECT_EQ(next(), Errc::ok);
  EXPECT_TRUE(agree());
}

TEST_F(WithCards, ADuplicateWaitsUntilTheCardHasClosed) {
  targets_card.close_to(Stage::closing);
  hold_a_put();
  await("the card is asked to close", [&] { return targets_card.has_been_asked_to_close(); });
  await("the put is sent again", [&] { return counters_of(origin).reissued_bytes > 0; });
  EXPECT_FALSE(origin.completions().wait(50ms));
  EXPECT_FALSE(agree());
  targets_card.close_to(Stage::closed);
  EXPECT_EQ(next(), Errc::ok);
  EXPECT_TRUE(agree());
}

TEST_F(WithCards, ARevocationWaitsUntilTheCardHasClosed) {
  targets_card.close_to(Stage::closing);
  hold_a_put();
  std::future<Status> revoked = std::async(std::launch::async, [&] { return region.revoke(); });
  await("the card is asked to close", [&] { return targets_card.has_been_asked_to_close(); });
  EXPECT_EQ(revoked.wait_for(50ms), std::future_status::timeout);
  targets_card.close_to(Stage::closed);
  EXPECT_TRUE(revoked.get());
}

TEST_F(WithCards, AGrantIsNotFreeWhileItIsLentAndThenIsWithoutTheOrigin) {
  const ByteRange range{0, kPieceBytes};
  Grant grant = must(region.grant({&range, 1}));
  targets_card.close_to(Stage::closing);
  origins_card.close_to(Stage::closing);
  hold_a_get(grant.handle().at(0));
  await("the card is asked to close", [&] {
    EXPECT_FALSE(grant.try_revoke());
    return targets_card.has_been_asked_to_close();
  });
  EXPECT_FALSE(grant.try_revoke());
  targets_card.close_to(Stage::closed);
  await("the grant is free", [&] { return grant.try_revoke(); });
}

// The handler has the session, so the connection cannot take the turn in which it would close it.
TEST_F(WithCards, AHandlerRevokesALoanWhoseMoverHasBegunToCloseByItself) {
  const ByteRange range{0, kPieceBytes};
  Grant grant = must(region.grant({&range, 1}));
  Doer revoker([&] {
    targets_card.begin_to_close(true);
    const Errc code = code_of(grant.revoke());
    targets_card.begin_to_close(false);
    return code;
  });
  const Serving serving = must(target.serve(Service::first_free, revoker));
  hold_a_get(grant.handle().at(0));
  must(endpoint.call({.service = Service::first_free, .in_order = false}, Tag{2}));
  std::ignore = next();
  std::ignore = next();
  EXPECT_TRUE(grant.try_revoke());
}

TEST_F(WithCards, ACancelledPutKeepsItsBufferUntilTheCardHasClosed) {
  origins_card.close_to(Stage::closing);
  targets_card.close_to(Stage::closing);
  hold_a_put();
  must(endpoint.reset(Tag{2}));
  await("the card is asked to close", [&] { return origins_card.has_been_asked_to_close(); });
  EXPECT_FALSE(origin.completions().wait(50ms));
  origins_card.close_to(Stage::closed);
  EXPECT_EQ(next(), Errc::cancelled);
}

TEST_F(WithCards, ATargetsCardThatHangsFailsThePutEveryResetAndTheRevocation) {
  targets_card.close_to(Stage::stuck);
  hold_a_put();
  EXPECT_EQ(next(), Errc::device_failed);
  EXPECT_EQ(reset(), Errc::device_failed);
  EXPECT_EQ(code_of(region.revoke()), Errc::device_failed);
  targets_card.close_to(Stage::closed);
  EXPECT_TRUE(region.revoke());
  await("a reset succeeds", [&] { return reset() == Errc::ok; });
}

TEST_F(WithCards, AnOriginsCardThatHangsFailsTheGetAndEveryReset) {
  origins_card.close_to(Stage::stuck);
  hold_a_get(at(0));
  EXPECT_EQ(next(), Errc::device_failed);
  EXPECT_EQ(reset(), Errc::device_failed);
  origins_card.close_to(Stage::closed);
  await("a reset succeeds", [&] { return reset() == Errc::ok; });
}

TEST_F(WithCards, AndAPutThatWasCancelledSaysThatItsBufferMayStillBeRead) {
  origins_card.close_to(Stage::closing);
  targets_card.close_to(Stage::closing);
  hold_a_put();
  must(endpoint.reset(Tag{2}));
  await("the card is asked to close", [&] { return origins_card.has_been_asked_to_close(); });
  origins_card.close_to(Stage::stuck);
  EXPECT_EQ(next(), Errc::device_failed);
}

TEST(MoversOfTwoKinds, LeaveThePayloadOnTheLane) {
  Card card;
  std::vector<std::byte> memory(kPieceBytes);
  Node target = must(Node::start(one_lane()));
  Node origin = start_with(card);
  const Region region = must(target.register_region(memory));
  Endpoint endpoint = origin.connect(target.address());
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    const std::vector<std::byte> piece = pattern(kPieceBytes, seed);
    ASSERT_EQ(put_and_wait(origin, endpoint, piece, region.handle().at(0)), Errc::ok);
    ASSERT_TRUE(same(memory, piece));
  }
  EXPECT_EQ(counters_of(origin).referenced_bytes, 0U);
  EXPECT_EQ(counters_of(target).connections_refused, 0U);
}

}  // namespace
}  // namespace stile::test
