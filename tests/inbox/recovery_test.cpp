// What fails an outbox's blocks, and what must not.
#include "handoff/inbox/block_sender.hpp"
#include "inbox/boxes.hpp"
#include "support/forked_child.hpp"

namespace stile::test {
namespace {

using handoff::OutgoingBlock;

/// The test gives every completion, and moves the clock.
struct AScriptedOutbox : testing::Test, handoff::InboxEndpoint {
  ~AScriptedOutbox() override { sender.close(); }

  Status put_then_call(std::span<const Put> /*puts*/, const Call& call) override {
    if (is_stuck) return fail(Errc::peer_failed);
    issued.push_back(call.result);
    return {};
  }
  Status reset() override {
    issued.push_back(nullptr);
    return {};
  }
  [[nodiscard]] std::uint64_t peer_incarnation() const override { return 1; }
  [[nodiscard]] std::optional<Error> error() const override { return std::nullopt; }
  [[nodiscard]] node::FailureReport failure_report() const override { return found; }
  void set_patience(Duration silence) override { patience = silence; }
  void start_afresh() override {}

  std::shared_ptr<OutgoingBlock> send() {
    auto parcel = std::make_shared<OutgoingBlock>();
    parcels.add(parcel);
    sender.feed(now);
    return parcel;
  }
  /// Of all that has been issued.
  void complete(const Completion& completion, Duration later = {}) {
    now += later;
    for (; !issued.empty(); issued.pop_front()) sender.handle_completion(completion, now);
    sender.feed(now);
  }

  std::deque<CallResult*> issued;
  bool is_stuck = false;
  Duration patience{};
  node::FailureReport found;
  Instant now{1h};
  node::Tally::Work tally;
  handoff::OutgoingBlocks parcels{tally, nullptr};
  handoff::BlockSender sender{*this, parcels, must(Address::parse("127.0.0.1:1")), 5s};
};

TEST_F(AScriptedOutbox, FailsOnlyTheBlocksThatAreOlderThanItsQuestion) {
  const auto older = send();
  const auto later = send();
  complete({.value = static_cast<std::uint64_t>(Errc::not_found)});
  EXPECT_EQ(older->error.value_or(Error(Errc::ok)).code(), Errc::not_found);
  EXPECT_FALSE(later->done);
  complete({.value = static_cast<std::uint64_t>(Errc::not_found)});
  EXPECT_EQ(later->error.value_or(Error(Errc::ok)).code(), Errc::not_found);
}

TEST_F(AScriptedOutbox, CountsAStallForAsLongAsItLasted) {
  const auto block = send();
  found.has_stalled = true;
  complete({.code = Errc::peer_failed}, 30s);
  EXPECT_TRUE(block->done);
}

TEST_F(AScriptedOutbox, CountsTheSilenceThoughASendMeetsTheFailureBeforeItsCompletion) {
  const auto block = send();
  *issued.front() =
      CallResult::of(handoff::InboxAnswer{.block_bytes = 8, .keys = {RegionKey{9}, RegionKey{10}}});
  complete({});
  now += 30s;
  is_stuck = found.has_stalled = true;
  send();
  complete({.code = Errc::peer_failed});
  EXPECT_TRUE(block->done);
}

TEST_F(AScriptedOutbox, DoesNotSayThatAPeerWhichForgotItHasBeenReplaced) {
  const auto block = send();
  found.is_forgotten = true;
  complete({.code = Errc::peer_restarted});
  while (!block->done) sender.feed(now = sender.due_at());
  EXPECT_EQ(block->error.value_or(Error(Errc::ok)).code(), Errc::peer_failed);
}

TEST_F(AScriptedOutbox, AddsUpOutagesOnlyWhileNoPieceLands) {
  const auto block = send();
  const auto ride_out = [&] {
    complete({.code = Errc::peer_failed}, 2s);
    for (const Instant end = now + 1s; now < end && !block->done;)
      sender.feed(now = sender.due_at());
    if (block->done) return;
    complete({});  // The reset.
    for (CallResult* each : issued) {
      const auto key = static_cast<RegionKey>(each == issued.front() ? 9 : 0);
      *each = CallResult::of(handoff::InboxAnswer{.block_bytes = 8, .keys = {key}});
    }
    complete({});
    ASSERT_EQ(sender.state(), TransferState::moving);
  };
  for (int outage = 0; outage < 4; ++outage) {
    ++found.advances;
    ride_out();
    ASSERT_FALSE(block->done);
  }
  ride_out();
  EXPECT_TRUE(block->done);
}

TEST_F(AScriptedOutbox, CountsTheTimeForWhichItsResetWaitsForALivingPeerOnlyIfThatThenFails) {
  const auto block = send();
  complete({.code = Errc::peer_failed}, 2s);
  for (const Instant end = now + 10s; now < end && !block->done;) {
    found.silence = now.time_since_epoch() % 1s;  // It gives a sign every second.
    sender.feed(now = sender.due_at());
  }
  ASSERT_FALSE(block->done);
  found.silence.reset();
  complete({.code = Errc::peer_failed});
  EXPECT_EQ(block->error.value_or(Error(Errc::ok)).code(), Errc::peer_failed);
}

TEST_F(AScriptedOutbox, CountsWhatTheWatchCallsSilenceThoughItsResetIsHeld) {
  const auto block = send();
  complete({.code = Errc::peer_failed}, 2s);
  found.is_held = true;
  const Instant failed_at = now;
  while (!block->done && now < failed_at + 10s) {
    now = sender.due_at();
    found.silence = now - failed_at;
    sender.feed(now);
  }
  EXPECT_EQ(now - failed_at, 3s);
}

TEST_F(AScriptedOutbox, HasItsPeerCalledAsItsDeadlineEnds) {
  const auto block = send();
  complete({.code = Errc::peer_failed}, 2s);
  for (const Instant failed_at = now; now < failed_at + 2900ms;) {
    now = sender.due_at();
    found.silence = now - failed_at;
    sender.feed(now);
    ASSERT_EQ(patience, 3s);
  }
}

using ATypedOutbox = Boxes;

TEST_F(ATypedOutbox, ReachesASuccessorThatKeptOnlyItsFirstPort) {
  std::optional<Node> peer = must(Node::start(config_for(private_lanes(4))));
  Inbox inbox = must(Inbox::open(*peer, {.slots = 4, .block_bytes = kPieceBytes}));
  Outbox outbox = must(Outbox::open(sender, Address{peer->address().lanes}, {.deadline = 20s}));
  ASSERT_EQ(outcome_of(send(outbox, 0)), Errc::ok);
  Address lanes = peer->address();
  for (std::size_t at = 1; at < lanes.lanes.size(); ++at) lanes.lanes[at].socket.port = 0;
  peer.reset();
  peer = must(Node::start(config_for(lanes)));
  inbox = must(Inbox::open(*peer, {.slots = 4, .block_bytes = kPieceBytes}));
  EXPECT_EQ(outcome_of(send(outbox, 1)), Errc::peer_restarted);
  ASSERT_EQ(outcome_of(send(outbox, 2)), Errc::ok);
  EXPECT_EQ(next(inbox).id(), 2);
}

using AForkedChild = Boxes;

TEST_F(AForkedChild, CannotOpenAnOutboxOnItsParentsNode) {
  ForkedChild child(
      [&] { EXPECT_EQ(code_of(Outbox::open(sender, receiver.address())), Errc::closed); });
  EXPECT_TRUE(child.succeeds());
}

}  // namespace
}  // namespace stile::test
