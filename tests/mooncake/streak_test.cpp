// In a streak of short transfers, each goes by the keys of the last, and asks no question.
//
// A streak ends after a tenth of a second, which a busy machine can take anywhere. So each scene is
// played until it has met a streak, and must be right every time.
#include "rank.hpp"

namespace stile::mooncake {
namespace {

using namespace std::chrono_literals;

class MooncakeStreak : public testing::Test {
 protected:
  /// Leaves the sender in a streak, unless it is held up now.
  void warm_up() {
    for (const Instant give_up_at = after(kPatience); steady_now() < give_up_at;) {
      const unsigned before = questions;
      ASSERT_EQ(sender.write(receiver, kPages - 1), Errc::ok);
      if (questions == before) return;
    }
    FAIL() << "every write has asked a question";
  }

  /// Whether the peer has refused anything that `scene` sent, so that it was sent on a guess.
  template <typename Scene>
  bool is_refused_in(const Scene& scene) {
    warm_up();
    const auto before = sender.node->snapshot().transfers.failed;
    scene();
    return sender.node->snapshot().transfers.failed > before;
  }

  template <typename Scene>
  void play_until_a_guess_is_refused(const Scene& scene) {
    for (const Instant give_up_at = after(kPatience); !is_refused_in(scene) && !HasFailure();)
      ASSERT_LT(steady_now(), give_up_at);
  }

  std::atomic<unsigned> questions{0};
  Rank receiver;
  Rank sender{Directory::open("P2PHANDSHAKE", {}).value(),
              {.before_question = [this] { ++questions; }}};
};

TEST_F(MooncakeStreak, AWrongGuessStillReachesARegistrationFromBeforeTheCallAndNotifiesOnce) {
  std::size_t turns = 0;
  play_until_a_guess_is_refused([&] {
    receiver.shut();
    receiver.open();
    const auto turn = static_cast<char>(++turns % 100);
    sender.fill(0, turn);
    const std::shared_ptr<Call> call = sender.begin(receiver, 0);
    call->set_notification("done");
    EXPECT_TRUE(sender.engine.carry(call));
    EXPECT_TRUE(receiver.has(0, turn));
    EXPECT_EQ(receiver.node->notifications().size(), turns);
  });
}

TEST_F(MooncakeStreak, SoDoesOneThatWasSubmittedThoughNobodyAsks) {
  std::size_t turns = 0;
  play_until_a_guess_is_refused([&] {
    receiver.shut();
    receiver.open();
    const auto turn = static_cast<char>(++turns % 100);
    sender.fill(0, turn);
    const SharedRequest request = sender.submit(receiver, 0, kPatience);
    for (const Instant give_up_at = after(kPatience); request->is_running();) {
      ASSERT_LT(steady_now(), give_up_at);
      std::this_thread::sleep_for(1ms);
    }
    EXPECT_FALSE(request->error());
    EXPECT_TRUE(receiver.has(0, turn));
  });
}

TEST_F(MooncakeStreak, AGuessThatIsAbandonedHasEndedOnlyOnceItLeavesItsBufferAlone) {
  receiver.fill(0, 'x');
  warm_up();
  ASSERT_TRUE(sender.node->inject({.direction = FaultDirection::received}));
  const std::shared_ptr<Call> call = sender.begin(receiver, 0, false);
  const SharedRequest request = call->request();
  ASSERT_TRUE(
      sender.engine.prepare(*call, 0s).and_then([&] { return sender.engine.submit(call); }));
  request->abandon();
  ASSERT_TRUE(request->wait(kPatience));
  EXPECT_TRUE(request->error());
  sender.node->clear_faults();
  EXPECT_TRUE(sender.engine.carry(sender.begin(receiver, 1, false)));
  EXPECT_TRUE(sender.has(0, 0));
}

TEST_F(MooncakeStreak, AWrongGuessNeverReachesARegistrationFromAfterTheCall) {
  sender.fill(0, 'x');
  play_until_a_guess_is_refused([&] {
    const Instant began_at = steady_now();
    EXPECT_TRUE(sender.engine.probe(receiver.name));  // It bounds the doubt about the clocks.
    const std::shared_ptr<Call> held_up = sender.begin(receiver, 0);
    std::this_thread::sleep_for(steady_now() - began_at + 20ms);
    receiver.shut();
    receiver.open();
    EXPECT_EQ(code_of(sender.engine.carry(held_up)), Errc::not_found);
    EXPECT_TRUE(receiver.has(0, 0));
  });
}

TEST_F(MooncakeStreak, NorByACopyOfTheTableThatAnotherCallHasReadSince) {
  sender.fill(0, 'x');
  warm_up();
  const std::shared_ptr<Call> held_up = sender.begin(receiver, 0);
  std::this_thread::sleep_for(600ms);  // Beyond all doubt about the clocks.
  receiver.shut();
  receiver.open();
  warm_up();
  EXPECT_EQ(code_of(sender.engine.carry(held_up)), Errc::not_found);
  EXPECT_TRUE(receiver.has(0, 0));
}

TEST_F(MooncakeStreak, ABatchWithOneBufferThatHasGoneWritesNothing) {
  const std::uint64_t gone = receiver.engine.allocate(1).value();
  sender.fill(0, 'x');
  warm_up();
  EXPECT_TRUE(receiver.engine.free(gone).value());
  const std::shared_ptr<Call> call = sender.engine.begin(receiver.name, true).value();
  call->set_spans({{sender.base, sender.base}, {receiver.base, gone}, {kPageBytes, 1}});
  EXPECT_EQ(code_of(sender.engine.carry(call)), Errc::not_found);
  EXPECT_TRUE(receiver.has(0, 0));
}

}  // namespace
}  // namespace stile::mooncake
