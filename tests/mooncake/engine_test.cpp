// What Python's tests of the Mooncake engine cannot reach, and its threads under TSan.
#include <latch>
#include <semaphore>

#include "rank.hpp"

namespace stile::mooncake {
namespace {

using namespace std::chrono_literals;

class MooncakeEngine : public testing::Test {
 protected:
  Rank receiver;
  Rank sender;
};

Errc outcome_of(const SharedRequest& request) {
  EXPECT_TRUE(request->wait(kPatience));
  return code_of(request->outcome().value_or(fail(Errc::try_again)));
}

TEST_F(MooncakeEngine, ThreadsWriteAndReadBackFromFirstContactWhileLanesDie) {
  constexpr std::uint64_t kThreads = 6;
  std::vector<std::jthread> threads;
  for (std::uint64_t page = 0; page < kThreads; ++page) {
    threads.emplace_back([this, page] {
      for (char turn = 1; turn < 40; ++turn) {
        sender.fill(page, turn);
        ASSERT_EQ(turn % 2 == 0 ? sender.write(receiver, page)
                                : outcome_of(sender.submit(receiver, page, 0s)),
                  Errc::ok);
        sender.fill(page, 0);
        ASSERT_TRUE(sender.engine.carry(sender.begin(receiver, page, false)));
        ASSERT_TRUE(sender.has(page, turn));
        if (page != 0) continue;
        ASSERT_TRUE(sender.node->inject(
            {.action = FaultAction::kill, .lane = 1 + turn % 2, .duration = 0us}));
      }
    });
  }
}

class MooncakeDrain : public MooncakeEngine, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(AtTheSender, MooncakeDrain, testing::Bool());

TEST_P(MooncakeDrain, WaitsForACallThatHasYetToLearnItsKeysAndRefusesLaterOnes) {
  Node& node = GetParam() ? *sender.node : *receiver.node;
  ASSERT_EQ(sender.write(receiver, 0), Errc::ok);
  sender.fill(1, 'x');
  const std::shared_ptr<Call> earlier = sender.begin(receiver, 1);
  for (Status drained; drained || drained.error().message().ends_with("has not answered");)
    ASSERT_FALSE(drained = node.drain(500ms));
  EXPECT_EQ(code_of(sender.engine.submit(sender.begin(receiver, 2))),
            GetParam() ? Errc::closed : Errc::peer_restarted);
  ASSERT_TRUE(sender.engine.prepare(*earlier, 0s));
  ASSERT_TRUE(sender.engine.submit(earlier));
  ASSERT_TRUE(node.drain(kPatience));
  EXPECT_EQ(code_of(earlier->request()->outcome().value_or(fail(Errc::try_again))), Errc::ok);
  EXPECT_TRUE(receiver.has(1, 'x'));
}

TEST_F(MooncakeEngine, ACallThatHasFailedHoldsUpNoDrainThoughItIsKept) {
  const auto carried = sender.begin(receiver, 2 * kPages);
  const auto prepared = sender.begin(receiver, 2 * kPages);
  const auto submitted = sender.begin(receiver, 0);
  EXPECT_FALSE(sender.engine.carry(carried));
  EXPECT_FALSE(sender.engine.prepare(*prepared, Duration::max()));
  EXPECT_TRUE(sender.engine.prepare(*submitted, Duration::max()));
  sender.shut();
  EXPECT_FALSE(sender.engine.submit(submitted));
  EXPECT_TRUE(sender.node->drain(kPatience));
}

TEST_F(MooncakeEngine, ACallIsRefusedForADrainedPeerThatHasGoneSilent) {
  ASSERT_EQ(sender.write(receiver, 0), Errc::ok);
  ASSERT_TRUE(receiver.node->drain(kPatience));
  ASSERT_TRUE(receiver.node->inject({.action = FaultAction::kill}));
  EXPECT_EQ(sender.write(receiver, 1), Errc::peer_restarted);
  EXPECT_EQ(code_of(sender.engine.prepare(*sender.begin(receiver, 2), Duration::max())),
            Errc::peer_restarted);
}

TEST_F(MooncakeEngine, AWriteKeepsToTheRegistrationThatThereWasAtItsCall) {
  ASSERT_EQ(sender.write(receiver, 0), Errc::ok);
  sender.fill(1, 'x');
  const std::shared_ptr<Call> held_up = sender.begin(receiver, 1);
  std::this_thread::sleep_for(600ms);  // Beyond all doubt about the clocks.
  receiver.shut();
  receiver.open();
  EXPECT_EQ(code_of(sender.engine.carry(held_up)), Errc::not_found);
  EXPECT_TRUE(receiver.has(1, 0));
  EXPECT_EQ(sender.write(receiver, 1), Errc::ok);
  EXPECT_TRUE(receiver.has(1, 'x'));
}

TEST_F(MooncakeEngine, AndSoDoesAReadAtItsOwnEnd) {
  receiver.fill(0, 'x');
  const std::shared_ptr<Call> held_up = sender.begin(receiver, 0, false);
  sender.shut();
  sender.open();
  EXPECT_EQ(code_of(sender.engine.carry(held_up)), Errc::invalid_argument);
  EXPECT_TRUE(sender.has(0, 0));
}

TEST_F(MooncakeEngine, AWriteTakesARegistrationThatItsSenderHasNotHeardOf) {
  for (char turn = 1; turn < 20; ++turn) {
    sender.fill(0, turn);
    ASSERT_EQ(sender.write(receiver, 0), Errc::ok);
    ASSERT_TRUE(receiver.has(0, turn));
    receiver.shut();
    receiver.open();
  }
}

TEST_F(MooncakeEngine, TransfersToASilentPeerGoOnUnaskedAndUnregisteringWaitsForThem) {
  receiver.fall_silent();
  std::ranges::fill(sender.pool, 'x');
  std::vector<SharedRequest> requests;
  for (std::uint64_t page = 0; page < kPages; ++page)
    requests.push_back(sender.submit(receiver, page, 1ms));
  EXPECT_TRUE(std::ranges::all_of(requests, &Request::is_pending));
  const auto thaw = [&] {
    receiver.node->clear_faults();
    return false;
  };
  EXPECT_FALSE(sender.engine.unregister_memory({sender.base}, thaw).value());
  for (const SharedRequest& each : requests) EXPECT_TRUE(each->outcome() && !each->error());
  EXPECT_EQ(receiver.pool, sender.pool);
}

TEST_F(MooncakeEngine, AnInterruptEndsACallAndTheTransfersThatItWaitsFor) {
  receiver.fall_silent();
  sender.fill(0, 'x');
  const auto at_once = [] { return true; };
  EXPECT_EQ(code_of(sender.engine.carry(sender.begin(receiver, 0), at_once)), Errc::cancelled);
  EXPECT_EQ(code_of(sender.engine.probe(receiver.name, at_once)), Errc::cancelled);
  const SharedRequest deferred = sender.submit(receiver, 0, 0s);
  EXPECT_EQ(code_of(sender.engine.unregister_memory({sender.base}, at_once)), Errc::cancelled);
  EXPECT_EQ(outcome_of(deferred), Errc::cancelled);
  receiver.node->clear_faults();
  EXPECT_TRUE(sender.engine.probe(receiver.name));
  EXPECT_TRUE(receiver.has(0, 0));
}

TEST_F(MooncakeEngine, ClosingEndsEveryThreadsCallAndLetsGoOfTheNode) {
  constexpr std::uint64_t kThreads = 4;
  std::latch busy(kThreads);
  std::vector<std::jthread> threads;
  for (std::uint64_t page = 0; page < kThreads; ++page) {
    threads.emplace_back([&, page] {
      EXPECT_EQ(sender.write(receiver, page), Errc::ok);
      busy.count_down();
      while (const auto call = sender.engine.begin(receiver.name, false)) {
        (*call)->set_spans({{sender.base + page}, {receiver.base + kPageBytes * kThreads}, {1}});
        std::ignore = page == 0 ? code_of(sender.engine.probe(receiver.name))
                                : code_of(sender.engine.carry(*call));
      }
    });
  }
  busy.wait();
  const std::weak_ptr<Node> node = std::exchange(sender.node, nullptr);
  const std::jthread other([&] { sender.engine.close(); });
  sender.engine.close();
  EXPECT_TRUE(node.expired());
  EXPECT_EQ(code_of(sender.engine.allocate(1)), Errc::closed);
}

TEST_F(MooncakeEngine, CallsAndRequestsMayOutliveIt) {
  receiver.fall_silent();
  auto brief = std::make_unique<Rank>();
  const std::shared_ptr<Call> half_made = brief->begin(receiver, 0);
  ASSERT_TRUE(brief->engine.prepare(*half_made, 0s));
  const SharedRequest deferred = brief->submit(receiver, 0, 0s);
  brief.reset();
  EXPECT_EQ(outcome_of(deferred), Errc::cancelled);
}

TEST_F(MooncakeEngine, ManagedMemoryIsRegisteredUntilItIsFreed) {
  const std::uint64_t address = sender.engine.allocate(10).value();
  const auto fill = [](std::span<std::byte> bytes) { std::ranges::fill(bytes, std::byte{1}); };
  EXPECT_TRUE(sender.engine.access(address, 10, fill));
  EXPECT_FALSE(sender.engine.access(address, 11, fill));
  EXPECT_FALSE(sender.engine.free(sender.base).value());
  EXPECT_TRUE(sender.engine.free(address).value());
  EXPECT_FALSE(sender.engine.access(address, 1, fill));
}

/// Gives every name the same entry, each time that the test lets it.
class FixedDirectory final : public Directory {
 public:
  explicit FixedDirectory(const Rank& holder)
      : Directory({.has_server = true}),
        claimant(holder.node->incarnation()),
        address_(holder.node->address()) {}

