// An origin's machine falls silent for good, and no hang-up reaches the target.
#include <thread>

#include "support/pair.hpp"
#include "two_machines.hpp"

namespace stile::test {
namespace {

using namespace std::chrono_literals;

class VanishedOrigin : public TwoMachines {
 protected:
  void SetUp() override {
    TwoMachines::SetUp();
    if (IsSkipped()) return;
    wire_rails(*a, 2);
    wire_rails(*b, 2);
    sender = a->inside([] { return must(Node::start(config_of("10.0.0.1:0,10.0.1.1:0"))); });
    receiver = b->inside([] { return must(Node::start(config_of("10.0.0.2:0,10.0.1.2:0"))); });
    region = must(receiver->register_region(memory));
    peer = sender->connect(receiver->address());
    await("both lanes are up", [&] {
      must(peer->put(block, at(kSlot), Tag{}));
      EXPECT_EQ(next_completion(sender->completions()).code, Errc::ok);
      return session().connections >= 2;
    });
  }

  [[nodiscard]] RemoteAddress at(std::size_t offset) const { return region->handle().at(offset); }
  [[nodiscard]] OriginSnapshot session() const { return receiver->snapshot().origins.at(0); }

  void vanish() const {
    for (const unsigned number : {0, 1}) network->break_switch(number);
  }
  /// Left to TCP, that takes five minutes or more.
  void await_release() const {
    await("the target lets go", [&] { return session().connections == 0; });
  }
  /// The last results are confirmed only by the next request.
  void leave_results() {
    await("a burst has left its results", [&] {
      must(sender->inject({.action = FaultAction::stall,
                           .duration = 100ms,
                           .direction = FaultDirection::received}));
      for (int count = 0; count < 2000; ++count) must(peer->fetch_add(at(kCounter), 1, Tag{}));
      for (int count = 0; count < 2000; ++count)
        EXPECT_EQ(next_completion(sender->completions()).code, Errc::ok);
      return session().kept_results >= 1000;
    });
  }

  std::vector<std::byte> memory = std::vector<std::byte>(kSlot + 8 * kMiB);
  std::vector<std::byte> block = pattern(8 * kMiB, 1);
  std::optional<Node> receiver;
  std::optional<Region> region;
  std::optional<Node> sender;
  std::optional<Endpoint> peer;
};

TEST_F(VanishedOrigin, IsLetGoInTheMiddleOfAPut) {
  must(sender->inject(stall_in_mid_piece(FaultDirection::sent)));
  const std::uint64_t before = receiver->snapshot().lanes.at(0).received_bytes;
  must(peer->put(block, at(kSlot)));
  await("a piece has begun",
        [&] { return receiver->snapshot().lanes.at(0).received_bytes > before + 4096; });
  vanish();
  await_release();
}

TEST_F(VanishedOrigin, IsLetGoWithRepliesOnTheirWay) {
  must(sender->inject(kStallReplies));
  const std::uint64_t before = b->sent_bytes("eth0") + b->sent_bytes("eth1");
  must(peer->get(block, at(kSlot)));
  await("replies have begun",
        [&] { return b->sent_bytes("eth0") + b->sent_bytes("eth1") > before + 32 * kKiB; });
  vanish();
  await_release();
}

TEST_F(VanishedOrigin, IsLetGoWithResultsKeptAndGoesOnIfItWasOnlyCutOff) {
  leave_results();
  vanish();
  await_release();
  for (const unsigned number : {0, 1}) network->mend_switch(number);
  for (const Machine* machine : {&*a, &*b}) machine->ip("neigh flush all");
  must(peer->add(at(kOtherCounter), 1, Tag{}));
  EXPECT_EQ(next_completion(sender->completions()).code, Errc::ok);
}

TEST_F(VanishedOrigin, IsNotOneThatIsOnlyIdle) {
  leave_results();
  std::this_thread::sleep_for(12s);
  EXPECT_GE(session().connections, 2U);
}

}  // namespace
}  // namespace stile::test