  Result<Entry> find(Node& /*node*/, const std::string& /*name*/,
                     const std::stop_token& /*stop*/) override {
    asked.release();
    may_answer.acquire();
    return Entry{address_, claimant};
  }

  std::atomic<std::uint64_t> claimant;
  std::counting_semaphore<> asked{0};
  std::counting_semaphore<> may_answer{0};

 private:
  Address address_;
};

TEST_F(MooncakeEngine, ARestartDuringASearchFailsItAndNotEveryLaterCall) {
  auto owned = std::make_unique<FixedDirectory>(receiver);
  FixedDirectory& directory = *owned;
  directory.may_answer.release(100);
  Rank asker(std::move(owned));
  directory.claimant ^= 1;  // The entry is of the process before the one that has the ports.
  EXPECT_EQ(code_of(asker.engine.probe("any")), Errc::peer_restarted);
  directory.claimant ^= 1;
  EXPECT_EQ(asker.engine.probe("any").value(), receiver.base);
  receiver.name = "any";
  EXPECT_EQ(asker.write(receiver, 0), Errc::ok);
}

TEST_F(MooncakeEngine, ASearchThatWaitsForTheOneBeforeItBeginsWhenThatEnds) {
  FixedDirectory directory(receiver);
  Searches searches(*sender.node, directory, {}, 2 * kPatience);
  const auto first = std::make_shared<Search>("any");
  const auto second = std::make_shared<Search>("any");
  searches.start(first, nullptr);
  directory.asked.acquire();
  searches.start(second, first);
  second->pause(100ms).sleep(kPatience);
  EXPECT_FALSE(first->can_be_shared());
  EXPECT_TRUE(second->can_be_shared());
  directory.may_answer.release(2);
  second->pause(kPatience).sleep(kPatience);
  ASSERT_TRUE(second->is_finished());
  EXPECT_TRUE(second->result());
}

}  // namespace
}  // namespace stile::mooncake
